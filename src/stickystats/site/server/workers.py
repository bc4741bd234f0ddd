"""Runs a participant's draw jobs on worker threads: scan and noise."""

import asyncio
import logging
from bisect import bisect_left
from collections.abc import Callable
from functools import partial
from itertools import groupby
from operator import attrgetter
from pathlib import Path
from typing import NamedTuple
from weakref import WeakValueDictionary

import numpy as np
from numpy.typing import NDArray

from stickystats.privacy.noise import add_noise
from stickystats.query.statistics.binding import BoundRelease
from stickystats.query.statistics.weight import is_heavy_release
from stickystats.site.commit.jobs import BindingResult, DrawJob, DrawValues
from stickystats.site.commit.sources.store_copies import StoreKey
from stickystats.site.server.analyst_pool import AnalystPool
from stickystats.site.server.cgroup import count_usable_cores
from stickystats.site.server.replica import SiteReplica
from stickystats.site.server.scheduler import Lane, Scheduler
from stickystats.site.server.storage.store_sync import StoreSync
from stickystats.site.server.storage.stores import StoreDirectory, StoreUnavailable
from stickystats.store.events.plan import EventPlan, plan_release
from stickystats.store.events.stopping import ScanStopped, ScanStopper
from stickystats.store.events.threads import ThreadAllocator
from stickystats.store.manifest import DamagedStore, MigrationPending, read_manifest
from stickystats.store.scan.delay import MAX_DELAY_RATIO
from stickystats.store.scan.splitting import CORE_COUNT

MAX_LIGHT_BATCH_SIZE = 64
LIGHT_SLOT_COUNT = min(4, CORE_COUNT)
HEAVY_SLOT_COUNT = 4 if CORE_COUNT >= 8 else 1
# An event release keeps its slot during its delay. The longest delay that it can get selects its
# lane, so that it waits only for delays of about its own length.
EVENT_LANE_BOUNDS_S = (2.0, 16.0)
EVENT_SLOT_COUNT = max(4, min(16, CORE_COUNT))  # Per lane.
# A scan is never preempted, so an analyst's scans, stopping or not, leave one slot of each lane.
MAX_ANALYST_EVENT_SLOTS = EVENT_SLOT_COUNT - 1
# By lane, without the scans that are stopping. One in the last lane can use a core for hours.
ANALYST_EVENT_SLOT_COUNTS = (MAX_ANALYST_EVENT_SLOTS, MAX_ANALYST_EVENT_SLOTS, 1)
MAX_DEFAULT_EVENT_THREADS = 15  # With more, the costliest scans only waited for memory.
PLANNING_WORKER_COUNT = 2
MAX_LIGHT_PLANNING_BYTES = 64 << 10
# A larger plan takes 5 to 500 MB, or its scan up to 760 MB instead of 140. It needs a slot while it
# waits or runs, and an analyst gets one.
MAX_SMALL_PLAN_CODES, MAX_SMALL_PLAN_MEMORY_SHARE = 50_000, 1 / 16
LARGE_PLAN_SLOT_COUNT = 4
STOP_CHECK_INTERVAL_S = 1.0

logger = logging.getLogger(__name__)


class _Task(NamedTuple):
    job: DrawJob
    key: StoreKey
    is_after_repair: bool
    plan: EventPlan | None = None
    completed: asyncio.Event | None = None
    stopper: ScanStopper | None = None


_get_target = attrgetter("key", "job.schema")


def compute_noisy_values(
    true_values: list[NDArray[np.int64]], job: DrawJob, noise_key: bytes
) -> list[bytes]:
    """Return each statistic's noisy values as little-endian int64, masked if it is pooled."""
    draws = []
    for draw_id, item, values in zip(job.draw_ids, job.statistics, true_values, strict=True):
        noisy_values = add_noise(
            noise_key, draw_id, job.fingerprint, item.noise_cost, item.sensitivity, values
        )
        draws.append(job.mask_draw(draw_id, item, noisy_values) if item.pooled else noisy_values)
    return draws


def is_heavy(job: DrawJob) -> bool:
    value_count = sum([statistic.value_count for statistic in job.statistics])
    return is_heavy_release([draw.definition for draw in job.entry.draws], value_count)


def _plan_events(bind: Callable[[], BindingResult], store_path: Path) -> EventPlan | DrawValues:
    """Runs in a worker process."""
    if not isinstance(release := bind(), BoundRelease):
        return release
    try:
        return plan_release(release, read_manifest(store_path).schema)
    except DamagedStore as error:
        raise StoreUnavailable(str(error)) from error


