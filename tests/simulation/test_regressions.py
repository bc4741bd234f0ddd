"""Bugs that the simulator found, as scenarios that do not depend on a seed's timing."""

import pytest

from stickystats.consensus.messages import Chunk, ChunkRequest, encode_message
from stickystats.coordinator.state.archive import Saved
from stickystats.coordinator.state.commands import ProposeRoster
from stickystats.coordinator.state.model import Request
from stickystats.protocol import messages
from stickystats.site.commit.responder import CLOSED_REFUSAL
from stickystats.site.state.commands import (
    PinRoster,
    RestoreCharges,
    RestoredCharge,
    Resume,
    SetBudget,
    UpdatePolicy,
)
from tests.simulation.attempt_calls import Abort, Commit, Committed, NotPrepared, Vote
from tests.simulation.direct import HonestCoordinator, HonestSite, create_prepare
from tests.simulation.fixtures import DATASET, PROBE_QUERIES, create_roster
from tests.support.raft_cluster import start_group

FIRST, SECOND = PROBE_QUERIES[:2]


def test_restarted_leader_does_not_continue_a_state_transfer_of_its_term():
    cluster, senders = start_group(), []
    cluster.commit(b"x")
    cluster.run_for(4000)
    raft = cluster.nodes["b"].raft
    request = encode_message(ChunkRequest(raft.term, raft.get_last_commit(), b"id", 0))

    def record_chunk(sender, recipient, message):
        if isinstance(message, Chunk):
            senders.append(sender)
        return False

    cluster.filter_message = record_chunk
    cluster.deliver("b", "a", request)
    cluster.run_for(20)
    assert senders == ["a"]
    cluster.restart("a")
    cluster.deliver("b", "a", request)
    cluster.run_for(20)
    assert senders == ["a"]


def test_request_that_shares_a_draw_waits_while_more_is_reserved_than_remains():
    coordinator = HonestCoordinator()
    coordinator.admit_request(FIRST)
    coordinator.admit_request(SECOND)
    coordinator.sites["site-a"].submit(SetBudget(DATASET, "epsilon", "0.1"))
    coordinator.sites["site-a"].application.reporter.request_status()
    coordinator.exchange_messages()
    release_id = coordinator.admit_request(SECOND, SECOND).release_id
    request = coordinator.application.machine.get_release(release_id)
    assert isinstance(request, Request) and request.attempt == 0


def test_charge_of_a_site_that_committed_just_before_its_drop_is_recorded():
    coordinator = HonestCoordinator()
    release_id = coordinator.admit_request(FIRST).release_id
    machine, dropped = coordinator.application.machine, coordinator.sites["site-c"]
    number = machine.get_release(release_id).attempt
    dropped.send_calls(create_prepare(number, [FIRST]))
    dropped.send_calls(Commit(DATASET, number))
    coordinator.submit(ProposeRoster(DATASET, ("site-a", "site-b")))
    for name in ("site-a", "site-b"):
        coordinator.sites[name].submit(PinRoster(DATASET, create_roster(["site-a", "site-b"], 2)))
    coordinator.exchange_messages(1000, "site-c")
    account = machine.state.datasets[DATASET].accounts["site-c"]
    assert (account.charged, account.reserved) == (0, 0)
    coordinator.exchange_messages(1000)
    account = machine.state.datasets[DATASET].accounts["site-c"]
    assert account.charged == dropped.dataset.charged > 0
    assert not machine.state.sites["site-c"].unsettled_attempts


def check_retry_is_published(coordinator, release_id):
    machine = coordinator.application.machine
    coordinator.exchange_messages(1000)
    assert machine.get_release(release_id).refusal.code == "unavailable"
    coordinator.admit_request(FIRST)
    coordinator.exchange_messages(1000)
    assert isinstance(machine.get_release(release_id), Saved)


