"""Bounds the number and the age of a port's connections that have shown no credentials.

At the limit, a new connection replaces the oldest one of the source address that has the most.
Refusing it instead would let idle connections exclude every valid client.
"""

import asyncio
import ipaddress
import resource
from collections import OrderedDict
from collections.abc import Callable

MAX_CONNECTIONS = 8192
MAX_DESCRIPTOR_SHARE = 0.25


def _get_source(host: str) -> str:
    """One IPv6 machine can use every address of its /64 network."""
    if ":" not in host:
        return host
    address = ipaddress.IPv6Address(host)
    return str(address.ipv4_mapped or int(address) >> 64)


class ConnectionLimit:
    def __init__(self) -> None:
        self._count = 0
        self._guards: dict[str, OrderedDict[ConnectionGuard, None]] = {}  # By source, oldest first.
        self._sources_by_count: dict[int, OrderedDict[str, None]] = {}

    def add_guard(self, guard: "ConnectionGuard") -> None:
        descriptor_count, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        if self._count >= min(MAX_CONNECTIONS, MAX_DESCRIPTOR_SHARE * descriptor_count):
            source = next(iter(self._sources_by_count[max(self._sources_by_count)]))
            next(iter(self._guards[source])).abort_connection()
        self._guards.setdefault(guard.source, OrderedDict())[guard] = None
        self._record_change(guard.source, 1)

    def remove_guard(self, guard: "ConnectionGuard") -> None:
        del self._guards[guard.source][guard]
        self._record_change(guard.source, -1)

    def _record_change(self, source: str, added_count: int) -> None:
        self._count += added_count
        count = len(self._guards[source])
        if old_count := count - added_count:
            del self._sources_by_count[old_count][source]
            if not self._sources_by_count[old_count]:
                del self._sources_by_count[old_count]
        if count:
            self._sources_by_count.setdefault(count, OrderedDict())[source] = None
        else:
            del self._guards[source]


class ConnectionGuard:
    """While it is armed, calls `on_abort` after `timeout_s`, or earlier if `limit` is reached."""

    def __init__(self, limit: ConnectionLimit, host: str, timeout_s: float) -> None:
        self.source = _get_source(host)
        self.on_abort: Callable[[], object] | None = None  # `None` once the connection is closed.
        self._limit = limit
        self._timeout_s = timeout_s
        self._timer: asyncio.TimerHandle | None = None

    def arm_timer(self) -> None:
        """Count the connection as unauthenticated, and start its timeout again."""
        self.disarm_timer()
        if self.on_abort is not None:
            self._limit.add_guard(self)
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(self._timeout_s, self.abort_connection)

    def restart_timer(self) -> None:
        if self._timer is not None:
            self.arm_timer()

    def disarm_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
            self._limit.remove_guard(self)

    def close(self) -> None:
        self.disarm_timer()
        self.on_abort = None

    def abort_connection(self) -> None:
        on_abort = self.on_abort
        self.close()
        if on_abort is not None:
            on_abort()
