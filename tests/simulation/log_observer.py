"""Reports what each entry of the coordinator's log changes to the models, and checks its epochs."""

from stickystats.consensus.recovery import OVERRIDE_TERM_INCREMENT
from stickystats.coordinator.state import commands
from stickystats.coordinator.state.archive import Archive, RefusedRelease
from stickystats.coordinator.state.model import CoordinatorState
from stickystats.protocol.state_format import decode_state
from tests.simulation.cancellations import CancellationChecker, RecoveryChecker
from tests.simulation.direct import MemoryRecords
from tests.simulation.fixtures import convert_amount, get_draw
from tests.simulation.model import Model
from tests.simulation.scheduler import require


class LogObserver:
    """It has its own copy of the records, since a replica's can be damaged."""

    def __init__(self, world, history):
        self._world, self._history, self._counters = world, history, world.counters
        self._document_parts = {}
        self._cancellation_targets = set()  # Release ids, and the names of revoked analysts.
        self._recovered_cancellations = RecoveryChecker(world)
        self._override_epoch_count = 0  # Epochs that a repeated override has started.
        self.load_history()

    def load_history(self):
        """Call after a rollback."""
        entries = self._history.entries
        self._records = MemoryRecords(self._history.get_records(len(entries)))
        self._archive = Archive(self._records)
        self._cancellations = CancellationChecker()
        self._recovered_cancellations.clear_expectations()
        self._unreported_sites = set()  # Since the latest cold start.
        self._epoch_count, self._has_epoch = 0, False  # Since the latest rollback.
        state = decode_state(entries[-1].state, CoordinatorState) if entries else CoordinatorState()
        self._save_state(state)

    def _save_state(self, state):
        self._epoch, self._catalogue_size = state.epoch, state.catalogue_size
        self._last_attempt, self._term = state.last_attempt, state.incarnation_term
        self._payers = {key: request.analyst for key, request in state.requests.items()}
        self._active_requests = {
            key: (request.attempt, request.network_snapshot_id)
            for key, request in state.requests.items()
            if request.withdrawal is None
        }

    def inspect_entry(self, entry, state):
        self._records.update(self._history.entries[-1].writes)
        for item in entry.entries if isinstance(entry, commands.CloseBatch) else [entry]:
            command = getattr(item, "command", item)
            self._inspect_command(command, state)
            self._recovered_cancellations.inspect_command(command, state, self._archive)
        self._recovered_cancellations.check_outcomes(state, self._archive)
        self._inspect_registry(state)
        self._inspect_epoch(state)
        self._inspect_catalogue(state)
        self._inspect_open_requests(state)
        self._inspect_withdrawals(state)
        self._cancellations.inspect_entry(entry, state, self._unreported_sites)
        self._save_state(state)
        for model in self._world.models.values():
            if model.on_entry:
                model.on_entry(entry, state)

    def _get_model(self, number):
        return self._world.models[self._world.attempt_datasets[number]]

    def _get_roster(self, network_snapshot_id):
        network = self._archive.get_network(network_snapshot_id)
        return self._archive.get_roster(network.record.roster_id)

    def _inspect_command(self, command, state):
        match command:
            case commands.RecordVotes():
                for release_id, number, _ in command.votes:
                    request = state.requests.get(release_id)
                    if request and request.attempt == number and request.is_decided:
                        self._get_model(number).check_decision(number)
            case commands.SaveDocumentPart():
                self._counters["document part"] += 1
                self._document_parts[command.key] = command.content
            case commands.Publish(attempt=number):
                parts = [*map(self._document_parts.get, command.part_keys), command.document]
                self._get_model(number).check_publish(number, b"".join(parts))
            case commands.Refuse(attempt=number) if number not in self._world.attempt_datasets:
                is_free = not command.charged_sites or not Model.are_commits_recorded
                require(is_free, f"P4: the unsent attempt {number} has a cost")
            case commands.Refuse(attempt=number):
                self._get_model(number).check_refuse(number, command.charged_sites)
            case commands.SettleAttempts():
                for number, is_charged in command.outcomes.items():
                    self._inspect_settlement(command.site, number, is_charged)
            case commands.AbandonReleases():
                self._world.models[command.dataset].abandoned_ids.update(command.release_ids)
            case commands.CancelRelease():
                self._cancellation_targets.add(command.release_id)
            case commands.SetToken(token_hash=None):
                self._cancellation_targets.add(command.name)
            case commands.RecordColdStart():
                self._unreported_sites = set(state.sites)
                for request in state.requests.values():
                    self._world.models[request.dataset].cold_start_numbers.add(request.attempt)
            case commands.ConfirmSite() if command.fence_id == state.fence_id:
                self._unreported_sites.discard(command.site)
            case commands.ConfirmSites():
                self._unreported_sites.clear()
            case commands.StartIncarnation():
                self._counters["attempt numbers skipped"] += bool(command.highest_attempt)

    def _inspect_settlement(self, site, number, is_charged):
        attempt = self._archive.get_unsettled_attempt(number)
        snapshot = self._archive.get_network(attempt.network_snapshot_id).snapshots_by_site[site]
        roster = self._get_roster(attempt.network_snapshot_id)
        draws = {get_draw(snapshot, definition) for definition in attempt.definitions}
        self._world.models[roster.dataset].check_settlement(site, number, roster, draws, is_charged)
        self._counters["charge of a dropped site settled"] += is_charged

    def _inspect_registry(self, state):
        for name, dataset in state.datasets.items():
            model = self._world.models[name]
            model.schema_version = len(dataset.schemas)
            for roster_id in dataset.list_proposed_roster_ids():
                model.add_roster(self._archive.get_roster(roster_id))
            model.record_active_roster(self._archive.get_roster(dataset.roster_id))

    def _inspect_epoch(self, state):
        world = self._world
        if state.epoch == self._epoch:
            for model in world.models.values() if self._has_epoch else ():
                model.record_current_views(state.sites.keys() - state.outdated_sites)
            return
        self._counters["epoch started"] += 1
        is_override = state.incarnation_term - self._term > OVERRIDE_TERM_INCREMENT // 2
        is_injected = self._override_epoch_count < world.coordinator.repeated_override_count
        is_repeated_override = is_override and self._has_epoch and is_injected
        self._override_epoch_count += is_repeated_override
        self._epoch_count += not is_repeated_override
        self._has_epoch = True
        # A site can later reveal that an earlier rollback had taken the same epoch number.
        has_cause = self._epoch_count <= world.coordinator.rollback_count
        require(has_cause, f"P7: epoch {state.epoch} started without a rollback")
        for model in world.models.values():
            model.record_epoch(state.requests)

    def _inspect_catalogue(self, state):
        archive = self._archive
        for number in range(self._catalogue_size, state.catalogue_size):
            entry = archive.get_catalogue_entry(number)
            model = self._world.models[entry.dataset]
            if entry.release_id and entry.release_id not in model.releases:
                document = archive.get_document(archive.get_release(entry.release_id))
                model.check_recovery(entry.release_id, document)
            self._counters["charge without a release"] += not entry.release_id
            network = archive.get_network(entry.network_snapshot_id)
            for site, snapshot in network.snapshots_by_site.items():
                model.check_charges(site, {get_draw(snapshot, item) for item in entry.definitions})
            for name, quota in model.quotas.items():
                if quota and (account := state.analysts[name].accounts.get(entry.dataset)):
                    charged = convert_amount(account.charged)
                    require(charged <= quota, f"P4: {name} spent {charged} of the quota {quota}")

    def _inspect_open_requests(self, state):
        requests = state.requests.values()
        self._counters["request waiting"] += any(not request.attempt for request in requests)
        for request in requests:
            model = self._world.models[request.dataset]
            if request.is_decided and request.attempt not in model.decided_numbers:
                model.check_inherited_decision(request.attempt, request.supersedes)
            if request.attempt > self._last_attempt and not request.supersedes:
                for site in self._get_roster(request.network_snapshot_id).site_names:
                    require(
                        self._world.sites[site].highest_epoch >= state.epoch,
                        f"P8: an attempt started before {site} had logged epoch {state.epoch}",
                    )
                    has_reported = site not in self._unreported_sites
                    require(has_reported, f"P4: an attempt started before {site} had reported")

    def _inspect_withdrawals(self, state):
        for release_id, (number, network_snapshot_id) in self._active_requests.items():
            if request := state.requests.get(release_id):
                refusal = request.withdrawal
            else:
                release = self._archive.get_release(release_id)
                refusal = release.refusal if isinstance(release, RefusedRelease) else None
            if refusal is None:
                continue
            roster = self._get_roster(network_snapshot_id)
            model, dataset = self._world.models[roster.dataset], state.datasets[roster.dataset]
            if refusal.code == "roster_changed":
                target = self._archive.get_roster(dataset.proposed_roster_id or dataset.roster_id)
                model.check_drop_refusal(release_id, number, roster, target)
            if refusal.code == "cancelled":
                has_cause = self._cancellation_targets & {release_id, self._payers[release_id]}
                require(has_cause, f"P7: attempt {number} was cancelled by nobody")
                is_decided = number in model.decided_numbers
                require(not is_decided, f"P2: a cancellation aborted the decided attempt {number}")
                has_reports = self._unreported_sites.isdisjoint(roster.site_names)
                require(has_reports, f"P2: attempt {number} was cancelled before the reports")
                model.withdrawn_numbers.add(number)
            if refusal.code == "unavailable":
                model.check_retryable_refusal(release_id, number)
            else:
                model.refusal_times_ms[release_id] = self._world.scheduler.now_ms
