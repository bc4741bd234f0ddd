"""Bounds the quota charges that a rollback lost, until a repair has recovered them.

A site reports only the sum of its charges. Whatever exceeds the coordinator's account of it can be
any analyst's, so admission counts that amount against every quota.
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


def get_unrecovered_amount(state: CoordinatorState, dataset: str, sites: Sequence[str]) -> int:
    """Return the most that the ledger of `dataset` can lack at any one of `sites`."""
    if not (amounts := state.unrecovered_charges):
        return 0
    return max((amounts[site].get(dataset, 0) for site in sites if site in amounts), default=0)


def is_report_missing(state: CoordinatorState, sites: Sequence[str]) -> bool:
    """Return whether any of `sites` has yet to report its charges after a possible rollback."""
    if state.rollback is not None and state.rollback.needs_id:
        return True
    check = state.get_open_check()
    awaited = state.outdated_sites + (check.unchecked_sites if check else [])
    return bool(awaited) and not set(awaited).isdisjoint(sites)
