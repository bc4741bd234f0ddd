"""A reply that only counts towards a round costs no flush, and delays no call."""

import pytest

from stickystats.protocol.messages import Failure, Votes
from tests.simulation.direct import SITE_NAMES, HonestCoordinator
from tests.simulation.fixtures import PROBE_QUERIES


@pytest.fixture
def coordinator():
    """A coordinator whose first prepare no site has answered."""
    coordinator = HonestCoordinator()
    coordinator.admit_request(PROBE_QUERIES[0])
    return coordinator


def answer_prepare(coordinator, site_name, answer, elapsed_ms=0):
    """Return the sites that get a message from the next flush."""
    [attempt] = coordinator.application.driver.queue.active
    coordinator.application.tick(coordinator.now_ms + elapsed_ms)
    coordinator.answer_call(site_name, attempt, answer)
    return [peer.group for peer, _ in coordinator.flush(elapsed_ms)]


def test_only_the_last_answer_of_a_round_flushes_the_driver(coordinator, monkeypatch):
    driver, flush_counts = coordinator.application.driver, []
    flush_driver, flushes = driver.flush, []
    monkeypatch.setattr(driver, "flush", lambda: flushes.append(None) or flush_driver())
    for name in (SITE_NAMES[0], *SITE_NAMES):
        called_sites = answer_prepare(coordinator, name, Votes({}))
        flush_counts.append(len(flushes))
    assert flush_counts[:-1] == [0, 0, 0]
    assert sorted(called_sites) == SITE_NAMES


def test_failure_is_resent_at_once(coordinator):
    assert answer_prepare(coordinator, SITE_NAMES[0], Failure()) == SITE_NAMES[:1]


def test_answers_shorten_the_deadline_of_the_last_site(coordinator):
    application = coordinator.application
    initial_deadline_ms = application.get_deadline_ms()
    for name in SITE_NAMES[:-1]:
        assert answer_prepare(coordinator, name, Votes({})) == []
    deadline_ms = application.get_deadline_ms()
    assert coordinator.now_ms < deadline_ms < initial_deadline_ms
    elapsed_ms = deadline_ms - coordinator.now_ms
    assert answer_prepare(coordinator, SITE_NAMES[0], Votes({}), elapsed_ms) == SITE_NAMES[-1:]


def test_submission_beside_an_answer_is_proposed_at_once(coordinator):
    [attempt] = coordinator.application.driver.queue.active
    coordinator.answer_call(SITE_NAMES[0], attempt, Votes({}))
    assert coordinator.admit_request(PROBE_QUERIES[1]).release_id
