"""The check of a site that is in no roster, and reports after the cold start has ended."""

import pytest

from stickystats.coordinator.state import commands
from stickystats.site.state import commands as site_commands
from tests.coordinator.recovery.test_outdated_views import apply_entry
from tests.simulation.fixtures import ADMINISTRATOR, PROBE_QUERIES, create_admit_command
from tests.support.coordinator_log import SITES
from tests.support.rollbacks import RestorableCoordinator

MEMBER, NONMEMBER = SITES[0], SITES[2]
REBOOT = site_commands.RecordColdStart(0)
OVERRIDE = site_commands.RecordRestore(0, "the quorum was overridden", 1)


def reboot_without_nonmember(coordinator, cold_start_id=b"id", site_entry=REBOOT):
    apply_entry(coordinator, commands.RecordColdStart(cold_start_id))
    coordinator.restart()
    coordinator.settle_messages(NONMEMBER)
    apply_entry(coordinator.sites[MEMBER], site_entry)
    coordinator.settle_messages(NONMEMBER)
    assert coordinator.machine.state.cold_start is None


def publish_without_members(coordinator):
    """The members then hold no later position, as if their disks were old copies too."""
    members = {name: coordinator.sites.pop(name) for name in SITES[:2]}
    coordinator.publish_snapshot(NONMEMBER, "lost")
    coordinator.sites |= members


@pytest.fixture
def coordinator():
    coordinator = RestorableCoordinator()
    coordinator.change_roster(*SITES[:2])
    return coordinator


@pytest.mark.parametrize("site_entry", [REBOOT, OVERRIDE])
@pytest.mark.parametrize("reboot_count", [1, 2])
@pytest.mark.parametrize("has_lost_event", [False, True])
def test_late_report_decides_whether_a_rebooted_member_needs_an_account(
    coordinator, has_lost_event, reboot_count, site_entry
):
    with coordinator.roll_back_on_exit(is_restore=False, silent_site=NONMEMBER):
        if has_lost_event:
            publish_without_members(coordinator)
    for index in range(reboot_count):
        reboot_without_nonmember(coordinator, bytes([index]), site_entry)
    assert not coordinator.machine.state.rollback_id
    coordinator.settle_messages()
    member = coordinator.sites[MEMBER]
    assert member.dataset.has_unaccounted_time == has_lost_event
    assert not member.application.machine.state.is_cold_start_unchecked
    release_id = coordinator.request_release(PROBE_QUERIES[0])
    assert (coordinator.read_document(release_id) is None) == has_lost_event


def test_operator_confirmation_and_a_removal_end_the_check(coordinator):
    reboot_without_nonmember(coordinator)
    removal = commands.RemoveSite(NONMEMBER)
    assert coordinator.machine.list_skipped_sites(removal) == [NONMEMBER]
    coordinator.submit(commands.ConfirmSites(()))
    coordinator.settle_messages(NONMEMBER)
    assert coordinator.machine.list_skipped_sites(removal) == []
    coordinator.submit(removal)
    coordinator.settle_messages(NONMEMBER)
    assert not coordinator.sites[MEMBER].application.machine.state.is_cold_start_unchecked


@pytest.mark.parametrize("is_member", [False, True])
@pytest.mark.parametrize("has_lost_event", [False, True])
def test_operator_confirmation_hides_no_rollback_from_a_rebooted_site(
    coordinator, has_lost_event, is_member
):
    if is_member:
        coordinator.change_roster(*SITES)
    with coordinator.roll_back_on_exit(False, NONMEMBER, is_cold_start=True):
        if has_lost_event:
            publish_without_members(coordinator)
    apply_entry(member := coordinator.sites[MEMBER], REBOOT)
    coordinator.submit(commands.ConfirmSites(()))
    coordinator.settle_messages(NONMEMBER)
    assert coordinator.machine.state.get_open_check() is None
    coordinator.settle_messages()
    assert member.dataset.has_unaccounted_time == has_lost_event
    assert not member.application.machine.state.is_cold_start_unchecked


def test_limit_release_does_not_wait_for_the_only_site_with_a_lost_position(coordinator):
    with coordinator.roll_back_on_exit(is_restore=False, silent_site=NONMEMBER):
        publish_without_members(coordinator)
    reboot_without_nonmember(coordinator)
    coordinator.submit(create_admit_command(ADMINISTRATOR, PROBE_QUERIES[:1]))
    coordinator.settle_messages(NONMEMBER)
    assert coordinator.sites[MEMBER].dataset.charged > 0
    coordinator.settle_messages()
    assert coordinator.sites[MEMBER].dataset.has_unaccounted_time
