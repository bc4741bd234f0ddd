"""Run simulator seeds in parallel.

python -m tests.simulation --count 100000 --processes 16
python -m tests.simulation --count 100000 --preset mix     every preset, by `MIX_WEIGHTS`
python -m tests.simulation --first 1234 --count 1          replay one seed
python -m tests.simulation --inject all --count 100         find seeds that detect injected bugs
"""

import argparse
import gc
import os
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor, as_completed
from typing import NamedTuple

from tests.simulation.injected_bugs import INJECTED_BUGS
from tests.simulation.profile import PRESETS, select_mix_preset
from tests.simulation.runner import is_detection, run_seeds
from tests.simulation.simulation import Simulation

MIX = "mix"
PROGRESS_INTERVAL = 1000


class SeedResult(NamedTuple):
    preset: str
    counters: Counter
    failures: list
    cpu_s: float


def parse_arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--count", type=int, default=1000, help="the number of seeds")
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    parser.add_argument(
        "--preset", choices=[MIX, *PRESETS], help="default: swarm, or that of the bug"
    )
    parser.add_argument("--inject", choices=["all", *INJECTED_BUGS], help="inject a bug first")
    return parser.parse_args()


def select_preset(preset, seed):
    return select_mix_preset(seed) if preset == MIX else preset


def run_seed(seed, preset, bug_name):
    start_s = time.process_time()
    counters, failures = run_seeds([seed], preset, bug_name)
    return SeedResult(preset, counters, failures, time.process_time() - start_s)


def iterate_results(executor, arguments, preset, bug_name=None):
    """Yield each `SeedResult` as soon as it is ready."""
    futures = as_completed(
        executor.submit(run_seed, seed, select_preset(preset, seed), bug_name)
        for seed in range(arguments.first, arguments.first + arguments.count)
    )
    return (future.result() for future in futures)


def search_injected_bug(executor, arguments, bug_name):
    """Print how often the bug is detected, and return whether it is."""
    preset = arguments.preset or INJECTED_BUGS[bug_name].preset
    detections = [
        failure
        for result in iterate_results(executor, arguments, preset, bug_name)
        for failure in result.failures
        if is_detection(failure, bug_name)
    ]
    print(f"{bug_name}: detected by {len(detections)} of {arguments.count} seeds", flush=True)
    if detections:
        print(f"  {min(detections)}")
    return bool(detections)


def run_simulations(executor, arguments):
    """Print each failure and the coverage, and return whether every seed passed."""
    preset, start_s = arguments.preset or "swarm", time.monotonic()
    coverage, failure_count, seeds_by_kind = Counter(), 0, defaultdict(list)
    seed_counts, cpu_s = Counter(), Counter()  # By preset.
    if arguments.count == 1:
        print(Simulation(arguments.first, select_preset(preset, arguments.first)).profile)

    def print_progress():
        elapsed_s, mean_s = time.monotonic() - start_s, cpu_s.total() / seed_counts.total()
        summary = f"{seed_counts.total()} seeds, {failure_count} failed, in {elapsed_s:.1f} s"
        print(f"{summary}, at {mean_s:.2f} CPU seconds per seed", flush=True)

    for index, result in enumerate(iterate_results(executor, arguments, preset), 1):
        coverage.update(result.counters)
        seed_counts[result.preset] += 1
        cpu_s[result.preset] += result.cpu_s
        for failure in result.failures:
            failure_count += 1
            seeds_by_kind[failure.kind].append(failure.seed)
            print(failure.traceback if arguments.count == 1 else failure, flush=True)
        if index % PROGRESS_INTERVAL == 0 and index < arguments.count:
            print_progress()
    for name, count in sorted(coverage.items()):
        print(f"{count:>12,}  {name}")
    for name, count in seed_counts.most_common():
        print(f"{count:>12,}  seeds of {name}, at {cpu_s[name] / count:.2f} CPU seconds")
    for kind, seeds in sorted(seeds_by_kind.items(), key=lambda item: -len(item[1])):
        print(f"failed {len(seeds):>5}  {kind}  {seeds[:4]}")
    print_progress()
    return not failure_count


def main():
    arguments = parse_arguments()
    # A run allocates many short-lived objects, which the default thresholds would scan repeatedly.
    gc.freeze()
    gc.set_threshold(100_000)
    with ProcessPoolExecutor(min(arguments.processes, arguments.count)) as executor:
        if arguments.inject is None:
            return run_simulations(executor, arguments)
        names = INJECTED_BUGS if arguments.inject == "all" else [arguments.inject]
        results = [search_injected_bug(executor, arguments, name) for name in names]
    return all(results)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
