"""The analyst who pays for a shared draw is the one whom a repair charges for it."""

import pytest

from stickystats.coordinator.commit.driver import MAX_SHARED_DRAW_RETRIES, RETRY_DELAY_MS
from stickystats.coordinator.state import commands
from stickystats.protocol.messages import Refusal, Votes
from tests.coordinator.test_first_payers import get_quota_charges
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import PROBE_QUERIES, create_admit_command
from tests.support.rollbacks import RestorableCoordinator

SHARED, OTHER, LATER = PROBE_QUERIES[:3]


@pytest.fixture
def coordinator():
    coordinator = RestorableCoordinator()
    for name in ("ada", "bob"):
        coordinator.apply_command(commands.CreateAnalyst(name, name.encode()))
    return coordinator


def start_release(coordinator, analyst, *queries):
    release_id = coordinator.submit(create_admit_command(analyst, queries)).release_id
    coordinator.exchange_messages(500)
    return release_id


def commit_without_publication(coordinator, analyst, *queries):
    """Return a function that ends the release's assembly."""
    application, calls = coordinator.application, []
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(application, "finish_assembly", lambda *arguments: calls.append(arguments))
        start_release(coordinator, analyst, *queries)
    [arguments] = calls
    return lambda: application.finish_assembly(*arguments)


def test_repair_keeps_the_payer_of_a_draw_whose_first_assembly_was_slow(coordinator):
    with coordinator.roll_back_on_exit():
        finish_assembly = commit_without_publication(coordinator, "ada", SHARED, OTHER)
        release_id = start_release(coordinator, "bob", SHARED)
        finish_assembly()
        coordinator.settle_messages()
        assert coordinator.read_document(release_id)
        expected_charges = get_quota_charges(coordinator)
    assert coordinator.recover_history() == []
    assert get_quota_charges(coordinator) == expected_charges


def test_waiting_release_resumes_when_the_other_is_published(coordinator):
    finish_assembly = commit_without_publication(coordinator, "ada", SHARED, OTHER)
    release_id = start_release(coordinator, "bob", SHARED)
    finish_assembly()
    coordinator.exchange_messages(1)
    assert coordinator.read_document(release_id)


def test_new_leader_first_publishes_the_release_whose_votes_are_logged(coordinator, monkeypatch):
    commit_without_publication(coordinator, "ada", SHARED, OTHER)
    coordinator.restart()
    with monkeypatch.context() as patch:
        patch.setattr(coordinator.application, "finish_assembly", lambda *arguments: None)
        coordinator.settle_messages()
    release_id = start_release(coordinator, "bob", SHARED)
    request = coordinator.machine.state.requests[release_id]
    assert coordinator.sites["site-a"].dataset.attempts[request.attempt].state == "prepared"


@pytest.mark.parametrize(
    ("analyst", "query", "is_charged"),
    [("ada", SHARED, False), ("bob", LATER, False), ("bob", SHARED, True)],
)
def test_release_does_not_wait_if_no_payer_can_change(coordinator, analyst, query, is_charged):
    if is_charged:
        coordinator.request_release(SHARED)
    commit_without_publication(coordinator, "ada", SHARED, OTHER)
    assert coordinator.read_document(start_release(coordinator, analyst, query, LATER))


def test_stalled_release_delays_another_for_a_bounded_number_of_rounds(coordinator):
    commit_without_publication(coordinator, "ada", SHARED, OTHER)
    release_id = start_release(coordinator, "bob", SHARED)
    for _ in range(MAX_SHARED_DRAW_RETRIES):
        assert not coordinator.read_document(release_id)
        coordinator.exchange_messages(RETRY_DELAY_MS)
    assert coordinator.read_document(release_id)


def test_release_does_not_wait_for_an_attempt_that_only_passed_screening(coordinator, monkeypatch):
    coordinator.submit(create_admit_command("ada", [LATER]))
    number, driver = coordinator.machine.state.last_attempt, coordinator.application.driver
    coordinator.answer_call(SITE_NAMES[0], number, Votes({number: Refusal("data_drift", "")}))
    coordinator.settle_messages()
    receive_answer, slow_number = driver.receive_answer, number + 1

    def omit_slow_vote(link, call_id, answer):
        call_round = driver.caller.rounds.get(call_id)
        if call_round and (link.name, *call_round.body.attempts) != (SITE_NAMES[2], slow_number):
            receive_answer(link, call_id, answer)

    monkeypatch.setattr(driver, "receive_answer", omit_slow_vote)
    slow_release_id = start_release(coordinator, "ada", SHARED, OTHER)
    assert coordinator.read_document(start_release(coordinator, "bob", SHARED))
    assert not coordinator.read_document(slow_release_id)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a publication reads no audit trail")
def test_releases_that_were_pending_at_the_backup_keep_their_payers(coordinator):
    for analyst, queries in (("ada", [SHARED, OTHER]), ("bob", [SHARED])):
        coordinator.submit(create_admit_command(analyst, queries))
        coordinator.exchange_messages(500, SITE_NAMES[2])
    with coordinator.roll_back_on_exit():
        number = min(request.attempt for request in coordinator.machine.state.requests.values())
        coordinator.answer_call(SITE_NAMES[2], number, Votes({}, postponed=(number,)))
        coordinator.settle_messages()
        expected_charges = get_quota_charges(coordinator)
    coordinator.recover_history()
    assert get_quota_charges(coordinator) == expected_charges
