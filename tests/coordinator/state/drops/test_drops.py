"""A drop refuses undecided requests, and closes decided ones, whose draws a retry reuses."""

import json

import pytest

from stickystats.coordinator.state import commands
from stickystats.coordinator.state.admission.open_requests import SWEEP_STEP_REQUESTS
from stickystats.coordinator.state.archive import Saved, Unpublished
from stickystats.coordinator.state.model import Account
from stickystats.privacy.amounts import parse_amount
from stickystats.protocol.messages import UnresolvedAttempt, encode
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


def get_charged_amount(log):
    return log.dataset.get_charged_amount(SITES[0])


def admit_waiting_count(log, statistic):
    log.create_analyst("ada", "1")
    log.admit_count({"rho": 1}, "ada")
    return log.admit_count(statistic, "ada").release_id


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
    question = UnresolvedAttempt(DATASET, request.attempt, request.release_id)
    assert log.machine.admission.decisions.find_outcome(SITES[0], question).decision is None


def test_admission_logs_no_body(log):
    body = {"dataset": DATASET, "statistics": [{"kind": "count"} | NOT_MALE]}
    assert b"<>" not in encode(build_admit_command(log, body))


@pytest.mark.parametrize("sends_retry_body", [False, True])
def test_repeat_of_a_decided_margin_reuses_its_draws(log, sends_retry_body):
    release_id = log.admit_decided_count(MARGIN)
    definitions, charged = log.requests[release_id].definitions, get_charged_amount(log)
    for sites in (SITES[:2], SITES[:1]):
        log.change_roster(sites)
        if sends_retry_body:
            command = build_admit_command(log, log.create_retry_body(release_id))
            release_id = log.submit_command(command).release_id
        else:
            release_id = log.admit_count(MARGIN).release_id
        assert log.requests[release_id].definitions == definitions
        log.decide_release(release_id)
    log.publish_release(release_id)
    assert log.admit_count(MARGIN).release_id == release_id
    assert get_charged_amount(log) == charged

    other = log.requests[log.admit_count(MARGIN | {"where": "age > 1"}).release_id]
    rho = json.loads(other.definitions[0])["rho"]
    assert float(rho) < float(json.loads(definitions[0])["rho"])
    assert log.admit_count({"rho": rho}).release_id != release_id


@pytest.mark.parametrize("sends_retry_body", [False, True])
def test_repeat_under_an_older_schema_reuses_the_draws(log, sends_retry_body):
    log.change_roster(NEW_SITES)
    old_id = log.admit_decided_count(NOT_MALE)
    charged = get_charged_amount(log)
    log.change_roster(SITES[:2])
    body = {"dataset": DATASET, "statistics": [{"kind": "count"} | NOT_MALE]}
    command = build_admit_command(log, log.create_retry_body(old_id) if sends_retry_body else body)
    log.publish_release(log.submit_command(command).release_id)
    assert get_charged_amount(log) == charged


def test_drop_takes_effect_at_once_for_a_backlog_that_needs_several_entries(log):
    request_count = 12 * SWEEP_STEP_REQUESTS
    release_ids = [log.admit_names([str(index)]).release_id for index in range(request_count)]
    for release_id in release_ids:
        log.decide_release(release_id)
    log.change_roster(NEW_SITES)
    assert release_ids[-1] in log.requests
    log.publish_release(release_ids[-1])
    log.change_roster(NEW_SITES[1:])
    assert log.dataset.proposed_roster_id is None and log.requests
    log.restart_replica()
    log.finish_sweeps()
    assert not log.machine.unmatched_release_ids
    *unpublished, saved = map(log.machine.get_release, release_ids)
    assert all(isinstance(release, Unpublished) for release in unpublished)
    assert isinstance(saved, Saved) and not log.requests
    assert set(map(log.dataset.get_charged_amount, SITES)) == {parse_amount(str(request_count))}


@pytest.mark.parametrize("output", ["sites", "pooled"])
@pytest.mark.parametrize("sites", [SITES[:2], (SPARE_SITE,)])
def test_decided_release_holds_no_drop_and_stays_charged(log, sites, output):
    log.create_analyst("ada", "10")
    release_id = log.admit_decided_count({"rho": 1}, "ada", "key", output=output)
    log.change_roster(sites)
    assert log.admit_count({"rho": 1}, "ada", "key", output=output).release_id == release_id
    assert log.dataset.proposed_roster_id is None and not log.requests
    refusal = log.machine.admission.unpublished.get_refusal(log.machine.get_release(release_id))
    assert (refusal.code, refusal.is_charged) == ("roster_changed", True)
    assert [log.dataset.accounts[site] for site in SITES] == [Account(parse_amount("1"))] * 3
    account = log.machine.admission.ledger.quotas.get_account("ada", DATASET)
    assert (account.charged, account.reserved) == (parse_amount("1"), 0)
