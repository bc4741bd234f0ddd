"""What a dataset has charged or reserved on each day, for the steward's period cap.

Any clock can be wrong, so no reading deletes spending. Spending is dated with the latest day that
the site's clock has read at any vote, or the coordinator's at this one, so a clock that is behind
cannot make it older. It leaves the period once the site's clock is a period past that date, or once
the site's leaders have measured a period on their monotonic clocks. The latter bounds the effect of
a reading that was ahead.
"""

from functools import partial

from stickystats.migrations.site.model import Dataset, SpendingTime

SPENDING_HISTORY_DAYS = 366
MAX_RECORDED_DAY_COUNT = 2 * SPENDING_HISTORY_DAYS
HOURS_PER_DAY = 24


def add_spending(
    dataset: Dataset, cost: int, day: int, latest_day: int, rules_version: int
) -> None:
    """Record `cost` under `day`. It was spent on `latest_day` or earlier."""
    spending = dataset.spending_by_day
    if day not in spending and not rules_version:
        for expired_day in [item for item in spending if item <= day - SPENDING_HISTORY_DAYS]:
            del spending[expired_day]
    spending[day] = spending.get(day, 0) + cost
    if not rules_version:
        return
    if dataset.spending_times.get(day) == (dataset.measured_hours, latest_day) and (
        len(spending) <= MAX_RECORDED_DAY_COUNT
    ):
        return
    latest_day = max(latest_day, _get_spending_time(dataset, day).latest_day)
    dataset.spending_times[day] = SpendingTime(dataset.measured_hours, latest_day)
    if len(spending) > MAX_RECORDED_DAY_COUNT:
        oldest_day = min(spending, key=partial(_get_spending_time, dataset))
        dataset.spending_times.pop(oldest_day, None)
        del spending[oldest_day]


def get_period_spending(dataset: Dataset, day: int) -> int:
    """Return what is charged or reserved in the policy's period that ends with `day`."""
    return _sum_spending(dataset, day, dataset.policy.period_days)


def _sum_spending(dataset: Dataset, day: int, period_days: int) -> int:
    def is_in_period(time: SpendingTime) -> bool:
        age_hours = dataset.measured_hours - time.measured_hours
        return day - time.latest_day < period_days and age_hours <= period_days * HOURS_PER_DAY

    return sum(
        cost
        for spending_day, cost in dataset.spending_by_day.items()
        if is_in_period(_get_spending_time(dataset, spending_day))
    )


def _get_spending_time(dataset: Dataset, day: int) -> SpendingTime:
    return dataset.spending_times.get(day) or SpendingTime(0, day)
