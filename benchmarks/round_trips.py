"""Emulates round trips between the sites and the coordinator of a local network, with TCP proxies.

A proxy only delays bytes. It has no packet loss and no congestion window; see `partitions`.
"""

import asyncio
import socket
import time
import tomllib
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import uvloop

from benchmarks.workers import CONTEXT
from stickystats.runtime.config import format_address, parse_address

_TIMER_RESOLUTION_S = 0.001


class _DelayQueue:
    def __init__(self, delay_s: float) -> None:
        self._delay_s = delay_s
        self._loop = asyncio.get_running_loop()
        self._actions: deque[tuple[float, Callable[[], object]]] = deque()

    def add_action(self, action: Callable[[], object]) -> None:
        self._actions.append((time.monotonic() + self._delay_s, action))
        if len(self._actions) == 1:
            self._run_due_actions()

    def _run_due_actions(self) -> None:
        while self._actions and (wait_s := self._actions[0][0] - time.monotonic()) <= 0:
            self._actions.popleft()[1]()
        if self._actions:
            self._loop.call_later(max(wait_s, _TIMER_RESOLUTION_S), self._run_due_actions)


async def _copy_stream(
    queue: _DelayQueue, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    def write_data(data: bytes) -> None:
        if not writer.is_closing():
            writer.write(data)

    try:
        while data := await reader.read(1 << 20):
            queue.add_action(partial(write_data, data))
    finally:
        queue.add_action(writer.close)


async def _serve_listeners(listeners: dict[str, socket.socket], round_trip_ms: float) -> None:
    queue = _DelayQueue(round_trip_ms / 2000)

    async def forward_connection(
        address: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        try:
            target_reader, target_writer = await asyncio.open_connection(*parse_address(address))
        except OSError:
            return writer.close()
        pairs = ((reader, target_writer), (target_reader, writer))
        await asyncio.gather(
            *(_copy_stream(queue, *pair) for pair in pairs), return_exceptions=True
        )

    servers = [
        await asyncio.start_server(partial(forward_connection, address), sock=listener)
        for address, listener in listeners.items()
    ]
    await asyncio.gather(*(server.serve_forever() for server in servers))


def _run_proxy(listeners: dict[str, socket.socket], round_trip_ms: float) -> None:
    uvloop.run(_serve_listeners(listeners, round_trip_ms))


def add_round_trips(
    cluster_directory: Path, round_trips_ms: Sequence[float], cleanup: ExitStack
) -> None:
    """Give the sites `round_trips_ms` in rotation, until `cleanup`. Call before they start."""
    sites = sorted(cluster_directory.glob("site-*/"))
    for index, round_trip_ms in enumerate(round_trips_ms):
        listeners: dict[str, socket.socket] = {}  # By the coordinator replica's address.
        for site in sites[index :: len(round_trips_ms)]:
            for path in site.glob("*/node.toml"):
                cleanup.callback(path.write_text, text := path.read_text())
                for address in tomllib.loads(text)["coordinators"].values():
                    if address not in listeners:
                        listener = socket.create_server(("127.0.0.1", 0))
                        listeners[address] = cleanup.enter_context(listener)
                    proxy_address = format_address(*listeners[address].getsockname())
                    text = text.replace(f'"{address}"', f'"{proxy_address}"')
                path.write_text(text)
        process = CONTEXT.Process(target=_run_proxy, args=(listeners, round_trip_ms))
        process.start()
        cleanup.callback(process.kill)
