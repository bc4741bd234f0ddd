"""Persistent HTTP connections to one coordinator replica."""

import http.client
import io
import math
import os
import ssl
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from typing import NamedTuple
from urllib.parse import urlsplit
from weakref import WeakSet

from stickystats.client.errors import ConfigurationError
from stickystats.client.proxy import TunnelConnection, select_proxy
from stickystats.runtime.config import is_loopback

MAX_IDLE_CONNECTIONS = 32
READ_CHUNK_BYTES = 128 * 2**10


class Response(NamedTuple):
    status: int
    headers: http.client.HTTPMessage
    body: bytes


class Request(NamedTuple):
    method: str
    path: str
    body: bytes | None
    headers: Mapping[str, str]
    call_ids: Iterator[str] | None = None  # The `Call-Id` of each copy, which applies at most once.

    def create_copy(self) -> "Request":
        if self.call_ids is None:
            return self
        return self._replace(headers={**self.headers, "Call-Id": next(self.call_ids)})


_PROBE = Request("GET", "/readyz", None, {})


class ExpiredConnection(ConnectionError):
    """A reused connection was closed by its peer. That says nothing about the coordinator."""


class Endpoint:
    """One coordinator and its idle connections."""

    def __init__(
        self, url: str, ca_file: str | os.PathLike[str] | None, proxy: str | None = None
    ) -> None:
        try:
            parts = urlsplit(url)
            self._port = parts.port
        except ValueError as error:
            raise ConfigurationError(f"url {url!r} is invalid: {error}") from None
        if parts.scheme not in ("http", "https") or not parts.hostname:
            raise ConfigurationError(f"url {url!r} must have the form https://HOST:PORT")
        if parts.scheme == "http" and not is_loopback(parts.hostname):
            raise ConfigurationError(f"url {url!r} would send the token unencrypted; use https")
        self.url = url
        self.has_tls = parts.scheme == "https"
        self.ready_at_s = -math.inf  # The monotonic time of the last successful probe.
        self._host = parts.hostname
        self.proxy = select_proxy(parts.netloc, proxy) if self.has_tls else None
        self._path_prefix = parts.path.rstrip("/")
        self._idle_connections: list[http.client.HTTPConnection] = []
        self._close_count = 0
        self._lock = threading.Lock()
        _ENDPOINTS.add(self)
        self._context: ssl.SSLContext | None = None
        if self.has_tls:
            try:
                self._context = ssl.create_default_context(cafile=ca_file)
            except OSError as error:
                raise ConfigurationError(f"cannot load ca_file {ca_file}: {error}") from None

    def send_request(
        self,
        request: Request,
        timeout_s: float,
        accept_headers: Callable[[http.client.HTTPResponse], bool],
    ) -> Response:
        """If `accept_headers` returns False, close the connection and return an empty body."""
        connection, close_count = self._take_connection(), self._close_count
        is_reused = connection.sock is not None
        try:
            connection.timeout = timeout_s
            if connection.sock is not None:
                connection.sock.settimeout(timeout_s)
            path = self._path_prefix + request.path
            connection.request(request.method, path, request.body, request.headers)
            reply = connection.getresponse()
            if not accept_headers(reply):
                connection.close()
                return Response(reply.status, reply.headers, b"")
            response = Response(reply.status, reply.headers, _read_body(reply))
        except BaseException as error:
            connection.close()
            self.close_connections()
            if is_reused and isinstance(error, ConnectionError | ssl.SSLError):
                raise ExpiredConnection(str(error)) from error
            raise
        with self._lock:
            is_current = close_count == self._close_count
            if is_current and len(self._idle_connections) < MAX_IDLE_CONNECTIONS:
                self._idle_connections.append(connection)
            else:
                connection.close()
        return response

    def probe_readiness(self, timeout_s: float) -> bool:
        """The probe passes through the replica's link, event loop and path to the leader."""
        try:
            response = self.send_request(_PROBE, timeout_s, lambda _: True)
        except ExpiredConnection:  # The idle connections are now closed.
            return self.probe_readiness(timeout_s)
        except (OSError, http.client.HTTPException, ConfigurationError):
            return False
        if response.status == 200:
            self.ready_at_s = time.monotonic()
        return response.status == 200

    def close_connections(self) -> None:
        """Close the idle connections now, and those in use when their requests end."""
        with self._lock:
            self._close_count += 1
            while self._idle_connections:
                self._idle_connections.pop().close()

    def reset_after_fork(self) -> None:
        """A thread of the parent may hold the lock, and the parent still reads the sockets."""
        self._lock = threading.Lock()
        self.close_connections()

    def _take_connection(self) -> http.client.HTTPConnection:
        with self._lock:
            if self._idle_connections:
                return self._idle_connections.pop()
        if self._context is None:
            return http.client.HTTPConnection(self._host, self._port)
        if self.proxy is not None:
            return TunnelConnection(self.proxy, self._host, self._port, self._context)
        return http.client.HTTPSConnection(self._host, self._port, context=self._context)


_ENDPOINTS: WeakSet[Endpoint] = WeakSet()


def _reset_endpoints() -> None:
    for endpoint in _ENDPOINTS:
        endpoint.reset_after_fork()


if hasattr(os, "register_at_fork"):  # Windows has no fork.
    os.register_at_fork(after_in_child=_reset_endpoints)


def _read_body(reply: http.client.HTTPResponse) -> bytes:
    """Decompress each part of a large body while the next one arrives."""
    if reply.headers.get("Content-Encoding") != "zstd":
        return reply.read()
    import zstandard  # Only documents are compressed.

    # A proxy may compress other responses, without stating their size in the frame.
    decompressor = zstandard.ZstdDecompressor().decompressobj(write_size=8 * READ_CHUNK_BYTES)
    body = io.BytesIO()
    try:
        while chunk := reply.read(READ_CHUNK_BYTES):
            body.write(decompressor.decompress(chunk))
    except zstandard.ZstdError as error:
        raise http.client.HTTPException(f"the compressed response is damaged: {error}") from None
    if not decompressor.eof or decompressor.unused_data:
        raise http.client.HTTPException("the compressed response is not one whole Zstandard frame")
    return body.getvalue()
