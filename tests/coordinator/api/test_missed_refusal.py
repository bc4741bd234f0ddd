"""A keyed POST whose replica has yet to apply entries, or applies several before it runs."""

import asyncio
import json
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from stickystats.consensus.storage.disk import DiskLevel
from stickystats.coordinator.api.authentication import Caller
from stickystats.coordinator.api.endpoints import releases
from stickystats.coordinator.api.messages import ApiRequest, ParsedBody
from stickystats.coordinator.api.parsing import BodyParser
from stickystats.coordinator.api.responses import Problem
from stickystats.coordinator.state.commands import SetToken
from stickystats.coordinator.state.model import Refused
from tests.simulation.fixtures import ADMINISTRATOR, DATASET
from tests.support.coordinator_log import SITES, CoordinatorLog

STATISTIC = {"kind": "count", "rho": "1"}


@pytest.fixture
def log(monkeypatch):
    monkeypatch.setattr(releases, "_is_small", lambda stored: True)
    log = CoordinatorLog()
    log.create_analyst("ada")
    return log


def post_with_missed_refusal(log, statistic, continue_release):
    """`continue_release` runs after the second admission, and returns whether the release ended."""

    async def wait_for_release_change(release_id, deadline_s, analyst):
        if not log.requests[release_id].is_decided:
            log.refuse_release(release_id)
            await asyncio.to_thread(log.admit_count, statistic, ADMINISTRATOR)
        return continue_release(release_id)

    return post_with_key(log, statistic, wait_for_release_change)


def post_with_key(log, statistic, wait_for_release_change, take_barrier=None, check_token=None):
    async def submit_command(command, call):
        return log.submit_command(command)

    backend = Mock(
        machine=log.machine,
        submit_command=submit_command,
        apply_command=submit_command,
        wait_for_release_change=wait_for_release_change,
        **{"loop.time.return_value": 0.0, "host.group.disk_level": DiskLevel.OK},
    )
    authenticator = AsyncMock(**{"identify_caller.return_value": Caller("ada", False, b"ada")})
    authenticator.check_local_token, authenticator.confirm_token.side_effect = (
        Mock(side_effect=check_token),
        take_barrier,
    )
    queues = SimpleNamespace(run_job=AsyncMock(side_effect=lambda _, size, job, **options: job()))
    waiting_sites = Mock(fetch_sites=AsyncMock(return_value=[]), get_reasons=lambda *_: {})
    parser = BodyParser(backend, queues)
    handlers = releases.ReleaseHandlers(
        backend, authenticator, waiting_sites, parser, queues, {}.get
    )
    body = json.dumps({"dataset": DATASET, "statistics": [statistic]}).encode()
    return asyncio.run(handlers.create_release(ApiRequest("", b"ada", {}, {}, "key", body)))


@pytest.mark.parametrize("statistic", [STATISTIC, {"kind": "count", "margin": 10}])
def test_key_of_a_post_that_gets_the_document_stays_bound(log, statistic):
    def publish_release(release_id):
        log.publish_release(release_id)
        return True

    response = post_with_missed_refusal(log, statistic, publish_release)
    assert response.status == 200
    log.rotate_snapshot("site-a", "s1")
    assert log.admit_count(statistic, "ada", "key").release_id == response.release_id
    assert log.admit_count({"rho": "2"}, "ada", "key").refusal.code == "idempotency_conflict"


def test_post_that_would_end_with_202_gets_its_refusal(log):
    with pytest.raises(Problem) as error:
        post_with_missed_refusal(log, STATISTIC, lambda release_id: False)
    assert error.value.code == "data_drift"
    (request,) = log.requests.values()
    assert [requester.analyst for requester in request.requesters] == [ADMINISTRATOR]
    assert log.admit_count({"kind": "count", "rho": "2"}, "ada", "key").refusal is None


def test_post_that_ends_with_a_drop_gets_the_charged_refusal(log):
    def drop_site(release_id):
        log.decide_release(release_id)
        log.change_roster(SITES[:-1])
        return True

    with pytest.raises(Problem) as error:
        post_with_missed_refusal(log, STATISTIC, drop_site)
    assert error.value.code == "roster_changed" and error.value.request_body
    log.rotate_snapshot("site-a", "s1")
    assert log.admit_count(STATISTIC, "ada", "key").release_id == error.value.release_id


@pytest.mark.parametrize("is_expanded", [False, True])
def test_new_key_is_bound_to_the_snapshot_that_the_log_has(log, monkeypatch, is_expanded):
    def apply_rotation(*_):
        log.rotate_snapshot("site-a", "s1")

    def submit_after_rotation(command):
        apply_rotation()
        return CoordinatorLog.submit_command(log, command)

    log.publish_release(old_id := log.admit_count(STATISTIC).release_id)
    monkeypatch.setattr(ParsedBody, "is_expanded", lambda *_: is_expanded)
    monkeypatch.setattr(log, "submit_command", submit_after_rotation)
    response = post_with_key(log, STATISTIC, AsyncMock(return_value=False), apply_rotation)
    assert response.status == 202 and json.loads(response.body)["id"] != old_id.hex()


def test_post_whose_token_ends_gets_no_document_and_keeps_its_key_and_axes(log):
    statistic = {"kind": "histogram", "by": [{"column": "sex"}], "rho": "1"}

    async def wait_for_release_change(release_id, deadline_s, analyst):
        await asyncio.to_thread(log.admit_count, statistic, ADMINISTRATOR)
        log.submit_command(SetToken("ada", None))
        log.finish_sweeps()
        log.refuse_release(release_id)
        log.finish_sweeps()
        log.publish_release(release_id)
        return True

    error = Refused("unauthenticated", "")
    response = post_with_key(log, statistic, wait_for_release_change, check_token=error)
    assert (response.status, response.release_id) == (202, b"")
    assert response.headers["Axis-Indexes"] == "[[0]]"
    log.rotate_snapshot("site-a", "s1")
    release_id = log.admit_count(statistic, "ada", "key").release_id
    assert release_id.hex() == json.loads(response.body)["id"]
