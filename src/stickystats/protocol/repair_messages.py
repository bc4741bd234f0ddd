"""The bodies of `RecoveryQuery` and `RecoveryAnswer`.

A coordinator that was rolled back reads what it lost from the sites. Only `RepeatReleases` changes
a site's state. An answer holds only what the coordinator once had: what it sent, or what the site
replied.
"""

from typing import Annotated, Literal

import msgspec

from stickystats.privacy.amounts import Unit
from stickystats.protocol.messages import (
    CallId,
    Decision,
    Digest,
    LastCancellationIds,
    Message,
    Name,
    Number,
    Position,
    RestrictedIds,
    SchemaRange,
    SignedPayers,
    Text,
    UsedNetwork,
)
from stickystats.query.limits import MAX_STATISTICS

MAX_PAGE_EVENTS = 2048
MAX_PAGE_BYTES = 1 << 20  # A page ends with the event that reaches this size.
MAX_SEALED_RELEASES = 128
POLL_INTERVAL_S = 0.05  # Of a command that waits for a repair.
REPAIR_METHOD = "repair_history"  # An RPC of the coordinator; see `RepairScheduler.poll_request`.

EventKind = Literal["vote", "commit", "abort", "restore"]  # An "abort" follows a commit.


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
    supersedes: tuple[Number, ...] = ()  # As in the commit's `Decision`.


class CommitPage(Message, frozen=True):
    events: Annotated[tuple[AttemptEvent, ...], msgspec.Meta(max_length=MAX_PAGE_EVENTS)]
    next_sequence: Number | None
    has_lost_time: bool  # The site can have made commits that its audit trail lacks.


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
    decision: Decision | None
    dataset: Name
    snapshot: Name
    definitions: Annotated[tuple[bytes, ...], msgspec.Meta(max_length=MAX_STATISTICS)]
    restricted_ids: RestrictedIds
    analyst: Name
    purpose: Text
    # Of its draws that a restore has charged.
    payers: SignedPayers = msgspec.field(default_factory=dict)


class CommittedRelease(Message, frozen=True):
    commit_sequence: Number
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


class RepeatReleases(Message, frozen=True, tag=8):
    """Has a site vote again on restored releases. Returns whether any vote is still pending."""

    releases: Annotated[tuple[CommittedRelease, ...], msgspec.Meta(max_length=MAX_SEALED_RELEASES)]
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
