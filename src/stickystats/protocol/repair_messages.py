"""The bodies of `RecoveryQuery` and `RecoveryAnswer`.

The coordinator reads from the sites what its rollback lost, and the values of unpublished releases.
Only `RepeatReleases` changes a site's state. An answer holds only what the coordinator has sent, or
what a commit would return.
"""

from typing import Annotated, Literal

import msgspec

from stickystats.privacy.amounts import Unit
from stickystats.protocol.messages import (
    CallId,
    DecisionRecord,
    Digest,
    LastCancellationIds,
    Message,
    Name,
    Number,
    Position,
    RestrictedIds,
    SchemaRange,
    StoredDecision,
    Text,
    UsedNetwork,
)
from stickystats.query.limits import MAX_STATISTICS

MAX_PAGE_EVENTS = 2048
MAX_PAGE_BYTES = 1 << 20  # A page ends with the event that reaches this size.
MAX_SEALED_RELEASES = 128
POLL_INTERVAL_S = 0.05  # Of a command that waits for a repair.
REPAIR_METHOD = "repair_history"  # An RPC of the coordinator; see `RepairScheduler.poll_request`.

EventKind = Literal["vote", "commit", "restore"]


class RepairReport(Message, frozen=True):
    problems: tuple[str, ...]  # Another repair solves each, once its cause is removed.
    notices: tuple[str, ...]  # What no repair recovers.


class ListDatasets(Message, frozen=True, tag=1):
    """Returns a `JoinedDataset` by name."""


class JoinedDataset(Message, frozen=True):
    lineage: Digest
    unit: Unit
    schema_digests: Annotated[tuple[Digest, ...], msgspec.Meta(min_length=1)]
    roster_versions: dict[Digest, Number]  # Of the pinned rosters.


class ReadSchema(Message, frozen=True, tag=2):
    """Returns a `SchemaPart`."""

    range: SchemaRange


class ReadRoster(Message, frozen=True, tag=3):
    """Returns a `Roster` that the steward has approved, or `None`."""

    roster_id: Digest


class ListNetworks(Message, frozen=True, tag=4):
    start: Annotated[bytes, msgspec.Meta(max_length=32)]


class NetworkPage(Message, frozen=True):
    networks: tuple[UsedNetwork, ...]
    next_start: bytes | None


class ListCommits(Message, frozen=True, tag=5):
    start_sequence: Number
    # If the site's audit trail has this position, the page omits the events up to it.
    archived_position: Position | None = None


class AttemptEvent(Message, frozen=True):
    """An event of the site's audit trail. A "restore" stands for both a vote and a commit."""

    sequence: Number
    kind: EventKind
    release_id: CallId  # Empty for restored charges that belong to no release.
    attempt: Number
    time_ms: Number


class CommitPage(Message, frozen=True):
    events: Annotated[tuple[AttemptEvent, ...], msgspec.Meta(max_length=MAX_PAGE_EVENTS)]
    next_sequence: Number | None


class ReadCommits(Message, frozen=True, tag=6):
    """Returns a `CommitRecord` for each of the first pairs of a vote and a commit, up to a page."""

    sequences: Annotated[
        tuple[tuple[Number, Number], ...], msgspec.Meta(max_length=MAX_PAGE_EVENTS)
    ]


class CommitRecord(Message, frozen=True):
    sequence: Number
    attempt: Number
    time_ms: Number
    is_restored: bool
    decision: DecisionRecord | None
    stored_decision: StoredDecision | None
    dataset: Name
    snapshot: Name
    definitions: Annotated[tuple[bytes, ...], msgspec.Meta(max_length=MAX_STATISTICS)]
    restricted_ids: RestrictedIds
    analyst: Name
    purpose: Text


class CommittedRelease(Message, frozen=True):
    release_id: Digest
    network_snapshot: bytes  # An encoded `NetworkSnapshot`.
    statistic_ids: Annotated[tuple[Digest, ...], msgspec.Meta(max_length=MAX_STATISTICS)]


class SealReleases(Message, frozen=True, tag=7):
    """Asks for the reply to a commit of `releases`, which are of one roster."""

    releases: Annotated[
        tuple[CommittedRelease, ...], msgspec.Meta(min_length=1, max_length=MAX_SEALED_RELEASES)
    ]


class SealedReleases(Message, frozen=True):
    sealed: bytes  # Empty if any release is unavailable.
    unavailable_indexes: tuple[Number, ...] = ()
    uncommitted_indexes: tuple[Number, ...] = ()  # Those of them that the site has no commit of.


class RepeatReleases(Message, frozen=True, tag=8):
    """Has a site vote again on its restored releases, and ask about its prepared ones.

    Returns whether any of that is still pending.
    """

    releases: Annotated[tuple[CommittedRelease, ...], msgspec.Meta(max_length=MAX_SEALED_RELEASES)]
    vote_signatures: dict[Digest, bytes]  # By release id; as in `ReleaseRequest`.
    is_poll: bool = False  # If set, a vote that the site's leader has logged is not repeated.


class ListCancellations(Message, frozen=True, tag=310):
    """Returns each `Cancellation` that the site has logged after the coordinator's `last_ids`."""

    last_ids: LastCancellationIds


Query = (
    ListDatasets
    | ReadSchema
    | ReadRoster
    | ListNetworks
    | ListCommits
    | ReadCommits
    | SealReleases
    | RepeatReleases
    | ListCancellations
)

decode_query = msgspec.msgpack.Decoder(Query).decode
