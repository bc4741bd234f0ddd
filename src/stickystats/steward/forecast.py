"""When a budget would be exhausted at its recent rate of spending."""

from datetime import date, timedelta
from decimal import Context, Decimal

import msgspec

from stickystats.privacy.amounts import format_amount, parse_amount
from stickystats.site.server.methods import DatasetStatus

_EPOCH = date(1970, 1, 1)
_RATE_CONTEXT = Context(prec=3)


class BudgetForecast(msgspec.Struct, frozen=True):
    day_count: int  # The rate is the mean over these days, today included.
    daily_spending: str  # To three significant digits.
    exhaustion_date: date | None  # None without recent spending, or after `date.max`.


def get_remaining_budget(budget: dict[str, str]) -> int:
    spent = parse_amount(budget["charged"]) + parse_amount(budget["reserved"])
    return parse_amount(budget["total"]) - spent


def forecast_budget(status: DatasetStatus) -> BudgetForecast:
    amount, day_count = parse_amount(status.recent_spending), status.recent_day_count
    rate = _RATE_CONTEXT.divide(Decimal(format_amount(amount)), day_count).normalize()
    exhaustion_date = None
    if amount:
        remaining = max(0, get_remaining_budget(status.budget))
        day = status.current_day + -(-remaining * day_count // amount)
        if day <= (date.max - _EPOCH).days:
            exhaustion_date = _EPOCH + timedelta(day)
    return BudgetForecast(day_count, f"{rate:f}", exhaustion_date)
