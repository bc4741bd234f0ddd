import decimal

import numpy as np
import pytest
from scipy import optimize, stats

from stickystats.privacy.amounts import parse_cost
from stickystats.privacy.tails import get_sum_margin

COSTS = [
    *(f"epsilon={amount}" for amount in ("80", "9", "3.7", "3.6", "1", "0.37", "0.05")),
    *(f"rho={amount}" for amount in ("80", "9", "3.7", "1", "0.126", "0.125", "0.02", "0.0003")),
]


def get_coverage_by_margin(cost, site_count):
    """Return P(|sum| <= m) for each m, by raising the Fourier transform to a power."""
    unit, amount = cost.split("=")
    support = np.fft.fftfreq(2**15, 2**-15)
    weights = np.exp(-float(amount) * (np.abs(support) if unit == "epsilon" else support**2))
    probabilities = np.fft.irfft(np.fft.rfft(weights / weights.sum()) ** site_count)
    return 2 * np.cumsum(probabilities[: 2**14]) - probabilities[0]


@pytest.mark.parametrize("site_count", [1, 2, 3, 7, 40, 200, 1000])
def test_margin_is_the_smallest_with_95_percent_coverage(site_count):
    for cost in COSTS:
        smallest = np.argmax(get_coverage_by_margin(cost, site_count) >= 0.95)
        excess = get_sum_margin(parse_cost(cost), 1, site_count) - smallest
        assert excess in ((0,) if cost.startswith("epsilon") else (0, 1)), cost


@pytest.mark.parametrize("site_count", [1, 2, 40, 1000])
def test_huge_laplace_scale_matches_the_continuous_distribution(site_count):
    gamma = stats.gamma(site_count)
    points = gamma.ppf((np.arange(20_000) + 0.5) / 20_000)
    quantile = optimize.brentq(lambda x: gamma.sf(x + points).mean() - 0.025, 0, 200)
    margin = get_sum_margin(parse_cost("epsilon=0.0001"), 2**32, site_count)
    assert margin == pytest.approx(quantile * 2**32 / 0.0001, rel=1e-3)


def test_huge_gaussian_scale_matches_the_normal_distribution():
    margin = get_sum_margin(parse_cost("rho=2e-9"), 2**32, 1000)
    assert margin == pytest.approx(stats.norm.ppf(0.975) * 2**32 * (1000 / 4e-9) ** 0.5, rel=1e-7)


@pytest.mark.parametrize("cost", ["epsilon=1e29", "rho=1e29"])
def test_huge_cost_has_no_margin(cost):
    assert get_sum_margin(parse_cost(cost), 1, 1000) == 0


def test_margin_ignores_the_callers_decimal_context():
    with decimal.localcontext(prec=2, traps=[decimal.Inexact]):
        assert get_sum_margin.__wrapped__(parse_cost("epsilon=0.1"), 1, 40) == 176
