"""A rolled-back coordinator's views of its sites, and messages from before its rollback."""

import pytest

from stickystats.coordinator.state import commands
from stickystats.protocol.messages import encode
from stickystats.site.state import commands as site_commands
from tests.simulation import fixtures
from tests.simulation.direct import COORDINATOR_PEER
from tests.simulation.fixtures import ADMINISTRATOR, DATASET, PROBE_QUERIES, create_admit_command
from tests.support.rollbacks import RestorableCoordinator

SITE = "site-b"
REQUEST = create_admit_command(ADMINISTRATOR, PROBE_QUERIES[:1])


@pytest.fixture
def coordinator():
    return RestorableCoordinator()


def apply_entry(group, entry):
    group.application._propose(entry)
    group.flush()


def rotate_twice(coordinator):
    """Return the status that reports the first rotation."""
    site = coordinator.sites[SITE]
    site.submit(fixtures.create_publish_command(SITE, "older", False, DATASET, 1))
    status = site.application.reporter.create_status(site.application.machine, site.now_ms)
    assert status.event is not None
    coordinator.publish_snapshot(SITE, "newer")
    return status


def list_drawn_snapshots(coordinator):
    ledger = coordinator.sites[SITE].application.machine.ledger
    return [draw.snapshot for _, draw in ledger.scan_draws()]


@pytest.mark.parametrize("has_delayed_status", [False, True])
@pytest.mark.parametrize("is_restore", [False, True])
def test_new_release_never_uses_an_older_snapshot(coordinator, is_restore, has_delayed_status):
    with coordinator.roll_back_on_exit(is_restore, silent_site=SITE):
        status = rotate_twice(coordinator)
    if not is_restore:
        apply_entry(coordinator, commands.RecordColdStart(b"id"))
    if has_delayed_status:
        coordinator.receive(SITE, status)
    outcome = coordinator.submit(REQUEST)
    assert outcome.refusal.code == "unavailable"
    coordinator.settle_messages()
    assert coordinator.read_document(coordinator.apply_command(REQUEST).release_id)
    assert list_drawn_snapshots(coordinator) == ["newer"]


def test_repeat_needs_no_site_after_a_restore(coordinator):
    release_id = coordinator.apply_command(REQUEST).release_id
    with coordinator.roll_back_on_exit(silent_site=SITE):
        rotate_twice(coordinator)
    assert coordinator.submit(REQUEST).release_id == release_id


def test_unconfirmed_rotation_is_no_sign_of_a_rollback(coordinator):
    coordinator.publish_snapshot(SITE, "older")
    coordinator.sites[SITE].submit(
        fixtures.create_publish_command(SITE, "newer", False, DATASET, 1)
    )
    apply_entry(coordinator, commands.RecordColdStart(b"id"))
    coordinator.settle_messages()
    assert coordinator.machine.state.cold_start is None
    assert not coordinator.machine.state.rollback_id


@pytest.mark.parametrize("is_confirmed", [False, True])
def test_proposed_drop_waits_for_the_report_or_a_confirmation(coordinator, is_confirmed):
    others = tuple(name for name in coordinator.sites if name != SITE)
    coordinator.apply_command(commands.ProposeRoster(DATASET, others))
    apply_entry(coordinator, commands.RecordColdStart(b"id"))
    for name in others:
        [approval] = coordinator.list_approvals(name)
        coordinator.sites[name].submit(approval.create_command(None))
    coordinator.settle_messages(SITE)
    assert coordinator.dataset.proposed_roster_id is not None
    if is_confirmed:
        coordinator.submit(commands.ConfirmSites(()))
    coordinator.settle_messages(SITE if is_confirmed else None)
    assert coordinator.dataset.proposed_roster_id is None


@pytest.mark.parametrize("cause", ["late report", "delayed acknowledgement"])
def test_site_asks_for_one_account_per_rollback(coordinator, cause):
    site, absent_site = coordinator.sites[SITE], "site-a"
    with coordinator.roll_back_on_exit(silent_site=SITE):
        acknowledgement = site.application.reporter.acknowledgement
        apply_entry(site, site_commands.RecordColdStart(0))
    apply_entry(coordinator, commands.RecordColdStart(b"id"))
    coordinator.restart()
    coordinator.settle_messages(absent_site)
    assert site.dataset.has_unaccounted_time
    site.submit(site_commands.AccountForLostTime(DATASET, "epsilon", "0"))
    if cause == "delayed acknowledgement":
        apply_entry(site, site_commands.RecordColdStart(0))
        site.application.receive(COORDINATOR_PEER, encode(acknowledgement))
    coordinator.settle_messages()
    assert not site.dataset.has_unaccounted_time


def test_reboot_after_a_restore_does_not_count_its_lost_event_again(coordinator):
    with coordinator.roll_back_on_exit(silent_site=SITE):
        rotate_twice(coordinator)
    rollback_id = coordinator.machine.state.rollback_id
    apply_entry(coordinator, commands.RecordColdStart(b"id"))
    coordinator.settle_messages()
    assert coordinator.machine.state.cold_start is None
    assert coordinator.machine.state.rollback_id == rollback_id
