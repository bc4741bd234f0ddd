"""Computes how many pairs of requests on another core detect a patient at `max_events`.

    python -m benchmarks timing.event_observer [--seconds S] [--requests ...] [--observers ...]

An observer process repeats a short scan, with no network and no delay of its own. Its slowdown is
measured beside the patient's scan, the request's padding and a sleep, and its noise beside a long
padding. The pairs follow from those, for the best length of a probe. The exit status is 1 if a
request needs fewer than 100,000.
"""

import argparse
import math
import os
import random
import tempfile
import time
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from unittest import mock

import numpy as np

from benchmarks.event_scan import facts, patient_time
from benchmarks.event_scan.measurement import bind_expression
from benchmarks.timing import Z_SCORE
from benchmarks.timing.event_pairs import MIN_PAIR_COUNT
from stickystats.query.events.compiler import Compiler
from stickystats.query.events.graph import Graph
from stickystats.store.events.plan import plan_release
from stickystats.store.scan import snapshot
from stickystats.store.scan.delay import MAX_DELAY_RATIO
from stickystats.store.scan.snapshot import open_store

# The padding before a scan is a uniform share of the delay D, which the response shows afterwards.
# So the start's density is at most 1 / D. This is its root mean square, per bound d.
MAX_START_DENSITY = 3.0 / MAX_DELAY_RATIO
MAX_PROBE_S = 2  # About the longest scan without events, at 20 million rows.
_PADDING_PROBE_COUNT = 8  # A round's padding, in units of the patient's time.
_UNION = ", ".join(f"facts[few] a UNTIL a.start + {days}" for days in range(50))
_WINDOW = "facts[few] b WHERE b.start BETWEEN a.start - a.value AND a.start + a.value"
# Each has the patient's number of distinct codes, and a condition.
_REQUESTS = {
    "union": (100, f"count(eras(union({_UNION}), 1)) > 9"),
    "window": (1, f"exists(facts[few] a WHERE max(({_WINDOW}).value) > 9)"),
    "codes": (65_534, "exists(facts[many] a WHERE a.value / birth_year > 9)"),
}


def create_plan(text: str):
    compiler = Compiler(Graph(facts.SCHEMA), patient_time.CODE_SETS, {})
    return plan_release(bind_expression(compiler, text), facts.SCHEMA)


def create_scan_observer(store_path: Path):
    plan = create_plan("exists(facts a WHERE a.value > 9)")
    return partial(open_store(store_path).evaluate_plan, plan, False)


def create_memory_observer(_store_path: Path):
    """No request is as sensitive to the memory system as these random reads of 512 MB."""
    values, generator = np.ones(1 << 26, np.int64), np.random.default_rng()
    return lambda: values.take(generator.integers(len(values), size=10_000))


OBSERVERS = {"scan": create_scan_observer, "memory": create_memory_observer}


def run_observer(create_observer, store_path: Path, core: int, connection) -> None:
    """Send the time at which each scan ended, once `connection` has a message."""
    os.sched_setaffinity(0, [core])
    run_scan, ends_s = create_observer(store_path), []
    run_scan()
    connection.send(None)
    while not connection.poll():
        run_scan()
        ends_s.append(time.monotonic())
    connection.send(ends_s)


def time_call(function) -> tuple[float, float]:
    start_s = time.monotonic()
    function()
    return start_s, time.monotonic()


def run_padding(store, plan, delay_s: float) -> None:
    with mock.patch.object(snapshot, "sample_delay_s", lambda _: delay_s):
        store.evaluate_plan(plan)


def list_probe_times(stores, plan, added_s: float, duration_s: float) -> np.ndarray:
    """Return the middle of each probe of `added_s`, as [round][patient, padding, sleep]."""
    calls = [
        partial(stores[1].evaluate_plan, plan, False),
        partial(run_padding, stores[0], plan, _PADDING_PROBE_COUNT * added_s),
        partial(time.sleep, 2 * added_s),
    ]
    rounds, stop_s = [], time.monotonic() + duration_s
    while time.monotonic() < stop_s:
        rounds.append(row := np.empty(len(calls)))
        for index in random.sample(range(len(calls)), len(calls)):
            _, end_s = time_call(calls[index])
            # The allocation of an arena precedes the patient's scan.
            row[index] = end_s - (_PADDING_PROBE_COUNT if index == 1 else 1) * added_s / 2
    return np.array(rounds)


