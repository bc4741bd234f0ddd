"""Request latency and elections during network faults, with real TCP over an emulated WAN.

    unshare --map-root-user --net python -m benchmarks partitions --round-trip-ms 80

Each of six emulated machines is a network namespace, whose only device is a TUN interface. Three
hold a coordinator replica, and three hold one replica of every site. This process forwards the
packets between them, and delays or drops them.
"""

import argparse
import ctypes
import fcntl
import heapq
import itertools
import os
import random
import secrets
import select
import shutil
import socket
import statistics
import struct
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from benchmarks.report import get_percentile
from stickystats.cluster.monitoring.status import Node, get_cluster_status
from stickystats.cluster.processes import signal_node, spawn_node
from stickystats.cluster.provisioning.layout import init_cluster
from stickystats.privacy.amounts import parse_cost
from stickystats.query.schema.model import load_schema
from tests.faults.machines import create_private_directory
from tests.support import ages
from tests.support.network import Network

COORDINATOR_HOSTS = ["10.0.0.1", "10.0.0.2", "10.0.0.3"]
SITE_HOSTS = ["10.0.0.11", "10.0.0.12", "10.0.0.13"]
CLIENT_HOST = "10.0.0.254"
REQUEST_INTERVAL_S = 1 / 14
RECOVERY_DELAY_S = 6.0
MAX_QUEUE_S = 0.5
LARGE_COLUMN = '[columns.day]\ntype = "integer"\nmin = 0\nmax = 365\n'
LARGE_AXES = [
    {"column": "age", "edges": list(range(99))},
    {"column": "day", "edges": list(range(199))},
]
CASES = {
    "none": "no fault",
    "delay": "the leader's machine sends late: by 200 ms at a site, 100 ms at the coordinator",
    "loss": "the leader's machine loses 10% of the packets that it sends",
    "thin": "the leader's machine has a link of 5 Mbit/s",
    "cut": "the leader's machine is cut off",
    "kill": "the replicas on the leader's machine are killed, and start again afterwards",
    "pause": "the leader's machine is paused",
    "throttle": "the leader's machine is paused for 140 ms of every 150",
    "no_send": "the leader's machine cannot send to its peers",
    "wan_cut": "the leader's machine is cut off from the other role's machines",
    "leaders_cut": "the machines of the two leaders are cut off from each other",
}
_CLONE_NEWNET, _TUNSETIFF, _IFF_TUN_NO_PI = 0x40000000, 0x400454CA, 0x1001  # From Linux's headers.


@dataclass
class Conditions:
    """Of one machine. The delay and the loss apply to what it sends."""

    delay_s: float = 0
    loss_rate: float = 0
    bytes_per_s: float = float("inf")


class Router:
    """Paths between a site's machine and a coordinator's have the WAN's delay and loss."""

    def __init__(self, options: argparse.Namespace) -> None:
        self._options = options
        self._descriptors: dict[str, int] = {}  # By host.
        self._executors: dict[str, ThreadPoolExecutor] = {}  # One thread in each host's namespace.
        self._drain_times_s: dict[tuple[str, str], float] = {}  # By host and direction.
        self.location_round_trip_ms = 0.0  # Between two of the coordinator's machines.
        self.remove_faults()

    def remove_faults(self) -> None:
        self.dropped_paths: set[tuple[str, str]] = set()  # (source, destination) hosts.
        hosts = [*COORDINATOR_HOSTS, *SITE_HOSTS, CLIENT_HOST]
        self.conditions = {host: Conditions() for host in hosts}

    def enter_namespace(self, host: str) -> None:
        """Move the calling thread, and so its later child processes, to a new namespace."""
        if ctypes.CDLL(None, use_errno=True).unshare(_CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), "cannot create a network namespace")
        descriptor = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(descriptor, _TUNSETIFF, struct.pack("16sH22x", b"wan", _IFF_TUN_NO_PI))
        commands = f"link set lo up\naddress add {host}/24 dev wan\nlink set wan up\n"
        subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
        self._descriptors[host] = descriptor

    def start_node(self, node: Node) -> None:
        """Start the replica in its machine's namespace."""
        self.run_on_host(node.host, partial(spawn_node, node))

    def run_on_host(self, host: str, function: Callable[[], object]) -> None:
        if host not in self._executors:
            self._executors[host] = ThreadPoolExecutor(1)
            self._executors[host].submit(self.enter_namespace, host).result()
        self._executors[host].submit(function).result()

    def forward_packets(self) -> None:
        queue: list[tuple[float, int, int, bytes]] = []
        numbers = itertools.count()
        while True:
            timeout_s = max(queue[0][0] - time.monotonic(), 0) if queue else None
            for descriptor in select.select(self._descriptors.values(), [], [], timeout_s)[0]:
                packet = os.read(descriptor, 1 << 16)
                source, destination = map(socket.inet_ntoa, (packet[12:16], packet[16:20]))
                delay_s = self._get_delay_s(source, destination, len(packet))
                if delay_s is not None:
                    output = self._descriptors[destination]
                    heapq.heappush(
                        queue, (time.monotonic() + delay_s, next(numbers), output, packet)
                    )
            while queue and queue[0][0] <= time.monotonic():
                os.write(*heapq.heappop(queue)[2:])

    def _get_delay_s(self, source: str, destination: str, size_bytes: int) -> float | None:
        """Return `None` to drop the packet."""
        path = (source, destination)
        if path in self.dropped_paths or not self._descriptors.keys() >= set(path):
            return None
        delay_s, loss_rate = self.conditions[source].delay_s, self.conditions[source].loss_rate
        if CLIENT_HOST not in path and (source in SITE_HOSTS) != (destination in SITE_HOSTS):
            delay_s += self._options.round_trip_ms / 2000
            loss_rate += self._options.loss_percent / 100
        if source in COORDINATOR_HOSTS and destination in COORDINATOR_HOSTS:
            delay_s += self.location_round_trip_ms / 2000
        now_s = time.monotonic()
        for link in zip(path, ("out", "in"), strict=True):
            queue_s = max(self._drain_times_s.get(link, 0) - now_s, 0)
            if queue_s > MAX_QUEUE_S:
                return None
            queue_s += size_bytes / self.conditions[link[0]].bytes_per_s
            self._drain_times_s[link] = now_s + queue_s
            delay_s += queue_s
        return None if random.random() < loss_rate else delay_s


