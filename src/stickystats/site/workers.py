"""Runs a participant's draw jobs on worker threads: drift check, scan and noise."""

import asyncio
import logging
import time
from collections.abc import Callable
from concurrent.futures import Executor

from stickystats.privacy.noise import sample_noise
from stickystats.site.drift import DriftMonitor, SourceCheck
from stickystats.site.jobs import DrawJob, DrawResult
from stickystats.site.reconciler import StoreReconciler
from stickystats.site.replica import SiteReplica
from stickystats.site.stores import StoreDirectory, StoreKey, StoreUnavailable
from stickystats.store.snapshot import Store

logger = logging.getLogger(__name__)


def compute_noisy_values(store: Store, job: DrawJob, noise_key: bytes) -> list[bytes]:
    """Return each statistic's noisy values as little-endian int64. True values stay in here."""
    noisy_values = []
    results = zip(job.draw_ids, job.statistics, store.evaluate(job.statistics), strict=True)
    for draw_id, statistic, true_values in results:
        cost, sensitivity = statistic.cost, statistic.sensitivity
        value_count = statistic.value_count
        noise = sample_noise(noise_key, draw_id, job.fingerprint, cost, sensitivity, value_count)
        noisy_values.append((true_values.reshape(value_count) + noise).astype("<i8").tobytes())
    return noisy_values


class DrawWorkers:
    """The participant bounds the number of jobs, and so the executor's queue."""

    def __init__(
        self,
        replica: SiteReplica,
        stores: StoreDirectory,
        reconciler: StoreReconciler,
        drift_monitor: DriftMonitor,
        executor: Executor,
        noise_key: bytes,
    ) -> None:
        self._replica = replica
        self._stores = stores
        self._reconciler = reconciler
        self._drift_monitor = drift_monitor
        self._executor = executor
        self._noise_key = noise_key

    async def run_job(self, job: DrawJob, is_job_needed: Callable[[DrawJob], bool]) -> None:
        key = StoreKey(job.entry.dataset, job.entry.snapshot, job.fingerprint)
        check = self._drift_monitor.get_check(key.dataset, job.sources)
        arguments = (job, key, check, time.monotonic_ns(), is_job_needed)
        loop = asyncio.get_running_loop()
        result = DrawResult(None, "retry")
        try:
            try:
                result = await loop.run_in_executor(self._executor, self._draw, *arguments)
            except StoreUnavailable:
                outcome = await self._reconciler.recover_store(key)
                if outcome == "repaired":
                    result = await loop.run_in_executor(self._executor, self._draw, *arguments)
                elif outcome == "lost":
                    result.values = "store_lost"
        except Exception:
            # A refusal could depend on the records, so the coordinator is left to resend.
            logger.exception("a draw job failed", extra={"attempt": job.entry.attempt})
        result.is_drifted = check.is_drifted
        self._replica.wake_participant().finish_job(job, result)

    def _draw(
        self,
        job: DrawJob,
        key: StoreKey,
        check: SourceCheck,
        requested_at_ns: int,
        is_job_needed: Callable[[DrawJob], bool],
    ) -> DrawResult:
        if not is_job_needed(job):
            return DrawResult(None, "retry")
        check.refresh(requested_at_ns)
        if check.is_drifted:
            return DrawResult(True, "retry")
        if not job.statistics:
            return DrawResult(check.is_drifted, [])
        with self._stores.acquire(key) as store:
            return DrawResult(check.is_drifted, compute_noisy_values(store, job, self._noise_key))
