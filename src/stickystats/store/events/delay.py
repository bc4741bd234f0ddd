"""The delay that hides the time of one patient's events. See docs/privacy.md."""

import math
import random

# The density is sin²(πt / T) on [0, T], which has the least Fisher information about a shift among
# those on that interval: (2π / T)². Detecting a difference d then takes 0.77 (T / d)² pairs of
# requests, which is 100,000 at this ratio of T to d.
MAX_DELAY_RATIO = 362
DURATION_S_PER_WORK = 2e-9  # The most that was measured is 1.73 ns, on a busy machine.

_random = random.SystemRandom()


def sample_event_delay_s(patient_work: float) -> float:
    """`patient_work` is a result of `get_patient_work`."""
    while True:
        fraction = _random.random()
        if _random.random() < math.sin(math.pi * fraction) ** 2:
            return fraction * MAX_DELAY_RATIO * patient_work * DURATION_S_PER_WORK
