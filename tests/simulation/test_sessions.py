"""Sessions of single sign-on under the simulator's faults."""

import pytest

from stickystats.coordinator.state import commands
from stickystats.coordinator.state.registry.sign_on import SignOn
from tests.simulation.runner import run_seeds
from tests.simulation.test_simulation import run_passing_seeds


@pytest.mark.parametrize("preset", ["sessions", "restored_sessions"])
def test_sessions_are_accepted_until_they_are_closed(preset):
    counters = run_passing_seeds(range(10), preset)
    assert counters["session accepted"] and counters["closed session refused"]


def test_ignored_sign_out_is_detected(monkeypatch):
    def ignore_sign_out(self, command, apply_command=SignOn.apply_command):
        if not isinstance(command, commands.CloseSession):
            apply_command(self, command)

    monkeypatch.setattr(SignOn, "apply_command", ignore_sign_out)
    failures = (failure for seed in range(10) for failure in run_seeds([seed], "sessions")[1])
    assert any("a closed session" in failure.message for failure in failures)
