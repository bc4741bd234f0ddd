"""Running a long scan on several threads, since the largest site sets a release's latency."""

import math
import os
import random
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import numpy.typing as npt

from stickystats.store.scan._scan import BLOCK_ROWS, STRIPE_BLOCKS
from stickystats.store.scan.timeslice import request_long_timeslice

CORE_COUNT = len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1
MAX_THREADS = min(4, CORE_COUNT)
STRIPE_ROWS = STRIPE_BLOCKS * BLOCK_ROWS  # What a thread claims at a time.
# Work times rows, which takes about 2 ms. A thread costs about 0.3 ms of CPU.
ROW_WORK_PER_THREAD = 6_000_000_000
# A split scan takes a quarter more CPU time, which a busy replica lacks. At this rate of releases,
# a thread needs twice the work, and at three times the rate ten times. See journal/scan-batches.md.
BUSY_RELEASES_PER_S = 50.0
RATE_TIME_CONSTANT_S = 1.0

Output = npt.NDArray[np.int64]

_random = random.SystemRandom()
_executor = ThreadPoolExecutor(CORE_COUNT, "scan", request_long_timeslice)


class ReleaseRate:
    """An exponential moving average. A race can lose a count, which affects only speed."""

    def __init__(self, get_time_s: Callable[[], float] = time.monotonic) -> None:
        self._get_time_s = get_time_s
        self._sample = (0.0, -math.inf)  # A rate per second, and its time.

    def add_releases(self, release_count: int) -> float:
        """Return the rate per second, with the added releases."""
        (rate_per_s, time_s), now_s = self._sample, self._get_time_s()
        rate_per_s *= math.exp((time_s - now_s) / RATE_TIME_CONSTANT_S)
        rate_per_s += release_count / RATE_TIME_CONSTANT_S
        self._sample = (rate_per_s, now_s)
        return rate_per_s


def choose_thread_count(work: int, row_count: int, releases_per_s: float = 0.0) -> int:
    """The rounding is random. At a fixed threshold, one row would halve a scan's duration."""
    thread_work = ROW_WORK_PER_THREAD * (1 + (releases_per_s / BUSY_RELEASES_PER_S) ** 2)
    share_count = row_count * min(work / thread_work, 1 / STRIPE_ROWS)
    return max(1, min(MAX_THREADS, int(share_count + _random.random())))


def sum_outputs(scan_rows: Callable[[], Output], thread_count: int) -> Output:
    """Return the sum of `thread_count` concurrent calls, which divide the rows between them."""
    futures = [_executor.submit(scan_rows) for _ in range(thread_count - 1)]
    output = scan_rows()
    # A call that has not started would find no rows left.
    return sum([future.result() for future in futures if not future.cancel()], output)
