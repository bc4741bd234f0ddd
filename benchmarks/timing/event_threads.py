"""Computes how many pairs of requests detect a patient in a threaded or a streamed scan.

    python -m benchmarks timing.event_threads [--threads K ...] [--cores N] [--seconds S]

The stores have 262,144 patients, and differ in one at `max_events`. `--threads 0` streams the
table. The request's own wait is measured with the least delay, so that only the final padding
covers the last block. An observer on another core estimates the duration of a long scan within
its padding, and as a control between two sleeps. The exit status is 1 unless the wait's 95%
interval and any successful observer need 100,000 pairs, so a busy machine needs more `--seconds`.
"""

import argparse
import math
import os
import random
import shutil
import tempfile
import time
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from unittest import mock

import numpy as np

from benchmarks.event_scan import patient_time
from benchmarks.timing import Z_SCORE, event_observer
from benchmarks.timing.event_observer import create_plan, time_call
from benchmarks.timing.event_pairs import MIN_PAIR_COUNT, count_pairs
from stickystats.store.events import evaluation
from stickystats.store.events.delay import get_patient_load_time_s
from stickystats.store.events.threads import ThreadAllocator
from stickystats.store.scan import snapshot
from stickystats.store.table_cache import TableCache

_PATIENT_COUNT = 262_144
_DELAY_RATIO = 90  # In units of d. The observer's requests have half of the mean delay.
_BIN_S = 0.001
_CONTROL_SLEEP_S = 0.2


def build_large_store(directory: Path, event_count: int) -> Path:
    """Return a copy. The fragmentation of a built file changed its read time by 15%."""
    store = patient_time.build_store(directory, event_count, 100, 1, _PATIENT_COUNT)
    return shutil.copytree(store.directory, directory / "copy")


def plan_window(events: str):
    window = f"{events} b WHERE b.start BETWEEN a.start - a.value AND a.start + a.value"
    return create_plan(f"exists({events} a WHERE max(({window}).value) > 9)")


def time_scan(store, plan, thread_count: int, delay_ratio: float | None) -> tuple[float, float]:
    """Return the start and the end. This omits the sleep that precedes a streamed scan."""
    with (
        mock.patch.object(snapshot, "sample_delay_s", lambda it: (delay_ratio or 0) * it),
        mock.patch.object(evaluation, "sample_delay_s", lambda _: 0),
    ):
        threads = ThreadAllocator(max(thread_count, 1))
        return time_call(partial(store.evaluate_plan, plan, delay_ratio is not None, None, threads))


def measure_own_wait(stores, thread_count: int, duration_s: float) -> tuple[float, float]:
    """Print the figures. Return the shift in seconds that the delay must hide, and the pairs."""
    plan, rounds_s, stop_s = plan_window("facts[few]"), [], time.monotonic() + duration_s
    time_s = [np.ptp(time_scan(stores[0], plan, thread_count, it)) for it in (0, 0, _DELAY_RATIO)]
    bound_s = (time_s[2] - time_s[1]) / _DELAY_RATIO  # The wall time of a delay of d.
    if not thread_count:
        load_time_s = get_patient_load_time_s(stores[0].manifest.schema, "facts")
        bound_s = math.hypot(bound_s, load_time_s)  # The two delays are independent.
    while time.monotonic() < stop_s:
        rounds_s.append(row_s := np.empty(2))
        for index in random.sample(range(2), 2):
            row_s[index] = np.ptp(time_scan(stores[index], plan, thread_count, 0))
    shifts_s = np.diff(rounds_s).ravel()
    shift_s, error_s = shifts_s.mean(), 2 * shifts_s.std() / math.sqrt(len(shifts_s))
    pair_count = count_pairs(1000 * bound_s, 1000 * (abs(shift_s) + error_s))
    print(
        f"  own wait: shift {1000 * shift_s:.2f} ± {1000 * error_s:.2f} ms in {len(shifts_s)} "
        f"pairs, bound {1000 * bound_s:.2f} ms; at least {pair_count:,.0f} pairs"
    )
    return bound_s, pair_count


