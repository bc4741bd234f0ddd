"""Prints what this machine's replicas use per release, while a load runs from elsewhere.

    python -m benchmarks monitor CLUSTER --seconds 10 --count 30

Each line covers one interval. CPU time includes what idle replicas use. The network bytes are the
whole interface's. A site's figures are the mean over this machine's replicas.
"""

import argparse
import time
from collections import Counter
from pathlib import Path

from benchmarks.deployment import Deployment
from benchmarks.report import format_line
from benchmarks.usage import read_cpu_seconds, read_memory_mb
from stickystats.cluster.monitoring.status import list_nodes
from stickystats.cluster.node import get_node_pid


def read_network_bytes(interface: str) -> Counter[str]:
    directory = Path("/sys/class/net", interface, "statistics")
    return Counter({key: int((directory / f"{key}_bytes").read_text()) for key in ("rx", "tx")})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a copy of the cluster directory")
    parser.add_argument("--seconds", type=float, default=10, help="duration of an interval")
    parser.add_argument("--count", type=int, default=6, help="number of intervals")
    parser.add_argument("--interface", default="lo", help="the network interface to count")
    options = parser.parse_args()

    deployment = Deployment("", options.directory / "client.toml", is_local=False)
    # Every coordinator counts as a leader, so that "leader_loop" is the local event loop's time.
    nodes = [
        {"group": node.config.group, "pid": pid, "state": "leader"}
        for node in list_nodes(options.directory)
        if (pid := get_node_pid(node.config_path))
    ]
    site_count = max(sum(node["group"] != "coordinator" for node in nodes), 1)

    def read_counters() -> tuple[float, int, Counter[str], Counter[str]]:
        release_count = deployment.read_coordinator_metrics()["catalogue_entries"]
        network_bytes = read_network_bytes(options.interface)
        return time.time(), int(release_count), read_cpu_seconds(nodes), network_bytes

    previous = read_counters()
    for _ in range(options.count):
        time.sleep(options.seconds)
        current = read_counters()
        release_count = current[1] - previous[1]
        fields = {"rate_per_s": release_count / (current[0] - previous[0])}
        divisor = max(release_count, 1)
        for role, seconds in (current[2] - previous[2]).items():
            name, count = role.removeprefix("leader_"), site_count if role == "site" else 1
            fields[f"{name}_cpu_ms"] = 1000 * seconds / divisor / count
        for direction, size_bytes in (current[3] - previous[3]).items():
            fields[f"{direction}_kb"] = size_bytes / 1000 / divisor
        fields["memory_mb"] = sum(read_memory_mb(node["pid"]) for node in nodes) / site_count
        print(format_line(time.strftime("%H:%M:%S"), fields), flush=True)
        previous = current
