"""The life of an attempt at the coordinator's leader.

The sites' logs are the decision, so no phase is replicated. A new leader starts every open
attempt again as `waiting`, in new batches, and gets the same write-once votes.

Each phase but `waiting`, `recording`, `assembling` and `closing` is one round: one call, and an
answer from every site that it went to. No timeout ends a round: only a site's durable no, or a
logged withdrawal, leads to `aborting`. A withdrawn attempt starts again as `waiting`.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Literal

import numpy as np

from stickystats.coordinator.state.model import Request, describe_sites
from stickystats.protocol import messages
from stickystats.protocol.messages import Refusal

Phase = Literal[
    "waiting",
    "screening",
    "preparing",
    "recording",
    "committing",
    "assembling",
    "aborting",
    "resolving",
    "closing",
]
Event = Literal[
    "started",
    "started_after_refusal",
    "withdrawn",
    "accepted",
    "refused",
    "postponed",
    "site_down",
    "recorded",
    "committed",
    "vote_lost",
    "assembled",
    "reply_invalid",
    "follower_failed",
    "aborted",
    "in_doubt",
]

TRANSITIONS: dict[Phase, dict[Event, Phase]] = {
    # For the next batch.
    "waiting": {
        "started": "preparing",
        "started_after_refusal": "screening",
        "withdrawn": "aborting",
    },
    # A prepare to only those sites that refused the analyst's last attempt. While its cause lasts,
    # a repeated request then costs the other sites no scan and no saved draw.
    "screening": {"accepted": "preparing", "refused": "aborting", "postponed": "screening"},
    # A site postpones its vote if it cannot scan yet, for example while it copies a store.
    # A pooled attempt is not decided while a site is down, since it would hold that site's drop.
    "preparing": {
        "accepted": "recording",
        "refused": "aborting",
        "postponed": "preparing",
        "site_down": "preparing",
    },
    # Every site voted yes, so the release is saved. The votes' signatures are logged before any
    # site charges, so that a site which loses its vote in a rollback can always be shown it.
    "recording": {"recorded": "committing"},
    "committing": {
        "committed": "assembling",
        "vote_lost": "preparing",
        "follower_failed": "committing",
    },
    # Every site has charged. Some replica opens the replies and renders the document.
    "assembling": {
        "assembled": "closing",
        "reply_invalid": "committing",
        "follower_failed": "committing",
    },
    # The refusal is logged, and admission frees the budget, only after every site has answered. A
    # request admitted sooner could find a reservation held, and be refused although it fits.
    "aborting": {"aborted": "closing", "in_doubt": "resolving"},
    # A second abort tells the sites that were rolled back whether they keep the charge.
    "resolving": {"aborted": "closing", "in_doubt": "resolving"},
    # The document or the refusal is proposed. The attempt ends when that entry is applied.
    "closing": {},
}

# If sites refuse for several causes, the answer carries the first of these codes.
SITE_REFUSAL_CODES = ("data_drift", "snapshot_retired", "budget_exceeded", "site_policy")


@dataclass(slots=True, eq=False)
class Attempt:
    request: Request
    is_heavy: bool
    phase: Phase = "waiting"
    started_ms: float = 0.0  # When it left `waiting`.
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

    def count_votes(self) -> Event:
        """Return the outcome of a prepare that every site has answered."""
        self.delaying_sites, self.postponing_sites = self.postponing_sites, ()
        if self.delaying_sites:
            self.refusals = {}  # The next round repeats them.
            return "postponed"
        return "refused" if self.refusals else "accepted"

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


def is_attempt_number_refused(refusal: Refusal) -> bool:
    """Return whether a site refused the attempt number alone, as happens after a rollback."""
    return refusal.code == messages.ABORTED or refusal == messages.REUSED_REFUSAL


def combine_refusals(refusals: dict[str, Refusal]) -> Refusal:
    causes = {
        site: refusal
        for site, refusal in sorted(refusals.items())
        if not is_attempt_number_refused(refusal)
    }
    if not causes:
        detail = "sites had already closed this attempt; send the request again"
        return Refusal("unavailable", detail, tuple(sorted(refusals)))
    codes = {refusal.code for refusal in causes.values()}
    code = next((code for code in SITE_REFUSAL_CODES if code in codes), "site_policy")
    details = [f"{site}: {refusal.detail}" for site, refusal in causes.items()]
    return Refusal(code, describe_sites(details), tuple(causes))
