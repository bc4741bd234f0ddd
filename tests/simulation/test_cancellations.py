"""Cancellations and revocations under the simulator's faults."""

import pytest

from stickystats.coordinator.recovery.repair import scheduler
from stickystats.coordinator.state.admission.cancellation import CANCELLED_REFUSAL, Cancellations
from stickystats.coordinator.state.commands import RecoverCancellations
from stickystats.protocol.messages import Cancellation
from tests.simulation.runner import run_seeds
from tests.simulation.test_simulation import MAX_SEARCHED_SEEDS, run_passing_seeds


def test_cancellations_keep_every_promise():
    counters = run_passing_seeds(range(20), "cancellations")
    for name in ("CancelRelease: accepted", "CancelRelease: already_decided", "refusal: cancelled"):
        assert counters[name], name


def cancel_decided_release(self, command, cancel=Cancellations.cancel_release):
    if (request := self._state.requests.get(command.release_id)) and request.is_decided:
        request.decision = None
        return self._withdraw_request(request, CANCELLED_REFUSAL)
    return cancel(self, command)


def cancel_every_requester(self, request, analysts, cancel=Cancellations._cancel_requesters):
    names = {item.analyst for item in request.active_requesters}
    return cancel(self, request, analysts if names.isdisjoint(analysts) else names)


@pytest.mark.parametrize(
    ("method_name", "replacement", "expected_message"),
    [
        ("cancel_release", cancel_decided_release, "was refused: cancelled"),
        ("start_revocation_sweep", lambda self, analyst: None, "pays for a cancelled request"),
        ("_cancel_requesters", cancel_every_requester, "another analyst cancelled"),
    ],
)
def test_injected_bug_is_detected(monkeypatch, method_name, replacement, expected_message):
    monkeypatch.setattr(Cancellations, method_name, replacement)
    seeds = range(MAX_SEARCHED_SEEDS)
    failures = (failure for seed in seeds for failure in run_seeds([seed], "cancellations")[1])
    assert any(expected_message in failure.message for failure in failures)


def test_cancellations_are_recovered_after_a_rollback():
    assert run_passing_seeds(range(20), "cancellations_with_rollback")["cancellation recovered"]


def ignore_cancellation(self, cancellation, refusal):
    self._append_cancellation(cancellation)


def fabricate_cancellations(run, sites):
    for key, request in list(run.machine.state.requests.items()):
        cancellation = Cancellation(key[:16], 0, request.dataset, key, request.analyst, (), 0)
        yield from run.submit_command(RecoverCancellations((cancellation,)))


@pytest.mark.parametrize(
    ("owner", "name", "replacement", "expected_message"),
    [
        (Cancellations, "recover_cancellation", ignore_cancellation, "had no effect"),
        (scheduler, "copy_cancellations", fabricate_cancellations, "nobody sent"),
        (scheduler, "copy_cancellations", lambda run, sites: (), "omitted a cancellation"),
    ],
)
def test_injected_recovery_bug_is_detected(monkeypatch, owner, name, replacement, expected_message):
    monkeypatch.setattr(owner, name, replacement)
    results = (run_seeds([x], "cancellations_with_rollback") for x in range(MAX_SEARCHED_SEEDS))
    assert any(expected_message in item.message for result in results for item in result[1])
