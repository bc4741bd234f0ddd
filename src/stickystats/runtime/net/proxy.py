"""Tunnels through an HTTP CONNECT proxy, with a backoff after it refuses the login."""

import asyncio
import math
import socket
import time
from urllib.parse import urlsplit

from stickystats.runtime.config import get_proxy_headers
from stickystats.runtime.net.tls import HANDSHAKE_TIMEOUT_S

# A directory service locks an account after a few failed logins.
MIN_LOGIN_RETRY_S = 10.0
MAX_LOGIN_RETRY_S = 1800.0
LOGIN_RETRY_FACTOR = 4
MAX_RESPONSE_BYTES = 16 * 2**10


class ProxyRefusal(ConnectionError):
    """The proxy answered CONNECT with an error, or its login is in backoff."""


class Proxy:
    """A process shares one among its connections, so the backoff limits their total rate."""

    def __init__(self, url: str) -> None:
        parts = urlsplit(url)
        self.host, self.port = parts.hostname or "", parts.port or 80
        self._headers = get_proxy_headers(url)
        self._retry_delay_s = MIN_LOGIN_RETRY_S
        self._retry_time_s = -math.inf
        self.login_problem: str | None = None

    def check_backoff(self) -> None:
        if self.login_problem and time.monotonic() < self._retry_time_s:
            raise ProxyRefusal(self.login_problem)

    async def open_tunnel(self, stream: socket.socket, target: str) -> None:
        """`stream` is connected to the proxy, and `target` is HOST:PORT."""
        self.check_backoff()
        if self.login_problem:
            self._schedule_retry(min(LOGIN_RETRY_FACTOR * self._retry_delay_s, MAX_LOGIN_RETRY_S))
        status_line = await self._send_connect(stream, target)
        status = status_line.partition(b" ")[2][:3]
        if status == b"407":
            if not self.login_problem:
                self._schedule_retry(MIN_LOGIN_RETRY_S)
            self.login_problem = f"proxy {self.host} refused the login with status 407"
        elif status:
            self.login_problem = None
        if not status.startswith(b"2"):
            raise ProxyRefusal(f"proxy {self.host} refused CONNECT {target}: {status_line!r}")

    def _schedule_retry(self, delay_s: float) -> None:
        self._retry_delay_s, self._retry_time_s = delay_s, time.monotonic() + delay_s

    async def _send_connect(self, stream: socket.socket, target: str) -> bytes:
        """Return the status line of the response."""
        loop, response = asyncio.get_running_loop(), b""
        headers = "".join(f"{name}: {value}\r\n" for name, value in self._headers.items())
        request = f"CONNECT {target} HTTP/1.1\r\nHost: {target}\r\n{headers}\r\n"
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
            await loop.sock_sendall(stream, request.encode())
            # The TLS client speaks first, so nothing can follow the header.
            while b"\r\n\r\n" not in response and len(response) < MAX_RESPONSE_BYTES:
                if not (chunk := await loop.sock_recv(stream, MAX_RESPONSE_BYTES)):
                    break
                response += chunk
        return response.partition(b"\r\n")[0]
