"""A rollback starts a fenced epoch.

1. A restore, a quorum override or a site's lost `LogPosition` starts it, and closes every dataset.
   A closed dataset admits no request, decides no attempt, and answers no question about one.
2. Each site logs the new fence, and ignores all earlier calls from then on. It aborts nothing. The
   repair then copies the decisions of its commits.
3. Once every member has been repaired or dropped, a sweep applies those decisions, withdraws the
   undecided requests, and opens the dataset. The decided attempts finish as after a failover.
"""

from stickystats.coordinator.recovery.decisions import apply_staged_decisions
from stickystats.coordinator.recovery.positions import LogPositions
from stickystats.coordinator.state.commands import ConfirmSite, FinishRepair
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import CoordinatorState, Sweep
from stickystats.coordinator.state.registry.sites import await_invited_sites
from stickystats.protocol.messages import Refusal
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
    if not any(map(state.needs_repair, state.sites)):
        state.are_lost_commits_signed = True
    state.repaired_sites = []
    state.epoch = max(state.epoch, site_epoch) + 1
    state.outdated_sites = list(state.sites)
    for dataset in state.datasets.values():
        dataset.epoch_sweep = Sweep(0, 0)


def confirm_epoch(machine: CoordinatorMachine, entry: ConfirmSite) -> None:
    state = machine.state
    if entry.site not in state.outdated_sites or entry.event_number is None:
        return
    if entry.event_number > state.sites[entry.site].event_number:
        return
    state.outdated_sites.remove(entry.site)


def list_opening_datasets(machine: CoordinatorMachine) -> list[str]:
    """Return the closed datasets that wait only for their sweep."""
    return [
        name
        for name, dataset in machine.state.datasets.items()
        if not dataset.is_open and not machine.registry.list_outdated_sites(name)
    ]


def continue_epoch_sweeps(machine: CoordinatorMachine) -> None:
    admission = machine.admission
    for name in list_opening_datasets(machine):
        dataset = machine.state.datasets[name]
        if (sweep := dataset.epoch_sweep) is None or apply_staged_decisions(machine, name):
            continue
        sweep.last_sequence = machine.state.last_request_sequence
        for request in admission.queue.advance_sweep(sweep, name, only_waiting=False):
            if not request.is_decided:
                admission.cancellations.apply_recovered_cancellations(request)
            if not (admission.drops.end_request(request) or request.is_decided):
                admission.aborts.withdraw_request(request, EPOCH_REFUSAL)
        if sweep.is_finished:
            dataset.epoch_sweep, dataset.opened_epoch = None, machine.state.epoch
            admission.gate.record_lost_roster(name)


def finish_repair(state: CoordinatorState, command: FinishRepair) -> None:
    if command.epoch == state.epoch:
        state.repaired_sites = sorted({*state.repaired_sites, *command.sites})
        awaited_sites = set(state.awaited_sites).difference(command.sites)
        state.awaited_sites = sorted(awaited_sites.union(command.awaited_sites))
        failures = state.repair_failures | dict(command.failures)
        state.repair_failures = {site: cause for site, cause in failures.items() if cause}
