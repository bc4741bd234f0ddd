"""The saturated rate with each coordinator replica confined to a number of cores of its own.

Use small sites of one replica. The coordinator is the bound only if `busiest_percent` is near 100.
"""

import os
import threading
import time
from argparse import ArgumentParser
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import fmean, median

from benchmarks.driver import PUBLISHED
from benchmarks.session import Session

REQUESTS_PER_CORE = 2500
IN_FLIGHT_PER_CORE = 250
SAMPLE_INTERVAL_S = 0.5


def add_arguments(parser: ArgumentParser) -> None:
    parser.add_argument(
        "--coordinator-cores", type=int, nargs="+", default=[1, 2], help="per replica"
    )


def read_idle_seconds(core_sets: list[list[int]]) -> list[float]:
    """Return the mean idle time of the cores of each set, with their waits for the disk."""
    rows = {row[0]: row for row in map(str.split, Path("/proc/stat").read_text().splitlines())}
    return [
        fmean(sum(map(int, rows[f"cpu{core}"][4:6])) for core in cores) / os.sysconf("SC_CLK_TCK")
        for cores in core_sets
    ]


def measure_busy_shares(core_sets: list[list[int]], is_done: threading.Event) -> list[float]:
    """Return each set's median utilization, which ignores the start and the end of a load."""
    samples: list[list[float]] = []
    while not (samples and is_done.is_set()):
        start_s, initial_idle_s = time.monotonic(), read_idle_seconds(core_sets)
        is_done.wait(SAMPLE_INTERVAL_S)
        pairs = zip(initial_idle_s, read_idle_seconds(core_sets), strict=True)
        samples.append([1 - (new - old) / (time.monotonic() - start_s) for old, new in pairs])
    return list(map(median, zip(*samples, strict=True)))


def report_saturated_rate(session: Session, core_sets: list[list[int]]) -> None:
    core_count = len(core_sets[0])
    name, in_flight_count = f"coordinator_cores.{core_count}", IN_FLIGHT_PER_CORE * core_count
    requests, is_done = session.generate_requests(REQUESTS_PER_CORE * core_count), threading.Event()
    with ThreadPoolExecutor(1) as executor:
        busy_shares = executor.submit(measure_busy_shares, core_sets, is_done)
        try:
            due_times_s = [0.0] * len(requests)
            load = session.run_load(name, requests, due_times_s, max_in_flight=in_flight_count)
        finally:
            is_done.set()
    times_s = sorted(item.elapsed_s for item in load.outcomes if item.status == PUBLISHED)
    # Processes start during the first requests, and the pipeline empties during the last.
    times_s = times_s[in_flight_count:-in_flight_count]
    summary = load.summarize()
    session.report.add_line(
        name,
        rate_per_s=(len(times_s) - 1) / (times_s[-1] - times_s[0]) if len(times_s) > 1 else 0.0,
        **{key: summary[key] for key in ("requests", "errors", "unfinished")},
        busiest_percent=100 * max(busy_shares.result()),
        mean_busy_percent=100 * fmean(busy_shares.result()),
    )


def run_scenario(session: Session) -> None:
    """A process inherits the affinity of its parent, and a replica sizes its pools by it."""
    deployment, cores = session.deployment, sorted(os.sched_getaffinity(0))
    names = [
        node["name"] for node in deployment.get_local_nodes() if node["group"] == "coordinator"
    ]
    stride = max(session.options.coordinator_cores)
    if not (other_cores := cores[stride * len(names) :]):
        raise ValueError(f"--coordinator-cores {stride} leaves none of {len(cores)} for the sites")
    try:
        for core_count in session.options.coordinator_cores:
            deployment.run_cluster_command("down")
            core_sets = [cores[index :: len(names)][:core_count] for index in range(len(names))]
            for name, core_set in zip(names, core_sets, strict=True):
                os.sched_setaffinity(0, core_set)
                deployment.run_cluster_command("up", "--node", name)
            os.sched_setaffinity(0, other_cores)
            deployment.run_cluster_command("up")
            report_saturated_rate(session, core_sets)
    finally:
        os.sched_setaffinity(0, cores)
