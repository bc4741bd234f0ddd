"""Carries a check of the sources to another host: directly, or through a third replica.

A leader keeps its quorum without its link to a holder of the sources. That holder is not down, so
it must still be checked.
"""

import asyncio
from collections.abc import Mapping
from contextlib import suppress

from stickystats.protocol.source_report import SourceReport
from stickystats.runtime.net.rpc import RpcError, RpcUnavailable
from stickystats.runtime.net.transport import Transport
from stickystats.site.commit.sources.drift import CheckResult
from stickystats.site.commit.sources.probes import SILENCE_TIMEOUT_MS
from stickystats.site.server.methods import (
    Channel,
    CheckSources,
    Request,
    call_method,
    register_method,
)

CHECK_TIMEOUT_S = 2.0
FALLBACK_DELAY_S = SILENCE_TIMEOUT_MS / 2000  # From the call on the first route to the others.


class ForwardSourceCheck(Request[CheckResult], frozen=True):
    """Send `request` to `replica`, and return the result."""

    replica: str
    request: CheckSources


class SourceRoutes:
    def __init__(self, hosts: Mapping[str, str], peers: Mapping[str, Channel]) -> None:
        """`hosts` has every replica's current host, and `peers` a channel to each other one."""
        self._hosts = hosts
        self._peers = peers
        self._fallback_hosts: set[str] = set()  # Their latest result was not the first route's.

    def register_methods(self, transport: Transport) -> None:
        register_method(transport, ForwardSourceCheck, self._forward_check)

    async def call_host(self, host: str, request: CheckSources) -> CheckResult:
        """Return the first answer of any replica on `host`, by any route."""
        if not (names := [name for name in self._peers if self._hosts[name] == host]):
            return "unreachable"  # Its last replica has moved since the check began.
        first_call = asyncio.create_task(self._call_replica(names[0], request))
        pending = {first_call}
        try:
            if host not in self._fallback_hosts:
                await asyncio.wait(pending, timeout=FALLBACK_DELAY_S)
            if not first_call.done() or first_call.result() == "unreachable":
                calls = [self._call_replica(name, request) for name in names[1:]]
                calls += [
                    _request_forwarding(channel, ForwardSourceCheck(name, request), host)
                    for forwarder, channel in self._peers.items()
                    if forwarder not in names
                    for name in names
                ]
                pending.update(map(asyncio.create_task, calls))
            while pending:
                done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                for call in done:
                    if (result := call.result()) != "unreachable":
                        if call is first_call:
                            self._fallback_hosts.discard(host)
                        else:
                            self._fallback_hosts.add(host)
                        return result
            return "unreachable"
        finally:
            for call in pending:
                call.cancel()

    async def _forward_check(self, forwarded: ForwardSourceCheck) -> CheckResult:
        if forwarded.replica not in self._peers:
            raise ValueError(f"{forwarded.replica!r} is not a peer of this replica")
        return await self._call_replica(forwarded.replica, forwarded.request)

    async def _call_replica(self, name: str, request: CheckSources) -> CheckResult:
        try:
            return await call_method(self._peers[name], request, CHECK_TIMEOUT_S)
        except RpcUnavailable:
            return "unreachable"
        except RpcError:
            return "failed"


async def _request_forwarding(
    channel: Channel, forwarded: ForwardSourceCheck, host: str
) -> CheckResult:
    """The forwarder may know of a move that this replica has missed, or miss one itself."""
    with suppress(RpcError):
        result = await call_method(channel, forwarded, CHECK_TIMEOUT_S)
        if not isinstance(result, SourceReport) or result.host == host:
            return result
    return "unreachable"
