"""Measures one coordinator's HTTP API: repeats, long-polls, the client and the command.

Run from the repository's root: python -m benchmarks.api
"""

import argparse
import asyncio
import json
import os
import resource
import tempfile
import time
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import uvloop

from tests.support.api import build_count, check_pending
from tests.support.network import run_command, start_network

CONNECTION_COUNT = 128
SAVED_RELEASE_COUNT = 100


def encode_request(network, method, path, statistics=None):
    fields = {"dataset": network.dataset, "statistics": statistics}
    body = json.dumps(fields) if statistics else ""
    return (
        f"{method} {path} HTTP/1.1\r\nHost: coordinator\r\n"
        f"Authorization: Bearer {network.token}\r\nContent-Length: {len(body)}\r\n\r\n{body}"
    ).encode()


async def open_connections(network, node, count):
    url = urlsplit(network.urls[node])
    return [await asyncio.open_connection(url.hostname, url.port) for _ in range(count)]


async def exchange_request(connection, request):
    reader, writer = connection
    writer.write(request)
    head = await reader.readuntil(b"\r\n\r\n")
    return await reader.readexactly(int(head.partition(b"Content-Length: ")[2].split(b"\r")[0]))


def get_cpu_s(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def get_resident_mb(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * resource.getpagesize() / 1e6


async def measure_repeats(network, node, saved, rate_per_s, duration_s):
    """Open loop, with Zipf popularity. Latency counts from the time at which a request was due."""
    random = np.random.default_rng()
    count = int(rate_per_s * duration_s)
    connections = await open_connections(network, node, CONNECTION_COUNT)
    indexes = (random.zipf(1.3, count) % len(saved)).tolist()
    offsets_s = np.cumsum(random.exponential(1 / rate_per_s, count)).tolist()
    schedule, latencies_ms = zip(offsets_s, indexes, strict=True), []
    pid = network.get_pid(node)
    start_s, start_cpu_s = time.monotonic(), get_cpu_s(pid)

    async def send_requests(connection):
        for offset_s, index in schedule:
            if (delay_s := start_s + offset_s - time.monotonic()) > 0:
                await asyncio.sleep(delay_s + 0.001)  # The loop's timers round to 1 ms.
            request, expected = saved[index]
            assert await exchange_request(connection, request) == expected
            latencies_ms.append((time.monotonic() - start_s - offset_s) * 1000)
        connection[1].close()

    await asyncio.gather(*map(send_requests, connections))
    p50_ms, p99_ms = np.percentile(latencies_ms, [50, 99])
    print(
        f"repeats at {node}, {rate_per_s}/s offered: {count / (time.monotonic() - start_s):.0f}/s, "
        f"p50 {p50_ms:.1f} ms, p99 {p99_ms:.1f} ms, "
        f"{(get_cpu_s(pid) - start_cpu_s) / count * 1e6:.0f} us of CPU each"
    )


async def measure_long_polls(network, node, poll_count):
    site_nodes, pid = network.get_names(network.sites[0]), network.get_pid(node)
    network.pause_node(*site_nodes)
    release_id = check_pending(network.request_release([build_count(1, "0.5")], wait_s=0))["id"]
    request = encode_request(network, "GET", f"/v1/releases/{release_id}?wait=300")
    start_mb = get_resident_mb(pid)
    connections = await open_connections(network, node, poll_count)
    polls = [asyncio.create_task(exchange_request(item, request)) for item in connections]
    await asyncio.sleep(2)
    start_cpu_s = get_cpu_s(pid)
    await asyncio.sleep(5)
    cpu_percent, added_mb = (get_cpu_s(pid) - start_cpu_s) * 20, get_resident_mb(pid) - start_mb
    network.resume_node(*site_nodes)
    start_s = time.monotonic()
    documents = set(await asyncio.gather(*polls))
    elapsed_s = time.monotonic() - start_s
    assert documents == {network.get_release(release_id).body}
    print(
        f"{poll_count} long-polls: {cpu_percent:.1f}% of a core, +{added_mb:.0f} MB, "
        f"all answered {elapsed_s:.2f} s after the site resumed"
    )
    for _, writer in connections:
        writer.close()


def print_median_duration(description, function, count):
    durations_ms = []
    for _ in range(count):
        start_s = time.perf_counter()
        function()
        durations_ms.append((time.perf_counter() - start_s) * 1000)
    print(f"{description}: median {np.median(durations_ms):.1f} ms")


def measure_clients(network):
    client = network.create_client()
    pinned = client.pin_snapshot(network.dataset)
    print_median_duration("client, repeat", lambda: client.count("patients", rho=1), 200)
    print_median_duration("client, pinned repeat", lambda: pinned.count("patients", rho=1), 200)
    options = ["patients", "--rho", "1", "--config", network.client_config_path]
    print_median_duration("command, count", lambda: run_command("count", *options), 7)
    for column, edges in (("age", range(101)), ("zip3", range(0, 1000, 5))):
        options += ["--by", f"{column}={','.join(map(str, edges))}"]
    print_median_duration("command, 20,000 cells", lambda: run_command("histogram", *options), 5)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=4)
    parser.add_argument("--rates", type=int, nargs="+", default=[5000, 20_000])
    parser.add_argument("--duration", type=float, default=3.0, help="seconds per rate")
    parser.add_argument("--long-polls", type=int, default=3000)
    options = parser.parse_args()
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(hard_limit, 65_536), hard_limit))
    with (
        tempfile.TemporaryDirectory() as directory,
        start_network(directory, options.sites, "rho=100", replica_count=1) as network,
    ):
        network.publish_all()
        leader, follower = (
            network.get_leader("coordinator"),
            network.get_followers("coordinator")[0],
        )
        print(
            f"resident memory before any request: {get_resident_mb(network.get_pid(leader)):.0f} MB"
        )
        saved = []
        for age in range(SAVED_RELEASE_COUNT):
            request = encode_request(network, "POST", "/v1/releases", [build_count(age)])
            saved.append((request, network.request_release([build_count(age)]).body))
        for node in (leader, follower):
            for rate_per_s in options.rates:
                uvloop.run(measure_repeats(network, node, saved, rate_per_s, options.duration))
        uvloop.run(measure_long_polls(network, follower, options.long_polls))
        measure_clients(network)


if __name__ == "__main__":
    main()
