"""A site's periodic status, and the coordinator's acknowledgement of it."""

from typing import Annotated

import msgspec

from stickystats.migrations.protocol.added_fields import Since8
from stickystats.migrations.protocol.messages.fields import (
    Amount,
    Digest,
    Message,
    Name,
    Number,
    Position,
)
from stickystats.privacy.amounts import Unit
from stickystats.protocol.roster import MAX_MEMBERS, Roster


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
    max_dropped_sites: Since8[Annotated[int, msgspec.Meta(ge=0, lt=MAX_MEMBERS)]] = 0
    # The latest roster that the steward approved manually, once `max_dropped_sites` has been set.
    approved_roster_id: Since8[Digest | None] = None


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


class DatasetOffer(Message, frozen=True):
    """What the coordinator asks a site's steward to approve."""

    unit: Unit
    schemas: tuple[bytes, ...]  # Empty in a message: the site fetches them by `schema_digests`.
    rosters: tuple[Roster, ...]  # The active roster, then any proposed and transitional ones.
    schema_digests: tuple[Digest, ...] = ()


class SiteEvent(Message, frozen=True):
    """A site's whole view after the steward action with ledger sequence `number`."""

    number: Number
    position: Position
    datasets: dict[Name, DatasetView]


class SparseFloor(Message, frozen=True):
    """Every attempt below `number`, in any dataset, is closed, except those of `open_numbers`."""

    number: Number
    open_numbers: tuple[Number, ...]
