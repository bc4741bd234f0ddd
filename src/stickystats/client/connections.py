"""Persistent HTTP connections to the coordinators, with failover, hedging and retries."""

import http.client
import os
import queue
import random
import ssl
import threading
import time
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple
from urllib.parse import urlsplit

from stickystats.client.errors import ApiError, ConfigurationError, Unavailable, decode_problem
from stickystats.runtime.config import is_loopback

# A paused coordinator accepts connections and never responds, which looks like a long-poll. So an
# idempotent request goes to a second coordinator as well after this delay.
HEDGE_DELAY_S = 0.75
# The slower request reads a body up to this size, so that its connection can be reused.
MAX_DISCARDED_BODY_BYTES = 64 << 10
# The allowance beyond the requested wait. It doubles after each timeout, so a slow one succeeds.
INITIAL_RESPONSE_TIMEOUT_S = 2.0
MAX_RESPONSE_TIMEOUT_S = 60.0
MIN_BACKOFF_S = 0.05
MAX_BACKOFF_S = 2.0
MAX_IDLE_CONNECTIONS = 32
DECOMPRESSION_CHUNK_BYTES = 4 * 2**20
RETRYABLE_STATUSES = frozenset({429, 502, 503, 504})


class Response(NamedTuple):
    status: int
    headers: http.client.HTTPMessage
    body: bytes


class _Request(NamedTuple):
    method: str
    path: str
    body: bytes | None
    headers: Mapping[str, str]


class _Endpoint:
    """One coordinator and its idle connections."""

    def __init__(self, url: str, ca_file: str | os.PathLike[str] | None) -> None:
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
        self._host = parts.hostname
        self._path_prefix = parts.path.rstrip("/")
        self._idle_connections: list[http.client.HTTPConnection] = []
        self._close_count = 0
        self._process_id = os.getpid()
        self._lock = threading.Lock()
        self._context: ssl.SSLContext | None = None
        if parts.scheme == "https":
            try:
                self._context = ssl.create_default_context(cafile=ca_file)
            except OSError as error:
                raise ConfigurationError(f"cannot load ca_file {ca_file}: {error}") from None

    def send_request(
        self,
        request: _Request,
        timeout_s: float,
        accept_headers: Callable[[http.client.HTTPResponse], bool],
    ) -> Response:
        """If `accept_headers` returns False, close the connection and return an empty body."""
        connection, close_count = self._take_connection(), self._close_count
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
        except BaseException:
            connection.close()
            self.close_connections()
            raise
        with self._lock:
            is_current = close_count == self._close_count
            if is_current and len(self._idle_connections) < MAX_IDLE_CONNECTIONS:
                self._idle_connections.append(connection)
            else:
                connection.close()
        return response

    def close_connections(self) -> None:
        """Close the idle connections now, and those in use when their requests end."""
        with self._lock:
            self._close_count += 1
            while self._idle_connections:
                self._idle_connections.pop().close()

    def _take_connection(self) -> http.client.HTTPConnection:
        if self._process_id != os.getpid():
            # Two processes on one inherited socket would read each other's responses.
            self.close_connections()
            self._process_id = os.getpid()
        with self._lock:
            if self._idle_connections:
                return self._idle_connections.pop()
        if self._context is None:
            return http.client.HTTPConnection(self._host, self._port)
        return http.client.HTTPSConnection(self._host, self._port, context=self._context)


class _Failover:
    """One request, sent to `endpoints` in turn. If `is_hedged`, two of them can overlap."""

    def __init__(
        self, endpoints: Sequence[_Endpoint], request: _Request, wait_s: float, is_hedged: bool
    ) -> None:
        self.untried_endpoints = deque(endpoints)
        self._request = request
        self._wait_s = wait_s
        self._is_hedged = is_hedged and len(endpoints) > 1
        self._results: queue.SimpleQueue[tuple[_Endpoint, Response | Exception]]
        self._results = queue.SimpleQueue()
        self._running_count = 0
        self._has_document = self._is_finished = False

    def wait_for_result(self, timeout_s: float) -> tuple[_Endpoint, Response | Exception] | None:
        """Return the next response or error, or None after the last."""
        if not self._running_count and not self.untried_endpoints:
            return None
        if not self._running_count:
            self._start_request(timeout_s)
        try:
            result = self._results.get(timeout=HEDGE_DELAY_S)
        except queue.Empty:
            # A slow download does not indicate a pause, and a second one would slow it further.
            if self._running_count == 1 and self.untried_endpoints and not self._has_document:
                self._start_request(timeout_s)
            result = self._results.get()
        self._running_count -= 1
        return result

    def finish(self, response: Response) -> Response:
        """Return the final response, given the first one that needs no retry.

        A refusal frees its idempotency key, so another copy of that POST may still be admitted
        and charged. If it is, the caller gets that copy's response.
        """
        if response.status >= 400 and self._request.method == "POST" and self._running_count:
            _, other = self._results.get()
            if isinstance(other, Response) and other.status < 400:
                response = other
        self._is_finished = True
        return response

    def _start_request(self, timeout_s: float) -> None:
        self._running_count += 1
        arguments = (self.untried_endpoints.popleft(), self._wait_s + timeout_s)
        if self._is_hedged:
            threading.Thread(target=self._send_request, args=arguments, daemon=True).start()
        else:
            self._send_request(*arguments)

    def _send_request(self, endpoint: _Endpoint, timeout_s: float) -> None:
        result: Response | Exception
        try:
            result = endpoint.send_request(self._request, timeout_s, self._accept_headers)
        except Exception as error:
            result = error
        self._results.put((endpoint, result))

    def _accept_headers(self, reply: http.client.HTTPResponse) -> bool:
        self._has_document |= reply.status == 200
        is_small = reply.length is not None and reply.length <= MAX_DISCARDED_BODY_BYTES
        return is_small or not self._is_finished


