"""The checks that allow for conflicting calls or an offline site still detect injected bugs."""

import re

import pytest
from msgspec.structs import replace
from stickystats.coordinator.state.drops import settlement

from stickystats.coordinator.recovery.repair import releases
from stickystats.coordinator.recovery.repair.scheduler import RepairScheduler
from stickystats.protocol.messages import Decision
from tests.simulation.model import Model
from tests.simulation.profile import PRESETS
from tests.simulation.runner import run_seeds
from tests.simulation.test_simulation import MAX_SEARCHED_SEEDS, run_passing_seeds


def assert_detected(preset, pattern, max_seed_count=MAX_SEARCHED_SEEDS):
    failures = (item for seed in range(max_seed_count) for item in run_seeds([seed], preset)[1])
    assert any(re.match(f"Violation: {pattern}", failure.message) for failure in failures)


@pytest.fixture
def conflict_preset(monkeypatch):
    monkeypatch.setitem(PRESETS["coordinator_restores"], "conflict_rate", 0.5)
    return "coordinator_restores"


def test_document_of_a_conflicting_commit_at_only_some_sites_is_detected(
    monkeypatch, conflict_preset
):
    unanimous_ids = set()  # These would be detected without the allowance for conflicting calls.

    def add_document(run, reader, lost, network, create_copies=releases.create_copies):
        is_partial = network and network.snapshots.keys() - lost.records.keys()
        for entry in create_copies(run, reader, lost, network):
            if is_partial and lost.release_id not in unanimous_ids:
                entry = replace(entry, document=b"{}")
            yield entry

    def record_unanimous_ids(self, *arguments, roll_back=Model.roll_back_log_state):
        unanimous_ids.clear()
        attempts = self.attempts.values()
        unanimous_ids.update(item.call.release_id for item in attempts if item.is_unanimous())
        roll_back(self, *arguments)

    monkeypatch.setattr(releases, "create_copies", add_document)
    monkeypatch.setattr(Model, "roll_back_log_state", record_unanimous_ids)
    assert_detected(conflict_preset, "P1: a release was recovered that .* had not committed")


def test_wrong_payer_of_a_conflicting_commit_is_detected(monkeypatch, conflict_preset):
    def change_payer(run, reader, lost, network, create_copies=releases.create_copies):
        is_signed = any(record.decision for record in lost.records.values())
        for entry in create_copies(run, reader, lost, network):
            payer = "ben" if entry.origin.analyst == "ana" else "ana"
            yield entry if is_signed else replace(entry, decision=Decision(payer))

    monkeypatch.setattr(releases, "create_copies", change_payer)
    assert_detected(conflict_preset, "P4: .* was charged")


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


def test_dropped_site_is_refunded_a_lost_commit_that_the_coordinator_conceals():
    run_passing_seeds([10004438], "two_sites")


def test_refund_of_a_lost_commit_with_a_logged_decision_is_detected(monkeypatch):
    def refund_doubts(*arguments, create_aborts=settlement.create_aborts):
        aborts = create_aborts(*arguments)
        return [replace(item, keeps_charge=dict.fromkeys(item.attempts, False)) for item in aborts]

    monkeypatch.setattr(settlement, "create_aborts", refund_doubts)
    monkeypatch.setitem(PRESETS["dropped_doubts"], "conflict_rate", 0.1)
    # About one seed of 50 detects it.
    assert_detected("dropped_doubts", "P4: values left .* without a charge", max_seed_count=500)


def test_repair_keeps_the_payer_of_a_draw_that_a_reopened_attempt_had_refunded():
    run_passing_seeds([10031049], "outages_with_rollback")
