"""Runs a participant's `CheckJob`s in worker processes, since a thread would hold the GIL."""

import asyncio
import logging
from collections.abc import Callable
from functools import partial
from typing import TypeVar
from weakref import WeakValueDictionary

from stickystats.runtime.pool import IDLE_TIMEOUT_S, WorkerPool, WorkerStartError, get_core_count
from stickystats.runtime.spawning import Spawner
from stickystats.site.commit.checks import CheckJob, CheckRunner
from stickystats.site.server.replica import SiteReplica

MAX_WORKER_COUNT = 4
# Without it, a worker that keeps failing would be logged for each pending release at each prepare.
FAILURE_DELAY_S = 2.0

logger = logging.getLogger(__name__)

T = TypeVar("T")


class CheckWorkers:
    """Each analyst has one light and one heavy job in the pool, so analysts take turns."""

    def __init__(
        self, replica: SiteReplica, runner: CheckRunner, task_group: asyncio.TaskGroup
    ) -> None:
        self._replica = replica
        self._runner = runner
        self._task_group = task_group
        self._pool = WorkerPool(Spawner(), min(MAX_WORKER_COUNT, get_core_count()))
        self._locks: WeakValueDictionary[tuple[str, bool], asyncio.Lock] = WeakValueDictionary()
        self._thread_lock = asyncio.Lock()

    def start_job(self, job: CheckJob) -> None:
        self._task_group.create_task(self._run_job(job))

    async def run(self) -> None:
        """Run until cancelled."""
        try:
            while True:
                await asyncio.sleep(IDLE_TIMEOUT_S)
                self._pool.stop_idle_workers()
        finally:
            self._pool.close()

    async def _run_job(self, job: CheckJob) -> None:
        async with self._locks.setdefault((job.analyst, job.is_heavy), asyncio.Lock()):
            if not self._replica.is_leader:  # Only the leader is sure to get the next prepare.
                return self._runner.cancel_job(job)
            try:
                result = await self._run_check(partial(job.check, False), job.is_heavy)
            except Exception:
                logger.exception("the check of release %s failed", job.release_id.hex())
                await asyncio.sleep(FAILURE_DELAY_S)
                return self._runner.cancel_job(job)
        self._runner.finish_job(job, result)

    async def _run_check(self, check: Callable[[], T], is_heavy: bool) -> T:
        try:
            return await self._pool.run_job(check, is_heavy=is_heavy)
        except WorkerStartError:
            async with self._thread_lock:  # Each further thread would slow the event loop more.
                return await asyncio.to_thread(check)
