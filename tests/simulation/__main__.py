"""Run simulator seeds in parallel.

python -m tests.simulation --count 100000 --processes 16
python -m tests.simulation --first 1234 --count 1          replay one seed
python -m tests.simulation --plant all --count 100         find seeds that detect planted bugs
"""

import argparse
import gc
import os
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from tests.simulation.planted_bugs import PLANTED_BUGS
from tests.simulation.profile import PRESETS
from tests.simulation.runner import is_detection, run_seeds
from tests.simulation.simulation import Simulation

MAX_CHUNK_SIZE = 50
PROGRESS_INTERVAL = 10_000


def parse_arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--count", type=int, default=1000, help="the number of seeds")
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    parser.add_argument("--preset", choices=PRESETS, help="default: swarm, or that of the bug")
    parser.add_argument("--plant", choices=["all", *PLANTED_BUGS], help="plant a bug first")
    return parser.parse_args()


def run_chunks(executor, arguments, preset, bug_name=None):
    seeds = range(arguments.first, arguments.first + arguments.count)
    size = max(1, min(MAX_CHUNK_SIZE, len(seeds) // (4 * arguments.processes)))
    chunks = [seeds[start : start + size] for start in range(0, len(seeds), size)]
    results = executor.map(partial(run_seeds, preset=preset, bug_name=bug_name), chunks)
    return zip(chunks, results, strict=True)


def search_planted_bug(executor, arguments, bug_name):
    """Print how often the bug is detected, and return whether it is."""
    preset = arguments.preset or PLANTED_BUGS[bug_name].preset
    detections = [
        failure
        for _, (_, failures) in run_chunks(executor, arguments, preset, bug_name)
        for failure in failures
        if is_detection(failure, bug_name)
    ]
    print(f"{bug_name}: detected by {len(detections)} of {arguments.count} seeds", flush=True)
    if detections:
        print(f"  {detections[0]}")
    return bool(detections)


def run_simulations(executor, arguments):
    """Print each failure and the coverage, and return whether every seed passed."""
    preset, start_s = arguments.preset or "swarm", time.monotonic()
    coverage, failure_count, seeds_by_kind = Counter(), 0, defaultdict(list)
    if arguments.count == 1:
        print(Simulation(arguments.first, preset).profile)
    for chunk, (counters, failures) in run_chunks(executor, arguments, preset):
        coverage += counters
        failure_count += len(failures)
        for failure in failures:
            seeds_by_kind[failure.kind].append(failure.seed)
            print(failure.traceback if arguments.count == 1 else failure, flush=True)
        if (seed_count := chunk.stop - arguments.first) % PROGRESS_INTERVAL == 0:
            print(f"{seed_count} seeds, {failure_count} failed", flush=True)
    for name, count in sorted(coverage.items()):
        print(f"{count:>12,}  {name}")
    for kind, seeds in sorted(seeds_by_kind.items(), key=lambda item: -len(item[1])):
        print(f"failed {len(seeds):>5}  {kind}  {seeds[:4]}")
    elapsed_s = time.monotonic() - start_s
    print(f"{arguments.count} seeds, {failure_count} failed, in {elapsed_s:.1f} s")
    return not failure_count


def main():
    arguments = parse_arguments()
    # A run allocates many short-lived objects, which the default thresholds would scan repeatedly.
    gc.freeze()
    gc.set_threshold(100_000)
    with ProcessPoolExecutor(min(arguments.processes, arguments.count)) as executor:
        if arguments.plant is None:
            return run_simulations(executor, arguments)
        names = PLANTED_BUGS if arguments.plant == "all" else [arguments.plant]
        results = [search_planted_bug(executor, arguments, name) for name in names]
    return all(results)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
