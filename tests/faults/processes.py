"""Worker processes for the checks whose cost grows with the site count."""

import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor

MAX_PROCESS_COUNT = 8


def create_process_pool() -> ProcessPoolExecutor:
    process_count = min(len(os.sched_getaffinity(0)), MAX_PROCESS_COUNT)
    return ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn"))
