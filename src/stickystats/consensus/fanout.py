"""Chooses the followers that get entries at once. The others get them with the next round.

A commit needs only a majority, so sending each batch to every follower costs a group of three half
as many syncs and wake-ups again. This affects timing alone: what counts towards a commit is decided
in `leader`.
"""

from dataclasses import dataclass
from math import inf
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from stickystats.consensus.leader import Progress
    from stickystats.consensus.raft import Raft

SAMPLE_WEIGHT = 0.25
# The followers of the highest rank are used unless others are faster by this much.
SWITCH_MARGIN_MS = 1.0


@dataclass(slots=True)
class WriteLatency:
    """How long one replica takes to make an entry durable, as the leader sees it."""

    mean_ms: float = 0
    _timed_index: int = 0
    _start_ms: float = inf

    def record_indexes(self, sent_index: int, durable_index: int, now_ms: float) -> None:
        if durable_index < self._timed_index:
            return
        if self._timed_index:
            self.mean_ms += SAMPLE_WEIGHT * (now_ms - self._start_ms - self.mean_ms)
        is_pending = durable_index < sent_index
        self._timed_index, self._start_ms = (sent_index, now_ms) if is_pending else (0, inf)

    def estimate_ms(self, now_ms: float) -> float:
        return max(self.mean_ms, now_ms - self._start_ms)


class Fanout:
    def __init__(self, raft: "Raft", progress: dict[str, "Progress"]) -> None:
        self._raft = raft
        self._progress = progress
        self._latencies = {name: WriteLatency() for name in (raft.name, *progress)}
        self._default_spares = sorted(progress, key=raft.ranks.__getitem__)[: len(progress) // 2]
        self._deferred_names: list[str] = []
        # If `_timed_index` is not committed by `deadline_ms`, no follower is deferred until it is.
        self._timed_index = 0
        self.deadline_ms = inf

    def record_progress(self) -> None:
        """Call this after each batch of appends."""
        raft, latencies = self._raft, self._latencies
        latencies[raft.name].record_indexes(raft.log.last_index, raft.durable_index, raft.now_ms)
        for name, progress in self._progress.items():
            latencies[name].record_indexes(progress.sent_index, progress.match_index, raft.now_ms)

    def select_deferred_names(self) -> list[str]:
        """Return the followers whose entries can wait. Call this before each batch of appends."""
        raft = self._raft
        if raft.commit_index < self._timed_index:
            if raft.now_ms >= self.deadline_ms or raft.disconnected_names:
                self._deferred_names, self.deadline_ms = [], inf
        elif raft.commit_index < raft.log.last_index:
            self._timed_index = raft.log.last_index
            self._deferred_names = self._find_spare_followers()
            delay_ms = raft.settings.fanout_timeout_ms if self._deferred_names else inf
            self.deadline_ms = raft.now_ms + delay_ms
        else:
            self.deadline_ms = inf
        return self._deferred_names

    def _find_spare_followers(self) -> list[str]:
        """Return the followers outside the fastest majority, which need not include the leader."""
        raft, now_ms = self._raft, self._raft.now_ms
        if not raft.is_trusted or raft.disconnected_names:
            return []
        if any([item.is_probing or not item.is_trusted for item in self._progress.values()]):
            return []
        ranking = []
        for name, latency in self._latencies.items():
            margin_ms = SWITCH_MARGIN_MS if name in self._default_spares else 0
            ranking.append((name in raft.slow_names, latency.estimate_ms(now_ms) + margin_ms, name))
        slowest = sorted(ranking, reverse=True)[: len(self._default_spares)]
        return [name for *_, name in slowest if name != raft.name]
