"""What a dataset has charged or reserved on each day, for the steward's period cap.

A day comes from the clock of the replica that proposed the entry, and that clock can be wrong. So
no reading of it deletes spending. If the clock returns to before a day with spending, that spending
counts from the day of the return, in `Dataset.corrected_days`, and also from its own day: the site
cannot tell which of the two readings was wrong.

If the clock later jumps forward again, to the day that it had left or beyond, it was behind by at
most that jump. What was spent in between then also counts from that much later, in
`Dataset.shifted_days`.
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
    if dataset.backward_steps:
        dataset.shifted_days.setdefault(day, day)
    if rules_version and len(spending) > MAX_RECORDED_DAY_COUNT:
        dataset.shifted_days.pop(min(spending), None)
        del spending[min(spending)]


def record_clock_day(dataset: Dataset, day: int) -> None:
    if day == dataset.last_clock_day:
        return
    dataset.shifted_days = _get_shifted_days(dataset, day)
    steps = dataset.backward_steps | {dataset.last_clock_day: day}
    dataset.backward_steps = {
        start_day: min(end_day, day) for start_day, end_day in steps.items() if start_day > day
    }
    dataset.last_clock_day = day
    dataset.corrected_days = {
        future_day: dataset.corrected_days.get(future_day, day)
        for future_day in (*dataset.spending_by_day, *dataset.shifted_days.values())
        if future_day > day
    }


def get_period_spending(dataset: Dataset, day: int) -> int:
    """Return what is charged or reserved in the policy's period that ends with `day`."""
    first_day, corrected_days = day - dataset.policy.period_days + 1, dataset.corrected_days
    shifted_days = _get_shifted_days(dataset, day)

    def is_in_period(when: int) -> bool:
        return when >= first_day and (when <= day or corrected_days.get(when, when) >= first_day)

    return sum(
        cost
        for when, cost in dataset.spending_by_day.items()
        if is_in_period(when) or (when in shifted_days and is_in_period(shifted_days[when]))
    )


def _get_shifted_days(dataset: Dataset, day: int) -> dict[int, int]:
    """Return `dataset.shifted_days` as it is once the clock reads `day`."""
    end_days = [end for start, end in dataset.backward_steps.items() if start <= day]
    if not end_days:
        return dataset.shifted_days
    first_day, jump_days = min(end_days), day - dataset.last_clock_day
    return {
        when: max(shifted, min(when + jump_days, day)) if when >= first_day else shifted
        for when, shifted in dataset.shifted_days.items()
    }
