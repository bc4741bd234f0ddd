"""A site's periodic status, and the coordinator's acknowledgement of it."""

from typing import Annotated, Literal

import msgspec

from stickystats.privacy.amounts import Unit
from stickystats.protocol.messages.cancellations import Cancellation, LastCancellationIds
from stickystats.protocol.messages.decisions import AttemptOutcomes, UnresolvedAttempts
from stickystats.protocol.messages.fields import (
    Amount,
    CallId,
    Digest,
    LeaderNonce,
    LogPosition,
    Message,
    Name,
    Number,
    Position,
    RevocationIds,
)
from stickystats.protocol.roster import MAX_MEMBERS, Roster
from stickystats.versions import MIN_PROTOCOL_VERSION


class Policy(Message, frozen=True):
    """A steward's limits on one dataset. Amounts are in the unit of the budget."""

    is_paused: bool = False
    statistic_cap: Amount | None = None
    period_cap: Amount | None = None
    period_days: Annotated[int, msgspec.Meta(ge=1, le=366)] = 30
    forbidden_columns: tuple[Name, ...] = ()
    blocked_analysts: tuple[Name, ...] = ()
    requires_purpose: bool = False
    pooled_max_colluding: Annotated[int, msgspec.Meta(ge=0, lt=MAX_MEMBERS)] | None = None
    pooled_roster_id: Digest | None = None  # The roster that `pooled_max_colluding` refers to.
    max_dropped_sites: Annotated[int, msgspec.Meta(ge=0, lt=MAX_MEMBERS)] = 0
    # The latest roster that the steward approved manually, once `max_dropped_sites` has been set.
    approved_roster_id: Digest | None = None
    # An intact store does not replace the check of a host that is down. New datasets start without
    # it; the default is for the policies that versions before 0.9.0 stored, also in their backups.
    requires_source: bool = True


class SnapshotView(Message, frozen=True):
    as_of: Name | None
    schema_version: Number
    binding: Digest  # Keyed digest of the snapshot id and its fingerprint.
    is_retired: bool
    encrypted_fingerprint: bytes = b""  # Only the site can decrypt it, after a rollback.
    missing_schema_digest: bytes = b""  # Set while `schema_version` is 0, after a restore.
    missing_inputs: tuple[Name, ...] = ()  # Each "table" or "table.column" that its export lacks.


class DatasetView(Message, frozen=True):
    """What a site tells the coordinator about one dataset."""

    lineage: bytes
    total: Amount
    policy: Policy
    roster_ids: tuple[Digest, ...]
    current_snapshot: Name | None
    snapshots: dict[Name, SnapshotView]
    schema_count: Number = 1  # The schema versions that the steward has approved.
    # Of those versions, in the site's order. Empty in events of version 0.5.0 or earlier.
    schema_digests: tuple[Digest, ...] = ()
    unit: Unit | None = None
    # These return to the site after a rollback. The coordinator does not read them.
    erasure_count: Number = 0
    publication_ids: tuple[bytes, ...] = ()
    withdrawal_id: bytes = b""
    total_signature: bytes = b""
    lost_spending: Amount = "0"
    published_ms: Number = 0
    change_ids: dict[str, tuple[bytes, ...]] = msgspec.field(default_factory=dict)  # By setting.
    settings_signature: bytes = b""
    lost_time_epoch: Number = 0  # Its steward accounts for the lost decisions of earlier epochs.


class SchemaRange(Message, frozen=True):
    """Asks for the part of an encoded schema that starts at `offset`."""

    dataset: Name
    digest: Digest
    offset: Number


class SchemaPart(Message, frozen=True):
    range: SchemaRange
    content: bytes  # Empty if the sender lacks the schema.


class DatasetOffer(Message, frozen=True):
    """What the coordinator asks a site's steward to approve."""

    unit: Unit
    schemas: tuple[bytes, ...]  # Empty in a message: the site fetches them by `schema_digests`.
    rosters: tuple[Roster, ...]  # The active roster, then any proposed one.
    schema_digests: tuple[Digest, ...] = ()


class SiteEvent(Message, frozen=True):
    """A site's whole view after the steward action with ledger sequence `number`."""

    number: Number
    position: Position
    datasets: dict[Name, DatasetView]


