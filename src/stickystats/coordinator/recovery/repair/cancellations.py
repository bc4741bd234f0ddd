"""Repeats the cancellations that a rollback lost, so that no waiting client sends those again.

Each acknowledgement gives a site the signed cancellations of its datasets that it has yet to log,
and a cancellation is confirmed only once a member has logged it.
"""

from stickystats.coordinator.recovery.epoch import EPOCH_REFUSAL
from stickystats.coordinator.recovery.repair.run import RepairRun
from stickystats.coordinator.recovery.repair.tasks import Task
from stickystats.coordinator.state.admission.cancellation import CANCELLED_REFUSAL
from stickystats.coordinator.state.calls import refuse_call
from stickystats.coordinator.state.commands import RecoverCancellations
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.protocol.messages import Cancellation, get_last_cancellation_ids
from stickystats.protocol.repair_messages import ListCancellations

MAX_ENTRY_CANCELLATIONS = 256


def copy_cancellations(run: RepairRun, sites: list[str]) -> Task[None]:
    state, archive, services = run.machine.state, run.machine.archive, run.services
    query = ListCancellations(get_last_cancellation_ids(state.cancellations))
    queries = dict.fromkeys(sites, query)
    for cancellations in (yield from run.query_sites(queries, list[Cancellation])).values():
        lost = [
            item
            for item in {item.cancellation_id: item for item in cancellations}.values()
            if item.dataset in state.datasets
            and not archive.has_cancellation(item.cancellation_id)
            and services.signer.is_cancellation_authentic(item)
        ]
        for start in range(0, len(lost), MAX_ENTRY_CANCELLATIONS):
            batch = tuple(lost[start : start + MAX_ENTRY_CANCELLATIONS])
            yield from run.submit_command(RecoverCancellations(batch))


def recover_cancellations(machine: CoordinatorMachine, command: RecoverCancellations) -> None:
    for cancellation in command.cancellations:
        if not machine.archive.has_cancellation(cancellation.cancellation_id):
            machine.admission.cancellations.recover_cancellation(cancellation, EPOCH_REFUSAL)
            for call_id in cancellation.call_ids:
                refuse_call(machine.archive.records, call_id, CANCELLED_REFUSAL)
