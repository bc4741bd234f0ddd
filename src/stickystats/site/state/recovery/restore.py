"""How a site's replicated state recovers from a rollback, without undoing a newer or safer one."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from msgspec.structs import replace

from stickystats.consensus.interface import Records
from stickystats.privacy.amounts import format_amount, parse_amount
from stickystats.protocol.messages import DatasetView, Policy, SnapshotView
from stickystats.site.state import commands
from stickystats.site.state.audit import LOST_TIME_KIND, AuditEvent, AuditTrail
from stickystats.site.state.ledger import Ledger
from stickystats.site.state.model import Dataset, SiteState, Snapshot
from stickystats.site.state.recovery.proofs import Proofs
from stickystats.site.state.recovery.releases import RestoredReleases
from stickystats.site.state.recovery.settings import merge_settings
from stickystats.site.state.rosters import find_roster
from stickystats.site.state.steward.policy_update import describe_policy


class MergedSnapshots(NamedTuple):
    retired_snapshots: set[str]
    current_snapshot: str | None
    keeps_sources: bool  # The site's ledger has the latest publication of `current_snapshot`.
    has_later_withdrawal: bool  # The coordinator lacks the site's latest `--retire-previous`.


def merge_snapshots(local: DatasetView, remote: DatasetView) -> MergedSnapshots:
    """Combine the site's view with the coordinator's copy, `remote`.

    A publication that `remote` lacks is later than all of its own: it was either made after the
    rollback, or never reported.
    """
    has_later_withdrawal = local.withdrawal_id not in (b"", *remote.publication_ids)
    retired = {name for name, snapshot in local.snapshots.items() if snapshot.is_retired}
    for name, snapshot in remote.snapshots.items():
        known = local.snapshots.get(name)
        # An id that was bound twice, before and after the rollback, is never scanned again.
        if snapshot.is_retired or (
            has_later_withdrawal if known is None else known.binding != snapshot.binding
        ):
            retired.add(name)
    is_local_later = local.current_snapshot not in remote.snapshots or any(
        item not in remote.publication_ids for item in local.publication_ids[-1:]
    )
    candidates = [view.current_snapshot for view in (remote, local)]
    if is_local_later:
        candidates.reverse()
    live_snapshots = (local.snapshots.keys() | remote.snapshots.keys()) - retired
    current = next((name for name in candidates if name in live_snapshots), None)
    keeps_sources = current == local.current_snapshot and (
        is_local_later or local.publication_ids[-1:] == remote.publication_ids[-1:]
    )
    return MergedSnapshots(retired, current, keeps_sources, has_later_withdrawal)


def sort_views(views: Iterable[tuple[str, DatasetView]]) -> list[tuple[str, DatasetView]]:
    """Latest publication first: of two diverged chains, `merge_snapshots` prefers the first."""
    return sorted(views, key=lambda item: -item[1].published_ms)


def group_views(views: Iterable[tuple[str, DatasetView]]) -> dict[str, list[DatasetView]]:
    """Return them by dataset, in the order of `sort_views`."""
    groups: dict[str, list[DatasetView]] = {}
    for name, view in sort_views(views):
        groups.setdefault(name, []).append(view)
    return groups


class Restoration:
    """Every method raises `ValueError` before it changes anything, or not at all."""

    def __init__(
        self, state: SiteState, records: Records, audit: AuditTrail, ledger: Ledger, proofs: Proofs
    ) -> None:
        self._state = state
        self._records = records
        self._audit = audit
        self._ledger = ledger
        self._proofs = proofs
        self.releases = RestoredReleases(state, records, audit, ledger, proofs)

    def record_restore(self, entry: commands.RecordRestore) -> None:
        state = self._state
        state.is_restore_unchecked, state.restore_term = True, max(state.restore_term, entry.term)
        # A quorum override has no `RecordColdStart`, and needs a final answer too.
        state.is_cold_start_unchecked = True
        for dataset in state.datasets.values():
            _expect_repairs(dataset)
        self._audit.append(AuditEvent("restored", state.time_ms, "", entry.cause))

    def check_coordinator(self, entry: commands.CheckCoordinator) -> None:
        """A coordinator whose `rollback_id` is in this ledger has all that the ledger has lost."""
        state = self._state
        known_ids = (entry.expected_rollback_id, entry.rollback_id)
        if (
            entry.expected_rollback_id is not None
            and state.coordinator_rollback_id not in known_ids
        ):
            return
        is_incomplete = state.is_restore_unchecked or state.missing_position is not None
        is_incomplete |= state.is_cold_start_unchecked or state.is_resume_unchecked
        state.is_resume_unchecked &= (
            not entry.is_final and entry.rollback_id == state.coordinator_rollback_id
        )
        state.is_cold_start_unchecked &= not entry.is_final
        if is_incomplete and entry.rollback_id != state.coordinator_rollback_id:
            # One account covers all that the cold start lost, whatever the coordinator finds later.
            state.has_lost_time, state.is_cold_start_unchecked = True, False
            for name, dataset in state.datasets.items():
                dataset.has_unaccounted_time = True
                detail = "the coordinator was rolled back too"
                self._audit.append(AuditEvent(LOST_TIME_KIND, state.time_ms, name, detail))
                # The steward may have raised t or disallowed pooled output in the lost time.
                policy = replace(dataset.policy, pooled_max_colluding=None, pooled_roster_id=None)
                # The same applies to the standing approval. A new one counts from the same roster.
                self._set_policy(name, replace(policy, max_dropped_sites=0))
        for dataset in state.datasets.values():
            if dataset.has_unaccounted_time and dataset.lost_time_epoch < entry.epoch:
                dataset.lost_time_epoch, state.event_number = entry.epoch, state.sequence
        state.coordinator_rollback_id, state.is_restore_unchecked = entry.rollback_id, False

    def account_for_lost_time(self, dataset: Dataset, command: commands.AccountForLostTime) -> None:
        state, spent = self._state, parse_amount(command.spent)
        if state.missing_position is not None:
            raise ValueError("this site's ledger was rolled back; run `site restore` first")
        if not state.has_lost_time:
            raise ValueError(f"dataset {command.dataset!r} has no lost time to account for")
        if dataset.has_unaccounted_time:
            dataset.has_unaccounted_time = False
            dataset.lower_total(dataset.total - dataset.total_excess - spent)
            dataset.lost_spending += spent
            self._ledger.add_spending(dataset, spent)
            detail = f"spent {dataset.unit}={command.spent}, total {format_amount(dataset.total)}"
        elif dataset.snapshots.keys() >= set(command.lost_snapshots):
            return  # Sent again after a leader change.
        else:
            detail = "total unchanged"
        for name in command.lost_snapshots:
            if name not in dataset.snapshots:
                # Without its binding, no rows can be shown to be the ones that its draws counted.
                dataset.snapshots[name] = Snapshot(None, 1, b"", bytes(32), is_retired=True)
                detail += f", retired {name}"
        self._audit.append_steward_event("account", command.dataset, detail)

    def restore_releases(self, releases: tuple[commands.RestoreCharges, ...]) -> None:
        for release in releases:
            self._check_charges(release)
        for release in releases:
            self.releases.restore_release(self._state.datasets[release.dataset], release)
        self._state.event_number = self._state.sequence

    def resume_site(self, command: commands.Resume) -> None:
        state = self._state
        if not self._audit.is_authentic(command.position):
            raise ValueError("the ledger position was not signed by this site")
        missing = state.missing_position
        if missing is None and command.position.sequence <= state.restored_sequence:
            self._check_lineages(command.unconfirmed_views)
            return self._merge_views(command.unconfirmed_views)
        if missing is not None and command.position.sequence < missing.sequence:
            raise ValueError(
                f"the restore reaches ledger sequence {command.position.sequence}, "
                f"but sequence {missing.sequence} is missing"
            )
        views = [*command.unconfirmed_views, *command.datasets.items()]
        self._check_lineages(views)
        if loss := next(self._describe_lost_steps(command), None):
            raise ValueError(f"{loss}; the ledger was rolled back again, so repeat the restore")
        for name, dataset in state.datasets.items():
            dataset.raise_question_floor()
            dataset.awaited_snapshots = command.awaited_snapshots.get(name, {})
        # Sequences jump ahead, so that the next position and event supersede the lost ones.
        state.restored_sequence = max(state.restored_sequence, command.position.sequence)
        state.sequence = max(state.sequence, state.restored_sequence)
        # The history can be from old coordinator disks whose epoch this site has yet to log.
        state.is_resume_unchecked = not any(
            dataset.has_unaccounted_time for dataset in state.datasets.values()
        )
        state.missing_position = None
        detail = f"restored through ledger sequence {state.restored_sequence}"
        self._audit.append_steward_event("resume", "", detail)
        self._merge_views(views)
        for name, view in command.datasets.items():  # Saved documents state these dates.
            for snapshot, remote in view.snapshots.items():
                state.datasets[name].snapshots[snapshot].as_of = remote.as_of

    def _describe_lost_steps(self, command: commands.Resume) -> Iterator[str]:
        for name, amount in command.expected_charged.items():
            if (charged := self._state.get_dataset(name).charged) < parse_amount(amount):
                yield f"{name!r} has charged {format_amount(charged)}, expected {amount}"
        for name, expected_count in command.expected_schema_counts.items():
            if (count := len(self._state.get_dataset(name).schemas)) < expected_count:
                yield f"{name!r} has {count} schema versions, expected {expected_count}"
        for roster_id in command.expected_roster_ids:
            if find_roster(self._records, roster_id) is None:
                yield f"roster {roster_id.hex()} is not approved"

    def _check_lineages(self, views: Iterable[tuple[str, DatasetView]]) -> None:
        for name, view in views:
            if self._state.get_dataset(name).lineage != view.lineage:
                raise ValueError(f"the coordinator's dataset {name!r} has another lineage")

    def _merge_views(self, views: Iterable[tuple[str, DatasetView]]) -> None:
        for name, lost_views in group_views(views).items():
            self._restore_settings(name, lost_views)
            for view in lost_views:
                self._restore_snapshots(name, view)

    def _check_charges(self, command: commands.RestoreCharges) -> None:
        for _, cost in command.list_draw_costs(self._state.get_dataset(command.dataset).lineage):
            parse_amount(cost)

    def _restore_settings(self, name: str, lost_views: list[DatasetView]) -> None:
        dataset, proofs = self._state.datasets[name], self._proofs

        def verify_view(view: DatasetView) -> DatasetView:
            # If the coordinator was rolled back too, its copy need not be the latest.
            is_valid = proofs.are_settings_authentic(view) and not dataset.has_unaccounted_time
            return view if is_valid else replace(view, settings_signature=b"")

        merged = merge_settings(dataset.get_view(), map(verify_view, lost_views))
        previous_total, total = dataset.total, parse_amount(merged.total)
        if total > previous_total:
            dataset.total, dataset.total_excess = total, 0
        dataset.lower_total(total)
        for view in filter(proofs.is_total_authentic, lost_views):
            spent = dataset.charged + dataset.reserved
            excess = max(0, min(parse_amount(view.total), spent) - dataset.total)
            dataset.total += excess
            dataset.total_excess += excess  # A refund lowers `total` again.
        dataset.lost_spending = parse_amount(merged.lost_spending)
        dataset.change_ids, policy = merged.change_ids, merged.policy
        if dataset.total != previous_total:
            detail = f"{dataset.unit}={format_amount(dataset.total)}"
            self._audit.append_steward_event("set_budget", name, detail)
        if policy.pooled_roster_id and not find_roster(self._records, policy.pooled_roster_id):
            policy = replace(policy, pooled_max_colluding=None, pooled_roster_id=None)
        if not find_roster(self._records, policy.approved_roster_id or b""):
            policy = replace(policy, max_dropped_sites=0, approved_roster_id=None)
        self._set_policy(name, policy)

    def _set_policy(self, name: str, policy: Policy) -> None:
        if policy != (dataset := self._state.datasets[name]).policy:
            if dataset.policy.approved_roster_id and not policy.approved_roster_id:
                dataset.has_unconfirmed_roster = True  # The newest can be a standing approval's.
            dataset.policy = policy
            self._audit.append_steward_event("set_policy", name, describe_policy(policy))

    def _restore_snapshots(self, dataset_name: str, view: DatasetView) -> None:
        dataset = self._state.datasets[dataset_name]
        merged = merge_snapshots(self._proofs.create_view(dataset), view)
        changes = []
        for name, remote in view.snapshots.items():
            if (local := dataset.snapshots.get(name)) is None:
                local = Snapshot(remote.as_of, remote.schema_version, b"", remote.binding)
                local.missing_inputs = remote.missing_inputs
                # The rollback can have lost versions, so only a digest identifies the schema.
                if digest := _get_schema_digest(view, remote):
                    local.schema_version, local.missing_schema_digest = 0, digest
                dataset.snapshots[name] = local
                changes.append(f"bound {name}")
            if not local.fingerprint and local.binding == remote.binding:
                local.fingerprint = self._proofs.decrypt_fingerprint(dataset.lineage, name, remote)
            if name in merged.retired_snapshots and not local.is_retired:
                local.is_retired = True
                changes.append(f"retired {name}")
        dataset.resolve_snapshot_schemas()
        remote_count = view.erasure_count + merged.has_later_withdrawal
        dataset.erasure_count = max(dataset.erasure_count, remote_count)
        if not merged.has_later_withdrawal:
            dataset.withdrawal_id = view.withdrawal_id or dataset.withdrawal_id
        publication_ids = (*view.publication_ids, *dataset.publication_ids)
        dataset.publication_ids = list(dict.fromkeys(publication_ids))
        dataset.published_ms = max(dataset.published_ms, view.published_ms)
        if not merged.keeps_sources:
            dataset.set_current_snapshot(merged.current_snapshot)
            dataset.are_sources_lost = merged.current_snapshot is not None
            changes.append(f"current {merged.current_snapshot or 'none'}")
        _expect_repairs(dataset)
        if changes:
            self._audit.append_steward_event("restore_snapshots", dataset_name, ", ".join(changes))


def _get_schema_digest(view: DatasetView, snapshot: SnapshotView) -> bytes:
    """Return an empty digest for a `view` from version 0.5.0 or earlier."""
    if 1 <= snapshot.schema_version <= len(view.schema_digests):
        return view.schema_digests[snapshot.schema_version - 1]
    return snapshot.missing_schema_digest


def _expect_repairs(dataset: Dataset) -> None:
    for name, snapshot in dataset.snapshots.items():
        snapshot.is_repair_expected = name != dataset.current_snapshot
