"""Checks the coordinator against its sites after most of its replicas have rebooted.

Their disks may be old copies, which lack revocations and charges. Until each site has reported
what it knows, or the operator's `ConfirmSites`, no administrator's write or invitation is accepted.
A dataset's gate is closed until its own sites have reported. A read of a saved release or a
revocation waits only briefly. If no site holds a lost position, nothing else changes.

Nothing waits for a site that is in no roster, but lost entries may have added it to one. So its
check stays open as `nonmember_check`, and rebooted sites keep their own checks open until it ends.
They also do for the `skipped_sites` of a `ConfirmSites`, since the operator can be wrong.
"""

from collections.abc import Callable

from stickystats.coordinator.state.commands import RecordColdStart
from stickystats.coordinator.state.model import ColdStart, CoordinatorState
from stickystats.protocol.roster import Roster


def record_cold_start(state: CoordinatorState, entry: RecordColdStart) -> None:
    state.cold_start, state.nonmember_check = state.get_open_check(), None
    if state.cold_start is None or state.cold_start.has_rollback_id:
        state.cold_start = ColdStart(entry.cold_start_id, [])
        if not state.skipped_sites:  # They can reveal an earlier loss.
            state.cold_start.lost_since_ms = state.time_ms
    state.cold_start.cold_start_id = entry.cold_start_id
    state.cold_start.unchecked_sites, state.skipped_sites = list(state.sites), []
    state.analyst_sessions.clear()  # Sites keep no sign-outs, which lost entries may have held.


def count_unchecked_sites(state: CoordinatorState) -> int:
    return 0 if (check := state.get_open_check()) is None else len(check.unchecked_sites)


def list_awaited_sites(state: CoordinatorState, get_roster: Callable[[bytes], Roster]) -> list[str]:
    """Return the unchecked sites, without those that every roster omits."""
    rosters = [get_roster(dataset.roster_id) for dataset in state.datasets.values()]
    members = {site for roster in rosters for site in roster.site_names} or state.sites
    unchecked_sites = state.cold_start.unchecked_sites if state.cold_start else []
    return [site for site in unchecked_sites if site in members]


def update_cold_start(state: CoordinatorState, get_roster: Callable[[bytes], Roster]) -> None:
    """End the cold start once every member has reported, and keep the other sites' check open."""
    if state.skipped_sites:
        state.skipped_sites = [site for site in state.skipped_sites if state.sites[site].authority]
    if (cold_start := state.get_open_check()) is None:
        return
    cold_start.unchecked_sites = [
        site for site in cold_start.unchecked_sites if state.sites[site].authority
    ]
    if state.cold_start is None or not list_awaited_sites(state, get_roster):
        is_undecided = bool(cold_start.unchecked_sites) and not cold_start.has_rollback_id
        state.cold_start, state.nonmember_check = None, cold_start if is_undecided else None
