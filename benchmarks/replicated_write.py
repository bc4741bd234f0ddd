"""The latency and CPU time of one replicated write, with real processes, TLS and syncs.

Every group's leader proposes one entry at the same instants, as the sites do in a round. Applying
an entry does nothing. CPU time and wake-ups include the heartbeats and probes between the writes.
"""

import argparse
import asyncio
import math
import resource
import tempfile
import time
from multiprocessing.synchronize import Barrier
from pathlib import Path
from typing import NamedTuple

import uvloop
from msgspec.structs import replace

from benchmarks.report import format_line, get_percentile
from benchmarks.workers import CONTEXT, create_pool
from stickystats.cluster.provisioning.groups import create_site_directory
from stickystats.cluster.provisioning.ports import allocate_ports
from stickystats.consensus.interface import Application, Group, Peer
from stickystats.runtime.config import load_node_config
from stickystats.runtime.host import Host
from stickystats.runtime.net.certificates import create_authority
from stickystats.runtime.net.transport import Transport

REPLICA_COUNT = 3
WARMUP_S = 2.0  # A group's leadership moves to its preferred replica in this time.


class Result(NamedTuple):
    latencies_ms: dict[int, float]  # By the number of the interval. Empty on a follower.
    cpu_ms: float
    wakeup_count: int


class EmptyApplication(Application):
    def __init__(self, group: Group) -> None:
        self.apply_time_s = 0.0

    def apply(self, command: bytes) -> None:
        self.apply_time_s = time.monotonic()

    def serialize(self) -> bytes:
        return b""

    def get_deadline_ms(self) -> float:
        return math.inf

    def flush(self) -> list[tuple[Peer, bytes]]:
        return []


async def propose_entries(
    host: Host[EmptyApplication], options: argparse.Namespace, duration_s: float
) -> dict[int, float]:
    latencies_ms, end_s = {}, time.monotonic() + duration_s
    while (start_s := time.monotonic()) < end_s and host.get_state() == "leader":
        number = round(start_s * options.rate)
        host.deliver_input(host.group.propose, bytes(options.entry_bytes))
        await asyncio.sleep((number + 1) / options.rate - start_s)
        while host.application.apply_time_s < start_s and host.get_state() == "leader":
            await asyncio.sleep(1 / options.rate)
        latencies_ms[number] = 1000 * (host.application.apply_time_s - start_s)
    await asyncio.sleep(end_s - time.monotonic())
    return latencies_ms


async def measure_replica(path: Path, options: argparse.Namespace, barrier: Barrier) -> Result:
    config = replace(load_node_config(path), witness_path=path.with_name("witness"))
    host = Host(config, Transport(config), EmptyApplication)
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(host.run())
        while host.get_state() == "recovering":
            await asyncio.sleep(0.05)
        await asyncio.to_thread(barrier.wait)
        await propose_entries(host, options, WARMUP_S)
        start_cpu_s, start_usage = time.process_time(), resource.getrusage(resource.RUSAGE_SELF)
        result = Result(
            await propose_entries(host, options, options.seconds),
            1000 * (time.process_time() - start_cpu_s),
            resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw - start_usage.ru_nvcsw,
        )
        await asyncio.to_thread(barrier.wait)
        task.cancel()
    return result


def run_replica(path: Path, options: argparse.Namespace, barrier: Barrier) -> Result:
    return uvloop.run(measure_replica(path, options, barrier))


def create_groups(directory: Path, group_count: int) -> list[Path]:
    """Return the path of every replica's configuration."""
    ports = iter(allocate_ports(group_count * REPLICA_COUNT))
    authority = create_authority("coordinator").certificate
    for name in [f"site-{index}" for index in range(group_count)]:
        peers = {f"{name}-r{index}": f"127.0.0.1:{next(ports)}" for index in range(REPLICA_COUNT)}
        create_site_directory(directory / name, name, peers, {}, authority)
    return list(directory.glob("*/*/node.toml"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--groups", type=int, default=1, help="groups of three replicas")
    parser.add_argument("--rate", type=float, default=28, help="writes a second per group")
    parser.add_argument("--seconds", type=float, default=8)
    parser.add_argument("--entry-bytes", type=int, default=600)
    parser.add_argument("--directory", type=Path, help="on the disk to measure")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        paths = create_groups(Path(directory), options.groups)
        with CONTEXT.Manager() as manager, create_pool(len(paths)) as pool:
            barrier = manager.Barrier(len(paths))
            futures = [pool.submit(run_replica, path, options, barrier) for path in paths]
            results = [future.result() for future in futures]
    rounds: dict[int, list[float]] = {}
    for result in results:
        for number, latency_ms in result.latencies_ms.items():
            rounds.setdefault(number, []).append(latency_ms)
    latencies_ms = [latency_ms for values in rounds.values() for latency_ms in values]
    fields = {
        "writes": len(latencies_ms),
        "p50_ms": get_percentile(latencies_ms, 50),
        "p99_ms": get_percentile(latencies_ms, 99),
        "slowest_group_p50_ms": get_percentile(list(map(max, rounds.values())), 50),
        "cpu_ms": sum(result.cpu_ms for result in results) / len(latencies_ms),
        "wakeups": sum(result.wakeup_count for result in results) / len(latencies_ms),
    }
    print(format_line("replicated_write", fields))