# Why a site makes no new draw of a dataset, where the coordinator's ledger cannot show it.
BlockReason = Literal[
    "restoring",
    "data_drift",
    "source_unavailable",
    "store_missing",
    "budget_exhausted",
    "disk_full",
]


class Status(Message, frozen=True, tag=2):
    """Sent periodically by a site's leader to every coordinator replica."""

    term: Number
    is_serving: bool
    offer_version: Number
    event: SiteEvent | None  # Present until it is acknowledged.
    # By dataset. It shows a coordinator that was rolled back that its ledger is behind.
    charged: dict[Name, Amount] = msgspec.field(default_factory=dict)
    last_attempt: Number = 0  # The highest that the site has seen; such a coordinator skips it.
    is_routine: bool = False  # Nothing at the site waits for an acknowledgement.
    leader_nonce: LeaderNonce = b""
    event_number: Number = 0  # The site's latest.
    schema_range: SchemaRange | None = None
    lost_revocation_ids: RevocationIds = ()  # Those that the site has and the coordinator omitted.
    drifted_datasets: tuple[Name, ...] = ()  # For display only: a site decides each vote itself.
    needs_sparse_floor: bool = False  # The site remembers many attempts above a dataset's floor.
    rollback_id: CallId = b""  # The coordinator's, as the site's ledger has it.
    is_position_checked: bool = False  # An acknowledgement has shown no rollback of the site.
    log_position: LogPosition | None = None  # The latest in the site's log.
    is_report: bool = False  # Answers `needs_report`, once the site has logged that `fence_id`.
    protocol_version: Number = MIN_PROTOCOL_VERSION  # The one that the site has logged.
    package_version: Name = ""  # Of the site's leader. For display only.
    blocked_datasets: dict[Name, BlockReason] = msgspec.field(default_factory=dict)  # Likewise.
    unresolved_attempts: UnresolvedAttempts = ()
    last_cancellation_ids: LastCancellationIds | None = None


class SparseFloor(Message, frozen=True):
    """Every attempt below `number`, in any dataset, is closed, except those of `open_numbers`."""

    number: Number
    open_numbers: tuple[Number, ...]


class Acknowledgement(Message, frozen=True, tag=2):
    """The coordinator leader's answer to a `Status`."""

    position: Position | None
    event_number: Number  # The latest event of this site in the coordinator's log.
    oldest_roster_versions: dict[Name, Number]
    offer_version: Number
    offers: dict[Name, DatasetOffer] | None  # Omitted if the site has `offer_version`.
    floors: dict[Name, Number] = msgspec.field(default_factory=dict)  # As `Prepare.floor`.
    # When to send the next status. Statuses that arrive together cost one wake-up.
    status_delay_ms: Annotated[int, msgspec.Meta(ge=100, le=1100)] = 1000
    schema_part: SchemaPart | None = None  # Answers `Status.schema_range`.
    revocation_ids: RevocationIds = ()  # Sent with `offers`.
    rollback_id: CallId = b""  # It changes with each rollback of the coordinator.
    sparse_floor: SparseFloor | None = None  # Answers `Status.needs_sparse_floor`.
    is_cold_start: bool = False  # The coordinator has yet to test some site's `log_position`.
    site_rollback_id: CallId = b""  # The site's latest `Status.rollback_id`.
    log_position: LogPosition | None = None
    # The site's, which the coordinator has tested. Only then does the site adopt a new `fence_id`.
    replaced_position: LogPosition | None = None
    needs_report: bool = False  # The site has yet to report since a cold start or a rollback.
    protocol_version: Number = MIN_PROTOCOL_VERSION  # The one that the coordinator has logged.
    leader_nonce: LeaderNonce = b""  # Of the `Status` that it answers.
    outcomes: AttemptOutcomes = ()  # Of those `Status.unresolved_attempts` that have one.
    cancellations: tuple[Cancellation, ...] = ()  # After its `last_cancellation_ids`.
    catalogue_size: Number = 0  # At `log_position`; see `SiteState.catalogue_cursor`.

    @property
    def epoch(self) -> int:
        return self.log_position.epoch if self.log_position else 0
