"""Assembles documents in the replica's own process while it has few open requests.

That saves two process switches, and two copies of every reply and of the document. The work that
needs no value is done during the site rounds, when the event loop is idle.
See journal/assembly-overlap.md.
"""

import asyncio
import traceback
from collections.abc import Sequence

from stickystats.coordinator.pool import WorkerError, WorkerPool
from stickystats.coordinator.state import Request
from stickystats.protocol.document import AssemblyJob, assemble_document, plan_definition
from stickystats.protocol.parallel import MAX_THREAD_COUNT
from stickystats.protocol.results import ResultPlan
from stickystats.protocol.seal import InvalidReply
from stickystats.runtime.memory import prefault_heap

MAX_OPEN_REQUESTS = 4
MAX_PLANNED_RELEASES = 2 * MAX_OPEN_REQUESTS  # A refused release's plan stays until it is evicted.
# These four limits keep each step on the event loop under about 10 ms.
MAX_SITE_COUNT = 63
MAX_MEASURE_COUNT = 16  # Means and variances, which take up to 0.4 ms each.
MAX_DEFINITION_BYTES = 32 << 10
MAX_INLINE_VALUES = 32_000  # Of all sites, as below.
MAX_VALUES = 1_300_000  # On threads, which need about 30 MB for so many counts.
# Peak heap use per count, from the sealed replies to the response.
LEADER_BYTES_PER_VALUE = 28
FOLLOWER_BYTES_PER_VALUE = 8


class LocalAssembler:
    def __init__(self, pool: WorkerPool) -> None:
        self._pool = pool
        self._plans: dict[bytes, list[ResultPlan]] = {}  # By release id, oldest first.
        self._tasks: set[asyncio.Task[None]] = set()
        self._thread_lock = asyncio.Lock()

    def prepare_assembly(self, request: Request, site_count: int, is_leader: bool) -> None:
        """Start to prepare for the document of `request`, unless it exceeds a limit."""
        total_value_count = site_count * request.value_count
        if (
            site_count <= MAX_SITE_COUNT
            and total_value_count <= MAX_VALUES
            and max(map(len, request.definitions)) <= MAX_DEFINITION_BYTES
            and (is_leader or total_value_count > MAX_INLINE_VALUES)
            and len(self._tasks) < MAX_OPEN_REQUESTS
        ):
            task = asyncio.create_task(self._run_preparation(request, site_count, is_leader))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)

    async def assemble_document(self, job: AssemblyJob) -> bytes | None:
        """Return the stored form, or None if `job` needs a worker. Raises `WorkerError`."""
        plans = self._plans.pop(job.release_id, None)
        if plans is None:
            return None
        value_count = sum(plan.statistic.value_count for plan in plans)
        thread_count = min(self._pool.core_count, MAX_THREAD_COUNT)
        if len(job.replies) * value_count <= MAX_INLINE_VALUES:
            return _run_assembly(job, thread_count, plans)
        if self._thread_lock.locked():
            return None
        async with self._thread_lock:
            return await asyncio.to_thread(_run_assembly, job, thread_count, plans)

    async def _run_preparation(self, request: Request, site_count: int, is_leader: bool) -> None:
        if is_leader:
            plans = []
            for definition in request.definitions:
                await asyncio.sleep(0)  # The first time, so that the prepares leave before this.
                plans.append(plan_definition(definition, site_count))
            if sum(plan.statistic.measure is not None for plan in plans) <= MAX_MEASURE_COUNT:
                self._plans[request.release_id] = plans
            if len(self._plans) > MAX_PLANNED_RELEASES:
                del self._plans[next(iter(self._plans))]
            self._pool.record_demand()  # A burst must not have to wait for workers to start.
        if (total_value_count := site_count * request.value_count) > MAX_INLINE_VALUES:
            bytes_per_value = LEADER_BYTES_PER_VALUE if is_leader else FOLLOWER_BYTES_PER_VALUE
            await asyncio.to_thread(prefault_heap, total_value_count * bytes_per_value)


def _run_assembly(job: AssemblyJob, thread_count: int, plans: Sequence[ResultPlan]) -> bytes:
    """Fail as a worker does, since an exception on the event loop would end the replica."""
    try:
        return assemble_document(job, thread_count, plans)
    except InvalidReply as error:
        raise WorkerError(str(error)) from None
    except Exception:
        raise WorkerError(traceback.format_exc()) from None
