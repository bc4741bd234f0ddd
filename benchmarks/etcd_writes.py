"""Open-loop writes to an etcd cluster, to compare what the same faults do to a peer system.

    python -m benchmarks etcd_writes --seconds 300 --output writes.csv HOST:2379 HOST:2379 HOST:2379

Like the Python client, this one avoids a slow member. A write goes to the member that last answered
first, and to one more after each --hedge-ms without an answer. Latency is counted from when a write
was due. Afterwards, every acknowledged write is read back.
"""

import argparse
import asyncio
import csv
import math
import random
import secrets
import time
from base64 import b64decode, b64encode
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import aiohttp

from benchmarks.report import get_percentile

ERROR_DELAY_S = 0.02
ATTEMPT_TIMEOUT_S = 0.75
CALL_TIMEOUT_S = 20.0
VALUE_SIZE_BYTES = 1024
PAGE_KEY_COUNT = 100  # Hedges of one large read would compete for the link.


class Sample(NamedTuple):
    due_unix_s: float
    latency_ms: float  # Infinite after `CALL_TIMEOUT_S`.


class EtcdClient:
    def __init__(self, session: aiohttp.ClientSession, endpoints: list[str], hedge_s: float):
        self._session = session
        self._endpoints = endpoints
        self._hedge_s = hedge_s
        self._preferred_index = 0

    async def call_cluster(self, method: str, **fields: bytes) -> dict | None:
        """Return the first successful response, or `None` after `CALL_TIMEOUT_S`."""
        body = {name: b64encode(value).decode() for name, value in fields.items()}
        tasks: list[asyncio.Task] = []
        first_index, member_count = self._preferred_index, len(self._endpoints)
        try:
            for offset in range(member_count):
                index = (first_index + offset) % member_count
                tasks.append(asyncio.create_task(self._call_member(index, method, body)))
                timeout_s = self._hedge_s if len(tasks) < member_count else CALL_TIMEOUT_S
                done, _ = await asyncio.wait(
                    tasks, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED
                )
                if done:
                    self._preferred_index, response = done.pop().result()
                    return response
            return None
        finally:
            for task in tasks:
                task.cancel()

    async def _call_member(self, index: int, method: str, body: dict[str, str]) -> tuple[int, dict]:
        """Repeat the call until it succeeds: a member may have forwarded it to a dead leader."""
        url = f"http://{self._endpoints[index]}/v3/kv/{method}"
        while True:
            with suppress(aiohttp.ClientError, TimeoutError):
                async with (
                    asyncio.timeout(ATTEMPT_TIMEOUT_S),
                    self._session.post(url, json=body, raise_for_status=True) as response,
                ):
                    return index, await response.json()
            await asyncio.sleep(ERROR_DELAY_S)


async def check_values(client: EtcdClient, values: dict[bytes, bytes]) -> None:
    keys = sorted(values)
    for start in range(0, len(keys), PAGE_KEY_COUNT):
        page = keys[start : start + PAGE_KEY_COUNT]
        response = await client.call_cluster("range", key=page[0], range_end=page[-1] + b"\0")
        if response is None:
            raise SystemExit(f"no member answered a read within {CALL_TIMEOUT_S} s")
        stored = {b64decode(it["key"]): b64decode(it["value"]) for it in response.get("kvs", [])}
        if lost_keys := [key for key in page if stored.get(key) != values[key]]:
            raise SystemExit(f"{len(lost_keys)} acknowledged writes were lost: {lost_keys[0]!r}")


def report_samples(samples: list[Sample], path: Path) -> None:
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([Sample._fields, *samples])
    latencies_ms = [sample.latency_ms for sample in samples]
    print(
        f"writes={len(samples)} timeouts={latencies_ms.count(math.inf)} "
        f"p50_ms={get_percentile(latencies_ms, 50):.1f} "
        f"p99_ms={get_percentile(latencies_ms, 99):.1f} max_ms={max(latencies_ms):.1f}"
    )


async def run_writes(options: argparse.Namespace) -> None:
    prefix, values = secrets.token_hex(8).encode(), {}

    async def time_write(index: int, due_s: float) -> Sample:
        due_unix_s = round(time.time() - time.monotonic() + due_s, 3)
        key, value = b"%s/%d" % (prefix, index), random.randbytes(VALUE_SIZE_BYTES)
        if await client.call_cluster("put", key=key, value=value) is None:
            return Sample(due_unix_s, math.inf)
        values[key] = value
        return Sample(due_unix_s, round((time.monotonic() - due_s) * 1000, 2))

    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        client = EtcdClient(session, options.endpoints, options.hedge_ms / 1000)
        start_s = due_s = time.monotonic()
        async with asyncio.TaskGroup() as group:
            tasks = []
            while due_s < start_s + options.seconds:
                await asyncio.sleep(due_s - time.monotonic())
                tasks.append(group.create_task(time_write(len(tasks), due_s)))
                due_s += random.expovariate(options.rate)
        report_samples([task.result() for task in tasks], options.output)
        await check_values(client, values)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("endpoints", nargs="+", metavar="HOST:PORT", help="client addresses")
    parser.add_argument("--rate", type=float, default=14, help="writes per second")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--hedge-ms", type=float, default=150, help="above a healthy write's time")
    parser.add_argument("--output", type=Path, required=True, help="CSV file, one row per write")
    asyncio.run(run_writes(parser.parse_args()))
