"""Keeps one analyst from occupying the worker processes of a replica."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TypeVar

from stickystats.coordinator.api.responses import Problem
from stickystats.coordinator.server.pool import WorkerPool

T = TypeVar("T")

MAX_QUEUED_BYTES = 32 << 20
MAX_QUEUED_BYTES_PER_ANALYST = 4 << 20
JOB_OVERHEAD_BYTES = 1024
HEAVY_JOB_BYTES = 16 << 10


@dataclass(slots=True)
class _Queue:
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    size_bytes: int = 0


class AnalystQueues:
    """Runs each analyst's jobs one at a time, so the pool serves analysts in rotation.

    The restrictions of light releases have a second queue, so that they wait for no heavy job.
    """

    def __init__(self, pool: WorkerPool) -> None:
        self._pool = pool
        self._queues: dict[tuple[str, bool], _Queue] = {}
        self._size_bytes = 0

    async def run_job(
        self,
        analyst: str,
        size_bytes: int,
        job: Callable[[], T],
        *,
        is_heavy: bool = False,
        is_light_release: bool = False,
    ) -> T:
        """As `WorkerPool.run_job`. `size_bytes` is that of the input; a large job is heavy."""
        is_heavy |= size_bytes > HEAVY_JOB_BYTES
        size_bytes += JOB_OVERHEAD_BYTES
        queue = self._queues.setdefault((analyst, is_light_release), _Queue())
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
            queue.lock.release()
            add_size(-size_bytes)
            if not task.cancelled():
                task.exception()  # Marks it as retrieved, in case the caller has disconnected.

        add_size(size_bytes)
        try:
            await queue.lock.acquire()
        except asyncio.CancelledError:
            add_size(-size_bytes)
            raise
        # A disconnect cancels the caller but not the worker, so the job itself holds the lock.
        task = asyncio.create_task(self._pool.run_job(job, is_heavy=is_heavy))
        task.add_done_callback(finish_job)
        # On Python 3.14, `asyncio.shield` logs the job's exception after a cancellation.
        await asyncio.wait([task])
        return task.result()
