"""A key stays bound after a retryable refusal, and another request starts its release again."""

import pytest

from stickystats.coordinator.state.archive import get_idempotency_id
from stickystats.protocol.messages import Refusal
from tests.coordinator.state.admission.test_cancellation import cancel_release, get_refusal_code
from tests.simulation.fixtures import ADMINISTRATOR
from tests.support.coordinator_log import CoordinatorLog

STATISTIC = {"rho": "1"}


@pytest.fixture
def log():
    log = CoordinatorLog()
    for name in ("ana", "ben"):
        log.create_analyst(name)
    return log


@pytest.fixture
def release_id(log):
    release_id = log.admit_count(STATISTIC, "ana", "key").release_id
    log.refuse_release(release_id, Refusal("unavailable", ""))
    return release_id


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
    if is_refused:
        expected_code = "unavailable" if caller == "ben" else "cancelled"
        assert get_refusal_code(log, release_id) == expected_code