def get_upper_bound(differences: np.ndarray) -> float:
    """Return the end of the mean's 95% interval that is farther from 0."""
    return abs(differences.mean()) + 2 * differences.std() / math.sqrt(len(differences))


def count_pairs(shift: float, overlap_probability: float) -> float:
    """`shift` is the patient's effect on a probe that overlaps it, in standard deviations.

    A probe is then a mixture of two normal distributions, and the best test has their chi-squared
    divergence as its information.
    """
    return 2 * Z_SCORE**2 / (min(overlap_probability, 1) ** 2 * math.expm1(min(shift**2, 100)))


def measure_request(stores, plan, create_observer, core: int, duration_s: float) -> float:
    """Print a row, and return the pairs with the padding and a random start."""
    durations_s = [
        [np.ptp(time_call(partial(store.evaluate_plan, plan, False))) for store in stores]
        for _ in range(9)
    ]
    added_s = float(np.median(np.diff(durations_s)))
    context = get_context("spawn")
    connection, other = context.Pipe()
    arguments = (create_observer, stores[1].directory, core, other)
    (process := context.Process(target=run_observer, args=arguments, daemon=True)).start()
    connection.recv()
    times_s = list_probe_times(stores, plan, added_s, 0.7 * duration_s)
    start_s, stop_s = time_call(partial(run_padding, stores[0], plan, 0.3 * duration_s))
    connection.send(None)
    ends_s = connection.recv()
    process.join()
    get_progress_s = partial(
        np.interp, xp=ends_s, fp=np.linspace(ends_s[0], ends_s[-1], len(ends_s))
    )
    progress_s = get_progress_s(times_s + added_s / 2) - get_progress_s(times_s - added_s / 2)
    patient_s, padding_s, sleep_s = progress_s.T
    # The two probes of a pair are adjacent, so slower changes of the machine's speed cancel.
    max_length_s = min(MAX_PROBE_S, plan.patient_time_s / MAX_START_DENSITY)
    noises_s = {
        length_s: np.diff(get_progress_s(np.arange(start_s, stop_s, length_s)), 2).std() / 2**0.5
        for length_s in np.geomspace(added_s, max_length_s, 5)
    }
    density = MAX_START_DENSITY / plan.patient_time_s
    shifts_s = [get_upper_bound(patient_s - other_s) for other_s in (sleep_s, padding_s)]
    pair_counts = [count_pairs(shift_s / noises_s[added_s], 1) for shift_s in shifts_s] + [
        min(count_pairs(shift_s / it, density * length_s) for length_s, it in noises_s.items())
        for shift_s in shifts_s
    ]
    parts_s = [(sleep_s - patient_s).mean(), (sleep_s - padding_s).mean(), noises_s[added_s]]
    print(
        f"{1000 * added_s:7.1f}{1000 * plan.patient_time_s:7.1f}",
        *[f"{100 * part_s / added_s:8.2f}" for part_s in parts_s],
        *[f"{value:13,.0f}" for value in pair_counts],
        end="  ",
    )
    return pair_counts[-1]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=100, help="per request and observer")
    parser.add_argument("--requests", nargs="+", choices=_REQUESTS, default=list(_REQUESTS))
    parser.add_argument("--observers", nargs="+", choices=OBSERVERS, default=list(OBSERVERS))
    options, (core, other_core, *_) = parser.parse_args(), os.sched_getaffinity(0)
    os.sched_setaffinity(0, [core])
    print(f"{'':14}{'Slowdown beside, %':>18}{'':9}{'Pairs, known start':>28}{'Random start':>28}")
    print(f"{'x, ms':>7}{'d, ms':>7}{'patient':>9}{'padding':>9}{'noise':>9}", end="")
    print(f"{'sleep':>14}{'padding':>14}" * 2)
    pair_counts = []
    with tempfile.TemporaryDirectory(prefix="timing-") as directory:
        empty_store = patient_time.build_store(Path(directory) / "none", 1, 1, 1)
        for name in options.requests:
            code_count, text = _REQUESTS[name]
            store = patient_time.build_store(Path(directory) / name, 65_534, code_count, 1)
            for observer in options.observers:
                arguments = (create_plan(text), OBSERVERS[observer], other_core, options.seconds)
                pair_counts.append(measure_request([empty_store, store], *arguments))
                print(f"{name}, {observer}", flush=True)
    print(f"The fewest pairs: {min(pair_counts):,.0f}")
    return int(min(pair_counts) < MIN_PAIR_COUNT)
