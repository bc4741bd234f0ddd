"""The "join" channel of a coordinator's site port: one request and one response per connection."""

import asyncio
import hashlib
import ssl
from collections.abc import Awaitable, Callable, Collection

from stickystats.runtime.config import COORDINATOR_GROUP
from stickystats.runtime.net.connection import Channel, Connection, HandshakeError, dial_connection
from stickystats.runtime.net.proxy import Proxy
from stickystats.runtime.net.rpc import check_identity
from stickystats.runtime.tasks import TaskOwner

MAX_JOIN_CONNECTIONS = 32
JOIN_TIMEOUT_S = 15.0


def hash_certificate(certificate: bytes) -> bytes:
    """Return the SHA-256 of a DER `certificate`."""
    return hashlib.sha256(certificate).digest()


class JoinServer:
    """`handler` gets the hash of the caller's certificate and the request."""

    def __init__(
        self,
        handler: Callable[[bytes, bytes], Awaitable[bytes]],
        on_error: Callable[[Exception], None],
    ) -> None:
        self.certificate_hashes: Collection[bytes] = ()
        self._handler = handler
        self._tasks = TaskOwner(on_error)

    def accept_connection(self, connection: Connection) -> None:
        if hash_certificate(connection.certificate) not in self.certificate_hashes:
            raise HandshakeError("the invitation is unknown, revoked or replaced")
        if len(self._tasks) >= MAX_JOIN_CONNECTIONS:
            raise HandshakeError(f"{MAX_JOIN_CONNECTIONS} sites are joining already")
        self._tasks.start_task(self._serve_connection(connection, _expect_frame(connection)))

    def close(self) -> None:
        self._tasks.close()

    async def _serve_connection(
        self, connection: Connection, request: Awaitable[bytes | None]
    ) -> None:
        try:
            async with asyncio.timeout(JOIN_TIMEOUT_S):
                if (payload := await request) is not None:
                    certificate_hash = hash_certificate(connection.certificate)
                    response = await self._handler(certificate_hash, payload)
                    # Closing aborts the connection, so the caller closes first.
                    if connection.send(response):
                        await _expect_frame(connection)
        except TimeoutError:
            pass
        finally:
            connection.close("the join has ended")


async def call_site_port(
    replica: str,
    address: str,
    context: ssl.SSLContext,
    proxy: Proxy | None,
    channel: Channel,
    payload: bytes,
) -> bytes:
    """Send `payload` to the coordinator `replica`, and return its response or raise `OSError`."""
    connection = Connection(
        lambda connection: check_identity(connection.identity, COORDINATOR_GROUP, replica), channel
    )
    response = _expect_frame(connection, is_deferred=True)
    try:
        async with asyncio.timeout(JOIN_TIMEOUT_S):
            await dial_connection(connection, address, context, proxy)
            connection.send(payload)
            if (frame := await response) is None:
                raise ConnectionError(connection.close_reason)
            return frame
    finally:
        connection.close("the call has ended")


def _expect_frame(connection: Connection, is_deferred: bool = False) -> Awaitable[bytes | None]:
    """Return the next frame, or None on a close. `is_deferred` skips the hello."""
    future: asyncio.Future[bytes | None] = asyncio.get_running_loop().create_future()

    def resolve_future(frame: bytes | None = None) -> None:
        if not future.done():
            future.set_result(frame)

    def set_callbacks() -> None:
        connection.on_frame = connection.on_close = resolve_future

    if is_deferred:
        connection.on_established = set_callbacks
    else:
        set_callbacks()
    return future
