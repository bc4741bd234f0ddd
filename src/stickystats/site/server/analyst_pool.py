"""Worker processes for a site's long Python jobs, since a thread would hold the GIL."""

import asyncio
from collections.abc import Callable
from typing import TypeVar
from weakref import WeakValueDictionary

from stickystats.runtime.pool import IDLE_TIMEOUT_S, WorkerPool, WorkerStartError
from stickystats.runtime.spawning import Spawner

T = TypeVar("T")


class AnalystPool:
    def __init__(self, worker_count: int) -> None:
        self._pool = WorkerPool(Spawner(), worker_count)
        self._locks: WeakValueDictionary[tuple[str, bool], asyncio.Lock] = WeakValueDictionary()
        self._thread_lock = asyncio.Lock()

    def get_lock(self, analyst: str, is_heavy: bool) -> asyncio.Lock:
        """Hold it during `run_job`. With one job per analyst and weight, analysts take turns."""
        return self._locks.setdefault((analyst, is_heavy), asyncio.Lock())

    async def run_job(self, job: Callable[[], T], is_heavy: bool) -> T:
        try:
            return await self._pool.run_job(job, is_heavy=is_heavy)
        except WorkerStartError:
            async with self._thread_lock:  # Each further thread would slow the loop more.
                return await asyncio.to_thread(job)

    async def run(self) -> None:
        """Run until cancelled."""
        try:
            while True:
                await asyncio.sleep(IDLE_TIMEOUT_S)
                self._pool.stop_idle_workers()
        finally:
            self._pool.close()
