"""TLS over a TCP transport, for connections that are aborted and never shut down.

OpenSSL does the handshake, the certificate checks and the encryption. This module replaces only the
event loop's `SSLProtocol`, which keeps several times as much memory per connection once a large
message has passed. See journal/transport.md.
"""

import asyncio
import socket
import ssl
import time
from collections.abc import Callable
from typing import Any, cast

from stickystats.runtime.net.congestion import RESTART_INTERVAL_S, restart_bbr
from stickystats.runtime.net.unauthenticated import ConnectionGuard, ConnectionLimit

HANDSHAKE_TIMEOUT_S = 15.0
LISTEN_BACKLOG = 4096
MAX_RECORD_BYTES = 16 * 2**10  # Of plaintext, so one read always consumes a whole record.
# A memory BIO never shrinks, so input passes through it by records, and output in these parts.
MAX_PART_BYTES = 64 * 2**10
# One AES-GCM key may encrypt 2**38.5 bytes (RFC 8446, section 5.5). OpenSSL does not update keys by
# itself and `ssl` cannot request it, so the connection ends here, and its dialer opens another.
MAX_ENCRYPTED_BYTES = 2**38


def _split_input(data: bytes) -> list[memoryview]:
    view, starts = memoryview(data), range(0, len(data), MAX_RECORD_BYTES)
    return [view[start : start + MAX_RECORD_BYTES] for start in starts]


class TlsTransport(asyncio.Protocol, asyncio.Transport):
    """The protocol of a TCP transport, and the transport of `protocol` after the handshake.

    With `handshake`, this end is the client, and that future gets the outcome of the handshake.
    The connections of one server share a `limit` on incomplete handshakes.
    """

    def __init__(
        self,
        protocol: asyncio.Protocol,
        context: ssl.SSLContext,
        server_hostname: str | None = None,
        handshake: asyncio.Future[None] | None = None,
        limit: ConnectionLimit | None = None,
    ) -> None:
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(
            self._incoming, self._outgoing, handshake is None, server_hostname
        )
        self._protocol = protocol
        self._handshake = handshake
        self._limit = limit or ConnectionLimit()
        self._is_established = False
        self._encrypted_bytes = 0
        self._restart_time_s = time.monotonic() + RESTART_INTERVAL_S
        self._error: Exception | None = None
        self._tcp: asyncio.Transport

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._tcp = cast(asyncio.Transport, transport)
        error = ConnectionAbortedError(f"no TLS handshake within {HANDSHAKE_TIMEOUT_S} s")
        address = transport.get_extra_info("peername")  # `None` after a reset.
        host = address[0] if isinstance(address, tuple) else ""
        self._guard = ConnectionGuard(self._limit, host, HANDSHAKE_TIMEOUT_S)
        self._guard.on_abort = lambda: self._abort_with_error(error)
        self._guard.arm_timer()
        self._continue_handshake()

    def data_received(self, data: bytes) -> None:
        incoming, records, error = self._incoming, [], None
        for part in _split_input(data) if len(data) > MAX_RECORD_BYTES else (data,):
            if error or self._error:
                break
            incoming.write(part)
            if not (self._is_established or self._continue_handshake()):
                continue
            try:
                while incoming.pending:
                    if not (record := self._tls.read(MAX_RECORD_BYTES)):
                        raise ConnectionResetError("the remote end closed the TLS session")
                    records.append(record)
            except ssl.SSLWantReadError:
                pass  # OpenSSL keeps the incomplete record.
            except OSError as read_error:
                error = read_error
        if records:
            self._protocol.data_received(b"".join(records))
        if error is not None:
            self._abort_with_error(error)

    def eof_received(self) -> None:
        self._tcp.abort()  # The default would first wait for the write buffer to drain.

    def connection_lost(self, exc: Exception | None) -> None:
        self._guard.close()
        error = self._error or exc
        if self._is_established:
            self._protocol.connection_lost(error)
        elif self._handshake is not None and not self._handshake.done():
            self._handshake.set_exception(error or ConnectionResetError())
        del self._protocol  # It refers back to this object.

    def write(self, data: bytes | bytearray | memoryview) -> None:
        """Encrypt and send `data`, or drop it if the connection is closing."""
        if (now_s := time.monotonic()) >= self._restart_time_s:
            self._restart_time_s = now_s + RESTART_INTERVAL_S
            # A connection with a backlog may be congesting its path, and needs BBR's model.
            if not (self._tcp.is_closing() or self._tcp.get_write_buffer_size()):
                restart_bbr(self._tcp.get_extra_info("socket"))
        remaining = memoryview(data) if len(data) > MAX_PART_BYTES else data
        try:
            while remaining and not self._tcp.is_closing():
                remaining = remaining[self._tls.write(remaining[:MAX_PART_BYTES]) :]
                self._tcp.write(records := self._outgoing.read())
                self._encrypted_bytes += len(records)
                if self._encrypted_bytes >= MAX_ENCRYPTED_BYTES:
                    raise ssl.SSLError(0, f"the key has encrypted {self._encrypted_bytes} bytes")
        except ssl.SSLError as error:
            self._abort_with_error(error)

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return self._tls if name == "ssl_object" else self._tcp.get_extra_info(name, default)

    def get_write_buffer_size(self) -> int:
        return self._tcp.get_write_buffer_size()

    def pause_reading(self) -> None:
        self._tcp.pause_reading()

    def resume_reading(self) -> None:
        self._tcp.resume_reading()

    def is_closing(self) -> bool:
        return self._tcp.is_closing()

    def abort(self) -> None:
        self._tcp.abort()

    def _continue_handshake(self) -> bool:
        """Return whether the handshake is complete, so that the remote certificate is verified."""
        try:
            self._tls.do_handshake()
        except ssl.SSLWantReadError:
            self._send_pending_records()
            return False
        except ssl.SSLError as error:
            self._abort_with_error(error)
            return False
        self._send_pending_records()
        self._guard.close()
        self._is_established = True
        self._protocol.connection_made(self)
        if self._handshake is not None and not self._handshake.done():
            self._handshake.set_result(None)
        return True

    def _send_pending_records(self) -> None:
        if self._outgoing.pending and not self._tcp.is_closing():
            self._tcp.write(self._outgoing.read())

    def _abort_with_error(self, error: Exception) -> None:
        self._error = self._error or error
        self._send_pending_records()  # The alert tells the remote end the cause.
        self._tcp.abort()


async def create_tls_server(
    create_protocol: Callable[[], asyncio.Protocol], stream: socket.socket, context: ssl.SSLContext
) -> asyncio.Server:
    """Return a server on the bound `stream`. It listens after `start_serving`."""
    limit = ConnectionLimit()
    return await asyncio.get_running_loop().create_server(
        lambda: TlsTransport(create_protocol(), context, limit=limit),
        sock=stream,
        backlog=LISTEN_BACKLOG,
        start_serving=False,
    )


async def start_tls_client(
    protocol: asyncio.Protocol, stream: socket.socket, context: ssl.SSLContext, hostname: str
) -> None:
    """Run the handshake on the connected `stream`, or close it and raise `OSError`."""
    loop = asyncio.get_running_loop()
    handshake = loop.create_future()
    try:
        transport, _ = await loop.create_connection(
            lambda: TlsTransport(protocol, context, hostname, handshake), sock=stream
        )
        try:
            await handshake
        except BaseException:
            transport.abort()
            raise
    finally:
        handshake.cancel()  # After a cancellation, its exception would never be retrieved.
