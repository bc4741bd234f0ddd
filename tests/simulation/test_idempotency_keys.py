"""Idempotency keys across refusals and rotations, under the simulator's faults."""

import pytest

from stickystats.coordinator.state.archive import Archive
from tests.simulation.runner import run_seeds
from tests.simulation.test_simulation import run_passing_seeds


@pytest.mark.parametrize("preset", ["keys", "keys_with_rollback"])
def test_key_gives_one_release_until_a_refusal(preset):
    counters = run_passing_seeds(range(10), preset)
    assert counters["key used again"] and counters["refusal: idempotency_conflict"]


@pytest.mark.parametrize(
    ("owner", "function_name", "expected_message"),
    [
        (Archive, "put_idempotency", "gave two releases"),
        (Archive, "release_key_group", "without cause: Refusal(code='idempotency_conflict'"),
    ],
)
def test_omitted_call_is_detected(monkeypatch, owner, function_name, expected_message):
    monkeypatch.setattr(owner, function_name, lambda *arguments: None)
    failures = (failure for seed in range(60) for failure in run_seeds([seed], "keys")[1])
    assert any(expected_message in failure.message for failure in failures)
