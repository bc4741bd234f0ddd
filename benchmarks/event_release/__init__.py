"""The latency of PhenotypeLibrary cohorts, and of releases without events beside them.

    unshare --map-root-user --net python -m benchmarks event_release --library LIBRARY DIRECTORY

Sites have one replica, and reach the coordinator over the emulated WAN of `partitions`. The first
site is large, and has 4 cores to itself if at least 8 are available. The others share their cores,
so their event delays sleep. Every site's value is checked.
"""

import argparse
import json
import os
import random
import shutil
import sys
import threading
import time
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from functools import partial
from itertools import count, cycle, islice
from pathlib import Path
from typing import NamedTuple
from unittest import mock

import numpy as np
import pyarrow.parquet as pq

from benchmarks.driver import PUBLISHED, Call, DriverOptions, run_calls
from benchmarks.event_release import export
from benchmarks.partitions import CLIENT_HOST, COORDINATOR_HOSTS, SITE_HOSTS, Router
from benchmarks.report import Report, get_percentile, log, summarize_outcomes
from benchmarks.traffic import get_zipf_cumulative_weights
from stickystats.atlas.cohort import import_cohort
from stickystats.cluster import processes
from stickystats.cluster.provisioning.layout import init_cluster
from stickystats.privacy.amounts import parse_cost
from tests.support.network import Network, run_command, wait_until

