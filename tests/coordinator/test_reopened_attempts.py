"""A published release that a rollback reopens stays recoverable through a drop and a restore."""

import pytest

from stickystats.coordinator.state import commands
from stickystats.coordinator.state.archive import Redirect
from stickystats.coordinator.state.model import CoordinatorState
from stickystats.coordinator.state.rollback import (
    confirm_sites,
    record_lost_attempt,
    record_rollback,
)
from stickystats.protocol.state_format import decode_state, encode_state
from tests.simulation.direct import COORDINATOR_PEER, SITE_NAMES, MemoryRecords
from tests.simulation.fixtures import DATASET, PROBE_QUERIES
from tests.support.rollbacks import RestorableCoordinator


@pytest.mark.parametrize("rollback_kind", ["restore", "detected", "undetected"])
def test_later_restore_recovers_a_reopened_release_that_a_drop_superseded(rollback_kind):
    coordinator, (*remaining_sites, dropped_site) = RestorableCoordinator(), SITE_NAMES
    release_id = coordinator.admit_request(PROBE_QUERIES[0]).release_id
    state = decode_state(coordinator.application.serialize(), CoordinatorState)
    records = MemoryRecords(coordinator.records)
    coordinator.settle_messages()
    document = coordinator.read_document(release_id)

    if rollback_kind == "restore":
        record_rollback(state)
        confirm_sites(state, commands.ConfirmSites(()))
    elif rollback_kind == "detected":
        record_lost_attempt(state, b"nonce")  # As when a site's report shows old disks.
    coordinator.flush()
    coordinator.records = records
    coordinator._start_application(encode_state(state))
    if rollback_kind == "undetected":
        coordinator.machine.apply(commands.RecordColdStart(b"reboot"))
        coordinator.submit(commands.ConfirmSites(()))
    for site in coordinator.sites.values():
        site.application.set_connected(COORDINATOR_PEER, True)
    coordinator.submit(commands.ProposeRoster(DATASET, tuple(remaining_sites)))
    coordinator.settle_messages(dropped_site)
    for name in remaining_sites:
        for approval in coordinator.list_approvals(name):
            coordinator.sites[name].submit(approval.create_command(None))
    coordinator.settle_messages(dropped_site)
    assert isinstance(coordinator.machine.get_release(release_id), Redirect)

    with coordinator.roll_back_on_exit():
        pass
    assert not coordinator.recover_history()
    assert document and coordinator.read_document(release_id) == document
    assert coordinator.get_coordinator_accounts() == coordinator.get_site_accounts()


def test_later_restore_recovers_a_lost_release_whose_repeat_a_drop_superseded():
    coordinator = RestorableCoordinator()
    with coordinator.roll_back_on_exit(is_restore=False):
        release_id = coordinator.request_release(PROBE_QUERIES[0])
        document = coordinator.read_document(release_id)
    dropped_site = coordinator.sites.pop(SITE_NAMES[-1])
    assert coordinator.admit_request(PROBE_QUERIES[0]).release_id == release_id
    coordinator.change_roster(*SITE_NAMES[:-1])
    coordinator.sites[SITE_NAMES[-1]] = dropped_site
    assert isinstance(coordinator.machine.get_release(release_id), Redirect)

    with coordinator.roll_back_on_exit():
        pass
    assert not coordinator.recover_history()
    assert document and coordinator.read_document(release_id) == document
