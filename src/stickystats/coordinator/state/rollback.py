"""What a restore of a backup, or an override of the quorum, changes in the replicated state."""

from stickystats.consensus.recovery import OVERRIDE_TERM_INCREMENT
from stickystats.coordinator.state.commands import (
    ConfirmSites,
    ConfirmView,
    RemoveSite,
    StartIncarnation,
)
from stickystats.coordinator.state.model import CoordinatorState, Rollback
from stickystats.coordinator.state.revocations import track_revocations
from stickystats.coordinator.state.schemas import find_snapshot_version
from stickystats.coordinator.state.sites import remove_site
from stickystats.coordinator.state.unrecovered_charges import merge_bounds
from stickystats.privacy.amounts import parse_amount
from stickystats.query.identity import hash_fields


def record_reopened_attempts(state: CoordinatorState) -> None:
    attempts = (request.attempt for request in state.requests.values())
    state.reopened_attempts |= dict.fromkeys(filter(None, attempts))


def record_obsolete_rosters(state: CoordinatorState) -> None:
    """Record the rosters that the logged views approve, and that the operator does not propose.

    After a rollback, the views also list the rosters of the lost entries. So a further rollback
    keeps the first one's result, unless the operator has changed the dataset's roster since.
    """
    for name, dataset in state.datasets.items():
        if dataset.obsolete_roster_ids is None:
            views = [site.datasets[name] for site in state.sites.values() if name in site.datasets]
            approved_ids = {roster_id for view in views for roster_id in view.roster_ids}
            obsolete_ids = approved_ids.difference([dataset.proposed_roster_id])
            dataset.obsolete_roster_ids = sorted(obsolete_ids)


def record_rollback(state: CoordinatorState) -> None:
    """Disable the credentials that the lost entries may have revoked."""
    record_reopened_attempts(state)
    state.rollback = Rollback(last_attempt=state.last_attempt)
    record_obsolete_rosters(state)
    state.rollback.obsolete_roster_ids = sorted(
        item for dataset in state.datasets.values() for item in dataset.obsolete_roster_ids or ()
    )
    views = [view for site in state.sites.values() for view in site.datasets.values()]
    approved_ids = {roster_id for view in views for roster_id in view.roster_ids}
    proposed_ids = [dataset.list_proposed_roster_ids() for dataset in state.datasets.values()]
    state.rollback.known_roster_ids = sorted(approved_ids.union(*proposed_ids))
    state.rollback.unreported_sites = list(state.outdated_sites)
    for analyst in state.analysts.values():
        analyst.is_token_suspended = True
    state.invitations = {name: item for name, item in state.invitations.items() if item.is_used}
    state.offer_version += 1


def are_sites_suspended(state: CoordinatorState) -> bool:
    return state.rollback is not None and state.rollback.are_sites_suspended


def is_restore_obsolete(state: CoordinatorState, backup_attempt: int | None) -> bool:
    """Return whether another rollback has followed the restore of that backup."""
    return backup_attempt is not None and (
        state.rollback is None or state.rollback.last_attempt != backup_attempt
    )


def confirm_sites(state: CoordinatorState, confirmation: ConfirmSites) -> None:
    if is_restore_obsolete(state, confirmation.backup_attempt):
        return
    removed_sites, is_repeat = list(confirmation.removed_sites), False
    if confirmation.backup_attempt is not None and (rollback := state.rollback) is not None:
        removed_sites = [site for site in removed_sites if site not in rollback.removed_sites]
        rollback.removed_sites += removed_sites
        is_repeat = not rollback.are_sites_suspended
    if confirmation.override_id and not are_sites_suspended(state):
        record_rollback(state)
        assign_rollback_id(state, confirmation.override_id)
    for command in map(RemoveSite, removed_sites):
        with track_revocations(state, command):
            remove_site(state, command, ())
    if not is_repeat:
        state.has_skipped_check |= state.get_open_check() is not None
        state.cold_start = state.nonmember_check = None
    if state.rollback is not None:
        state.rollback.are_sites_suspended = False


