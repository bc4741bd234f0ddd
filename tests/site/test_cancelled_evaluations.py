"""An attempt that is aborted while the site evaluates it is in the audit trail."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from stickystats.coordinator.commit.scheduling import scheduler
from stickystats.coordinator.state.commands import CancelRelease
from stickystats.protocol import messages
from stickystats.query.statistics.codec import decode_statistic
from stickystats.query.statistics.description import describe_statistic
from stickystats.site.commit import limits
from stickystats.steward.audit_report import describe_record, merge_events
from tests.simulation.attempt_calls import Abort, join_calls
from tests.simulation.direct import COORDINATOR_PEER, HonestCoordinator, HonestSite, create_prepare
from tests.simulation.fixtures import ADMINISTRATOR, DATASET, PROBE_QUERIES

DEFINITION = PROBE_QUERIES[0].definition


def list_request_records(site):
    records = map(describe_record, merge_events(site.application.machine.audit.scan()))
    return [record for record in records if record["release"]]


@pytest.mark.parametrize("is_job_finished", [False, True])
def test_abort_before_the_vote_leaves_one_record(is_job_finished):
    site, jobs = HonestSite("site-a"), []
    responder, prepare = site.application._responder, create_prepare(1, PROBE_QUERIES[:1])
    start_job, responder._start_job = responder._start_job, jobs.append
    assert site.send_calls(prepare) == [] and len(jobs) == 1
    for _ in range(2):
        assert len(site.send_calls(Abort(DATASET, 1))) == 1
    if is_job_finished:
        start_job(*jobs)
        [reply] = site.take_replies()
        assert reply.answer.refusals[1].code == messages.ABORTED
    [record] = list_request_records(site)
    assert (record["kind"], record["analyst"], record["cost"]) == ("abort", "ana", "0")
    assert record["release"] == prepare.release_id.hex() and len(record["statistics"]) == 1
    assert site.get_account() == ("0", "0")


@pytest.mark.parametrize("has_new_coordinator", [False, True])
def test_cancellation_leaves_a_record_after_the_evaluating_leader_fails(has_new_coordinator):
    coordinator, jobs = HonestCoordinator(), []
    site = coordinator.sites["site-a"]
    site.application._responder._start_job = jobs.append
    release_id = coordinator.admit_request(PROBE_QUERIES[0]).release_id
    coordinator.exchange_messages(2000)
    assert len(jobs) == 1
    assert coordinator.submit(CancelRelease(ADMINISTRATOR, release_id)).refusal is None
    if has_new_coordinator:
        coordinator.restart()
    site.restart()
    site.application.set_connected(COORDINATOR_PEER, True)
    for _ in range(3):
        coordinator.exchange_messages(2000)
    assert not coordinator.application.machine.state.requests
    for member in coordinator.sites.values():
        [record] = list_request_records(member)
        assert (record["kind"], record["analyst"]) == ("abort", ADMINISTRATOR)
        assert (record["release"], record["snapshot"]) == (release_id.hex(), "s0")
        assert record["statistics"] == [describe_statistic(decode_statistic(DEFINITION))]
        assert member.get_account() == ("0", "0")


@pytest.mark.parametrize("has_new_coordinator", [False, True])
def test_large_aborts_start_one_at_a_time_and_all_finish(has_new_coordinator, monkeypatch):
    monkeypatch.setattr(scheduler, "MAX_LIGHT_DEFINITION_BYTES", 0)
    monkeypatch.setattr(scheduler, "MAX_ACTIVE_HEAVY_DEFINITION_BYTES", 1)
    coordinator = HonestCoordinator()
    coordinator.sites["site-a"].application._responder._start_job = lambda _: None
    release_ids = [coordinator.admit_request(query).release_id for query in PROBE_QUERIES[:2]]
    coordinator.exchange_messages(2000)
    for release_id in release_ids:
        assert coordinator.submit(CancelRelease(ADMINISTRATOR, release_id)).refusal is None
    if has_new_coordinator:
        coordinator.restart()
    with monkeypatch.context() as patch:
        patch.setattr(coordinator.sites["site-b"].application._responder, "_start_call", Mock())
        coordinator.exchange_messages(2000)
    assert len(coordinator.application.driver.queue.active) == 1
    for _ in range(3):
        coordinator.exchange_messages(2000)
    assert not coordinator.application.machine.state.requests
    assert len(list_request_records(coordinator.sites["site-a"])) == 2


def test_site_bounds_the_bytes_of_aborts_separately_from_prepares():
    dataset = HonestSite("site-a").dataset
    prepare = join_calls(create_prepare(1, [bytes(2**22)]))
    abort = messages.Abort(DATASET, (1,), requests=prepare.requests)
    prepare_load, abort_load = (limits.measure_call(dataset, call) for call in (prepare, abort))
    call_count = limits.MAX_BYTES_IN_PROGRESS // prepare_load.size_bytes
    assert limits.is_overloaded(dataset, abort, abort_load, [abort_load] * call_count)
    assert not limits.is_overloaded(dataset, abort, abort_load, [prepare_load] * call_count)


def test_request_that_was_never_sent_leaves_no_record():
    coordinator = HonestCoordinator()
    for _ in range(5):
        coordinator.exchange_messages(2000, silent_site="site-a")
    release_id = coordinator.admit_request(PROBE_QUERIES[0]).release_id
    assert coordinator.submit(CancelRelease(ADMINISTRATOR, release_id)).refusal is None
    for _ in range(3):
        coordinator.exchange_messages(2000)
    assert not coordinator.application.machine.state.requests
    assert not any(map(list_request_records, coordinator.sites.values()))


@pytest.mark.parametrize(
    "call", [create_prepare(2, PROBE_QUERIES[1:2], floor=2), messages.Abort(DATASET, (2,), floor=2)]
)
def test_floor_that_passes_an_evaluated_attempt_leaves_a_record(call):
    """A coordinator that was rolled back has lost the attempt, and sends no abort."""
    site, prepare = HonestSite("site-a"), create_prepare(1, PROBE_QUERIES[:1])
    responder = site.application._responder
    start_job, responder._start_job = responder._start_job, lambda _: None
    assert site.send_calls(prepare) == []
    responder._start_job = start_job
    assert len(site.send_calls(call)) == 1 and site.dataset.floor == 2
    record = list_request_records(site)[0]
    assert (record["kind"], record["release"]) == ("abort", prepare.release_id.hex())


def test_invalid_request_in_an_abort_is_recorded_and_readable():
    site, prepare = HonestSite("site-a"), create_prepare(1, [b"{"])
    requests = join_calls(replace(prepare, network_snapshot=b"invalid")).requests
    assert len(site.send_calls(messages.Abort(DATASET, (1,), requests=requests))) == 1
    [record] = list_request_records(site)
    assert (record["snapshot"], record["statistics"]) == ("", ["an invalid definition"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no entry precedes an evaluation")
def test_evaluation_leaves_a_record_if_its_leader_fails_and_no_abort_has_the_request():
    site = HonestSite("site-a")
    site.application._responder._start_job = lambda _: None
    site.send_calls(create_prepare(1, PROBE_QUERIES[:1]))
    site.restart()
    site.send_calls(Abort(DATASET, 1))
    assert list_request_records(site)
