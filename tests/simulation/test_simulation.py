"""A quick fixed set of seeds. `python -m tests.simulation --help` describes larger runs."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from stickystats.coordinator.commit import links, publisher
from stickystats.coordinator.commit.scheduling import batching, followers
from stickystats.protocol import packing
from stickystats.query.canonical.form_version import CURRENT_FORM_VERSION
from stickystats.query.statistics import weight
from stickystats.site.commit import replies
from stickystats.site.state.recovery.restore import Restoration
from tests.simulation import analysts
from tests.simulation.analysts import Analysts
from tests.simulation.fixtures import PROBE_QUERIES, WORKLOAD_QUERIES
from tests.simulation.injected_bugs import INJECTED_BUGS
from tests.simulation.model import refusals
from tests.simulation.profile import FAULT_NAMES, PRESETS
from tests.simulation.runner import PACKED_WORKLOAD, find_detection, run_seeds
from tests.simulation.scheduler import wait_until
from tests.simulation.simulation import Simulation

# The rarest injected bug shows in about one seed of 30, so a change of timing rarely hides it.
MAX_SEARCHED_SEEDS = 400
EXPECTED_COVERAGE = {
    *(f"fault: {name}" for name in FAULT_NAMES),
    *(f"reply: {name}" for name in ("Vote", "Committed", "Aborted", "NotPrepared", "Failure")),
    *(f"refusal: {code}" for code in ("budget_exceeded", "quota_exceeded", "data_drift")),
    *(f"refusal: {code}" for code in ("site_policy", "snapshot_retired", "idempotency_conflict")),
    *(f"roster change: {change}" for change in ("add", "drop", "replace", "return")),
    *(
        f"steward: {name}"
        for name in ("ApproveSchemas", "RetireSnapshot", "RestoreReleases", "Resume")
    ),
    *(f"form version: {version}" for version in range(1, CURRENT_FORM_VERSION + 1)),
    "assembly failed",
    "batch of several releases",
    "release regrouped",
    "reply packed",
    "reply sent by a follower",
    "reply: Postponed",
    "attempt numbers skipped",
    "charged refusal: roster_changed",
    "offered request answered",
    "question answered with a decision",
    "boot from checkpoint",
    "boot interrupted",
    "boot trusted",
    "conflicting calls",
    "coordinator rolled back",
    "crash at send",
    "disk corrupted",
    "document part",
    "draw shared",
    "elected leader rolled back",
    "epoch started",
    "files set aside",
    "follower scanned",
    "message duplicated",
    "partial opening tried",
    "pooled release published",
    "position forged",
    "process failure: OSError",
    "process failure: SimulatedCrash",
    "quorum overridden",
    "replica resynced",
    "rebinding refused",
    "release of visits",
    "release pinned",
    "release read again",
    "release unpublished at a drop",
    "request abandoned",
    "request sent again",
    "request withdrawn by a drop",
    "request withdrawn by an epoch",
    "request shared an attempt",
    "request waiting",
    "source replaced by export",
    "state transfer",
    "store erased",
    "store fetched",
    "store repair: pending",
    "total refused",
    "unsynced write lost",
    "values collected",
}
REPLAY_SCRIPT = """
from tests.simulation.test_simulation import get_message_digests
print(get_message_digests())
"""


def run_passing_seeds(seeds, preset="swarm"):
    counters, failures = run_seeds(seeds, preset)
    assert not failures, "\n".join(f"{failure}\n{failure.traceback}" for failure in failures)
    return counters


def test_swarm_keeps_every_promise_and_reaches_the_rare_branches():
    counters = run_passing_seeds(range(150)) + run_passing_seeds(range(6), "incarnations")
    counters += run_passing_seeds(range(10), "replacements")
    assert EXPECTED_COVERAGE - counters.keys() == set()


def test_swarm_keeps_every_promise_with_mixed_schema_versions():
    assert run_passing_seeds(range(20), "schemas")["draw restricted"]


def test_swarm_repairs_charges_after_a_rollback_of_the_coordinator(monkeypatch):
    """A cheating coordinator's commit has no record, so it charges only its reporter."""
    assert run_passing_seeds(range(60), "coordinator_restores")["release recovered"]
    monkeypatch.setitem(PRESETS["coordinator_restores"], "conflict_rate", 0.5)
    assert run_passing_seeds(range(60), "coordinator_restores")["record charged to its reporters"]


def test_no_quota_is_overspent_between_a_rollback_and_its_repair():
    counters = run_passing_seeds(range(40), "lost_quotas")
    assert counters["release recovered"] and counters["refusal: quota_exceeded"]


def test_forged_reports_change_nothing():
    counters = run_passing_seeds(range(100, 150), "forgeries")
    assert {"position forged", "decision forged"} <= counters.keys()


@pytest.mark.parametrize(
    ("preset", "groups"),
    [
        ("coordinator_and_site_pooled_drops", "coordinator and site"),
        ("coordinator_twice_pooled_drops", "coordinator twice"),
        ("two_sites_pooled_drops", "site and site"),
    ],
)
def test_two_rollbacks_and_a_drop_keep_every_promise(preset, groups):
    counters = run_passing_seeds(range(60), preset)
    assert {f"rolled back: {groups}", "release unpublished at a drop"} <= counters.keys()
    if "coordinator" in groups:
        assert {"decision copied", "message of a lost log delivered"} <= counters.keys()


