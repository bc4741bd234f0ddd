"""Messages between a replica and its own child processes, which trust each other."""

import asyncio
import pickle
import socket
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any, cast

from stickystats.runtime.net.framing import FRAME_LENGTH, FrameReceiver

MAX_FRAME_BYTES = 2**32 - 1
SEND_BUFFER_BYTES = 4 << 20


def create_socket_pair() -> tuple[socket.socket, socket.socket]:
    pair = socket.socketpair()
    for item in pair:
        item.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SEND_BUFFER_BYTES)
    return pair


def encode_frame(messages: list[Any]) -> list[bytes]:
    """Return a frame in chunks. A large `bytes` is a chunk of its own, and is not copied."""
    chunks: list[bytes] = []
    pickle.dump(messages, SimpleNamespace(write=chunks.append), pickle.HIGHEST_PROTOCOL)
    return [FRAME_LENGTH.pack(sum(map(len, chunks))) + chunks[0], *chunks[1:]]


class Channel(FrameReceiver):
    """One end of a socket pair. The messages of one loop iteration share a frame and a write."""

    def __init__(self, on_message: Callable[[Any], None]) -> None:
        super().__init__(self._receive_frame, MAX_FRAME_BYTES)
        self._loop = asyncio.get_running_loop()
        self._on_message = on_message
        self._transport: asyncio.Transport | None = None
        self._outbox: list[Any] = []
        self.on_close: Callable[[], object] = lambda: None

    async def connect(self, connection: socket.socket) -> None:
        await self._loop.create_unix_connection(lambda: self, sock=connection)

    def send_message(self, message: object) -> None:
        if not self._outbox:
            self._loop.call_soon(self._flush_outbox)
        self._outbox.append(message)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self.close()

    def close(self, reason: str = "") -> None:
        if not self.is_closed:
            self.is_closed = True
            if self._transport is not None:
                self._transport.abort()
            self.on_close()

    def _flush_outbox(self) -> None:
        messages, self._outbox = self._outbox, []
        if self._transport is not None and not self._transport.is_closing():
            self._transport.writelines(encode_frame(messages))

    def _receive_frame(self, frame: bytes) -> None:
        for message in pickle.loads(frame):
            self._on_message(message)
