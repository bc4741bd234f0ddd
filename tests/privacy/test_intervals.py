import numpy as np
import pytest

from stickystats.privacy.amounts import parse_cost
from stickystats.privacy.intervals import estimate_means, estimate_moments, get_count_margin
from stickystats.privacy.noise import sample_noise

TRIAL_COUNT = 20_000
# 95% less four standard errors of the simulation.
MIN_COVERAGE = 0.9438
NETWORKS = [
    ("epsilon=0.5", 1),
    ("epsilon=0.5", 3),
    ("epsilon=0.1", 40),
    ("epsilon=4", 1),
    ("rho=0.01", 1),
    ("rho=0.01", 40),
    ("rho=4", 2),
]
# The probabilities of five evenly spaced values from lower to upper.
SHAPES = [
    (0.1, 0.2, 0.4, 0.2, 0.1),
    (0.7, 0.2, 0.1, 0, 0),
    (0, 0, 0, 0.1, 0.9),
    (0.5, 0, 0, 0, 0.5),
    (0, 0, 1, 0, 0),
    (0, 1, 0, 0, 0),
    (1, 0, 0, 0, 0),
]
ROW_COUNTS = [10, 30, 100, 300, 1000, 10_000, 1_000_000]


def sample_pooled_noise(cost, sensitivity, site_count, sum_count):
    value_count = TRIAL_COUNT * sum_count
    return sum(
        sample_noise(index.to_bytes(32), b"", b"", cost, sensitivity, value_count)
        for index in range(site_count)
    ).reshape(TRIAL_COUNT, sum_count)


def iterate_populations(width):
    """Yield the distinct offsets from lower, and the number of rows that have each."""
    for shape in SHAPES:
        for row_count in ROW_COUNTS:
            yield np.arange(5) * width // 4, np.rint(np.array(shape) * row_count).astype(np.int64)


def get_coverage(estimates, true_value, maximum):
    estimate, low, high = estimates
    assert ((low >= 0) & (low <= high) & (high <= maximum)).all()
    assert (((low <= estimate) & (estimate <= high)) | np.isnan(estimate)).all()
    return ((low <= true_value + 1e-9) & (true_value - 1e-9 <= high)).mean()


@pytest.mark.parametrize(("cost", "site_count"), [*NETWORKS, ("epsilon=1e-12", 2)])
def test_count_intervals_cover(cost, site_count):
    cost = parse_cost(cost)
    noise = sample_pooled_noise(cost, 1, site_count, 1)
    assert (np.abs(noise) <= get_count_margin(cost, site_count)).mean() >= MIN_COVERAGE


@pytest.mark.parametrize(("cost", "site_count"), NETWORKS)
@pytest.mark.parametrize("width", [1, 4, 1000])
def test_mean_intervals_cover(cost, site_count, width):
    cost = parse_cost(cost)
    noise = sample_pooled_noise(cost, width, site_count, 2)
    for offsets, counts in iterate_populations(width):
        sums = np.array([counts @ offsets, counts @ (width - offsets)]) + noise
        estimates = estimate_means(sums, cost, width, site_count)
        coverage = get_coverage(estimates, np.average(offsets, weights=counts), width)
        assert coverage >= MIN_COVERAGE, counts
        if width == 1000 and counts.sum() >= 10_000:
            assert coverage < 0.98, counts


@pytest.mark.parametrize(("cost", "site_count"), NETWORKS)
@pytest.mark.parametrize("width", [1, 100])
def test_moment_intervals_cover(cost, site_count, width):
    cost = parse_cost(cost)
    noise = sample_pooled_noise(cost, width**2, site_count, 3)
    for offsets, counts in iterate_populations(width):
        complements = width - offsets
        sums = np.array([2 * offsets * complements, offsets**2, complements**2]) @ counts + noise
        moments = estimate_moments(sums, cost, width, site_count)
        mean = np.average(offsets, weights=counts)
        variance = np.average((offsets - mean) ** 2, weights=counts)
        coverages = [
            get_coverage(moments.mean, mean, width),
            get_coverage(moments.variance, variance, width**2 / 4),
            get_coverage(moments.standard_deviation, variance**0.5, width / 2),
        ]
        assert min(coverages) >= MIN_COVERAGE, counts
        if width == 100 and counts.sum() == 1_000_000 and counts.all():
            assert max(coverages) < 0.965


def test_count_that_is_not_positive_gives_no_estimate_and_the_whole_clamp():
    sums = np.array([[0, 0], [-5, 5], [-(10**9), -(10**9)], [10**9, -(10**9) - 1]])
    estimate, low, high = estimate_means(sums, parse_cost("epsilon=1"), 100, 4)
    assert np.isnan(estimate).all()
    assert (low == 0).all() and (high == 100).all()


def test_estimates_are_clipped_to_the_clamp():
    sums = np.array([[-300, 10**6], [10**6, -300], [250_000, 750_000]])
    assert estimate_means(sums, parse_cost("epsilon=1"), 100, 4).estimate.tolist() == [0, 100, 25]
