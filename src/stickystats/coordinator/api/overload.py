"""Load shedding: rejects first-time releases before they reach the log, largest backlog first.

Every replica decides from its own copy of the open requests. A capacity is divided max-min fairly:
an analyst may add a request while its count is below the share at which all counts, each capped to
that share, would fill the capacity. So a lone analyst can use all of it, and an analyst with no
open request is rejected only if as many analysts are waiting as the capacity has requests.

A request that a site's outage delayed says nothing about load. It counts only against the larger
capacity, also after the site returns.
"""

import math
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager

from stickystats.coordinator.api.authentication import Caller
from stickystats.coordinator.state.admission.open_requests import (
    MAX_OPEN_REQUESTS_PER_ANALYST,
    SHARED_OPEN_REQUESTS,
)
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.protocol.messages import Refusal

MIN_RUNNING_CAPACITY = 1024
# A fast network may have this much of its recent peak throughput open, so that a failover at a high
# rate delays requests instead of rejecting them.
RUNNING_CAPACITY_S = 3.0
THROUGHPUT_HALF_LIFE_S = 10.0
OPEN_CAPACITY = SHARED_OPEN_REQUESTS
MIN_COUNTED_BACKLOG = MAX_OPEN_REQUESTS_PER_ANALYST  # A smaller backlog reaches no limit.
RECOUNT_INTERVAL_S = 0.05


def compute_fair_share(counts: Collection[int], capacity: int) -> float:
    """Return the cap at which the capped `counts` sum to `capacity`; infinite if they fit."""
    remaining_count = len(counts)
    for count in sorted(counts):
        if count * remaining_count >= capacity:
            return capacity / remaining_count
        capacity -= count
        remaining_count -= 1
    return math.inf


class LoadShedder:
    """`is_network_up` tells whether every site of a network snapshot id is up."""

    def __init__(
        self,
        get_machine: Callable[[], CoordinatorMachine],
        is_network_up: Callable[[bytes], bool],
        get_time_s: Callable[[], float] = time.monotonic,
    ) -> None:
        self._get_machine = get_machine
        self._is_network_up = is_network_up
        self._get_time_s = get_time_s
        # By analyst: requests that this replica is replicating.
        self._arriving_counts: Counter[str] = Counter()
        self._arriving_count = 0
        # By network snapshot id: the last `Request.sequence` at which one of its sites was down.
        self._outage_sequences: dict[bytes, int] = {}
        self._open_counts: Counter[str] = Counter()
        self._running_counts: Counter[str] = Counter()
        self._open_share = self._running_share = math.inf
        self._recount_time_s = -math.inf
        self._peak_throughput_per_s = 0.0
        self._throughput_sample = (-math.inf, 0)  # Its time, and the number of saved releases.

    def record_throughput(self, saved_count: int) -> None:
        """`saved_count` is the number of releases that were ever saved."""
        now_s, (sample_time_s, sample_count) = self._get_time_s(), self._throughput_sample
        if (elapsed_s := now_s - sample_time_s) >= 1:
            decayed = self._peak_throughput_per_s * 0.5 ** (elapsed_s / THROUGHPUT_HALF_LIFE_S)
            self._peak_throughput_per_s = max(decayed, (saved_count - sample_count) / elapsed_s)
            self._throughput_sample = (now_s, saved_count)

    def find_rejection(self, caller: Caller) -> Refusal | None:
        """Return the response to a first-time release of `caller`, or None to admit it."""
        if len(self._get_machine().state.requests) + self._arriving_count < MIN_COUNTED_BACKLOG:
            return None
        if self._get_time_s() >= self._recount_time_s:
            self._recount_requests()
        open_count, running_count = (
            self._open_counts[caller.name],
            self._running_counts[caller.name],
        )
        is_rejected = open_count + 1 > self._open_share
        if not caller.is_administrator:
            is_rejected |= open_count >= MAX_OPEN_REQUESTS_PER_ANALYST
            is_rejected |= running_count + 1 > self._running_share
        if not is_rejected:
            return None
        detail = f"{self._open_counts.total()} releases are pending"
        if caller.is_administrator or not open_count:
            return Refusal("unavailable", f"{detail}; this request was not admitted")
        detail += f", and analyst {caller.name!r} has reached its share with {open_count}"
        detail += self._get_machine().admission.queue.describe_cancelled_requests(caller.name)
        return Refusal("rate_limited", detail)

    @contextmanager
    def count_arrival(self, analyst: str) -> Iterator[None]:
        for counts in (self._arriving_counts, self._open_counts, self._running_counts):
            counts[analyst] += 1
        self._arriving_count += 1
        try:
            yield
        finally:
            self._arriving_count -= 1
            self._arriving_counts[analyst] -= 1
            if not self._arriving_counts[analyst]:
                del self._arriving_counts[analyst]

    def _recount_requests(self) -> None:
        machine = self._get_machine()
        state, network_ids = machine.state, machine.admission.open_network_counts
        sequences = self._outage_sequences
        for network_id in network_ids:
            if not self._is_network_up(network_id):
                sequences[network_id] = state.last_request_sequence
        self._open_counts = machine.admission.open_counts.copy()
        self._open_counts.update(self._arriving_counts)
        self._running_counts = self._open_counts.copy()
        if sequences:
            running = [
                request.analyst
                for request in state.requests.values()
                if request.sequence > sequences.get(request.network_snapshot_id, -1)
            ]
            self._running_counts = Counter(running) + self._arriving_counts
            if len(running) == len(state.requests):
                sequences.clear()
        capacity = max(MIN_RUNNING_CAPACITY, int(RUNNING_CAPACITY_S * self._peak_throughput_per_s))
        self._running_share = compute_fair_share(self._running_counts.values(), capacity)
        self._open_share = compute_fair_share(self._open_counts.values(), OPEN_CAPACITY)
        # Only after an outage are requests counted one by one, and many of them less often.
        visited_count = len(state.requests) if sequences else 0
        interval_s = RECOUNT_INTERVAL_S * max(1, visited_count / MIN_RUNNING_CAPACITY)
        self._recount_time_s = self._get_time_s() + interval_s
