"""Process pools for the load driver, the checks and the baseline."""

import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor
from typing import Any

CORE_COUNT = len(os.sched_getaffinity(0))

# A fork server starts workers in milliseconds, and they inherit no threads or large heaps.
CONTEXT = multiprocessing.get_context("forkserver")
CONTEXT.set_forkserver_preload(["benchmarks.session", "benchmarks.checks.answers"])


def create_pool(worker_count: int, **options: Any) -> ProcessPoolExecutor:
    return ProcessPoolExecutor(max(worker_count, 1), CONTEXT, **options)
