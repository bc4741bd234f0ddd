"""A pending release keeps the meaning of its request through a roster change."""

import json

import pytest

from stickystats.coordinator.commit.attempts import Attempt
from stickystats.coordinator.commit.backlog import Backlog
from stickystats.coordinator.commit.calls import CallBuilder
from stickystats.coordinator.server.resolution import create_resolution_job
from stickystats.coordinator.state import commands
from stickystats.coordinator.state.archive import Saved
from stickystats.protocol.messages import REUSED_REFUSAL
from tests.support.coordinator_log import SITES, SPARE_SITE, CoordinatorLog, create_schema

NOT_MALE = {"where": "sex <> 'male'", "rho": 1}
FEMALE = {"where": "sex = 'female'", "rho": 1}
MARGIN = {"margin": 200.5}
NEW_SITES = (*SITES[:2], SPARE_SITE)


@pytest.fixture
def log():
    return create_extended_log()


def create_extended_log():
    """Only the spare site has a snapshot with the value "unknown"."""
    log = CoordinatorLog()
    log.submit_command(commands.ExtendSchema(create_schema(("female", "male", "unknown"))))
    log.rotate_snapshot(SPARE_SITE, "s1", schema_version=2)
    return log


def test_pooled_release_gets_the_filter_of_the_new_schema(log):
    old_id = log.admit_count(NOT_MALE, key="key", output="pooled").release_id
    log.change_roster(NEW_SITES)
    log.restart_replica()
    log.finish_roster_change()
    request = log.get_final_release(old_id)
    assert request.attempt and b"unknown" in request.definitions[0]
    for key in (None, "key"):
        assert log.admit_count(NOT_MALE, key=key, output="pooled").release_id == request.release_id


def admit_waiting_count(log, statistic):
    log.create_analyst("ada", "1")
    log.admit_count({"rho": 1}, "ada")
    return log.admit_count(statistic, "ada").release_id


def test_waiting_release_with_no_site_left_gets_the_filter_of_the_new_schema(log):
    old_id = admit_waiting_count(log, NOT_MALE)
    log.change_roster([SPARE_SITE])
    log.finish_roster_change()
    assert log.get_final_release(old_id).release_id == log.admit_count(NOT_MALE).release_id


@pytest.mark.parametrize("statistic", [NOT_MALE, MARGIN])
def test_waiting_release_gains_no_site(log, statistic):
    old_id = admit_waiting_count(log, statistic)
    log.change_roster(NEW_SITES)
    log.change_roster(NEW_SITES[1:])
    log.finish_roster_change()
    request = log.get_final_release(old_id)
    assert log.machine.archive.get_network(request.network_snapshot_id).record.sites == ("site-b",)
    repeat = log.admit_count(statistic, snapshot=request.network_snapshot_id.hex())
    assert repeat.release_id == request.release_id


def test_redirect_does_not_answer_a_formerly_equivalent_request(log):
    snapshot = log.dataset.network_snapshot_id.hex()
    log.admit_count(NOT_MALE, output="pooled")
    log.change_roster(NEW_SITES)
    log.finish_roster_change()
    outcome = log.admit_count(FEMALE, output="pooled", snapshot=snapshot)
    assert outcome.refusal.code == "snapshot_retired"


def test_request_without_a_source_is_refused_under_another_schema(log):
    release_id = log.admit_names(["count"]).release_id
    log.change_roster([SPARE_SITE])
    assert log.get_final_release(release_id).refusal.code == "snapshot_retired"


def test_pooled_margin_is_resolved_for_the_new_roster(log):
    old_id = log.admit_count(MARGIN, output="pooled").release_id
    old_costs = list(log.requests[old_id].costs.values())
    log.update_policy("site-a", pooled_max_colluding=1)
    log.change_roster(SITES[:2])
    log.finish_roster_change()
    request = log.get_final_release(old_id)
    assert list(request.costs.values()) > old_costs
    assert log.admit_count(MARGIN, output="pooled").release_id == request.release_id


