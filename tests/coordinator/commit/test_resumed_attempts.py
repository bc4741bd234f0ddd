"""A new leader repeats no prepare whose votes are logged."""

import pytest

from stickystats.coordinator.state.archive import Saved
from stickystats.coordinator.state.commands import RecordColdStart
from stickystats.protocol import messages
from tests.simulation.direct import COORDINATOR_PEER, SITE_NAMES, HonestCoordinator
from tests.simulation.fixtures import PROBE_QUERIES

LAST_SITE = SITE_NAMES[-1]


def start_attempt(coordinator, is_decided):
    """Return the release id. `LAST_SITE` lacks the commit or, unless `is_decided`, the prepare."""
    release_id = coordinator.admit_request(PROBE_QUERIES[0]).release_id
    coordinator.exchange_messages(500, LAST_SITE)
    if is_decided:
        site = coordinator.sites[LAST_SITE]
        for _, payload in coordinator.flush(1000):
            site.application.receive(COORDINATOR_PEER, payload)
        for _, payload in site.flush():
            coordinator.application.receive(site.peer, payload)
        coordinator.exchange_messages(0, LAST_SITE)
    assert coordinator.application.machine.get_release(release_id).is_decided == is_decided
    return release_id


def list_calls_of_new_leader(coordinator, monkeypatch):
    """Return the type of each round, once every site has answered."""
    coordinator.term += 1
    coordinator.application.set_leadership(True)
    caller, body_types = coordinator.application.driver.caller, []
    start_round = caller.start_round

    def record_round(body, *arguments):
        body_types.append(type(body))
        return start_round(body, *arguments)

    monkeypatch.setattr(caller, "start_round", record_round)
    for _ in range(5):
        coordinator.exchange_messages(500)
    return body_types


@pytest.mark.parametrize("is_decided", [False, True])
def test_new_leader_prepares_only_an_undecided_attempt(is_decided, monkeypatch):
    coordinator = HonestCoordinator()
    release_id = start_attempt(coordinator, is_decided)
    expected = [messages.Commit] if is_decided else [messages.Prepare, messages.Commit]
    assert list_calls_of_new_leader(coordinator, monkeypatch) == expected
    assert isinstance(coordinator.application.machine.get_release(release_id), Saved)
    [(charged, reserved)] = {site.get_account() for site in coordinator.sites.values()}
    assert charged != "0" and reserved == "0"


def test_decided_attempt_is_only_committed_after_a_cold_start(monkeypatch):
    coordinator = HonestCoordinator()
    release_id = start_attempt(coordinator, is_decided=True)
    coordinator.application.set_leadership(False)
    coordinator.propose(messages.encode(RecordColdStart(bytes(24))))
    coordinator.flush()
    assert list_calls_of_new_leader(coordinator, monkeypatch) == [messages.Commit]
    assert isinstance(coordinator.application.machine.get_release(release_id), Saved)
