"""Checks the coordinator against its sites after most of its replicas have rebooted.

Their disks may be old copies, which lack revocations and charges. Until each site has reported
what it knows, or the operator's `ConfirmSites`, no administrator's write or invitation is accepted.
A new release needs only the reports of its own sites. A read or a revocation waits only briefly.
"""

from collections.abc import Callable

from stickystats.coordinator.state.commands import CheckSite, RecordColdStart
from stickystats.coordinator.state.model import ColdStart, CoordinatorState
from stickystats.coordinator.state.rollback import record_lost_attempt
from stickystats.protocol.roster import Roster

COLD_START_MESSAGE = (
    "the coordinator has rebooted, so administrators' changes, invitations and new releases wait "
    "until sites have confirmed that it lost no revocation, or the operator runs "
    "`stickystats network confirm-sites`"
)


def record_cold_start(state: CoordinatorState, entry: RecordColdStart) -> None:
    if state.cold_start is None or state.cold_start.has_rollback_id:
        state.cold_start = ColdStart(entry.cold_start_id, [])
    state.cold_start.cold_start_id = entry.cold_start_id
    state.cold_start.unchecked_sites = list(state.sites)


def is_site_unchecked(state: CoordinatorState, site: str) -> bool:
    return state.cold_start is not None and site in state.cold_start.unchecked_sites


def get_cold_start_id(state: CoordinatorState) -> bytes:
    return b"" if state.cold_start is None else state.cold_start.cold_start_id


def check_site(state: CoordinatorState, entry: CheckSite) -> None:
    if entry.cold_start_id != get_cold_start_id(state) or not is_site_unchecked(state, entry.site):
        return
    cold_start = state.cold_start
    assert cold_start is not None
    cold_start.unchecked_sites.remove(entry.site)
    if any(low < entry.last_attempt < high for low, high in cold_start.skipped_ranges):
        record_lost_attempt(state, entry.cold_start_id)


def update_cold_start(state: CoordinatorState, get_roster: Callable[[bytes], Roster]) -> None:
    """Stop waiting for the sites that are removed, or that every roster omits."""
    if (cold_start := state.cold_start) is None:
        return
    rosters = [get_roster(dataset.roster_id) for dataset in state.datasets.values()]
    members = {site for roster in rosters for site in roster.site_names} or state.sites
    cold_start.unchecked_sites = [
        site
        for site in cold_start.unchecked_sites
        if site in members and state.sites[site].authority
    ]
    if not cold_start.unchecked_sites:
        state.cold_start = None
