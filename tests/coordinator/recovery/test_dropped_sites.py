"""A dropped site may have lost a commit, and the coordinator its later entries."""

import pytest

from stickystats.coordinator.state.commands import ConfirmSites
from stickystats.protocol.messages import Commit, Prepare, encode
from stickystats.site.state.commands import RecordColdStart
from stickystats.steward.reconciliation import compare_ledgers
from stickystats.steward.restore import RestorePlan
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import PROBE_QUERIES
from tests.simulation.test_simulation import run_passing_seeds
from tests.support.repair import (
    admit_count,
    assert_recovered,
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
def test_restore_of_a_dropped_site_charges_a_decision_that_the_coordinator_loses(is_resume_delayed):
    coordinator = RestorableCoordinator()
    site = coordinator.sites[DROPPED_SITE]
    backup, disks = save_site(site), coordinator.copy_disks()
    with coordinator.withhold_calls(Commit, REMAINING_SITES[0]):
        coordinator.request_release(QUERY)
        roll_back_site(site, backup)
        coordinator.drop_site(DROPPED_SITE)
        coordinator.settle_messages()
        with compare_ledgers(client := DirectStewardClient(coordinator, site, None)) as comparison:
            plan = RestorePlan(comparison)
            if is_resume_delayed:
                coordinator.boot_from_disks(disks, is_restore=True)
            plan.apply(client)
        if not is_resume_delayed:
            assert site.get_account() == ("0.1", "0")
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
    coordinator.drop_site(DROPPED_SITE)
    assert_site_charge(coordinator, "0.1")
    assert coordinator.machine.state.epoch == 0
    coordinator.boot_from_disks(earlier_disks, is_restore=True)  # The repair finds that charge.
    assert_site_charge(coordinator, "0.1")


@pytest.mark.parametrize("is_coordinator_rebooted", [False, True])
@pytest.mark.parametrize("is_site_rebooted", [False, True])
@pytest.mark.parametrize("is_decided", [False, True])
def test_uncommitted_attempt_is_charged_only_after_a_decision(
    is_decided, is_site_rebooted, is_coordinator_rebooted
):
    coordinator = RestorableCoordinator()
    site = coordinator.sites[DROPPED_SITE]
    withheld = (Commit, DROPPED_SITE) if is_decided else (Prepare, REMAINING_SITES[0])
    with coordinator.withhold_calls(*withheld):
        release_id = coordinator.request_release(QUERY)
        assert site.get_account() == ("0", "0.1")
        if is_site_rebooted:
            record_cold_start(site)
        if is_coordinator_rebooted:
            reboot_coordinator(coordinator, coordinator.copy_disks())
        coordinator.drop_site(DROPPED_SITE)
    finish_repair(coordinator)
    coordinator.assert_charged_everywhere("0.1" if is_decided else "0")
    assert bool(coordinator.read_document(release_id)) == is_decided


@pytest.mark.parametrize("rollback", ["none", "before_return", "after_return"])
def test_decision_that_only_a_dropped_site_pays_for_costs_its_quota(rollback):
    coordinator = create_rotated_coordinator()
    site, earlier_disks = coordinator.sites[DROPPED_SITE], coordinator.copy_disks()
    with coordinator.withhold_calls(Commit, DROPPED_SITE):
        request_as(coordinator, "ada", QUERY)
        record_cold_start(site)
        reboot_coordinator(coordinator, coordinator.copy_disks())
        coordinator.drop_site(DROPPED_SITE)
    dropped_disks = coordinator.copy_disks()
    assert_site_charge(coordinator, "0.2")
    if rollback != "none":
        disks = earlier_disks if rollback == "after_return" else dropped_disks
        coordinator.boot_from_disks(disks, is_restore=True)
        assert_site_charge(coordinator, "0.2")
    assert get_quota_charges(coordinator, "ada", "ben") == ["0.1", "0.1"]


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_decision_whose_values_and_rows_are_lost_costs_its_quota(is_rolled_back):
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


@pytest.mark.parametrize("is_rolled_back", [False, True])
@pytest.mark.parametrize("uncommitted_count", [1, 2])
def test_rebooted_member_pays_for_a_pooled_release_that_a_drop_closes(
    uncommitted_count, is_rolled_back
):
    coordinator = create_pooled_coordinator()
    site = coordinator.sites[REMAINING_SITES[0]]
    with coordinator.withhold_calls(Commit, *REMAINING_SITES[:uncommitted_count]):
        release_id = admit_count(coordinator, "pooled")
        coordinator.settle_messages()
        record_cold_start(site)
        reboot_coordinator(coordinator, disks := coordinator.copy_disks())
        coordinator.drop_site(DROPPED_SITE)
    assert coordinator.get_unpublished_refusal(release_id) == "roster_changed"
    finish_repair(coordinator)
    coordinator.assert_charged_everywhere("0.005")
    document = coordinator.read_document(release_id)
    assert document
    if is_rolled_back:
        coordinator.request_release(QUERY)  # With its floor, the members forget the attempt.
        coordinator.boot_from_disks(disks, is_restore=True)
        assert_recovered(coordinator, {release_id: document})


def test_drops_between_reboots_keep_every_promise():
    assert run_passing_seeds(range(6), "reboots_with_drops")["roster change: drop"]