@pytest.mark.parametrize("change", ["source", "roster", "threshold"])
def test_outdated_resolution_has_no_effect(log, change):
    snapshot = log.dataset.network_snapshot_id.hex()
    old_id = log.admit_count(NOT_MALE, output="pooled").release_id
    log.change_roster(NEW_SITES)
    command = create_resolution_job(log.machine, log.requests[old_id])()
    if change == "source":
        log.admit_count(FEMALE, output="pooled", snapshot=snapshot)
    elif change == "roster":
        log.settle_attempts()
        log.change_roster(NEW_SITES[1:])
    else:
        log.update_policy("site-a", pooled_max_colluding=2)
    log.submit_command(command)
    assert list(log.requests) == [old_id]


def test_resolution_redirects_to_a_release_that_was_saved_meanwhile(log):
    old_id = admit_waiting_count(log, MARGIN)
    log.change_roster(SITES[:2])
    log.publish_release(log.admit_count(MARGIN).release_id)
    log.finish_roster_change()
    assert isinstance(log.get_final_release(old_id), Saved)


def test_attempt_that_keeps_its_votes_answers_the_repeat_of_its_margin(log):
    old_id = log.admit_count(MARGIN).release_id
    definitions = log.requests[old_id].definitions
    for sites in (SITES[:2], SITES[:1]):
        log.change_roster(sites)
        request = log.get_final_release(old_id)
        assert request.definitions == definitions
        assert log.admit_count(MARGIN).release_id == request.release_id
    log.publish_release(request.release_id)
    repeat = log.admit_count(MARGIN, snapshot=request.network_snapshot_id.hex())
    assert repeat.release_id == request.release_id

    other = log.requests[log.admit_count(MARGIN | {"where": "age > 1"}).release_id]
    rho = json.loads(other.definitions[0])["rho"]
    assert float(rho) < float(json.loads(definitions[0])["rho"])
    assert log.admit_count({"rho": rho}).release_id != request.release_id


def test_attempt_that_keeps_its_votes_answers_its_repeat_under_an_older_schema(log):
    log.change_roster(NEW_SITES)
    old_id = log.admit_count(NOT_MALE).release_id
    log.change_roster(SITES[:2])
    assert log.admit_count(NOT_MALE).release_id == log.get_final_release(old_id).release_id


def test_drop_takes_effect_at_once_for_a_backlog_that_needs_several_entries(log):
    release_ids = [log.admit_names([str(index)]).release_id for index in range(300)]
    log.change_roster(NEW_SITES)
    assert release_ids[-1] in log.requests
    log.publish_release(release_ids[-1])
    log.change_roster(NEW_SITES[1:])
    assert log.dataset.proposed_roster_id is not None
    log.restart_replica()
    log.finish_sweeps()
    assert log.dataset.proposed_roster_id is None and not log.machine.unmatched_release_ids
    for request in map(log.get_final_release, release_ids):
        network = log.machine.archive.get_network(request.network_snapshot_id)
        assert (network.record.sites, len(request.supersedes)) == (("site-b",), 2)


@pytest.mark.parametrize("output", ["sites", "pooled"])
@pytest.mark.parametrize("statistic", [FEMALE, MARGIN])
def test_request_that_may_have_been_refused_stays_free_through_a_drop(log, statistic, output):
    old = log.requests[log.admit_count(statistic, output=output).release_id]
    fields = (old.release_id, old.attempt, {}, REUSED_REFUSAL, ())
    log.apply_entry(commands.Readmit(*fields, requires_charged_draws=True))
    log.change_roster(SITES[:2])
    log.finish_roster_change()
    assert log.get_final_release(old.release_id).requires_charged_draws


def test_sites_learn_the_schema_version_of_definitions_that_an_attempt_keeps(log):
    """After a rollback, site-a has lost the attempt's snapshot, and has one with more values."""
    old_id = log.admit_count(NOT_MALE).release_id
    log.update_view("site-a", snapshots={}, current_snapshot=None)
    log.rotate_snapshot("site-a", "s1", schema_version=2)
    log.change_roster(SITES[:2])
    request, backlog = log.get_final_release(old_id), Backlog()
    backlog.add(request)
    call = CallBuilder(log.machine, backlog).create_prepare([Attempt(request, False)], (), 0)
    assert call.requests[0].schema_version == 1
