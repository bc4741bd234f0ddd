"""Worker processes for the checks whose cost grows with the site count."""

import math
import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor

MAX_PROCESS_COUNT = 8
MAX_AUDIT_PROCESS_COUNT = 32
SITES_PER_AUDIT_PROCESS = 2


def create_process_pool(max_process_count: int = MAX_PROCESS_COUNT) -> ProcessPoolExecutor:
    process_count = min(len(os.sched_getaffinity(0)), max_process_count)
    return ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn"))


def create_audit_pool(site_count: int) -> ProcessPoolExecutor:
    """An audit of a remote site mostly waits for round trips, so the core count is no limit."""
    process_count = min(math.ceil(site_count / SITES_PER_AUDIT_PROCESS), MAX_AUDIT_PROCESS_COUNT)
    return ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn"))
