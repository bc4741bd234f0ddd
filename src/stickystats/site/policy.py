"""The conditions under which a site refuses a release."""

from collections.abc import Sequence

from stickystats.privacy.amounts import format_amount, parse_amount
from stickystats.protocol.messages import Refusal
from stickystats.site.commands import RequestedDraw
from stickystats.site.state import Dataset

DRIFT_REFUSAL = Refusal(
    "data_drift",
    "the source files of the current snapshot changed; "
    "the steward must restore them or publish a new snapshot id",
)
STORE_LOST_REFUSAL = Refusal(
    "data_drift",
    "no replica has an intact store of the snapshot; the steward must publish it again",
)
UNPINNED_ROSTER_REFUSAL = Refusal("site_policy", "the steward has not approved this roster")


def check_policy(
    dataset: Dataset, draws: Sequence[RequestedDraw], added_cost: int, day: int
) -> Refusal | None:
    """Check the steward's limits. `added_cost` covers the draws not yet reserved or charged."""
    policy, unit = dataset.policy, dataset.unit
    if policy.is_paused:
        return Refusal("site_policy", "the steward has paused releases")
    for draw in draws:
        for column in draw.columns:
            if column in policy.forbidden_columns:
                return Refusal("site_policy", f"the steward forbids column {column}")
        cap = policy.statistic_cap
        if cap is not None and parse_amount(draw.cost) > parse_amount(cap):
            detail = f"a statistic costs {unit} {draw.cost}, above the cap of {cap} per statistic"
            return Refusal("site_policy", detail)
    if policy.period_cap is not None and added_cost:
        first_day = day - policy.period_days + 1
        spent = sum(cost for when, cost in dataset.spending_by_day.items() if when >= first_day)
        remaining = max(0, parse_amount(policy.period_cap) - spent)
        if added_cost > remaining:
            return Refusal(
                "site_policy",
                f"needs {unit} {format_amount(added_cost)}, but the cap of {policy.period_cap} "
                f"per {policy.period_days} days has {format_amount(remaining)} left",
            )
    return None


def check_budget(dataset: Dataset, added_cost: int) -> Refusal | None:
    remaining = max(0, dataset.total - dataset.charged - dataset.reserved)
    if added_cost <= remaining:
        return None
    return Refusal(
        "budget_exceeded",
        f"needs {dataset.unit} {format_amount(added_cost)}, has {format_amount(remaining)} left",
    )
