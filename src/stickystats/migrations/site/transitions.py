"""The life of an attempt at a site. That of a draw is in `draws`.

A prepare for an attempt without a vote starts a `DrawJob`, which waits for the check of the source
files, the scan, and any delay for events. If nothing in `VOTE_TRANSITIONS` intervenes, the leader
then logs the draws, and the ledger votes. From there on the attempt follows `ATTEMPT_TRANSITIONS`.
It holds its draws from its yes vote until it commits or aborts.

`DOUBT_TRANSITIONS` runs beside that table, and only after a rollback.
"""

from typing import Literal

AttemptState = Literal["prepared", "committed", "aborted"]
AttemptEvent = Literal["vote_yes", "vote_no", "commit", "abort"]
DoubtEvent = Literal[
    "committed",
    "abort_with_charge",
    "abort_with_refund",
    "closed_without_call",
    "restored_again",
    "successor_charged",
    "successor_in_doubt",
]


# The coordinator can send any call at any time. An event that is not listed changes nothing.
ATTEMPT_TRANSITIONS: dict[AttemptState | None, dict[AttemptEvent, AttemptState]] = {
    # A vote is write-once. A no that became a yes would let one coordinator leader commit what an
    # earlier one has aborted elsewhere. An early abort leaves a tombstone against a late prepare.
    None: {"vote_yes": "prepared", "vote_no": "aborted", "abort": "aborted"},
    "prepared": {"commit": "committed", "abort": "aborted"},  # It has no timeout.
    # Both are final. Otherwise a cheating coordinator could get the values and the refund.
    "committed": {},
    "aborted": {},
}

# An attempt is in doubt if a rollback may have lost its commit: a restore lists it as decided, or
# an abort reopens a vote from before a cold start. It holds its draws until one of these events,
# which charges or refunds them. A successor that is neither charged nor in doubt inherits it.
DOUBT_TRANSITIONS: dict[DoubtEvent, Literal["charge", "refund"]] = {
    "committed": "charge",
    "abort_with_charge": "charge",  # Every other site has charged, so the replies could open.
    "abort_with_refund": "refund",
    "closed_without_call": "charge",  # By a floor or an epoch. A refusal would have sent an abort.
    "restored_again": "refund",  # That restore lists the attempts that are still in doubt.
    "successor_charged": "charge",
    "successor_in_doubt": "refund",  # The successor holds the same draws.
}
