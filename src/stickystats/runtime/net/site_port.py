"""The port that sites dial. A small network is served in this process, a large one by relays."""

import asyncio
import logging
import os
import socket
import subprocess
import sys
from collections.abc import Callable
from contextlib import ExitStack
from typing import Any

import msgspec

from stickystats.runtime.config import NodeConfig
from stickystats.runtime.memory import retain_freed_memory
from stickystats.runtime.net import relay
from stickystats.runtime.net.connection import (
    Connection,
    Identity,
    create_tls_context,
)
from stickystats.runtime.net.relay import Channel, Kind
from stickystats.runtime.net.tls import create_tls_server

SITES_PER_RELAY = 64
CORES_PER_RELAY = 2
RESTART_DELAY_S = 0.25

logger = logging.getLogger(__name__)


class SitePort:
    def __init__(self, config: NodeConfig, create_connection: Callable[[], Connection]) -> None:
        self._config = config
        self._create_connection = create_connection
        self._context = create_tls_context(
            config.certificate_file, config.key_file, None, is_server=True
        )
        self._authorities: dict[bytes, None] = {}
        self._relay_count = 0
        self._relays: set[_RelayProcess] = set()
        self._has_changed = asyncio.Event()
        self._server: asyncio.Server | None = None
        self._listener: socket.socket | None = None

    def trust_authority(self, authority: bytes) -> None:
        """Let its leaves finish the handshake. Raises `ValueError` or `ssl.SSLError`."""
        if authority not in self._authorities:
            self._context.load_verify_locations(cadata=authority.decode())
            self._authorities[authority] = None
            self._has_changed.set()
            for process in self._relays:
                process.channel.send_event(Kind.TRUST, payload=authority)

    def set_site_count(self, site_count: int) -> None:
        max_relay_count = max(len(os.sched_getaffinity(0)) // CORES_PER_RELAY, 1)
        relay_count = min(site_count // SITES_PER_RELAY, max_relay_count)
        if relay_count > self._relay_count:
            self._relay_count = relay_count
            self._has_changed.set()

    async def bind(self, listener: socket.socket) -> None:
        self._listener = listener
        self._server = await create_tls_server(
            self._create_connection, listener.dup(), self._context
        )

    async def serve(self) -> None:
        """Accept connections until cancelled. Open connections stay where they were accepted."""
        assert self._server is not None
        started_count = 0
        async with asyncio.TaskGroup() as tasks:
            while True:
                # With no authority every handshake would fail, and sites would back off for longer.
                await self._has_changed.wait()
                self._has_changed.clear()
                if not self._relay_count:
                    await self._server.start_serving()
                    continue
                self._server.close()
                retain_freed_memory()
                for _ in range(started_count, self._relay_count):
                    tasks.create_task(self._maintain_relay())
                started_count = self._relay_count

    def close(self) -> None:
        for process in self._relays:
            process.stop()
        for resource in (self._server, self._listener):
            if resource is not None:
                resource.close()

    async def _maintain_relay(self) -> None:
        assert self._listener is not None
        while True:
            process = _RelayProcess(self._create_connection)
            try:
                await process.start(self._config, self._listener)
                self._relays.add(process)
                for authority in self._authorities:
                    process.channel.send_event(Kind.TRUST, payload=authority)
                process.channel.send_event(Kind.LISTEN)
                process.channel.close_if_silent()
                await process.channel.closed.wait()
                logger.warning("a relay process exited or hung; starting another")
            except OSError as error:
                logger.error("a relay process failed to start", extra={"reason": error})
            finally:
                self._relays.discard(process)
                process.stop()
            await asyncio.sleep(RESTART_DELAY_S)


class _RelayProcess:
    """The parent's end of one relay."""

    def __init__(self, create_connection: Callable[[], Connection]) -> None:
        self.channel = Channel(self._receive_event)
        self.connections: dict[int, Connection] = {}
        self._create_connection = create_connection
        self._process: subprocess.Popen[bytes] | None = None

    async def start(self, config: NodeConfig, listener: socket.socket) -> None:
        parent_socket, child_socket = socket.socketpair()
        arguments = (listener.fileno(), config.certificate_file, config.key_file)
        with child_socket, ExitStack() as on_failure:
            on_failure.enter_context(parent_socket)
            await self.channel.connect(parent_socket)
            on_failure.callback(self.channel.close, "the relay failed to start")
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", relay.__name__, *map(str, arguments)],
                stdin=child_socket.fileno(),
                stdout=subprocess.DEVNULL,
                pass_fds=[listener.fileno()],
                start_new_session=True,  # For a CPU share of its own; see journal/scheduling.md.
            )
            on_failure.pop_all()

    def stop(self) -> None:
        if self._process is not None:
            self._process.kill()
            self._process.wait()
            self.channel.close("the relay was stopped")
        for connection in list(self.connections.values()):
            connection.close("its relay process exited")

    def _receive_event(self, kind: Kind, number: int, payload: memoryview) -> None:
        if kind == Kind.OPEN:
            identity, certificate = msgspec.json.decode(payload, type=tuple[Identity, bytes])
            self.connections[number] = self._create_connection()
            self.connections[number].open(_RelayedTransport(self, number), identity, certificate)
        elif kind == Kind.KEEPALIVE or (connection := self.connections.get(number)) is None:
            return
        elif kind == Kind.DATA:
            connection.data_received(payload)
        else:
            connection.close(str(payload, "utf-8") or connection.close_reason)


class _RelayedTransport(asyncio.WriteTransport):
    def __init__(self, process: _RelayProcess, number: int) -> None:
        super().__init__()
        self._process = process
        self._channel = process.channel
        self._number = number
        self._queued_bytes = 0

    def write(self, data: Any) -> None:
        self._queued_bytes += len(data)
        self._channel.send_event(Kind.DATA, self._number, data)

    def get_write_buffer_size(self) -> int:
        """Return an upper bound on this connection's part of the channel's buffer."""
        self._queued_bytes = min(
            self._queued_bytes, self._channel.transport.get_write_buffer_size()
        )
        return self._queued_bytes

    def is_closing(self) -> bool:
        return self._channel.is_closed

    def abort(self) -> None:
        del self._process.connections[self._number]
        self._channel.send_event(Kind.CLOSE, self._number)
