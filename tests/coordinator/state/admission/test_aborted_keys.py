"""A key stays bound after a retryable refusal, and another request starts its release again."""

import pytest

from stickystats.coordinator.state import commands
from stickystats.coordinator.state.archive import get_idempotency_id
from stickystats.protocol.messages import Refusal
from tests.coordinator.state.admission.test_cancellation import cancel_release, get_refusal_code
from tests.simulation.fixtures import ADMINISTRATOR, DATASET
from tests.support.coordinator_log import CoordinatorLog, build_admit_command

STATISTIC = {"rho": "1"}
RETRYABLE_REFUSAL = Refusal("unavailable", "")


@pytest.fixture
def log():
    log = CoordinatorLog()
    for name in ("ana", "ben"):
        log.create_analyst(name)
    return log


@pytest.fixture
def release_id(log):
    release_id = submit_call_copy(log).release_id
    log.refuse_release(release_id, RETRYABLE_REFUSAL)
    return release_id


def submit_call_copy(log, key="key"):
    body = {"dataset": DATASET, "statistics": [{"kind": "count"} | STATISTIC]}
    command = build_admit_command(log, body, "ana", key)
    return log.submit_command(command, commands.Call(bytes(16)))


def is_requester(log, release_id):
    request = log.requests.get(release_id)
    return request is not None and "ana" in [item.analyst for item in request.active_requesters]


def is_key_bound(log):
    return log.machine.archive.get_idempotency(get_idempotency_id("ana", "key")) is not None


def test_analyst_whose_key_is_bound_reads_no_other_analysts_final_refusal(log, release_id):
    for _ in range(2):
        log.admit_count(STATISTIC, "ben")
        log.refuse_release(release_id)
        log.restart_replica()
        assert get_refusal_code(log, release_id, "ben") == "data_drift"
        assert (get_refusal_code(log, release_id), is_key_bound(log)) == ("unavailable", True)
    log.rotate_snapshot("site-a", "s1")
    assert log.admit_count(STATISTIC, "ana", "key").release_id == release_id


def test_final_refusal_releases_the_earlier_keys_of_its_requesters(log, release_id):
    log.admit_count(STATISTIC, "ana")
    log.refuse_release(release_id)
    assert (get_refusal_code(log, release_id), is_key_bound(log)) == ("data_drift", False)


@pytest.mark.parametrize("is_refused", [False, True])
@pytest.mark.parametrize("caller", ["ana", "ben", ADMINISTRATOR])
def test_cancellation_releases_the_key_after_another_request(log, release_id, caller, is_refused):
    log.admit_count(STATISTIC, "ben")
    if is_refused:
        log.refuse_release(release_id)
    assert cancel_release(log, release_id, caller) is None
    assert is_key_bound(log) == (caller == "ben")
    if not is_refused and caller == "ana":
        log.refuse_release(release_id, RETRYABLE_REFUSAL)
    expected_code = "unavailable" if caller == "ben" else "cancelled"
    assert get_refusal_code(log, release_id) == expected_code
    submit_call_copy(log)
    assert is_requester(log, release_id) == (caller == "ben")


@pytest.mark.parametrize("key", ["key", None])
@pytest.mark.parametrize("is_abort_acknowledged", [False, True])
def test_aborted_call_restarts_after_another_analysts_cancellation(log, key, is_abort_acknowledged):
    release_id = submit_call_copy(log, key).release_id
    log.refuse_release(release_id, RETRYABLE_REFUSAL)
    log.admit_count(STATISTIC, "ben")
    cancel_release(log, release_id, "ben")
    if is_abort_acknowledged:
        log.refuse_release(release_id)
    assert (get_refusal_code(log, release_id), is_key_bound(log)) == ("unavailable", bool(key))
    submit_call_copy(log, key)
    assert is_requester(log, release_id)


@pytest.mark.parametrize("code", ["cancelled", "data_drift"])
def test_final_refusal_survives_the_abort_of_another_analysts_request(log, code):
    release_id = submit_call_copy(log).release_id
    if code == "cancelled":
        cancel_release(log, release_id)
    log.refuse_release(release_id)
    for _ in range(2):
        log.admit_count(STATISTIC, "ben")
        log.refuse_release(release_id, RETRYABLE_REFUSAL)
        submit_call_copy(log)
        assert not is_requester(log, release_id)
        assert get_refusal_code(log, release_id) == code
        assert get_refusal_code(log, release_id, "ben") == "unavailable"


def test_personal_refusal_releases_the_key_although_the_request_is_aborted(log):
    release_id = submit_call_copy(log).release_id
    log.admit_count(STATISTIC, "ben")
    log.refuse_release(release_id, Refusal("site_policy", ""), is_personal=True)
    log.refuse_release(release_id, RETRYABLE_REFUSAL)
    assert (get_refusal_code(log, release_id), is_key_bound(log)) == ("site_policy", False)


def test_copy_of_an_aborted_call_joins_another_analysts_request(log, release_id):
    log.admit_count(STATISTIC, "ben")
    assert submit_call_copy(log).release_id == release_id
    cancel_release(log, release_id, "ben")
    assert is_requester(log, release_id) and is_key_bound(log)


def test_copy_of_a_cancelled_call_joins_no_request(log, release_id):
    log.admit_count(STATISTIC, "ben")
    submit_call_copy(log)
    cancel_release(log, release_id, "ana")
    submit_call_copy(log)
    assert not is_requester(log, release_id)
