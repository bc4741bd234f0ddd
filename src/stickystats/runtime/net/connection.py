"""One mutual-TLS connection: the dial, the hello and length-prefixed frames.

After the handshake the dialer sends a `Hello`, and the acceptor answers with its own. Only then
is the connection established: under TLS 1.3 a dialer learns late that its certificate was refused.
"""

import asyncio
import contextlib
import socket
import ssl
import struct
from collections.abc import Callable
from pathlib import Path
from typing import Literal, NamedTuple, cast

import msgspec

from stickystats.runtime.config import format_address, parse_address
from stickystats.runtime.net.congestion import select_bbr
from stickystats.runtime.net.framing import FRAME_LENGTH, FrameReceiver
from stickystats.runtime.net.proxy import Proxy
from stickystats.runtime.net.tls import HANDSHAKE_TIMEOUT_S, start_tls_client
from stickystats.versions import MAX_PROTOCOL_VERSION, MIN_PROTOCOL_VERSION

ADMIN_NAME = "admin"
# A log entry is one frame, and one that cannot be sent halts its group. The largest is a document:
# 13 MB at 40 sites, and linear in the site count.
MAX_GROUP_FRAME_BYTES = 2**30
MAX_SEND_BUFFER_BYTES = 64 * 2**20  # Checked before a frame is added, so any frame can be sent.
MAX_PEER_FRAME_BYTES = 16 * 2**20
MAX_JOIN_FRAME_BYTES = 16 * 2**10
MAX_HELLO_BYTES = 4096
CONNECT_TIMEOUT_S = 3.0
UNACKNOWLEDGED_TIMEOUT_MS = 5000

_MAX_FRAME_BYTES = {
    "peer": MAX_PEER_FRAME_BYTES,
    "download": MAX_PEER_FRAME_BYTES,
    "join": MAX_JOIN_FRAME_BYTES,
    "restore": MAX_JOIN_FRAME_BYTES,
}
# Linux 6.15 and later; the `socket` module does not define these.
_TCP_RTO_MAX_MS, _TCP_RTO_MIN_US = 44, 45
_OPTIONAL_TCP_OPTIONS = {_TCP_RTO_MAX_MS: 1000, _TCP_RTO_MIN_US: 50_000}
# `tcpi_total_retrans`, `tcpi_data_segs_out` and `tcpi_dsack_dups` of Linux's `tcp_info`.
_TCP_INFO = struct.Struct("=100xI52xI56xI")

Channel = Literal["replica", "peer", "rpc", "join", "download", "restore"]


class Hello(msgspec.Struct, omit_defaults=True, forbid_unknown_fields=True):
    """The same in every protocol version. The sender supports `min_version` to `version`."""

    version: int
    channel: str
    error: str | None = None
    min_version: int = 0
    # The acceptor's whole group, on the "replica" channel. An error omits it, for version 0.7.0.
    peer_names: tuple[str, ...] = ()


class Identity(NamedTuple):
    """What a verified certificate names."""

    group: str
    name: str
    serial: int
    not_before_s: int
    exempt_cutoffs: str = ""  # Separated by spaces: revocation cutoffs that predate its issue.


class SegmentCounts(NamedTuple):
    sent_count: int
    lost_count: int


class HandshakeError(ConnectionError):
    """The remote end was reached, but one end refused the other."""


class _BorrowedSocket(socket.socket):
    """Never closes its descriptor. The wrapper that uvloop returns creates a socket per call."""

    def __del__(self) -> None:
        self.detach()


