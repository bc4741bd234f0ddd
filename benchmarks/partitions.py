"""Request latency and elections during partitions, with real TCP over an emulated WAN.

    unshare --map-root-user --net python -m benchmarks.partitions --round-trip-ms 160

Each replica gets a network namespace, whose only device is a TUN interface. This process forwards
the packets between them, and delays or drops them.
"""

import argparse
import ctypes
import fcntl
import heapq
import itertools
import os
import random
import select
import socket
import struct
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from stickystats.cluster.layout import init_cluster
from stickystats.cluster.processes import spawn_node
from stickystats.cluster.status import get_cluster_status
from stickystats.privacy.amounts import parse_cost
from stickystats.query.schema import load_schema
from tests.support import ages
from tests.support.network import Network

SITE_COUNT = 2
CLIENT_HOST = "10.0.0.254"
REQUEST_INTERVAL_S = 0.1
RECONNECTION_DELAY_S = 5.0
CASES = {
    "none": "no partition",
    "site": "a site's leader and every coordinator",
    "coordinator": "the coordinator's leader and a whole site",
    "leaders": "those two leaders",
    "no_send": "from the coordinator's leader to its peers",
    "no_receive": "from those peers to the leader",
    "no_send_at_all": "from the coordinator's leader to every replica",
    "no_send_after_outage": "as no_send, just as a follower returns from a partition",
}
_CLONE_NEWNET, _TUNSETIFF, _IFF_TUN_NO_PI = 0x40000000, 0x400454CA, 0x1001  # From Linux's headers.


