"""The commands that a replica has yet to append, or to forward to its leader.

A round of appends costs the group about ten wake-ups, however many entries it has. So commands wait
for one another, for an interval that grows with their recent rate: not at all below 100 a second,
and at most 20 ms.
"""

from math import exp

RATE_WINDOW_MS = 500
MIN_DELAYED_RATE_PER_S = 100
INTERVAL_MS_PER_RATE = 0.03
MAX_INTERVAL_MS = 20


class Proposals:
    def __init__(self, now_ms: float) -> None:
        self.commands: list[bytes] = []
        self.size_bytes = 0
        self.due_ms = self._taken_ms = now_ms
        self._rate_per_s = 0.0

    def add_command(self, command: bytes) -> None:
        self.commands.append(command)
        self.size_bytes += len(command)

    def take_commands(self, now_ms: float) -> list[bytes]:
        commands, self.commands, self.size_bytes = self.commands, [], 0
        self._rate_per_s *= exp((self._taken_ms - now_ms) / RATE_WINDOW_MS)
        self._rate_per_s += len(commands) * 1000 / RATE_WINDOW_MS
        interval_ms = (self._rate_per_s - MIN_DELAYED_RATE_PER_S) * INTERVAL_MS_PER_RATE
        self._taken_ms, self.due_ms = now_ms, now_ms + min(interval_ms, MAX_INTERVAL_MS)
        return commands
