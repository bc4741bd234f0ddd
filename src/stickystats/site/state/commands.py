"""The entries of a site's replicated log."""

from collections.abc import Callable
from typing import Literal

import msgspec

from stickystats.privacy.amounts import Unit
from stickystats.protocol.messages import (
    Cancellation,
    DatasetView,
    DecisionRecord,
    LogPosition,
    Message,
    Name,
    Position,
    Refusal,
    ReleaseOrigin,
    SparseFloor,
)
from stickystats.protocol.roster import Member, Roster
from stickystats.protocol.source_file import SourceFile
from stickystats.protocol.source_report import SourceReport
from stickystats.query.identity import get_draw_ids, list_drawn_ids


class CreateDataset(Message, frozen=True, tag=1):
    """Join the dataset that `roster` names, with a budget of `total`."""

    roster: Roster
    schemas: tuple[bytes, ...]
    unit: Unit
    total: str
    is_restored: bool = False  # As in `PinRoster`.


class DatasetCommand(Message, frozen=True):
    dataset: str


class PinRoster(DatasetCommand, frozen=True, tag=2):
    roster: Roster
    is_restored: bool = False  # Only the coordinator claims that the steward approved it.


class ApproveSchemas(DatasetCommand, frozen=True, tag=3):
    """Replace the list of schema versions by a longer one. Version 1 comes first."""

    schemas: tuple[bytes, ...]
    # Of the approved versions that precede `schemas`. It is 0 in logs of version 0.5.0 or earlier.
    retained_count: int = 0


class SetBudget(DatasetCommand, frozen=True, tag=4):
    unit: Unit
    total: str


class PublishSnapshot(DatasetCommand, frozen=True, tag=6):
    """Bind `snapshot` to `fingerprint` and make it current. A majority already holds the store."""

    snapshot: str
    as_of: str | None
    schema_version: int
    fingerprint: bytes
    sources: tuple[SourceFile, ...]
    retire_previous: bool = False
    erasure_count: int | None = None  # The dataset's, before the store was uploaded.
    source_reports: tuple[SourceReport, ...] = ()  # Of the hosts that checked `sources` before.
    is_unwatched: bool = False  # The steward chose to bind no `sources`.
    # The current snapshot that the steward's command compared this one with, or "" for none.
    expected_snapshot: str | None = None
    missing_inputs: tuple[str, ...] = ()  # Each "table" or "table.column" that the export lacks.


class UnwatchSources(DatasetCommand, frozen=True, tag=30):
    """Forget what `host` reported about the sources, or without a `host` stop checking them."""

    snapshot: str  # Must be the current one.
    host: str | None = None


class AnnounceBuild(DatasetCommand, frozen=True, tag=31):
    """Advance the ledger's position, so that a rollback that loses a build's record is detected."""


class RetireSnapshot(DatasetCommand, frozen=True, tag=7):
    snapshot: str


class RestoredCharge(Message, frozen=True):
    definition: bytes  # Kept in the audit trail, from which a coordinator's ledger is repaired.
    cost: str


class RestoreCharges(DatasetCommand, frozen=True, tag=8):
    """Record charges that a rollback lost. Those already in the ledger are skipped."""

    snapshot: str
    charges: tuple[RestoredCharge, ...]
    origin: ReleaseOrigin | None = None
    restricted_ids: tuple[bytes, ...] = ()  # As `Restriction.statistic_ids`, for `charges`.
    roster_id: bytes = b""

    @property
    def definitions(self) -> tuple[bytes, ...]:
        return tuple(charge.definition for charge in self.charges)

    def list_draw_costs(self, lineage: bytes) -> list[tuple[bytes, str]]:
        """Return the draw id and the cost of each charge."""
        drawn_ids = list_drawn_ids(self.definitions, self.restricted_ids)
        draw_ids = get_draw_ids(lineage, self.snapshot, drawn_ids)
        return list(zip(draw_ids, (charge.cost for charge in self.charges), strict=True))


class RestoreReleases(Message, frozen=True, tag=22):
    """Record releases that a rollback lost, each with its charges and an audit event."""

    releases: tuple[RestoreCharges, ...]
    rosters: tuple[Roster, ...] = ()  # No longer in use. They apply to restored releases alone.