@pytest.mark.parametrize("sites_per_slice", [1, followers.SITES_PER_SLICE])
def test_swarm_keeps_every_promise_on_the_paths_of_a_large_network(monkeypatch, sites_per_slice):
    monkeypatch.setattr(followers, "MIN_DELEGATED_LOAD", 0)
    monkeypatch.setattr(followers, "SITES_PER_SLICE", sites_per_slice)
    monkeypatch.setattr(batching, "INTERVAL_MS_PER_SITE", 100)
    monkeypatch.setattr(batching, "MAX_BATCH_ATTEMPTS", 3)
    monkeypatch.setattr(links, "LOCAL_ROUND_TRIP_MS", 0)
    monkeypatch.setattr(links, "MAX_COPIED_BYTES", 150)
    monkeypatch.setattr(replies, "MAX_COPIED_BYTES", 150)
    monkeypatch.setattr(replies, "MAX_COPIED_COLLECTOR_BYTES", 150)
    monkeypatch.setattr(weight, "MAX_LIGHT_STATISTICS", 1)
    monkeypatch.setattr("stickystats.site.commit.limits.SPARSE_FLOOR_THRESHOLD", 0)
    monkeypatch.setattr(publisher, "PART_BYTES", 150)
    monkeypatch.setattr(publisher, "MAX_PUBLISHED_BYTES", 300)
    assert {"follower assembled", "document part"} <= run_passing_seeds(range(60)).keys()


@pytest.mark.parametrize("expected", ["reply packed", "packed reply overflowed"])
def test_swarm_keeps_every_promise_with_packed_values(monkeypatch, expected):
    monkeypatch.setattr(analysts, "WORKLOAD_QUERIES", PACKED_WORKLOAD)
    if expected == "packed reply overflowed":  # Only some draws fit such a small allowance.
        monkeypatch.setattr(packing, "USUAL_MAX_ROW_COUNT", 0)
        monkeypatch.setitem(packing._TAIL_SCALES, "epsilon", 5)
    counters = run_passing_seeds(range(30))
    assert all(counters[name] for name in (expected, "reply packed", "follower assembled"))


@pytest.mark.parametrize("preset", [name for name in PRESETS if name != "swarm"])
def test_preset_passes_without_a_injected_bug(preset):
    assert run_passing_seeds(range(6), preset)["release published"]


@pytest.mark.parametrize("bug_name", INJECTED_BUGS)
def test_injected_bug_is_detected(bug_name):
    failure = find_detection(bug_name, range(MAX_SEARCHED_SEEDS))
    assert failure is not None
    run_passing_seeds([failure.seed], INJECTED_BUGS[bug_name].preset)


def get_message_digests():
    simulations = [
        Simulation(seed, preset) for seed in range(3) for preset in ("swarm", "membership")
    ]
    for simulation in simulations:
        simulation.run()
    return [simulation.network.digest for simulation in simulations]


@pytest.mark.parametrize("hash_seed", ["1", "2"])
def test_seed_replays_every_message_in_another_process(hash_seed):
    output = subprocess.check_output(
        [sys.executable, "-c", REPLAY_SCRIPT],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"PYTHONHASHSEED": hash_seed},
        text=True,
    )
    assert output.strip() == str(get_message_digests())


@pytest.fixture
def probe_competitor(monkeypatch):
    """Send another request, such as a delayed duplicate, just before the budget probe."""
    request_release = Analysts.request_release

    def request_with_competitor(self, analyst, queries, *arguments):
        if queries == PROBE_QUERIES[:1]:
            competitor = request_release(self, analyst, WORKLOAD_QUERIES[-1:])
            self._world.start_work(competitor)
        if queries[0] in PROBE_QUERIES:
            yield 3  # The competitor reserves first.
        submission = yield from request_release(self, analyst, queries, *arguments)
        if queries[0] in PROBE_QUERIES:
            yield from wait_until(self._world.is_quiescent)
        return submission

    monkeypatch.setattr(Analysts, "request_release", request_with_competitor)


def test_budget_probe_counts_a_delayed_request_that_competes_with_it(probe_competitor):
    assert run_passing_seeds(range(6), "protocol")["probe had a competitor"]


def test_budget_probe_detects_a_wrong_refusal_that_precedes_a_competing_charge(
    probe_competitor, monkeypatch
):
    """The check of each refusal detects it first. The probe must also detect it alone."""
    run_passing_seeds(range(6), "rollback")
    _, failures = run_seeds(range(6), "rollback", "blocked_request_refused")
    assert any("refused without cause" in failure.message for failure in failures)
    monkeypatch.setattr(refusals, "check_refusal", lambda *arguments: None)
    _, failures = run_seeds(range(6), "rollback", "blocked_request_refused")
    assert any("requests fit, but these failed" in failure.message for failure in failures)


def test_second_account_for_one_rollback_is_detected(monkeypatch):
    def check_and_ask_again(self, entry, check_coordinator=Restoration.check_coordinator):
        check_coordinator(self, entry)
        for dataset in self._state.datasets.values():
            dataset.has_unaccounted_time |= self._state.has_lost_time

    monkeypatch.setattr(Restoration, "check_coordinator", check_and_ask_again)
    failures = (
        item for seed in range(150) for item in run_seeds([seed], "coordinator_and_site")[1]
    )
    assert any("asks for an account without cause" in failure.message for failure in failures)


def test_two_replicas_do_not_depose_each_other_in_every_term():
    run_passing_seeds([40078185])


@pytest.mark.parametrize(
    ("seed", "preset"),
    [
        (83004843, "two_sites_pooled_drops"),
        (83035912, "swarm"),
        (83039590, "outages_with_rollback"),
    ],
)
def test_seed_that_failed_before_decisions_were_final_keeps_every_promise(seed, preset):
    run_passing_seeds([seed], preset)
