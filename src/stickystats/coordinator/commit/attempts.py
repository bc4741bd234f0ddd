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
    is_open: bool = True  # In any phase, the log can supersede it or show that it was closed.
    refusals: dict[str, Refusal] = field(default_factory=dict)  # By site.
    screening_sites: frozenset[str] = frozenset()
    needs_full_network: bool = False  # A site may have lost its record of it in a rollback.
    had_invalid_reply: bool = False  # Its values may not fit their packed size.
    are_predecessors_void: bool = False  # As in some site's `Votes`.
    delaying_sites: tuple[str, ...] = ()  # Those that postponed the last finished prepare.
    # The answers to the latest round.
    postponing_sites: tuple[str, ...] = ()
    vote_signatures: bytes = b""
    charged_sites: set[str] = field(default_factory=set)
    in_doubt_sites: set[str] = field(default_factory=set)

    def advance_phase(self, event: Event) -> None:
        assert self.is_open and event in TRANSITIONS[self.phase], (self.phase, event)
        self.phase = TRANSITIONS[self.phase][event]
        is_aborted = self.phase in ("aborting", "resolving") or event == "aborted"
        assert is_aborted == bool(self.refusals or self.request.withdrawal), self.phase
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
        may_hold_drop = self.phase == "preparing" and not self.request.is_decided
        if may_hold_drop and read_mechanism(self.request.definitions[0]):
            return "accepted" if all(link.is_up(now_ms) for link in links) else "site_down"
        return "accepted"

    def could_be_opened(self, site_count: int) -> bool:
        """A site that aborted without a charge never sent its shares, so no sealed reply opens."""
        return len(self.charged_sites | self.in_doubt_sites) == site_count


def assign_vote_signatures(batch: list[Attempt], site_signatures: Iterable[bytes]) -> None:
    """Regroup each site's `Votes.signatures` by attempt. Those of a wrong length are left out."""
    row_bytes = len(batch) * messages.VOTE_SIGNATURE_BYTES
    rows = b"".join(item for item in site_signatures if len(item) == row_bytes)
    table = np.frombuffer(rows, np.uint8).reshape(-1, len(batch), messages.VOTE_SIGNATURE_BYTES)
    for index, attempt in enumerate(batch):
        attempt.vote_signatures = table[:, index].tobytes()