def test_charge_of_another_release_under_the_same_number_is_not_recorded():
    coordinator = HonestCoordinator()
    release_id = coordinator.admit_request(FIRST).release_id
    machine, site = coordinator.application.machine, coordinator.sites["site-c"]
    number = machine.get_release(release_id).attempt
    site.send_calls(create_prepare(number, [SECOND]))  # From a history that a rollback lost.
    site.send_calls(Commit(DATASET, number))
    check_retry_is_published(coordinator, release_id)
    assert machine.state.catalogue_size == 1  # A charge without a release would add an entry.
    accounts = machine.state.datasets[DATASET].accounts
    assert accounts["site-c"] == accounts["site-a"]


def test_refusal_of_another_release_under_the_same_number_is_not_returned():
    coordinator = HonestCoordinator()
    release_id = coordinator.admit_request(FIRST).release_id
    machine, site = coordinator.application.machine, coordinator.sites["site-c"]
    number = machine.get_release(release_id).attempt
    [vote] = site.send_calls(create_prepare(number, [b"{}"]))  # From a lost history.
    assert vote.refusal.code == "site_policy"
    check_retry_is_published(coordinator, release_id)


def test_repeated_resume_does_not_reopen_a_refunded_attempt():
    site = HonestSite("site-a")
    site.send_calls(create_prepare(1, [SECOND]))
    attempt = RestoreCharges(DATASET, "s0", (RestoredCharge(FIRST.definition, "0.1"),))
    resume = Resume(site.application.machine.audit.get_position(), {}, {2: attempt}, {})
    site.submit(resume)
    assert 2 in site.dataset.in_doubt_draws
    site.send_calls(Abort(DATASET, 2, keeps_charge=False))
    site.submit(resume)
    assert not site.dataset.in_doubt_draws


def test_restore_omits_an_attempt_whose_abort_the_site_acknowledged():
    coordinator = HonestCoordinator()
    coordinator.sites["site-b"].submit(UpdatePolicy(DATASET, is_paused=True))
    release_id = coordinator.admit_request(FIRST).release_id
    coordinator.application.machine.state.requests[release_id].is_decided = True
    coordinator.restart()  # After an upgrade, the log does not show whether a commit was sent.
    coordinator.exchange_messages(1000, "site-c")
    coordinator.receive("site-c", messages.Status(1, True, 0, None))
    coordinator.exchange_messages(0, "site-c")
    request = coordinator.application.machine.get_release(release_id)
    coordinator.answer_call("site-c", request.attempt, messages.Votes({}))
    coordinator.exchange_messages(0, "site-c")
    driver = coordinator.application.driver
    assert not driver.progress.may_be_committed(request, "site-a")
    assert driver.progress.may_be_committed(request, "site-c")


def test_request_whose_attempt_number_a_site_has_closed_is_published_by_a_retry():
    coordinator = HonestCoordinator()
    release_id = coordinator.admit_request(FIRST).release_id
    machine = coordinator.application.machine
    number = machine.get_release(release_id).attempt
    coordinator.sites["site-b"].send_calls(Abort(DATASET, number))
    check_retry_is_published(coordinator, release_id)
    assert {site.get_account() for site in coordinator.sites.values()} == {("0.1", "0")}
    assert all(
        not account.reserved for account in machine.state.datasets[DATASET].accounts.values()
    )


def restore_empty_site(coordinator, name):
    """Return the site `name` after a rollback to its genesis, a restore and a restart."""
    pages = []
    coordinator.sites[name].application.query_history(
        messages.HistoryQuery(1, "view", 0), pages.append
    )
    coordinator.exchange_messages(0, "site-c")
    (page,) = pages
    site = HonestSite(name, "10")
    site.submit(Resume(page.position, page.views, closed_ranges=page.closed_ranges))
    site.submit(UpdatePolicy(DATASET, is_paused=False))
    site.restart()
    return site


