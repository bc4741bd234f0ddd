"""Persistent HTTP connections to the coordinators, with failover and retries."""

import http.client
import os
import random
import ssl
import threading
import time
from collections.abc import Mapping, Sequence
from typing import NamedTuple
from urllib.parse import urlsplit

from stickystats.client.errors import ApiError, ConfigurationError, Unavailable, decode_problem
from stickystats.runtime.config import is_loopback

# A paused coordinator accepts connections and never responds, so only a timeout detects it. The
# allowance beyond the requested wait doubles after each timeout, so a slow one still succeeds.
INITIAL_RESPONSE_TIMEOUT_S = 2.0
MAX_RESPONSE_TIMEOUT_S = 60.0
MIN_BACKOFF_S = 0.05
MAX_BACKOFF_S = 2.0
MAX_IDLE_CONNECTIONS = 32
RETRYABLE_STATUSES = frozenset({429, 502, 503, 504})


class Response(NamedTuple):
    status: int
    headers: http.client.HTTPMessage
    body: bytes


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
        method: str,
        path: str,
        body: bytes | None,
        headers: Mapping[str, str],
        timeout_s: float,
    ) -> Response:
        connection = self._take_connection()
        try:
            connection.timeout = timeout_s
            if connection.sock is not None:
                connection.sock.settimeout(timeout_s)
            connection.request(method, self._path_prefix + path, body, headers)
            reply = connection.getresponse()
            response = Response(reply.status, reply.headers, reply.read())
        except BaseException:
            connection.close()
            self.close_connections()
            raise
        with self._lock:
            if len(self._idle_connections) < MAX_IDLE_CONNECTIONS:
                self._idle_connections.append(connection)
            else:
                connection.close()
        return response

    def close_connections(self) -> None:
        with self._lock:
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
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}

    def send_request(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        *,
        headers: Mapping[str, str] | None = None,
        wait_s: float = 0.0,
        deadline_s: float,
    ) -> Response:
        """Return the first response below status 400, retrying until monotonic `deadline_s`.

        `wait_s` is how long the server may hold the request. Every coordinator is tried at least
        once, so that an expired deadline still yields a response from a healthy cluster.
        """
        all_headers = {**self._headers, **(headers or {})}
        timeout_s, backoff_s = INITIAL_RESPONSE_TIMEOUT_S, MIN_BACKOFF_S
        while True:
            failures: list[tuple[str, Exception]] = []
            retry_after_s = 0.0
            for index in self._get_endpoint_order():
                endpoint = self._endpoints[index]
                try:
                    response = endpoint.send_request(
                        method, path, body, all_headers, wait_s + timeout_s
                    )
                except (OSError, http.client.HTTPException) as error:
                    if isinstance(error, TimeoutError):
                        timeout_s = min(2 * timeout_s, MAX_RESPONSE_TIMEOUT_S)
                    failures.append((endpoint.url, error))
                    continue
                if response.status not in RETRYABLE_STATUSES:
                    self._preferred_index = index
                    if response.status >= 400:
                        raise decode_problem(response.status, response.body)
                    return response
                failures.append((endpoint.url, decode_problem(response.status, response.body)))
                retry_after_s = max(retry_after_s, _get_retry_after_s(response))
                if response.status == 429:
                    break  # The limit is the analyst's, so another coordinator is no remedy.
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

    def _get_endpoint_order(self) -> list[int]:
        first_index, count = self._preferred_index, len(self._endpoints)
        return [(first_index + offset) % count for offset in range(count)]


def _get_retry_after_s(response: Response) -> float:
    text = response.headers.get("Retry-After", "")
    return float(text) if text.isdecimal() else 0.0


def _describe_failures(failures: Sequence[tuple[str, Exception]]) -> str:
    urls_by_error: dict[str, list[str]] = {}
    for url, error in failures:
        urls_by_error.setdefault(str(error), []).append(url)
    return "; ".join(f"{', '.join(urls)}: {error}" for error, urls in urls_by_error.items())
