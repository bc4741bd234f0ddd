from functools import partialmethod
from itertools import count

import pytest

from stickystats.coordinator.commit.scheduling import scheduler as limits
from stickystats.coordinator.commit.scheduling.backlog import Backlog
from stickystats.coordinator.commit.scheduling.scheduler import Scheduler
from stickystats.coordinator.state.admission.cancellation import CANCELLED_REFUSAL
from stickystats.coordinator.state.model import Request, Requester
from stickystats.protocol.messages import VOTE_SIGNATURE_BYTES
from stickystats.query.statistics.weight import MAX_LIGHT_VALUES

HEAVY = 20_000


class Queue:
    def __init__(self, site_count=40):
        self.now_ms = 0.0
        self.scheduler, self.backlog = Scheduler(), Backlog()
        self._numbers, self._site_count = count(1), site_count

    def add(self, analyst, value_count=1, definition=b"{}"):
        request = Request(b"", "patients", b"", (definition,), {}, [Requester(analyst, "")])
        request.attempt = next(self._numbers)
        request.value_count = value_count
        self.backlog.add(request)
        self.scheduler.add(request, self.now_ms)
        return request

    def start_all(self):
        started = []
        while request := self.scheduler.find_next(self.now_ms):
            self.scheduler.start(request, self._site_count)
            started.append(request)
        return started

    def close(self, *requests):
        for request in requests:
            self.backlog.remove(request)
            self.scheduler.remove(request)


def test_analysts_alternate_within_the_window():
    queue = Queue()
    first = [queue.add("ana") for _ in range(2 * limits.MAX_ACTIVE_ATTEMPTS)]
    second = [queue.add("ben") for _ in range(2)]
    started = queue.start_all()
    assert started[:5] == [first[0], second[0], first[1], second[1], first[2]]
    assert len(started) == limits.MAX_ACTIVE_ATTEMPTS


def test_flood_of_heavy_attempts_runs_one_at_a_time_beside_another_analyst():
    queue = Queue()
    flood = [queue.add("ana", HEAVY) for _ in range(50)]
    light = queue.add("ben")
    assert queue.start_all() == [flood[0], light]
    queue.close(flood[0], light)
    assert queue.start_all() == [flood[1]]
    queue.now_ms += limits.ANALYST_PRESENCE_MS
    assert len(queue.start_all()) == limits.SOLE_ANALYST_HEAVY_ATTEMPTS - 1


def test_mixed_workload_of_one_analyst_fills_the_window():
    queue = Queue()
    queue.close(queue.add("ben"))
    for index in range(2 * limits.MAX_ACTIVE_ATTEMPTS):
        queue.add("ana", 1 if index % 10 else MAX_LIGHT_VALUES + 1)
    assert len(queue.start_all()) == limits.MAX_ACTIVE_ATTEMPTS


@pytest.mark.parametrize(("site_count", "expected_count"), [(200, 5), (1000, 1)])
def test_heavy_attempts_are_bounded_in_bytes_without_blocking_light_ones(
    site_count, expected_count
):
    queue = Queue(site_count)
    heavy = [queue.add(f"analyst-{index}", HEAVY) for index in range(20)]
    light = queue.add("ben")
    assert queue.start_all() == [*heavy[:expected_count], light]


def test_large_definitions_reach_even_a_single_site_one_release_at_a_time():
    queue = Queue(site_count=1)
    large = [queue.add(f"analyst-{index}", definition=bytes(2**21)) for index in range(12)]
    light = queue.add("ben")
    assert queue.start_all() == [large[0], light]
    queue.close(large[0])
    assert queue.start_all() == [large[1]]


def test_light_attempts_never_wait_for_a_queue_of_heavy_ones():
    queue = Queue()
    heavy = [queue.add("ana", HEAVY) for _ in range(500)]
    for index in range(32_768):
        light = queue.add("ben")
        assert light in queue.start_all()
        queue.close(light)
        if index % 100 == 0:
            queue.close(heavy.pop(0))


@pytest.mark.parametrize("site_count", [262, 1000])
def test_window_bounds_the_vote_signatures_that_repeated_prepares_send(site_count, monkeypatch):
    queue, signatures = Queue(site_count), bytes(site_count * VOTE_SIGNATURE_BYTES)
    monkeypatch.setattr(Scheduler, "start", partialmethod(Scheduler.start, repeats_votes=True))
    for _ in range(limits.MAX_ACTIVE_ATTEMPTS):
        queue.add("ana").votes.signatures = signatures
    sent_bytes = len(queue.start_all()[1:]) * site_count * len(signatures)
    assert 0 < sent_bytes <= limits.MAX_ACTIVE_BYTES


