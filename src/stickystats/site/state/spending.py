"""What a dataset has charged or reserved on each day, for the steward's period cap.

Any clock can be wrong, so no reading deletes spending. Spending is dated with the latest day that
the site's clock has read at any vote, or the coordinator's at this one, so a clock that is behind
cannot make it older. It leaves the period once the site's clock is a period past that date, or once
the site's leaders have measured a period on their monotonic clocks. The latter bounds the effect of
a reading that was ahead.
"""

from functools import partial

from stickystats.site.state.model import Dataset, SpendingTime

SPENDING_HISTORY_DAYS = 366
MAX_RECORDED_DAY_COUNT = 2 * SPENDING_HISTORY_DAYS
RATE_PERIOD_DAYS = 30
HOURS_PER_DAY = 24
MILLISECONDS_PER_HOUR = 3_600_000
MAX_CLOCK_SKEW_MS = MILLISECONDS_PER_HOUR  # Within it, the site's clock alone defines midnight.


def add_spending(dataset: Dataset, cost: int, day: int, latest_day: int) -> None:
    """Record `cost` under `day`. It was spent on `latest_day` or earlier."""
    spending = dataset.spending_by_day
    spending[day] = spending.get(day, 0) + cost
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


def get_recent_spending(dataset: Dataset, day: int) -> tuple[int, int]:
    """Return the spending of the last `RATE_PERIOD_DAYS`, and the number of days that it covers.

    The days before the dataset's first spending do not count.
    """
    first_day = min((item for item, cost in dataset.spending_by_day.items() if cost), default=day)
    day_count = max(1, min(RATE_PERIOD_DAYS, day - first_day + 1))
    return _sum_spending(dataset, day, RATE_PERIOD_DAYS), day_count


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
