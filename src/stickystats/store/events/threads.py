"""Divides a replica's cores among its running event scans.

Each scan has its calling thread, and gains workers while it runs. It keeps them until its delay
ends, so the numbers change only at times that a delay covers. See native/workers.c.
"""

import threading
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from stickystats.store.events import _events

WORKER_BYTES = 128 << 20  # A worker with more scratch memory counts as several.


@dataclass(eq=False)
class _Grant:
    analyst: str
    max_worker_count: int
    weight: int
    worker_count: int = 0
    handle: object = field(default_factory=lambda: _events.create_thread_grant())


class ThreadAllocator:
    """Thread-safe. The weights of all workers total at most 2 * (`max_thread_count` - 1)."""

    def __init__(self, max_thread_count: int = 1) -> None:
        self.max_thread_count = min(max_thread_count, _events.MAX_WORKER_COUNT + 1)
        self._grants: list[_Grant] = []
        self._lock = threading.Lock()

    @contextmanager
    def reserve_workers(
        self, analyst: str, max_worker_count: int, scratch_bytes: int
    ) -> Iterator[object]:
        """Yield the thread grant for `_events.run_program`. `scratch_bytes` is per worker."""
        grant = _Grant(analyst, max_worker_count, weight=-(-scratch_bytes // WORKER_BYTES))
        try:
            with self._lock:
                self._grants.append(grant)
                self._grant_workers()
            yield grant.handle
        finally:
            with self._lock:
                self._grants.remove(grant)
                self._grant_workers()

    def _grant_workers(self) -> None:
        """A scan gets up to an equal share, and an analyst half of what the others have left."""
        for grant in self._grants:
            own_weight, free_weight = 0, 2 * (self.max_thread_count - 1)
            for other in self._grants:
                if other.analyst == grant.analyst:
                    own_weight += other.worker_count * other.weight
                else:
                    free_weight -= other.worker_count * other.weight
            worker_count = min(
                grant.max_worker_count,
                self.max_thread_count // len(self._grants) - 1,
                grant.worker_count + (free_weight // 2 - own_weight) // grant.weight,
            )
            if worker_count > grant.worker_count:
                grant.worker_count = worker_count
                _events.grant_workers(grant.handle, worker_count)
