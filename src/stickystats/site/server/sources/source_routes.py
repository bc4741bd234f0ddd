"""Carries a check of the sources to another host: directly, or through a third replica.

A leader keeps its quorum without its link to the sources' only holder. Its votes would then wait
for as long as that link is cut.
"""

import asyncio
from collections.abc import Mapping
from contextlib import suppress

from stickystats.protocol.source_report import SourceReport
from stickystats.runtime.net.rpc import RpcError
from stickystats.runtime.net.transport import Transport
from stickystats.site.commit.sources.drift import CheckResult
from stickystats.site.server.methods import (
    Channel,
    CheckSources,
    Request,
    call_method,
    register_method,
)

CHECK_TIMEOUT_S = 2.0
FORWARDING_DELAY_S = 0.25  # After the direct call has started.


class ForwardSourceCheck(Request[CheckResult], frozen=True):
    """Send `request` to the replicas on the host of `replica`, and return the result."""

    replica: str
    request: CheckSources


class SourceRoutes:
    def __init__(self, hosts: Mapping[str, str], peers: Mapping[str, Channel]) -> None:
        """`hosts` has every replica's current host, and `peers` a channel to each other one."""
        self._hosts = hosts
        self._peers = peers
        self._names = list(peers)  # In the order in which they are tried.
        self._forwarded_hosts: set[str] = set()  # Their latest result was a forwarded one.

    def register_methods(self, transport: Transport) -> None:
        register_method(transport, ForwardSourceCheck, self._forward_check)

    async def call_host(self, host: str, request: CheckSources) -> CheckResult:
        """Return the first result of any route. Their calls poll one check, by `check_id`."""
        if not (names := self._list_replicas(host)):
            return "unreachable"  # Its last replica has moved since the check began.
        direct_call = asyncio.create_task(self._call_directly(host, request))
        pending = {direct_call}
        try:
            if host not in self._forwarded_hosts:
                await asyncio.wait(pending, timeout=FORWARDING_DELAY_S)
            if not direct_call.done() or direct_call.result() == "unreachable":
                forwarded = ForwardSourceCheck(names[0], request)
                pending.update(
                    asyncio.create_task(_request_forwarding(channel, forwarded, host))
                    for name, channel in self._peers.items()
                    if self._hosts[name] != host
                )
            while pending:
                done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                for call in done:
                    if (result := call.result()) != "unreachable":
                        if call is direct_call:
                            self._forwarded_hosts.discard(host)
                        else:
                            self._forwarded_hosts.add(host)
                        return result
            return "unreachable"
        finally:
            for call in pending:
                call.cancel()

    def _list_replicas(self, host: str) -> list[str]:
        return [name for name in self._names if self._hosts[name] == host]

    async def _forward_check(self, forwarded: ForwardSourceCheck) -> CheckResult:
        if forwarded.replica not in self._peers:
            raise ValueError(f"{forwarded.replica!r} is not a peer of this replica")
        return await self._call_directly(self._hosts[forwarded.replica], forwarded.request)

    async def _call_directly(self, host: str, request: CheckSources) -> CheckResult:
        """Any replica on a host answers for it. One that failed is tried last the next time."""
        for name in self._list_replicas(host):
            if self._hosts[name] != host:
                continue  # It has moved during the previous call.
            try:
                return await call_method(self._peers[name], request, CHECK_TIMEOUT_S)
            except RpcError:
                self._names.remove(name)
                self._names.append(name)
        return "unreachable"


async def _request_forwarding(
    channel: Channel, forwarded: ForwardSourceCheck, host: str
) -> CheckResult:
    """The forwarder may know of a move that this replica has missed, or miss one itself."""
    with suppress(RpcError):
        result = await call_method(channel, forwarded, CHECK_TIMEOUT_S)
        if not isinstance(result, SourceReport) or result.host == host:
            return result
    return "unreachable"