def inject_fault(network: Network, router: Router, case: str, host: str, duration_s: float) -> None:
    is_site = host in SITE_HOSTS
    names = [node.name for node in network.nodes.values() if node.host == host]
    other_leader = network.nodes[network.get_leader("coordinator" if is_site else "site-01")]
    cut_hosts = {
        "cut": list(router.conditions),
        "wan_cut": COORDINATOR_HOSTS if is_site else SITE_HOSTS,
        "no_send": SITE_HOSTS if is_site else COORDINATOR_HOSTS,
        "leaders_cut": [other_leader.host],
    }.get(case, [])
    paths = {(host, other) for other in cut_hosts}
    router.dropped_paths = paths if case == "no_send" else paths | {path[::-1] for path in paths}
    router.conditions[host] = {
        "delay": Conditions(delay_s=0.2 if is_site else 0.1),
        "loss": Conditions(loss_rate=0.1),
        "thin": Conditions(bytes_per_s=5e6 / 8),
    }.get(case, Conditions())
    end_s = time.monotonic() + duration_s
    killed_names = names if case == "kill" else []
    network.kill_node(*killed_names)
    while case in ("pause", "throttle") and time.monotonic() < end_s:
        for number, delay_s in (
            (SIGSTOP, duration_s if case == "pause" else 0.14),
            (SIGCONT, 0.01),
        ):
            for name in names:
                signal_node(network.nodes[name], number)
            time.sleep(delay_s)
    time.sleep(max(end_s - time.monotonic(), 0))
    router.remove_faults()
    for name in killed_names:
        router.start_node(network.nodes[name])


def count_terms(network: Network) -> int:
    statuses = get_cluster_status(network.directory)
    return sum(status.details["term"] for status in statuses if status.state == "leader")


