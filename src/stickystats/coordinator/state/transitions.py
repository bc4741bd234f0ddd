"""The life of an attempt at the coordinator, with every reason for which it waits.

The log holds whether a request is reserved, decided or withdrawn. The other phases are only in the
leader's memory: a new leader starts every attempt again as `queued`, in new batches. Votes are
write-once, so it gets the same ones.

`screening`, `preparing`, `committing` and `aborting` are one round each: one call, and an answer
from every site that it went to. No timeout ends a round: only a site's durable no, or a logged
withdrawal, leads to `aborting`, and neither does once the attempt is decided.
"""

from typing import Literal

# fmt: off
Phase = Literal[
    "unreserved", "queued", "batching", "screening", "preparing", "recording", "committing",
    "assembling", "confirming", "aborting", "closing",
]
Event = Literal[
    "budget_reserved", "quota_reserved", "site_unchecked",
    "roster_changing", "dataset_closed", "window_full", "site_down", "reserved", "activated",
    "started", "started_after_refusal", "resumed", "withdrawn", "accepted", "refused", "postponed",
    "recorded", "committed", "vote_lost", "assembled", "reply_invalid", "follower_failed",
    "aborted", "votes_voided", "confirmed", "refused_after_decision",
]
# fmt: on
Interruption = Literal["withdrawn", "closed"]

TRANSITIONS: dict[Phase, dict[Event, Phase]] = {
    # Admitted, with no attempt number. It is refused once what is charged rules it out.
    "unreserved": {
        # Other attempts hold what it needs, and may yet be refunded.
        "budget_reserved": "unreserved",
        "quota_reserved": "unreserved",
        "site_unchecked": "unreserved",  # A site has yet to show that a cold start was no rollback.
        "roster_changing": "unreserved",  # It needs a dropped site, and the drop's sweep ends it.
        "dataset_closed": "unreserved",  # From a rollback until the dataset has recovered.
        "reserved": "queued",
    },
    # It holds budget and quota at the coordinator, and nothing at any site.
    "queued": {
        "roster_changing": "queued",
        "dataset_closed": "queued",
        "window_full": "queued",  # See `scheduling.scheduler`.
        # It would only hold reservations at the other sites. Unless it is decided or withdrawn, a
        # full disk at a site or at the coordinator has the same effect.
        "site_down": "queued",
        "activated": "batching",
    },
    # Until the next batch starts.
    "batching": {
        "started": "preparing",
        "started_after_refusal": "screening",
        "resumed": "committing",  # An earlier leader has decided it.
        "withdrawn": "aborting",
    },
    # A prepare to only those sites that refused the analyst's last attempt. While its cause lasts,
    # a repeated request then costs the other sites no scan and no saved draw.
    "screening": {"accepted": "preparing", "refused": "confirming", "postponed": "screening"},
    "preparing": {
        "accepted": "recording",
        "refused": "confirming",
        # As in the site's `VOTE_TRANSITIONS`, or because the site is restoring its ledger.
        "postponed": "preparing",
        "site_down": "preparing",  # Only if pooled: once decided, a drop would waste its cost.
    },
    # Every site voted yes. The decision is logged before any site charges, with the votes'
    # signatures, so that a site which loses its vote in a rollback can always be shown it.
    "recording": {"recorded": "committing", "votes_voided": "preparing"},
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
    # A read barrier. A site also refuses an attempt below its floor, so without it a deposed leader
    # could abort one that its successor has decided and closed, at a site that has yet to commit.
    "confirming": {
        "confirmed": "aborting",
        "refused_after_decision": "closing",  # Only after a rollback; see `admission.unpublished`.
    },
    # The refusal is logged, and admission frees the budget, only after every site has answered. A
    # request admitted sooner could find a reservation held, and be refused although it fits.
    "aborting": {"aborted": "closing"},
    # The entry that ends the attempt is proposed.
    "closing": {},
}

# The log causes these in any phase after `unreserved`. `None` ends the attempt.
INTERRUPTIONS: dict[Interruption, Phase | None] = {
    "withdrawn": "queued",  # By a cancellation, a drop or an epoch. It starts again, for an abort.
    "closed": None,  # Published, refused, or unpublished.
}

# A site can cause these again and again, so their attempts wait, and are then regrouped.
RETRY_EVENTS: tuple[Event, ...] = (
    "postponed", "site_down", "vote_lost", "reply_invalid", "votes_voided"
)  # fmt: skip


def must_wait(phase: Phase, conditions: dict[Event, object]) -> bool:
    """Return whether an event whose condition is true keeps an attempt in `phase`."""
    return any(TRANSITIONS[phase][event] == phase for event in conditions if conditions[event])
