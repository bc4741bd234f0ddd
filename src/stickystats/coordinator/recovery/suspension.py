"""A restore or a quorum override suspends every credential until the operator confirms it."""

from collections.abc import Callable

from stickystats.coordinator.state.commands import ConfirmSites, RemoveSite
from stickystats.coordinator.state.model import CoordinatorState, Rollback
from stickystats.coordinator.state.registry.revocations import track_revocations
from stickystats.coordinator.state.registry.sign_on import disable_sign_on
from stickystats.coordinator.state.registry.sites import await_invited_sites, remove_site


def record_rollback(state: CoordinatorState) -> None:
    """Disable the credentials that the lost entries may have revoked."""
    state.rollback = Rollback(last_attempt=state.last_attempt)
    for analyst in state.analysts.values():
        analyst.is_token_suspended = True
    disable_sign_on(state)
    await_invited_sites(state, state.time_ms)
    state.invitations = {name: item for name, item in state.invitations.items() if item.is_used}
    state.offer_version += 1


def are_sites_suspended(state: CoordinatorState) -> bool:
    return state.rollback is not None and state.rollback.are_sites_suspended


def is_restore_obsolete(state: CoordinatorState, backup_attempt: int | None) -> bool:
    """Return whether another rollback has followed the restore of that backup."""
    return backup_attempt is not None and (
        state.rollback is None or state.rollback.last_attempt != backup_attempt
    )


def confirm_sites(
    state: CoordinatorState,
    confirmation: ConfirmSites,
    on_override: Callable[[bytes], None] = lambda _: None,
) -> None:
    """`on_override` gets the id of an override that no `StartIncarnation` has detected."""
    state.offer_version += 1
    if is_restore_obsolete(state, confirmation.backup_attempt):
        return
    removed_sites, is_repeat = list(confirmation.removed_sites), False
    if confirmation.backup_attempt is not None and (rollback := state.rollback) is not None:
        removed_sites = [site for site in removed_sites if site not in rollback.removed_sites]
        rollback.removed_sites += removed_sites
        is_repeat = not rollback.are_sites_suspended
    if confirmation.override_id and not are_sites_suspended(state):
        record_rollback(state)
        on_override(confirmation.override_id)
    for command in map(RemoveSite, removed_sites):
        with track_revocations(state, command):
            remove_site(state, command, ())
    if not is_repeat:
        state.has_skipped_check |= state.get_open_check() is not None
        check = state.get_open_check()
        if check is not None and not check.has_rollback_id:
            state.skipped_sites = check.unchecked_sites
        state.cold_start = state.nonmember_check = None
    if state.rollback is not None:
        state.rollback.are_sites_suspended = False
