"""Looks for waits that depend on one patient, with pairs of trials in random order.

    python -m benchmarks timing [--python OTHER_VENV/bin/python]

Per probe, it prints the median difference within a pair and its 99.99% interval: for the request,
for a concurrent request, and for the site's vote as the coordinator sees it. The exit status is 1
if an interval excludes 0.
"""

import argparse
import json
import math
import random
import sys
import tempfile
from contextlib import ExitStack
from functools import partial
from itertools import chain, count, islice
from multiprocessing import Pool
from pathlib import Path

import numpy as np

from benchmarks.timing.cluster import Cluster, Trial
from benchmarks.timing.probes import (
    DATASETS,
    TARGET,
    Probe,
    create_probes,
    write_events,
    write_rows,
)

Z_SCORE = 3.89
# Each build of a store draws its own row order, so a pair of builds is one sample.
BUILD_PAIR_COUNT = 20
MAX_CLUSTER_PAIR_COUNT = 2500  # More pairs are divided among networks, which can run at once.
_WARMUP_PAIR_COUNT = 1
_request_numbers = count(1)


def create_body(dataset: str, statistics: list[dict], probe: Probe) -> dict:
    """A new rho of the same length makes each request a first-time release."""
    rho = f"{probe.rho_prefix}{next(_request_numbers):07}1"
    body = {"dataset": dataset, "statistics": [fields | {"rho": rho} for fields in statistics]}
    return body if probe.output == "sites" else body | {"output": probe.output}


def write_probe_rows(path: Path, target: dict | None, probe: Probe) -> None:
    flags = probe.has_distinct_codes, probe.has_limit_codes
    write_rows(path, target, probe.codes_per_row, probe.row_count, *flags)


def get_noise_magnitude(trial: Trial) -> int:
    return abs(json.loads(trial.document)["statistics"][0]["pooled"][0]["estimate"])


def time_pairs(cluster: Cluster, probe: Probe, datasets: list[str], pair_count: int) -> np.ndarray:
    """Return microseconds as [pair][with the target, without it][request, concurrent, vote]."""
    pairs = []
    for _ in range(_WARMUP_PAIR_COUNT + pair_count):
        trials = {}
        for side in random.sample(range(2), 2):
            bodies = [
                create_body(datasets[side], statistics, probe)
                for statistics in (probe[side], probe.concurrent)
            ]
            trials[side] = cluster.run_trial(*bodies)
        pair = [trials[0], trials[1]]
        if probe.is_ordered_by_noise:
            pair.sort(key=get_noise_magnitude, reverse=True)
        is_observed = probe.observed_core_count > 0
        pairs.append([(0, it.concurrent_ns, 0) if is_observed else it[:3] for it in pair])
    return np.array(pairs[_WARMUP_PAIR_COUNT:]) / 1000


def time_builds(cluster: Cluster, probe: Probe, directory: Path, pair_count: int) -> np.ndarray:
    """As `time_pairs`, with the medians of each pair of builds."""
    sources = [directory / "with.parquet", directory / "without.parquet"]
    for source, target in zip(sources, [TARGET | probe.target_fields, None], strict=True):
        write_probe_rows(source, target, probe)
    medians = []
    for index in range(BUILD_PAIR_COUNT):
        datasets = random.sample(DATASETS, 2)
        for dataset, source in sorted(zip(datasets, sources, strict=True)):
            cluster.publish_snapshot(dataset, f"s{index}", source)
        times_us = time_pairs(cluster, probe, datasets, math.ceil(pair_count / BUILD_PAIR_COUNT))
        medians.append(np.median(times_us, axis=0))
    return np.array(medians)


def run_probe(arguments: argparse.Namespace, task: tuple[Probe, int]) -> np.ndarray:
    probe, pair_count = task
    with ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="timing-")))
        cluster = Cluster(cleanup, directory, arguments.python, probe)
        if probe.target_fields is not None:
            return time_builds(cluster, probe, directory, pair_count)
        write_probe_rows(source := directory / "rows.parquet", TARGET, probe)
        sources: list[Path | str] = [source]
        if probe.has_events:
            write_events(path := directory / "labs.parquet")
            sources.append(f"--events=labs={path}")
        cluster.publish_snapshot(DATASETS[0], "s0", *sources)
        return time_pairs(cluster, probe, [DATASETS[0]] * 2, pair_count)


def estimate_median(samples: np.ndarray) -> tuple[float, float, float]:
    """Return the median and the bounds of its interval, which assumes no distribution."""
    ordered = [-math.inf, *np.sort(samples), math.inf]
    rank = max(0, math.ceil((len(samples) - Z_SCORE * math.sqrt(len(samples))) / 2))
    return float(np.median(samples)), ordered[rank], ordered[-1 - rank]


def print_probe(name: str, times_us: np.ndarray) -> bool:
    """Return whether a difference is significant."""
    estimates = [estimate_median(samples) for samples in (times_us[:, 0] - times_us[:, 1]).T]
    has_leak = any(low > 0 or high < 0 for _, low, high in estimates)
    columns = [f"{median:.0f} [{low:.0f}, {high:.0f}]".rjust(26) for median, low, high in estimates]
    vote_ms = np.median(times_us[:, :, 2]) / 1000
    print(f"{name:12}{vote_ms:8.1f}{''.join(columns)}{' LEAK' * has_leak}", flush=True)
    return has_leak


def main() -> int:
    probes = create_probes()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--python", default=sys.executable, help="that has the version to measure")
    parser.add_argument("--probes", nargs="+", choices=probes, default=list(probes))
    parser.add_argument("--heavy-pairs", type=int, default=200)
    parser.add_argument("--light-pairs", type=int, default=20_000)
    parser.add_argument("--jobs", type=int, default=1, help="networks that run at once")
    arguments = parser.parse_args()
    headings = [f"{name}, us".rjust(26) for name in ("request", "concurrent", "vote")]
    print(f"{'probe':12}{'vote, ms':>8}{''.join(headings)}", flush=True)
    tasks = {}
    for name in arguments.probes:
        pair_count = arguments.light_pairs if probes[name].is_light else arguments.heavy_pairs
        task_count = math.ceil(pair_count / MAX_CLUSTER_PAIR_COUNT)
        tasks[name] = [(probes[name], math.ceil(pair_count / task_count))] * task_count
    with Pool(arguments.jobs) as pool:
        results = pool.imap(partial(run_probe, arguments), chain(*tasks.values()))
        pool.close()
        leak_count = sum(
            print_probe(name, np.concatenate(list(islice(results, len(tasks[name])))))
            for name in tasks
        )
        pool.join()
    print(f"{leak_count} of {len(arguments.probes)} probes found a leak")
    return int(leak_count > 0)
