"""A dataset's default margin for counts, and the number of counts that it lets a budget buy."""

import msgspec

COUNTS_PER_QUOTA = 100
DEFAULT_QUOTA_PERCENT = 1  # Of the smallest site budget.
MAX_DEFAULT_MARGIN = 1_000_000


class DefaultMargin(msgspec.Struct, frozen=True):
    """A field is None if the dataset has no budget yet, or if no cost reaches `margin`."""

    margin: int | None
    is_automatic: bool
    cost: str | None = None  # Of one count with each site's values.
    pooled_cost: str | None = None  # Also None unless the stewards allow pooled output.
    counts_per_quota: int | None = None  # At `cost`. Also None if the default quota is unlimited.
    counts_per_budget: int | None = None  # At `cost`, for the smallest site budget.


def get_automatic_quota(smallest_budget: int) -> int:
    return smallest_budget * DEFAULT_QUOTA_PERCENT // 100
