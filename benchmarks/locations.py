"""A coordinator in three locations: the cost of their distance, and the loss of one under load.

    unshare --map-root-user --net python -m benchmarks locations

The machines are emulated as in `partitions`. Python clients request new counts open-loop. After
each case, every replica must return each release's bytes, and each site must have charged it once.
"""

import argparse
import random
import statistics
import tempfile
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from functools import partial
from pathlib import Path
from typing import NamedTuple

from benchmarks.partitions import REQUEST_INTERVAL_S, Router, count_terms, start_emulated_network
from stickystats import Client, Release
from tests.support import ages
from tests.support.network import Network, wait_until

CLIENT_COUNT = 30
FAULT_DELAY_S = 3.0
IDLE_DURATION_S = 4.0
LOSS_CASE_DURATION_S = 6.0
LOSS_CASES = {  # The arguments of `measure_loss`.
    "silent loss of the leader": ("leader", True, False),
    "silent loss of an idle leader": ("leader", True, True),
    "reset of the leader": ("leader", False, False),
    "silent loss of a follower": ("follower", True, False),
    "reset of a follower": ("follower", False, False),
}
ROW_COUNT = 2  # At each site.


class Sample(NamedTuple):
    latency_ms: float  # From the time when the request was due.
    cost: Decimal
    release: Release


class Benchmark:
    def __init__(self, network: Network, router: Router) -> None:
        self._network, self._router = network, router
        self._clients: list[Client] = [network.create_client() for _ in range(CLIENT_COUNT)]
        self._total_cost = Decimal(0)

    def measure_latency(self, duration_s: float) -> str:
        term_count = count_terms(self._network)
        samples = self._run_load(duration_s, None)
        self._check_samples(samples)
        latencies_ms = [sample.latency_ms for sample in samples]
        percentiles = statistics.quantiles(latencies_ms, n=100, method="inclusive")
        return (
            f"requests={len(samples)} p50_ms={percentiles[49]:.0f} p99_ms={percentiles[98]:.0f} "
            f"elections={count_terms(self._network) - term_count}"
        )

    def measure_loss(self, role: str, is_silent: bool, is_idle: bool) -> str:
        """Destroy a replica with its disk. A silent loss closes no connection."""
        network, router = self._network, self._router
        leader, followers = network.get_leader("coordinator"), network.get_followers("coordinator")
        node = network.nodes[leader if role == "leader" else random.choice(followers)]

        def destroy_location() -> None:
            if is_silent:
                paths = {(node.host, host) for host in router.conditions}
                router.dropped_paths = paths | {path[::-1] for path in paths}
            network.reboot_node(node.name)
            network.wipe_node(node.name)

        if is_idle:  # Only the election timeout detects the loss, and the load starts meanwhile.
            time.sleep(IDLE_DURATION_S)
            destroy_location()
        samples = self._run_load(LOSS_CASE_DURATION_S, None if is_idle else destroy_location)
        router.remove_faults()
        router.start_node(node)
        wait_until(lambda: network.get_states("coordinator")[node.name] in ("leader", "follower"))
        self._check_samples(samples)
        return f"requests={len(samples)} max_ms={max(sample.latency_ms for sample in samples):.0f}"

    def _run_load(self, duration_s: float, inject_fault: Callable[[], None] | None) -> list[Sample]:
        start_s = time.monotonic()

        def time_request(index: int) -> Sample:
            due_s, statistic = start_s + index * REQUEST_INTERVAL_S, ages.create_new_count()
            time.sleep(max(due_s - time.monotonic(), 0))
            release = self._clients[index % CLIENT_COUNT].release(
                self._network.dataset, [statistic]
            )
            return Sample((time.monotonic() - due_s) * 1000, Decimal(statistic["epsilon"]), release)

        with ThreadPoolExecutor(128) as executor:
            samples = executor.map(time_request, range(round(duration_s / REQUEST_INTERVAL_S)))
            if inject_fault:
                time.sleep(FAULT_DELAY_S + random.random() * REQUEST_INTERVAL_S)
                inject_fault()
            return list(samples)

    def _check_samples(self, samples: Sequence[Sample]) -> None:
        network = self._network

        def check_release(name: str, sample: Sample) -> None:
            response = network.get_release(sample.release.id, node=name)
            counts = {count for _, count in ages.get_counts(response).values()}
            if response.body != sample.release.document or counts != {ROW_COUNT}:
                raise RuntimeError(f"{name} returns a wrong document for {sample.release.id}")

        with ThreadPoolExecutor(8) as executor:
            for name in network.urls:
                list(executor.map(partial(check_release, name), samples))
        self._total_cost += sum(sample.cost for sample in samples)
        for site, budget in ages.get_settled_budgets(network).items():
            if Decimal(budget["charged"]) != self._total_cost:
                raise RuntimeError(f"{site} charged {budget['charged']} for {self._total_cost}")


def run_cases(benchmark: Benchmark, router: Router, options: argparse.Namespace) -> None:
    print("warm-up:", benchmark.measure_latency(5), flush=True)
    for round_trip_ms in options.location_round_trips_ms * options.runs:
        router.location_round_trip_ms = round_trip_ms
        print(f"{round_trip_ms:g} ms:", benchmark.measure_latency(options.seconds), flush=True)
    for round_trip_ms in options.loss_round_trips_ms * options.runs:
        router.location_round_trip_ms = round_trip_ms
        for name, arguments in LOSS_CASES.items():
            print(f"{round_trip_ms:g} ms, {name}:", benchmark.measure_loss(*arguments), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    add = parser.add_argument
    add("--sites", type=int, default=3)
    add("--round-trip-ms", type=float, default=80, help="between the coordinator and a site")
    add("--loss-percent", type=float, default=0, help="of packets each way, on those paths")
    add("--location-round-trips-ms", type=float, nargs="*", default=[0, 2, 20], help="healthy")
    add("--loss-round-trips-ms", type=float, nargs="*", default=[2, 20], help="with a loss")
    add("--seconds", type=float, default=20, help="duration of each healthy case")
    add("--runs", type=int, default=3)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as name,
        start_emulated_network(options, Path(name)) as (network, router),
    ):
        run_cases(Benchmark(network, router), router, options)
