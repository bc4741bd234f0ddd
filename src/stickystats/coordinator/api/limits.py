"""Per-analyst rate limits, and a cache bounded by size. Both are local to one replica."""

import asyncio
from collections import OrderedDict
from collections.abc import Hashable, Sequence
from typing import Any, Generic, TypeVar

from stickystats.runtime.memory import release_memory

KeyT = TypeVar("KeyT", bound=Hashable)
ValueT = TypeVar("ValueT")

IDLE_CHECK_INTERVAL_S = 15.0
_CACHE_ENTRY_OVERHEAD_BYTES = 256


class RateLimiter:
    """One token bucket per name, stored as the time at which the bucket is full again."""

    def __init__(self, rate_per_s: float, burst: float) -> None:
        self.rate_per_s = rate_per_s
        self.burst = burst
        self._full_times_s: dict[str, float] = {}

    def acquire_tokens(self, name: str, token_count: float, now_s: float) -> float:
        """Take `token_count` tokens and return 0, or return the seconds until they exist."""
        full_time_s = max(self._full_times_s.get(name, now_s), now_s)
        full_time_s += token_count / self.rate_per_s
        delay_s = full_time_s - now_s - self.burst / self.rate_per_s
        if delay_s > 1e-9:
            return delay_s
        self._full_times_s[name] = full_time_s
        return 0.0

    def refund_tokens(self, name: str, token_count: float) -> None:
        if name in self._full_times_s:
            self._full_times_s[name] -= token_count / self.rate_per_s


class SizedCache(Generic[KeyT, ValueT]):
    """Evicts the least recently used entries beyond `capacity_bytes`."""

    def __init__(self, capacity_bytes: int) -> None:
        self._capacity_bytes = capacity_bytes
        self._size_bytes = 0
        self._is_used = False
        self._entries: OrderedDict[KeyT, tuple[ValueT, int]] = OrderedDict()

    def get(self, key: KeyT) -> ValueT | None:
        self._is_used = True
        entry = self._entries.get(key)
        if entry is None:
            return None
        self._entries.move_to_end(key)
        return entry[0]

    def put(self, key: KeyT, value: ValueT, size_bytes: int) -> None:
        size_bytes += _CACHE_ENTRY_OVERHEAD_BYTES
        if size_bytes > self._capacity_bytes // 2:
            return
        if (previous := self._entries.pop(key, None)) is not None:
            self._size_bytes -= previous[1]
        self._entries[key] = (value, size_bytes)
        self._size_bytes += size_bytes
        while self._size_bytes > self._capacity_bytes:
            self._size_bytes -= self._entries.popitem(last=False)[1][1]

    def clear_if_unused(self) -> bool:
        """Drop every entry unless `get` ran since the last call. Return True if any is dropped."""
        is_cleared = bool(self._entries) and not self._is_used
        if is_cleared:
            self._entries, self._size_bytes = OrderedDict(), 0
        self._is_used = False
        return is_cleared


async def clear_idle_caches(caches: Sequence[SizedCache[Any, Any]]) -> None:
    while True:
        await asyncio.sleep(IDLE_CHECK_INTERVAL_S)
        if sum(cache.clear_if_unused() for cache in caches):
            release_memory()