class DrawWorkers:
    """The participant bounds the number of jobs, and so the scheduler's queues."""

    def __init__(
        self,
        replica: SiteReplica,
        stores: StoreDirectory,
        store_sync: StoreSync,
        finish_job: Callable[[DrawJob, DrawValues], None],
        task_group: asyncio.TaskGroup,
        noise_key: bytes,
        event_thread_count: int | None = None,
    ) -> None:
        self._replica = replica
        self._stores = stores
        self._store_sync = store_sync
        self._finish_job = finish_job
        self._task_group = task_group
        self._noise_key = noise_key
        self.draw_count = 0
        # By default, an event scan leaves one core to the event loop and to other releases.
        self._event_threads = ThreadAllocator(
            event_thread_count or max(1, min(count_usable_cores() - 1, MAX_DEFAULT_EVENT_THREADS))
        )
        self._planning_pool = AnalystPool(PLANNING_WORKER_COUNT)
        self._large_plan_slots = asyncio.Semaphore(LARGE_PLAN_SLOT_COUNT)
        self._large_plan_locks = WeakValueDictionary[str, asyncio.Lock]()
        self._large_plan_waiters: dict[asyncio.Task[object], _Task] = {}
        self._scheduler: Scheduler[_Task, DrawValues] = Scheduler(
            [Lane(LIGHT_SLOT_COUNT, MAX_LIGHT_BATCH_SIZE, is_heavy=False), Lane(HEAVY_SLOT_COUNT)],
            self._run_batch,
            self._complete_task,
        )
        self._event_scheduler: Scheduler[_Task, DrawValues] = Scheduler(
            [
                Lane(EVENT_SLOT_COUNT, can_start=partial(self._can_start_scan, slot_count))
                for slot_count in ANALYST_EVENT_SLOT_COUNTS
            ],
            self._draw_event_values,
            self._complete_event_task,
        )

    async def run(self) -> None:
        """Run until cancelled."""
        await self._planning_pool.run()

    def start_job(self, job: DrawJob, is_after_repair: bool = False) -> None:
        if not job.statistics:
            asyncio.get_running_loop().call_soon(self._finish_job, job, [])
            return
        key = StoreKey(job.entry.dataset, job.entry.snapshot, job.fingerprint)
        task = _Task(job, key, is_after_repair)
        if job.has_events:
            self._task_group.create_task(self._submit_event_task(task))
        else:
            is_job_heavy = is_heavy(job)
            self._scheduler.submit_task(task, job.get_queue_name(is_job_heavy), is_job_heavy)

    def close(self) -> None:
        self._scheduler.close()
        self._event_scheduler.close()

    async def _submit_event_task(self, task: _Task) -> None:
        """A task that waits for a slot for large plans keeps no plan, and creates it again."""
        if (plan := await self._create_plan(task)) is None:
            return
        if (
            plan.count_codes() <= MAX_SMALL_PLAN_CODES
            and plan.memory_share <= MAX_SMALL_PLAN_MEMORY_SHARE
        ):
            self._queue_event_task(task, plan)
            return
        lock = self._large_plan_locks.setdefault(task.job.entry.analyst, asyncio.Lock())
        if lock.locked() or self._large_plan_slots.locked():
            plan = None
        self._drop_obsolete_event_tasks()
        waiter = asyncio.current_task()
        assert waiter is not None
        self._large_plan_waiters[waiter] = task
        async with lock, self._large_plan_slots:
            del self._large_plan_waiters[waiter]
            if plan := plan or await self._create_plan(task):
                await self._queue_event_task(task, plan).wait()

    async def _create_plan(self, task: _Task) -> EventPlan | None:
        """Without a plan, this completes `task`."""
        job, analyst = task.job, task.job.entry.analyst
        bind = job.create_binder(self._stores.vocabularies.get_vocabulary)
        create_plan = partial(_plan_events, bind, self._stores.get_path(task.key))
        is_large = (
            sum([len(draw.definition) for draw in job.entry.draws]) > MAX_LIGHT_PLANNING_BYTES
        )
        result: EventPlan | DrawValues | Exception = "retry"
        async with self._planning_pool.get_lock(analyst, is_large):
            if not self._is_task_obsolete(task):
                try:
                    result = await self._planning_pool.run_job(create_plan, is_large)
                except Exception as error:
                    result = error
        if isinstance(result, EventPlan):
            return result
        self._complete_task(task, result)
        return None

    def _queue_event_task(self, task: _Task, plan: EventPlan) -> asyncio.Event:
        """Return an event that is set when the task completes."""
        lane_index = bisect_left(EVENT_LANE_BOUNDS_S, plan.patient_time_s * MAX_DELAY_RATIO)
        completed, stopper = asyncio.Event(), ScanStopper(plan.patient_time_s)
        queued_task = task._replace(plan=plan, completed=completed, stopper=stopper)
        self._event_scheduler.submit_task(queued_task, task.job.entry.analyst, lane_index)
        self._drop_obsolete_event_tasks()
        self._stop_obsolete_scan(task, completed, stopper)
        return completed

    def _can_start_scan(self, slot_count: int, analyst: str, running_tasks: list[_Task]) -> bool:
        """A scan leaves `slot_count` when it becomes obsolete, a time that depends on no row."""
        tasks = [task for task in running_tasks if task.job.entry.analyst == analyst]
        needed_count = sum(not self._is_task_obsolete(task) for task in tasks)
        return len(tasks) < MAX_ANALYST_EVENT_SLOTS and needed_count < slot_count

    def _stop_obsolete_scan(
        self, task: _Task, completed: asyncio.Event, stopper: ScanStopper
    ) -> None:
        """Repeats until the task completes."""
        if not completed.is_set():
            if self._is_task_obsolete(task):
                stopper.request_stop()
                self._event_scheduler.schedule_dispatch()
            asyncio.get_running_loop().call_later(
                STOP_CHECK_INTERVAL_S, self._stop_obsolete_scan, task, completed, stopper
            )

    def _is_task_obsolete(self, task: _Task) -> bool:
        """An abort leaves its job with the participant. A restored release has attempt 0."""
        entry = task.job.entry
        if entry.attempt and (dataset := self._replica.machine.state.datasets.get(entry.dataset)):
            if dataset.has_vote(entry.attempt):
                return True
            snapshot = dataset.snapshots.get(entry.snapshot)
            if snapshot and snapshot.is_retired and not entry.is_vote_lost:
                return True  # The vote will be no, and the erasure waits for the scan.
        return not self._replica.is_job_needed(task.job)

    def _drop_obsolete_event_tasks(self) -> None:
        for task in self._event_scheduler.remove_tasks(self._is_task_obsolete):
            self._complete_task(task, "retry")
        for waiter, task in list(self._large_plan_waiters.items()):
            if self._is_task_obsolete(task):
                del self._large_plan_waiters[waiter]
                waiter.cancel()
                self._complete_task(task, "retry")

    def _complete_event_task(self, task: _Task, result: DrawValues | Exception) -> None:
        self._complete_task(task, result)
        self._drop_obsolete_event_tasks()

    def _complete_task(self, task: _Task, result: DrawValues | Exception) -> None:
        if task.completed:
            task.completed.set()
        is_store_unavailable = isinstance(result, StoreUnavailable)
        if isinstance(result, MigrationPending):
            self._store_sync.request_successor(task.key)
        if isinstance(result, MigrationPending | ScanStopped) or (
            is_store_unavailable and task.job.is_delegated
        ):
            result = "retry"  # StoreSync reports the cause. A leader must not wait for its repair.
        elif is_store_unavailable and not task.is_after_repair:
            self._task_group.create_task(self._recover_store(task))
            return
        elif isinstance(result, list):
            self.draw_count += len(result)
        elif isinstance(result, Exception):
            # A refusal could depend on the records, so the coordinator is left to resend.
            details = {"attempt": task.job.entry.attempt}
            logger.error("a draw job failed", exc_info=result, extra=details)
            result = "retry"
        self._finish_job(task.job, result)

    async def _recover_store(self, task: _Task) -> None:
        outcome = await self._store_sync.recover_store(task.key)
        if outcome == "repaired":
            self.start_job(task.job, is_after_repair=True)
        else:
            values: DrawValues = "store_lost" if outcome == "lost" else "retry"
            self._finish_job(task.job, values)

    def _run_batch(self, tasks: list[_Task]) -> list[DrawValues | Exception]:
        """Sorting gives each store one scan, and so one delay, in any order of `tasks`."""
        results: dict[_Task, DrawValues | Exception] = {}
        for _, items in groupby(sorted(tasks, key=attrgetter("key.directory_name")), _get_target):
            group = list(items)
            results.update(zip(group, self._run_group(group), strict=True))
        return [results[task] for task in tasks]

    def _run_group(self, tasks: list[_Task]) -> list[DrawValues | Exception]:
        try:
            return self._draw_values(tasks)
        except Exception as error:
            if len(tasks) == 1:
                return [error]
        # One job must not fail the others, or every resend could meet it again.
        return [result for task in tasks for result in self._run_group([task])]

    def _draw_values(self, tasks: list[_Task]) -> list[DrawValues | Exception]:
        """`tasks` share one verification of the store. True values end here."""
        first = tasks[0]
        jobs = [task.job for task in tasks if self._replica.is_job_needed(task.job)]
        results: dict[DrawJob, DrawValues] = {}
        if jobs:
            self._stores.record_scan(first.key)
            with self._stores.acquire(first.key) as store:
                outputs = store.evaluate_batch([job.statistics for job in jobs], first.job.schema)
                refused = {
                    job
                    for job in jobs
                    if store.misses_undotted_codes(job.unpaid_statistics, self._noise_key)
                }
            for job, true_values in zip(jobs, outputs, strict=True):
                if job in refused:
                    results[job] = "undotted"
                else:
                    results[job] = compute_noisy_values(true_values, job, self._noise_key)
        return [results.get(task.job, "retry") for task in tasks]

    def _draw_event_values(self, tasks: list[_Task]) -> list[DrawValues]:
        ((job, key, _, plan, _, stopper),) = tasks
        assert plan is not None
        if not self._replica.is_job_needed(job):
            return ["retry"]
        self._stores.record_scan(key)
        with self._stores.acquire(key) as store:
            if store.misses_undotted_codes(job.unpaid_statistics, self._noise_key):
                return ["undotted"]
            true_values = store.evaluate_plan(
                plan, stopper=stopper, threads=self._event_threads, analyst=job.entry.analyst
            )
        return [compute_noisy_values(true_values, job, self._noise_key)]