class Connection(FrameReceiver):
    """A framed connection. `authorize` raises `HandshakeError`, or sets the callbacks."""

    def __init__(
        self, authorize: Callable[["Connection"], None], dial_channel: Channel | None = None
    ) -> None:
        super().__init__(self._receive_hello, MAX_HELLO_BYTES)
        self.channel: str = dial_channel or ""
        self.identity = Identity("", "", 0, 0)
        self.peer_names = self.remote_peer_names = frozenset[str]()  # As in `Hello`.
        self.certificate = b""  # The remote leaf, in DER.
        self.on_established: Callable[[], None] | None = None
        self.on_close: Callable[[], None] | None = None
        self.on_version_mismatch: Callable[[Connection], None] = lambda connection: None
        self.close_reason = "the remote end closed the connection"
        self.is_established = False
        self._loop = asyncio.get_running_loop()
        self._settled = asyncio.Event()
        self._authorize = authorize
        self._is_dialer = dial_channel is not None
        self._transport: asyncio.WriteTransport | None = None
        self._socket: _BorrowedSocket | None = None
        self._hello_timer: asyncio.TimerHandle | None = None
        self._output_chunks: list[bytes] = []
        self._output_bytes = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.open(cast(asyncio.WriteTransport, transport), *read_certificate(transport))

    def open(
        self, transport: asyncio.WriteTransport, identity: Identity, certificate: bytes
    ) -> None:
        """Start on a `transport` whose TLS handshake has verified `certificate`."""
        self._transport, self.identity, self.certificate = transport, identity, certificate
        self._hello_timer = self._loop.call_later(
            HANDSHAKE_TIMEOUT_S, self.close, f"no hello within {HANDSHAKE_TIMEOUT_S} s"
        )
        if self._is_dialer:
            self._send_hello()

    def connection_lost(self, exc: Exception | None) -> None:
        self.close(str(exc) if exc else self.close_reason)

    def eof_received(self) -> None:
        self.close(self.close_reason)

    def send(self, payload: bytes) -> bool:
        """Like `queue_frame`, and frames queued in one loop iteration are written together."""
        if not self._output_chunks:
            self._loop.call_soon(self.flush)
        return self.queue_frame(payload)

    def queue_frame(self, payload: bytes) -> bool:
        """Return False if the frame is too large or the send buffer is over its bound."""
        size_bytes = len(payload)
        if self.is_closed or self._transport is None or size_bytes > self._max_frame_bytes:
            return False
        buffered_bytes = self._output_bytes + self._transport.get_write_buffer_size()
        if buffered_bytes > MAX_SEND_BUFFER_BYTES or buffered_bytes > self._max_frame_bytes:
            return False
        self._output_chunks += (FRAME_LENGTH.pack(size_bytes), payload)
        self._output_bytes += FRAME_LENGTH.size + size_bytes
        return True

    def flush(self) -> None:
        if self._output_chunks and self._transport and not self.is_closed:
            self._transport.write(b"".join(self._output_chunks))
        self._output_chunks.clear()
        self._output_bytes = 0

    def close(self, reason: str) -> None:
        """Abort the connection and call `on_close` at once. Idempotent."""
        if self.is_closed:
            return
        self.is_closed = True
        self.close_reason = reason
        self._input_chunks.clear()
        if self._hello_timer:
            self._hello_timer.cancel()
        if self._transport:
            self._transport.abort()
        self._settled.set()
        if self.on_close:
            self.on_close()

    def read_segment_counts(self) -> SegmentCounts | None:
        """Return `None` if the connection is closing, or if a relay process holds its socket."""
        if self._transport is None or self._transport.is_closing():
            return None
        if self._socket is None:
            if (stream := self._transport.get_extra_info("socket")) is None:
                return None
            self._socket = _BorrowedSocket(fileno=stream.fileno())
        data = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        resent_count, sent_count, duplicate_count = _TCP_INFO.unpack(
            data.ljust(_TCP_INFO.size, b"\0")
        )
        return SegmentCounts(sent_count, resent_count - duplicate_count)

    async def wait_established(self) -> None:
        await self._settled.wait()
        if not self.is_established:
            raise HandshakeError(self.close_reason)

    def _send_hello(self, error: str | None = None) -> None:
        names = () if self._is_dialer or error else tuple(self.peer_names)
        hello = Hello(MAX_PROTOCOL_VERSION, self.channel, error, MIN_PROTOCOL_VERSION, names)
        self.send(msgspec.msgpack.encode(hello))
        self.flush()

    def _receive_hello(self, frame: bytes) -> None:
        try:
            hello = msgspec.msgpack.decode(frame, type=Hello)
            if hello.error is not None:
                raise HandshakeError(f"refused by the remote end: {hello.error}")
            if not self._is_dialer:
                self.channel = hello.channel
            if hello.version < MIN_PROTOCOL_VERSION or hello.min_version > MAX_PROTOCOL_VERSION:
                self.on_version_mismatch(self)
                raise HandshakeError(
                    f"protocol versions {hello.min_version or hello.version} to {hello.version} "
                    f"do not overlap {MIN_PROTOCOL_VERSION} to {MAX_PROTOCOL_VERSION}; upgrade "
                    "stickystats at the end with the earlier versions"
                )
            self.remote_peer_names = frozenset(hello.peer_names)
            self._authorize(self)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError, HandshakeError) as error:
            if not self._is_dialer:
                self._send_hello(str(error))
            self.close(str(error))
            return
        if not self._is_dialer:
            self._send_hello()
        assert self._hello_timer is not None
        self._hello_timer.cancel()
        self._max_frame_bytes = _MAX_FRAME_BYTES.get(self.channel, MAX_GROUP_FRAME_BYTES)
        self.is_established = True
        self._settled.set()
        if self.on_established:
            self.on_established()


