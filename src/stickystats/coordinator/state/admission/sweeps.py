"""No entry visits every open request. One that concerns them all starts a *sweep*.

That entry applies the sweep's first step. The leader logs a `ContinueSweeps` for each further one.
"""

from stickystats.coordinator.state.admission.requests import Admission
from stickystats.coordinator.state.model import CoordinatorState


def can_continue_sweeps(state: CoordinatorState, admission: Admission) -> bool:
    return admission.cancellations.can_continue_revocation_sweeps() or any(
        dataset.can_continue_sweep for dataset in state.datasets.values()
    )


def continue_sweeps(state: CoordinatorState, admission: Admission, *, only_new: bool) -> None:
    """A replica applies many entries at once, so only `ContinueSweeps` takes later steps."""
    admission.cancellations.continue_revocation_sweeps(only_new=only_new)
    for name, dataset in state.datasets.items():
        running = dataset.drop_sweep if dataset.is_dropping else dataset.retry_sweep
        if only_new and running is not None and running.next_sequence:
            continue
        admission.drops.continue_sweep(name)
        if dataset.is_dropping:
            continue
        if dataset.needs_retry and dataset.retry_sweep is None:
            dataset.needs_retry, dataset.retry_sweep = False, admission.queue.create_sweep()
        if (sweep := dataset.retry_sweep) is not None:
            for request in admission.queue.advance_sweep(sweep, name, only_waiting=True):
                admission.retry_request(request)
            if sweep.is_finished:
                dataset.retry_sweep = None
