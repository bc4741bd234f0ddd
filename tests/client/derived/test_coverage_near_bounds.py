"""Seeded coverage of every kind of derived interval, at and near the bounds of its range."""

import numpy as np
import pytest

from tests.support.results import create_result, sum_moments

TRIAL_COUNT = 2000
TRIALS = {"column": "admissions", "edges": list(range(TRIAL_COUNT + 1))}
SEX, SMOKER = {"column": "sex"}, {"column": "smoker"}
MIN_COVERAGE = 0.935  # Three standard errors below 95%.
UPPER = 10

pytestmark = [
    pytest.mark.parametrize("cost", [{"rho": "0.0002"}, {"epsilon": "0.3"}, {"epsilon": "3.7"}]),
    pytest.mark.parametrize("is_sampled", [False, True]),
]


def check_coverage(table, expected):
    """A bound of None is infinite."""
    low, high = (np.array(table[name], dtype=float) for name in ("low", "high"))
    is_missed = (low > expected + 1e-9) | (high < expected - 1e-9)
    assert 1 - is_missed.mean() >= MIN_COVERAGE, table.title


def check_contrasts(result, first, second, **options):
    check_coverage(result.get_difference("sex", "female", "male", **options), first - second)
    if second:
        check_coverage(result.get_ratio("sex", "female", "male", **options), first / second)


def draw_outcome_counts(groups, is_sampled):
    """Return (trials, sexes, [without, with] the outcome) from (row count, share) per group."""
    row_counts, shares = map(np.array, zip(*groups, (0, 0), strict=True))
    counts = np.tile(np.rint(row_counts * shares).astype(int), (TRIAL_COUNT, 1))
    if is_sampled:
        counts = np.random.default_rng(1).binomial(row_counts, shares, counts.shape)
    expected = shares[:2] if is_sampled else counts[0, :2] / row_counts[:2]
    return np.stack([row_counts - counts, counts], axis=-1), expected


GROUPS = [
    [(1000, 1), (50_000, 0.8)],
    [(1000, 0.99), (2000, 0.01)],
    [(1000, 0), (10_000, 0.3)],
    [(50_000, 0.5), (1000, 1)],
    [(100, 0.015), (100, 0.985)],
    [(200, 0.002), (5000, 0.01)],
    [(20, 0.1), (150, 0.9)],
    [(3000, 0.004), (10, 1)],
]


@pytest.mark.parametrize("groups", GROUPS, ids=str)
def test_proportions_and_their_contrasts_cover(cost, is_sampled, groups):
    counts, shares = draw_outcome_counts(groups, is_sampled)
    fields = {"kind": "histogram", "by": [TRIALS, SEX, SMOKER], **cost}
    result = create_result(fields, np.pad(counts, [(0, 0), (0, 0), (0, 1)]))
    options = {"by": "admissions", "sampling_error": is_sampled}
    table = result.get_proportions("smoker", True, only={"sex": "female"}, **options)
    check_coverage(table, shares[0])
    check_contrasts(result, *shares, proportion=("smoker", True), **options)


@pytest.mark.parametrize("kind", ["mean", "variance"])
@pytest.mark.parametrize("groups", GROUPS, ids=str)
def test_moments_and_their_contrasts_cover(cost, is_sampled, groups, kind):
    counts, shares = draw_outcome_counts(groups, is_sampled)
    fields = {"kind": kind, "column": "age", "upper": UPPER, "by": [TRIALS, SEX], **cost}
    result = create_result(fields, counts @ sum_moments(np.array([[0], [UPPER]]), 0, UPPER, kind))
    options = {"by": "admissions", "sampling_error": is_sampled}
    check_coverage(result.get_means(only={"sex": "female"}, **options), UPPER * shares[0])
    if kind == "variance":
        table = result.get_standard_deviations(only={"sex": "female"}, **options)
        check_coverage(table, UPPER * np.sqrt(shares[0] * (1 - shares[0])))
    check_contrasts(result, *(UPPER * shares), **options)


@pytest.mark.parametrize("means", [(0, 0), (0, 500), (3, 5000), (5000, 8), (12, 12), (900, 300)])
def test_contrasts_of_counts_cover(cost, is_sampled, means):
    counts = np.tile([*means, 0], (TRIAL_COUNT, 1))
    if is_sampled:
        counts = np.random.default_rng(1).poisson(counts)
    result = create_result({"kind": "histogram", "by": [TRIALS, SEX], **cost}, counts)
    check_contrasts(result, *means, by="admissions", sampling_error=is_sampled)


@pytest.mark.parametrize("probability", [0.002, 0.5, 0.998])
def test_extreme_quantiles_cover(cost, is_sampled, probability):
    bin_counts = np.array([1, 2, 498, 496, 2, 1])
    counts = np.tile(bin_counts, (TRIAL_COUNT, 1))
    if is_sampled:
        counts = np.random.default_rng(1).multinomial(1000, bin_counts / 1000, TRIAL_COUNT)
    axis = {"column": "age", "edges": list(range(7))}
    result = create_result({"kind": "histogram", "by": [TRIALS, axis], **cost}, counts)
    table = result.get_quantiles("age", [probability], by="admissions", sampling_error=is_sampled)
    check_coverage(table, np.searchsorted(bin_counts.cumsum(), 1000 * probability))