@pytest.mark.parametrize("is_refusal_logged", [True, False])
def test_deposed_leader_cannot_charge_a_refused_attempt_at_a_restored_site(is_refusal_logged):
    coordinator = HonestCoordinator()
    machine = coordinator.application.machine
    release_id = coordinator.admit_request(FIRST).release_id
    number = machine.get_release(release_id).attempt
    coordinator.sites["site-b"].submit(UpdatePolicy(DATASET, is_paused=True))
    coordinator.answer_call("site-c", number, messages.Votes({}))
    coordinator.exchange_messages(1000, None if is_refusal_logged else "site-c")
    assert coordinator.sites["site-a"].dataset.attempts[number].state == "aborted"
    assert (release_id not in machine.state.requests) == is_refusal_logged
    site = restore_empty_site(coordinator, "site-b")
    (vote,) = site.send_calls(create_prepare(number, [FIRST]))
    assert vote.refusal == CLOSED_REFUSAL
    assert site.send_calls(Commit(DATASET, number)) == [NotPrepared(number)]
    assert site.get_account() == ("0", "0")
    assert site.dataset.get_last_attempt() == number
    call = create_prepare(number + 1, [FIRST], floor=number + 1)
    assert site.send_calls(call) == [Vote(number + 1, None)]
    assert site.dataset.closed_ranges == ()


def test_restored_site_votes_on_the_attempts_that_are_open():
    coordinator = HonestCoordinator()
    release_ids = [coordinator.admit_request(query).release_id for query in (FIRST, SECOND)]
    numbers = [coordinator.application.machine.get_release(key).attempt for key in release_ids]
    site = restore_empty_site(coordinator, "site-b")
    for number, query in zip(numbers, (FIRST, SECOND), strict=True):
        assert site.send_calls(create_prepare(number, [query])) == [Vote(number, None)]
    (vote,) = site.send_calls(create_prepare(numbers[0] - 1, [FIRST]))
    assert vote.refusal == CLOSED_REFUSAL


def resume_with_closed_attempt(site, number, open_attempts):
    position = site.application.machine.audit.get_position()
    views, closed_ranges = {DATASET: site.dataset.get_view()}, {DATASET: ((number, number),)}
    site.submit(Resume(position, views, open_attempts, {}, closed_ranges))


def test_restore_closes_an_attempt_that_was_prepared_before_it():
    site = HonestSite("site-a")
    prepare = create_prepare(5, [FIRST])
    site.send_calls(prepare)
    resume_with_closed_attempt(site, 5, {})
    assert site.send_calls(Commit(DATASET, 5)) == [NotPrepared(5)]
    assert site.send_calls(prepare) == [Vote(5, CLOSED_REFUSAL)]
    site.send_calls(Abort(DATASET, 5))
    assert site.get_account() == ("0", "0")


@pytest.mark.parametrize("is_in_doubt", [False, True])
def test_closed_attempt_stays_charged_if_the_rollback_lost_its_commit(is_in_doubt):
    site = HonestSite("site-a")
    site.send_calls(create_prepare(5, [FIRST]))
    _, cost = site.get_account()
    charges = RestoreCharges(DATASET, "s0", (RestoredCharge(FIRST.definition, cost),))
    if not is_in_doubt:
        site.submit(charges)
    resume_with_closed_attempt(site, 5, {5: charges} if is_in_doubt else {})
    assert site.send_calls(Commit(DATASET, 5)) == [NotPrepared(5)]
    (reply,) = site.send_calls(Abort(DATASET, 5))
    assert reply.is_in_doubt == is_in_doubt
    site.send_calls(Abort(DATASET, 5, keeps_charge=True))
    assert site.get_account() == (cost, "0")


def test_successor_inherits_the_yes_vote_of_an_attempt_that_a_restore_closed():
    site = HonestSite("site-a")
    site.send_calls(create_prepare(5, [FIRST]))
    resume_with_closed_attempt(site, 5, {})
    site.submit(UpdatePolicy(DATASET, is_paused=True))
    (vote,) = site.send_calls(create_prepare(6, [FIRST], supersedes=[5]))
    assert vote.refusal is None
    (reply,) = site.send_calls(Commit(DATASET, 6))
    assert isinstance(reply, Committed)
