"""After a drop, a new margin has the smaller roster's cost, and a drawn one costs nothing."""

import pytest

from stickystats.coordinator.api.responses import Problem
from stickystats.coordinator.state.admission.command_checks import STALE_SCHEMA
from stickystats.coordinator.state.archive import Archive
from stickystats.coordinator.state.model import Account
from stickystats.coordinator.state.registry.default_margin import get_default_margin
from stickystats.privacy.amounts import parse_amount
from tests.coordinator.api.test_missed_refusal import post_with_key
from tests.coordinator.api.test_request_forms import request_estimate
from tests.support.coordinator_log import DATASET, SITES, CoordinatorLog, build_admit_command
from tests.support.frozen_log import FrozenLog

ROTATING_SITE, OTHER_SITE, _ = SITES
EVERYBODY, ADULTS = {"margin": 30}, {"margin": 30, "where": "age > 17"}
COSTS = {2: "0.005", 3: "0.0063"}  # Of that margin, by site count.


def create_body(*statistics):
    return {"dataset": DATASET, "statistics": [{"kind": "count"} | item for item in statistics]}


def build_command(log, *statistics, key=None, on_job=None, **fields):
    return build_admit_command(log, create_body(*statistics) | fields, key=key, on_job=on_job)


def publish_counts(log, *statistics, **fields):
    """Return the release id, and what `OTHER_SITE` pays for it."""
    charged = log.dataset.accounts.get(OTHER_SITE, Account()).charged
    outcome = log.submit_command(build_command(log, *statistics, **fields))
    assert outcome.refusal is None
    if outcome.release_id in log.requests:
        log.decide_release(outcome.release_id)
        log.publish_release(outcome.release_id)
    return outcome.release_id, log.dataset.accounts.get(OTHER_SITE, Account()).charged - charged


def approve_active_roster(log):
    for site in SITES:
        log.update_policy(site, max_dropped_sites=1, approved_roster_id=log.dataset.roster_id)


def drop_sites(log, site_count=2):
    log.change_roster(SITES[:site_count])
    log.finish_roster_change()


@pytest.fixture
def log():
    return CoordinatorLog()


@pytest.fixture
def standing_log(log):
    approve_active_roster(log)
    drop_sites(log)
    assert log.dataset.missing_sites
    return log


def test_default_margin_has_its_stated_cost_after_a_drop_becomes_permanent(standing_log):
    approve_active_roster(log := standing_log)
    default = get_default_margin(log.machine, DATASET)
    assert publish_counts(log, {"margin": default.margin})[1] == parse_amount(default.cost)
    log.rotate_snapshot(ROTATING_SITE, "s1")
    assert publish_counts(log, {"margin": default.margin})[1] == 0


def test_margin_of_a_standing_drop_stays_free_once_the_drop_is_permanent(standing_log):
    release_id, cost = publish_counts(log := standing_log, EVERYBODY)
    assert cost == parse_amount(COSTS[3])
    approve_active_roster(log)
    assert publish_counts(log, EVERYBODY) == (release_id, 0)
    log.rotate_snapshot(ROTATING_SITE, "s1")
    assert publish_counts(log, EVERYBODY)[1] == 0


def test_only_a_new_statistic_pays_after_a_manual_drop(log):
    publish_counts(log, EVERYBODY)
    drop_sites(log)
    release_id, cost = publish_counts(log, EVERYBODY, ADULTS)
    assert cost == parse_amount(COSTS[2])
    assert publish_counts(log, EVERYBODY, ADULTS) == (release_id, 0)


def test_margin_stays_free_through_two_drops(log):
    publish_counts(log, EVERYBODY)
    drop_sites(log)
    drop_sites(log, 1)
    assert build_command(log, EVERYBODY).costs == (f"rho={COSTS[3]}",)


def test_margin_gets_the_lower_cost_once_no_site_holds_its_draw(log):
    publish_counts(log, EVERYBODY)
    drop_sites(log)
    for site in SITES[:2]:
        log.rotate_snapshot(site, "s1")
    assert publish_counts(log, EVERYBODY)[1] == parse_amount(COSTS[2])


def test_repeat_keeps_its_release_after_another_sufficient_one(log):
    publish_counts(log, EVERYBODY)
    drop_sites(log)
    release_id, _ = publish_counts(log, EVERYBODY)
    publish_counts(log, {"rho": COSTS[2]})
    assert publish_counts(log, EVERYBODY) == (release_id, 0)


def test_key_keeps_its_release_if_a_later_one_is_saved_first(log):
    drop_sites(log)
    release_id = log.submit_command(build_command(log, EVERYBODY, key="key")).release_id
    publish_counts(log, {"rho": COSTS[3]})
    assert log.submit_command(build_command(log, EVERYBODY, key="key")).release_id == release_id


def test_pinned_repeat_finds_the_lower_cost_after_a_later_roster_change(standing_log):
    approve_active_roster(log := standing_log)
    pin = log.dataset.network_snapshot_id.hex()
    release_id, _ = publish_counts(log, EVERYBODY)
    log.change_roster(SITES)
    assert publish_counts(log, EVERYBODY, snapshot=pin) == (release_id, 0)


