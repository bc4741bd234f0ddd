"""Coverage in random populations, of which the strata's sizes and the censoring are a sample."""

import numpy as np
import pytest

from stickystats.privacy.outcomes import Incidence, estimate_stratified_ratios, estimate_survival

TRIAL_COUNT = 2000
MIN_COVERAGE = 0.93  # Four standard errors below 95%.
NO_NOISE = np.zeros((2, 2))


@pytest.mark.parametrize("is_standardized", [False, True])
@pytest.mark.parametrize("seed", range(60))
def test_adjusted_ratios_cover_with_unequal_strata(seed, is_standardized):
    generator = np.random.default_rng(seed)
    stratum_count, row_count = generator.integers(2, 9), int(10 ** generator.uniform(4, 7))
    first_shares = generator.uniform(0.02, 0.5) * generator.uniform(0.3, 1, stratum_count)
    shares = generator.dirichlet([4] * stratum_count) * np.stack([first_shares, 1 - first_shares])
    risks = generator.uniform([[0.5 * (seed % 2)], [0.05]], 1, (2, stratum_count))
    sizes = generator.multinomial(row_count, shares.ravel(), TRIAL_COUNT).reshape(-1, *shares.shape)
    events = generator.binomial(sizes, risks)
    first, second = (Incidence(1.0 * events[:, i], 1.0 * sizes[:, i], NO_NOISE) for i in range(2))
    (_, low, high), _ = estimate_stratified_ratios(first, second, True, is_standardized, True)
    weights = shares[0] if is_standardized else shares.prod(axis=0) / shares.sum(axis=0)
    expected = weights @ risks[0] / (weights @ risks[1])
    assert MIN_COVERAGE <= np.mean((low <= expected) & (expected <= high)) <= 0.99


@pytest.mark.parametrize("seed", range(30))
def test_survival_covers_with_wide_bins(seed):
    generator = np.random.default_rng(seed)
    row_count, days = int(10 ** generator.uniform(3, 7)), np.arange(1501)
    edges = [0, *np.sort(generator.choice(days[10:-1], 3, replace=False))]
    survival, follow_up = (
        np.exp(-((days / generator.uniform(400, 3000)) ** generator.uniform(0.6, 2)))
        for _ in range(2)
    )
    daily_events = -np.diff(survival) * follow_up[:-1]
    daily_censorings = -np.diff(follow_up) * survival[1:]
    shares = np.add.reduceat([daily_events, daily_censorings], edges, axis=1)
    shares[1, -1] += 1 - shares.sum()
    counts = generator.multinomial(row_count, shares.ravel(), TRIAL_COUNT).reshape(-1, 2, 4) * 1.0
    (_, low, high), _ = estimate_survival(Incidence(counts[:, 0], counts.sum(1), NO_NOISE), True)
    is_covered = (low <= survival[edges]) & (survival[edges] <= high)
    assert is_covered.mean(axis=0).min() >= MIN_COVERAGE