def test_floor_is_the_oldest_open_attempt():
    queue = Queue()
    first, second, third = queue.add("ana"), queue.add("ana"), queue.add("ben")
    queue.close(second)
    assert queue.backlog.get_floor("patients") == first.attempt
    queue.close(first)
    assert queue.backlog.get_floor("patients") == third.attempt


@pytest.mark.parametrize(("waited_ms", "expected_count"), [(0, 2), (limits.AGING_THRESHOLD_MS, 50)])
def test_an_old_burst_gets_a_fixed_share_among_many_analysts(waited_ms, expected_count):
    queue = Queue()
    for analyst in ["burst"] * 100 + [f"analyst-{index}" for index in range(198)]:
        queue.add(analyst)
    queue.now_ms = waited_ms
    assert [request.analyst for request in queue.start_all()[:200]].count("burst") == expected_count


def test_light_attempt_passes_the_blocked_heavy_ones_of_its_analyst():
    queue = Queue()
    queue.close(queue.add("ben"))
    heavy = [queue.add("ana", HEAVY) for _ in range(3)]
    light = queue.add("ana")
    assert queue.start_all() == [heavy[0], light]


def test_thousand_sites_have_room_for_three_seconds_of_light_attempts():
    queue = Queue(1000)
    requests = [queue.add("ana", 150) for _ in range(300)]
    assert queue.start_all() == requests


def test_attempts_with_events_have_their_own_limits():
    queue, definition = Queue(), b'{"kind":"count","events":{}}'
    flood = [queue.add("ana", definition=definition) for _ in range(50)]
    others = [queue.add("ana", HEAVY), queue.add("ben", definition=definition)]
    started = queue.start_all()
    assert started == [flood[0], *others, *flood[1 : limits.MAX_ANALYST_EVENT_ATTEMPTS]]


def test_abort_does_not_wait_for_the_analysts_heavy_attempts():
    queue = Queue()
    *_, cancelled = [queue.add("ana", HEAVY) for _ in range(20)]
    assert cancelled not in queue.start_all()
    queue.scheduler.remove(cancelled)
    cancelled.withdrawal = CANCELLED_REFUSAL
    queue.scheduler.add(cancelled, queue.now_ms)
    assert queue.start_all() == [cancelled]


def test_window_counts_the_requests_in_light_aborts():
    queue, site_count = Queue(), limits.MAX_COUNTED_LIGHT_SITES
    definition = bytes(limits.MAX_LIGHT_DEFINITION_BYTES // 2)
    for request in [queue.add("ana", definition=definition) for _ in range(512)]:
        queue.scheduler.remove(request)
        request.withdrawal = CANCELLED_REFUSAL
        queue.scheduler.add(request, queue.now_ms, may_be_unaudited=True)
    sent_bytes = []
    while request := queue.scheduler.find_next(queue.now_ms):
        assert queue.scheduler.start(request, site_count, may_be_unaudited=True) == "light"
        sent_bytes.append(site_count * len(definition))
    assert 0 < sum(sent_bytes[1:]) < limits.MAX_ACTIVE_BYTES


def test_aborts_with_large_requests_start_one_at_a_time_and_delay_no_other_attempt():
    queue = Queue()
    *sent, unsent = [queue.add("ana", definition=bytes(2**22)) for _ in range(13)]
    small = queue.add("ana")
    for request in (*sent, unsent, small):
        queue.scheduler.remove(request)
        request.withdrawal = CANCELLED_REFUSAL
        queue.scheduler.add(request, queue.now_ms, may_be_unaudited=request is not unsent)
    others = [queue.add("ben"), queue.add("ben", HEAVY)]
    started_numbers = {request.attempt for request in queue.start_all()}
    assert started_numbers == {request.attempt for request in (sent[0], unsent, small, *others)}
    queue.close(sent[0])
    assert queue.start_all() == [sent[1]]


def test_large_event_definitions_of_one_analyst_limit_no_other():
    queue, small = Queue(), b'{"kind":"count","events":{}}'
    large = small + b" " * limits.MAX_ACTIVE_HEAVY_DEFINITION_BYTES
    first, second = [queue.add("ana", definition=large) for _ in range(2)]
    assert queue.start_all() == [first]
    others = [queue.add("ben", definition=small), queue.add("eve", definition=large)]
    assert queue.start_all() == others
    third = queue.add("joe", definition=large)
    assert queue.start_all() == []
    queue.close(first, *others)
    assert queue.start_all() == [second, third]