def test_margin_keeps_its_cost_if_a_site_returns_during_parsing(standing_log):
    def add_site(_):
        if standing_log.dataset.missing_sites:
            standing_log.change_roster(SITES)

    command = build_command(standing_log, EVERYBODY, on_job=add_site)
    assert not standing_log.dataset.missing_sites
    assert command.costs == (f"rho={COSTS[3]}",)


@pytest.mark.parametrize("statistics", [[ADULTS], [EVERYBODY, ADULTS]])
def test_log_rejects_a_cost_that_was_resolved_for_fewer_sites(standing_log, statistics):
    publish_counts(log := standing_log, EVERYBODY)
    approve_active_roster(log)
    command = build_command(log, *statistics)
    assert command.costs[-1] == f"rho={COSTS[2]}"
    log.change_roster(SITES)
    log.finish_roster_change()
    assert log.submit_command(command).refusal.code == STALE_SCHEMA
    assert build_command(log, *statistics).costs[-1] == f"rho={COSTS[3]}"


@pytest.mark.parametrize("key", [None, "key"])
@pytest.mark.parametrize("is_saved", [False, True])
def test_repeat_keeps_its_mixed_costs_after_a_draw_at_the_other_cost(log, key, is_saved):
    publish_counts(log, EVERYBODY)
    drop_sites(log)
    release_id = log.submit_command(build_command(log, EVERYBODY, ADULTS, key=key)).release_id
    if is_saved:
        log.publish_release(release_id)
    publish_counts(log, {"rho": COSTS[2]})
    log.restart_replica()
    outcome = log.submit_command(build_command(log, EVERYBODY, ADULTS, key=key))
    assert (outcome.refusal, outcome.release_id) == (None, release_id)


@pytest.mark.parametrize("key", [None, "key"])
def test_repeat_keeps_its_mixed_costs_without_a_record_of_them(log, key, monkeypatch):
    """As if another body had saved the release, or a rollback had lost the record."""
    monkeypatch.setattr(Archive, "put_mixed_counts", lambda *_: None)
    test_repeat_keeps_its_mixed_costs_after_a_draw_at_the_other_cost(log, key, is_saved=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the search covers 256 combinations")
def test_repeat_of_nine_statistics_at_two_costs_keeps_its_release(log, monkeypatch):
    monkeypatch.setattr(Archive, "put_mixed_counts", lambda *_: None)
    statistics = [{"margin": 30, "where": f"age > {age}"} for age in range(20, 29)]
    publish_counts(log, *statistics)
    drop_sites(log)
    release_id, _ = publish_counts(log, *statistics, ADULTS)
    publish_counts(log, *[{"rho": COSTS[2], "where": item["where"]} for item in statistics])
    log.restart_replica()
    assert log.submit_command(build_command(log, *statistics, ADULTS)).release_id == release_id


def test_margin_stays_free_after_a_drop_under_version_0_7_0():
    publish_counts(log := FrozenLog(rules_version=2), EVERYBODY)
    drop_sites(log)
    log.start_incarnation()
    assert publish_counts(log, EVERYBODY)[1] == 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a total over fewer sites needs noise of its own"
)
def test_pooled_statistic_stays_free_after_a_drop(log):
    publish_counts(log, {"rho": "0.01"}, output="pooled")
    drop_sites(log)
    assert publish_counts(log, {"rho": "0.01"}, output="pooled")[1] == 0


def publish_on_earlier_snapshots(log, *statistics):
    publish_counts(log, EVERYBODY)
    drop_sites(log)
    release_id, _ = publish_counts(log, *statistics)
    for site in SITES[:2]:
        log.rotate_snapshot(site, "s1")
    return release_id


@pytest.mark.parametrize("statistics", [[EVERYBODY], [EVERYBODY, ADULTS]])
def test_estimate_names_the_earlier_release_at_a_higher_cost(log, statistics):
    release_id = publish_on_earlier_snapshots(log, *statistics)
    assert request_estimate(log, create_body(*statistics))["earlier"]["id"] == release_id.hex()


def test_refusal_names_the_earlier_release_at_a_higher_cost(log):
    release_id = publish_on_earlier_snapshots(log, EVERYBODY)
    log.create_analyst("ada", "0")
    with pytest.raises(Problem, match=release_id.hex()):
        post_with_key(log, {"kind": "count"} | EVERYBODY, None)


def test_pooled_margin_stays_free_after_the_return_of_a_site_that_version_0_7_0_dropped():
    log = FrozenLog(rules_version=2)
    log.publish_release(expected_id := log.admit_count(EVERYBODY, output="pooled").release_id)
    log.change_roster(SITES[:2])
    log.start_incarnation()
    log.change_roster(SITES)
    assert log.admit_count(EVERYBODY, output="pooled").release_id == expected_id


def test_margin_keeps_the_release_that_version_0_7_0_saved_on_a_returning_roster():
    log, release_ids = FrozenLog(rules_version=2), {}
    for _ in range(2):
        log.change_roster(SITES[:2])
        log.change_roster(SITES)
        pin = log.dataset.network_snapshot_id.hex()
        release_ids[pin] = last_id = log.admit_count(EVERYBODY, snapshot=pin).release_id
        log.publish_release(last_id)
    log.start_incarnation()
    assert len(set(release_ids.values())) == 2
    assert log.admit_count(EVERYBODY).release_id == last_id
    for pin, release_id in release_ids.items():
        assert log.admit_count(EVERYBODY, snapshot=pin).release_id == release_id
