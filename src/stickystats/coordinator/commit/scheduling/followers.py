"""Which followers take over the leader's work on a batch: its calls, replies and documents."""

import math
from collections import Counter

from stickystats.consensus.interface import Group
from stickystats.coordinator.commit.scheduling.batching import MAX_BATCH_VALUES
from stickystats.protocol.messages import Message, encode

# Active attempts times sites: 12 attempts at 40 sites, and any attempt at 500.
MIN_DELEGATED_LOAD = 500
SITES_PER_SLICE = 128  # Slices are larger if there are too few followers.
FAILURE_BACKOFF_MS = 5000.0
STALL_TIMEOUT_MS = 100.0  # Without progress, while Raft finds the follower slow.
# In a network of several slices, the work itself can make a follower look slow, and the leader
# could not do it all. There, a follower that has made progress this recently stays in use.
RECENT_PROGRESS_MS = 500.0
MAX_UNDELEGATED_ACTIVE_COUNT = 100  # With more attempts, the leader's event loop bounds the rate.


def count_slices(site_count: int) -> int:
    return math.ceil(site_count / SITES_PER_SLICE)


def should_leader_assemble(value_count: int, active_count: int, site_count: int) -> bool:
    """A large document would take longer to reach the leader than to assemble there.

    `value_count` is per site and batch. See journal/large-documents.md.
    """
    return (
        value_count > MAX_BATCH_VALUES
        and active_count <= MAX_UNDELEGATED_ACTIVE_COUNT
        and site_count <= 2 * SITES_PER_SLICE
    )


class Followers:
    """Lives for one term of leadership."""

    def __init__(self, group: Group) -> None:
        self._group = group
        self._names = list(group.peer_names)  # The least recent assembler first.
        self._failure_times_ms = dict.fromkeys(self._names, -math.inf)
        self._progress_times_ms = dict.fromkeys(self._names, -math.inf)

    def send_message(self, name: str, message: Message) -> None:
        self._group.send_to_replica(name, encode(message))

    def select_names(
        self, active_count: int, site_count: int, pending_counts: Counter[str], now_ms: float
    ) -> tuple[str, ...]:
        """Return a follower per slice, by ascending `pending_counts`, or none at low load."""
        if active_count * site_count < MIN_DELEGATED_LOAD:
            return ()
        slice_count = count_slices(site_count)
        names = [name for name in self._names if self._is_usable(name, slice_count, now_ms)]
        return tuple(sorted(names, key=pending_counts.__getitem__)[:slice_count])

    def record_assembler(self, name: str) -> None:
        self._names.sort(key=name.__eq__)

    def record_progress(self, name: str, now_ms: float) -> None:
        self._progress_times_ms[name] = now_ms

    def record_failure(self, name: str, now_ms: float) -> None:
        """Earlier backoffs start again, so that repeated failures end with the leader's turn."""
        for other, time_ms in self._failure_times_ms.items():
            if other == name or now_ms < time_ms + FAILURE_BACKOFF_MS:
                self._failure_times_ms[other] = now_ms

    def has_slow_follower(self) -> bool:
        """Without one, `detect_stall` is false for every follower."""
        return any(self._group.is_replica_slow(name) for name in self._names)

    def detect_stall(self, name: str, due_ms: float, now_ms: float) -> bool:
        """`due_ms` is the time from which progress is expected."""
        deadline_ms = max(due_ms, self._progress_times_ms[name]) + STALL_TIMEOUT_MS
        has_stalled = now_ms >= deadline_ms and self._group.is_replica_slow(name)
        if has_stalled:
            self._progress_times_ms[name] = -math.inf
        return has_stalled

    def _is_usable(self, name: str, slice_count: int, now_ms: float) -> bool:
        if now_ms < self._failure_times_ms[name] + FAILURE_BACKOFF_MS:
            return False
        is_working = now_ms < self._progress_times_ms[name] + RECENT_PROGRESS_MS
        return (slice_count > 1 and is_working) or not self._group.is_replica_slow(name)
