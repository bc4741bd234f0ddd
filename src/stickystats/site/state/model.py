"""The bounded part of a site's replicated state. Draws and the audit trail are records."""

from itertools import filterfalse
from typing import NamedTuple

import msgspec

from stickystats.privacy.amounts import Unit, format_amount
from stickystats.protocol.messages import (
    CancellationLists,
    DatasetView,
    LogPosition,
    Policy,
    Position,
    Refusal,
    SnapshotView,
    SparseFloor,
)
from stickystats.protocol.roster import Member
from stickystats.protocol.schema_transfer import get_schema_digest
from stickystats.protocol.source_file import SourceFile
from stickystats.protocol.source_report import SourceReport
from stickystats.protocol.times import MILLISECONDS_PER_DAY
from stickystats.site.state.transitions import AttemptState

INITIAL_POLICY = Policy(requires_source=False)  # Of a new dataset.


class Snapshot(msgspec.Struct, forbid_unknown_fields=True):
    as_of: str | None
    schema_version: int
    fingerprint: bytes  # Empty if only the binding was restored after a rollback.
    binding: bytes
    is_retired: bool = False
    # Its rows were lost, or may have been, since it was last current. Publishing it again then
    # only restores the rows, unless the steward asks for it to become current.
    is_repair_expected: bool = False
    # A restore bound it to this schema, which the steward has not approved again.
    # Until that approval, `schema_version` is 0.
    missing_schema_digest: bytes = b""
    # Each "table" or "table.column" that its export lacks.
    missing_inputs: tuple[str, ...] = msgspec.field(default=(), name="missing_tables")


class Attempt(msgspec.Struct, forbid_unknown_fields=True):
    """One attempt at this site. See `transitions`."""

    state: AttemptState
    release_id: bytes = b""
    roster_id: bytes = b""
    snapshot: str = ""
    draw_ids: tuple[bytes, ...] = ()
    refusal: Refusal | None = None
    restricted_ids: tuple[bytes, ...] = ()  # As `Restriction.statistic_ids`.


class SpendingTime(NamedTuple):
    """The fields of `Dataset` with these names, at a day's last spending."""

    measured_hours: int
    latest_day: int


