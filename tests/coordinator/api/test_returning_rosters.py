"""Estimates, repeats and `Missing-Sites` after a dropped site has returned."""

import pytest

from stickystats.coordinator.state.admission.command_checks import STALE_SCHEMA
from stickystats.privacy.amounts import parse_amount
from tests.coordinator.api.test_margins_after_drops import (
    ROTATING_SITE,
    approve_active_roster,
    build_command,
    publish_counts,
)
from tests.coordinator.api.test_request_forms import request_estimate
from tests.support.coordinator_log import DATASET, SITES, CoordinatorLog

EVERYBODY, ADULTS = {"rho": "1"}, {"rho": "1", "where": "age > 17"}


@pytest.fixture
def log():
    return CoordinatorLog()


def change_rosters(log, *site_counts):
    for site_count in site_counts:
        log.change_roster(SITES[:site_count])
        log.finish_roster_change()


def estimate_count(log, statistic, **fields):
    body = {"dataset": DATASET, "statistics": [{"kind": "count"} | statistic]}
    return request_estimate(log, body | fields)


@pytest.mark.parametrize("output", [{}, {"output": "pooled"}])
@pytest.mark.parametrize("uses_estimated_pin", [False, True])
def test_estimate_of_an_old_pin_has_the_id_and_cost_of_the_release(log, output, uses_estimated_pin):
    pin = log.dataset.network_snapshot_id.hex()
    publish_counts(log, EVERYBODY, ADULTS, **output)
    log.rotate_snapshot(ROTATING_SITE, "s1")
    change_rosters(log, 2, 3)
    estimate = estimate_count(log, EVERYBODY, snapshot=pin, **output)
    assert estimate["refusals"] == []
    pin = estimate["snapshot"] if uses_estimated_pin else pin
    expected = (bytes.fromhex(estimate["id"]), parse_amount(estimate["cost"]))
    assert publish_counts(log, EVERYBODY, snapshot=pin, **output) == expected


def test_estimate_names_a_precise_answer_from_before_the_drop(log):
    release_id, _ = publish_counts(log, {"margin": 20})
    change_rosters(log, 2, 3)
    assert estimate_count(log, {"margin": 40})["more_precise"]["id"] == release_id.hex()


@pytest.mark.parametrize("earlier_site_counts", [(), (2, 3)])
def test_retry_of_a_decided_release_keeps_its_id_after_the_site_returns(log, earlier_site_counts):
    pin = log.dataset.network_snapshot_id.hex()
    change_rosters(log, *earlier_site_counts)
    old_id = log.admit_decided_count(EVERYBODY, snapshot=pin)
    change_rosters(log, 2)
    assert log.admit_count(EVERYBODY, snapshot=pin).release_id == old_id
    retry_pin = log.create_retry_body(old_id)["snapshot"]
    release_id, cost = publish_counts(log, EVERYBODY, snapshot=retry_pin)
    assert (release_id != old_id, cost) == (True, 0)
    change_rosters(log, 3)
    assert publish_counts(log, EVERYBODY, snapshot=retry_pin) == (release_id, 0)
    assert estimate_count(log, EVERYBODY, snapshot=retry_pin)["id"] == release_id.hex()
    assert log.admit_count(EVERYBODY, snapshot=pin).release_id == old_id
    assert publish_counts(log, EVERYBODY)[1] == 0
    assert {log.dataset.get_charged_amount(site) for site in SITES} == {parse_amount("1")}


def test_release_of_an_equal_roster_names_the_site_that_is_now_missing(log):
    change_rosters(log, 2)
    network_id, (release_id, _) = log.dataset.network_snapshot_id, publish_counts(log, EVERYBODY)
    change_rosters(log, 3)
    approve_active_roster(log)
    change_rosters(log, 2)
    assert publish_counts(log, EVERYBODY) == (release_id, 0)
    assert log.machine.registry.list_missing_sites(network_id) == [SITES[2]]
    approve_active_roster(log)
    assert log.machine.registry.list_missing_sites(network_id) == []


def test_repeat_that_races_a_return_gets_the_saved_release(log):
    approve_active_roster(log)
    release_id, _ = publish_counts(log, EVERYBODY)
    change_rosters(log, 2)
    command = build_command(log, EVERYBODY)
    change_rosters(log, 3)
    refusal = log.submit_command(command).refusal
    assert refusal is not None and refusal.code == STALE_SCHEMA
    assert publish_counts(log, EVERYBODY) == (release_id, 0)


def test_rotation_without_equivalents_needs_no_second_lookup(log):
    command = build_command(log, EVERYBODY)
    log.rotate_snapshot(ROTATING_SITE, "s1")
    assert log.submit_command(command).refusal is None
