"""Named cohorts and the default margin under the simulator's faults."""

from stickystats.coordinator.state import commands
from stickystats.coordinator.state.registry.datasets import Registry
from stickystats.coordinator.state.registry.library import Library
from tests.simulation.runner import run_seeds
from tests.simulation.test_simulation import run_passing_seeds


def has_failure(expected_message):
    failures = (failure for seed in range(10) for failure in run_seeds([seed], "library")[1])
    return any(expected_message in failure.message for failure in failures)


def test_confirmed_writes_are_read_at_every_replica():
    counters = run_passing_seeds(range(10), "library")
    assert counters["cohort saved"] and counters["default margin set"]


def test_overwritten_version_is_detected(monkeypatch):
    monkeypatch.setattr(Library, "_get_head", lambda *arguments: None)
    monkeypatch.setattr(Library, "_find_head", lambda *arguments: None)
    assert has_failure("P2: a cohort of")


def test_ignored_default_margin_is_detected(monkeypatch):
    def ignore_default_margin(self, command, apply=Registry.apply):
        return None if isinstance(command, commands.SetDefaultMargin) else apply(self, command)

    monkeypatch.setattr(Registry, "apply", ignore_default_margin)
    assert has_failure("P2: the default margin")
