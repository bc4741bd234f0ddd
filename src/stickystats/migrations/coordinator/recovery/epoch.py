"""A rollback starts a fenced epoch.

1. A restore, a quorum override or a site's lost `LogPosition` starts it, and closes every dataset.
   A closed dataset admits no request, and its open requests neither start nor end.
2. Each site logs the new fence, and ignores all earlier calls from then on. It then reports the
   signed decisions of its commits. An open attempt with such a proof is decided.
3. Once every member has reported and been repaired, or has been dropped, a sweep withdraws the
   undecided requests, and the dataset opens. The decided attempts finish as after a failover.
"""

from stickystats.migrations.coordinator.accounting.budgets import SiteAmounts
from stickystats.migrations.coordinator.commands import ConfirmSite
from stickystats.migrations.coordinator.machine import CoordinatorMachine
from stickystats.migrations.coordinator.model import CoordinatorState, Sweep
from stickystats.migrations.coordinator.recovery.positions import LogPositions
from stickystats.migrations.coordinator.recovery.repair.entries import start_repair
from stickystats.migrations.coordinator.registry.sites import await_invited_sites
from stickystats.migrations.protocol.messages import Refusal
from stickystats.query.identity import hash_fields

EPOCH_REFUSAL = Refusal(
    "unavailable",
    "the coordinator was rolled back while the request was pending, and has aborted it at no cost; "
    "send it again",
)


def start_epoch(state: CoordinatorState, positions: LogPositions, site_epoch: int = 0) -> None:
    positions.start_fence()
    state.rollback_id = hash_fields("rollback", state.fence_id)
    state.analyst_sessions.clear()  # As in `record_cold_start`.
    state.skipped_sites = []
    check = state.get_open_check()
    if state.rules_version >= 3:  # On old disks, `time_ms` has advanced since the boot.
        await_invited_sites(state, check.lost_since_ms if check else 0)
        for dataset in state.datasets.values():
            dataset.is_proposal_restored = dataset.proposed_roster_id is not None
            dataset.lost_roster_id = None  # The epoch's sweep finds it again, or a later one.
    close_datasets(state, site_epoch)
    if check is not None:
        check.has_rollback_id = True
    if state.rollback is not None:
        state.rollback.needs_id = False


def close_datasets(state: CoordinatorState, site_epoch: int = 0) -> None:
    start_repair(state)
    state.epoch = max(state.epoch, site_epoch) + 1
    state.outdated_sites = list(state.sites)
    state.record_reopened_attempts()
    for dataset in state.datasets.values():
        dataset.epoch_sweep = Sweep(0, 0)


def release_quota_reservations(machine: CoordinatorMachine) -> None:
    """Lost entries can have ended any open attempt, and the repair copies their charges.

    No request is admitted until the sweep, which reserves what the decided ones can still cost.
    """
    for request in machine.state.requests.values():
        if request.attempt:
            machine.admission.ledger.quotas.replace_reservation(request, SiteAmounts((), 0, {}))


def confirm_epoch(machine: CoordinatorMachine, entry: ConfirmSite) -> None:
    state, admission = machine.state, machine.admission
    if entry.site not in state.outdated_sites or entry.event_number is None:
        return
    if entry.event_number > state.sites[entry.site].event_number:
        return
    state.outdated_sites.remove(entry.site)
    for release_id, attempt, earlier_payers in entry.proved_attempts:
        request = state.requests.get(release_id)
        if (
            request
            and request.attempt == attempt
            and not (request.is_decided or request.withdrawal)
        ):
            request.votes.earlier_payers = earlier_payers
            admission.queue.record_decision(request)
            admission.ledger.payers.add_request(request)


def list_opening_datasets(machine: CoordinatorMachine) -> list[str]:
    """Return the closed datasets that wait only for their sweep."""
    return [
        name
        for name, dataset in machine.state.datasets.items()
        if not dataset.is_open
        and dataset.supersession_sweep is None
        and not machine.registry.list_outdated_sites(name)
    ]


def continue_epoch_sweeps(machine: CoordinatorMachine, *, only_new: bool) -> None:
    """`only_new` is as in `Admission.continue_sweeps`."""
    for name in list_opening_datasets(machine):
        dataset = machine.state.datasets[name]
        if (sweep := dataset.epoch_sweep) is None or (only_new and sweep.next_sequence):
            continue
        sweep.last_sequence = machine.state.last_request_sequence
        for request in machine.admission.queue.advance_sweep(sweep, name, only_waiting=False):
            if not request.is_decided:
                machine.admission.cancellations.apply_recovered_cancellations(request)
                machine.admission.aborts.withdraw_request(request, EPOCH_REFUSAL)
            elif request.attempt and machine.state.rules_version >= 3:
                ledger = machine.admission.ledger
                ledger.quotas.replace_reservation(request, ledger.get_demand(request).quota)
        if sweep.is_finished:
            dataset.epoch_sweep = None
            if machine.state.rules_version >= 3:
                machine.admission.gate.record_lost_roster(name)
