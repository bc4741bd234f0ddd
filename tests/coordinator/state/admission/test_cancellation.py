"""Cancellations and revocations in the coordinator's state machine."""

import pytest

from stickystats.coordinator.state import commands
from stickystats.coordinator.state.admission import open_requests
from stickystats.coordinator.state.admission.open_requests import SWEEP_STEP_REQUESTS
from stickystats.coordinator.state.admission.refusals import select_refusal
from stickystats.coordinator.state.model import Account
from stickystats.privacy.amounts import parse_amount
from tests.simulation.fixtures import ADMINISTRATOR, DATASET
from tests.support.coordinator_log import SITES, CoordinatorLog
from tests.support.frozen_log import FrozenLog

COST = parse_amount("1")


@pytest.fixture
def log():
    log = CoordinatorLog()
    log.create_analyst("ana")
    log.create_analyst("ben")
    return log


def cancel_release(log, release_id, analyst="ana"):
    refusal = log.submit_command(commands.CancelRelease(analyst, release_id)).refusal
    log.restart_replica()
    return refusal and refusal.code


def get_refusal_code(log, release_id, analyst="ana"):
    return select_refusal(log.machine.get_visible_release(release_id), analyst, False).code


def get_quota_usage(log, analyst):
    account = log.machine.admission.ledger.quotas.get_account(analyst, DATASET)
    return account.charged // COST, account.reserved // COST


def admit_shared_request(log):
    log.admit_names(["a"], "ana")
    return log.admit_names(["a"], "ben").release_id


def test_quota_and_key_are_free_at_once_and_budgets_after_the_abort(log):
    release_id = log.admit_names(["a"], "ana", idempotency_key="key").release_id
    assert cancel_release(log, release_id, "ben") == "forbidden"
    assert cancel_release(log, bytes(32)) == "not_found"
    assert [cancel_release(log, release_id) for _ in range(2)] == [None, None]
    assert get_refusal_code(log, release_id) == "cancelled"
    assert get_quota_usage(log, "ana") == (0, 0)
    log.decide_release(release_id)
    assert not log.requests[release_id].is_decided
    assert log.dataset.accounts["site-a"] == Account(0, COST)
    log.refuse_release(release_id)
    assert log.dataset.accounts["site-a"] == Account() and not log.requests
    assert get_refusal_code(log, release_id) == "cancelled"
    assert log.admit_names(["b"], "ana", idempotency_key="key").refusal is None


def test_decided_and_published_releases_cannot_be_cancelled(log):
    release_id = log.admit_names(["a"], "ana").release_id
    for advance_release in (log.decide_release, log.publish_release):
        advance_release(release_id)
        assert cancel_release(log, release_id) == "already_decided"
    assert get_quota_usage(log, "ana") == (1, 0)


def test_request_that_is_sent_again_before_the_abort_gets_a_new_attempt(log):
    release_id = log.admit_names(["a"], "ana", idempotency_key="key").release_id
    attempt = log.requests[release_id].attempt
    cancel_release(log, release_id)
    assert log.admit_names(["a"], "ana", idempotency_key="key").release_id == release_id
    log.refuse_release(release_id)
    assert log.requests[release_id].attempt > attempt
    log.publish_release(release_id)
    assert get_quota_usage(log, "ana") == (1, 0)
    outcome = log.admit_names(["b"], "ana", idempotency_key="key")
    assert outcome.refusal.code == "idempotency_conflict"


@pytest.mark.parametrize(("caller", "payer"), [("ana", "ben"), ("ben", "ana")])
def test_remaining_requester_pays(log, caller, payer):
    release_id = admit_shared_request(log)
    assert cancel_release(log, release_id, caller) is None
    log.finish_roster_change()
    log.publish_release(release_id)
    assert (get_quota_usage(log, caller), get_quota_usage(log, payer)) == ((0, 0), (1, 0))


@pytest.mark.parametrize(("caller", "other"), [("ana", "ben"), ("ben", "ana")])
def test_cancellation_of_a_shared_release_frees_only_the_callers_key(log, caller, other):
    for analyst in ("ana", "ben"):
        release_id = log.admit_names(["a"], analyst, idempotency_key="key").release_id
    cancel_release(log, release_id, caller)
    assert log.admit_names(["b"], caller, idempotency_key="key").refusal is None
    outcome = log.admit_names(["b"], other, idempotency_key="key")
    assert outcome.refusal.code == "idempotency_conflict"
    cancel_release(log, release_id, other)
    assert log.admit_names(["b"], other, idempotency_key="key").refusal is None


