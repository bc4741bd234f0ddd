"""The record of a decision, and the questions by which a site learns one that it has missed."""

from typing import Annotated

import msgspec

from stickystats.protocol.messages.fields import (
    MAX_BATCH_ATTEMPTS,
    Digest,
    Message,
    Name,
    Number,
    OptionalDigest,
    Restriction,
    ShortDigest,
)
from stickystats.protocol.roster import MAX_MEMBERS

NETWORK_SCHEMA_MARKER = 0  # No roster with a release has this site count.

# Each schema digest and site count under which a release was canonicalized, if its network snapshot
# does not imply that. The count `NETWORK_SCHEMA_MARKER` names the network snapshot's own schema.
Contexts = tuple[tuple[Digest, Number], ...]


class DecisionRecord(Message, frozen=True):
    """Every site voted yes on `attempt`, so its draws are charged. Nothing changes or undoes that.

    Each site stores it with its commit, and returns it after a rollback of the coordinator.
    """

    epoch: Number
    decision_number: Number  # From 1. Both are 0 for a decision from before version 0.9.0.
    attempt: Number
    release_id: OptionalDigest
    network_snapshot_id: OptionalDigest
    restrictions: Annotated[tuple[Restriction, ...], msgspec.Meta(max_length=MAX_MEMBERS)]
    payer: Name  # Whose quota pays for each draw that no earlier decision has charged.
    contexts: Contexts = ()
    signature: ShortDigest = b""  # The coordinator's. It is empty in the coordinator's own state.

    @property
    def sort_key(self) -> tuple[int, int, int]:
        return self.epoch, self.decision_number, self.attempt


class EarlierPayer(Message, frozen=True):
    analyst: Name
    statistic_id: Digest
    sites: Annotated[tuple[Name, ...], msgspec.Meta(max_length=MAX_MEMBERS)]


class StoredDecision(Message, frozen=True):
    """What the audit trails of versions 0.7.0 and 0.8.0 have in place of a `DecisionRecord`."""

    payer: Name
    earlier_payers: tuple[EarlierPayer, ...] = ()
    contexts: Contexts = ()
    superseded_attempts: tuple[Number, ...] = ()
    signature: ShortDigest = b""  # Also over the attempt number and the release id.


class UnresolvedAttempt(Message, frozen=True):
    """A site holds a reservation for it, and no call may come to end that."""

    dataset: Name
    attempt: Number
    release_id: Digest


class AttemptOutcome(Message, frozen=True):
    """The answer to an `UnresolvedAttempt`. Without a `decision`, there never will be one."""

    dataset: Name
    attempt: Number
    decision: DecisionRecord | None


UnresolvedAttempts = Annotated[
    tuple[UnresolvedAttempt, ...], msgspec.Meta(max_length=MAX_BATCH_ATTEMPTS)
]
AttemptOutcomes = Annotated[tuple[AttemptOutcome, ...], msgspec.Meta(max_length=MAX_BATCH_ATTEMPTS)]
