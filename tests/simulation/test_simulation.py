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
from stickystats.query.identity import get_draw_id, get_statistic_id
from stickystats.query.statistics import weight
from stickystats.site.commit import replies
from stickystats.site.commit.participant import Participant
from stickystats.site.state import commands
from stickystats.site.state.ledger import Ledger
from stickystats.site.state.recovery.restore import Restoration
from tests.simulation import analysts
from tests.simulation.analysts import Analysts
from tests.simulation.direct import create_prepare
from tests.simulation.fixtures import DATASET, PROBE_QUERIES, SCALED_QUERIES, WORKLOAD_QUERIES
from tests.simulation.model import AttemptModel, Model
from tests.simulation.planted_bugs import PLANTED_BUGS
from tests.simulation.profile import FAULT_NAMES, PRESETS
from tests.simulation.runner import PACKED_WORKLOAD, find_detection, run_seeds
from tests.simulation.scheduler import wait_until
from tests.simulation.simulation import Simulation

# The rarest planted bug shows in about one seed of 23, so a change of timing rarely hides it.
MAX_SEARCHED_SEEDS = 150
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
    "attempt superseded",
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
    "release redirected",
    "request abandoned",
    "request sent again",
    "request withdrawn by a drop",
    "request withdrawn by an epoch",
    "request shared an attempt",
    "request waiting",
    "settlement requested",
    "source replaced by export",
    "state transfer",
    "store erased",
    "store fetched",
    "store repair: pending",
    "total refused",
    "transitional roster used",
    "unsynced write lost",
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
    """A lost release is recovered with its charges. Only a refused one leaves charges alone."""
    assert run_passing_seeds(range(60), "coordinator_restores")["release recovered"]
    monkeypatch.setitem(PRESETS["coordinator_restores"], "conflict_rate", 0.5)
    assert run_passing_seeds(range(60), "coordinator_restores")["charge without a release"]


def test_no_quota_is_overspent_between_a_rollback_and_its_repair():
    counters = run_passing_seeds(range(40), "lost_quotas")
    assert counters["release recovered"] and counters["refusal: quota_exceeded"]


def test_forged_reports_change_nothing():
    counters = run_passing_seeds(range(100, 150), "forgeries")
    assert {"position forged", "commit proof forged", "payer forged"} <= counters.keys()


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
    assert {f"rolled back: {groups}", "drop held", "release abandoned"} <= counters.keys()
    if "coordinator" in groups:
        assert {"commit proved", "message of a lost log delivered"} <= counters.keys()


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
def test_preset_passes_without_a_planted_bug(preset):
    assert run_passing_seeds(range(6), preset)["release published"]


@pytest.mark.parametrize("bug_name", PLANTED_BUGS)
def test_planted_bug_is_detected(bug_name):
    failure = find_detection(bug_name, range(MAX_SEARCHED_SEEDS))
    assert failure is not None
    run_passing_seeds([failure.seed], PLANTED_BUGS[bug_name].preset)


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
    monkeypatch.setattr(Analysts, "_check_refusal", lambda self, submission: None)
    _, failures = run_seeds(range(6), "rollback", "blocked_request_refused")
    assert any("requests fit, but these failed" in failure.message for failure in failures)


def test_restore_reports_a_charge_that_a_deposed_leader_made_after_the_rollback(monkeypatch):
    """The site logs that leader's prepare and commit just before it notices its rollback."""
    query, propose, injected_sites = SCALED_QUERIES[0], Participant._propose, set()
    close_attempt, closed_numbers = Model._close_attempt, set()
    stale_attempt = AttemptModel(create_prepare(0, [query]), {}, 0, None, may_cost_no_quota=True)

    def record_closed_attempt(self, number):
        closed_numbers.add(number)
        for site in self.sites.values():  # The injected commit is in no message.
            site.decided_attempts["s0", query.definition] = [stale_attempt]
        return close_attempt(self, number)

    def propose_after_stale_commit(self, entry):
        dataset, name = self.machine.state.datasets.get(DATASET), self.machine.name
        number = max(closed_numbers, default=0)  # The coordinator issued and closed this attempt.
        is_lost = dataset is not None and number > dataset.get_last_attempt()
        if isinstance(entry, commands.CheckPosition) and is_lost and name not in injected_sites:
            injected_sites.add(name)
            draw_id = get_draw_id(dataset.lineage, "s0", get_statistic_id(query.definition))
            cost = f"{query.get_cost(dataset.unit):f}"
            draws = (commands.RequestedDraw(draw_id, query.definition, cost, (), bytes(8)),)
            header = (entry.time_ms, DATASET, number)
            request = (0, bytes(32), "ana", "", (), *dataset.roster_versions, "s0", draws)
            for item in (
                commands.PrepareAttempt(*header, *request),
                commands.CommitAttempt(*header),
            ):
                propose(self, commands.AttemptBatch(entry.time_ms, b"", (item,)))
        propose(self, entry)

    def record_commit(self, dataset, entry, commit=Ledger.commit):
        """The site can vote no on the injected prepare."""
        commit(self, dataset, entry)
        attempt = dataset.attempts.get(entry.attempt)
        if attempt and (attempt.release_id, attempt.state) == (bytes(32), "committed"):
            committed_numbers.add(entry.attempt)

    committed_numbers = set()
    monkeypatch.setattr(Ledger, "commit", record_commit)
    monkeypatch.setattr(Participant, "_propose", propose_after_stale_commit)
    monkeypatch.setattr(Model, "_close_attempt", record_closed_attempt)
    injection_count = 0
    for seed in range(MAX_SEARCHED_SEEDS):
        injected_sites.clear()
        closed_numbers.clear()
        committed_numbers.clear()
        counters = run_passing_seeds([seed], "rollback")
        assert counters["charge without a release"] == len(committed_numbers)
        if (injection_count := injection_count + len(committed_numbers)) == 6:
            break
    assert injection_count == 6


def test_saved_release_is_not_refused_after_a_site_is_rolled_back_and_dropped():
    run_passing_seeds([40027974])


def test_decision_that_both_sides_lost_does_not_select_the_payer():
    run_passing_seeds([6500195, 7102517], "coordinator_and_site")


def test_site_asks_again_for_an_account_that_its_rollback_lost():
    run_passing_seeds([7000397], "coordinator_and_site_drops")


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


def test_repair_assembles_a_release_that_each_site_committed_under_another_attempt():
    run_passing_seeds([7401882], "coordinator_twice")


def test_later_commit_names_the_payer_of_a_draw_that_a_conflicting_commit_charged():
    run_passing_seeds([7407227], "coordinator_and_site_drops")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/bug-last-seeds.md")
@pytest.mark.parametrize(
    ("seed", "preset"),
    [
        (83004843, "two_sites_pooled_drops"),
        (83035912, "swarm"),
    ],
)
def test_seed_of_an_open_bug_keeps_every_promise(seed, preset):
    run_passing_seeds([seed], preset)
