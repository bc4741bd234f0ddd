"""Open requests beyond the resident capacity, which wait as records."""

import pytest

from stickystats.coordinator.state import commands
from stickystats.coordinator.state.admission import open_requests
from stickystats.coordinator.state.admission.refusals import select_refusal
from stickystats.coordinator.state.archive import Saved
from stickystats.coordinator.state.model import Request
from stickystats.protocol.messages import LogPosition
from tests.support.coordinator_log import SITES, SPARE_SITE, CoordinatorLog

RESIDENT_COUNT = 4


@pytest.fixture(autouse=True)
def reduce_capacity(monkeypatch):
    capacity = open_requests.Capacity(RESIDENT_COUNT, 2**20)
    monkeypatch.setattr(open_requests, "RESIDENT_CAPACITY", capacity)
    monkeypatch.setattr(open_requests, "RESERVED_REQUESTS", 1)


def create_backlog(count=100, total="1000", quota=None):
    log = CoordinatorLog(total=total)
    log.create_analyst("ana", quota)
    log.create_analyst("ben")
    release_ids = [
        log.admit_names([f"s{index}"], "ana", idempotency_key=str(index)).release_id
        for index in range(count)
    ]
    log.restart_replica()
    assert list(log.requests) == release_ids[:RESIDENT_COUNT]
    return log, release_ids


def drain_backlog(log):
    """Return the release ids in order of publication."""
    release_ids = []
    while log.finish_sweeps() or log.requests:
        assert len(log.requests) <= RESIDENT_COUNT + 1
        release_ids.append(next(key for key, request in log.requests.items() if request.attempt))
        log.publish_release(release_ids[-1])
        log.restart_replica()
    assert not log.machine.admission.queue.count_requests()
    assert not log.machine.state.first_spilled_sequence
    return release_ids


def list_refusal_codes(log, release_ids):
    releases = map(log.machine.get_visible_release, release_ids)
    return {select_refusal(release, "ana", False).code for release in releases}


def test_backlog_is_outside_the_checkpoint_and_starts_in_order():
    log, release_ids = create_backlog()
    assert len(log.application.serialize()) < len(create_backlog(5)[0].application.serialize()) + 50
    assert all(isinstance(log.machine.get_release(item), Request) for item in release_ids)
    assert log.machine.admission.queue.list_release_ids("ana") == release_ids
    assert drain_backlog(log) == release_ids


@pytest.mark.parametrize(
    ("limit", "code"), [({"total": "30"}, "budget_exceeded"), ({"quota": "30"}, "quota_exceeded")]
)
def test_exactly_the_requests_that_fit_succeed(limit, code):
    log, release_ids = create_backlog(**limit)
    assert drain_backlog(log) == release_ids[:30]
    assert list_refusal_codes(log, release_ids[30:]) == {code}


def test_request_that_never_fits_is_refused_at_once():
    log, _ = create_backlog(10, quota="30")
    assert log.admit_names(list(map(str, range(31))), "ana").refusal.code == "quota_exceeded"


def test_analyst_without_a_backlog_passes_the_spilled_requests():
    log, _ = create_backlog()
    first_id, second_id = (log.admit_names([name], "ben").release_id for name in "ab")
    assert log.requests[first_id].attempt
    assert second_id not in log.requests


def test_repeats_cancellations_and_keys_apply_to_spilled_requests():
    log, release_ids = create_backlog(10)
    assert log.admit_names(["s8"], "ben").release_id == release_ids[8]
    assert log.admit_names(["x"], "ana", idempotency_key="9").refusal.code == "idempotency_conflict"
    for release_id in release_ids[8:]:
        assert log.submit_command(commands.CancelRelease("ana", release_id)).refusal is None
        log.restart_replica()
    assert list_refusal_codes(log, release_ids[9:]) == {"cancelled"}
    assert log.machine.get_release(release_ids[8]).analyst == "ben"
    new_id = log.admit_names(["x"], "ana", idempotency_key="9").release_id
    assert drain_backlog(log) == [*release_ids[:9], new_id]


def test_revocation_cancels_spilled_requests():
    log, release_ids = create_backlog()
    log.submit_command(commands.SetToken("ana", None))
    log.finish_sweeps()
    assert list_refusal_codes(log, release_ids) == {"cancelled"}


def test_drop_refuses_spilled_requests():
    log, release_ids = create_backlog()
    log.change_roster(SITES[:2])
    log.finish_roster_change()
    assert list_refusal_codes(log, release_ids) == {"roster_changed"}
    assert drain_backlog(log) == []


def test_spilled_requests_keep_their_roster_pinned():
    log, release_ids = create_backlog(10)
    versions = log.machine.get_oldest_roster_versions()
    log.change_roster([*SITES, SPARE_SITE])
    log.finish_sweeps()
    for release_id in release_ids[:RESIDENT_COUNT]:
        log.publish_release(release_id)
    log.restart_replica()
    assert log.machine.get_oldest_roster_versions() == versions
    drain_backlog(log)
    assert all(isinstance(log.machine.get_release(item), Saved) for item in release_ids)
    assert log.machine.get_oldest_roster_versions() != versions


def test_epoch_aborts_spilled_requests():
    log, release_ids = create_backlog()
    log.apply_entry(commands.StartEpoch(LogPosition(0, b"", 10**6, b"lost")))
    log.confirm_epoch()
    log.finish_roster_change()  # It also logs the aborts.
    assert list_refusal_codes(log, release_ids) == {"unavailable"}
