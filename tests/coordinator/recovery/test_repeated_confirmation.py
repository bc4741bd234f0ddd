"""The commands of `backup restore`, from a restored replica that starts late."""

import pytest

from stickystats.coordinator.recovery.suspension import are_sites_suspended, record_rollback
from stickystats.coordinator.state import commands
from tests.simulation.fixtures import ADMINISTRATOR
from tests.support.rollbacks import RestorableCoordinator


@pytest.mark.parametrize("has_later_rollback", [False, True])
def test_late_replica_repeats_nothing_of_the_restore(has_later_rollback):
    coordinator = RestorableCoordinator()
    record_rollback(state := coordinator.machine.state)
    state.sites["site-b"].authority = b"first authority"
    restore_commands = [
        commands.ConfirmSites(("site-b",), backup_attempt=state.last_attempt),
        commands.ConfirmOperatorToken(state.analysts[ADMINISTRATOR].token_hash, state.last_attempt),
    ]
    for command in restore_commands:
        coordinator.submit(command)
    coordinator.restart()
    coordinator.flush()
    state = coordinator.machine.state
    assert not state.sites["site-b"].authority
    state.sites["site-b"].authority = b"second authority"
    if has_later_rollback:
        record_rollback(state)
    coordinator.application._propose(commands.RecordColdStart(b"id"))
    for command in restore_commands:
        coordinator.submit(command)
    assert state.sites["site-b"].authority and state.cold_start is not None
    assert are_sites_suspended(state) == has_later_rollback
    assert state.analysts[ADMINISTRATOR].is_token_suspended == has_later_rollback
