"""The rate of spending and the exhaustion date of a budget."""

from datetime import date
from types import SimpleNamespace

import pytest

from stickystats.privacy.amounts import format_amount, parse_amount
from stickystats.site.state.spending import get_recent_spending
from stickystats.steward.forecast import BudgetForecast, forecast_budget

TODAY = (date(2027, 1, 1) - date(1970, 1, 1)).days


@pytest.mark.parametrize(
    ("costs_by_age_days", "expected"),
    [
        ({}, BudgetForecast(1, "0", None)),
        ({40: "0.5"}, BudgetForecast(30, "0", None)),
        ({0: "0.1"}, BudgetForecast(1, "0.1", date(2027, 1, 10))),
        ({3: "0.1", 1: "0.1"}, BudgetForecast(4, "0.05", date(2027, 1, 17))),
        ({30: "0.4", 29: "0.3"}, BudgetForecast(30, "0.01", date(2027, 1, 31))),
        ({0: "1"}, BudgetForecast(1, "1", date(2027, 1, 1))),
        ({0: "1e-12"}, BudgetForecast(1, "0.000000000001", None)),
    ],
)
def test_forecast_extrapolates_the_last_30_days(costs_by_age_days, expected):
    spending = {TODAY - age: parse_amount(cost) for age, cost in costs_by_age_days.items()}
    dataset = SimpleNamespace(spending_by_day=spending, spending_times={}, measured_hours=0)
    amount, day_count = get_recent_spending(dataset, TODAY)
    status = SimpleNamespace(
        budget={"total": "1", "charged": format_amount(sum(spending.values())), "reserved": "0"},
        recent_spending=format_amount(amount),
        recent_day_count=day_count,
        current_day=TODAY,
    )
    assert forecast_budget(status) == expected