class Dataset(msgspec.Struct, forbid_unknown_fields=True):
    lineage: bytes
    schemas: tuple[bytes, ...]
    unit: Unit
    total: int
    charged: int = 0
    reserved: int = 0
    policy: Policy = Policy()
    spending_by_day: dict[int, int] = {}
    roster_versions: dict[bytes, int] = {}  # The pinned rosters, by id.
    snapshots: dict[str, Snapshot] = {}
    current_snapshot: str | None = None
    sources: tuple[SourceFile, ...] = ()  # Of the current snapshot.
    source_version: int = 0
    drifted_hosts: list[str] = []
    # From versions up to 0.5.0: the hosts that have read `sources`, with the changed indexes.
    source_hosts: dict[str, tuple[int, ...]] = {}
    erasure_count: int = 0  # Publications with `retire_previous`; see uploads.py.
    floor: int = 0
    sparse_floor: int = 0  # As `floor`, for all numbers but `open_numbers`.
    open_numbers: dict[int, None] = {}
    attempts: dict[int, Attempt] = {}  # Below `floor`, only prepared ones.
    question_floor: int = 0  # The site asks about its prepared attempts below this too.
    # A restore pinned a roster from the coordinator. A later approval does not clear this, since
    # an offer marks only the keys that differ from that roster's.
    has_unconfirmed_roster: bool = False
    # One per publication, oldest first. After a rollback they show which side has the later one.
    publication_ids: list[bytes] = []
    withdrawal_id: bytes = b""  # That of the latest publication with `retire_previous`.
    are_sources_lost: bool = False  # A rollback lost the publication of the current snapshot.
    has_unaccounted_time: bool = False  # Both sides were rolled back, so charges may be missing.
    lost_time_epoch: int = 0  # The coordinator's latest in that time. It outlasts `site account`.
    source_reports: dict[str, SourceReport] = {}  # By host. They supersede `source_hosts`.
    is_unwatched: bool = False  # The steward chose to have no `sources` checked.
    lost_spending: int = 0  # The sum of each `AccountForLostTime`; subtracted from any new total.
    latest_day: int = 0  # The highest that the site's clock has read at a vote.
    measured_hours: int = 0  # The number of `RecordHour` entries.
    spending_times: dict[int, SpendingTime] = {}  # By key of `spending_by_day`; see `spending`.
    total_excess: int = 0  # What `lower_total` could not subtract yet. Each refund goes to it.
    coordinator_day: int = 0  # Of the latest `PrepareAttempt`.
    published_ms: int = 0  # Of the latest publication. It ascends even if the clock steps back.
    # By attempt: the snapshot of each decided release that was open at the latest restore.
    awaited_snapshots: dict[int, str] = {}
    change_ids: dict[str, tuple[bytes, ...]] = {}  # By setting, latest last; see `settings`.
    skipped_hosts: tuple[str, ...] = ()  # Votes do not wait for their checks of `sources`.
    # Manually approved rosters to which `policy.approved_roster_id` adds sites not active yet.
    extended_roster_ids: tuple[bytes, ...] = ()

    def resolve_snapshot_schemas(self) -> None:
        """Give each restored snapshot the version with its schema's digest, if there is one."""
        digests = list(map(get_schema_digest, self.schemas))
        for snapshot in self.snapshots.values():
            if snapshot.missing_schema_digest in digests:
                snapshot.schema_version = digests.index(snapshot.missing_schema_digest) + 1
                snapshot.missing_schema_digest = b""

    def is_forgotten(self, number: int) -> bool:
        is_below_sparse_floor = number < self.sparse_floor and number not in self.open_numbers
        return number < self.floor or is_below_sparse_floor

    def is_prepared(self, number: int) -> bool:
        return number in self.attempts and self.attempts[number].state == "prepared"

    def has_vote(self, number: int) -> bool:
        return number in self.attempts or self.is_forgotten(number)

    def get_last_attempt(self) -> int:
        return max(self.floor, self.sparse_floor - 1, *self.attempts)

    def list_awaited_snapshots(self, floor: int) -> list[str]:
        """Return those whose rows an open release needs, since a rollback lost its values here."""
        items = self.awaited_snapshots.items()
        names = {name for number, name in items if number >= floor and not self.has_vote(number)}
        return [name for name, it in self.snapshots.items() if name in names and not it.is_retired]

    def raise_question_floor(self) -> None:
        """Call after an event that can make the site miss the end of the attempts that it has."""
        self.question_floor = self.get_last_attempt() + 1

    def list_unresolved_attempts(self, floor: int) -> list[int]:
        """Return the prepared attempts that no call may end, given the coordinator's `floor`."""
        return self.list_unfinished_attempts(max(floor, self.floor, self.question_floor))

    def list_unfinished_attempts(self, floor: int) -> list[int]:
        """Return the numbers below `floor` that still hold a reservation."""
        return [
            key for key, item in self.attempts.items() if key < floor and item.state == "prepared"
        ]

    def list_forgettable_attempts(self, floor: SparseFloor) -> list[int]:
        """Return the numbers in `attempts` that `floor` closes, and that hold no reservation."""
        kept_numbers = self._find_kept_numbers(floor)
        return [item for item in self.attempts if item < floor.number and item not in kept_numbers]

    def raise_floor(self, floor: int) -> None:
        """Forget closed attempts. `floor` then stands for all of their tombstones.

        It refunds nothing: a prepared attempt stays until the coordinator says how it ended.
        """
        numbers = range(self.floor, floor)
        for number in list(numbers if len(numbers) < len(self.attempts) else self.attempts):
            attempt = self.attempts.get(number)
            if attempt is not None and number < floor and attempt.state != "prepared":
                del self.attempts[number]
        self.floor = max(self.floor, floor)

    def raise_sparse_floor(self, floor: SparseFloor) -> None:
        """A number that is forgotten stays so, whatever a later `floor` lists as open."""
        if floor.number < self.sparse_floor:
            return
        kept_numbers = filterfalse(self.is_forgotten, sorted(self._find_kept_numbers(floor)))
        self.open_numbers, self.sparse_floor = dict.fromkeys(kept_numbers), floor.number
        for number in self.list_forgettable_attempts(floor):
            del self.attempts[number]

    def _find_kept_numbers(self, floor: SparseFloor) -> set[int]:
        return {*floor.open_numbers, *self.list_unfinished_attempts(floor.number)}

    def set_current_snapshot(self, snapshot: str | None) -> None:
        self.current_snapshot = snapshot
        self.sources = self.skipped_hosts = ()
        self.source_version += 1
        self.drifted_hosts, self.source_hosts, self.source_reports = [], {}, {}
        self.is_unwatched = self.are_sources_lost = False

    def lower_total(self, total: int) -> None:
        """Lower the total towards `total`, but not below what is charged and reserved."""
        total = min(total, self.total - self.total_excess)
        self.total = min(self.total, max(total, self.charged + self.reserved))
        self.total_excess = self.total - total

    def get_budget(self) -> dict[str, str]:
        return {
            "unit": self.unit,
            "total": format_amount(self.total),
            "charged": format_amount(self.charged),
            "reserved": format_amount(self.reserved),
        }

    def get_view(self) -> DatasetView:
        return DatasetView(
            self.lineage,
            format_amount(self.total),
            self.policy,
            tuple(self.roster_versions),
            self.current_snapshot,
            {
                name: SnapshotView(
                    item.as_of,
                    item.schema_version,
                    item.binding,
                    item.is_retired,
                    missing_schema_digest=item.missing_schema_digest,
                    missing_inputs=item.missing_inputs,
                )
                for name, item in self.snapshots.items()
            },
            len(self.schemas),
            schema_digests=tuple(map(get_schema_digest, self.schemas)),
            unit=self.unit,
            lost_spending=format_amount(self.lost_spending),
            change_ids=dict(self.change_ids),
            lost_time_epoch=self.lost_time_epoch,
        )


