"""Bounds the quota charges that a rollback lost, until a repair has recovered them.

A site reports only the sum of its charges. Whatever exceeds the coordinator's account of it can be
any analyst's, so admission counts that amount against every quota.

The sum includes commits of pending releases, which are not lost. So each report gives an upper and
a lower bound, and a request that fits only under the lower bound waits for a later report.
"""

from collections.abc import Mapping, Sequence

from stickystats.coordinator.state.model import Account, CoordinatorState
from stickystats.privacy.amounts import parse_amount


def measure_unrecovered_charges(
    state: CoordinatorState, site: str, reported_charges: Mapping[str, str]
) -> dict[str, int]:
    """Return, by dataset, the positive excess of `reported_charges` over the site's account."""
    amounts = {}
    for name, reported in reported_charges.items():
        amount = parse_amount(reported)
        if (dataset := state.datasets.get(name)) is not None:
            amount -= dataset.account_offsets.get(site, Account()).charged
            amount -= dataset.common_account.charged if site in dataset.common_sites else 0
        if amount > 0:
            amounts[name] = amount
    return amounts


def select_lower_amounts(first: Mapping[str, int], second: Mapping[str, int]) -> dict[str, int]:
    """A measurement includes the commits in progress, so the lowest one is the best bound."""
    return {name: min(amount, second[name]) for name, amount in first.items() if name in second}


def subtract_pending_charges(
    state: CoordinatorState, site: str, amounts: Mapping[str, int]
) -> dict[str, int]:
    """Return, by dataset, the positive part of `amounts` that no open attempt can explain."""
    lower_bounds = {}
    for name, amount in amounts.items():
        if (dataset := state.datasets.get(name)) is not None:
            amount -= dataset.account_offsets.get(site, Account()).reserved
            amount -= dataset.common_account.reserved if site in dataset.common_sites else 0
        if amount > 0 and name not in state.sites[site].unsettled_attempts.values():
            lower_bounds[name] = amount
    return lower_bounds


def merge_bounds(
    state: CoordinatorState, site: str, upper: Mapping[str, int], lower: Mapping[str, int]
) -> tuple[dict[str, int], dict[str, int]]:
    """Return the site's upper and lower bounds after a further report of `upper` and `lower`."""
    logged_upper, logged_lower = get_bounds(state, site)
    merged_upper, merged_lower = select_lower_amounts(logged_upper, upper), {}
    for name, amount in merged_upper.items():
        # A lower `amount` can follow a recovery, which invalidates the logged lower bound.
        is_valid = amount == logged_upper[name] and site not in state.repaired_sites
        previous = logged_lower.get(name, 0) if is_valid else 0
        if bound := min(amount, max(previous, lower.get(name, 0))):
            merged_lower[name] = bound
    return merged_upper, merged_lower


def get_bounds(state: CoordinatorState, site: str) -> tuple[dict[str, int], dict[str, int]]:
    """Return the logged upper and lower bounds of the site's unrecovered charges, by dataset."""
    return state.unrecovered_charges.get(site, {}), state.min_unrecovered_charges.get(site, {})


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
