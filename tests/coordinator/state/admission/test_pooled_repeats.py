"""A pooled request with a margin keeps its release while a steward changes `max_colluding`."""

import json

import pytest

from stickystats.coordinator.state.admission.command_checks import STALE_SCHEMA
from stickystats.query.errors import InvalidRequest
from tests.support.coordinator_log import DATASET, CoordinatorLog, build_admit_command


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