class SiteState(msgspec.Struct, forbid_unknown_fields=True):
    key_check_value: bytes = b""  # Empty until the genesis entry is applied.
    time_ms: int = 0
    sequence: int = 0
    chain_hash: bytes = bytes(32)
    event_number: int = 0  # The sequence of the latest change to any `DatasetView`.
    missing_position: Position | None = None  # Set while a rollback stops the site.
    restored_sequence: int = 0  # Positions up to this one were replaced by a restore.
    datasets: dict[str, Dataset] = {}
    replacement_members: list[Member] = []  # The public keys after each `ReplaceKeys`.
    revocation_ids: list[bytes] = []  # The coordinator's, kept in case it is rolled back.
    is_restore_unchecked: bool = False  # From a `RecordRestore` until the coordinator answers.
    restore_term: int = 0  # The Raft term of the latest `RecordRestore`.
    # Both sides have lost some time, in which the site may have used any dataset that it lacks.
    has_lost_time: bool = False
    coordinator_rollback_id: bytes = b""  # It changes with each rollback of the coordinator.
    is_cold_start_unchecked: bool = False  # From `RecordColdStart` to a final `CheckCoordinator`.
    is_resume_unchecked: bool = False  # Likewise, from a `Resume`.
    confirmed_event_number: int = 0  # The latest that any coordinator has acknowledged.
    last_call_id: bytes = b""  # Of the latest `StewardCall`.
    log_position: LogPosition | None = None  # The coordinator's latest, which reveals its rollback.
    # A rollback id of the coordinator, and its catalogue's size then. This ledger has a yes vote on
    # each of its releases before that, so a restore reads only the later ones. With
    # `has_lost_time` it can lack some that other sites have returned to the coordinator.
    catalogue_cursor: tuple[bytes, int] = (b"", 0)
    cancellations: CancellationLists = {}  # Kept like `revocation_ids`.

    def is_fenced(
        self, position: LogPosition | None, replaced_position: LogPosition | None = None
    ) -> bool:
        """Return whether to ignore a message with `position`, which has another `fence_id`.

        Its sender either predates a cold start or an epoch, or has not tested `log_position` yet.
        """
        stored = self.log_position
        if position is None or stored is None:
            return False
        return position.fence_id != stored.fence_id and replaced_position != stored

    def is_new_position(self, position: LogPosition | None) -> bool:
        stored = self.log_position
        if position is None or stored is None:
            return position is not None
        return position.fence_id != stored.fence_id or position.sequence > stored.sequence

    def get_dataset(self, name: str) -> Dataset:
        if name not in self.datasets:
            known = ", ".join(self.datasets) or "none"
            remedy = "; `site offers` lists those that await approval"
            raise ValueError(f"this site has no dataset {name!r}; its datasets: {known}{remedy}")
        return self.datasets[name]

    def list_used_schemas(self) -> list[bytes]:
        """Return each dataset's latest schema, and those of its unretired snapshots."""
        schemas = []
        for dataset in self.datasets.values():
            versions = {it.schema_version for it in dataset.snapshots.values() if not it.is_retired}
            versions.add(len(dataset.schemas))
            schemas += [it for version, it in enumerate(dataset.schemas, 1) if version in versions]
        return schemas

    def get_day(self) -> int:
        return self.time_ms // MILLISECONDS_PER_DAY
