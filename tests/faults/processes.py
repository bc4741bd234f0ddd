"""Worker processes for the checks whose cost grows with the site count."""

import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor

MAX_PROCESS_COUNT = 8


def create_process_pool(max_process_count: int = MAX_PROCESS_COUNT) -> ProcessPoolExecutor:
    process_count = min(len(os.sched_getaffinity(0)), max_process_count)
    return ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn"))