LARGE_SITE = "site-01"
LARGE_SITE_CORE_COUNT = 4
ANALYST_COUNT = 30
MAX_NOISE = 2  # At a rho of 8 or more, the probability of more is below 1e-30.
_TIMEOUT_S = 600
_SMALL_SITE_PATH = Path(__file__).with_name("small_site.py")
_request_numbers = count(time.time_ns() // 10**5 % 10**11)


class Request(NamedTuple):
    name: str  # Of the definition. Empty without events.
    body: bytes
    expected: list[int]  # On the sample.


class Workload:
    def __init__(self, options: argparse.Namespace) -> None:
        self.random = random.Random(options.seed)
        self._definitions = export.read_definitions(options.library)
        self._counts = json.loads((options.directory / "counts.json").read_text())
        self._persons = pq.read_table(options.directory / "sample/person.parquet").to_pydict()

    def sample_cohorts(self, request_count: int) -> list[Request]:
        """No definition repeats until all have run."""
        names = self.random.sample(list(self._definitions), len(self._definitions))
        statistic = {"kind": "count", "where": "exists(cohort)"}
        return [
            Request(
                name,
                _encode_body(statistic, import_cohort(self._definitions[name])),
                [self._counts[name]],
            )
            for name in islice(cycle(names), request_count)
        ]

    def sample_histogram(self) -> Request:
        gender = self.random.choice(["8507", "8532"])
        edges = sorted(self.random.sample(range(1920, 2020), self.random.randint(2, 12)))
        years = np.array(self._persons["birth_year"])
        years = years[np.array(self._persons["gender_concept"]) == gender]
        statistic = {
            "kind": "histogram",
            "where": f"has_code(gender_concept, '{gender}')",
            "by": [{"column": "birth_year", "edges": edges}],
        }
        expected = np.diff(np.sort(years).searchsorted(edges)).tolist()
        return Request("", _encode_body(statistic, {}), expected)


def _encode_body(statistic: dict, fields: dict) -> bytes:
    """A new rho makes each request a first-time release."""
    statistic = statistic | {"rho": f"8.{next(_request_numbers):011}1"}
    return json.dumps({"dataset": "omop", "statistics": [statistic], **fields}).encode()


@contextmanager
def start_network(options: argparse.Namespace) -> Iterator[tuple[Network, Router]]:
    """An existing cluster is reused. The calling thread stays in the client's namespace."""
    directory, cores = options.directory / "cluster", sorted(os.sched_getaffinity(0))
    if not directory.exists():
        init_cluster(
            directory,
            options.sites,
            options.directory / "schema.toml",
            parse_cost("rho=1000000000"),
            replica_count=1,
            base_port=7000,
            hosts=COORDINATOR_HOSTS + SITE_HOSTS[:1] * options.sites,
            vocabulary_path=options.directory / "vocabulary",
        )
    large_cores, other_cores = cores[:LARGE_SITE_CORE_COUNT], cores[LARGE_SITE_CORE_COUNT:]
    other_cores = other_cores if len(other_cores) >= LARGE_SITE_CORE_COUNT else cores
    router, network = Router(options), Network(directory, options.sites, "omop")
    with closing(network):
        for node in network.nodes.values():
            node_cores = large_cores if node.name.startswith(LARGE_SITE) else other_cores
            router.run_on_host(node.host, partial(os.sched_setaffinity, 0, node_cores))
            if node.name.startswith("site") and not node.name.startswith(LARGE_SITE):
                command = [sys.executable, "-P", _SMALL_SITE_PATH, node.config_path]
                with mock.patch.object(processes, "get_node_command", return_value=command):
                    router.start_node(node)
            else:
                router.start_node(node)
        router.run_on_host(SITE_HOSTS[0], partial(os.sched_setaffinity, 0, cores))
        os.sched_setaffinity(0, other_cores)
        router.enter_namespace(CLIENT_HOST)
        threading.Thread(target=router.forward_packets, daemon=True).start()
        yield network, router


def publish_export(
    network: Network, options: argparse.Namespace, site: str, path: Path, snapshot: str = "s1"
) -> None:
    tables = [f"--events={it.name}={it}" for it in path.iterdir() if it.name != "person"]
    thread_count = options.threads if site == LARGE_SITE else 1
    limits = [f"--threads={thread_count}", f"--memory-limit={options.memory_limit}"]
    command = [
        "site",
        "publish",
        network.directory / site,
        "--dataset=omop",
        f"--snapshot={snapshot}",
    ]
    run_command(*command, path / "person", *tables, *limits, "--yes", timeout_s=7200)


def publish_sites(network: Network, options: argparse.Namespace, report: Report) -> None:
    """Runs on the sites' machine."""
    write_export = partial(export.write_export, options.directory / "sample")
    small_path, large_path = (options.export_directory / name for name in ("small", "large"))
    for path in (small_path, large_path):
        shutil.rmtree(path, ignore_errors=True)
    write_export(small_path, 1, options.mean_events, options.threads)
    with ThreadPoolExecutor(options.threads) as executor:
        list(
            executor.map(
                partial(publish_export, network, options, path=small_path), network.sites[1:]
            )
        )
    event_count = write_export(large_path, options.copies, options.mean_events, options.threads)
    log(f"publishing {event_count:,} events")
    start_s = time.monotonic()
    publish_export(network, options, LARGE_SITE, large_path)
    files = (network.directory / LARGE_SITE).glob("*/data/stores/*/*")
    report.add_line(
        "publish",
        patients=options.copies * export.SAMPLE_PATIENT_COUNT,
        events=event_count,
        threads=options.threads,
        seconds=time.monotonic() - start_s,
        store_gb=sum(path.stat().st_size for path in files) / 1e9,
    )


class Benchmark:
    def __init__(self, network: Network, options: argparse.Namespace, report: Report) -> None:
        self._options, self._report, self._workload = options, report, Workload(options)
        ca_file = str(
            network.directory / tomllib.loads(network.client_config_path.read_text())["ca_file"]
        )
        self._driver_options = DriverOptions(list(network.urls.values()), ca_file, _TIMEOUT_S)
        bodies = [{"name": f"a{next(_request_numbers)}"} for _ in range(ANALYST_COUNT)]
        self._tokens = [
            network.call_api("POST", "/v1/analysts", it).json()["token"] for it in bodies
        ]
        self.failures: list[str] = []

    def run_phase(self, name: str, duration_s: float, has_events: bool) -> None:
        options, workload, source = self._options, self._workload, self._workload.random
        groups = {
            "events": workload.sample_cohorts(round(options.rate / 3600 * duration_s * has_events)),
            "plain": [
                workload.sample_histogram() for _ in range(round(options.plain_rate * duration_s))
            ],
        }
        arrivals = sorted(
            (source.uniform(0, duration_s), group, request)
            for group, requests in groups.items()
            for request in requests
        )
        weights = get_zipf_cumulative_weights(ANALYST_COUNT)
        calls = [
            Call(due_s, index % 3, source.choices(self._tokens, cum_weights=weights)[0], item.body)
            for index, (due_s, _, item) in enumerate(arrivals)
        ]
        results = list(zip(arrivals, run_calls(calls, self._driver_options), strict=True))
        for (_, _, request), outcome in results:
            self._check_outcome(request, outcome)
        for group in filter(groups.get, groups):
            outcomes = [outcome for arrival, outcome in results if arrival[1] == group]
            p90_ms = 1000 * get_percentile([outcome.latency_s for outcome in outcomes], 90)
            self._report.add_line(f"{name}.{group}", **summarize_outcomes(outcomes), p90_ms=p90_ms)

    def _check_outcome(self, request: Request, outcome) -> None:
        if outcome.status != PUBLISHED:
            return self.failures.append(f"{request.name}: {outcome.status} {outcome.detail}")
        sites = json.loads(outcome.document)["statistics"][0]["sites"]
        assert len(sites) == self._options.sites
        for site, fields in sites.items():
            expected = np.array(request.expected) * (
                self._options.copies if site == LARGE_SITE else 1
            )
            if np.abs(fields["values"] - expected).max() > MAX_NOISE:
                message = f"{request.name} at {site}: {fields['values']}, expected {expected}"
                return self.failures.append(message)


def measure_rotation(network: Network, router: Router, benchmark: Benchmark, options) -> None:
    """Publish the large export again under load, until 30 s after the rotation."""
    path, snapshot = options.export_directory / "large", f"s{next(_request_numbers)}"
    publish = partial(publish_export, network, options, LARGE_SITE, path, snapshot)
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(router.run_on_host, SITE_HOSTS[0], publish)
        is_published = False
        while not is_published:
            is_published = future.done()
            benchmark.run_phase("rotation", 30, has_events=True)
        future.result()


def read_peak_memory_gb(pid: int) -> float:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) * 1024 / 1e9


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    add = parser.add_argument
    add("directory", type=Path, help="its sample and its cluster are reused")
    add("--library", type=Path, required=True, help="a checkout of OHDSI's PhenotypeLibrary")
    add("--export-directory", type=Path, help="not on tmpfs, which each drift check hashes")
    add("--sites", type=int, default=40)
    add("--copies", type=int, default=977, help="of the sample's 4,096 patients, at the large site")
    add("--mean-events", type=int, default=500, help="per patient; 0 omits the unread table")
    add("--threads", type=int, default=4, help="of the publication")
    add("--memory-limit", type=int, default=8192, metavar="MIB", help="of the publication")
    add("--round-trip-ms", type=float, default=80)
    add("--rate", type=float, default=5000, help="event releases an hour")
    add("--plain-rate", type=float, default=5, help="releases without events a second")
    add("--seconds", type=float, default=400, help="with events; 400 s run each definition once")
    add("--rotate", action="store_true", help="also publish the large site again, under load")
    add("--seed", type=int, default=0)
    parser.set_defaults(loss_percent=0)
    options = parser.parse_args()
    options.directory = options.directory.absolute()
    options.export_directory = options.export_directory or options.directory / "exports"
    return options


def main() -> int:
    options, report = parse_arguments(), Report()
    if not (options.directory / "counts.json").exists():
        log("running Circe's SQL on the sample")
        export.create_sample(options.directory, options.library, options.threads)
    is_new = not (options.directory / "cluster").exists()
    with start_network(options) as (network, router):
        wait_until(lambda: set(network.get_states().values()) <= {"leader", "follower"}, _TIMEOUT_S)
        if is_new:
            router.run_on_host(SITE_HOSTS[0], partial(publish_sites, network, options, report))
        benchmark = Benchmark(network, options, report)
        if options.seconds:
            benchmark.run_phase("warm_up", min(options.seconds, 15), has_events=True)
            benchmark.run_phase("before", options.seconds / 8, has_events=False)
            benchmark.run_phase("mixed", options.seconds, has_events=True)
            benchmark.run_phase("after", options.seconds / 8, has_events=False)
        if options.rotate:
            measure_rotation(network, router, benchmark, options)
        (pid,) = map(network.get_pid, network.get_names(LARGE_SITE))
        report.add_line("large_site", peak_memory_gb=read_peak_memory_gb(pid))
    for failure in benchmark.failures:
        log(f"failed: {failure}")
    return int(bool(benchmark.failures))