def is_override_unrecorded(state: CoordinatorState, term: int) -> bool:
    """Return whether the quorum was overridden between the latest incarnation and `term`."""
    # The overridden replica's own term may have been lower than that incarnation's.
    is_far_ahead = term - state.incarnation_term > OVERRIDE_TERM_INCREMENT // 2
    return is_far_ahead and bool(state.incarnation_term or state.rules_version)


def detect_rollback(state: CoordinatorState, entry: StartIncarnation) -> None:
    """Call before `entry` starts its incarnation."""
    if entry.rules_version < 1:
        return
    if is_override_unrecorded(state, entry.term):
        record_rollback(state)
    if state.rollback and state.rollback.needs_id:
        assign_rollback_id(state, entry.nonce)
    elif entry.highest_attempt > state.last_attempt:
        record_lost_attempt(state, entry.nonce)


def record_lost_attempt(state: CoordinatorState, nonce: bytes) -> None:
    """Each new `rollback_id` makes rebooted sites ask for an account, so a cold start gets one."""
    if state.cold_start is None or not state.cold_start.has_rollback_id:
        assign_rollback_id(state, nonce)


def assign_rollback_id(state: CoordinatorState, nonce: bytes) -> None:
    state.rollback_id = hash_fields("rollback", state.rollback_id, nonce)
    state.last_unrecorded_attempt = state.last_attempt
    record_reopened_attempts(state)
    record_obsolete_rosters(state)
    state.outdated_sites, state.repaired_sites = list(state.sites), []
    if (check := state.get_open_check()) is not None:
        check.has_rollback_id = True
    if state.rollback is not None:
        state.rollback.needs_id = False


def confirm_view(state: CoordinatorState, entry: ConfirmView) -> None:
    if entry.rollback_id != state.rollback_id:
        return
    upper = {name: parse_amount(item) for name, item in entry.unrecovered_charges.items()}
    lower = upper.copy()
    if entry.min_unrecovered_charges is not None:
        lower = {name: parse_amount(item) for name, item in entry.min_unrecovered_charges.items()}
    if entry.site not in state.outdated_sites:
        upper, lower = merge_bounds(state, entry.site, upper, lower)
    elif entry.event_number <= state.sites[entry.site].event_number:
        state.outdated_sites.remove(entry.site)
    else:
        return
    state.unrecovered_charges[entry.site] = upper
    state.min_unrecovered_charges[entry.site] = lower
    for bounds in (state.unrecovered_charges, state.min_unrecovered_charges):
        if not bounds[entry.site]:
            del bounds[entry.site]


def get_last_uncertain_attempt(state: CoordinatorState) -> int:
    """Return the value for `Abort.last_uncertain_attempt`."""
    is_unchecked = state.cold_start or (state.rollback and state.rollback.needs_id)
    last_number = max(state.last_unrecorded_attempt, state.last_cold_start_attempt)
    return state.last_attempt if is_unchecked else last_number


def may_have_lost_quota_charge(state: CoordinatorState, attempt: int) -> bool:
    """Return whether entries that a rollback lost can have paid quota for `attempt`'s draws."""
    has_rollback = state.rollback is not None or bool(state.rollback_id)
    return has_rollback or attempt <= get_last_uncertain_attempt(state)


def may_report_history(state: CoordinatorState, site: str) -> bool:
    """Return whether one site's word suffices for a lost dataset, schema version or roster.

    These are the operator's decisions, so a site may report them once per rollback.
    """
    return state.rollback is not None and site not in state.rollback.recovered_sites


def list_unrecovered_datasets(state: CoordinatorState, site: str) -> list[str]:
    """Return the site's datasets whose lineage, or whose current snapshot's schema, is unknown."""
    names = []
    for name, view in state.sites[site].datasets.items():
        dataset, snapshot = state.datasets.get(name), view.current_snapshot or ""
        if (
            dataset is None
            or dataset.lineage != view.lineage
            or (snapshot in view.snapshots and not find_snapshot_version(dataset, view, snapshot))
        ):
            names.append(name)
    return names
