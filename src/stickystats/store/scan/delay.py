"""The delay that hides the time that one patient adds to a scan. See docs/privacy.md."""

import math
import random

# The density is sin²(πt / T) on [0, T], which has the least Fisher information about a shift among
# those on that interval: (2π / T)². Detecting a difference d then takes 0.77 (T / d)² pairs of
# requests, which is 100,000 at this ratio of T to d.
MAX_DELAY_RATIO = 362

_random = random.SystemRandom()


def sample_delay_s(patient_time_s: float) -> float:
    """`patient_time_s` must follow from the request and the schema alone."""
    return sample_fraction() * MAX_DELAY_RATIO * patient_time_s


def sample_fraction() -> float:
    """The density is 2 sin²(πx) on [0, 1]."""
    while True:
        fraction = _random.random()
        if _random.random() < math.sin(math.pi * fraction) ** 2:
            return fraction
