"""A reservation that is being aborted does not use up a period cap."""

import pytest
from msgspec.structs import replace

from stickystats.coordinator.state.commands import CancelRelease
from stickystats.protocol import messages
from stickystats.site.state.commands import UpdatePolicy
from tests.simulation.attempt_calls import Abort, Commit, Postponed, Vote, join_calls
from tests.simulation.direct import COORDINATOR_PEER, HonestCoordinator, HonestSite, create_prepare
from tests.simulation.fixtures import ADMINISTRATOR, DATASET, PROBE_QUERIES

CAP = UpdatePolicy(DATASET, period_cap="0.1", period_days=30)  # The cost of one request.


def test_prepare_that_overtakes_the_abort_of_a_cancelled_request_succeeds():
    coordinator = HonestCoordinator()
    (site := coordinator.sites["site-a"]).submit(CAP)
    coordinator.exchange_messages(2000)
    cancelled_id = coordinator.admit_request(PROBE_QUERIES[0]).release_id
    coordinator.exchange_messages(1000, silent_site="site-b")
    assert site.get_account() == ("0", "0.1")
    receive, prepare_numbers = site.application.receive, []

    def drop_aborts_before_a_prepare(peer, payload):
        if isinstance(call := messages.decode_coordinator_message(payload), messages.Call):
            if isinstance(body := messages.decode_body(call.body), messages.Prepare):
                prepare_numbers.extend(body.attempts)
            if not prepare_numbers:
                return
        receive(COORDINATOR_PEER, payload)

    assert coordinator.submit(CancelRelease(ADMINISTRATOR, cancelled_id)).refusal is None
    site.application.receive = drop_aborts_before_a_prepare
    coordinator.admit_request(PROBE_QUERIES[1])
    for _ in range(10):
        coordinator.exchange_messages(500)
    assert not coordinator.application.machine.state.requests
    assert [member.get_account() for member in coordinator.sites.values()] == [("0.1", "0")] * 3


@pytest.mark.parametrize("outcome", [Abort, Commit])
def test_vote_waits_only_while_an_aborting_attempt_holds_a_reservation(outcome):
    (site := HonestSite("site-a", "10")).submit(CAP)
    assert site.send_calls(create_prepare(1, PROBE_QUERIES[:1])) == [Vote(1, None)]
    [vote] = site.send_calls(create_prepare(2, PROBE_QUERIES[1:2]))
    assert vote.refusal.code == "site_policy"
    call = replace(join_calls(create_prepare(3, PROBE_QUERIES[1:2])), aborting_attempts=(1,))
    assert site.send_calls(call) == [Postponed(3)]
    site.send_calls(outcome(DATASET, 1))
    [vote] = site.send_calls(call)
    assert (vote.refusal is None) == (outcome is Abort)
