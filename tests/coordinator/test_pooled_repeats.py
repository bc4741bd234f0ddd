"""A pooled request with a margin keeps its release while a steward changes `max_colluding`."""

import json

import pytest

from stickystats.coordinator.state.admission import STALE_SCHEMA
from stickystats.coordinator.state.model import MAX_SOURCES
from stickystats.query.errors import InvalidRequest
from tests.support.coordinator_log import DATASET, SITES, CoordinatorLog, build_admit_command


def test_repeat_gets_the_release_that_was_admitted_first():
    log, other = CoordinatorLog(), CoordinatorLog()
    request = other.requests[other.admit_count({"margin": 44}, output="pooled").release_id]
    equal_cost = {"rho": json.loads(request.definitions[0])["rho"]}
    log.admit_count({"rho": 1}, output="pooled")
    log.update_policy("site-a", pooled_max_colluding=1)
    first = log.admit_count({"margin": 44}, key="key", output="pooled")
    log.update_policy("site-a", pooled_max_colluding=0)
    log.publish_release(log.admit_count(equal_cost, output="pooled").release_id)
    log.publish_release(first.release_id)
    for key in (None, "key"):
        assert log.admit_count({"margin": 44}, key=key, output="pooled") == first


def test_margin_need_not_be_valid_under_a_threshold_that_it_does_not_use():
    log = CoordinatorLog()
    mean = {"kind": "mean", "column": "age", "margin": 0.025, "expected_count": 1000}
    first = log.admit_count(mean, output="pooled")
    log.update_policy("site-a", pooled_max_colluding=2)
    with pytest.raises(InvalidRequest):
        log.admit_count(mean | {"where": "age > 1"}, output="pooled")
    assert log.admit_count(mean, output="pooled") == first
    log.admit_count({"rho": 1}, output="pooled")
    log.update_policy("site-a", pooled_max_colluding=0)
    assert log.admit_count(mean | {"where": "age > 1"}, output="pooled").refusal is None


@pytest.mark.parametrize("key", [None, "key"])
def test_repeat_that_a_lagging_replica_built_is_built_again(key):
    log = CoordinatorLog()
    body = {"dataset": DATASET, "output": "pooled", "statistics": [{"kind": "count", "rho": 1}]}
    delayed = build_admit_command(log, body, key=key)
    log.update_policy("site-a", pooled_max_colluding=1)
    first = log.admit_count({"rho": 1}, key=key, output="pooled")
    log.publish_release(first.release_id)
    log.update_policy("site-a", pooled_max_colluding=0)
    refusal = log.submit_command(delayed).refusal
    assert refusal is not None and refusal.code == STALE_SCHEMA
    assert log.admit_count({"rho": 1}, key=key, output="pooled") == first


def test_pinned_margin_does_not_follow_the_redirect_of_a_fixed_cost():
    log = CoordinatorLog()
    log.update_policy("site-a", pooled_max_colluding=1)
    fields = {"output": "pooled", "snapshot": log.dataset.network_snapshot_id.hex()}
    count = {"rho": "0.0016", "where": "age > 1"}  # Half-width 42 at 3 sites, and 49 at 2.
    old_id = log.admit_count(count, key="key", **fields).release_id
    log.change_roster(SITES[:2])
    log.finish_roster_change()
    new_id = log.get_final_release(old_id).release_id
    for where in ("age > 1", "age >= 2"):
        for key in (None, "key"):
            assert log.admit_count(count | {"where": where}, key=key, **fields).release_id == new_id
    refusal = log.admit_count({"margin": 44, "where": "age > 1"}, **fields).refusal
    assert refusal is not None and refusal.code == "snapshot_retired"


def test_pinned_margin_does_not_follow_a_redirect_to_more_sites():
    log = CoordinatorLog()
    log.change_roster(SITES[:1])
    log.finish_roster_change()
    snapshot = log.dataset.network_snapshot_id.hex()
    body = {"dataset": DATASET, "statistics": [{"kind": "count", "margin": 44}]}
    definition = json.loads(build_admit_command(log, body).definitions[0])
    log.admit_count({"rho": definition["rho"]})
    log.change_roster(SITES[1:])
    log.finish_roster_change()
    refusal = log.admit_count({"margin": 44}, snapshot=snapshot).refusal
    assert refusal is not None and refusal.code == "snapshot_retired"


def test_poll_of_an_unstored_source_follows_the_redirect_of_a_fixed_cost():
    log = CoordinatorLog()
    for space_count in range(MAX_SOURCES + 1):
        count = {"rho": 1, "where": f"age >{' ' * space_count}1"}
        old_id = log.admit_count(count, output="pooled").release_id
    log.change_roster(SITES[:2])
    log.finish_roster_change()
    assert [log.get_final_release(old_id)] == list(log.requests.values())


def test_reworded_pinned_repeat_binds_its_key_after_a_drop():
    log = CoordinatorLog()
    fields = {"output": "pooled", "snapshot": log.dataset.network_snapshot_id.hex()}
    log.admit_count({"rho": 1, "where": "age > 1"}, **fields)
    log.change_roster(SITES[:2])
    log.finish_roster_change()
    assert log.admit_count({"rho": 1, "where": "age >= 2"}, key="key", **fields).refusal is None
    refusal = log.admit_count({"rho": 2}, key="key").refusal
    assert refusal is not None and refusal.code == "idempotency_conflict"