class ConnectionPool:
    """Sends each request to the coordinator that responded last. Thread-safe."""

    def __init__(
        self, urls: Sequence[str], token: str, ca_file: str | os.PathLike[str] | None = None
    ) -> None:
        if isinstance(urls, str) or not urls:
            raise ConfigurationError("urls must be a list of at least one coordinator URL")
        if not (token and token.isascii() and token.isprintable()):
            raise ConfigurationError("token must be a non-empty string of printable ASCII")
        self._endpoints = [_Endpoint(url, ca_file) for url in urls]
        self._preferred_index = random.randrange(len(urls))
        self._headers = {
            "Authorization": f"Bearer {token}",
            "Content-Type": "application/json",
            "Accept-Encoding": "zstd",
        }

    def send_request(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        *,
        headers: Mapping[str, str] | None = None,
        wait_s: float = 0.0,
        deadline_s: float,
        is_hedged: bool = False,
    ) -> Response:
        """Return the first response below status 400, retrying until monotonic `deadline_s`.

        `wait_s` is how long the server may hold the request. Every coordinator is tried at least
        once, so that an expired deadline still yields a response from a healthy cluster. Set
        `is_hedged` only if a second copy of the request is harmless, whenever it takes effect.
        """
        request = _Request(method, path, body, {**self._headers, **(headers or {})})
        timeout_s, backoff_s = INITIAL_RESPONSE_TIMEOUT_S, MIN_BACKOFF_S
        while True:
            failures: list[tuple[str, Exception]] = []
            retry_after_s = 0.0
            failover = _Failover(self._get_endpoint_order(), request, wait_s, is_hedged)
            while result := failover.wait_for_result(timeout_s):
                endpoint, response = result
                if isinstance(response, Exception):
                    if not isinstance(response, OSError | http.client.HTTPException):
                        raise response
                    if isinstance(response, TimeoutError):
                        timeout_s = min(2 * timeout_s, MAX_RESPONSE_TIMEOUT_S)
                    failures.append((endpoint.url, response))
                    continue
                if response.status not in RETRYABLE_STATUSES:
                    response = failover.finish(response)
                    self._preferred_index = self._endpoints.index(endpoint)
                    if response.status >= 400:
                        raise decode_problem(response.status, response.body)
                    return response
                failures.append((endpoint.url, decode_problem(response.status, response.body)))
                retry_after_s = max(retry_after_s, _get_retry_after_s(response))
                if response.status == 429:
                    # The limit is the analyst's, so another coordinator is no remedy.
                    failover.untried_endpoints.clear()
            delay_s = max(retry_after_s, backoff_s) + random.uniform(0, backoff_s)
            is_untrusted = all(isinstance(e, ssl.SSLCertVerificationError) for _, e in failures)
            if is_untrusted:
                raise ConfigurationError(f"check ca_file: {_describe_failures(failures)}")
            if time.monotonic() + delay_s >= deadline_s:
                last_error = failures[-1][1]
                if isinstance(last_error, ApiError) and last_error.status == 429:
                    raise last_error
                raise Unavailable(f"no coordinator is available: {_describe_failures(failures)}")
            time.sleep(delay_s)
            backoff_s = min(2 * backoff_s, MAX_BACKOFF_S)

    def close_connections(self) -> None:
        for endpoint in self._endpoints:
            endpoint.close_connections()

    def _get_endpoint_order(self) -> list[_Endpoint]:
        first_index = self._preferred_index
        return self._endpoints[first_index:] + self._endpoints[:first_index]


def _read_body(reply: http.client.HTTPResponse) -> bytes:
    body = reply.read()
    if reply.headers.get("Content-Encoding") != "zstd":
        return body
    import zstandard  # Only large documents are compressed.

    # A proxy may compress other responses, without stating their size in the frame.
    decompressor = zstandard.ZstdDecompressor().decompressobj(write_size=DECOMPRESSION_CHUNK_BYTES)
    try:
        body = decompressor.decompress(body)
    except zstandard.ZstdError as error:
        raise http.client.HTTPException(f"the compressed response is damaged: {error}") from None
    if not decompressor.eof or decompressor.unused_data:
        raise http.client.HTTPException("the compressed response is not one whole Zstandard frame")
    return body


def _get_retry_after_s(response: Response) -> float:
    text = response.headers.get("Retry-After", "")
    return float(text) if text.isdecimal() else 0.0


def _describe_failures(failures: Sequence[tuple[str, Exception]]) -> str:
    urls_by_error: dict[str, list[str]] = {}
    for url, error in failures:
        urls_by_error.setdefault(str(error), []).append(url)
    return "; ".join(f"{', '.join(urls)}: {error}" for error, urls in urls_by_error.items())
