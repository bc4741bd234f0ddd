"""What a dataset has charged or reserved on each day, for the steward's period cap.

A day comes from the clock of the replica that proposed the entry, and that clock can be wrong. So
no reading of it deletes spending. If the clock returns to before a day with spending, that spending
counts from the day of the return, in `Dataset.corrected_days`, and also from its own day: the site
cannot tell which of the two readings was wrong.
"""

from stickystats.site.state.model import Dataset

SPENDING_HISTORY_DAYS = 366
MAX_RECORDED_DAY_COUNT = 2 * SPENDING_HISTORY_DAYS


def add_spending(dataset: Dataset, cost: int, day: int, rules_version: int) -> None:
    spending = dataset.spending_by_day
    if day not in spending and not rules_version:
        for expired_day in [item for item in spending if item <= day - SPENDING_HISTORY_DAYS]:
            del spending[expired_day]
    spending[day] = spending.get(day, 0) + cost
    if rules_version and len(spending) > MAX_RECORDED_DAY_COUNT:
        del spending[min(spending)]


def record_vote_day(dataset: Dataset, day: int) -> None:
    if day != dataset.last_vote_day:
        dataset.last_vote_day = day
        dataset.corrected_days = {
            future_day: dataset.corrected_days.get(future_day, day)
            for future_day in dataset.spending_by_day
            if future_day > day
        }


def get_period_spending(dataset: Dataset, day: int) -> int:
    """Return what is charged or reserved in the policy's period that ends with `day`."""
    first_day, corrected_days = day - dataset.policy.period_days + 1, dataset.corrected_days
    return sum(
        cost
        for when, cost in dataset.spending_by_day.items()
        if when >= first_day and (when <= day or corrected_days.get(when, when) >= first_day)
    )
