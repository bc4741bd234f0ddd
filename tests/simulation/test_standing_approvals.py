"""Drops and returns that no steward approves, under the simulator's faults."""

import pytest

from stickystats.coordinator.api import parsing
from stickystats.site.commit.participant import Participant
from stickystats.site.state.steward import administration
from tests.simulation.runner import run_seeds
from tests.simulation.test_simulation import MAX_SEARCHED_SEEDS, run_passing_seeds


@pytest.mark.parametrize("preset", ["outages", "pooled_outages", "outages_with_rollback"])
def test_drops_and_returns_keep_every_promise(preset):
    counters = run_passing_seeds(range(8), preset)
    assert counters["roster change: return"] and counters["roster pinned by a standing approval"]


def can_pin_any_roster(dataset, roster, get_roster):
    return roster.version > max(dataset.roster_versions.values())


@pytest.mark.parametrize(
    ("target", "name", "replacement", "expected_message"),
    [
        (administration, "can_pin_roster", can_pin_any_roster, "without an approval"),
        (Participant, "_pin_offered_rosters", lambda self, offers: None, "did not finish"),
        (parsing, "list_equivalent_networks", lambda archive, network_id: [], "charged again"),
    ],
)
def test_injected_bug_is_detected(monkeypatch, target, name, replacement, expected_message):
    monkeypatch.setattr(target, name, replacement)
    seeds = range(MAX_SEARCHED_SEEDS)
    failures = (item for seed in seeds for item in run_seeds([seed], "pooled_outages")[1])
    assert any(expected_message in failure.message for failure in failures)
