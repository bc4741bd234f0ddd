"""What a coordinator replica knows about each site's leader. None of it is replicated."""

from dataclasses import dataclass, field

from stickystats.consensus.interface import Peer
from stickystats.protocol.messages import AnyCall, Position, Status

# A leader sends a status every second.
SILENCE_TIMEOUT_MS = 3500.0
# A claim from a lower term wins after this much silence: terms go back when a site is restored.
LOWER_TERM_TIMEOUT_MS = 1500.0
INITIAL_RESEND_TIMEOUT_MS = 100.0
MIN_RESEND_TIMEOUT_MS = 10.0
MAX_RESEND_TIMEOUT_MS = 1000.0


@dataclass(slots=True, eq=False)
class Link:
    name: str
    peer: Peer | None = None
    term: int = 0
    heard_ms: float = 0.0
    is_serving: bool = False
    position: Position | None = None  # The latest in any reply; logged when an attempt closes.
    round_trip_ms: float = 0.0
    deviation_ms: float = 0.0
    resend_timeout_ms: float = INITIAL_RESEND_TIMEOUT_MS
    outbox: list[AnyCall] = field(default_factory=list)

    def is_up(self, now_ms: float) -> bool:
        return (
            self.peer is not None
            and self.is_serving
            and now_ms - self.heard_ms < SILENCE_TIMEOUT_MS
        )

    def accept_status(self, peer: Peer, status: Status, now_ms: float) -> bool:
        """Route calls to `peer`, unless a leader of a later term is still heard."""
        is_contested = self.peer not in (None, peer) and status.term < self.term
        if is_contested and now_ms - self.heard_ms < LOWER_TERM_TIMEOUT_MS:
            return False
        self.peer, self.term = peer, status.term
        self.heard_ms, self.is_serving = now_ms, status.is_serving
        return True

    def record_round_trip(self, sample_ms: float) -> None:
        """Update the resend timeout with the smoothed mean and deviation, as TCP does."""
        if not self.round_trip_ms:
            self.round_trip_ms, self.deviation_ms = sample_ms, sample_ms / 2
        self.deviation_ms += (abs(sample_ms - self.round_trip_ms) - self.deviation_ms) / 4
        self.round_trip_ms += (sample_ms - self.round_trip_ms) / 8
        timeout_ms = self.round_trip_ms + max(4 * self.deviation_ms, MIN_RESEND_TIMEOUT_MS)
        self.resend_timeout_ms = min(timeout_ms, MAX_RESEND_TIMEOUT_MS)
