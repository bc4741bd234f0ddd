"""A site's replicated state machine: decodes each committed entry and applies it."""

from collections.abc import Iterable

from msgspec.structs import replace

from stickystats.consensus.interface import Records
from stickystats.privacy.noise import get_key_check_value
from stickystats.protocol.keys import SiteKeys
from stickystats.protocol.messages import (
    MAX_REVOCATION_IDS,
    Cancellation,
    DatasetView,
    LogPosition,
    SiteEvent,
    append_cancellations,
)
from stickystats.protocol.roster import Roster
from stickystats.protocol.state_format import decode_state
from stickystats.site.state import commands
from stickystats.site.state.audit import AuditEvent, AuditTrail
from stickystats.site.state.drift import record_source_check, record_source_skip
from stickystats.site.state.ledger import Ledger
from stickystats.site.state.model import SiteState
from stickystats.site.state.networks import UsedNetworks
from stickystats.site.state.recovery.proofs import Proofs
from stickystats.site.state.rosters import read_roster
from stickystats.site.state.steward.administration import Administration
from stickystats.site.state.steward.calls import StewardCalls


class NoiseKeyMismatch(Exception):
    """A replica with another key would make other draws, so it must not run."""


class SiteMachine:
    def __init__(self, name: str, keys: SiteKeys, records: Records, encoded: bytes | None) -> None:
        self._records = records
        self.name = name
        self.key_check_value = get_key_check_value(keys.noise_key)
        self.state = SiteState() if encoded is None else decode_state(encoded, SiteState)
        self.audit = AuditTrail(self.state, records, keys.noise_key)
        self.ledger = Ledger(self.state, records, self.audit)
        self.calls = StewardCalls(self.state, records)
        self.networks = UsedNetworks(records)
        self.proofs = Proofs(keys.noise_key)
        self.administration = Administration(
            self.state, records, self.audit, self.ledger, name, keys
        )
        self.restored_releases = self.administration.restoration.releases
        self._check_noise_key()

    @property
    def is_serving(self) -> bool:
        state = self.state
        is_complete = state.missing_position is None and not state.is_restore_unchecked
        return bool(state.key_check_value) and is_complete

    def get_views(self) -> dict[str, DatasetView]:
        return {name: self.proofs.create_view(item) for name, item in self.state.datasets.items()}

    def create_event(self) -> SiteEvent:
        return SiteEvent(self.state.event_number, self.audit.get_position(), self.get_views())

    def get_roster(self, roster_id: bytes) -> Roster:
        """Return a roster that is pinned, or once was."""
        return read_roster(self._records, roster_id)

    def apply(self, entry: commands.AnyEntry) -> str | None:
        """Apply `entry`. Return the error message if it is a steward command that was refused."""
        state = self.state
        state.time_ms = entry.time_ms
        match entry:
            case commands.AttemptBatch():
                if self._accept_log_position(entry.log_position):
                    self._apply_attempts(entry.entries)
            case commands.StewardAction(call=commands.StewardCall() as call):
                if self.calls.is_next_call(call):
                    self.calls.record_outcome(call, self.apply(replace(entry, call=None)) or "")
            case commands.StewardAction():
                self.administration.require_keys(filter(None, [entry.member]))
                try:
                    self.administration.apply(entry.command, entry.actor)
                except ValueError as error:
                    return str(error)
            case commands.RecordSourceCheck():
                record_source_check(state, self.audit, entry)
            case commands.RecordSourceSkip():
                record_source_skip(state, self.audit, entry)
            case commands.CheckPosition():
                self._check_position(entry)
            case commands.SaveRevocations():
                revocation_ids = dict.fromkeys([*state.revocation_ids, *entry.revocation_ids])
                state.revocation_ids = list(revocation_ids)[-MAX_REVOCATION_IDS:]
            case commands.SaveCancellations():
                self._save_cancellations(entry.cancellations)
            case commands.RecordRestore():
                self.administration.restoration.record_restore(entry)
            case commands.RecordColdStart() if state.key_check_value:
                state.is_cold_start_unchecked = True
            case commands.RecordLogPosition():
                if self._accept_log_position(entry.log_position, entry.replaced_position):
                    number = max(state.confirmed_event_number, entry.event_number)
                    state.confirmed_event_number = number
                    if self.is_serving:  # A `CheckPosition` of the same message precedes it.
                        state.catalogue_cursor = entry.catalogue_cursor
            case commands.CheckCoordinator():
                self.administration.restoration.check_coordinator(entry)
            case commands.RaiseSparseFloor() if self.is_serving:
                state.datasets[entry.dataset].raise_sparse_floor(entry.floor)
            case commands.RecordHour():
                for dataset in state.datasets.values():
                    dataset.measured_hours += 1
            case commands.PinOfferedRoster() if self.is_serving:
                self.administration.pin_offered_roster(entry.roster)
            case commands.UnpinRosters():
                self.administration.unpin_rosters(state.datasets[entry.dataset], entry)
            case commands.Genesis() if not state.key_check_value:
                state.key_check_value = entry.key_check_value
                state.is_cold_start_unchecked = entry.is_cold_start
                state.coordinator_rollback_id = entry.join_rollback_id
                self._check_noise_key()
                for command in entry.commands:
                    self.administration.apply(command)
        return None

    def _apply_attempts(self, entries: Iterable[commands.AnyAttemptEntry]) -> None:
        state, ledger, is_serving = self.state, self.ledger, self.is_serving
        for entry in entries:
            state.time_ms = entry.time_ms
            if not is_serving:
                continue
            if type(entry) is commands.PrepareAttempt:
                if entry.network_snapshot:
                    self.networks.record_network(entry.network_snapshot)
                dataset = state.datasets[entry.dataset]
                if entry.is_repeat:
                    self.restored_releases.repeat_release(dataset, entry)
                else:
                    ledger.prepare(dataset, entry)
            elif type(entry) is commands.CommitAttempt:
                ledger.commit(state.datasets[entry.dataset], entry)
            else:
                assert isinstance(entry, commands.AbortAttempt)
                ledger.abort(state.datasets[entry.dataset], entry)

    def _accept_log_position(
        self,
        position: LogPosition | None,
        replaced_position: LogPosition | None = None,
    ) -> bool:
        # The check runs in the log, because a call's scan can end after a new fence was logged.
        if self.state.is_fenced(position, replaced_position):
            return False
        if self.state.is_new_position(position):
            previous, self.state.log_position = self.state.log_position, position
            if position and position.epoch != (previous.epoch if previous else 0):
                for dataset in self.state.datasets.values():
                    dataset.raise_question_floor()
        return True

    def _save_cancellations(self, cancellations: Iterable[Cancellation]) -> None:
        lists, datasets = self.state.cancellations, self.state.datasets
        known_ids = {item.cancellation_id for items in lists.values() for item in items}
        new = [item for item in cancellations if item.cancellation_id not in known_ids]
        append_cancellations(lists, (item for item in new if item.dataset in datasets))

    def _check_noise_key(self) -> None:
        if self.state.key_check_value not in (b"", self.key_check_value):
            raise NoiseKeyMismatch(
                f"the noise key of this replica does not match the check value in the log of "
                f"{self.name}; copy the keys file from another replica or from a backup"
            )

    def _check_position(self, entry: commands.CheckPosition) -> None:
        # The check runs in the log, because a deposed leader also lacks the latest position.
        known = self.state.missing_position
        if known is not None and known.sequence >= entry.position.sequence:
            return
        if self.audit.is_missing(entry.position):
            self.state.missing_position = entry.position
            detail = f"the ledger lacks sequence {entry.position.sequence}"
            self.audit.append(AuditEvent("rollback_detected", entry.time_ms, "", detail))
