"""The three calls of the commit protocol, and the answers to them."""

from typing import Annotated

import msgspec

from stickystats.protocol.messages.decisions import DecisionRecord
from stickystats.protocol.messages.fields import (
    MAX_BATCH_ATTEMPTS,
    MAX_SEALED_BYTES,
    VOTE_SIGNATURE_BYTES,
    AttemptNumbers,
    CallId,
    Digest,
    LeaderNonce,
    LogPosition,
    Message,
    Name,
    Number,
    Position,
    Refusal,
    Restriction,
    Text,
)
from stickystats.protocol.roster import MAX_MEMBERS


class ReleaseRequest(Message, frozen=True):
    attempt: Number
    release_id: Digest
    # An encoded `NetworkSnapshot`, or its digest. A site postpones a digest that it does not know.
    network_snapshot: Annotated[bytes, msgspec.Meta(max_length=2**20)]
    definitions: tuple[bytes, ...]
    analyst: Name
    purpose: Text
    schema_version: Number = 0  # The coordinator's, under which `definitions` are canonical.
    # Every site's `Votes.signatures`, if the attempt is decided. A site that lost its vote in a
    # rollback finds its own among them.
    vote_signatures: bytes = b""
    requires_charged_draws: bool = False  # The request must cost the site nothing more.
    restrictions: Annotated[tuple[Restriction, ...], msgspec.Meta(max_length=MAX_MEMBERS)] = ()


ReleaseRequests = Annotated[tuple[ReleaseRequest, ...], msgspec.Meta(max_length=MAX_BATCH_ATTEMPTS)]


class Prepare(Message, frozen=True, tag=1):
    dataset: Name
    floor: Number  # Every attempt of this dataset with a lower number is closed.
    requests: ReleaseRequests
    # By the digest of a schema: the coordinator's first version that has all of its values.
    schema_versions: dict[Digest, Number] = msgspec.field(default_factory=dict)
    time_ms: Number = 0  # Unix time at the coordinator, in case the site's clock is behind.
    is_heavy: bool = False  # For scheduling. A site counts values only as it validates.
    # Their aborts are in progress, so a period cap may soon regain what they have reserved.
    aborting_attempts: tuple[Number, ...] = ()

    @property
    def attempts(self) -> tuple[int, ...]:
        return tuple([request.attempt for request in self.requests])


class Commit(Message, frozen=True, tag=2):
    dataset: Name
    attempts: AttemptNumbers  # Of one roster. The seal covers their releases in this order.
    # In bytes, by attempt. The values of the other attempts are sent as int64.
    packed_sizes: dict[Number, Number] = msgspec.field(default_factory=dict)
    # The coordinator replicas that get the sealed replies instead of the caller, a slice of the
    # sites each. They share the assembly of the documents.
    collectors: tuple[Name, ...] = ()
    decisions: dict[Number, DecisionRecord] = msgspec.field(default_factory=dict)  # By attempt.


class Abort(Message, frozen=True, tag=3):
    """Only for undecided attempts."""

    dataset: Name
    attempts: AttemptNumbers
    floor: Number = 0
    # Those of `attempts` that a site's earlier leader may have evaluated without logging a vote.
    requests: ReleaseRequests = ()


CallBody = Prepare | Commit | Abort


class Call(Message, frozen=True, tag=1):
    """One round of one batch. Any replica of the site accepts it."""

    position: Position | None  # The latest that the coordinator has seen from this site.
    call_id: CallId  # Never used for another body.
    transmission: Number  # Counts resends. The copies of one transmission are equal.
    body: bytes  # From `encode_body`: compressed once, for every site.
    log_position: LogPosition | None = None  # A site with another `fence_id` ignores the call.


class Votes(Message, frozen=True, tag=1):
    """The vote is yes on every attempt of the call that is neither refused nor postponed."""

    refusals: Annotated[dict[Number, Refusal], msgspec.Meta(max_length=MAX_BATCH_ATTEMPTS)]
    postponed: AttemptNumbers = ()  # The site could not compute these draws yet, and has not voted.
    # `VOTE_SIGNATURE_BYTES` per attempt, in the order of the call. Zeros unless the vote is yes.
    signatures: Annotated[
        bytes, msgspec.Meta(max_length=MAX_BATCH_ATTEMPTS * VOTE_SIGNATURE_BYTES)
    ] = b""
    time_ms: Number = 0  # Unix time at the site, which dates its charges after a restore.


class Committed(Message, frozen=True, tag=2):
    # Empty if it was sent to one of `Commit.collectors`.
    sealed: Annotated[bytes, msgspec.Meta(max_length=MAX_SEALED_BYTES)]


class Aborted(Message, frozen=True, tag=3):
    """The site holds no reservation for any attempt of the call, and never will."""


class NotPrepared(Message, frozen=True, tag=4):
    """The answer to a commit, unless the site holds a yes vote for each of its attempts."""


class Failure(Message, frozen=True, tag=5):
    """A transient error: this copy of the call had no effect."""


Answer = Votes | Committed | Aborted | NotPrepared | Failure


class Reply(Message, frozen=True, tag=1):
    position: Position | None  # `None` only with a `Failure`.
    call_id: CallId
    answer: Answer
    leader_nonce: LeaderNonce = b""
    transmission: Number = 1  # The earliest of the call that would have caused this reply.
