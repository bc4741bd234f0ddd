"""Which queued attempt of a dataset starts next: round-robin by analyst, within a window.

Each analyst has a queue of light attempts and one of heavy attempts. Heavy attempts have limits of
their own, so that a flood of them leaves the sites and the coordinator free for light ones.
"""

import math
from collections import Counter, OrderedDict
from dataclasses import dataclass
from itertools import chain

from stickystats.coordinator.state.model import Request
from stickystats.protocol.seal import get_reply_size
from stickystats.query.statistics.weight import is_heavy_release

MAX_ACTIVE_ATTEMPTS = 2048  # Two seconds at 1,000 releases a second.
MAX_ACTIVE_HEAVY_ATTEMPTS = 256
# For light and for heavy attempts, each. It is checked before a start, so any attempt can start.
MAX_ACTIVE_BYTES = 128 * 2**20
# A site validates definitions on its event loop, in up to 0.3 s per MiB. Checked likewise.
MAX_ACTIVE_HEAVY_DEFINITION_BYTES = 2**20
# A larger network has longer rounds, and spreads light attempts over several followers.
MAX_COUNTED_LIGHT_SITES = 256
# An analyst may have one heavy attempt active, or this many while no other analyst is present.
SOLE_ANALYST_HEAVY_ATTEMPTS = 4
ANALYST_PRESENCE_MS = 60_000.0
# The limit grows by one per this many active light attempts, so it never caps a mixed workload.
LIGHT_ATTEMPTS_PER_HEAVY_ATTEMPT = 6
# Among hundreds of busy analysts, round-robin alone would take minutes over one analyst's burst.
# So one start in this many is offered to the oldest queued attempt, once it has waited this long.
AGING_PERIOD = 4
AGING_THRESHOLD_MS = 3000.0

_QueueKey = tuple[str, bool]  # The analyst, and `is_heavy`.


def is_heavy(request: Request) -> bool:
    return is_heavy_release(request.definitions, request.value_count)


@dataclass(slots=True)
class _Usage:
    count: int = 0
    size_bytes: int = 0
    definition_bytes: int = 0


class Scheduler:
    def __init__(self) -> None:
        # In round-robin order; then by attempt number.
        self._queues: OrderedDict[_QueueKey, OrderedDict[int, Request]] = OrderedDict()
        self._active_bytes: dict[int, int] = {}  # By attempt number.
        self._light, self._heavy = _Usage(), _Usage()
        self._heavy_counts: Counter[str] = Counter()
        self._last_analyst: str | None = None
        self._shared_until_ms = -math.inf
        self._queued: OrderedDict[int, tuple[float, _QueueKey]] = OrderedDict()  # With the time.
        self._start_count = 0

    def has_queued(self) -> bool:
        return bool(self._queues)

    def add(self, request: Request, now_ms: float) -> None:
        if self._last_analyst not in (None, request.analyst):
            self._shared_until_ms = now_ms + ANALYST_PRESENCE_MS
        self._last_analyst = request.analyst
        key = (request.analyst, is_heavy(request))
        self._queues.setdefault(key, OrderedDict())[request.attempt] = request
        self._queued[request.attempt] = (now_ms, key)

    def remove(self, request: Request) -> None:
        """Forget a queued or an active attempt."""
        size_bytes = self._active_bytes.pop(request.attempt, None)
        if size_bytes is None:
            self._dequeue_request(request)
        else:
            self._update_usage(request, -1, -size_bytes)

    def find_next(self, now_ms: float) -> Request | None:
        """Return an attempt that may start now."""
        light, heavy = self._light, self._heavy
        if light.count + heavy.count >= MAX_ACTIVE_ATTEMPTS:
            return None
        heavy_limit = 0
        if (
            heavy.count < MAX_ACTIVE_HEAVY_ATTEMPTS
            and heavy.size_bytes < MAX_ACTIVE_BYTES
            and heavy.definition_bytes < MAX_ACTIVE_HEAVY_DEFINITION_BYTES
        ):
            heavy_limit = 1 if now_ms < self._shared_until_ms else SOLE_ANALYST_HEAVY_ATTEMPTS
            heavy_limit += light.count // LIGHT_ATTEMPTS_PER_HEAVY_ATTEMPT
        for analyst, is_heavy_queue in chain(self._find_overdue_queues(now_ms), self._queues):
            if (
                self._heavy_counts[analyst] < heavy_limit
                if is_heavy_queue
                else light.size_bytes < MAX_ACTIVE_BYTES
            ):
                return next(iter(self._queues[analyst, is_heavy_queue].values()))
        return None

    def start(self, request: Request, site_count: int) -> None:
        self._start_count += 1
        self._queues.move_to_end(self._queued[request.attempt][1])
        self._dequeue_request(request)
        reply_bytes = get_reply_size(0, request.value_count)  # The shares belong to the batch.
        # A repeated prepare sends every site's vote signature to every site.
        size_bytes = site_count * sum(map(len, request.vote_signatures.values()))
        if not is_heavy(request):
            site_count = min(site_count, MAX_COUNTED_LIGHT_SITES)
        size_bytes += site_count * (request.size_bytes + reply_bytes)
        self._active_bytes[request.attempt] = size_bytes
        self._update_usage(request, 1, size_bytes)

    def _find_overdue_queues(self, now_ms: float) -> list[_QueueKey]:
        if self._start_count % AGING_PERIOD or not self._queued:
            return []
        queued_ms, key = next(iter(self._queued.values()))
        return [key] if now_ms - queued_ms >= AGING_THRESHOLD_MS else []

    def _dequeue_request(self, request: Request) -> None:
        _, key = self._queued.pop(request.attempt)
        queue = self._queues[key]
        del queue[request.attempt]
        if not queue:
            del self._queues[key]

    def _update_usage(self, request: Request, count: int, size_bytes: int) -> None:
        usage = self._heavy if is_heavy(request) else self._light
        usage.count += count
        usage.size_bytes += size_bytes
        usage.definition_bytes += count * request.size_bytes
        if usage is self._heavy:
            self._heavy_counts[request.analyst] += count
