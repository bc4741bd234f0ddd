"""A site can hold the reservation of an attempt that has ended without a call to it."""

import pytest

from stickystats.protocol import messages
from stickystats.protocol.messages import Acknowledgement, AttemptOutcome, DecisionRecord
from stickystats.site.state import commands
from tests.simulation.attempt_calls import Postponed
from tests.simulation.direct import COORDINATOR_PEER, HonestSite, create_prepare
from tests.simulation.fixtures import DATASET, PROBE_QUERIES


def create_site(attempt_count):
    """Its total is epsilon 0.3, and each attempt reserves 0.1."""
    site = HonestSite("site-a")
    site.application.set_connected(COORDINATOR_PEER, True)
    for number, query in enumerate(PROBE_QUERIES[:attempt_count], 1):
        site.send_calls(create_prepare(number, [query]))
    return site


def exchange_status(site, floor=0, outcomes=()):
    """Return the numbers that the site's next status asks about."""
    site.receive(Acknowledgement(None, 0, {}, 0, None, {DATASET: floor}, outcomes=outcomes))
    *_, (_, payload) = site.flush(2000)
    return [item.attempt for item in messages.decode_site_message(payload).unresolved_attempts]


def test_floor_refunds_nothing_and_the_answer_ends_each_attempt():
    site = create_site(3)
    assert exchange_status(site) == []
    assert exchange_status(site, floor=3) == [1, 2]
    assert site.get_account() == ("0", "0.3")
    decision = DecisionRecord(0, 1, 2, site.dataset.attempts[2].release_id, b"", (), "ana")
    outcomes = (AttemptOutcome(DATASET, 1, None), AttemptOutcome(DATASET, 2, decision))
    exchange_status(site, 3, outcomes)
    assert exchange_status(site, 3) == []
    assert site.get_account() == ("0.1", "0.1")
    assert site.application.machine.ledger.find_commit(decision.release_id).decision == decision


def test_restored_site_asks_about_a_closed_attempt_above_an_open_one():
    site = create_site(2)
    site.submit(commands.Resume(site.application.machine.audit.get_position(), {}))
    assert exchange_status(site, floor=1) == [1, 2]
    exchange_status(site, 1, (AttemptOutcome(DATASET, 2, None),))
    assert site.get_account() == ("0", "0.1")


@pytest.mark.parametrize("is_decided", [False, True])
def test_vote_waits_for_the_answer_about_the_budget_that_it_needs(is_decided):
    site, call = create_site(3), create_prepare(4, PROBE_QUERIES[3:4], floor=2)
    assert site.send_calls(call) == [Postponed(4)]
    decision = DecisionRecord(0, 1, 1, b"", b"", (), "ana") if is_decided else None
    exchange_status(site, 2, (AttemptOutcome(DATASET, 1, decision),))
    [vote] = site.send_calls(call)
    assert (vote.refusal and vote.refusal.code) == ("budget_exceeded" if is_decided else None)
