"""Which queued attempt of a dataset starts next: round-robin by analyst, within a window.

Each analyst has a queue per lane. Heavy attempts have limits of their own, so that a flood of them
leaves the sites and the coordinator free for light ones. So do attempts with events, whose delay at
the sites can last minutes, and aborts that include a large request.
"""

import math
from collections import Counter, OrderedDict, defaultdict
from dataclasses import dataclass
from itertools import chain
from typing import Literal

from stickystats.coordinator.state.model import Request
from stickystats.protocol.seal import get_reply_size
from stickystats.query.statistics.codec import has_events
from stickystats.query.statistics.weight import MAX_LIGHT_DEFINITION_BYTES, is_heavy_release

MAX_ACTIVE_ATTEMPTS = 2048  # Two seconds at 1,000 releases a second.
MAX_ACTIVE_HEAVY_ATTEMPTS = 256  # And as many with events.
# For each lane. It is checked before a start, so any attempt can start.
MAX_ACTIVE_BYTES = 128 * 2**20
# A site validates definitions on its event loop, in up to 0.3 s per MiB. Checked likewise.
MAX_ACTIVE_HEAVY_DEFINITION_BYTES = 2**20
# A larger network has longer rounds, and spreads light attempts over several followers.
MAX_COUNTED_LIGHT_SITES = 256
# An analyst may have one heavy attempt active, or this many while no other analyst is present.
SOLE_ANALYST_HEAVY_ATTEMPTS = 4
MAX_ANALYST_EVENT_ATTEMPTS = 8
ANALYST_PRESENCE_MS = 60_000.0
# The limit grows by one per this many active light attempts, so it never caps a mixed workload.
LIGHT_ATTEMPTS_PER_HEAVY_ATTEMPT = 6
# Among hundreds of busy analysts, round-robin alone would take minutes over one analyst's burst.
# So one start in this many is offered to the oldest queued attempt, once it has waited this long.
AGING_PERIOD = 4
AGING_THRESHOLD_MS = 3000.0

Lane = Literal["light", "heavy", "events", "large_aborts"]
_QueueKey = tuple[str, Lane]  # With the analyst.


def select_lane(request: Request) -> Lane:
    """An abort is light, so that what a cancelled request holds never waits for other work."""
    if request.withdrawal or not is_heavy_release(request.definitions, request.value_count):
        return "light"
    return "events" if any(map(has_events, request.definitions)) else "heavy"


@dataclass(slots=True)
class _Usage:
    count: int = 0
    size_bytes: int = 0
    definition_bytes: int = 0

    def add_attempts(self, count: int, size_bytes: int, definition_bytes: int) -> None:
        self.count += count
        self.size_bytes += count * size_bytes
        self.definition_bytes += count * definition_bytes

    def subtract_bytes(self, other: "_Usage") -> "_Usage":
        definition_bytes = self.definition_bytes - other.definition_bytes
        return _Usage(self.count, self.size_bytes - other.size_bytes, definition_bytes)

    def get_share(self) -> float:
        definition_share = self.definition_bytes / MAX_ACTIVE_HEAVY_DEFINITION_BYTES
        return max(self.size_bytes / MAX_ACTIVE_BYTES, definition_share)


