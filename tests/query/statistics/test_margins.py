import json
from fractions import Fraction

import numpy as np
import pytest

from stickystats.privacy.amounts import Cost
from stickystats.privacy.intervals import estimate_means, estimate_moments
from stickystats.privacy.margins import COST_GRID
from stickystats.query.canonical.form_version import CURRENT_FORM_VERSION, ORIGINAL_FORM_VERSION
from stickystats.query.errors import InvalidRequest
from stickystats.query.request import Pooling, canonicalize_request, decode_request
from stickystats.query.statistics.margins import get_margin
from stickystats.query.statistics.model import Statistic
from tests.support.query import PATIENTS

MEAN = {"kind": "mean", "column": "hba1c", "lower": 4, "upper": 14}


def resolve_statistic(unit="rho", site_count=40, form_version=CURRENT_FORM_VERSION, **fields):
    body = json.dumps({"dataset": "patients", "statistics": [{"kind": "count", **fields}]})
    request = decode_request(body.encode())
    return canonicalize_request(request, PATIENTS, Pooling(unit, site_count, None, form_version))[0]


@pytest.mark.parametrize("unit", ["epsilon", "rho"])
@pytest.mark.parametrize("site_count", [1, 40])
@pytest.mark.parametrize(
    "fields",
    [
        {"margin": 200},
        {**MEAN, "margin": "0.05", "expected_count": 50_000},
        {**MEAN, "kind": "variance", "margin": 0.05, "expected_count": 50_000},
    ],
)
def test_margin_resolves_to_the_cheapest_sufficient_cost(unit, site_count, fields):
    statistic = resolve_statistic(unit, site_count, **fields)
    cheaper_cost = Cost(unit, COST_GRID[COST_GRID.index(statistic.cost.amount) - 1])
    cheaper = Statistic(statistic.kind, cheaper_cost, measure=statistic.measure)
    margin, cheaper_margin = (
        get_margin(item, site_count, Fraction(50_000)) for item in (statistic, cheaper)
    )
    assert statistic.cost.unit == unit
    assert margin <= float(fields["margin"]) < cheaper_margin


@pytest.mark.parametrize("kind", ["mean", "variance"])
def test_margin_of_a_mean_matches_the_widest_interval_of_a_document(kind):
    row_count, width = 50_000, 100
    statistic = resolve_statistic(**MEAN | {"kind": kind}, margin=0.05, expected_count=row_count)
    a = np.arange(1, width)
    b = width - a
    if kind == "mean":
        means = estimate_means(row_count * np.stack([a, b], 1), statistic.cost, width, 40)
    else:
        sums = row_count * np.stack([2 * a * b, a * a, b * b], 1)
        means = estimate_moments(sums, statistic.cost, width, 40).mean
    widest = (means.high - means.low).max() / 2 / 10
    assert 0.97 < widest / get_margin(statistic, 40, Fraction(row_count)) <= 1


@pytest.mark.parametrize(
    ("form_version", "expected_margin"),
    [(ORIGINAL_FORM_VERSION, 0.0012), (CURRENT_FORM_VERSION, 0.001)],
)
def test_margin_of_a_few_units_bounds_the_interval(form_version, expected_margin):
    """An original lineage keeps its cost, so that a repeat is free, and states its true margin."""
    fields = {"kind": "mean", "column": "age", "upper": 1, "margin": 0.001, "expected_count": 5000}
    statistic = resolve_statistic("rho", 2, form_version, **fields)
    assert get_margin(statistic, 2, Fraction(5000)) == expected_margin
    events = np.arange(5001)
    means = estimate_means(np.stack([events, 5000 - events], 1), statistic.cost, 1, 2)
    assert (means.high - means.low).max() / 2 <= expected_margin


def test_expected_count_is_not_part_of_the_definition():
    statistic = resolve_statistic(**MEAN, rho="0.1", expected_count=10)
    assert statistic == resolve_statistic(**MEAN, rho="0.1")
    assert get_margin(statistic, 40, None) is None


@pytest.mark.parametrize("unit", ["epsilon", "rho"])
def test_huge_margin_resolves_to_the_lowest_cost(unit):
    assert resolve_statistic(unit, margin="1e29").cost == Cost(unit, COST_GRID[0])


@pytest.mark.parametrize("unit", ["epsilon", "rho"])
@pytest.mark.parametrize("margin", ["1", "1e20"])
def test_wide_clamp_skips_costs_whose_noise_would_overflow(unit, margin):
    fields = {"kind": "variance", "column": "age", "lower": 0, "upper": 65_536}
    statistic = resolve_statistic(unit, **fields, margin=margin, expected_count=10**7)
    assert get_margin(statistic, 40, Fraction(10**7)) <= float(margin)


@pytest.mark.parametrize(
    ("fields", "expected_message"),
    [
        ({"margin": 0}, "at least 1"),
        ({"margin": 0.5}, "at least 1"),
        ({"margin": -5}, "margin: amount"),
        ({"margin": True}, "number or decimal string"),
        ({"margin": 10, "rho": 1}, "exactly one"),
        ({"margin": 10, "expected_count": 5}, "no field"),
        ({**MEAN, "margin": 1}, "needs `expected_count`"),
        ({**MEAN, "margin": "1e-9", "expected_count": 10}, "too small"),
        ({**MEAN, "margin": 1, "expected_count": 0}, "expected_count must be"),
        ({**MEAN, "margin": 1, "expected_count": 1.5}, "expected_count must be"),
        ({**MEAN, "upper": 4, "margin": 1, "expected_count": 10}, "less than upper"),
    ],
)
def test_invalid_margin_is_refused(fields, expected_message):
    with pytest.raises(InvalidRequest, match=expected_message):
        resolve_statistic(**fields)


def test_original_lineage_misses_a_margin_by_at_most_one_unit_per_expected_count():
    """A documented limit: another cost would draw saved statistics again."""
    fields = {"kind": "mean", "column": "age", "upper": 1, "margin": 0.001, "expected_count": 5000}
    statistic = resolve_statistic("rho", 2, ORIGINAL_FORM_VERSION, **fields)
    assert 0.001 < get_margin(statistic, 2, Fraction(5000)) <= 0.001 + 1 / 5000
