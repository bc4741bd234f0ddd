"""A replica's caches, which are bounded by size and emptied when unused."""

import asyncio
from collections import OrderedDict
from collections.abc import Hashable, Sequence
from typing import Any, Generic, TypeVar

from stickystats.runtime.memory import release_memory

KeyT = TypeVar("KeyT", bound=Hashable)
ValueT = TypeVar("ValueT")

IDLE_CHECK_INTERVAL_S = 15.0
_CACHE_ENTRY_OVERHEAD_BYTES = 256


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
