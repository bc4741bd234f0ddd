"""Moves leadership away from a virtual machine whose hypervisor withholds its CPU time.

Every release waits for the slowest site, so one such machine delays the whole network. The signal
is steal time: unlike latency, it does not follow the leader to its next machine. See
journal/scale.md.
"""

import asyncio
import logging
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from stickystats.runtime.leadership import LeadershipControl
from stickystats.runtime.rpc import RpcError
from stickystats.runtime.transport import Transport

logger = logging.getLogger(__name__)

METHOD_NAME = "cpu_ticks"
PROC_STAT_PATH = Path("/proc/stat")
CHECK_INTERVAL_S = 5.0
CALL_TIMEOUT_S = 1.0
MIN_STEAL_FRACTION = 0.25
MIN_STOLEN_TICKS = 25  # Per check. A fraction of fewer ticks is mostly rounding.
MIN_IMPROVEMENT_FACTOR = 3
# Without this, the leaders that leave one machine would saturate another.
MIN_IDLE_FRACTION = 0.4
CONFIRMATION_COUNT = 2


class CpuTicks(NamedTuple):
    """A machine's counters, summed over its CPUs, in hundredths of a second."""

    busy: int
    stolen: int
    idle: int

    def get_steal_fraction(self, earlier: "CpuTicks") -> float:
        """Return the part of the CPU time requested since `earlier` that was withheld."""
        stolen = self.stolen - earlier.stolen
        return stolen / max(stolen + self.busy - earlier.busy, 1)

    def get_idle_fraction(self, earlier: "CpuTicks") -> float:
        return (self.idle - earlier.idle) / max(sum(self) - sum(earlier), 1)


def read_cpu_ticks() -> CpuTicks:
    """Return zeros where the counters are unavailable, as under systemd's `ProcSubset=pid`."""
    try:
        with PROC_STAT_PATH.open("rb") as file:
            fields = file.readline().split()[1:9]
        user, nice, system, idle, iowait, irq, softirq, steal = map(int, fields)
    except (OSError, ValueError):
        return CpuTicks(0, 0, 0)
    return CpuTicks(user + nice + system + irq + softirq, steal, idle + iowait)


class StealPolicy:
    """One leader's decisions. All machines' counters must be read at the same instants."""

    def __init__(self) -> None:
        self._own_ticks: CpuTicks | None = None
        self._steal_fraction = 0.0
        self._peers: dict[str, tuple[CpuTicks, int]] = {}  # With consecutive better intervals.

    def add_own_ticks(self, ticks: CpuTicks) -> bool:
        """Return whether this machine lost enough time to compare it with the peers."""
        earlier, self._own_ticks = self._own_ticks or ticks, ticks
        self._steal_fraction = ticks.get_steal_fraction(earlier)
        is_significant = ticks.stolen - earlier.stolen >= MIN_STOLEN_TICKS
        return is_significant and self._steal_fraction >= MIN_STEAL_FRACTION

    def select_successor(self, peer_ticks: dict[str, CpuTicks]) -> str | None:
        """Call this after every `add_own_ticks`. An absent peer's count is reset."""
        previous, self._peers = self._peers, {}
        idle_fractions = {}
        for name, ticks in peer_ticks.items():
            earlier, count = previous.get(name, (ticks, 0))
            idle_fraction = ticks.get_idle_fraction(earlier)
            is_better = (
                idle_fraction >= MIN_IDLE_FRACTION
                and ticks.get_steal_fraction(earlier) * MIN_IMPROVEMENT_FACTOR
                < self._steal_fraction
            )
            count = count + 1 if is_better else 0
            self._peers[name] = (ticks, count)
            if count >= CONFIRMATION_COUNT:
                idle_fractions[name] = idle_fraction
        return max(idle_fractions, key=idle_fractions.__getitem__, default=None)


class StealMonitor:
    def __init__(self, transport: Transport, control: LeadershipControl) -> None:
        self._transport = transport
        self._control = control
        transport.register_method(METHOD_NAME, self._report_ticks)

    async def run(self) -> None:
        policy = StealPolicy()
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S)
            if not self._control.is_leader():
                policy = StealPolicy()
                continue
            is_starved = policy.add_own_ticks(read_cpu_ticks())
            peer_ticks = await self._fetch_ticks() if is_starved else {}
            if successor := policy.select_successor(peer_ticks):
                logger.warning("handing leadership to %s, which has less steal time", successor)
                self._control.transfer_leadership(successor)
                policy = StealPolicy()

    async def _fetch_ticks(self) -> dict[str, CpuTicks]:
        """Omit a peer with fewer connections, because it would hand leadership back."""
        peer_ticks = {}
        for name in self._control.peer_names:
            with suppress(RpcError):  # Version 0.1.0 lacks the method.
                reply = await self._transport.call_replica(name, METHOD_NAME, b"", CALL_TIMEOUT_S)
                ticks, unreachable = msgspec.msgpack.decode(reply, type=tuple[CpuTicks, set[str]])
                if unreachable <= self._transport.get_unreachable_names():
                    peer_ticks[name] = ticks
        return peer_ticks

    async def _report_ticks(self, _: bytes) -> bytes:
        return msgspec.msgpack.encode((read_cpu_ticks(), self._transport.get_unreachable_names()))
