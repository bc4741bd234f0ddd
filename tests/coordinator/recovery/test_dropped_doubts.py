"""A dropped site may have lost a commit, and the coordinator its later entries."""

import pytest

from stickystats.coordinator.state.commands import AbandonReleases, ConfirmSites, ProposeRoster
from stickystats.protocol.messages import Abort, Commit, Prepare, encode
from stickystats.site.state.commands import RecordColdStart
from stickystats.steward.reconciliation import compare_ledgers
from stickystats.steward.restore import RestorePlan
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import DATASET, PROBE_QUERIES
from tests.simulation.test_simulation import run_passing_seeds
from tests.support.repair import (
    admit_count,
    create_analysts,
    create_pooled_coordinator,
    finish_repair,
    get_quota_charges,
    request_as,
)
from tests.support.rollbacks import RestorableCoordinator
from tests.support.site_rollback import DirectStewardClient, restore_site, roll_back_site, save_site

QUERY, OTHER_QUERY = PROBE_QUERIES[:2]  # Each costs epsilon 0.1.
DROPPED_SITE, *REMAINING_SITES = SITE_NAMES


def drop_site(coordinator, abandoned_ids=()):
    """Activate the roster of `REMAINING_SITES` while `DROPPED_SITE` is disconnected."""
    coordinator.submit(ProposeRoster(DATASET, tuple(REMAINING_SITES)))
    coordinator.settle_messages(DROPPED_SITE)
    for name in REMAINING_SITES:
        [approval] = coordinator.list_approvals(name)
        coordinator.sites[name].submit(approval.create_command(None))
    coordinator.settle_messages(DROPPED_SITE)
    if abandoned_ids:
        roster_id = coordinator.dataset.proposed_roster_id
        coordinator.submit(AbandonReleases(DATASET, roster_id, abandoned_ids))
        coordinator.settle_messages(DROPPED_SITE)
    roster = coordinator.machine.archive.get_roster(coordinator.dataset.roster_id)
    assert roster.site_names == REMAINING_SITES


def record_cold_start(site):
    site.propose(encode(RecordColdStart(0)))
    site.flush()


def reboot_coordinator(coordinator, disks):
    coordinator.boot_from_disks(disks, silent_site=DROPPED_SITE)
    coordinator.submit(ConfirmSites(()))


def create_rotated_coordinator():
    """Return a coordinator at which a further request for `QUERY` costs only `DROPPED_SITE`."""
    coordinator = RestorableCoordinator()
    create_analysts(coordinator, "1", "ada", "ben")
    request_as(coordinator, "ben", QUERY)
    coordinator.publish_snapshot(DROPPED_SITE, "s1")
    return coordinator


def assert_site_charge(coordinator, expected_charge):
    finish_repair(coordinator)
    assert coordinator.sites[DROPPED_SITE].get_account() == (expected_charge, "0")
    assert coordinator.get_coordinator_accounts() == coordinator.get_site_accounts()


def test_seeds_with_a_drop_and_two_rollbacks_pass():
    run_passing_seeds([5000950, 5001057], "coordinator_and_site_pooled_drops")


@pytest.mark.parametrize("is_resume_delayed", [False, True])
def test_epoch_charges_an_unsettled_attempt_that_the_coordinator_lost(is_resume_delayed):
    coordinator = RestorableCoordinator()
    site = coordinator.sites[DROPPED_SITE]
    backup, disks = save_site(site), coordinator.copy_disks()
    with coordinator.withhold_calls(Commit, REMAINING_SITES[0]):
        coordinator.request_release(QUERY)
        roll_back_site(site, backup)
        drop_site(coordinator)
        coordinator.settle_messages()
        with compare_ledgers(client := DirectStewardClient(coordinator, site, None)) as comparison:
            plan = RestorePlan(comparison)
            assert [item.origin for item in comparison.open_attempts.values()] == [None]
            if is_resume_delayed:
                coordinator.boot_from_disks(disks, is_restore=True)
            plan.apply(client)
        if not is_resume_delayed:
            assert site.get_account() == ("0", "0.1")
            coordinator.boot_from_disks(disks, is_restore=True)
    assert site.get_account() == ("0.1", "0")  # A later charge could follow the site's repair.
    assert_site_charge(coordinator, "0.1")


def test_lost_commit_of_a_published_release_is_charged_without_an_epoch():
    coordinator = RestorableCoordinator()
    site, earlier_disks = coordinator.sites[DROPPED_SITE], coordinator.copy_disks()
    with coordinator.withhold_calls(Commit, *SITE_NAMES) as calls:
        release_id = coordinator.request_release(QUERY)
        backup, disks = save_site(site), coordinator.copy_disks()
    for receiver, call in calls:
        receiver.receive(call)
    coordinator.exchange_messages()
    assert coordinator.read_document(release_id)
    roll_back_site(site, backup)
    record_cold_start(site)
    reboot_coordinator(coordinator, disks)
    drop_site(coordinator)
    assert_site_charge(coordinator, "0.1")
    assert coordinator.machine.state.epoch == 0
    coordinator.boot_from_disks(earlier_disks, is_restore=True)  # The repair finds that charge.
    assert_site_charge(coordinator, "0.1")


