"""The upper bound of a survival curve whose survivors could be noise alone."""

import numpy as np
import pytest

from stickystats.privacy.outcomes import Incidence, estimate_survival

TRIAL_COUNT = 4000


@pytest.mark.parametrize("survivor_count", [0, 100, 400])
@pytest.mark.parametrize("sampling_error", [False, True])
def test_bound_is_informative_and_covers(survivor_count, sampling_error):
    generator, deviation = np.random.default_rng(1), 100.0
    events, censored = generator.normal(0, deviation, (2, TRIAL_COUNT, 4))
    events[:, 0] += 10_000 - survivor_count
    censored[:, -1] += survivor_count
    noise = (1.96 * deviation) ** 2 * np.array([[1.0, 1.0], [1.0, 2.0]])
    curve, _ = estimate_survival(Incidence(events, events + censored, noise), sampling_error)
    assert np.isnan(curve.estimate[:, 1]).mean() > 0.9
    assert (curve.high[:, 1:] >= survivor_count / 10_000).mean(axis=0).min() > 0.95
    assert curve.high[:, 1:].max() < 0.25
