"""Request and response inside one group, on connections separate from the consensus traffic."""

import asyncio
import logging
import ssl
from collections.abc import Awaitable, Callable, Mapping
from typing import Literal, Self

import msgspec

from stickystats.consensus.errors import DamagedState
from stickystats.runtime.config import ConfigError, GroupConfig
from stickystats.runtime.net.connection import (
    Channel,
    Connection,
    HandshakeError,
    Identity,
    create_tls_context,
    dial_connection,
)
from stickystats.runtime.net.proxy import Proxy
from stickystats.runtime.net.revocations import RevocationStore
from stickystats.runtime.tasks import TaskOwner

MAX_RUNNING_CALLS = 1024
LEADER_RETRY_S = 0.05
LEADER_CONNECT_WAIT_S = 0.25

Handler = Callable[[bytes], Awaitable[bytes]]

logger = logging.getLogger(__name__)


class RpcError(Exception):
    """A call failed. Raised by a handler, it reaches the caller with its message."""


class NotLeader(RpcError):
    """This replica cannot serve the call now; `call_leader` tries the others."""


class RpcUnavailable(RpcError):
    """No response: a connection failure or a timeout. The handler may have run."""


class Request(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    call_id: int
    method: str
    payload: bytes


class Response(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    call_id: int
    status: Literal["ok", "error", "not_leader"]
    payload: bytes


class RpcServer:
    """Runs handlers. A handler runs to completion even if its caller disconnects."""

    def __init__(
        self, on_error: Callable[[Exception], None], max_running_calls: int | None = None
    ) -> None:
        self._max_running_calls = max_running_calls
        self.handlers: dict[str, Handler] = {}
        self._tasks = TaskOwner(on_error)

    def receive_request(self, connection: Connection, frame: bytes) -> None:
        try:
            request = msgspec.msgpack.decode(frame, type=Request)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            connection.close(f"invalid request: {error}")
            return
        if len(self._tasks) >= (limit := self._max_running_calls or MAX_RUNNING_CALLS):
            connection.close(f"more than {limit} calls are running")
            return
        self._tasks.start_task(self._run_handler(connection, request))

    def close(self) -> None:
        self._tasks.close()

    async def _run_handler(self, connection: Connection, request: Request) -> None:
        try:
            handler = self.handlers.get(request.method)
            if handler is None:
                raise RpcError(f"unknown method {request.method!r}")
            response = Response(request.call_id, "ok", await handler(request.payload))
        except (NotLeader, DamagedState) as error:  # A damaged replica restarts and recovers.
            response = Response(request.call_id, "not_leader", str(error).encode())
        except RpcError as error:
            response = Response(request.call_id, "error", str(error).encode())
        except Exception as error:
            logger.exception("RPC handler failed", extra={"method": request.method})
            message = f"method {request.method!r} failed: {type(error).__name__}: {error}"
            response = Response(request.call_id, "error", message.encode())
        if not connection.send(msgspec.msgpack.encode(response)):
            connection.close("the response exceeds the send buffer")


class _ClientConnection:
    """The calls in flight on one connection."""

    def __init__(self, authorize: Callable[[Connection], None], channel: Channel) -> None:
        self._authorize = authorize
        self._next_call_id = 0
        self._pending: dict[int, asyncio.Future[Response | None]] = {}
        self.connection = Connection(self._attach_connection, channel)
        self.dial_task: asyncio.Task[OSError | None] | None = None

    async def dial(
        self, address: str, context: ssl.SSLContext, proxy: Proxy | None
    ) -> OSError | None:
        try:
            await dial_connection(self.connection, address, context, proxy)
        except OSError as error:
            self.connection.close(str(error))
            return error
        except Exception as error:
            # Every caller may have timed out, so none is certain to read this task's result.
            logger.exception("a dial failed", extra={"address": address})
            self.connection.close(repr(error))
            return ConnectionError(repr(error))
        return None

    async def call(self, method: str, payload: bytes) -> Response:
        assert self.dial_task is not None
        await asyncio.wait([self.dial_task])
        if self.dial_task.cancelled():
            raise ConnectionError("the client is closed")
        if error := self.dial_task.result():
            raise error
        call_id = self._next_call_id
        self._next_call_id += 1
        if not self.connection.send(msgspec.msgpack.encode(Request(call_id, method, payload))):
            raise ConnectionError(f"cannot send a request of {len(payload)} bytes")
        future: asyncio.Future[Response | None] = asyncio.get_running_loop().create_future()
        self._pending[call_id] = future
        try:
            response = await future
        finally:
            del self._pending[call_id]
        if response is None:
            raise ConnectionError(self.connection.close_reason)
        return response

    def _attach_connection(self, connection: Connection) -> None:
        self._authorize(connection)
        connection.on_frame = self._receive_response
        connection.on_close = self._fail_calls

    def _receive_response(self, frame: bytes) -> None:
        response = msgspec.msgpack.decode(frame, type=Response)
        future = self._pending.get(response.call_id)
        if future is not None and not future.done():
            future.set_result(response)

    def _fail_calls(self) -> None:
        for future in self._pending.values():
            if not future.done():
                future.set_result(None)


class RpcClient:
    """Calls the replicas of `group`, over one lazily opened connection each."""

    def __init__(
        self,
        group: str,
        peers: Mapping[str, str],
        context: ssl.SSLContext,
        channel: Channel = "rpc",
        proxy: Proxy | None = None,
    ) -> None:
        self._channel = channel
        self._proxy = proxy
        self.is_revoked: Callable[[Identity], bool] = lambda identity: False
        self._group = group
        self._peers = peers
        self._context = context
        self._clients: dict[str, _ClientConnection] = {}
        self._leader_hint: str | None = None

    async def call(self, replica: str, method: str, payload: bytes, timeout_s: float) -> bytes:
        """Call `method` on `replica`, once. Raises `RpcError` or a subclass."""
        return await self._call(self._get_client(replica), replica, method, payload, timeout_s)

    async def call_leader(self, method: str, payload: bytes, timeout_s: float) -> bytes:
        """Call replicas until one neither raises `NotLeader` nor fails to respond.

        `method` must be idempotent, since a call whose connection closes is repeated.
        """
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_s
        failures: dict[str, str] = {}
        while loop.time() < deadline:
            for replica in sorted(self._peers, key=lambda name: name != self._leader_hint):
                client = self._get_client(replica)
                assert client.dial_task is not None
                # A paused process accepts TCP connections but never completes the handshake.
                await asyncio.wait([client.dial_task], timeout=LEADER_CONNECT_WAIT_S)
                if not client.dial_task.done() or loop.time() >= deadline:
                    failures.setdefault(replica, f"replica {replica} does not respond")
                    continue
                try:
                    remaining_s = deadline - loop.time()
                    result = await self._call(client, replica, method, payload, remaining_s)
                except NotLeader as error:
                    failures[replica] = f"replica {replica}: {str(error) or 'not the leader'}"
                except RpcUnavailable as error:
                    failures[replica] = str(error)
                else:
                    self._leader_hint = replica
                    return result
            await asyncio.sleep(LEADER_RETRY_S)
        raise RpcUnavailable(
            f"group {self._group} has no reachable leader after {timeout_s:g} s "
            f"({'; '.join(failures.values())}); check `stickystats cluster status`"
        )

    def close(self) -> None:
        for client in self._clients.values():
            assert client.dial_task is not None
            client.dial_task.cancel()
            client.connection.close("the client is closed")
        self._clients.clear()

    async def _call(
        self, client: _ClientConnection, replica: str, method: str, payload: bytes, timeout_s: float
    ) -> bytes:
        try:
            async with asyncio.timeout(timeout_s):
                response = await client.call(method, payload)
        except OSError as error:
            reason = str(error) or f"no response to {method!r} within {timeout_s:.3g} s"
            raise RpcUnavailable(f"replica {replica} at {self._peers[replica]}: {reason}") from None
        if response.status == "ok":
            return response.payload
        error_type = NotLeader if response.status == "not_leader" else RpcError
        raise error_type(response.payload.decode())

    def _get_client(self, replica: str) -> _ClientConnection:
        if replica not in self._peers:
            raise RpcError(f"group {self._group} has no replica {replica!r}")

        def authorize(connection: Connection) -> None:
            check_identity(connection.identity, self._group, replica)
            if self.is_revoked(connection.identity):
                raise HandshakeError(f"certificate {connection.identity.serial:x} is revoked")

        client = self._clients.get(replica)
        if client is None or client.connection.is_closed:
            client = self._clients[replica] = _ClientConnection(authorize, self._channel)
            client.dial_task = asyncio.create_task(
                client.dial(self._peers[replica], self._context, self._proxy)
            )
        return client


class GroupClient(RpcClient):
    """The client of steward and operator commands; an asynchronous context manager."""

    def __init__(self, config: GroupConfig) -> None:
        files = (config.certificate_file, config.key_file, config.authority_file)
        try:
            context = create_tls_context(*files, is_server=False)
        except OSError as error:
            raise ConfigError(
                f"cannot load {', '.join(map(str, files))}: {error}; see `certificates renew`"
            ) from error
        super().__init__(config.group, config.peers, context)
        revocations = RevocationStore(config.authority_file.parent)
        revocations.load_lists(config.group, config.authority_file.read_bytes())
        if problem := revocations.problems.get(config.group):
            raise OSError(problem)
        self.is_revoked = revocations.is_revoked

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()


def check_identity(identity: Identity, group: str, name: str) -> None:
    if (identity.group, identity.name) != (group, name):
        raise HandshakeError(
            f"certificate names {identity.group}/{identity.name}, expected {group}/{name}"
        )