class Router:
    """Paths between two groups have the delay and the loss. The client's have neither."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.dropped_paths: set[tuple[str, str]] = set()  # (source, destination) replica names.
        self._options = options
        self._descriptors: dict[bytes, int] = {}  # By address, as are the names.
        self._names: dict[bytes, str] = {}

    def enter_namespace(self, name: str, host: str) -> None:
        """Move the calling thread, and so its later child processes, to a new namespace."""
        if ctypes.CDLL(None, use_errno=True).unshare(_CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), "cannot create a network namespace")
        descriptor = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(descriptor, _TUNSETIFF, struct.pack("16sH22x", b"wan", _IFF_TUN_NO_PI))
        commands = f"link set lo up\naddress add {host}/24 dev wan\nlink set wan up\n"
        subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
        address = socket.inet_aton(host)
        self._descriptors[address], self._names[address] = descriptor, name

    def forward_packets(self) -> None:
        queue: list[tuple[float, int, int, bytes]] = []
        numbers = itertools.count()
        while True:
            timeout_s = max(queue[0][0] - time.monotonic(), 0) if queue else None
            for descriptor in select.select(self._descriptors.values(), [], [], timeout_s)[0]:
                packet = os.read(descriptor, 1 << 16)
                delay_s = self._get_delay_s(packet[12:16], packet[16:20])
                if delay_s is not None:
                    output = self._descriptors[packet[16:20]]
                    heapq.heappush(
                        queue, (time.monotonic() + delay_s, next(numbers), output, packet)
                    )
            while queue and queue[0][0] <= time.monotonic():
                os.write(*heapq.heappop(queue)[2:])

    def _get_delay_s(self, source: bytes, destination: bytes) -> float | None:
        """Return `None` to drop the packet."""
        path = (self._names.get(source, ""), self._names.get(destination, ""))
        if "" in path or path in self.dropped_paths:
            return None
        groups = {name.rpartition("-")[0] for name in path}
        if "client" in path or (len(groups) == 1 and groups != {"coordinator"}):
            return 0.0
        options = self._options
        round_trip_ms = options.round_trip_ms if len(groups) > 1 else options.coordinator_ms
        is_lost = round_trip_ms and random.random() < options.loss_percent / 100
        return None if is_lost else round_trip_ms / 2000


def get_dropped_paths(network: Network, case: str) -> set[tuple[str, str]]:
    site_leader, leader = network.get_leader("site-01"), network.get_leader("coordinator")
    coordinators, site_names = network.get_names("coordinator"), network.get_names("site-01")
    first_names, second_names = {
        "none": ([], []),
        "site": ([site_leader], coordinators),
        "coordinator": ([leader], site_names),
        "leaders": ([leader], [site_leader]),
        "no_send": ([leader], coordinators),
        "no_send_after_outage": ([leader], coordinators),
        "no_receive": (coordinators, [leader]),
        "no_send_at_all": ([leader], list(network.nodes)),
    }[case]
    paths = set(itertools.product(first_names, second_names))
    return paths if case.startswith("no_") else paths | {(second, first) for first, second in paths}


def count_terms(network: Network) -> int:
    statuses = get_cluster_status(network.directory)
    return sum(status.details["term"] for status in statuses if status.state == "leader")


def measure_case(network: Network, router: Router, case: str, duration_s: float) -> str:
    """Send requests open-loop to a coordinator follower; the partition starts after about 1 s."""
    paths, term_count = get_dropped_paths(network, case), count_terms(network)
    node, other_follower = network.get_followers("coordinator")
    if case == "no_send_after_outage":
        pairs = itertools.permutations(network.nodes, 2)
        router.dropped_paths = {path for path in pairs if other_follower in path}
        time.sleep(random.uniform(1, 10))
    start_s = time.monotonic()

    def time_request(due_s: float) -> float:
        time.sleep(max(due_s - time.monotonic(), 0))
        statistics = [ages.create_new_count()]
        # Without a quorum for 3 s, a replica ends its long-polls.
        while (response := network.request_release(statistics, node=node)).status in (202, 503):
            time.sleep(REQUEST_INTERVAL_S)
        assert response.status == 200, response.body
        return time.monotonic() - due_s

    request_count = int((1 + duration_s) / REQUEST_INTERVAL_S)
    due_times_s = [start_s + index * REQUEST_INTERVAL_S for index in range(request_count)]
    with ThreadPoolExecutor(64) as executor:
        results = executor.map(time_request, due_times_s)
        time.sleep(1 + random.random() * REQUEST_INTERVAL_S)
        router.dropped_paths, cut_time_s = paths, time.time()
        time.sleep(duration_s)
        router.dropped_paths = set()
        latencies_s = list(results)
    time.sleep(RECONNECTION_DELAY_S)
    return (
        f"{case} min_ms={min(latencies_s) * 1000:.0f} max_ms={max(latencies_s) * 1000:.0f} "
        f"elections={count_terms(network) - term_count} cut_time_s={cut_time_s:.3f}"
    )


def run_cases(options: argparse.Namespace, directory: Path) -> None:
    schema_path, cluster_directory = ages.write_schema(directory), directory / "cluster"
    hosts = [f"10.0.0.{index + 1}" for index in range(3 * (SITE_COUNT + 1))]
    budget = parse_cost(ages.BUDGET)
    init_cluster(cluster_directory, SITE_COUNT, schema_path, budget, base_port=7000, hosts=hosts)
    router = Router(options)
    network = Network(cluster_directory, SITE_COUNT, load_schema(schema_path).dataset)
    with closing(network):
        for node in network.nodes.values():
            router.enter_namespace(node.name, node.host)
            spawn_node(node)
        router.enter_namespace("client", CLIENT_HOST)
        threading.Thread(target=router.forward_packets, daemon=True).start()
        for site in network.sites:
            ages.publish_rows(network, site, "s1", 10)
        measure_case(network, router, "none", 1)
        for case in options.cases * options.runs:
            print(measure_case(network, router, case, options.seconds), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    add = parser.add_argument
    add("--round-trip-ms", type=float, default=160, help="between the coordinator and a site")
    add("--coordinator-ms", type=float, default=0, help="round trip between coordinator replicas")
    add("--loss-percent", type=float, default=0, help="each way, on paths with a delay")
    add("--cases", nargs="+", choices=CASES, default=list(CASES), help=str(CASES))
    add("--seconds", type=float, default=5, help="duration of each partition")
    add("--runs", type=int, default=3)
    add("--directory", type=Path, help="keep the cluster and its logs in this directory")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = options.directory or Path(name)
        directory.mkdir(parents=True, exist_ok=True)
        run_cases(options, directory)


if __name__ == "__main__":
    main()
