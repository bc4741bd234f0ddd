"""What the coordinator's leader knows of an active attempt; see `state.transitions`."""

from collections.abc import Iterable
from dataclasses import dataclass, field

import numpy as np

from stickystats.coordinator.commit.links import Links
from stickystats.coordinator.state.model import Request
from stickystats.coordinator.state.transitions import (
    TRANSITIONS,
    Event,
    Phase,
)
from stickystats.protocol import messages
from stickystats.protocol.messages import Refusal
from stickystats.query.statistics.pooled import read_mechanism


@dataclass(slots=True, eq=False)
class Attempt:
    request: Request
    is_heavy: bool
    # It was withdrawn after a leader may have sent its prepare. Its abort has the request.
    may_be_unaudited: bool = False
    phase: Phase = TRANSITIONS["queued"]["activated"]
    started_ms: float | None = None  # When it left `batching` for its prepare.
    call_id: bytes = b""  # Of its latest round.
    log_sequence: int = 0  # When its latest prepare started.
    is_open: bool = True  # In any phase, the log can withdraw or close it.
    refusals: dict[str, Refusal] = field(default_factory=dict)  # By site.
    screening_sites: frozenset[str] = frozenset()
    needs_full_network: bool = False  # A site may have lost its record of it in a rollback.
    had_invalid_reply: bool = False  # Its values may not fit their packed size.
    delaying_sites: tuple[str, ...] = ()  # Those that postponed the last finished prepare.
    # The answers to the latest round.
    postponing_sites: tuple[str, ...] = ()
    vote_signatures: bytes = b""

    def advance_phase(self, event: Event) -> None:
        assert self.is_open and event in TRANSITIONS[self.phase], (self.phase, event)
        self.phase = TRANSITIONS[self.phase][event]
        if self.phase == "aborting":
            assert (self.refusals or self.request.withdrawal) and not self.request.is_decided
        elif self.phase not in ("confirming", "closing"):
            assert not (self.refusals or self.request.withdrawal), self.phase
        self.had_invalid_reply |= event == "reply_invalid"
        self.needs_full_network |= event in ("postponed", "vote_lost")

    def count_votes(self, links: Links, now_ms: float) -> Event:
        """Return the outcome of a prepare that every site has answered."""
        self.delaying_sites, self.postponing_sites = self.postponing_sites, ()
        if self.delaying_sites:
            self.refusals = {}  # The next round repeats them.
            return "postponed"
        if self.refusals:
            return "refused"
        is_deciding = self.phase == "preparing" and not self.request.is_decided
        if is_deciding and read_mechanism(self.request.definitions[0]):
            return "accepted" if all(link.is_up(now_ms) for link in links) else "site_down"
        return "accepted"


def assign_vote_signatures(batch: list[Attempt], site_signatures: Iterable[bytes]) -> None:
    """Regroup each site's `Votes.signatures` by attempt. Those of a wrong length are left out."""
    row_bytes = len(batch) * messages.VOTE_SIGNATURE_BYTES
    rows = b"".join(item for item in site_signatures if len(item) == row_bytes)
    table = np.frombuffer(rows, np.uint8).reshape(-1, len(batch), messages.VOTE_SIGNATURE_BYTES)
    for index, attempt in enumerate(batch):
        attempt.vote_signatures = table[:, index].tobytes()
