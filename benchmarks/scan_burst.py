"""Time until the last of many sites on one host has scanned the same heavy release.

    python -m benchmarks.scan_burst --copies 8 DIR...

Each DIR was built by benchmarks.scan, and is scanned by `--copies` processes. Every release is run
with and without splitting scans over threads.
"""

import argparse
import multiprocessing
import time
from pathlib import Path

import numpy as np

from benchmarks.traffic import HEAVY_SHAPES, Traffic
from stickystats.query.request import canonicalize_request, decode_request
from stickystats.store import splitting
from stickystats.store.snapshot import open_store

THREAD_LIMITS = (1, splitting.MAX_THREADS)
RELEASE_COUNT = 100


def run_site(directory, barrier, results) -> None:
    store = open_store(directory / "store")
    store.load()
    splitting.COOLDOWN_FACTOR = 0
    intervals = []
    for request in Traffic(seed=1, analyst_count=1).generate_requests(RELEASE_COUNT, HEAVY_SHAPES):
        statistics = canonicalize_request(decode_request(request.body), store.manifest.schema)
        for splitting.MAX_THREADS in THREAD_LIMITS:
            barrier.wait()
            started_s = time.monotonic()
            store.evaluate(statistics)
            intervals.append((started_s, time.monotonic()))
            barrier.wait()
    results.put(intervals)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+")
    parser.add_argument("--copies", type=int, default=1)
    arguments = parser.parse_args()
    directories = arguments.directories * arguments.copies
    barrier, results = multiprocessing.Barrier(len(directories)), multiprocessing.Queue()
    for directory in directories:
        multiprocessing.Process(target=run_site, args=(directory, barrier, results)).start()
    intervals = np.array([results.get(timeout=600) for _ in directories])
    waits_ms = 1000 * (intervals[:, :, 1].max(axis=0) - intervals[:, :, 0].min(axis=0))
    for index, limit in enumerate(THREAD_LIMITS):
        p50, p80, p99 = np.percentile(waits_ms[index :: len(THREAD_LIMITS)], [50, 80, 99])
        print(f"{len(directories)} sites x {limit}: p50 {p50:.1f} p80 {p80:.1f} p99 {p99:.1f} ms")


if __name__ == "__main__":
    main()
