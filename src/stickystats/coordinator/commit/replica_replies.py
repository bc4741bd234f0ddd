"""Detects packet loss and silent replicas at a site, from the replies to the copies of its calls.

A lost packet blocks its connection for over a round trip, so that copy's reply arrives long after
the first. Time is counted in calls, since the share of late replies decides whether a further
copy is worth its cost. See journal/call-copies.md.
"""

import math
from collections.abc import Iterable

from stickystats.consensus.interface import Peer

LATE_REPLY_CALL_COUNT = 100  # A late reply counts for this many calls. So does a new site.
# The followers get the second copy in turn, so one failed copy makes a gap of 3 calls.
MAX_UNANSWERED_CALL_COUNT = 4
MAX_RECENT_CALL_COUNT = 16


class ReplicaReplies:
    def __init__(self) -> None:
        self._first_reply_times_ms: dict[bytes, float] = {}  # By call id, oldest first.
        self._call_count = 0  # Of the answered calls. The following are earlier values of it.
        self._late_call_count = 0
        self._replica_call_counts: dict[Peer, int] = {}  # At each replica's latest reply.

    def record_reply(self, peer: Peer, call_id: bytes, max_delay_ms: float, now_ms: float) -> None:
        """A reply is late if it follows the first one to its call by over `max_delay_ms`."""
        times_ms = self._first_reply_times_ms
        if call_id not in times_ms:
            times_ms[call_id] = now_ms
            self._call_count += 1
            if len(times_ms) > MAX_RECENT_CALL_COUNT:
                del times_ms[next(iter(times_ms))]
        elif now_ms - times_ms[call_id] > max_delay_ms:
            self._late_call_count = self._call_count
        self._replica_call_counts[peer] = self._call_count

    def remove_replica(self, peer: Peer) -> None:
        self._replica_call_counts.pop(peer, None)

    def are_prompt(self, replicas: Iterable[Peer]) -> bool:
        """Return whether no recent reply was late, and each of `replicas` has replied recently."""
        min_count = self._call_count - MAX_UNANSWERED_CALL_COUNT
        return self._call_count - self._late_call_count >= LATE_REPLY_CALL_COUNT and all(
            self._replica_call_counts.get(peer, -math.inf) >= min_count for peer in replicas
        )
