"""A cheating site can stall its own releases, but cannot crash or bloat the coordinator."""

import pytest
from msgspec.structs import replace

from stickystats.coordinator.commit import coordinator as coordinator_module
from stickystats.coordinator.commit import links
from stickystats.coordinator.state.archive import RefusedRelease, Saved
from stickystats.coordinator.state.commands import SetQuota
from stickystats.coordinator.state.model import Request
from stickystats.protocol import messages
from stickystats.protocol.messages import Aborted, Committed, Refusal, Status, Votes
from stickystats.protocol.seal import get_reply_size
from tests.simulation.direct import HonestCoordinator
from tests.simulation.fixtures import DATASET, PROBE_QUERIES

CHEATER = "site-c"
POSITION = messages.Position(0, bytes(32), bytes(32))


@pytest.fixture
def coordinator():
    return HonestCoordinator()


def start_attempt(coordinator):
    """Return a request on which every site but the cheater has voted."""
    release_id = coordinator.admit_request(PROBE_QUERIES[0]).release_id
    coordinator.exchange_messages(500, CHEATER)
    return coordinator.application.machine.get_release(release_id)


def send_answer(coordinator, request, answer):
    coordinator.answer_call(CHEATER, request.attempt, answer)
    coordinator.exchange_messages(0, CHEATER)


def get_outcome(coordinator, request):
    return coordinator.application.machine.get_release(request.release_id)


def create_event_status(coordinator, number, **view_changes):
    view = replace(coordinator.sites[CHEATER].dataset.get_view(), **view_changes)
    event = messages.SiteEvent(number, POSITION, {DATASET: view})
    return Status(1, True, 0, event, protocol_version=coordinator.sites[CHEATER].protocol_version)


def test_invalid_sealed_reply_publishes_nothing_until_the_site_is_honest(coordinator):
    request = start_attempt(coordinator)
    send_answer(coordinator, request, Votes({}))
    send_answer(coordinator, request, Committed(bytes(get_reply_size(3, 1))))
    assert isinstance(get_outcome(coordinator, request), Request)
    coordinator.exchange_messages(1000)  # The commit is repeated, and finds no vote there.
    coordinator.exchange_messages(1000)
    assert isinstance(get_outcome(coordinator, request), Saved)


def test_oversized_sealed_reply_is_not_kept(coordinator):
    request = start_attempt(coordinator)
    send_answer(coordinator, request, Votes({}))
    coordinator.answer_call(CHEATER, request.attempt, Committed(bytes(2**20)))
    assert coordinator.application.get_waiting_sites(request) == [CHEATER]
    assert coordinator.tasks == []


def test_refusal_cannot_blame_another_site_or_invent_a_code(coordinator):
    request = start_attempt(coordinator)
    refusal = Refusal("invented", "x" * 8192, ("site-a",) * 10_000)
    send_answer(coordinator, request, Votes({request.attempt: refusal}))
    send_answer(coordinator, request, Aborted())
    expected = Refusal("site_policy", f"{CHEATER}: " + "x" * 1000, (CHEATER,))
    assert get_outcome(coordinator, request) == RefusedRelease(
        expected, {}, (request.analyst,), request.dataset
    )
    assert coordinator.sites["site-a"].get_account() == ("0", "0")


def test_repeated_leader_claims_cause_one_resend_per_batch(coordinator):
    start_attempt(coordinator)
    for term in range(2, 1000):
        coordinator.receive(CHEATER, Status(term, True, 0, None))
    output = [messages.decode_coordinator_message(payload) for _, payload in coordinator.flush()]
    assert sum(isinstance(item, messages.Call) for item in output) == 1


def test_log_entries_of_one_site_are_rate_limited(coordinator):
    log_length = len(coordinator.log)
    padding = (bytes(32),) * 30_000
    for number in range(100, 150):
        coordinator.receive(CHEATER, create_event_status(coordinator, number, roster_ids=padding))
        coordinator.flush()
    size_bytes = sum(map(len, coordinator.log[log_length:]))
    assert abs(size_bytes - links.MAX_LOG_CREDIT_BYTES) < 2**20
    coordinator.flush(20_000)
    coordinator.receive(CHEATER, create_event_status(coordinator, 200))
    coordinator.flush()
    assert coordinator.application.machine.state.sites[CHEATER].event_number == 200


def test_oversized_event_is_dropped(coordinator):
    log_length = len(coordinator.log)
    padding = (bytes(32),) * (coordinator_module.MAX_EVENT_BYTES // 32)
    coordinator.receive(CHEATER, create_event_status(coordinator, 100, roster_ids=padding))
    assert len(coordinator.log) == log_length


def test_long_refusal_detail_keeps_the_checkpoint_decodable(coordinator):
    assert coordinator.submit(SetQuota("x" * 10_000, {})).refusal.code == "not_found"
    coordinator.restart()


def test_claim_that_an_attempt_is_closed_ends_the_request_at_no_cost(coordinator):
    request = start_attempt(coordinator)
    send_answer(coordinator, request, Votes({request.attempt: Refusal(messages.ABORTED, "closed")}))
    send_answer(coordinator, request, Aborted())
    refusal = get_outcome(coordinator, request).refusal
    assert (refusal.code, refusal.sites) == ("unavailable", (CHEATER,))
    assert coordinator.application.machine.state.last_attempt == request.attempt
    assert coordinator.sites["site-a"].get_account() == ("0", "0")
