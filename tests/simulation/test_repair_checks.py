"""The checks that allow for conflicting calls or an offline site still detect injected bugs."""

import re

import pytest
from msgspec.structs import replace

from stickystats.coordinator.recovery.repair import releases
from stickystats.coordinator.recovery.repair.scheduler import RepairScheduler
from stickystats.coordinator.state.admission.unpublished import UnpublishedReleases
from tests.simulation.fixtures import ADMINISTRATOR
from tests.simulation.profile import PRESETS
from tests.simulation.runner import run_seeds
from tests.simulation.test_simulation import MAX_SEARCHED_SEEDS


def assert_detected(preset, pattern, max_seed_count=MAX_SEARCHED_SEEDS):
    failures = (item for seed in range(max_seed_count) for item in run_seeds([seed], preset)[1])
    assert any(re.match(f"Violation: {pattern}", failure.message) for failure in failures)


@pytest.fixture
def conflict_preset(monkeypatch):
    monkeypatch.setitem(PRESETS["coordinator_restores"], "conflict_rate", 0.5)
    return "coordinator_restores"


def test_document_that_only_some_sites_have_sealed_is_detected(monkeypatch, conflict_preset):
    def save_empty_document(self, release_id, refusal):
        self.save_document(release_id, b"{}")

    monkeypatch.setattr(UnpublishedReleases, "abandon_document", save_empty_document)
    assert_detected(conflict_preset, "P1: a release was published that .* had not sealed")


def test_wrong_payer_of_a_conflicting_commit_is_detected(monkeypatch, conflict_preset):
    def change_payer(*arguments, create_copies=releases.create_copies):
        for copy in create_copies(*arguments):
            decision = replace(copy.decision, payer=ADMINISTRATOR)
            yield copy if decision.decision_number else replace(copy, decision=decision)

    monkeypatch.setattr(releases, "create_copies", change_payer)
    assert_detected(conflict_preset, "P4: no log decided")


@pytest.mark.parametrize(
    "phase",
    [
        "_wait_for_recovery",  # No dataset has an offline member.
        "_recover_dropped_sites",  # One had, and the site is back.
    ],
)
def test_requested_repair_that_never_finishes_is_detected(monkeypatch, phase):
    monkeypatch.setattr(RepairScheduler, "poll_request", lambda *arguments: None)
    pattern = f"P7: {phase} did not finish .* pending tasks: .*(request_repairs|recover_history)"
    assert_detected("two_sites_drops", pattern)
