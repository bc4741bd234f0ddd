"""Repeats the cancellations that a rollback lost."""

from stickystats.migrations.coordinator.admission.cancellation import CANCELLED_REFUSAL
from stickystats.migrations.coordinator.calls import refuse_call
from stickystats.migrations.coordinator.commands import RecoverCancellations
from stickystats.migrations.coordinator.machine import CoordinatorMachine
from stickystats.migrations.coordinator.recovery.epoch import EPOCH_REFUSAL


def recover_cancellations(machine: CoordinatorMachine, command: RecoverCancellations) -> None:
    for cancellation in command.cancellations:
        if not machine.archive.has_cancellation(cancellation.cancellation_id):
            machine.admission.cancellations.recover_cancellation(cancellation, EPOCH_REFUSAL)
            for call_id in cancellation.call_ids:
                refuse_call(machine.archive.records, call_id, CANCELLED_REFUSAL)
