"""Accepts the API's connections in batches.

uvloop's own server accepts one connection per loop iteration. On a busy front end, whose iterations
take tens of milliseconds, new connections then wait seconds in the kernel, out of reach of load
shedding.
"""

import asyncio
import errno
import logging
import socket
import ssl
from collections.abc import Callable, Sequence
from contextlib import ExitStack

from stickystats.runtime.net.unauthenticated import ConnectionGuard, ConnectionLimit

logger = logging.getLogger(__name__)

LISTEN_BACKLOG = 4096
MAX_ACCEPTS_PER_ITERATION = 128
ERROR_DELAY_S = 0.1
IDLE_TIMEOUT_S = 120.0
_DISABLED_FAMILY_ERRORS = (errno.EAFNOSUPPORT, errno.EADDRNOTAVAIL)


def bind_sockets(host: str, port: int) -> list[socket.socket]:
    """Listen on every address of `host`; only on IPv4 if IPv6 is disabled. Raises `OSError`."""
    addresses = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE)
    with ExitStack() as on_failure:
        servers: list[socket.socket] = []
        for family, _, _, _, address in sorted(set(addresses)):  # IPv4 sorts first.
            try:
                server = socket.create_server(address, family=family, backlog=LISTEN_BACKLOG)
            except OSError as error:
                if servers and family == socket.AF_INET6 and error.errno in _DISABLED_FAMILY_ERRORS:
                    continue
                raise
            servers.append(on_failure.enter_context(server))
        on_failure.pop_all()
    for server in servers:
        server.setblocking(False)  # Every process shares this flag, and `socket.dup` sets it again.
        # Accepted sockets inherit it. It ends a connection whose client reads nothing.
        server.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(1000 * IDLE_TIMEOUT_S))
    return servers


class Listener:
    """Each protocol gets an armed guard, which it must close when its connection is lost."""

    def __init__(
        self,
        create_protocol: Callable[[ConnectionGuard], asyncio.Protocol],
        tls_context: ssl.SSLContext | None,
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._create_protocol = create_protocol
        self._tls_context = tls_context
        self._resources = ExitStack()
        self._limit = ConnectionLimit()
        self._handshakes: set[asyncio.Task[bool]] = set()

    def listen(self, servers: Sequence[socket.socket]) -> None:
        for server in servers:
            self._resources.enter_context(server)
            self._start_accepting(server)
            self._resources.callback(self._loop.remove_reader, server)

    async def close(self) -> None:
        """Stop accepting, and wait until each accepted connection has its protocol."""
        self._resources.close()
        if self._handshakes:
            await asyncio.wait(self._handshakes)

    def _start_accepting(self, server: socket.socket) -> None:
        if server.fileno() >= 0:
            self._loop.add_reader(server, self._accept_connections, server)

    def _accept_connections(self, server: socket.socket) -> None:
        for _ in range(MAX_ACCEPTS_PER_ITERATION):
            try:
                connection, address = server.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError as error:
                # Out of descriptors: the socket stays readable, so retrying at once would spin.
                logger.warning("cannot accept an API connection: %s", error)
                self._loop.remove_reader(server)
                self._loop.call_later(ERROR_DELAY_S, self._start_accepting, server)
                return
            self._start_handshake(
                connection, ConnectionGuard(self._limit, address[0], IDLE_TIMEOUT_S)
            )

    def _start_handshake(self, connection: socket.socket, guard: ConnectionGuard) -> None:
        def finish_handshake(task: asyncio.Task[bool]) -> None:
            self._handshakes.discard(task)
            if task.cancelled() or not task.result():
                guard.close()
                connection.close()

        task = self._loop.create_task(self._start_protocol(connection, guard))
        self._handshakes.add(task)
        task.add_done_callback(finish_handshake)
        guard.on_abort = task.cancel
        guard.arm_timer()

    async def _start_protocol(self, connection: socket.socket, guard: ConnectionGuard) -> bool:
        try:
            transport, _ = await self._loop.connect_accepted_socket(
                lambda: self._create_protocol(guard), connection, ssl=self._tls_context
            )
        except OSError:
            return False  # The client disconnected, or failed the TLS handshake.
        if guard.on_abort is not None:
            guard.on_abort = transport.abort
        return True
