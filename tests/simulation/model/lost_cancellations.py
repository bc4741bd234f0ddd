"""A repair repeats exactly the cancellations that its sites hold, and each takes effect."""

from stickystats.coordinator.state.admission.refusals import select_refusal
from stickystats.coordinator.state.archive import RefusedRelease
from stickystats.coordinator.state.commands import (
    Admit,
    CancelRelease,
    FinishRepair,
    RecoverCancellations,
)
from stickystats.protocol.state_format import decode_state
from stickystats.site.state.model import SiteState
from tests.simulation.fixtures import ADMINISTRATOR
from tests.simulation.scheduler import require


class CancellationRecovery:
    def __init__(self, world):
        self._world = world
        self._sent_cancellations = set()  # Id, release id and analyst, in any history.
        self._expected_refusals = {}  # By release id and analyst: the pending request's sequence.

    def clear_expectations(self):
        self._expected_refusals.clear()

    def inspect_command(self, command, state, archive):
        if isinstance(command, CancelRelease):
            for item in _list_cancellations(state):
                is_requested = command.analyst in (item.analyst, ADMINISTRATOR)
                if is_requested and item.release_id == command.release_id:
                    self._sent_cancellations.add(_get_key(item))
        elif isinstance(command, Admit) and self._expected_refusals:
            for release_id, request in state.requests.items():
                is_deferred = command.analyst in request.delivery.deferred_cancellations
                is_active = any(x.analyst == command.analyst for x in request.active_requesters)
                if is_active and not is_deferred and request.definitions == command.definitions:
                    self._expected_refusals.pop((release_id, command.analyst), None)
        elif isinstance(command, RecoverCancellations):
            for item in command.cancellations:
                self._inspect_recovery(item, state)
        elif isinstance(command, FinishRepair) and command.epoch == state.epoch:
            for site in command.sites:
                entry = self._world.sites[site].history.entries[-1]
                for item in _list_cancellations(decode_state(entry.state, SiteState)):
                    is_recovered = archive.has_cancellation(item.cancellation_id)
                    require(is_recovered, f"P4: the repair omitted a cancellation that {site} has")

    def check_outcomes(self, state, archive):
        """A request that is decided, or that was sent again, is not cancelled."""
        for (release_id, analyst), sequence in list(self._expected_refusals.items()):
            request, release = state.requests.get(release_id), archive.get_release(release_id)
            if request and request.sequence == sequence and not request.is_decided:
                continue
            del self._expected_refusals[release_id, analyst]
            is_retryable = release is None or (
                isinstance(release, RefusedRelease)
                and not release.refusal.is_charged
                and select_refusal(release, analyst, False).code == "unavailable"
            )
            message = f"P4: the recovered cancellation of {analyst} had no effect"
            require(request or not is_retryable, message)

    def _inspect_recovery(self, item, state):
        self._world.counters["cancellation recovered"] += 1
        is_sent = _get_key(item) in self._sent_cancellations
        require(is_sent, "P7: nobody sent a recovered cancellation")
        self._world.models[item.dataset].log.cancelled_requests.add((item.release_id, item.analyst))
        request = state.requests.get(item.release_id)
        if request is None or not state.datasets[item.dataset].is_open:
            self._expected_refusals[item.release_id, item.analyst] = request and request.sequence


def _get_key(cancellation):
    return cancellation.cancellation_id, cancellation.release_id, cancellation.analyst


def _list_cancellations(state):
    return [item for items in state.cancellations.values() for item in items]
