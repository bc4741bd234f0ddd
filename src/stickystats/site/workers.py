"""Runs a participant's draw jobs on worker threads: drift check, scan and noise."""

import asyncio
import logging
import time
from functools import partial

from stickystats.privacy.noise import add_noise
from stickystats.query.weight import is_heavy_release
from stickystats.site.drift import DriftMonitor, SourceCheck
from stickystats.site.jobs import DrawJob, DrawResult, DrawValues
from stickystats.site.reconciler import StoreReconciler
from stickystats.site.replica import SiteReplica
from stickystats.site.scheduler import Scheduler, Task
from stickystats.site.stores import StoreDirectory, StoreKey, StoreUnavailable
from stickystats.store.snapshot import Store

logger = logging.getLogger(__name__)


def compute_noisy_values(store: Store, job: DrawJob, noise_key: bytes) -> list[bytes]:
    """Return each statistic's noisy values as little-endian int64. True values stay in here."""
    results = zip(job.draw_ids, job.statistics, store.evaluate(job.statistics), strict=True)
    return [
        add_noise(noise_key, draw_id, job.fingerprint, item.cost, item.sensitivity, true_values)
        for draw_id, item, true_values in results
    ]


def is_heavy(job: DrawJob) -> bool:
    value_count = sum([statistic.value_count for statistic in job.statistics])
    return is_heavy_release([draw.definition for draw in job.entry.draws], value_count)


class DrawWorkers:
    """The participant bounds the number of jobs, and so the scheduler's queues."""

    def __init__(
        self,
        replica: SiteReplica,
        stores: StoreDirectory,
        reconciler: StoreReconciler,
        drift_monitor: DriftMonitor,
        scheduler: Scheduler,
        task_group: asyncio.TaskGroup,
        noise_key: bytes,
    ) -> None:
        self._replica = replica
        self._stores = stores
        self._reconciler = reconciler
        self._drift_monitor = drift_monitor
        self._scheduler = scheduler
        self._task_group = task_group
        self._noise_key = noise_key

    def start_job(self, job: DrawJob, is_after_repair: bool = False) -> None:
        key = StoreKey(job.entry.dataset, job.entry.snapshot, job.fingerprint)
        check = self._drift_monitor.get_check(key.dataset, job.sources)

        def complete_job(result: DrawValues | Exception) -> None:
            if isinstance(result, StoreUnavailable) and not is_after_repair:
                self._task_group.create_task(self._recover_store(job, key, check))
                return
            if isinstance(result, Exception):
                # A refusal could depend on the records, so the coordinator is left to resend.
                details = {"attempt": job.entry.attempt}
                logger.error("a draw job failed", exc_info=result, extra=details)
                result = "retry"
            self._replica.finish_job(job, DrawResult(check.is_drifted, result))

        task = Task(partial(self._draw, job, key, check, time.monotonic_ns()), complete_job)
        self._scheduler.submit_task(task, job.entry.analyst, is_heavy(job))

    async def _recover_store(self, job: DrawJob, key: StoreKey, check: SourceCheck) -> None:
        outcome = await self._reconciler.recover_store(key)
        if outcome == "repaired":
            self.start_job(job, is_after_repair=True)
        else:
            values: DrawValues = "store_lost" if outcome == "lost" else "retry"
            self._replica.finish_job(job, DrawResult(check.is_drifted, values))

    def _draw(
        self, job: DrawJob, key: StoreKey, check: SourceCheck, requested_at_ns: int
    ) -> DrawValues:
        if not self._replica.is_job_needed(job):
            return "retry"
        check.refresh(requested_at_ns)
        if check.is_drifted:
            return "retry"
        if not job.statistics:
            return []
        with self._stores.acquire(key) as store:
            return compute_noisy_values(store, job, self._noise_key)
