"""Differences and ratios of two groups, and intervals that a document clips to one point."""

import json

import numpy as np
import pytest

from stickystats.privacy.contrasts import estimate_ratio
from stickystats.privacy.intervals import Estimates
from tests.support.results import EXACT, create_release, create_result

TRIAL_COUNT = 2000
TRIALS = {"column": "admissions", "edges": list(range(TRIAL_COUNT + 1))}
SEX, SMOKER = {"column": "sex"}, {"column": "smoker"}
COST = {"rho": "0.005"}


def repeat_trials(values):
    """`create_result` adds independent noise to each trial."""
    return np.array([[values] * TRIAL_COUNT])


def check_coverage(result, first, second, **options):
    arguments = ("sex", "female", "male")
    for derive, expected in (
        (result.get_difference, first - second),
        (result.get_ratio, first / second),
    ):
        table = derive(*arguments, by="admissions", **options)
        is_covered = (np.array(table["low"]) <= expected) & (expected <= np.array(table["high"]))
        assert 0.935 < is_covered.mean() < 0.975
        assert np.median(table["estimate"]) == pytest.approx(expected, rel=0.02)


def test_counts_cover():
    fields = {"kind": "histogram", "by": [TRIALS, SEX], **COST}
    check_coverage(create_result(fields, repeat_trials([300, 100, 0])), 300, 100)


def test_counts_cover_with_sampling_error():
    samples = np.random.default_rng(1).poisson([900, 300, 0], (TRIAL_COUNT, 3))
    fields = {"kind": "histogram", "by": [TRIALS, SEX], **COST}
    result = create_result(fields, [samples])
    check_coverage(result, 900, 300, sampling_error=True)


def test_proportions_cover():
    counts = [[300, 200, 0], [900, 100, 0], [0, 0, 0]]
    fields = {"kind": "histogram", "by": [TRIALS, SEX, SMOKER], **COST}
    check_coverage(
        create_result(fields, repeat_trials(counts)), 0.4, 0.1, proportion=("smoker", True)
    )


def test_means_cover():
    sums = [[500 * 60, 500 * 60], [300 * 40, 300 * 80], [0, 0]]
    fields = {"kind": "mean", "column": "age", "by": [TRIALS, SEX], **COST}
    check_coverage(create_result(fields, repeat_trials(sums)), 60, 40)


@pytest.mark.parametrize("numerator", [-50, -3, 0, 3, 5, 50])
@pytest.mark.parametrize("denominator", [-20, 20])
def test_ratio_of_symmetric_intervals_is_fiellers(numerator, denominator):
    first = Estimates(*np.array([[numerator], [numerator - 5.0], [numerator + 5]]))
    second = Estimates(*np.array([[denominator], [denominator - 8.0], [denominator + 8]]))
    roots = np.roots([denominator**2 - 64, -2 * numerator * denominator, numerator**2 - 25])
    assert np.ravel(estimate_ratio(first, second)[1:]) == pytest.approx(sorted(roots))


def test_ratio_has_only_a_lower_bound_if_the_divisor_may_be_zero():
    result = create_result({"kind": "histogram", "by": [SEX], **COST}, [[100, 5, 4]])
    _, second, third = result.pooled
    assert second.low < 0 < second.estimate and third.estimate == 0
    assert result.get_ratio("sex", "female", "male").to_records() == [
        {
            "estimate": None,
            "low": pytest.approx(3.39, abs=0.01),
            "high": None,
        }
    ]
    assert result.get_ratio("sex", "female", "other")["estimate"] == [None]


@pytest.mark.parametrize(
    ("second", "options", "message"),
    [
        (["female", "male"], {}, "share no cell"),
        ([], {}, "non-empty"),
        ("male", {"by": "sex"}, "cannot use"),
        ("male", {"proportion": ("sex", "male")}, "cannot use"),
    ],
)
def test_invalid_groups_are_refused(second, options, message):
    result = create_result({"kind": "histogram", "by": [SEX], **EXACT}, [[1, 2, 3]])
    with pytest.raises(ValueError, match=message):
        result.get_difference("sex", "female", second, **options)


def test_mean_that_is_clipped_to_one_point_spans_the_clamp():
    fields = {"kind": "mean", "column": "age", "lower": 2, "upper": 10, **COST}
    release = create_release((fields, [[[3000, -300]]]))
    (stored,) = json.loads(release.document)["statistics"][0]["pooled"]
    assert stored["low"] == stored["high"] == 10
    result = release.statistics[0]
    for table in (result.to_table(), result.get_means(), result.to_site_table()):
        assert (table["estimate"], table["low"], table["high"]) == ([10], [2], [10])


def test_variance_that_is_clipped_to_one_point_spans_its_range():
    fields = {"kind": "variance", "column": "age", "lower": 2, "upper": 10, **COST}
    result = create_result(fields, [[[-30_000, 600_000, 600_000]]])
    assert (result.pooled[0].low, result.pooled[0].high) == (0, 16)
    table = result.get_standard_deviations()
    assert (table["low"], table["high"]) == ([0], [4])


def test_proportion_outside_its_range_is_not_one_point():
    result = create_result({"kind": "histogram", "by": [SEX], **COST}, [[1000, -40, -40]])
    table = result.get_proportions("sex")
    assert table["estimate"] == [1, 0, 0]
    assert min(np.subtract(table["high"], table["low"])) > 0.02
