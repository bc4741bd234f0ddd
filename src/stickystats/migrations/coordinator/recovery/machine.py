"""Adds the entries of cold starts, rollbacks and epochs to the coordinator's state machine."""

from stickystats.consensus.interface import Records
from stickystats.migrations.coordinator import commands
from stickystats.migrations.coordinator.admission.open_requests import Observer
from stickystats.migrations.coordinator.legacy import repair as legacy_repair
from stickystats.migrations.coordinator.legacy import rollback as legacy_rollback
from stickystats.migrations.coordinator.machine import CoordinatorMachine
from stickystats.migrations.coordinator.model import Outcome
from stickystats.migrations.coordinator.numbering import is_override_unrecorded
from stickystats.migrations.coordinator.recovery import cold_start, epoch, suspension
from stickystats.migrations.coordinator.recovery.archived_positions import (
    advance_archived_positions,
)
from stickystats.migrations.coordinator.recovery.positions import LogPositions
from stickystats.migrations.coordinator.recovery.repair.cancellations import recover_cancellations
from stickystats.migrations.coordinator.recovery.repair.entries import (
    copy_releases,
    finish_repair,
    record_denied_commits,
    record_lost_commits,
    request_repair,
)
from stickystats.migrations.coordinator.recovery.repair.registry import (
    apply_registry_command,
    check_new_columns,
    record_networks,
)


class RecoveryMachine(CoordinatorMachine):
    def __init__(self, records: Records, encoded: bytes | None, observer: Observer) -> None:
        super().__init__(records, encoded, observer)
        self.positions = LogPositions(self.state, records)

    def are_sites_suspended(self) -> bool:
        return suspension.are_sites_suspended(self.state)

    def can_continue_sweeps(self) -> bool:
        return super().can_continue_sweeps() or bool(epoch.list_opening_datasets(self))

    def _continue_sweeps(self, *, only_new: bool) -> None:
        super()._continue_sweeps(only_new=only_new)
        epoch.continue_epoch_sweeps(self, only_new=only_new)

    def _apply_entry(self, entry: commands.AnyEntry) -> None:
        state = self.state
        unchecked_count = cold_start.count_unchecked_sites(state)
        had_cold_start, previous_epoch = state.cold_start is not None, state.epoch
        match entry:
            case commands.StartIncarnation():
                self._start_incarnation(entry)
            case commands.RecordColdStart():
                cold_start.record_cold_start(state, entry)
                if state.rules_version < 2:
                    legacy_rollback.record_cold_start(state)
                else:
                    self.positions.start_fence(entry.cold_start_id)
                    cold_start.reopen_attempts(state, self.archive)
            case commands.SettleAttempts() if state.rules_version >= 2:
                request_repair(state, entry)
                super()._apply_entry(entry)
            case commands.CloseBatch() if state.rules_version >= 3:
                super()._apply_entry(entry)
                advance_archived_positions(state)
            case commands.StartEpoch():
                # The test runs in the log too, because a deposed leader lacks the latest position.
                if self.positions.reveals_rollback(entry.lost_position):
                    epoch.start_epoch(state, self.positions, entry.lost_position.epoch)
            case commands.ConfirmSite():
                self._confirm_site(entry)
            case commands.CheckSite():
                self._repeat_revocations(entry.lost_revocation_ids)
                legacy_rollback.check_site(state, entry)
            case commands.ConfirmView():
                legacy_rollback.confirm_view(state, entry)
                self.admission.retry_waiting()
            case _:
                super()._apply_entry(entry)
        if state.epoch != previous_epoch and state.rules_version >= 3:
            epoch.release_quota_reservations(self)
        state.log_sequence += state.rules_version >= 2
        cold_start.update_cold_start(state, self.archive.get_roster)
        has_cold_start_ended = had_cold_start and state.cold_start is None
        if has_cold_start_ended or cold_start.count_unchecked_sites(state) < unchecked_count:
            self._retry_after_report()

    def _run_command(self, command: commands.Command) -> Outcome:
        match command:
            case commands.ConfirmSites():
                suspension.confirm_sites(self.state, command, self._record_override)
            case commands.ConfirmOperatorToken():
                if not suspension.is_restore_obsolete(self.state, command.backup_attempt):
                    self.registry.analysts.confirm_operator_token(command)
            case commands.RecoverDataset() | commands.RecoverSchema() | commands.RecoverRoster():
                apply_registry_command(self, command)
                if isinstance(command, commands.RecoverRoster) and command.was_active:
                    legacy_repair.propose_recovered_roster(self, command.roster)
                self._refresh_datasets()
            case commands.RecordNetworks():
                record_networks(self, command)
            case commands.CopyReleases():
                copy_releases(self, command)
                self._activate_held_rosters()
            case commands.RecoverCancellations():
                recover_cancellations(self, command)
            case commands.RecordLostCommits():
                record_lost_commits(self, command)
            case commands.RecordDeniedCommits():
                record_denied_commits(self, command)
            case commands.FinishRepair():
                finish_repair(self.state, command)
                self._retry_after_report()
            case commands.RemoveSite() if self.state.rules_version >= 3:
                super()._run_command(command)
                if command.site in self.state.awaited_sites:  # It can be absent from `sites`.
                    self.state.awaited_sites.remove(command.site)
            case commands.ExtendSchema():
                check_new_columns(self, command)
                return super()._run_command(command)
            case commands.RecoverReleases():
                legacy_repair.recover_releases(self, command)
            case commands.FinishRecovery():
                self.state.repaired_sites.append(command.site)
            case commands.ProposeRoster() | commands.ChangeRoster():
                super()._run_command(command)
                legacy_repair.record_roster_change(self.state, command.dataset)
            case _:
                return super()._run_command(command)
        return Outcome()

    def _start_incarnation(self, entry: commands.StartIncarnation) -> None:
        state = self.state
        if entry.rules_version and is_override_unrecorded(state, entry.term):
            suspension.record_rollback(state)
        if entry.rules_version < 2:
            legacy_rollback.detect_rollback(state, entry)
        else:
            self.positions.start_segment(entry.nonce + entry.term.to_bytes(8))
            if state.rollback is not None and state.rollback.needs_id:
                epoch.start_epoch(state, self.positions)
            elif legacy_rollback.is_rollback_unfinished(state, self.archive):
                epoch.close_datasets(state)  # The sites have accounted for its `rollback_id`.
        super()._apply_entry(entry)

    def _record_override(self, override_id: bytes) -> None:
        if self.state.rules_version < 2:
            legacy_rollback.assign_rollback_id(self.state, override_id)
        else:
            epoch.start_epoch(self.state, self.positions)

    def _confirm_site(self, entry: commands.ConfirmSite) -> None:
        state = self.state
        if entry.fence_id != state.fence_id or not state.needs_report(entry.site):
            return
        self._repeat_revocations(entry.lost_revocation_ids)
        if (check := state.get_open_check()) is not None and entry.site in check.unchecked_sites:
            check.unchecked_sites.remove(entry.site)
        state.skipped_sites = [site for site in state.skipped_sites if site != entry.site]
        epoch.confirm_epoch(self, entry)
        self._retry_after_report()

    def _repeat_revocations(self, revocation_ids: tuple[bytes, ...]) -> None:
        if revocation_ids:
            self.registry.apply(commands.RecordLostRevocations(revocation_ids))

    def _retry_after_report(self) -> None:
        self.admission.gate.review_lost_rosters()
        self.admission.retry_waiting()
        if any(dataset.proposed_roster_id for dataset in self.state.datasets.values()):
            self._refresh_datasets()