def estimate_scan_duration_s(ends_s: list[float], start_s: float, stop_s: float) -> float:
    """Return the length of the interval in which the observer's speed differs most."""
    progress = np.interp(np.arange(start_s, stop_s, _BIN_S), ends_s, np.arange(len(ends_s)))
    excess = progress - np.linspace(progress[0], progress[-1], len(progress))
    return abs(int(excess.argmax()) - int(excess.argmin())) * _BIN_S


def measure_observer(time_request, observer_arguments, shift_s: float, duration_s: float) -> float:
    """Print the figures, and return the pairs. They are infinite unless it finds the scan."""
    context = get_context("spawn")
    connection, other = context.Pipe()
    arguments = (*observer_arguments, other)
    (process := context.Process(target=event_observer.run_observer, args=arguments)).start()
    connection.recv()
    scans_s, requests_s, stop_s = [], [], time.monotonic() + duration_s
    while time.monotonic() < stop_s:
        time.sleep(_CONTROL_SLEEP_S)
        scans_s.append(time_request(None))
        time.sleep(_CONTROL_SLEEP_S)
        requests_s.append(time_request(_DELAY_RATIO))
    connection.send(None)
    ends_s = connection.recv()
    process.join()
    scan_s = np.median(np.diff(scans_s))
    controls_s = np.add(scans_s, [-_CONTROL_SLEEP_S, _CONTROL_SLEEP_S])
    control_error_s, error_s = (
        # The factor gives the standard deviation of a normal distribution.
        1.48
        * np.median([abs(estimate_scan_duration_s(ends_s, *it) - scan_s) for it in intervals_s])
        for intervals_s in (controls_s, requests_s)
    )
    pair_count, result = math.inf, "not found"
    if error_s < scan_s / 4:
        pair_count = 2 * (Z_SCORE * error_s / shift_s) ** 2
        result = f"{pair_count:,.0f} pairs"
    elif control_error_s >= scan_s / 4:
        result = "inconclusive"
    least_count = 2 * (Z_SCORE * np.diff(scans_s).std() / shift_s) ** 2
    print(
        f"scan of {1000 * scan_s:.0f} ms, error {1000 * error_s:.0f} ms in {len(requests_s)} "
        f"requests and {1000 * control_error_s:.0f} ms between sleeps: {result}; "
        f"{least_count:,.0f} pairs with exact ends",
        flush=True,
    )
    return pair_count


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--threads", type=int, nargs="+", default=[0, 1, 3])
    parser.add_argument("--cores", type=int, help="of the scan; by default all but the observer's")
    parser.add_argument("--seconds", type=float, default=30, help="per measurement")
    observers = event_observer.OBSERVERS
    parser.add_argument("--observers", nargs="*", choices=observers, default=list(observers))
    options, (*cores, observer_core) = parser.parse_args(), sorted(os.sched_getaffinity(0))
    pair_counts = []
    with tempfile.TemporaryDirectory(prefix="timing-") as name:
        observed_path = patient_time.build_store(Path(name) / "observer", 1, 1, 1).directory
        paths = [build_large_store(Path(name) / str(count), count) for count in (1, 65_534)]
        os.sched_setaffinity(0, cores[: options.cores])
        for thread_count in options.threads:
            print(f"Threads: {thread_count or 'streamed'}")
            stores = [
                snapshot.open_store(it, None if thread_count else TableCache(1)) for it in paths
            ]
            for store in stores:
                store.load()
            bound_s, pair_count = measure_own_wait(stores, thread_count, options.seconds)
            pair_counts.append(pair_count)
            time_request = partial(time_scan, stores[1], plan_window("facts"), thread_count)
            for observer in options.observers:
                print(f"  {observer} observer:", end=" ")
                arguments = (observers[observer], observed_path, observer_core)
                pair_counts.append(
                    measure_observer(time_request, arguments, bound_s, options.seconds)
                )
    print(f"The fewest pairs: {min(pair_counts):,.0f}")
    return int(min(pair_counts) < MIN_PAIR_COUNT)