class RepairSnapshot(DatasetCommand, frozen=True, tag=23):
    """Announce an upload of the lost rows of `snapshot`, which does not become current."""

    snapshot: str
    fingerprint: bytes


class AccountForLostTime(DatasetCommand, frozen=True, tag=24):
    """The steward's statement of what both the site and the coordinator have lost."""

    unit: Unit
    spent: str
    lost_snapshots: tuple[str, ...] = ()


class Resume(Message, frozen=True, tag=9):
    """Serve again after a rollback, with the snapshot bindings that the coordinator holds."""

    position: Position
    datasets: dict[str, DatasetView]
    # By dataset. A second rollback, during the restore, must not resume with fewer charges.
    expected_charged: dict[str, str] = msgspec.field(default_factory=dict)
    # Views that the coordinator may not have logged, oldest first. See `sort_views`.
    unconfirmed_views: tuple[tuple[str, DatasetView], ...] = ()
    # Like `expected_charged`, for the approvals.
    expected_roster_ids: tuple[bytes, ...] = ()
    expected_schema_counts: dict[str, int] = msgspec.field(default_factory=dict)
    # By dataset; as in `Dataset`.
    awaited_snapshots: dict[str, dict[int, str]] = msgspec.field(default_factory=dict)


class UpdatePolicy(DatasetCommand, frozen=True, tag=20):
    """Change some settings. `None` keeps a setting, and an empty string removes a cap."""

    is_paused: bool | None = None
    statistic_cap: str | None = None
    period_cap: str | None = None
    period_days: int | None = None
    forbidden_columns: tuple[str, ...] = ()
    allowed_columns: tuple[str, ...] = ()
    blocked_analysts: tuple[Name, ...] = ()
    unblocked_analysts: tuple[Name, ...] = ()
    requires_purpose: bool | None = None
    pooled_max_colluding: int | Literal["none"] | None = None
    confirmed_roster_id: bytes | None = None  # The roster that `pooled_max_colluding` refers to.
    allows_older_roster: bool = False  # If set, `confirmed_roster_id` need not be the newest.
    max_dropped_sites: int | None = None  # `confirmed_roster_id` applies to it too.
    requires_source: bool | None = None


class ReplaceKeys(Message, frozen=True, tag=21):
    """Accept rosters that list this site with the public keys of `member`."""

    member: Member


StewardCommand = (
    CreateDataset
    | PinRoster
    | ApproveSchemas
    | SetBudget
    | UpdatePolicy
    | PublishSnapshot
    | RetireSnapshot
    | UnwatchSources
    | AnnounceBuild
    | RestoreCharges
    | RestoreReleases
    | RepairSnapshot
    | AccountForLostTime
    | Resume
    | ReplaceKeys
)


class Entry(Message, frozen=True):
    time_ms: int  # Unix time on the proposing replica.


class Genesis(Entry, frozen=True, tag=1):
    key_check_value: bytes
    commands: tuple[StewardCommand, ...]
    is_cold_start: bool = False  # The site may have had an earlier ledger, which is lost.
    # The coordinator's rollback id at the join. Earlier rollbacks lost nothing of the site.
    join_rollback_id: bytes = b""


class StewardCall(Message, frozen=True):
    """Identifies all copies of one command. See `calls`."""

    call_id: bytes
    previous_id: bytes  # `SiteState.last_call_id`, as the client read it before it sent the copy.


class StewardAction(Entry, frozen=True, tag=2):
    ticket: tuple[int, int]  # The proposing leader's term and counter.
    command: StewardCommand
    actor: str = ""  # Who ran the command, for the audit trail.
    member: Member | None = (
        None  # The site's keys in the command's roster. Each replica needs them.
    )
    call: StewardCall | None = None


class RequestedDraw(Message, frozen=True):
    draw_id: bytes
    definition: bytes
    cost: str  # In the unit of the budget.
    columns: tuple[str, ...]
    values: bytes | None = None  # Noisy values, unless the ledger already had them.
    packed_value_count: int = 0  # 0 if `values` are int64.


class AttemptEntry(Entry, frozen=True):
    dataset: str
    attempt: int


