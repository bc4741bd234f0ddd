"""A dataset's default margin, for its current members, budgets and default quota."""

from bisect import bisect_right
from functools import lru_cache

from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.privacy.amounts import Cost, Unit, format_amount
from stickystats.privacy.default_margin import COUNTS_PER_QUOTA, DefaultMargin, get_automatic_quota
from stickystats.privacy.margins import COST_GRID, resolve_margin
from stickystats.privacy.tails import get_sum_margin


def get_default_margin(machine: CoordinatorMachine, name: str) -> DefaultMargin:
    dataset, quotas = machine.registry.get_dataset(name), machine.admission.ledger.quotas
    return compute_default_margin(
        dataset.default_margin,
        dataset.unit,
        len(machine.archive.get_roster(dataset.roster_id).members),
        quotas.get_smallest_budget(name),
        quotas.get_default_total(name),
        machine.admission.mechanisms.get_max_colluding(dataset.roster_id),
        len(dataset.missing_sites),
    )


@lru_cache(maxsize=256)
def compute_default_margin(
    configured_margin: int | None,
    unit: Unit,
    site_count: int,
    smallest_budget: int,
    default_quota: int | None,
    max_colluding: int | None = None,
    missing_site_count: int = 0,
) -> DefaultMargin:
    """The automatic quota replaces a `default_quota` that is 0 or unlimited in the calculation.

    As in a request, a per-site margin resolves for the missing sites too, unlike a pooled one.
    """
    member_count = site_count + missing_site_count
    margin, is_automatic = configured_margin, configured_margin is None
    if not site_count or not smallest_budget:
        return DefaultMargin(margin, is_automatic)
    if margin is None:
        quota = min(default_quota or get_automatic_quota(smallest_budget), smallest_budget)
        index = max(0, bisect_right(COST_GRID, quota // COUNTS_PER_QUOTA) - 1)
        margin = max(1, get_sum_margin(Cost(unit, COST_GRID[index]), 1, member_count))
    if (cost := _find_cost(margin, unit, member_count, None)) is None:
        return DefaultMargin(margin, is_automatic)
    pooled_cost = None
    if max_colluding is not None and unit == "rho":
        pooled_cost = _find_cost(margin, unit, site_count, site_count - max_colluding)
    return DefaultMargin(
        margin,
        is_automatic,
        format_amount(cost),
        None if pooled_cost is None else format_amount(pooled_cost),
        None if default_quota is None else min(default_quota, smallest_budget) // cost,
        smallest_budget // cost,
    )


def _find_cost(margin: int, unit: Unit, site_count: int, honest_count: int | None) -> int | None:
    try:
        return resolve_margin(margin, unit, site_count, 1, honest_count).amount
    except ValueError:
        return None
