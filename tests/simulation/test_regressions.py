"""Bugs that the simulator found, as scenarios that do not depend on a seed's timing."""

import pytest

from stickystats.consensus.messages import Chunk, ChunkRequest, encode_message
from stickystats.coordinator.state.archive import Saved, Unpublished
from stickystats.coordinator.state.commands import ProposeRoster
from stickystats.coordinator.state.model import Request
from stickystats.protocol import messages
from stickystats.site.state.commands import (
    PinRoster,
    Resume,
    SetBudget,
    UpdatePolicy,
)
from tests.simulation.attempt_calls import Abort, Commit, NotPrepared
from tests.simulation.direct import COORDINATOR_PEER, HonestCoordinator, HonestSite, create_prepare
from tests.simulation.fixtures import DATASET, PROBE_QUERIES, create_roster
from tests.simulation.test_simulation import run_passing_seeds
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


def drop_site_after_decision(coordinator, release_id):
    """Only site-c lacks the commit."""
    number = coordinator.application.machine.get_release(release_id).attempt
    coordinator.sites["site-c"].send_calls(create_prepare(number, [FIRST]))
    coordinator.exchange_messages(500, "site-c")
    coordinator.answer_call("site-c", number, messages.Votes({}))
    coordinator.submit(ProposeRoster(DATASET, ("site-a", "site-b")))
    for name in ("site-a", "site-b"):
        coordinator.sites[name].submit(PinRoster(DATASET, create_roster(["site-a", "site-b"], 2)))
    coordinator.exchange_messages(1000, "site-c")


def test_deposed_leader_does_not_abort_an_unpublished_release():
    """Site-a has forgotten the attempt and refuses its prepare, while site-c is still prepared."""
    coordinator, deposed = HonestCoordinator(), HonestCoordinator()
    release_id = coordinator.admit_request(FIRST).release_id
    assert deposed.admit_request(FIRST).release_id == release_id
    deposed.restart()  # So that the two leaders' call ids differ.
    deposed.flush()
    deposed.sites = coordinator.sites
    deposed.propose = deposed.request_read = lambda argument: None  # It has no quorum.
    drop_site_after_decision(coordinator, release_id)
    coordinator.admit_request(SECOND)  # Its prepare raises the floor.
    coordinator.exchange_messages(1000, "site-c")
    deposed.exchange_messages(1000)
    for _ in range(5):
        coordinator.exchange_messages(1000)
    assert isinstance(coordinator.application.machine.get_release(release_id), Saved)


def test_site_that_is_dropped_after_the_decision_is_charged_and_gets_the_commit_later():
    coordinator = HonestCoordinator()
    release_id = coordinator.admit_request(FIRST).release_id
    machine, dropped = coordinator.application.machine, coordinator.sites["site-c"]
    drop_site_after_decision(coordinator, release_id)
    assert isinstance(machine.get_release(release_id), Unpublished)
    account = machine.state.datasets[DATASET].accounts["site-c"]
    assert (account.charged, account.reserved) == (dropped.dataset.reserved, 0)
    for _ in range(5):
        coordinator.exchange_messages(1000)
    assert isinstance(machine.get_release(release_id), Saved)
    assert machine.state.datasets[DATASET].accounts["site-c"] == account
    assert dropped.get_account() == ("0.1", "0")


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
    """Replace the site `name` by one that was rolled back to its genesis, and restored."""
    pages, machine = [], coordinator.sites[name].application.machine
    machine.state.missing_position = machine.audit.get_position()  # It has stopped serving.
    for query_id, section in enumerate(("open", "view")):
        query = messages.HistoryQuery(query_id, section, 0)
        coordinator.sites[name].application.query_history(query, pages.append)
        coordinator.exchange_messages(0, "site-c")
    site = coordinator.sites[name] = HonestSite(name, "10")
    site.submit(Resume(pages[-1].position, pages[-1].views))
    site.submit(UpdatePolicy(DATASET, is_paused=False))
    site.restart()
    site.application.set_connected(COORDINATOR_PEER, True)
    return site


def test_delayed_prepare_of_a_refused_attempt_costs_a_restored_site_nothing():
    coordinator = HonestCoordinator()
    machine = coordinator.application.machine
    release_id = coordinator.admit_request(FIRST).release_id
    number = machine.get_release(release_id).attempt
    coordinator.sites["site-b"].submit(UpdatePolicy(DATASET, is_paused=True))
    coordinator.exchange_messages(1000)
    assert machine.get_release(release_id).refusal.code == "site_policy"
    site = restore_empty_site(coordinator, "site-b")
    site.send_calls(create_prepare(number, [FIRST]))
    for _ in range(3):
        coordinator.exchange_messages(1000)
    assert site.get_account() == ("0", "0")
    assert site.send_calls(Commit(DATASET, number)) == [NotPrepared(number)]


def test_restored_site_votes_again_before_an_open_attempt_is_decided():
    coordinator = HonestCoordinator()
    machine = coordinator.application.machine
    release_id = coordinator.admit_request(FIRST).release_id
    coordinator.exchange_messages(500, "site-c")
    assert coordinator.sites["site-b"].get_account() == ("0", "0.1")
    site = restore_empty_site(coordinator, "site-b")
    site.submit(UpdatePolicy(DATASET, is_paused=True))
    for _ in range(5):
        coordinator.exchange_messages(1000)
    refusal = machine.get_release(release_id).refusal
    assert (refusal.code, refusal.is_charged) == ("site_policy", False)
    assert {site.get_account() for site in coordinator.sites.values()} == {("0", "0")}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its epoch starts at an open gate")
def test_records_of_a_skipped_site_that_returns_charge_only_that_site():
    run_passing_seeds([400009], "mix")
