"""Reports the coordinator's committed entries and its messages to the models."""

from typing import NamedTuple

from stickystats.consensus.recovery import OVERRIDE_TERM_INCREMENT
from stickystats.coordinator.state import commands
from stickystats.coordinator.state.archive import (
    RELEASE_PREFIX,
    Archive,
    RefusedRelease,
    Saved,
    Unpublished,
)
from stickystats.coordinator.state.model import CoordinatorState
from stickystats.protocol import messages, repair_messages
from stickystats.protocol.roster import Roster
from stickystats.protocol.state_format import decode_state
from tests.simulation.attempt_calls import Prepare, split_call
from tests.simulation.direct import MemoryRecords
from tests.simulation.model import (
    atomicity,
    cancellations,
    charges,
    coordinator_rollback,
    documents,
    outcomes,
)
from tests.simulation.model.lost_cancellations import CancellationRecovery
from tests.simulation.scheduler import require


class OpenRequest(NamedTuple):
    release_id: bytes
    attempt: int  # 0 while it waits.
    analyst: str
    roster: Roster


class CoordinatorObserver:
    """It has its own copy of the records, since a replica's can be damaged."""

    def __init__(self, world, history):
        self._world, self._history, self._counters = world, history, world.counters
        self._models = world.models
        self._cancellation_recovery = CancellationRecovery(world)
        self._override_epoch_count = 0  # Epochs that a repeated override has started.
        self._load_history()

    def save_models(self):
        logs = {name: model.log.copy() for name, model in self._models.items()}
        return logs, self._world.scheduler.now_ms

    def roll_back_models(self, logs, backup_ms):
        self._load_history()
        for name, model in self._models.items():
            coordinator_rollback.roll_back_log(model, logs[name], backup_ms)

    def _load_history(self):
        entries = self._history.entries
        self._records = MemoryRecords(self._history.get_records(len(entries)))
        self._archive = Archive(self._records)
        self._cancellation_recovery.clear_expectations()
        self._unreported_sites = set()  # Since the latest cold start.
        self._epoch_count, self._has_epoch = 0, False  # Since the latest rollback.
        state = decode_state(entries[-1].state, CoordinatorState) if entries else CoordinatorState()
        self._applied_submissions = {
            (origin, key) for origin, session in state.sessions.items() for key in session.outcomes
        }
        self._save_state(state)

    def _save_state(self, state):
        self._epoch, self._term = state.epoch, state.incarnation_term
        self._last_attempt = state.last_attempt
        self._closed_datasets = {name for name, item in state.datasets.items() if not item.is_open}
        self._requests = [
            OpenRequest(key, item.attempt, item.analyst, self._get_roster(item.network_snapshot_id))
            for key, item in state.requests.items()
            if item.withdrawal is None
        ]

    def _get_roster(self, network_snapshot_id):
        network = self._archive.get_network(network_snapshot_id)
        return self._archive.get_roster(network.record.roster_id)

    def inspect_entry(self, entry, state):
        writes = self._history.entries[-1].writes
        self._records.update(writes)
        self._inspect_registry(state)
        self._inspect_epoch(state)
        if isinstance(entry, commands.Submission):
            self._inspect_submission(entry, state)
        else:
            self._inspect_leader_entry(entry, state)
        for name in self._closed_datasets:
            if state.datasets[name].is_open:
                self._check_members_have_reported(name, state)
            if state.datasets[name].staged_key is None:
                epochs = self._get_lost_time_epochs(name, state)
                coordinator_rollback.apply_copies(
                    self._models[name], self._archive.find_network, epochs
                )
        for name, model in self._models.items():
            if name in state.datasets and state.datasets[name].is_open:
                model.log.open_epoch = state.epoch
        for request in self._requests:
            self._inspect_request(request, state)
        for key in dict(writes):
            if key.startswith(RELEASE_PREFIX):
                self._inspect_closed_release(key.removeprefix(RELEASE_PREFIX))
        self._inspect_new_attempts(state)
        self._cancellation_recovery.check_outcomes(state, self._archive)
        self._save_state(state)
        for model in self._models.values():
            if not model.log.copies:
                charges.check_coordinator_ledger(model, state)
            if model.on_entry:
                model.on_entry(entry, state)

    def _check_members_have_reported(self, name, state):
        members = set(self._archive.get_roster(state.datasets[name].roster_id).site_names)
        absent = members - (set(state.repaired_sites) - set(state.outdated_sites))
        require(not absent, f"P8: {name} opened before the reports of {sorted(absent)}")

    def _get_lost_time_epochs(self, dataset_name, state):
        """`lost_time` checks that each had a cause, when its steward accounts for that time."""
        views = {name: site.datasets.get(dataset_name) for name, site in state.sites.items()}
        return {name: view.lost_time_epoch for name, view in views.items() if view}

    def _inspect_registry(self, state):
        for name, dataset in state.datasets.items():
            model = self._models[name]
            model.log.schema_version = len(dataset.schemas)
            model.log.network_snapshot_ids.add(dataset.network_snapshot_id)
            if dataset.proposed_roster_id:
                model.add_roster(self._archive.get_roster(dataset.proposed_roster_id))
            model.record_active_roster(self._archive.get_roster(dataset.roster_id))

    def _inspect_epoch(self, state):
        coordinator = self._world.coordinator
        if state.epoch == self._epoch:
            for model in self._models.values() if self._has_epoch else ():
                for site in map(model.sites.get, state.sites.keys() - state.outdated_sites):
                    site.reported_ms = min(site.reported_ms, model.now_ms)
            return
        self._counters["epoch started"] += 1
        is_override = state.incarnation_term - self._term > OVERRIDE_TERM_INCREMENT // 2
        is_injected = self._override_epoch_count < coordinator.repeated_override_count
        is_repeated_override = is_override and self._has_epoch and is_injected
        self._override_epoch_count += is_repeated_override
        self._epoch_count += not is_repeated_override
        self._has_epoch = True
        # A site can later reveal that an earlier rollback had taken the same epoch number.
        has_cause = self._epoch_count <= coordinator.rollback_count
        require(has_cause, f"P7: epoch {state.epoch} started without a rollback")
        for model in self._models.values():
            model.log.interrupted_ids.update(request.release_id for request in self._requests)

    def _inspect_submission(self, entry, state):
        session, command = state.sessions.get(entry.origin), entry.command
        outcome = session and session.outcomes.get(entry.sequence)
        if not outcome or (key := (entry.origin, entry.sequence)) in self._applied_submissions:
            return
        self._applied_submissions.add(key)
        if outcome.refusal:
            return
        self._cancellation_recovery.inspect_command(command, state, self._archive)
        is_gate_open = not self._unreported_sites and not self._closed_datasets
        for model in self._models.values():
            cancellations.update_requesters(model, command, outcome, is_gate_open)
        if isinstance(command, commands.ConfirmSites):
            self._unreported_sites.clear()
        elif isinstance(command, commands.CopyDecisions):
            for copy in command.decisions:
                is_closed = copy.dataset in self._closed_datasets
                coordinator_rollback.record_copy(self._models[copy.dataset], copy, is_closed)

    def _inspect_leader_entry(self, entry, state):
        match entry:
            case commands.RecordVotes():
                for release_id, number, _ in entry.votes:
                    request = state.requests.get(release_id)
                    if request and request.attempt == number and request.is_decided:
                        model = self._models[request.dataset]
                        if number not in model.log.decisions:
                            self._check_gate(model.attempts[number].roster, state)
                            charges.record_decision(model, number, request.decision.sort_key)
            case commands.SaveDocumentPart():
                self._counters["document part"] += 1
            case commands.RecordColdStart():
                self._unreported_sites = set(state.sites)
            case commands.ConfirmSite() if entry.fence_id == state.fence_id:
                self._unreported_sites.discard(entry.site)
            case commands.StartIncarnation():
                self._counters["attempt numbers skipped"] += bool(entry.highest_attempt)

    def _check_gate(self, roster, state):
        for site in roster.site_names:
            is_fenced = self._world.sites[site].highest_epoch >= state.epoch
            require(is_fenced, f"P8: an attempt ran before {site} had logged epoch {state.epoch}")
            has_reported = site not in self._unreported_sites
            require(has_reported, f"P4: an attempt ran before {site} had reported")

    def _inspect_new_attempts(self, state):
        requests = state.requests.values()
        self._counters["request waiting"] += any(not request.attempt for request in requests)
        for request in requests:
            if request.attempt > self._last_attempt:
                self._check_gate(self._get_roster(request.network_snapshot_id), state)

    def _inspect_request(self, request, state):
        """`request` was open before this entry, and not withdrawn."""
        model = self._models[request.roster.dataset]
        if current := state.requests.get(request.release_id):
            refusal = current.withdrawal
            if refusal is None and request.attempt in (0, current.attempt):
                return
        elif isinstance(release := self._archive.get_release(request.release_id), RefusedRelease):
            refusal = release.refusal
        elif isinstance(release, Unpublished):
            if request.release_id in model.log.recovered_ids:
                return
            network = release.retry_network_id and self._archive.get_network(
                release.retry_network_id
            )
            snapshots = network and network.snapshots_by_site
            return outcomes.check_unpublished(model, request, release.dropped_sites, snapshots)
        else:
            return require(isinstance(release, Saved), "P7: an accepted request has disappeared")
        outcomes.check_withdrawal(model, request, refusal)
        if refusal and refusal.code == "cancelled":
            has_reports = self._unreported_sites.isdisjoint(request.roster.site_names)
            require(has_reports, f"P2: attempt {request.attempt} was cancelled before the reports")
        if refusal and refusal.code != "unavailable":
            model.refusal_times_ms[request.release_id] = model.now_ms

    def _inspect_closed_release(self, release_id):
        release = self._archive.get_release(release_id)
        if isinstance(release, Saved):
            model = self._models[self._archive.get_catalogue_entry(release.number).dataset]
            documents.record_document(model, release_id, self._archive.get_document(release))
            return
        for model in self._models.values():
            require(release_id not in model.log.releases, "P2: a saved release lost its document")
        if isinstance(release, RefusedRelease) and release.refusal.is_charged:
            model = self._models[release.dataset]
            outcomes.check_abandoned_document(model, release_id)
            model.refusal_times_ms[release_id] = model.now_ms

    def inspect_message(self, site, message):
        world = self._world
        if isinstance(message, messages.Call):
            body = messages.decode_body(message.body)
            is_unique = world.call_bodies.setdefault(message.call_id, body) == body
            require(is_unique, "P2: one call id names two calls")
            self._inspect_call(self._models[body.dataset], site, body)
        elif isinstance(message, messages.RecoveryQuery):
            world.query_bodies[site, message.query_id] = repair_messages.decode_query(message.body)
        elif isinstance(message, messages.Acknowledgement):
            for item in message.outcomes:
                atomicity.check_outcome(self._models[item.dataset], item.attempt, item.decision)

    def _inspect_call(self, model, site, body):
        for call in split_call(body):
            if isinstance(call, Prepare):
                attempt = model.record_prepare(call)
                attempt.prepared_ms = model.now_ms
                model.sites[site].requested_draws |= attempt.get_draws(site)
            elif isinstance(body, messages.Commit):
                atomicity.check_commit_call(
                    model.attempts[call.attempt], body.decisions[call.attempt]
                )
            else:
                atomicity.check_abort_call(model, call.attempt)
