"""A site forgets the closed attempts above an open one, and keeps refusing them."""

import pytest

from stickystats.coordinator.state.model import CoordinatorState, Request
from stickystats.coordinator.state.numbering import create_sparse_floor
from stickystats.protocol.messages import Acknowledgement, SparseFloor
from stickystats.site.commit import limits
from stickystats.site.commit.responder import CLOSED_REFUSAL
from tests.simulation.attempt_calls import Abort, Commit, Committed
from tests.simulation.direct import HonestSite, create_prepare
from tests.simulation.fixtures import DATASET, PROBE_QUERIES
from tests.simulation.test_cheating_coordinator import commit_attempt, get_refusal

FIRST, SECOND = PROBE_QUERIES[:2]


@pytest.fixture
def site(monkeypatch):
    monkeypatch.setattr(limits, "SPARSE_FLOOR_THRESHOLD", 0)
    monkeypatch.setattr(limits, "MAX_ATTEMPTS_PER_DATASET", 5)
    return HonestSite("site-a")


def send_sparse_floor(site, number, *open_numbers):
    floor = SparseFloor(number, open_numbers)
    site.receive(Acknowledgement(None, 0, {}, 0, None, sparse_floor=floor))
    site.flush()


def test_queued_attempt_runs_after_more_overtake_it_than_a_site_can_remember(site):
    for number in range(2, 30):
        commit_attempt(site, create_prepare(number, [FIRST], floor=1))
        send_sparse_floor(site, number + 1, 1)
    site.restart()
    assert (site.dataset.attempts, site.dataset.get_last_attempt()) == ({}, 29)
    commit_attempt(site, create_prepare(1, [SECOND], floor=1))
    assert site.get_account() == ("0.2", "0")


def test_forgotten_attempt_cannot_be_opened_again(site):
    assert get_refusal(site, create_prepare(2, [FIRST])) is None
    site.send_calls(Abort(DATASET, 2), Abort(DATASET, 3))
    send_sparse_floor(site, 3, 1)
    send_sparse_floor(site, 4, 1, 2)
    assert site.dataset.attempts == {}
    assert get_refusal(site, create_prepare(2, [FIRST])) == CLOSED_REFUSAL
    assert site.get_account() == ("0", "0")


def test_attempt_with_a_reservation_is_kept(site):
    commit_attempt(site, create_prepare(2, [FIRST]))
    assert get_refusal(site, create_prepare(3, [SECOND])) is None
    send_sparse_floor(site, 4, 1)
    assert list(site.dataset.attempts) == [3]
    assert isinstance(site.send_calls(Commit(DATASET, 3))[0], Committed)


def test_sparse_floor_lists_the_open_attempts():
    request = Request(b"", DATASET, b"", (), {}, [], attempt=7)
    state = CoordinatorState(requests={b"": request}, last_attempt=9)
    assert create_sparse_floor(state) == SparseFloor(10, (7,))
