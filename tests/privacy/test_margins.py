import pytest

from stickystats.privacy.amounts import Cost, format_amount, format_cost, parse_amount
from stickystats.privacy.intervals import get_count_margin
from stickystats.privacy.margins import COST_GRID, resolve_margin


@pytest.mark.parametrize("unit", ["epsilon", "rho"])
@pytest.mark.parametrize("site_count", [1, 4, 40])
def test_resolved_cost_is_the_cheapest_that_meets_the_margin(unit, site_count):
    margins = {amount: get_count_margin(Cost(unit, amount), site_count) for amount in COST_GRID}
    for margin in (1, 2, 10, 25, 200, 10**6, 10**18):
        cheapest = min(amount for amount in COST_GRID if margins[amount] <= margin)
        assert resolve_margin(margin, unit, site_count) == Cost(unit, cheapest)


def test_similar_margins_share_a_cost():
    costs = {format_cost(resolve_margin(margin, "rho", 40)) for margin in range(196, 219)}
    assert costs == {"rho=0.002"}


def test_grid_is_ascending_and_valid_in_requests():
    assert list(COST_GRID) == sorted(set(COST_GRID))
    assert all(parse_amount(format_amount(amount), max_places=12) for amount in COST_GRID)


def test_margin_below_one_is_refused():
    with pytest.raises(ValueError, match="margin=0"):
        resolve_margin(0, "rho", 40)
