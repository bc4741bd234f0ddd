"""Requests that share a pending release each get their own answer if a drop makes them differ."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from stickystats.coordinator.api.endpoints.releases import ReleaseHandlers
from stickystats.coordinator.api.messages import ApiRequest
from stickystats.coordinator.api.responses import Problem
from stickystats.coordinator.state.admission import STALE_SCHEMA
from stickystats.coordinator.state.model import MAX_SOURCES, Refused
from tests.coordinator.test_supersession import FEMALE, NEW_SITES, NOT_MALE, create_extended_log
from tests.support.coordinator_log import DATASET, SITES, build_admit_command

REWORDED = NOT_MALE | {"where": "NOT sex = 'male'"}


@pytest.fixture
def log():
    log = create_extended_log()
    for name in ("ada", "bob"):
        log.create_analyst(name)
    return log


def admit_pooled_count(log, statistic, analyst, key="key", **fields):
    return log.admit_count(statistic, analyst, key, output="pooled", **fields).release_id


def replace_site(log, has_earlier_drop=False):
    if has_earlier_drop:  # It supersedes the release without splitting it.
        log.change_roster(SITES[1:])
        log.finish_roster_change()
    log.change_roster(NEW_SITES)
    log.restart_replica()
    log.finish_roster_change()


@pytest.mark.parametrize("has_earlier_drop", [False, True])
def test_each_analyst_gets_and_pays_for_its_own_release(log, has_earlier_drop):
    statistics = {"ada": NOT_MALE, "bob": FEMALE}
    [old_id] = {admit_pooled_count(log, item, name) for name, item in statistics.items()}
    replace_site(log, has_earlier_drop)
    for name, statistic in statistics.items():
        request = log.get_final_release(old_id, name)
        assert request.attempt and [item.analyst for item in request.requesters] == [name]
        assert (b"unknown" in request.definitions[0]) == (name == "ada")
        for key in ("key", None):
            assert admit_pooled_count(log, statistic, name, key) == request.release_id


@pytest.mark.parametrize("has_earlier_drop", [False, True])
def test_refusal_releases_only_the_keys_of_its_own_request(log, has_earlier_drop):
    old_id = admit_pooled_count(log, NOT_MALE, "ada")
    admit_pooled_count(log, FEMALE, "bob")
    replace_site(log, has_earlier_drop)
    kept_id, refused_id = (log.get_final_release(old_id, it).release_id for it in ("ada", "bob"))
    log.refuse_release(refused_id)
    log.rotate_snapshot("site-a", "s1")
    assert admit_pooled_count(log, NOT_MALE, "ada") == kept_id
    request = log.requests[admit_pooled_count(log, FEMALE, "bob")]
    assert request.network_snapshot_id == log.dataset.network_snapshot_id


def test_analyst_with_two_requests_finds_each_by_its_body(log):
    old_id = admit_pooled_count(log, NOT_MALE, "ada", "first")
    admit_pooled_count(log, FEMALE, "ada", "second")
    replace_site(log)
    with pytest.raises(Refused) as error:
        log.get_final_release(old_id, "ada")
    assert error.value.refusal.code == "release_split"
    assert list(log.requests) == [
        admit_pooled_count(log, NOT_MALE, "ada", "first"),
        admit_pooled_count(log, FEMALE, "ada", "second"),
    ]


def admit_max_spellings(log):
    old_id = admit_pooled_count(log, NOT_MALE, "ada")
    for count in range(MAX_SOURCES):
        spelling = NOT_MALE | {"where": NOT_MALE["where"] + " " * count}
        admit_pooled_count(log, spelling, "administrator", None)
    return old_id


def test_waiting_post_of_an_unstored_spelling_is_told_to_send_it_again(log):
    old_id = admit_max_spellings(log)
    admit_pooled_count(log, REWORDED, "bob")
    replace_site(log)
    handlers = AsyncMock(_backend=Mock(machine=log.machine, loop=Mock(time=lambda: 0)))
    handlers._admit_first_time.return_value = old_id
    handlers._wait_for_response.return_value = log.machine.get_release(old_id)
    request = ApiRequest("", None, {}, {}, None, b"")
    with pytest.raises(Problem) as error:
        asyncio.run(ReleaseHandlers.create_release(handlers, request))
    assert error.value.code == "release_split"


def test_too_many_spellings_affect_only_their_sender(log):
    old_id = admit_max_spellings(log)
    admit_pooled_count(log, REWORDED, "bob")
    replace_site(log)
    release_id = log.get_final_release(old_id, "ada").release_id
    assert log.get_final_release(old_id, "another reader").release_id == release_id
    with pytest.raises(Refused, match="send the request again, with its Idempotency-Key"):
        log.get_final_release(old_id, "bob")
    assert admit_pooled_count(log, REWORDED, "bob") == release_id


@pytest.mark.parametrize("is_published", [False, True])
def test_reworded_repeat_follows_the_redirect(log, is_published):
    snapshot = log.dataset.network_snapshot_id.hex()
    old_id = admit_pooled_count(log, NOT_MALE, "ada")
    replace_site(log)
    expected_id = log.get_final_release(old_id).release_id
    if is_published:
        log.publish_release(expected_id)
    log.rotate_snapshot("site-a", "s1")
    assert admit_pooled_count(log, REWORDED, "ada") == expected_id
    assert admit_pooled_count(log, REWORDED, "bob", None, snapshot=snapshot) == expected_id
    with pytest.raises(Refused, match="was used with another request"):
        admit_pooled_count(log, FEMALE, "ada")


@pytest.mark.parametrize("key", ["key", None])
def test_reworded_repeat_that_the_redirect_overtakes_is_built_again(log, key):
    fields = {} if key else {"snapshot": log.dataset.network_snapshot_id.hex()}
    old_id = admit_pooled_count(log, NOT_MALE, "ada")
    log.change_roster(NEW_SITES)
    log.finish_sweeps()
    body = {"dataset": DATASET, "output": "pooled", "statistics": [{"kind": "count"} | REWORDED]}
    command = build_admit_command(log, body | fields, "ada", key)
    log.finish_roster_change()
    assert log.submit_command(command).refusal.code == STALE_SCHEMA
    expected_id = log.get_final_release(old_id).release_id
    assert admit_pooled_count(log, REWORDED, "ada", key, **fields) == expected_id


def test_pinned_request_that_differs_from_the_successor_is_refused_for_good(log):
    snapshot = log.dataset.network_snapshot_id.hex()
    admit_pooled_count(log, NOT_MALE, "ada")
    replace_site(log)
    outcome = log.admit_count(FEMALE, "bob", output="pooled", snapshot=snapshot)
    assert outcome.refusal.code == "snapshot_retired"


@pytest.mark.parametrize("statistic", [REWORDED, FEMALE])
def test_key_of_an_unstored_spelling_keeps_its_snapshot(log, statistic):
    old_id = admit_max_spellings(log)
    admit_pooled_count(log, statistic, "bob")
    replace_site(log)
    log.rotate_snapshot("site-a", "s1")
    request = log.requests[admit_pooled_count(log, statistic, "bob")]
    shared = log.get_final_release(old_id, "ada")
    assert request.network_snapshot_id == shared.network_snapshot_id
    assert (request is shared) == (statistic is REWORDED)


def test_refusal_releases_the_key_of_an_unstored_spelling(log):
    old_id = admit_max_spellings(log)
    admit_pooled_count(log, REWORDED, "bob")
    replace_site(log)
    log.refuse_release(log.get_final_release(old_id, "ada").release_id)
    log.rotate_snapshot("site-a", "s1")
    request = log.requests[admit_pooled_count(log, REWORDED, "bob")]
    assert request.network_snapshot_id == log.dataset.network_snapshot_id


@pytest.mark.parametrize("is_admitted", [False, True])
def test_own_refusal_releases_the_key_of_an_unstored_spelling(log, is_admitted):
    admit_max_spellings(log)
    admit_pooled_count(log, FEMALE, "bob")
    replace_site(log)
    if is_admitted:
        log.refuse_release(admit_pooled_count(log, FEMALE, "bob"))
    else:
        log.update_policy("site-a", blocked_analysts=("bob",))
        assert not admit_pooled_count(log, FEMALE, "bob")
        log.update_policy("site-a", blocked_analysts=())
    log.rotate_snapshot("site-a", "s1")
    request = log.requests[admit_pooled_count(log, FEMALE, "bob")]
    assert request.network_snapshot_id == log.dataset.network_snapshot_id


def test_refusal_of_another_request_keeps_the_key_of_an_unstored_spelling(log):
    old_id = admit_max_spellings(log)
    admit_pooled_count(log, FEMALE, "bob")
    replace_site(log)
    log.publish_release(expected_id := admit_pooled_count(log, FEMALE, "bob"))
    log.refuse_release(log.get_final_release(old_id, "ada").release_id)
    log.rotate_snapshot("site-a", "s1")
    assert admit_pooled_count(log, FEMALE, "bob") == expected_id
