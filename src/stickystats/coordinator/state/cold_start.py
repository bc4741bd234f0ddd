"""Checks the coordinator against its sites after most of its replicas have rebooted.

Their disks may be old copies, which lack revocations and charges. Until each site has reported
what it knows, or the operator's `ConfirmSites`, no administrator's write or invitation is accepted.
A new request is *provisional*: it is logged, but gets no attempt until its own sites have reported.
A read or a revocation waits only briefly.

Nothing waits for a site that is in no roster, but lost entries may have added it to one. So its
check stays open as `nonmember_check`, and rebooted sites keep their own checks open until it ends.
"""

from collections.abc import Callable, Iterable

from stickystats.coordinator.state.commands import (
    ChangeRoster,
    CheckSite,
    Command,
    RecordColdStart,
    RemoveSite,
)
from stickystats.coordinator.state.model import (
    ColdStart,
    CoordinatorState,
    Refused,
    Request,
    Requester,
)
from stickystats.coordinator.state.rollback import record_lost_attempt
from stickystats.protocol.messages import Status
from stickystats.protocol.roster import Roster

COLD_START_MESSAGE = (
    "the coordinator has rebooted, so administrators' changes, invitations and new releases wait "
    "until sites have confirmed that it lost no revocation, or the operator runs "
    "`stickystats network confirm-sites`"
)
INVALIDATED_REQUEST_MESSAGE = (
    "while the request waited after a reboot, its token was revoked; send the request again"
)
SKIPPED_SITES_MESSAGE = (
    "the coordinator has rebooted, and has no report from {sites} to show that it lost no charge "
    "or revocation; if its disks are current, run `stickystats network confirm-sites` first"
)


def record_cold_start(state: CoordinatorState, entry: RecordColdStart) -> None:
    state.cold_start, state.nonmember_check = state.get_open_check(), None
    if state.cold_start is None or state.cold_start.has_rollback_id:
        state.cold_start = ColdStart(entry.cold_start_id, [])
    state.cold_start.cold_start_id = entry.cold_start_id
    state.cold_start.unchecked_sites = list(state.sites)


def is_site_unchecked(state: CoordinatorState, site: str) -> bool:
    return (check := state.get_open_check()) is not None and site in check.unchecked_sites


def list_skipped_sites(state: CoordinatorState, command: Command) -> list[str]:
    """Return the unchecked sites whose reports `command` would make the coordinator skip."""
    sites = command.dropped_sites if isinstance(command, ChangeRoster) else ()
    if isinstance(command, RemoveSite):
        sites = (command.site,)
    return [site for site in sites if is_site_unchecked(state, site)]


def confirm_requesters(state: CoordinatorState, request: Request, sites: Iterable[str]) -> bool:
    """Return whether the waiting `request` needs no further report of its `sites`.

    Remove each provisional requester whom a revocation or a rollback has invalidated. If none
    remains after a rollback, the lost entries may still have published the request, so it continues
    with `requires_charged_draws`. Raise `Refused` if every requester's token is revoked.
    """
    requesters = [
        item
        for item in request.requesters
        if item.rollback_id is None
        or (
            item.rollback_id == state.rollback_id
            and state.analysts[item.analyst].token_hash is not None
            and not state.analysts[item.analyst].is_token_suspended
        )
    ]
    if is_invalidated := not requesters:
        requesters = [
            item
            for item in request.requesters
            if item.rollback_id != state.rollback_id
            and state.analysts[item.analyst].token_hash is not None
        ]
    if not requesters:
        raise Refused("site_policy", INVALIDATED_REQUEST_MESSAGE)
    is_confirmed = not any(is_site_unchecked(state, site) for site in sites)
    if is_confirmed:
        request.requires_charged_draws |= is_invalidated
        requesters = [Requester(item.analyst, item.purpose) for item in requesters]
    request.requesters = list(dict.fromkeys(requesters))
    return is_confirmed


def count_unchecked_sites(state: CoordinatorState) -> int:
    return 0 if (check := state.get_open_check()) is None else len(check.unchecked_sites)


def get_cold_start_id(state: CoordinatorState) -> bytes:
    return b"" if (check := state.get_open_check()) is None else check.cold_start_id


def has_lost_progress(state: CoordinatorState, status: Status) -> bool:
    """Return whether `status` shows that lost entries advanced an attempt that is open in `state`.

    A leader applies an attempt's `RecordVotes` before it sends a commit, and closes the attempt
    before it sends a higher floor. So `state` must be the leader's, and no older than `status`.
    """
    committed_attempts = set(status.committed_attempts)
    return any(
        request.attempt < status.floors.get(request.dataset, 0)
        or (
            request.attempt in committed_attempts and request.attempt not in request.vote_signatures
        )
        for request in state.requests.values()
        if request.attempt > state.last_unrecorded_attempt
    )


def check_site(state: CoordinatorState, entry: CheckSite) -> None:
    if entry.cold_start_id != get_cold_start_id(state) or not is_site_unchecked(state, entry.site):
        return
    cold_start = state.get_open_check()
    assert cold_start is not None
    cold_start.unchecked_sites.remove(entry.site)
    has_lost_attempt = entry.has_lost_progress or any(
        low < entry.last_attempt < high for low, high in cold_start.skipped_ranges
    )
    has_lost_event = entry.confirmed_event_number > state.sites[entry.site].event_number
    # An outdated view shows only the rollback that is already recorded.
    if has_lost_attempt or (has_lost_event and entry.site not in state.outdated_sites):
        record_lost_attempt(state, entry.cold_start_id)


def list_awaited_sites(state: CoordinatorState, get_roster: Callable[[bytes], Roster]) -> list[str]:
    """Return the unchecked sites, without those that every roster omits."""
    rosters = [get_roster(dataset.roster_id) for dataset in state.datasets.values()]
    members = {site for roster in rosters for site in roster.site_names} or state.sites
    unchecked_sites = state.cold_start.unchecked_sites if state.cold_start else []
    return [site for site in unchecked_sites if site in members]


def update_cold_start(state: CoordinatorState, get_roster: Callable[[bytes], Roster]) -> None:
    """End the cold start once every member has reported, and keep the other sites' check open."""
    if (cold_start := state.get_open_check()) is None:
        return
    cold_start.unchecked_sites = [
        site for site in cold_start.unchecked_sites if state.sites[site].authority
    ]
    if state.cold_start is None or not list_awaited_sites(state, get_roster):
        is_undecided = bool(cold_start.unchecked_sites) and not cold_start.has_rollback_id
        state.cold_start, state.nonmember_check = None, cold_start if is_undecided else None
