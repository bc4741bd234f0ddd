import math
from collections import Counter
from types import SimpleNamespace

import pytest

from stickystats.coordinator.api import overload
from stickystats.coordinator.api.authentication import Caller
from stickystats.coordinator.api.overload import MIN_RUNNING_CAPACITY, LoadShedder
from stickystats.coordinator.state.commands import CancelRelease
from stickystats.coordinator.state.model import Request, Requester
from tests.support.coordinator_log import CoordinatorLog


class Backlog:
    """Open requests behind a `LoadShedder`. Each submission advances the clock by `interval_s`."""

    def __init__(self, interval_s):
        self.requests, self.is_up, self.now_s, self.interval_s = {}, True, 0.0, interval_s
        self.last_request_sequence = 0
        self.admission = SimpleNamespace(open_counts=Counter(), open_network_counts={b"n": 1})
        self.admission.queue = SimpleNamespace(describe_cancelled_requests=lambda _: "")
        machine = SimpleNamespace(state=self, admission=self.admission)
        self.shedder = LoadShedder(lambda: machine, lambda _: self.is_up, lambda: self.now_s)

    def submit_requests(self, analysts, is_administrator=False):
        """Return the number of outcomes by code, with "admitted" for success."""
        outcomes = Counter()
        for analyst in analysts:
            self.now_s += self.interval_s
            rejection = self.shedder.find_rejection(Caller(analyst, is_administrator))
            outcomes[rejection.code if rejection else "admitted"] += 1
            if rejection is None:
                with self.shedder.count_arrival(analyst):
                    key = len(self.requests).to_bytes(4)
                    self.requests[key] = Request(key, "d", b"n", (), {}, [Requester(analyst, "")])
                    self.last_request_sequence = self.requests[key].sequence = len(self.requests)
                    self.admission.open_counts[analyst] += 1
        return outcomes


@pytest.mark.parametrize(
    ("counts", "expected"),
    [([], math.inf), ([3, 4], math.inf), ([50], 10), ([1, 2, 50], 7), ([1] * 20, 0.5)],
)
def test_fair_share_fills_the_capacity(counts, expected):
    assert overload.compute_fair_share(counts, 10) == expected


@pytest.mark.parametrize("interval_s", [0, 0.001])
def test_burst_is_admitted_and_a_flood_is_rejected_first(interval_s):
    backlog = Backlog(interval_s)
    outcomes, limit = (
        backlog.submit_requests(["flood"] * 2000),
        overload.MAX_OPEN_REQUESTS_PER_ANALYST,
    )
    assert outcomes == {"admitted": limit, "rate_limited": 2000 - limit}
    assert backlog.submit_requests(["ada", "bob"] * 100) == {"admitted": 200}
    assert backlog.submit_requests(["flood"]) == {"rate_limited": 1}


def test_backlog_of_many_analysts_is_bounded():
    backlog = Backlog(0.001)
    outcomes = backlog.submit_requests(f"analyst-{index}" for index in range(3000))
    assert MIN_RUNNING_CAPACITY <= outcomes["admitted"] < 1.1 * MIN_RUNNING_CAPACITY
    assert outcomes.keys() == {"admitted", "unavailable"}


def test_outage_queues_requests_and_they_displace_no_later_ones():
    backlog = Backlog(0.001)
    backlog.is_up = False
    analysts = [f"analyst-{index % 300}" for index in range(3000)]
    assert backlog.submit_requests(analysts) == {"admitted": 3000}
    backlog.is_up = True
    assert backlog.submit_requests(analysts[:300]) == {"admitted": 300}


def test_outage_backlog_is_bounded_for_administrators_too(monkeypatch):
    monkeypatch.setattr(overload, "OPEN_CAPACITY", capacity := 6144)
    backlog = Backlog(0.01)
    backlog.is_up = False
    outcomes = backlog.submit_requests(["admin"] * 7000, is_administrator=True)
    assert capacity <= outcomes["admitted"] < capacity + 20
    assert backlog.submit_requests(["ada"]) == {"admitted": 1}


def test_stall_after_a_high_throughput_queues_three_seconds_of_requests():
    backlog = Backlog(0.001)
    for saved_count in (0, 1000, 1000):
        backlog.now_s += 1
        backlog.shedder.record_throughput(saved_count)
    outcomes = backlog.submit_requests(f"analyst-{index % 300}" for index in range(4000))
    assert 2700 <= outcomes["admitted"] <= 3000


def test_rejection_states_the_number_of_cancelled_requests():
    log = CoordinatorLog()
    log.create_analyst("ada")
    for index in range(overload.MAX_OPEN_REQUESTS_PER_ANALYST):
        release_id = log.admit_names([str(index)], "ada").release_id
        if index < 500:
            assert log.submit_command(CancelRelease("ada", release_id)).refusal is None
    shedder = LoadShedder(lambda: log.machine, lambda _: False)
    rejection = shedder.find_rejection(Caller("ada", False))
    assert rejection.code == "rate_limited" and "500 are cancelled" in rejection.detail
