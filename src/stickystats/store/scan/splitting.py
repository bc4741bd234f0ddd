"""Running a long scan on several threads, since the largest site sets a release's latency."""

import os
import random
import sys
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

Output = npt.NDArray[np.int64]

_random = random.SystemRandom()
_executor = ThreadPoolExecutor(CORE_COUNT, "scan", request_long_timeslice)


def choose_thread_count(work: int, row_count: int) -> int:
    """The rounding is random. At a fixed threshold, one row would halve a scan's duration."""
    share_count = row_count * min(work / ROW_WORK_PER_THREAD, 1 / STRIPE_ROWS)
    return max(1, min(MAX_THREADS, int(share_count + _random.random())))


def sum_outputs(scan_rows: Callable[[], Output], thread_count: int) -> Output:
    """Return the sum of `thread_count` concurrent calls, which divide the rows between them."""
    futures = [_executor.submit(scan_rows) for _ in range(thread_count - 1)]
    output = scan_rows()
    # A call that has not started would find no rows left.
    return sum([future.result() for future in futures if not future.cancel()], output)
