"""A drop refuses undecided requests, and continues decided ones with the same statistics."""

import json

import pytest

from stickystats.coordinator.commit.attempts import Attempt
from stickystats.coordinator.commit.calls import CallBuilder
from stickystats.coordinator.commit.scheduling.backlog import Backlog
from stickystats.coordinator.state import commands
from stickystats.coordinator.state.admission.open_requests import SWEEP_STEP_REQUESTS
from stickystats.coordinator.state.model import Account
from stickystats.protocol.messages import encode
from tests.support.coordinator_log import (
    DATASET,
    SITES,
    SPARE_SITE,
    CoordinatorLog,
    build_admit_command,
    create_schema,
)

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


def admit_waiting_count(log, statistic):
    log.create_analyst("ada", "1")
    log.admit_count({"rho": 1}, "ada")
    return log.admit_count(statistic, "ada").release_id


def admit_decided_count(log, statistic, *arguments, **fields):
    release_id = log.admit_count(statistic, *arguments, **fields).release_id
    log.decide_release(release_id)
    return release_id


@pytest.mark.parametrize("sites", [SITES[:2], NEW_SITES, (SPARE_SITE,)])
@pytest.mark.parametrize("output", ["sites", "pooled"])
def test_undecided_request_is_refused_at_no_cost_and_releases_its_key(log, sites, output):
    log.create_analyst("ada", "1")
    old_id = log.admit_count(NOT_MALE, "ada", "key", output=output).release_id
    log.change_roster(sites)
    log.restart_replica()
    log.finish_roster_change()
    refusal = log.get_final_release(old_id).refusal
    assert (refusal.code, set(refusal.sites)) == ("roster_changed", set(SITES) - set(sites))
    assert not log.requests
    assert all(account == Account() for account in log.dataset.accounts.values())
    request = log.requests[log.admit_count(NOT_MALE, "ada", "key", output=output).release_id]
    assert request.attempt and request.network_snapshot_id == log.dataset.network_snapshot_id


def test_waiting_request_is_refused_without_an_abort(log):
    old_id = admit_waiting_count(log, NOT_MALE)
    log.change_roster(SITES[:2])
    assert log.get_final_release(old_id).refusal.code == "roster_changed"


def test_adding_a_site_refuses_nothing(log):
    request = log.requests[log.admit_count(NOT_MALE).release_id]
    log.change_roster((*SITES, SPARE_SITE))
    log.finish_roster_change()
    assert list(log.requests.values()) == [request] and request.withdrawal is None


@pytest.mark.parametrize("backlog_size", [0, 2 * SWEEP_STEP_REQUESTS])
def test_votes_that_are_logged_after_the_drop_decide_no_pooled_attempt(log, backlog_size):
    for index in range(backlog_size):
        log.admit_names([str(index)])
    request = log.requests[log.admit_count(FEMALE, output="pooled").release_id]
    log.change_roster(SITES[:2])
    log.decide_release(request.release_id)
    assert request.withdrawal and not request.is_decided and not request.votes.signatures


def test_second_drop_ends_the_abort_that_waits_for_its_site(log):
    request = log.requests[log.admit_count(FEMALE).release_id]
    log.change_roster(SITES[:2])
    log.change_roster(SITES[:1])
    assert set(request.dropped_sites) == set(SITES[1:])
    log.change_roster([SPARE_SITE])
    assert not log.requests
    assert all(
        request.attempt in log.machine.state.sites[site].unsettled_attempts for site in SITES
    )


def test_admission_logs_no_body(log):
    body = {"dataset": DATASET, "statistics": [{"kind": "count"} | NOT_MALE]}
    assert b"<>" not in encode(build_admit_command(log, body))


def test_attempt_that_keeps_its_votes_answers_the_repeat_of_its_margin(log):
    old_id = admit_decided_count(log, MARGIN)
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
    old_id = admit_decided_count(log, NOT_MALE)
    log.change_roster(SITES[:2])
    assert log.admit_count(NOT_MALE).release_id == log.get_final_release(old_id).release_id


def test_drop_takes_effect_at_once_for_a_backlog_that_needs_several_entries(log):
    release_ids = [log.admit_names([str(index)]).release_id for index in range(300)]
    for release_id in release_ids:
        log.decide_release(release_id)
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


def test_sites_learn_the_schema_version_of_definitions_that_an_attempt_keeps(log):
    """After a rollback, site-a has lost the attempt's snapshot, and has one with more values."""
    old_id = admit_decided_count(log, NOT_MALE)
    log.update_view("site-a", snapshots={}, current_snapshot=None)
    log.rotate_snapshot("site-a", "s1", schema_version=2)
    log.change_roster(SITES[:2])
    request, backlog = log.get_final_release(old_id), Backlog()
    backlog.add(request)
    call = CallBuilder(log.machine, backlog, log.application.signer).create_prepare(
        [Attempt(request, False)], (), 0
    )
    assert call.requests[0].schema_version == 1
