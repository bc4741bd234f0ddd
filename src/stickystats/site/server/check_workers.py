"""Runs a participant's `CheckJob`s in worker processes."""

import asyncio
import logging
from functools import partial

from stickystats.runtime.pool import get_core_count
from stickystats.site.commit.votes.checks import CheckJob, CheckRunner
from stickystats.site.server.analyst_pool import AnalystPool
from stickystats.site.server.replica import SiteReplica

MAX_WORKER_COUNT = 4
# Without it, a worker that keeps failing would be logged for each pending release at each prepare.
FAILURE_DELAY_S = 2.0

logger = logging.getLogger(__name__)


class CheckWorkers:
    def __init__(
        self, replica: SiteReplica, runner: CheckRunner, task_group: asyncio.TaskGroup
    ) -> None:
        self._replica = replica
        self._runner = runner
        self._task_group = task_group
        self._pool = AnalystPool(min(MAX_WORKER_COUNT, get_core_count()))

    def start_job(self, job: CheckJob) -> None:
        self._task_group.create_task(self._run_job(job))

    async def run(self) -> None:
        """Run until cancelled."""
        await self._pool.run()

    async def _run_job(self, job: CheckJob) -> None:
        async with self._pool.get_lock(job.analyst, job.is_heavy):
            if not self._replica.is_leader:  # Only the leader is sure to get the next prepare.
                return self._runner.cancel_job(job)
            try:
                result = await self._pool.run_job(partial(job.check, False), job.is_heavy)
            except Exception:
                logger.exception("the check of release %s failed", job.release_id.hex())
                await asyncio.sleep(FAILURE_DELAY_S)
                return self._runner.cancel_job(job)
        self._runner.finish_job(job, result)
