"""What a replica keeps for a short time about each call, within a bound on memory."""

from collections import OrderedDict
from typing import Generic, TypeVar

RETENTION_MS = 3000.0
MAX_RETAINED_BYTES = 8 * 2**20
ITEM_OVERHEAD_BYTES = 1024

Item = TypeVar("Item")


class RecentCalls(Generic[Item]):
    """Items by call id. Losing one costs a resend, and never a wrong answer."""

    def __init__(self, retention_ms: float = RETENTION_MS) -> None:
        self._retention_ms = retention_ms
        self._items: OrderedDict[bytes, tuple[Item, int, float]] = OrderedDict()
        self._size_bytes = 0

    def __contains__(self, call_id: bytes) -> bool:
        return call_id in self._items

    def put_item(self, call_id: bytes, item: Item, size_bytes: int, now_ms: float) -> None:
        self.pop_item(call_id)
        size_bytes += ITEM_OVERHEAD_BYTES
        self._items[call_id] = (item, size_bytes, now_ms + self._retention_ms)
        self._size_bytes += size_bytes
        self.remove_expired(now_ms)

    def get_item(self, call_id: bytes) -> Item | None:
        return self._items[call_id][0] if call_id in self._items else None

    def pop_item(self, call_id: bytes) -> Item | None:
        item, size_bytes, _ = self._items.pop(call_id, (None, 0, 0.0))
        self._size_bytes -= size_bytes
        return item

    def list_items(self) -> list[Item]:
        return [item for item, _, _ in self._items.values()]

    def remove_expired(self, now_ms: float) -> None:
        while self._items:
            call_id, (_, _, expiry_ms) = next(iter(self._items.items()))
            if expiry_ms > now_ms and self._size_bytes <= MAX_RETAINED_BYTES:
                return
            self.pop_item(call_id)
