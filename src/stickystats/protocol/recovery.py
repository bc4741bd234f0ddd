"""The bodies of `RecoveryQuery` and `RecoveryAnswer`.

A coordinator that was rolled back reads what it lost from the sites. Only `RepeatReleases` changes
a site's state. An answer holds only what the coordinator once had: what it sent, or what the site
replied.
"""

from typing import Annotated

import msgspec

from stickystats.privacy.amounts import Unit
from stickystats.protocol.messages import (
    Digest,
    Message,
    Name,
    Number,
    RestrictedIds,
    SchemaRange,
    Text,
    UsedNetwork,
)
from stickystats.query.limits import MAX_STATISTICS

MAX_PAGE_EVENTS = 512
MAX_PAGE_BYTES = 1 << 20  # A page ends with the event that reaches this size.
MAX_SEALED_RELEASES = 32
POLL_INTERVAL_S = 0.05  # Of a command that waits for a recovery.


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


class AttemptEvent(Message, frozen=True):
    """A yes vote, a commit or the abort of a commit, at `sequence` in the site's audit trail."""

    sequence: Number
    release_id: Digest
    attempt: Number
    is_commit: bool
    time_ms: Number = 0
    is_restored: bool = False  # From `site restore`. It stands for both the vote and the commit.
    restricted_ids: RestrictedIds = ()
    is_unpublished: bool = False  # An abort, by a coordinator that had not published the attempt.


class CommitPage(Message, frozen=True):
    events: Annotated[tuple[AttemptEvent, ...], msgspec.Meta(max_length=MAX_PAGE_EVENTS)]
    next_sequence: Number | None
    has_lost_time: bool = False  # The site can have made commits that its audit trail lacks.
    lost_time_sequence: Number = 0  # Of the last event on this page that records lost time.
    lost_time_attempt: Number = 0  # The highest `rollback_attempt` of such events on this page.


class ReadVotes(Message, frozen=True, tag=6):
    """Returns a `VotedRequest` for each of the first `sequences`, up to a page."""

    sequences: Annotated[tuple[Number, ...], msgspec.Meta(max_length=MAX_PAGE_EVENTS)]


class VotedRequest(Message, frozen=True):
    dataset: Name
    snapshot: Name
    definitions: Annotated[tuple[bytes, ...], msgspec.Meta(max_length=MAX_STATISTICS)]
    analyst: Name
    purpose: Text = ""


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
    is_poll: bool = False  # If set, only votes that the site had postponed start.


Query = (
    ListDatasets
    | ReadSchema
    | ReadRoster
    | ListNetworks
    | ListCommits
    | ReadVotes
    | SealReleases
    | RepeatReleases
)

decode_query = msgspec.msgpack.Decoder(Query).decode
