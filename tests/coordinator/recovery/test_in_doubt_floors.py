"""A restored site records a decided attempt in doubt at a higher floor, or at a new epoch."""

import pytest

from stickystats.coordinator.state.commands import ProposeRoster
from stickystats.protocol import messages
from tests.coordinator.recovery.test_in_doubt_releases import (
    FIRST,
    LATE_SITE,
    RESTORED_SITE,
    CommittingCoordinator,
)
from tests.simulation.fixtures import DATASET
from tests.support.site_rollback import restore_site, roll_back_site, save_site


@pytest.mark.parametrize("is_vote_in_backup", [False, True])
def test_repair_before_the_floor_recovers_the_release(is_vote_in_backup, monkeypatch):
    coordinator = CommittingCoordinator()
    with coordinator.roll_back_on_exit():
        coordinator.roll_back_commit(is_vote_in_backup)
        restore_site(coordinator, coordinator.site)
        responder = coordinator.site.application._responder
        monkeypatch.setattr(responder, "abort_closed_attempts", lambda floors: None)
        document = coordinator.publish_release()
    assert coordinator.recover_history("site-b") == []
    assert coordinator.read_document(coordinator.release_id) == document


@pytest.mark.parametrize("is_vote_in_backup", [False, True])
def test_site_that_is_down_at_its_drop_records_no_release(is_vote_in_backup):
    coordinator = CommittingCoordinator()
    coordinator.roll_back_commit(is_vote_in_backup)
    restore_site(coordinator, coordinator.site)
    sites = ("site-b", LATE_SITE)
    coordinator.submit(ProposeRoster(DATASET, sites))
    coordinator.settle_messages(RESTORED_SITE)
    for name in sites:
        [approval] = coordinator.list_approvals(name)
        coordinator.sites[name].submit(approval.create_command(None))
    coordinator.settle_messages(RESTORED_SITE)
    coordinator.is_reply_discarded = False
    coordinator.settle_messages(RESTORED_SITE)
    for _ in range(3):
        coordinator.settle_messages()
    assert not coordinator.site.dataset.in_doubt_draws
    assert coordinator.list_release_records() == []


def lose_decision_of_restored_site(uncommitted_sites, monkeypatch):
    coordinator = CommittingCoordinator()
    site = coordinator.site = coordinator.sites[RESTORED_SITE]
    backup = save_site(site)
    responder_type = type(site.application._responder)
    start_call = responder_type._start_call

    def discard_commit(responder, pending, *arguments):
        is_commit = isinstance(pending.body, messages.Commit)
        if not (is_commit and responder._machine.name in uncommitted_sites):
            start_call(responder, pending, *arguments)

    monkeypatch.setattr(responder_type, "_start_call", discard_commit)
    with coordinator.roll_back_on_exit():
        coordinator.release_id = coordinator.request_release(FIRST)
        roll_back_site(site, backup)
        coordinator.settle_messages()
        restore_site(coordinator, site)
        assert coordinator.read_document(coordinator.release_id) is None
    monkeypatch.undo()
    coordinator.recover_history("site-b")
    return coordinator


def test_limit_restored_site_keeps_a_decision_that_the_coordinator_lost(monkeypatch):
    coordinator = lose_decision_of_restored_site((RESTORED_SITE,), monkeypatch)
    assert len(coordinator.list_release_records()) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the site never hears the denial")
def test_restored_site_pays_for_no_attempt_that_another_site_never_committed(monkeypatch):
    coordinator = lose_decision_of_restored_site((RESTORED_SITE, LATE_SITE), monkeypatch)
    assert coordinator.site.get_account() == ("0", "0")


@pytest.mark.parametrize("uncommitted_sites", [(RESTORED_SITE,), (RESTORED_SITE, LATE_SITE)])
def test_lost_decision_of_a_restored_site_is_charged_once(uncommitted_sites, monkeypatch):
    coordinator = lose_decision_of_restored_site(uncommitted_sites, monkeypatch)
    assert len(coordinator.list_release_records()) <= 1
    assert coordinator.read_document(coordinator.request_release(FIRST))
    assert {site.get_account() for site in coordinator.sites.values()} == {("0.1", "0")}