class Scheduler:
    def __init__(self) -> None:
        # In round-robin order; then by attempt number.
        self._queues: OrderedDict[_QueueKey, OrderedDict[int, Request]] = OrderedDict()
        self._active: dict[int, tuple[Lane, int]] = {}  # With the size, by attempt number.
        self._usages: dict[Lane, _Usage] = defaultdict(_Usage)
        self._event_usages: dict[str, _Usage] = {}  # By analyst.
        # Attempts with events can be active for hours, so this analyst's bytes limit no other.
        self._largest_event_analyst = ""
        self._active_counts: Counter[_QueueKey] = Counter()
        self._last_analyst: str | None = None
        self._shared_until_ms = -math.inf
        self._queued: OrderedDict[int, tuple[float, _QueueKey]] = OrderedDict()  # With the time.
        self._finishing: dict[int, Request] = {}  # The queued ones that are decided or withdrawn.
        self._start_count = 0

    def has_queued(self) -> bool:
        return bool(self._queues)

    def add(self, request: Request, now_ms: float, may_be_unaudited: bool = False) -> None:
        """With `may_be_unaudited`, here and in `start`, the attempt's abort includes `request`."""
        if self._last_analyst not in (None, request.analyst):
            self._shared_until_ms = now_ms + ANALYST_PRESENCE_MS
        self._last_analyst = request.analyst
        is_large_abort = may_be_unaudited and request.size_bytes > MAX_LIGHT_DEFINITION_BYTES
        key = (request.analyst, "large_aborts" if is_large_abort else select_lane(request))
        self._queues.setdefault(key, OrderedDict())[request.attempt] = request
        self._queued[request.attempt] = (now_ms, key)
        if request.is_decided or request.withdrawal:
            self._finishing[request.attempt] = request

    def remove(self, request: Request) -> None:
        """Forget a queued or an active attempt."""
        if request.attempt in self._active:
            self._update_usage(request, *self._active.pop(request.attempt), -1)
        else:
            self._dequeue_request(request)

    def find_next(self, now_ms: float) -> Request | None:
        """Return an attempt that may start now."""
        if len(self._active) >= MAX_ACTIVE_ATTEMPTS:
            return None
        for key in chain(self._find_overdue_queues(now_ms), self._queues):
            if self._active_counts[key] < self._get_analyst_limit(*key, now_ms):
                return next(iter(self._queues[key].values()))
        return None

    def find_finishing(self, now_ms: float) -> Request | None:
        """As `find_next`, among the attempts that are decided or withdrawn."""
        if len(self._active) >= MAX_ACTIVE_ATTEMPTS:
            return None
        for number, request in self._finishing.items():
            _, key = self._queued[number]
            if self._active_counts[key] < self._get_analyst_limit(*key, now_ms):
                return request
        return None

    def start(
        self,
        request: Request,
        site_count: int,
        may_be_unaudited: bool = False,
        repeats_votes: bool = False,
    ) -> Lane:
        self._start_count += 1
        _, (analyst, lane) = self._queued[request.attempt]
        self._queues.move_to_end((analyst, lane))
        self._dequeue_request(request)
        reply_bytes = get_reply_size(0, request.value_count)  # The shares belong to the batch.
        # A repeated prepare sends every site's vote signature to every site.
        size_bytes = site_count * len(request.votes.signatures) if repeats_votes else 0
        if lane == "light":
            site_count = min(site_count, MAX_COUNTED_LIGHT_SITES)
        if not request.withdrawal:
            size_bytes += site_count * (request.size_bytes + reply_bytes)
        elif may_be_unaudited:
            size_bytes += site_count * request.size_bytes
        self._active[request.attempt] = (lane, size_bytes)
        self._update_usage(request, lane, size_bytes, 1)
        return lane

    def _get_analyst_limit(self, analyst: str, lane: Lane, now_ms: float) -> int:
        """Return how many attempts `analyst` may now have active in `lane`."""
        usage = self._usages[lane]
        if lane == "events" and self._largest_event_analyst not in ("", analyst):
            usage = usage.subtract_bytes(self._event_usages[self._largest_event_analyst])
        if usage.size_bytes >= MAX_ACTIVE_BYTES:
            return 0
        if lane == "light":
            return MAX_ACTIVE_ATTEMPTS
        if usage.count >= MAX_ACTIVE_HEAVY_ATTEMPTS:
            return 0
        if usage.definition_bytes >= MAX_ACTIVE_HEAVY_DEFINITION_BYTES:
            return 0
        if lane == "events":
            return MAX_ANALYST_EVENT_ATTEMPTS
        if lane == "large_aborts":
            return MAX_ACTIVE_HEAVY_ATTEMPTS
        limit = 1 if now_ms < self._shared_until_ms else SOLE_ANALYST_HEAVY_ATTEMPTS
        return limit + self._usages["light"].count // LIGHT_ATTEMPTS_PER_HEAVY_ATTEMPT

    def _find_overdue_queues(self, now_ms: float) -> list[_QueueKey]:
        if self._start_count % AGING_PERIOD or not self._queued:
            return []
        queued_ms, key = next(iter(self._queued.values()))
        return [key] if now_ms - queued_ms >= AGING_THRESHOLD_MS else []

    def _dequeue_request(self, request: Request) -> None:
        _, key = self._queued.pop(request.attempt)
        self._finishing.pop(request.attempt, None)
        queue = self._queues[key]
        del queue[request.attempt]
        if not queue:
            del self._queues[key]

    def _update_usage(self, request: Request, lane: Lane, size_bytes: int, count: int) -> None:
        self._usages[lane].add_attempts(count, size_bytes, request.size_bytes)
        self._active_counts[request.analyst, lane] += count
        if lane == "events":
            usages = self._event_usages
            usage = usages.setdefault(request.analyst, _Usage())
            usage.add_attempts(count, size_bytes, request.size_bytes)
            if not usage.count:
                del usages[request.analyst]
            self._largest_event_analyst = max(
                usages, key=lambda name: usages[name].get_share(), default=""
            )