class PrepareAttempt(AttemptEntry, frozen=True, tag=3):
    floor: int
    release_id: bytes
    analyst: str
    purpose: str
    roster_id: bytes = b""
    snapshot: str = ""
    draws: tuple[RequestedDraw, ...] = ()
    refusal: Refusal | None = None  # A cause that the leader found before it proposed the entry.
    network_snapshot: bytes = b""  # As in the call, if `UsedNetworks` has no record of it.
    is_vote_lost: bool = False  # This site's signature proves a yes vote on `draws`.
    is_repeat: bool = False  # It opens no attempt; see `Restoration.repeat_release`.
    restricted_ids: tuple[bytes, ...] = ()  # As `Restriction.statistic_ids`, for `draws`.
    coordinator_day: int = 0  # On the coordinator's clock; see `spending`.


class CommitAttempt(AttemptEntry, frozen=True, tag=4):
    decision: DecisionRecord | None = None


class AbortAttempt(AttemptEntry, frozen=True, tag=5):
    floor: int = 0


AnyAttemptEntry = PrepareAttempt | CommitAttempt | AbortAttempt


class AttemptBatch(Entry, frozen=True, tag=16):
    """All that one call changes."""

    call_id: bytes
    entries: tuple[AnyAttemptEntry, ...]
    log_position: LogPosition | None = None  # Of the call.


class RecordSourceCheck(Entry, frozen=True, tag=6):
    dataset: str
    source_version: int
    host: str
    is_drifted: bool
    changed_indexes: tuple[int, ...] = ()  # Into `Dataset.sources`. Version 0.3.0 recorded none.
    report: SourceReport | None = None  # Versions up to 0.5.0 recorded none.


class RecordSourceSkip(Entry, frozen=True, tag=600):
    """Votes start or stop to skip the source files of `host`. The start precedes the first."""

    dataset: str
    source_version: int
    host: str
    is_skipped: bool


class CheckPosition(Entry, frozen=True, tag=7):
    position: Position


class RecordRestore(Entry, frozen=True, tag=18):
    """The group has started from a state that may lack committed entries."""

    cause: str
    term: int


class RecordColdStart(Entry, frozen=True, tag=52):
    """Most replicas have rebooted, so their disks may be old copies."""


class CheckCoordinator(Entry, frozen=True, tag=19):
    """It follows the `CheckPosition` of the same message, if that needs one."""

    rollback_id: bytes
    is_final: bool = True  # Otherwise the coordinator may still find that it was rolled back.
    # If set, the entry changes only a ledger that has this id. A delayed message has an older one.
    expected_rollback_id: bytes | None = None
    epoch: int = 0  # The coordinator's.


class RecordLogPosition(Entry, frozen=True, tag=70):
    """Stores the positions of an `Acknowledgement`, unless it is fenced."""

    log_position: LogPosition | None
    replaced_position: LogPosition | None
    event_number: int  # The latest of this site's events in the log up to `log_position`.
    catalogue_cursor: tuple[bytes, int] = (b"", 0)  # As in `SiteState`.


class RecordHour(Entry, frozen=True, tag=51):
    """The leader has measured another hour on its monotonic clock."""


class PinOfferedRoster(Entry, frozen=True, tag=130):
    """It has no effect unless the standing approval covers `roster`."""

    roster: Roster


class UnpinRosters(Entry, frozen=True, tag=8):
    dataset: str
    below_version: int


class RaiseSparseFloor(Entry, frozen=True, tag=50):
    dataset: str
    floor: SparseFloor


class SaveRevocations(Entry, frozen=True, tag=40):
    revocation_ids: tuple[bytes, ...]


class SaveCancellations(Entry, frozen=True, tag=310):
    cancellations: tuple[Cancellation, ...]


AnyEntry = (
    Genesis
    | SaveRevocations
    | SaveCancellations
    | StewardAction
    | AttemptBatch
    | RecordSourceCheck
    | RecordSourceSkip
    | CheckPosition
    | RecordRestore
    | RecordColdStart
    | RecordLogPosition
    | CheckCoordinator
    | RecordHour
    | PinOfferedRoster
    | UnpinRosters
    | RaiseSparseFloor
)

decode_entry: Callable[[bytes], AnyEntry] = msgspec.msgpack.Decoder(AnyEntry).decode
decode_genesis = msgspec.msgpack.Decoder(tuple[StewardCommand, ...]).decode
