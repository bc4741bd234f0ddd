"""The life of an attempt at a site. That of a draw is in `draws`.

A prepare for an attempt without a vote starts a `DrawJob`, which waits for the check of the source
files, the scan, and any delay for events. If nothing in `VOTE_TRANSITIONS` intervenes, the leader
then logs the draws, and the ledger votes. From there on the attempt follows `ATTEMPT_TRANSITIONS`.
It holds its draws from its yes vote until it commits or aborts.

No floor and no fence ends a prepared attempt. If no call may come, the site asks the coordinator,
and commits it if a decision exists.
"""

from typing import Literal

VoteState = Literal["unvoted", "vote_lost"]
Obstacle = Literal[
    "network_unknown",
    "validation_pending",
    "predates_restore",
    "limit_reserved",
    "job_incomplete",
    "protocol_outdated",
    "store_lost",
    "events_invalid",
    "drifted",
    "codes_undotted",
]
AttemptState = Literal["prepared", "committed", "aborted"]
AttemptEvent = Literal["vote_yes", "vote_no", "commit", "abort"]

# A postponed vote logs nothing, and the coordinator asks again in another batch.
_ANY_VOTE: dict[Obstacle, Literal["postponed", "refused"]] = {
    "network_unknown": "postponed",  # The call has only the digest of the network snapshot.
    "validation_pending": "postponed",  # A worker process is checking the request.
    "predates_restore": "postponed",  # The call can lack the signature of a lost yes vote.
    "limit_reserved": "postponed",  # An abort may free enough of the total or the period cap.
    "job_incomplete": "postponed",  # This replica lacks the store, the vocabulary or a worker.
    "drifted": "refused",
    "codes_undotted": "refused",
}
VOTE_TRANSITIONS: dict[VoteState, dict[Obstacle, Literal["postponed", "refused"]]] = {
    "unvoted": _ANY_VOTE
    | {"protocol_outdated": "refused", "store_lost": "refused", "events_invalid": "refused"},
    # A rollback lost this site's yes. Other sites may have paid, so it waits instead of refusing.
    "vote_lost": _ANY_VOTE
    | {"protocol_outdated": "postponed", "store_lost": "postponed", "events_invalid": "postponed"},
}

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
