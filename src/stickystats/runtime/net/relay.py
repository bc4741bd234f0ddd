"""A relay: a child process that accepts sites' TLS connections for a coordinator replica.

With hundreds of sites, socket calls and TLS take half of the leader's event loop. A relay does that
work on another core, and multiplexes the plaintext onto one Unix socket. It decides nothing: the
parent reads the hello and authorises the certificate. See journal/scale.md.
"""

import asyncio
import contextlib
import itertools
import socket
import ssl
import sys
from collections.abc import Callable
from enum import IntEnum
from pathlib import Path
from typing import cast

import msgspec
import uvloop

from stickystats.runtime.memory import retain_freed_memory
from stickystats.runtime.net.connection import (
    MAX_GROUP_FRAME_BYTES,
    MAX_PEER_FRAME_BYTES,
    create_tls_context,
    read_certificate,
)
from stickystats.runtime.net.framing import FRAME_LENGTH, FrameReceiver
from stickystats.runtime.net.tls import create_tls_server
from stickystats.runtime.tasks import run_until_callback_error

BATCH_BYTES = 192 * 2**10
CHANNEL_BUFFER_BYTES = 4 * 2**20


class Kind(IntEnum):
    OPEN = 1  # To the parent. The payload is the encoded identity and certificate.
    DATA = 2  # From the parent, the payload consists of whole frames.
    CLOSE = 3  # The payload is the reason.
    TRUST = 4  # To the relay. The payload is a PEM authority.
    LISTEN = 5  # To the relay, after the first authorities.
    KEEPALIVE = 6  # To the parent.


_decode_events = msgspec.msgpack.Decoder(list[tuple[Kind, int, memoryview]]).decode


class Channel(FrameReceiver):
    """One end of the Unix socket. An event is a kind, a connection number and a payload."""

    def __init__(self, on_event: Callable[[Kind, int, memoryview], None]) -> None:
        super().__init__(self._receive_events, MAX_GROUP_FRAME_BYTES)
        self.closed = asyncio.Event()
        self.on_congestion: Callable[[bool], None] = lambda is_congested: None
        self.transport: asyncio.Transport
        self._on_event = on_event
        self._loop = asyncio.get_running_loop()
        self._events: list[tuple[Kind, int, bytes]] = []
        self._event_bytes = 0

    async def connect(self, stream: socket.socket) -> None:
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, CHANNEL_BUFFER_BYTES)
        await self._loop.create_unix_connection(lambda: self, sock=stream)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.transport.set_write_buffer_limits(CHANNEL_BUFFER_BYTES)

    def connection_lost(self, exc: Exception | None) -> None:
        self.close("the other process exited")

    def pause_writing(self) -> None:
        self.on_congestion(True)

    def resume_writing(self) -> None:
        self.on_congestion(False)

    def close(self, reason: str) -> None:
        self.is_closed = True
        self.transport.abort()
        self.closed.set()

    def send_event(self, kind: Kind, number: int = 0, payload: bytes = b"") -> None:
        if not self._events:
            self._loop.call_soon(self._flush)
        self._events.append((kind, number, payload))
        self._event_bytes += len(payload)
        if self._event_bytes >= BATCH_BYTES:
            self._flush()

    def _flush(self) -> None:
        events, self._events, self._event_bytes = self._events, [], 0
        if events and not self.transport.is_closing():
            frame = msgspec.msgpack.encode(events)
            self.transport.writelines((FRAME_LENGTH.pack(len(frame)), frame))

    def _receive_events(self, frame: bytes) -> None:
        for event in _decode_events(frame):
            self._on_event(*event)


class _Relay:
    def __init__(self, context: ssl.SSLContext) -> None:
        self.channel = Channel(self._receive_event)
        self.channel.on_congestion = self._set_congested
        self.transports: dict[int, asyncio.Transport] = {}
        self.numbers = itertools.count()
        self.is_congested = False
        self.may_listen = asyncio.Event()
        self._context = context

    def _receive_event(self, kind: Kind, number: int, payload: memoryview) -> None:
        if kind == Kind.TRUST:
            with contextlib.suppress(ssl.SSLError):  # The parent has loaded it, and logs errors.
                self._context.load_verify_locations(cadata=str(payload, "utf-8"))
        elif kind == Kind.LISTEN:
            self.may_listen.set()
        elif (transport := self.transports.get(number)) is None or transport.is_closing():
            return
        elif kind == Kind.CLOSE:
            transport.abort()
        elif transport.get_write_buffer_size() <= MAX_PEER_FRAME_BYTES:
            transport.write(payload)

    def _set_congested(self, is_congested: bool) -> None:
        self.is_congested = is_congested
        for transport in self.transports.values():
            if not transport.is_closing():
                (transport.pause_reading if is_congested else transport.resume_reading)()


class _SiteProtocol(asyncio.Protocol):
    def __init__(self, relay: _Relay) -> None:
        self._relay = relay
        self._number = next(relay.numbers)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        relay, transport = self._relay, cast(asyncio.Transport, transport)
        relay.transports[self._number] = transport
        payload = msgspec.json.encode(read_certificate(transport))  # A serial exceeds 64 bits.
        relay.channel.send_event(Kind.OPEN, self._number, payload)
        if relay.is_congested:
            transport.pause_reading()

    def data_received(self, data: bytes) -> None:
        self._relay.channel.send_event(Kind.DATA, self._number, data)

    def connection_lost(self, exc: Exception | None) -> None:
        if self._relay.transports.pop(self._number, None) is not None:
            self._relay.channel.send_event(Kind.CLOSE, self._number, str(exc or "").encode())


async def _run_relay(listener: socket.socket, certificate_file: Path, key_file: Path) -> None:
    """Return when the parent closes the channel, which is standard input."""
    context = create_tls_context(certificate_file, key_file, None, is_server=True)
    relay = _Relay(context)
    await relay.channel.connect(socket.socket(fileno=sys.stdin.fileno()))
    relay.channel.repeat_keepalive(lambda: relay.channel.send_event(Kind.KEEPALIVE))
    server = await create_tls_server(lambda: _SiteProtocol(relay), listener, context)

    async def start_serving() -> None:
        await relay.may_listen.wait()
        await server.start_serving()

    # A failure to listen ends this process with its traceback, and the parent starts another.
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(start_serving())
        await relay.channel.closed.wait()
        task.cancel()


if __name__ == "__main__":
    retain_freed_memory()
    coroutine = _run_relay(socket.socket(fileno=int(sys.argv[1])), *map(Path, sys.argv[2:]))
    uvloop.run(run_until_callback_error(coroutine))
