"""What `Migrate` does at the coordinator."""

from msgspec.structs import replace

from stickystats.consensus.interface import Group
from stickystats.coordinator.commit.coordinator import Coordinator
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import CoordinatorState, Sweep
from stickystats.migrations.coordinator import commands, model
from stickystats.migrations.coordinator.admission.saved_release_lookup import index_legacy_releases
from stickystats.migrations.coordinator.numbering import create_incarnation_entry
from stickystats.migrations.coordinator.recovery.machine import RecoveryMachine
from stickystats.migrations.coordinator.recovery.suspension import record_rollback
from stickystats.migrations.coordinator.registry.sites import await_invited_sites
from stickystats.migrations.decided_attempts import (
    charge_decided_attempts,
    create_decision,
    store_decisions,
)
from stickystats.migrations.entry import Migrate
from stickystats.migrations.fields import convert_struct
from stickystats.migrations.protocol.state_format import (
    LAST_RULES_VERSION,
    decode_state,
    encode_state,
)
from stickystats.protocol import state_format

INDEX_STEPS_PER_ENTRY = 8  # Of 64 saved releases each.

REMOVED_FIELDS = {
    "CoordinatorState": (
        "rules_version",
        "keeps_legacy_charges",
        "unindexed_entry_count",
        "revocation_sweeps",
        "last_cold_start_attempt",
        "unrecovered_charges",
        "min_unrecovered_charges",
        "reopened_attempts",
    ),
    "Dataset": (
        "is_draining",
        "is_settling",
        "successor_roster_ids",
        "supersession_sweep",
        "transitional_roster_ids",
    ),
    "Delivery": ("has_lost_commit", "successor_id"),
    "RecordedVotes": ("earlier_payers",),
    "Site": ("unsettled_attempts", "unsettled_payers", "void_attempts"),
    "ColdStart": ("skipped_ranges",),
    "QuotaAccount": ("deferred_charges",),
    "QuotaReservation": ("is_per_site",),
    "Request": ("is_decided", "legacy", "supersedes"),
    "Requester": ("rollback_id",),
    "Rollback": ("changed_rosters",),
}


class _NoObserver:
    def on_reserved(self, request: object) -> None: ...

    def on_withdrawn(self, request: object) -> None: ...

    def on_closed(self, request: object) -> None: ...


class FrozenCoordinator:
    def __init__(self, group: Group, application: Coordinator, state: bytes | None) -> None:
        self._group = group
        self._origin = application.origin
        self.machine = RecoveryMachine(group.records, state, _NoObserver())

    @property
    def is_initialized(self) -> bool:
        return self.machine.state.is_initialized

    def serialize(self) -> bytes:
        return encode_state(self.machine.state)

    def apply(self, command: bytes) -> None:
        self.machine.apply(commands.decode_entry(command))

    def create_migrate_entry(self) -> Migrate:
        return Migrate(self._group.term, self._origin)

    def migrate(self, entry: Migrate) -> CoordinatorState | None:
        machine, state = self.machine, self.machine.state
        if state.rules_version < LAST_RULES_VERSION:
            # As the first leader of version 0.8.0 did. It also records a restore or an override.
            machine.apply(create_incarnation_entry(entry.term, 0, entry.nonce, LAST_RULES_VERSION))
        for _ in range(INDEX_STEPS_PER_ENTRY):
            index_legacy_releases(state, machine.archive)
        if state.unindexed_entry_count:
            return None
        for request in state.requests.values():
            _group_idempotency_keys(machine, request)
            _reserve_quota_per_site(machine, request)
        _restart_revocation_sweeps(machine)
        ended_attempts = charge_decided_attempts(machine)
        encoded = state_format.encode_state(_convert_state(state))
        active_machine = CoordinatorMachine(self._group.records, encoded, _NoObserver())
        store_decisions(active_machine, ended_attempts)
        return active_machine.state


def _convert_state(frozen: model.CoordinatorState) -> CoordinatorState:
    state = convert_struct(frozen, CoordinatorState, REMOVED_FIELDS)
    for name, dataset in state.datasets.items():
        dataset.needs_retry = True  # The charges can rule out a waiting request, or make it free.
        if frozen.datasets[name].supersession_sweep is not None:
            dataset.drop_sweep = Sweep(0, state.last_request_sequence)
    for release_id, request in state.requests.items():
        frozen_request = frozen.requests[release_id]
        request.votes.signatures = frozen_request.votes.signatures.get(request.attempt, b"")
        request.decision = create_decision(request) if frozen_request.is_decided else None
    return state


def read_state(encoded: bytes) -> CoordinatorState:
    return _convert_state(decode_state(encoded, model.CoordinatorState))


def mark_frozen_state(encoded: bytes) -> bytes:
    state = decode_state(encoded, model.CoordinatorState)
    await_invited_sites(state, state.time_ms)  # `record_rollback` does so only from rules 3 on.
    record_rollback(state)
    return encode_state(state)


def _group_idempotency_keys(machine: RecoveryMachine, request: model.Request) -> None:
    """Up to version 0.5.0, a request listed the keys that its refusal releases."""
    if not request.legacy.idempotency_keys:
        return
    key_group = machine.admission.queue.allocate_sequence()
    request.delivery.key_groups = [*request.delivery.key_groups, key_group]
    for idempotency_id in request.legacy.idempotency_keys:
        if record := machine.archive.get_idempotency(idempotency_id):
            machine.archive.put_idempotency(idempotency_id, replace(record, key_group=key_group))


def _reserve_quota_per_site(machine: RecoveryMachine, request: model.Request) -> None:
    """Up to version 0.3.0, a request reserved each statistic that any one site had to charge."""
    was_per_site, request.quota.is_per_site = request.quota.is_per_site, True
    if request.quota.amount and not was_per_site:
        ledger = machine.admission.ledger
        ledger.quotas.replace_reservation(request, ledger.get_demand(request).quota)


def _restart_revocation_sweeps(machine: RecoveryMachine) -> None:
    """Up to version 0.7.0, one sweep covered all datasets."""
    for analyst in machine.state.revocation_sweeps:
        machine.admission.cancellations.start_revocation_sweep(analyst)