def measure_case(
    network: Network,
    router: Router,
    case: str,
    options: argparse.Namespace,
    private_directories: dict[str, Path],
) -> str:
    """Send requests open-loop to a healthy coordinator follower; the fault starts after 1 s.

    If the faulty replica is in `private_directories`, it gets its site's only export there.
    """
    group, term_count = options.group, count_terms(network)
    target = network.get_followers(group)[1] if options.follower else network.get_leader(group)
    node = network.get_followers("coordinator")[0]
    if target in private_directories:
        source = shutil.copy(network.sources["site-02"], private_directories[target])
        network.publish(group, secrets.token_hex(4), Path(source))
    start_s = time.monotonic()

    def time_request(index: int) -> tuple[float, bool, float]:
        due_s = start_s + index * REQUEST_INTERVAL_S
        time.sleep(max(due_s - time.monotonic(), 0))
        statistic = ages.create_new_count()
        if is_large := index % options.large_interval == options.large_interval - 1:
            epsilon = f"{random.uniform(0.01, 0.02):.9f}"
            statistic = {"kind": "histogram", "by": LARGE_AXES, "epsilon": epsilon}
        # Without a quorum for 3 s, a replica ends its long-polls.
        while (response := network.request_release([statistic], node=node)).status in (202, 503):
            time.sleep(REQUEST_INTERVAL_S)
        assert response.status == 200, response.body
        assert is_large or {count for _, count in ages.get_counts(response).values()} == {2}
        return due_s - start_s, is_large, (time.monotonic() - due_s) * 1000

    with ThreadPoolExecutor(64) as executor:
        results = executor.map(time_request, range(int((1 + options.seconds) / REQUEST_INTERVAL_S)))
        time.sleep(1 + random.random() * REQUEST_INTERVAL_S)
        inject_fault(network, router, case, network.nodes[target].host, options.seconds)
        samples = list(results)
    time.sleep(0 if case == "none" else RECOVERY_DELAY_S)
    light = [(due_s, latency_ms) for due_s, is_large, latency_ms in samples if not is_large]
    late_ms = [latency_ms for due_s, latency_ms in light if due_s > 3]
    p99_ms = get_percentile([latency_ms for *_, latency_ms in samples], 99)
    return (
        f"{group} {case}: p99_ms={p99_ms:.0f} "
        f"max_ms={max(latency_ms for _, latency_ms in light):.0f}, "
        f"after 2 s p50_ms={statistics.median(late_ms):.0f} max_ms={max(late_ms):.0f}, "
        f"elections={count_terms(network) - term_count}, "
        f"large_ms={[round(latency_ms) for _, is_large, latency_ms in samples if is_large]}"
    )


@contextmanager
def start_emulated_network(
    options: argparse.Namespace, directory: Path
) -> Iterator[tuple[Network, Router]]:
    """The calling thread stays in the client's namespace."""
    schema_path, source_path = directory / "schema.toml", directory / "rows.csv"
    schema_path.write_text(ages.SCHEMA_TEXT + LARGE_COLUMN)
    source_path.write_text("id,age,day\n1,30,7\n2,40,9\n")
    cluster_directory, hosts = directory / "cluster", COORDINATOR_HOSTS + SITE_HOSTS * options.sites
    budget = parse_cost(ages.BUDGET)
    init_cluster(cluster_directory, options.sites, schema_path, budget, base_port=7000, hosts=hosts)
    router = Router(options)
    network = Network(cluster_directory, options.sites, load_schema(schema_path).dataset)
    with closing(network):
        for node in network.nodes.values():
            router.start_node(node)
        router.enter_namespace(CLIENT_HOST)
        threading.Thread(target=router.forward_packets, daemon=True).start()
        network.publish_all(source=source_path)
        yield network, router


def run_cases(options: argparse.Namespace, directory: Path) -> None:
    with ExitStack() as cleanup:
        names = [f"site-01-r{number}" for number in (1, 2, 3) if options.single_export]
        private_directories = {
            name: cleanup.enter_context(create_private_directory(directory / name, name))
            for name in names
        }
        network, router = cleanup.enter_context(start_emulated_network(options, directory))
        print("warm-up:", measure_case(network, router, "none", options, {}), flush=True)
        for case in options.cases * options.runs:
            print(measure_case(network, router, case, options, private_directories), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    add = parser.add_argument
    add("--sites", type=int, default=6)
    add("--round-trip-ms", type=float, default=80, help="between the coordinator and a site")
    add("--loss-percent", type=float, default=0, help="each way, on those paths")
    add(
        "--cases", nargs="+", choices=CASES, default=list(CASES), help=str(CASES).replace("%", "%%")
    )
    add("--group", choices=["site-01", "coordinator"], default="site-01", help="has the fault")
    add("--follower", action="store_true", help="apply the fault to a follower's machine")
    add("--single-export", action="store_true", help="only that machine has site-01's export")
    add("--large-interval", type=int, default=40, help="one request in this many has 20,000 cells")
    add("--seconds", type=float, default=5, help="duration of each partition")
    add("--runs", type=int, default=3)
    add("--directory", type=Path, help="keep the cluster and its logs in this directory")
    options = parser.parse_args()
    if options.single_export and (options.group != "site-01" or options.sites < 2):
        parser.error("--single-export requires --group site-01 and at least 2 --sites")
    with tempfile.TemporaryDirectory() as name:
        directory = options.directory or Path(name)
        directory.mkdir(parents=True, exist_ok=True)
        run_cases(options, directory)
