"""What a coordinator replica knows about each site. None of it is replicated."""

import math
from dataclasses import dataclass, field

from msgspec.structs import replace

from stickystats.consensus.interface import Peer
from stickystats.coordinator.commit.replica_replies import ReplicaReplies
from stickystats.protocol.messages import (
    MAX_COPIED_BYTES,
    Acknowledgement,
    BlockReason,
    Call,
    LogPosition,
    Position,
    SchemaRange,
    Status,
    UnresolvedAttempt,
    encode,
)

# A leader sends a status every second.
SILENCE_TIMEOUT_MS = 3500.0
# A claim from a lower term wins after this much silence: terms go back when a site is restored.
LOWER_TERM_TIMEOUT_MS = 1500.0
# Sites report in groups: few enough wake-ups for an idle replica, and short enough for a release.
STATUS_GROUP_SIZE = 20
STATUS_GROUP_OFFSET_MS = 100
# An acknowledgement that says nothing new only aligns those groups, so it is sent this rarely.
ACKNOWLEDGEMENT_INTERVAL_MS = 5000
ALIGNED_STATUS_DELAYS_MS = range(750, 1010)  # A status arrives a round trip after its due time.
MAX_STATUS_GAP_MS = 1500
# Below this round trip, a call has no second copy: that costs the site more than a rare resend.
LOCAL_ROUND_TRIP_MS = 15.0
# A lost packet blocks its connection for over a round trip, so on a long path two connections are
# often blocked together. At low load, a site at this round trip or more gets a third copy,
# unless its replicas have been replying promptly.
DISTANT_ROUND_TRIP_MS = 50.0
# A token bucket for the log entries that a site causes by itself: events and reported charges.
MAX_LOG_CREDIT_BYTES = 16.0 * 2**20
LOG_CREDIT_BYTES_PER_MS = 64
MIN_LOG_ENTRY_BYTES = 1024


