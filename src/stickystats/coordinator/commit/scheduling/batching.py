"""The one rule that groups attempts into batches.

A batch costs every site a message and a sync per round, and the network a share per pair of sites,
however many releases it has. So batches are rate-limited: one per interval, after a short burst.
The attempts that arrive meanwhile form the next batch. The interval grows with the roster, and with
the queueing delay of recent batches, so a busy network gets fewer and larger ones. At low load the
limit is not reached, and each attempt is a batch of one that leaves at once. Nothing waits while no
batch is in progress.

Light and heavy releases have a `Batcher` each, so a light release never waits for a heavy one.
A release with events is a batch by itself.
"""

import math
from collections import deque
from collections.abc import Iterator

from stickystats.coordinator.commit.attempts import Attempt
from stickystats.protocol.messages import MAX_BATCH_ATTEMPTS, encode
from stickystats.query.limits import MAX_CELLS

# 40 ms at 40 sites, and 280 ms at 1,000. See journal/batch-interval.md.
BASE_INTERVAL_MS = 30.0
INTERVAL_MS_PER_SITE = 0.25
INTERVAL_PER_QUEUEING_DELAY = 0.75
MAX_QUEUEING_DELAY_MS = 1000.0
RECENT_BATCH_COUNT = 3
# A larger batch saves little more. It takes longer by its size alone, which looks like queueing.
EFFICIENT_BATCH_ATTEMPTS = 64
BURST_MS = 150.0
MAX_BATCH_DEFINITION_BYTES = 2**20
MAX_BATCH_VALUES = MAX_CELLS // 2  # Per site.


class BatchInterval:
    """Derives the interval from the time that the two rounds of light batches take.

    Sites keep these times independent of which rows match (P9), since the coordinator and the
    batch's analysts observe them. So the interval reveals nothing either.
    """

    def __init__(self) -> None:
        self._unloaded_ms = math.inf
        self._delays_ms = deque([0.0], RECENT_BATCH_COUNT)
        self._last_start_ms = -math.inf
        self._efficient_interval_ms = math.inf

    def record_start(self, attempt_count: int, now_ms: float) -> None:
        arrival_gap_ms = (now_ms - self._last_start_ms) / attempt_count
        self._efficient_interval_ms = EFFICIENT_BATCH_ATTEMPTS * arrival_gap_ms
        self._last_start_ms = now_ms

    def record_duration(self, duration_ms: float, is_only_attempt: bool) -> None:
        if is_only_attempt or duration_ms < self._unloaded_ms:
            self._unloaded_ms = duration_ms
        self._delays_ms.append(duration_ms - self._unloaded_ms)

    def get_interval_ms(self, site_count: int) -> float:
        # The minimum ignores a stall, after which the latest batch has hardly been delayed.
        queueing_delay_ms = min(*self._delays_ms, MAX_QUEUEING_DELAY_MS)
        min_interval_ms = BASE_INTERVAL_MS + INTERVAL_MS_PER_SITE * site_count
        interval_ms = INTERVAL_PER_QUEUEING_DELAY * queueing_delay_ms
        return max(min_interval_ms, min(interval_ms, self._efficient_interval_ms))


class Batcher:
    def __init__(self) -> None:
        self._waiting: list[Attempt] = []
        self.started_count = 0
        self._next_batch_ms = -math.inf

    def add_attempt(self, attempt: Attempt) -> None:
        self._waiting.append(attempt)

    def remove_attempt(self, attempt: Attempt) -> None:
        if attempt.phase == "batching":
            self._waiting.remove(attempt)
        else:
            self.started_count -= 1

    def get_ready_ms(self) -> float:
        """Return the time from which a batch may start."""
        return self._next_batch_ms if self.started_count else -math.inf

    def get_deadline_ms(self) -> float:
        return self.get_ready_ms() if self._waiting else math.inf

    def take_attempts(self) -> list[Attempt]:
        attempts, self._waiting = self._waiting, []
        self.started_count += len(attempts)
        return attempts

    def record_batch(self, interval_ms: float, now_ms: float) -> None:
        start_ms = min(max(self._next_batch_ms, now_ms - BURST_MS), now_ms)
        self._next_batch_ms = start_ms + interval_ms


def split_by_size(attempts: list[Attempt], network_bytes: int) -> Iterator[list[Attempt]]:
    """Yield batches within the size limits. A release that exceeds one is a batch by itself."""
    batch: list[Attempt] = []
    size_bytes = value_count = 0
    for attempt in sorted(attempts, key=lambda item: item.request.value_count > MAX_BATCH_VALUES):
        request_bytes = attempt.request.size_bytes + network_bytes
        request_bytes += len(attempt.request.votes.signatures)
        request_bytes += sum(len(encode(item)) for item in attempt.request.restrictions)
        if batch and (
            len(batch) == MAX_BATCH_ATTEMPTS
            or size_bytes + request_bytes > MAX_BATCH_DEFINITION_BYTES
            or value_count + attempt.request.value_count > MAX_BATCH_VALUES
        ):
            yield batch
            batch, size_bytes, value_count = [], 0, 0
        batch.append(attempt)
        size_bytes += request_bytes
        value_count += attempt.request.value_count
    yield batch
