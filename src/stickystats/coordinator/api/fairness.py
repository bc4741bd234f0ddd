"""Keeps one analyst from occupying the worker processes of a replica."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import TypeVar

from stickystats.coordinator.api.responses import Problem
from stickystats.query.errors import TooLarge
from stickystats.runtime.pool import WorkerPool

T = TypeVar("T")

MAX_QUEUED_BYTES = 32 << 20
MAX_QUEUED_BYTES_PER_ANALYST = 4 << 20
JOB_OVERHEAD_BYTES = 1024
HEAVY_JOB_BYTES = 16 << 10


@dataclass(slots=True)
class _Queue:
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    bounded_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    size_bytes: int = 0


class AnalystQueues:
    """Runs each analyst's costly jobs one at a time, so the pool serves analysts in rotation.

    Meanwhile, jobs with a small limit on their work also run one at a time.
    """

    def __init__(self, pool: WorkerPool) -> None:
        self._pool = pool
        self._queues: dict[str, _Queue] = {}
        self._size_bytes = 0

    async def run_job(
        self,
        analyst: str,
        size_bytes: int,
        job: Callable[[], T],
        *,
        is_heavy: bool = False,
        bounded_job: Callable[[], T] | None = None,
    ) -> T:
        """As `WorkerPool.run_job`. `size_bytes` is that of the input; a large job is heavy.

        `bounded_job` soon returns the result of `job`, or raises `TooLarge`. It is tried first if
        `job` is not heavy and would have to wait.
        """
        is_heavy |= size_bytes > HEAVY_JOB_BYTES
        queue = self._queues.setdefault(analyst, _Queue())
        if bounded_job is not None and not is_heavy and queue.size_bytes:
            with suppress(TooLarge):
                return await self._run_locked(
                    analyst, queue.bounded_lock, size_bytes, bounded_job, is_heavy
                )
        return await self._run_locked(analyst, queue.lock, size_bytes, job, is_heavy)

    async def _run_locked(
        self,
        analyst: str,
        lock: asyncio.Lock,
        size_bytes: int,
        job: Callable[[], T],
        is_heavy: bool,
    ) -> T:
        queue = self._queues[analyst]
        size_bytes += JOB_OVERHEAD_BYTES
        if queue.size_bytes and queue.size_bytes + size_bytes > MAX_QUEUED_BYTES_PER_ANALYST:
            detail = (
                f"analyst {analyst!r} has {queue.size_bytes:,} bytes of requests waiting for a "
                f"worker; the limit is {MAX_QUEUED_BYTES_PER_ANALYST:,}"
            )
            raise Problem("rate_limited", detail)
        # An analyst's first job is always queued, so that full queues of others do not exclude it.
        if queue.size_bytes and self._size_bytes + size_bytes > MAX_QUEUED_BYTES:
            raise Problem("unavailable", "too many large requests are being parsed")

        def add_size(added_bytes: int) -> None:
            queue.size_bytes += added_bytes
            self._size_bytes += added_bytes

        def finish_job(task: asyncio.Task[T]) -> None:
            lock.release()
            add_size(-size_bytes)
            if not task.cancelled():
                task.exception()  # Marks it as retrieved, in case the caller has disconnected.

        add_size(size_bytes)
        try:
            await lock.acquire()
        except asyncio.CancelledError:
            add_size(-size_bytes)
            raise
        # A disconnect cancels the caller but not the worker, so the job itself holds the lock.
        task = asyncio.create_task(self._pool.run_job(job, is_heavy=is_heavy))
        task.add_done_callback(finish_job)
        # On Python 3.14, `asyncio.shield` logs the job's exception after a cancellation.
        await asyncio.wait([task])
        return task.result()