@pytest.mark.parametrize(
    ("is_decided", "is_site_rebooted", "is_coordinator_rebooted", "expected_charge"),
    [
        (True, True, True, "0.1"),
        (True, True, False, "0"),
        (True, False, True, "0"),
        (False, True, True, "0"),
    ],
)
def test_limit_uncommitted_attempt_is_charged_only_after_a_decision_and_both_reboots(
    is_decided, is_site_rebooted, is_coordinator_rebooted, expected_charge
):
    coordinator = RestorableCoordinator()
    site = coordinator.sites[DROPPED_SITE]
    withheld = (Commit, DROPPED_SITE) if is_decided else (Prepare, REMAINING_SITES[0])
    with coordinator.withhold_calls(*withheld):
        coordinator.request_release(QUERY)
        assert site.get_account() == ("0", "0.1")
        if is_site_rebooted:
            record_cold_start(site)
        if is_coordinator_rebooted:
            reboot_coordinator(coordinator, coordinator.copy_disks())
        drop_site(coordinator)
    assert_site_charge(coordinator, expected_charge)


@pytest.mark.parametrize("rollback", ["none", "before_settlement", "after_settlement"])
def test_charge_of_a_cold_start_doubt_costs_its_quota(rollback):
    coordinator = create_rotated_coordinator()
    site, earlier_disks = coordinator.sites[DROPPED_SITE], coordinator.copy_disks()
    with coordinator.withhold_calls(Commit, DROPPED_SITE):
        request_as(coordinator, "ada", QUERY)
        record_cold_start(site)
        reboot_coordinator(coordinator, coordinator.copy_disks())
        drop_site(coordinator)
    unsettled_disks = coordinator.copy_disks()
    assert_site_charge(coordinator, "0.2")
    if rollback != "none":
        disks = earlier_disks if rollback == "after_settlement" else unsettled_disks
        with coordinator.withhold_calls(Abort, DROPPED_SITE):  # The repair is first.
            coordinator.boot_from_disks(disks, is_restore=True)
            finish_repair(coordinator)
        assert_site_charge(coordinator, "0.2")
    assert get_quota_charges(coordinator, "ada", "ben") == ["0.1", "0.1"]


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_charge_of_a_members_cold_start_doubt_costs_its_quota(is_rolled_back):
    coordinator = create_rotated_coordinator()
    rebooted_site, restored_site, _ = coordinator.sites.values()
    backup, disks = save_site(restored_site), coordinator.copy_disks()
    with coordinator.withhold_calls(Commit, rebooted_site.name):
        release_id = request_as(coordinator, "ada", OTHER_QUERY, QUERY)
        roll_back_site(restored_site, backup)
        restore_site(coordinator, restored_site)
        coordinator.publish_snapshot(restored_site.name, "s1", retire_previous=True)
        record_cold_start(rebooted_site)
        coordinator.boot_from_disks(coordinator.copy_disks())
        finish_repair(coordinator)
    assert coordinator.machine.get_release(release_id).refusal.code == "snapshot_retired"
    if is_rolled_back:
        coordinator.boot_from_disks(disks, is_restore=True)
    assert_site_charge(coordinator, "0.3")
    assert get_quota_charges(coordinator, "ada") == ["0.2"]


@pytest.mark.parametrize(("uncommitted_count", "expected_charge"), [(1, "0.005"), (2, "0")])
def test_rebooted_member_pays_for_an_abandoned_release_only_if_it_can_have_opened(
    uncommitted_count, expected_charge
):
    coordinator = create_pooled_coordinator()
    site = coordinator.sites[REMAINING_SITES[0]]
    with coordinator.withhold_calls(Commit, *REMAINING_SITES[:uncommitted_count]):
        release_id = admit_count(coordinator, "pooled")
        coordinator.settle_messages()
        record_cold_start(site)
        reboot_coordinator(coordinator, coordinator.copy_disks())
        drop_site(coordinator, (release_id,))
    assert_site_charge(coordinator, "0.005")
    assert site.get_account() == (expected_charge, "0")


def test_repair_copies_the_charge_of_a_reopened_attempt_that_the_site_has_forgotten():
    coordinator = create_pooled_coordinator()
    site = coordinator.sites[REMAINING_SITES[0]]
    with coordinator.withhold_calls(Commit, REMAINING_SITES[0]):
        release_id = admit_count(coordinator, "pooled")
        coordinator.settle_messages()
        record_cold_start(site)
        reboot_coordinator(coordinator, disks := coordinator.copy_disks())
        drop_site(coordinator, (release_id,))
    finish_repair(coordinator)
    [number] = coordinator.machine.state.reopened_attempts
    coordinator.request_release(QUERY)  # Its floor passes `number`.
    assert site.dataset.is_forgotten(number)
    coordinator.boot_from_disks(disks, is_restore=True)
    for _ in range(2):
        finish_repair(coordinator)
    assert coordinator.get_coordinator_accounts() == coordinator.get_site_accounts()


def test_drops_between_reboots_keep_every_promise():
    assert run_passing_seeds(range(6), "reboots_with_drops")["roster change: drop"]
