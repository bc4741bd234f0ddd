"""Moves leadership away from a replica that reaches fewer other groups than one of its peers.

Only leaders exchange calls. So a partition that separates a site's leader from the coordinator's
leader alone would stall every release, although both groups have a quorum and a working path.
"""

import asyncio
import logging
from collections.abc import Callable, Sequence
from contextlib import suppress

import msgspec

from stickystats.runtime.rpc import RpcError
from stickystats.runtime.transport import Transport

logger = logging.getLogger(__name__)

METHOD_NAME = "unreachable"
CHECK_INTERVAL_S = 1.0
CALL_TIMEOUT_S = 1.0
# After a restart of the other end, the replicas reconnect at slightly different times.
CONFIRMATION_COUNT = 2


class ReachabilityMonitor:
    def __init__(
        self,
        transport: Transport,
        peer_names: Sequence[str],
        is_leader: Callable[[], bool],
        transfer_leadership: Callable[[str], None],
    ) -> None:
        self._transport = transport
        self._peer_names = peer_names
        self._is_leader = is_leader
        self._transfer_leadership = transfer_leadership
        transport.register_method(METHOD_NAME, self._report_unreachable)

    async def run(self) -> None:
        confirmation_count = 0
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S)
            successor = await self._find_successor() if self._is_leader() else None
            confirmation_count = 0 if successor is None else confirmation_count + 1
            if successor is not None and confirmation_count >= CONFIRMATION_COUNT:
                logger.warning("handing leadership to %s, which has more connections", successor)
                self._transfer_leadership(successor)

    async def _find_successor(self) -> str | None:
        """Return a peer that reaches strictly more, so that leadership cannot move in a cycle."""
        for name in self._peer_names if self._transport.get_unreachable_names() else ():
            with suppress(RpcError):
                reply = await self._transport.call_replica(name, METHOD_NAME, b"", CALL_TIMEOUT_S)
                unreachable_names = msgspec.msgpack.decode(reply, type=set[str])
                if unreachable_names < self._transport.get_unreachable_names():
                    return name
        return None

    async def _report_unreachable(self, _: bytes) -> bytes:
        return msgspec.msgpack.encode(self._transport.get_unreachable_names())
