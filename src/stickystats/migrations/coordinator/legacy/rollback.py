"""How version 0.6.0 inferred a rollback, and bounded the charges that it had lost."""

from collections.abc import Iterable, Mapping, Sequence

from stickystats.migrations.coordinator.archive import Archive
from stickystats.migrations.coordinator.commands import CheckSite, ConfirmView, StartIncarnation
from stickystats.migrations.coordinator.model import CoordinatorState, Refused, Request, Requester
from stickystats.migrations.coordinator.numbering import get_incarnation_base
from stickystats.privacy.amounts import parse_amount
from stickystats.query.identity import hash_fields

INVALIDATED_REQUEST_MESSAGE = (
    "while the request waited after a reboot, its token was revoked; send the request again"
)


def is_rollback_unfinished(state: CoordinatorState, archive: Archive) -> bool:
    """Return whether a state of version 0.6.0 is upgraded before the end of its recovery."""
    if state.rules_version != 1:
        return False
    rosters = [archive.get_roster(dataset.roster_id) for dataset in state.datasets.values()]
    sites = {*state.outdated_sites, *state.unrecovered_charges}
    return any(sites.intersection(roster.site_names) for roster in rosters) or any(
        state.predates_rollback(request) or request.legacy.requires_charged_draws
        for request in state.requests.values()
    )


def detect_rollback(state: CoordinatorState, entry: StartIncarnation) -> None:
    """Call before `entry` starts its incarnation."""
    if entry.rules_version and state.rollback and state.rollback.needs_id:
        assign_rollback_id(state, entry.nonce)
    elif entry.rules_version and entry.highest_attempt > state.last_attempt:
        record_lost_attempt(state, entry.nonce)
    if (check := state.get_open_check()) is not None:
        check.skipped_ranges.append((state.last_attempt, get_incarnation_base(state, entry)))


def record_cold_start(state: CoordinatorState) -> None:
    state.last_cold_start_attempt = state.last_attempt
    state.record_reopened_attempts()


def may_have_lost_quota_charge(state: CoordinatorState, attempt: int) -> bool:
    last_number = max(state.last_unrecorded_attempt, state.last_cold_start_attempt)
    is_uncertain = attempt <= (state.last_attempt if state.cold_start else last_number)
    return state.rollback is not None or bool(state.rollback_id) or is_uncertain


def record_lost_attempt(state: CoordinatorState, nonce: bytes) -> None:
    """Each new `rollback_id` makes rebooted sites ask for an account, so a cold start gets one."""
    if state.cold_start is None or not state.cold_start.has_rollback_id:
        assign_rollback_id(state, nonce)


def assign_rollback_id(state: CoordinatorState, nonce: bytes) -> None:
    state.rollback_id = hash_fields("rollback", state.rollback_id, nonce)
    state.last_unrecorded_attempt = state.last_attempt
    state.record_reopened_attempts()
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


def check_site(state: CoordinatorState, entry: CheckSite) -> None:
    cold_start = state.get_open_check()
    if cold_start is None or entry.cold_start_id != cold_start.cold_start_id:
        return
    if entry.site not in cold_start.unchecked_sites:
        return
    cold_start.unchecked_sites.remove(entry.site)
    has_lost_attempt = entry.has_lost_progress or any(
        low < entry.last_attempt < high for low, high in cold_start.skipped_ranges
    )
    has_lost_event = entry.confirmed_event_number > state.sites[entry.site].event_number
    # An outdated view shows only the rollback that is already recorded.
    if has_lost_attempt or (has_lost_event and entry.site not in state.outdated_sites):
        record_lost_attempt(state, entry.cold_start_id)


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
    is_confirmed = not any(state.is_site_unchecked(site) for site in sites)
    if is_confirmed:
        request.legacy.requires_charged_draws |= is_invalidated
        requesters = [Requester(item.analyst, item.purpose) for item in requesters]
    request.requesters = list(dict.fromkeys(requesters))
    return is_confirmed


def merge_bounds(
    state: CoordinatorState, site: str, upper: Mapping[str, int], lower: Mapping[str, int]
) -> tuple[dict[str, int], dict[str, int]]:
    """Return the site's upper and lower bounds after a further report of `upper` and `lower`."""
    logged_upper = state.unrecovered_charges.get(site, {})
    logged_lower, merged_lower = state.min_unrecovered_charges.get(site, {}), {}
    merged_upper = {
        key: min(item, upper[key]) for key, item in logged_upper.items() if key in upper
    }
    for name, amount in merged_upper.items():
        # A lower `amount` can follow a recovery, which invalidates the logged lower bound.
        is_valid = amount == logged_upper[name] and site not in state.repaired_sites
        previous = logged_lower.get(name, 0) if is_valid else 0
        if bound := min(amount, max(previous, lower.get(name, 0))):
            merged_lower[name] = bound
    return merged_upper, merged_lower


def get_max_amount(
    amounts: Mapping[str, Mapping[str, int]], dataset: str, sites: Sequence[str]
) -> int:
    """Return the largest amount of `dataset` at any one of `sites`. `amounts` is by site."""
    if not amounts:
        return 0
    return max((amounts[site].get(dataset, 0) for site in sites if site in amounts), default=0)


def is_report_missing(state: CoordinatorState, sites: Sequence[str]) -> bool:
    """Return whether any of `sites` has yet to report its charges after a possible rollback."""
    if state.rollback is not None and state.rollback.needs_id:
        return True
    check = state.get_open_check()
    awaited = state.outdated_sites + (check.unchecked_sites if check else [])
    return bool(awaited) and not set(awaited).isdisjoint(sites)


def select_reconciled_sites(
    state: CoordinatorState, dataset: str, sites: Sequence[str]
) -> set[str]:
    """Return the `sites` whose account of `dataset` lacks no lost or reopened attempt's commit."""
    return {
        site
        for site in sites
        if not is_report_missing(state, [site])
        and dataset not in state.unrecovered_charges.get(site, {})
        and state.reopened_attempts.keys().isdisjoint(state.sites[site].unsettled_attempts.keys())
    }