@dataclass(slots=True, eq=False)
class Link:
    name: str
    index: int  # In order of creation.
    peer: Peer | None = None  # The leader, while it is connected.
    replicas: dict[Peer, None] = field(default_factory=dict)  # All that are connected.
    replies: ReplicaReplies = field(default_factory=ReplicaReplies)
    term: int = 0
    leader_nonce: bytes = b""
    leader_since_ms: float = -math.inf  # When `leader_nonce` last changed.
    last_status_ms: float = 0.0
    is_serving: bool = False
    last_attempt: int = 0  # The highest attempt number that the site reports.
    event_number: int = 0  # The latest that the site reports.
    rollback_id: bytes = b""  # As the site reports it.
    schema_range: SchemaRange | None = None  # For the next acknowledgement.
    needs_sparse_floor: bool = False
    unresolved_attempts: tuple[UnresolvedAttempt, ...] = ()  # For the next acknowledgement.
    checked_revocation_ids: tuple[bytes, ...] = ()  # Those reported as lost, in this term.
    position: Position | None = None  # The latest in any reply; logged when an attempt closes.
    charged: dict[str, str] = field(default_factory=dict)  # By dataset, as the site reports.
    fence_id: bytes = b""  # As the site reports it.
    log_sequence: int = 0  # Of the coordinator's log position that the site has logged.
    last_cancellation_ids: dict[str, bytes] = field(default_factory=dict)
    tested_position: LogPosition | None = None  # The site's latest that revealed no rollback.
    package_version: str | None = None
    protocol_version: int = 0  # Of the latest status. Messages to the site must be valid in it.
    drifted_datasets: tuple[str, ...] = ()
    blocked_datasets: dict[str, BlockReason] = field(default_factory=dict)
    version_mismatch_ms: float = -math.inf  # When a replica's protocol versions were last refused.
    round_trip_ms: float = 0.0  # Smoothed, of small commits: they include a sync but no scan.
    min_round_trip_ms: float = math.inf
    log_credit_bytes: float = MAX_LOG_CREDIT_BYTES
    log_credit_ms: float = 0.0
    vote_time_ms: int = 0  # The site's Unix time in its latest `Votes`.
    # With the number of its interval. Unset by a status that is not routine.
    last_acknowledgement: tuple[Acknowledgement, float] | None = None
    needs_early_status: bool = False  # Until the next acknowledgement has asked for it.

    def is_up(self, now_ms: float) -> bool:
        """A site that is electing a leader is up: its other replicas keep calls for the winner."""
        return self.is_serving and self.is_reachable(now_ms)

    @property
    def is_disk_full(self) -> bool:
        """Such a site casts no new vote, but commits and aborts."""
        return "disk_full" in self.blocked_datasets.values()

    def is_reachable(self, now_ms: float) -> bool:
        return bool(self.replicas) and now_ms - self.last_status_ms < SILENCE_TIMEOUT_MS

    def set_connected(self, peer: Peer, is_connected: bool) -> None:
        if is_connected:
            self.replicas[peer] = None
        else:
            self.replicas.pop(peer, None)
            self.replies.remove_replica(peer)
        if self.peer == peer:
            self.peer = None

    def get_copy_count(self, is_busy: bool) -> int:
        """Return the number of replicas that get the first transmission of a call."""
        if self.min_round_trip_ms < LOCAL_ROUND_TRIP_MS:
            return 1
        if is_busy or self.min_round_trip_ms < DISTANT_ROUND_TRIP_MS:
            return 2
        return 2 if self.replies.are_prompt(self.replicas) else 3

    def record_round_trip(self, sample_ms: float) -> None:
        self.min_round_trip_ms = min(self.min_round_trip_ms, sample_ms)
        self.round_trip_ms += (sample_ms - self.round_trip_ms) / (8 if self.round_trip_ms else 1)

    def accept_status(self, peer: Peer, status: Status, now_ms: float) -> bool:
        """Route calls to `peer`, unless a leader of a later term is still heard."""
        is_contested = self.peer not in (None, peer) and status.term < self.term
        if is_contested and now_ms - self.last_status_ms < LOWER_TERM_TIMEOUT_MS:
            return False
        if (
            not status.is_routine
            or peer != self.peer
            or now_ms - self.last_status_ms > MAX_STATUS_GAP_MS
        ):
            self.last_acknowledgement = None
        if status.leader_nonce != self.leader_nonce:
            self.leader_nonce, self.leader_since_ms = status.leader_nonce, now_ms
        self.peer, self.term, self.protocol_version = peer, status.term, status.protocol_version
        self.last_status_ms, self.is_serving = now_ms, status.is_serving
        self.event_number = status.event_number
        self.schema_range, self.needs_sparse_floor = status.schema_range, status.needs_sparse_floor
        self.charged, self.last_attempt = status.charged, status.last_attempt
        self.rollback_id, self.unresolved_attempts = status.rollback_id, status.unresolved_attempts
        self.fence_id = status.log_position.fence_id if status.log_position else b""
        self.log_sequence = status.log_position.sequence if status.log_position else 0
        self.last_cancellation_ids = status.last_cancellation_ids or {}
        self.package_version = status.package_version
        self.drifted_datasets = status.drifted_datasets
        self.blocked_datasets = status.blocked_datasets
        self.replicas[peer] = None
        return True

    def get_status_delay_ms(self, now_ms: float) -> int:
        """Return the time, from 100 to 1,100 ms, until this site's group is due to report."""
        phase_ms = self.index // STATUS_GROUP_SIZE * STATUS_GROUP_OFFSET_MS
        return 100 + int((phase_ms - now_ms) % 1000)

    def take_status_delay_ms(self, now_ms: float) -> int:
        needs_early_status, self.needs_early_status = self.needs_early_status, False
        return 100 if needs_early_status else self.get_status_delay_ms(now_ms)

    def record_acknowledgement(self, acknowledgement: Acknowledgement, now_ms: float) -> bool:
        """Return False if the site reports on time, and has an equal one from this interval."""
        previous, self.last_acknowledgement = (
            self.last_acknowledgement,
            (replace(acknowledgement, status_delay_ms=0), now_ms // ACKNOWLEDGEMENT_INTERVAL_MS),
        )
        is_aligned = self.get_status_delay_ms(self.last_status_ms) in ALIGNED_STATUS_DELAYS_MS
        has_content = acknowledgement.offers is not None or acknowledgement.schema_part is not None
        is_new = (
            previous != self.last_acknowledgement or has_content or bool(acknowledgement.outcomes)
        )
        return is_new or not is_aligned

    def record_position(self, position: Position) -> None:
        if self.position is None or position.sequence > self.position.sequence:
            self.position = position

    def take_log_credit(self, size_bytes: int, now_ms: float) -> bool:
        """Return whether the site may add `size_bytes` to the log now. If not, it resends."""
        refill_bytes = (now_ms - self.log_credit_ms) * LOG_CREDIT_BYTES_PER_MS
        self.log_credit_bytes = min(self.log_credit_bytes + refill_bytes, MAX_LOG_CREDIT_BYTES)
        self.log_credit_ms = now_ms
        if self.log_credit_bytes <= 0:
            return False
        self.log_credit_bytes -= max(size_bytes, MIN_LOG_ENTRY_BYTES)
        return True


Links = tuple[Link, ...]


class CallOutbox:
    """Orders the calls to sites' leaders before the copies, which are rarely needed."""

    def __init__(self) -> None:
        self._calls: list[tuple[Peer, bytes]] = []
        self._copies: list[tuple[Peer, bytes]] = []

    def add_call(self, link: Link, call: Call, copy_count: int) -> None:
        """Address `call` to the site's leader, and to its least recently used followers."""
        peers = [peer for peer in link.replicas if peer != link.peer]
        if link.peer is not None:
            peers = [link.peer, *peers][: copy_count if len(call.body) <= MAX_COPIED_BYTES else 1]
        payload = encode(call)
        self._calls += [(peer, payload) for peer in peers[:1]]
        for peer in peers[1:]:
            link.replicas[peer] = link.replicas.pop(peer)
            self._copies.append((peer, payload))

    def take_messages(self) -> list[tuple[Peer, bytes]]:
        output, self._calls, self._copies = self._calls + self._copies, [], []
        return output
