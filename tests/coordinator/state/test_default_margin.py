"""The automatic default margin."""

import pytest

from stickystats.coordinator.state.registry.default_margin import compute_default_margin
from stickystats.privacy.amounts import parse_amount
from stickystats.privacy.default_margin import DefaultMargin
from stickystats.privacy.margins import resolve_margin

BUDGET, QUOTA = parse_amount("1"), parse_amount("0.01")


@pytest.mark.parametrize("unit", ["rho", "epsilon"])
@pytest.mark.parametrize("site_count", [1, 3, 40])
@pytest.mark.parametrize("quota_text", ["0.0037", "0.01", "0.9"])
def test_automatic_margin_is_the_finest_that_buys_100_counts(unit, site_count, quota_text):
    quota = parse_amount(quota_text)
    default = compute_default_margin(None, unit, site_count, BUDGET, quota)
    cost = resolve_margin(default.margin, unit, site_count).amount
    assert cost == parse_amount(default.cost)
    assert default.counts_per_quota == quota // cost >= 100
    assert quota // resolve_margin(default.margin - 1, unit, site_count).amount < 100


def test_reference_network():
    expected = DefaultMargin(877, True, "0.0001", "0.000004", 100, 10_000)
    assert compute_default_margin(None, "rho", 40, BUDGET, QUOTA, 13) == expected


@pytest.mark.parametrize("quota", [None, 0])
def test_unlimited_or_zero_quota_uses_the_automatic_quota(quota):
    default = compute_default_margin(None, "rho", 40, BUDGET, quota)
    assert (default.margin, default.counts_per_quota) == (877, quota)


def test_unavailable_costs_are_none():
    assert compute_default_margin(None, "rho", 0, 0, 0) == DefaultMargin(None, True)
    assert compute_default_margin(2, "rho", 40, BUDGET, QUOTA, 13).pooled_cost is None