def test_administrator_cancels_every_request(log):
    release_id = admit_shared_request(log)
    assert cancel_release(log, release_id, ADMINISTRATOR) is None
    assert get_refusal_code(log, release_id, "ben") == "cancelled"


def test_drop_refuses_the_remaining_requester(log):
    release_id = admit_shared_request(log)
    cancel_release(log, release_id)
    log.change_roster(SITES[:2])
    log.finish_roster_change()
    codes = [get_refusal_code(log, release_id, analyst) for analyst in ("ana", "ben")]
    assert codes == ["cancelled", "roster_changed"]


def test_revocation_takes_effect_before_its_sweep_has_finished(log):
    request_count = 3 * SWEEP_STEP_REQUESTS
    ids = [log.admit_names([str(index)], "ana").release_id for index in range(request_count)]
    log.submit_command(commands.SetToken("ana", b"replacement"))
    assert not any(request.withdrawal for request in log.requests.values())
    log.submit_command(commands.SetToken("ana", None))
    assert sum(bool(item.withdrawal) for item in log.requests.values()) == SWEEP_STEP_REQUESTS
    log.decide_release(ids[-1])
    log.finish_sweeps()
    assert {get_refusal_code(log, release_id) for release_id in ids} == {"cancelled"}
    assert get_quota_usage(log, "ana") == (0, 0)


@pytest.mark.parametrize("is_sent_again", [False, True])
def test_deferred_cancellation_of_rules_version_2_replays(is_sent_again):
    log = FrozenLog(rules_version=2)
    log.create_analyst("ana")
    release_id = log.admit_names(["a"], "ana").release_id
    log.apply_entry(commands.RecordColdStart(b"reboot"))
    assert cancel_release(log, release_id) == "unavailable"
    assert log.requests[release_id].withdrawal is None
    if is_sent_again:
        log.admit_names(["a"], "ana")
    log.confirm_epoch()
    log.decide_release(release_id)
    request = log.requests[release_id]
    assert (request.is_decided, request.withdrawal is None) == (is_sent_again, is_sent_again)


def test_cancelled_request_counts_against_its_analyst_until_it_is_closed(log, monkeypatch):
    monkeypatch.setattr(open_requests, "MAX_OPEN_REQUESTS_PER_ANALYST", 2)
    release_ids = [log.admit_names([name], "ana").release_id for name in "ab"]
    for release_id in release_ids:
        cancel_release(log, release_id)
    refusal = log.admit_names(["c"], "ana").refusal
    assert refusal.code == "rate_limited" and "2 are cancelled" in refusal.detail
    assert log.admit_names(["a"], "ana").release_id == release_ids[0]
    assert log.admit_names(["d"], "ben").refusal is None
    log.refuse_release(release_ids[1])
    assert log.admit_names(["c"], "ana").refusal is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the log names no unsent attempt")
def test_requests_that_were_cancelled_before_any_vote_block_no_new_one(log):
    for index in range(open_requests.MAX_OPEN_REQUESTS_PER_ANALYST):
        release_id = log.admit_names([str(index)], "ana").release_id
        log.submit_command(commands.CancelRelease("ana", release_id))
    assert log.admit_names(["new"], "ana").refusal is None


def exceed_share(log, analyst):
    """Another analyst's requests lower the share of `analyst` below its use."""
    for name, count in ((analyst, 10), (ADMINISTRATOR, 4)):
        for index in range(count):
            assert log.admit_names([f"{name}{index:04000000}"], name).refusal is None
    assert log.admit_names(["new"], analyst).refusal.code == "rate_limited"


def test_repeat_beyond_the_analysts_share_survives_the_payers_cancellation(log):
    exceed_share(log, "ben")
    release_id = admit_shared_request(log)
    cancel_release(log, release_id)
    log.refuse_release(release_id)
    assert log.machine.get_visible_release(release_id).analyst == "ben"


def test_repeat_that_cannot_be_recorded_is_refused(log, monkeypatch):
    monkeypatch.setattr(open_requests, "JOINED_BYTES_PER_ANALYST", 200)
    exceed_share(log, "ben")
    release_id = admit_shared_request(log)
    log.admit_names(["b"], "ana")
    assert log.admit_names(["b"], "ben").refusal.code == "rate_limited"
    assert log.admit_names(["a"], "ben").release_id == release_id
