"""A request that a lost drop superseded has one document, although every site had committed it."""

import pytest

from stickystats.coordinator.state.archive import Redirect
from stickystats.coordinator.state.commands import CancelRelease, ProposeRoster
from stickystats.protocol.messages import Commit
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import ADMINISTRATOR, DATASET, PROBE_QUERIES, create_admit_command
from tests.support.repair import assert_recovered, commit_without_document, finish_repair
from tests.support.rollbacks import RestorableCoordinator

FIRST = PROBE_QUERIES[0]


@pytest.fixture
def coordinator():
    return RestorableCoordinator()


def skip_call(*arguments):
    """Replaces what an acknowledgement would cause, as if the rollback had preceded it."""


def drop_last_site(coordinator, old_id, site_count=2):
    """Return the successor's id and document."""
    with coordinator.withhold_calls(Commit, *SITE_NAMES[site_count:]):
        coordinator.change_roster(*SITE_NAMES[:site_count])
    new_id = coordinator.machine.get_release(old_id).release_id
    return new_id, coordinator.read_document(new_id)


@pytest.mark.parametrize("is_restore", [False, True])
@pytest.mark.parametrize("is_in_backup", [False, True])
def test_repair_recovers_only_the_successor(coordinator, is_in_backup, is_restore):
    disks = coordinator.copy_disks()
    old_id = commit_without_document(coordinator, lambda: coordinator.request_release(FIRST))
    disks = coordinator.copy_disks() if is_in_backup else disks
    new_id, document = drop_last_site(coordinator, old_id)
    assert document
    for _ in range(2):
        coordinator.boot_from_disks(disks, is_restore)
        assert_recovered(coordinator, {old_id: None, new_id: document})
        coordinator.apply_command(ProposeRoster(DATASET, SITE_NAMES[:2]))
        assert_recovered(coordinator, {old_id: None, new_id: document})


def test_repair_recovers_only_the_last_of_two_successors(coordinator):
    with coordinator.roll_back_on_exit():
        first_id = commit_without_document(coordinator, lambda: coordinator.request_release(FIRST))
        second_id, _ = commit_without_document(
            coordinator, lambda: drop_last_site(coordinator, first_id)
        )
        third_id, document = drop_last_site(coordinator, second_id, site_count=1)
        assert document
    assert_recovered(coordinator, {first_id: None, second_id: None, third_id: document})


def test_pending_request_ends_although_its_sites_still_have_the_attempt(coordinator):
    command = create_admit_command(ADMINISTRATOR, [FIRST], idempotency_key="key")
    old_id = commit_without_document(coordinator, lambda: coordinator.submit(command).release_id)
    with coordinator.roll_back_on_exit(), pytest.MonkeyPatch.context() as patch:
        patch.setattr("stickystats.site.state.ledger.raise_floor", skip_call)
        patch.setattr("stickystats.site.commit.participant.Participant._unpin_rosters", skip_call)
        new_id, document = drop_last_site(coordinator, old_id)
    assert_recovered(coordinator, {old_id: None, new_id: document})
    assert coordinator.machine.get_release(old_id) == Redirect(new_id)
    coordinator.change_roster(*SITE_NAMES[:2])
    refusal = coordinator.submit(CancelRelease(ADMINISTRATOR, old_id)).refusal
    assert refusal.code == "already_decided"
    assert coordinator.apply_command(command).release_id in (old_id, new_id)
    assert_recovered(coordinator, {new_id: document})


def test_release_is_recovered_if_its_successor_was_not_committed(coordinator):
    with coordinator.roll_back_on_exit():
        old_id = commit_without_document(coordinator, lambda: coordinator.request_release(FIRST))
        with coordinator.withhold_calls(Commit, *SITE_NAMES[1:]):
            coordinator.change_roster(*SITE_NAMES[:2])
        new_id = coordinator.machine.get_release(old_id).release_id
    finish_repair(coordinator)
    assert coordinator.read_document(old_id) and not coordinator.read_document(new_id)


def test_second_rollback_keeps_a_document_from_before_the_drop(coordinator):
    old_id = commit_without_document(coordinator, lambda: coordinator.request_release(FIRST))
    disks = coordinator.copy_disks()
    coordinator.restart()
    finish_repair(coordinator)
    documents = {old_id: coordinator.read_document(old_id)}
    dropped_site = coordinator.sites.pop(SITE_NAMES[2])
    coordinator.boot_from_disks(disks, is_restore=True, is_cold_start=False)
    finish_repair(coordinator)
    new_id, documents[new_id] = drop_last_site(coordinator, old_id)
    assert all(documents.values())
    coordinator.sites[SITE_NAMES[2]] = dropped_site
    coordinator.boot_from_disks(disks, is_restore=True)
    assert_recovered(coordinator, documents)