def read_certificate(transport: asyncio.BaseTransport) -> tuple[Identity, bytes]:
    """Return what the remote end's verified leaf names, and the leaf in DER."""
    tls = transport.get_extra_info("ssl_object")
    certificate = tls.getpeercert()
    subject = dict(attribute for name in certificate["subject"] for attribute in name)
    identity = Identity(
        subject.get("organizationName", ""),
        subject.get("commonName", ""),
        int(certificate["serialNumber"], 16),
        int(ssl.cert_time_to_seconds(certificate["notBefore"])),
        subject.get("dnQualifier", ""),
    )
    return identity, tls.getpeercert(binary_form=True)


def create_tls_context(
    certificate_file: Path, key_file: Path, authority_file: Path | None, *, is_server: bool
) -> ssl.SSLContext:
    """Return a TLS 1.3 context that requires a certificate and trusts `authority_file` alone."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False  # Certificates name (group, replica), which `authorize` checks.
    context.verify_mode = ssl.CERT_REQUIRED
    if is_server:
        context.num_tickets = 0
    load_certificate(context, certificate_file, key_file)
    if authority_file is not None:
        context.load_verify_locations(authority_file)
    return context


def load_certificate(
    context: ssl.SSLContext, certificate_file: Path, key_file: Path | None
) -> None:
    try:
        context.load_cert_chain(certificate_file, key_file)
    except ssl.SSLError as error:
        # A renewal writes the key file first, with a copy of the new certificate.
        is_interrupted = error.reason == "KEY_VALUES_MISMATCH"
        if not (is_interrupted and key_file and b"BEGIN CERTIFICATE" in key_file.read_bytes()):
            raise
        context.load_cert_chain(key_file)


def create_socket(family: int) -> socket.socket:
    """Return a TCP socket that detects a dead path; accepted sockets inherit the options."""
    stream = socket.socket(family, socket.SOCK_STREAM)
    stream.setblocking(False)
    # On a dialing socket, this keeps its ephemeral port from blocking a restarted listener.
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 2)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MS)
    for option, value in _OPTIONAL_TCP_OPTIONS.items():
        with contextlib.suppress(OSError):
            stream.setsockopt(socket.IPPROTO_TCP, option, value)
    select_bbr(stream)
    return stream


async def dial_connection(
    connection: Connection, address: str, context: ssl.SSLContext, proxy: Proxy | None = None
) -> None:
    """Establish `connection` to `address`, or raise `OSError`."""
    host, port = parse_address(address)
    stream = await (_open_tunnel(proxy, host, port) if proxy else _open_socket(host, port))
    try:
        await start_tls_client(connection, stream, context, host)
        await connection.wait_established()
    except BaseException as error:
        connection.close("the dial was interrupted")
        if isinstance(error, ssl.SSLError):
            raise HandshakeError(f"TLS handshake failed: {error}") from error
        raise


async def _open_socket(host: str, port: int) -> socket.socket:
    loop = asyncio.get_running_loop()
    failure = OSError(f"host {host!r} has no address")
    for family, _, _, _, address in await loop.getaddrinfo(host, port, type=socket.SOCK_STREAM):
        with contextlib.ExitStack() as cleanup:
            try:
                stream = cleanup.enter_context(create_socket(family))
                async with asyncio.timeout(CONNECT_TIMEOUT_S):
                    await loop.sock_connect(stream, address)
            except OSError as error:
                failure = error
                continue
            cleanup.pop_all()
            return stream
    raise failure


async def _open_tunnel(proxy: Proxy, host: str, port: int) -> socket.socket:
    proxy.check_backoff()
    with contextlib.ExitStack() as cleanup:
        stream = cleanup.enter_context(await _open_socket(proxy.host, proxy.port))
        await proxy.open_tunnel(stream, format_address(host, port))
        cleanup.pop_all()
        return stream
