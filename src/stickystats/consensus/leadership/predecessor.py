"""Recognizes slowness that follows the leadership, and so is caused by load and not by a machine.

A leader that replaces a slow one is itself replaced only if it is clearly worse. That tolerance
ends after `HOLD_DOWN_MS`, unless the two have swapped: the former leader has recovered, and the new
one is about as slow as it was.
"""

from collections.abc import Collection, Mapping
from dataclasses import dataclass

from stickystats.consensus.leadership.scores import RATIO

# A former leader may look healthy only because it has no load, so it is ineligible for this long.
HOLD_DOWN_MS = 5000


@dataclass(slots=True)
class SlowLeader:
    name: str
    peak_ms: float  # its highest score
    end_ms: float  # it is forgotten then


class Predecessor:
    def __init__(self, resolution_ms: float) -> None:
        """A score can understate a delay that has just begun by `resolution_ms`."""
        self._resolution_ms = resolution_ms
        self._current: SlowLeader | None = None
        self._previous: SlowLeader | None = None

    def compute_tolerance_ms(
        self,
        leader_name: str | None,
        scores_ms: Mapping[str, float],
        slow_names: Collection[str],
        now_ms: float,
    ) -> float:
        """Record one interval's scores, and return by how much the leader's limit is raised."""
        if leader_name is None or leader_name not in scores_ms:
            return 0
        self.record_leader(leader_name, scores_ms[leader_name], leader_name in slow_names, now_ms)
        previous = self._previous
        if previous is None or now_ms >= previous.end_ms or previous.name == leader_name:
            return 0
        if previous.name in slow_names:  # It was replaced before its whole delay was measured.
            previous.peak_ms = max(previous.peak_ms, scores_ms[previous.name])
        elif leader_name in slow_names and RATIO * scores_ms[leader_name] >= previous.peak_ms:
            previous.end_ms = now_ms + HOLD_DOWN_MS
        return RATIO * (previous.peak_ms + self._resolution_ms)

    def record_leader(self, name: str, score_ms: float, is_slow: bool, now_ms: float) -> None:
        if self._current and self._current.name != name:
            self._previous, self._current = self._current, None
        peak_ms = max(score_ms, self._current.peak_ms if self._current else 0)
        self._current = SlowLeader(name, peak_ms, now_ms + HOLD_DOWN_MS) if is_slow else None
