"""Adds the entries of cold starts, rollbacks and epochs to the coordinator's state machine."""

from stickystats.consensus.interface import Records
from stickystats.coordinator.recovery import cold_start, epoch, suspension
from stickystats.coordinator.recovery.archived_positions import advance_archived_positions
from stickystats.coordinator.recovery.decisions import copy_decisions
from stickystats.coordinator.recovery.positions import LogPositions
from stickystats.coordinator.recovery.repair.cancellations import recover_cancellations
from stickystats.coordinator.recovery.repair.registry import (
    apply_registry_command,
    check_new_columns,
    record_networks,
)
from stickystats.coordinator.state import commands
from stickystats.coordinator.state.admission.open_requests import Observer
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import Outcome
from stickystats.coordinator.state.numbering import is_override_unrecorded


class RecoveryMachine(CoordinatorMachine):
    def __init__(self, records: Records, encoded: bytes | None, observer: Observer) -> None:
        super().__init__(records, encoded, observer)
        self.positions = LogPositions(self.state, records)

    def are_sites_suspended(self) -> bool:
        return suspension.are_sites_suspended(self.state)

    def list_cold_start_sites(self) -> list[str]:
        """Return the members whose reports the cold start awaits."""
        return cold_start.list_awaited_sites(self.state, self.archive.get_roster)

    def list_skipped_sites(self, command: commands.Command) -> list[str]:
        """Return the unchecked sites whose reports `command` would make the coordinator skip."""
        sites = command.dropped_sites if isinstance(command, commands.ChangeRoster) else ()
        if isinstance(command, commands.RemoveSite):
            sites = (command.site,)
        return [site for site in sites if self.state.is_site_unchecked(site)]

    def can_continue_sweeps(self) -> bool:
        return super().can_continue_sweeps() or bool(epoch.list_opening_datasets(self))

    def _continue_sweeps(self, *, only_new: bool) -> None:
        super()._continue_sweeps(only_new=only_new)
        if not only_new:
            epoch.continue_epoch_sweeps(self)

    def _apply_entry(self, entry: commands.AnyEntry) -> None:
        state = self.state
        unchecked_count = cold_start.count_unchecked_sites(state)
        had_cold_start = state.cold_start is not None
        match entry:
            case commands.StartIncarnation():
                self._start_incarnation(entry)
            case commands.RecordColdStart():
                cold_start.record_cold_start(state, entry)
                self.positions.start_fence(entry.cold_start_id)
            case commands.CloseBatch():
                super()._apply_entry(entry)
                advance_archived_positions(state)
            case commands.StartEpoch():
                # The test runs in the log too, because a deposed leader lacks the latest position.
                if self.positions.reveals_rollback(entry.lost_position):
                    epoch.start_epoch(state, self.positions, entry.lost_position.epoch)
            case commands.ConfirmSite():
                self._confirm_site(entry)
            case _:
                super()._apply_entry(entry)
        state.log_sequence += 1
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
                self._refresh_datasets()
            case commands.RecordNetworks():
                record_networks(self, command)
            case commands.CopyDecisions():
                copy_decisions(self, command)
            case commands.RecoverCancellations():
                recover_cancellations(self, command)
            case commands.FinishRepair():
                epoch.finish_repair(self.state, command)
                self._retry_after_report()
            case commands.RemoveSite():
                super()._run_command(command)
                if command.site in self.state.awaited_sites:  # It can be absent from `sites`.
                    self.state.awaited_sites.remove(command.site)
            case commands.ExtendSchema():
                check_new_columns(self, command)
                return super()._run_command(command)
            case _:
                return super()._run_command(command)
        return Outcome()

    def _start_incarnation(self, entry: commands.StartIncarnation) -> None:
        state = self.state
        if is_override_unrecorded(state, entry.term):
            suspension.record_rollback(state)
        self.positions.start_segment(entry.nonce + entry.term.to_bytes(8))
        if state.rollback is not None and state.rollback.needs_id:
            epoch.start_epoch(state, self.positions)
        super()._apply_entry(entry)

    def _record_override(self, override_id: bytes) -> None:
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
