"""A pool of worker processes for CPU-bound jobs, so that the event loop never runs one.

`concurrent.futures.ProcessPoolExecutor` is unsuitable: one dead worker breaks the whole executor,
its workers outlive a parent that gets SIGKILL, and its single queue puts small jobs behind heavy
ones. A worker starts when a job finds none idle.
"""

import asyncio
import logging
import os
import pickle
import select
import signal
import socket
import sys
import time
import traceback
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import AsyncExitStack, suppress
from typing import Any, Protocol, TypeVar, cast

from stickystats.runtime.channel import Channel, create_socket_pair, encode_frame
from stickystats.runtime.memory import release_memory, retain_freed_memory
from stickystats.runtime.net.framing import FRAME_LENGTH
from stickystats.runtime.scheduling import disable_wakeup_preemption

logger = logging.getLogger(__name__)

T = TypeVar("T")
_Outcome = tuple[object, Exception | None]
_idle_steps: list[Callable[[], object]] = []  # Of this worker process.

MAX_WORKER_COUNT = 16
MIN_WORKER_COUNT = 2  # Heavy jobs occupy at most half of the workers.
MAX_JOB_ATTEMPTS = 2
MAX_LIGHT_CPU_TIME_S = 0.5  # A job that takes longer becomes heavy.
# From its submission. The largest job takes seconds, so only a hang or a flood reaches this.
JOB_TIMEOUT_S = 120.0
IDLE_TIMEOUT_S = 20.0
# Per worker. On a virtual machine, faulting in a large job's buffers took longer than the job.
MAX_RETAINED_BYTES = 128 << 20


class WorkerError(Exception):
    """A job timed out, or every worker that was given it died or failed to start."""


class _NoHeavySlot(Exception):
    """A running job became heavy while all slots for heavy jobs were occupied."""


class ProcessStarter(Protocol):
    def start_process(
        self, main: Callable[[Sequence[socket.socket]], None], sockets: Sequence[socket.socket]
    ) -> Callable[[], None]:
        """Return a function that kills the process. `main` must be picklable. Raises `OSError`."""


def get_core_count() -> int:
    return len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1


class WorkerStartError(WorkerError):
    """No process could be created for a job's last attempt."""


class WorkerPool:
    def __init__(self, starter: ProcessStarter, core_count: int) -> None:
        worker_count = max(MIN_WORKER_COUNT, min(core_count, MAX_WORKER_COUNT))
        self._starter = starter
        self._slots = asyncio.Semaphore(worker_count)
        self._heavy_slots = asyncio.Semaphore(worker_count // 2)
        self._idle_workers: list[_Worker] = []
        self._last_job_time_s = 0.0
        self.core_count = core_count
        self.job_count = 0  # Running and queued.

    async def run_job(self, job: Callable[[], T], *, is_heavy: bool) -> T:
        """Call the picklable `job` in a worker. Raises its exception, or `WorkerError`.

        A light job that becomes heavy while no such slot is free is killed, and later runs again.
        """
        self.job_count += 1
        try:
            async with asyncio.timeout(JOB_TIMEOUT_S):
                try:
                    result, error = await self._run_in_slot(job, is_heavy)
                except _NoHeavySlot:
                    result, error = await self._run_in_slot(job, is_heavy=True)
        except TimeoutError:
            raise WorkerError(f"a job did not finish within {JOB_TIMEOUT_S:g} s") from None
        finally:
            self.job_count -= 1
            self._last_job_time_s = time.monotonic()
        if error is not None:
            raise error
        return cast(T, result)

    def stop_idle_workers(self) -> None:
        """An idle pool keeps one worker, since a new one is slow until its pages are mapped."""
        if not self.job_count and time.monotonic() >= self._last_job_time_s + IDLE_TIMEOUT_S:
            while len(self._idle_workers) > 1:
                self._idle_workers.pop(0).channel.close()

    def close(self) -> None:
        while self._idle_workers:
            self._idle_workers.pop().channel.close()

    async def _run_in_slot(self, job: Callable[[], object], is_heavy: bool) -> _Outcome:
        async def make_heavy() -> None:
            nonlocal is_heavy
            if not is_heavy:
                if self._heavy_slots.locked():
                    raise _NoHeavySlot
                await slots.enter_async_context(self._heavy_slots)
                is_heavy = True

        async with AsyncExitStack() as slots:
            if is_heavy:
                await slots.enter_async_context(self._heavy_slots)
            await slots.enter_async_context(self._slots)
            return await self._run_attempts(job, is_heavy, make_heavy)

    async def _run_attempts(
        self, job: Callable[[], object], is_heavy: bool, make_heavy: Callable[[], Awaitable[None]]
    ) -> _Outcome:
        for _ in range(MAX_JOB_ATTEMPTS):
            worker = self._take_worker(is_heavy)
            try:
                outcome = await worker.run_job(job, make_heavy)
            except OSError as error:
                logger.warning("a worker process died or failed to start: %s", error)
            else:
                self._idle_workers.append(worker)
                return outcome
        error_type = WorkerError if worker.has_started else WorkerStartError
        raise error_type(f"{MAX_JOB_ATTEMPTS} workers died or failed to start on a job")

    def _take_worker(self, is_heavy: bool) -> "_Worker":
        """Prefer the most recently used worker; for a heavy job, one that has the memory mapped."""
        workers = self._idle_workers = [
            item for item in self._idle_workers if not item.channel.is_closed
        ]
        workers.sort(key=lambda worker: is_heavy and worker.has_run_heavy_job)
        worker = workers.pop() if workers else _Worker(self._starter)
        worker.has_run_heavy_job |= is_heavy
        return worker


class _Worker:
    """The replica's end of one worker process, which starts with its first job."""

    def __init__(self, starter: ProcessStarter) -> None:
        self._starter = starter
        self._kill_process: Callable[[], None] | None = None
        self._outcomes: asyncio.Queue[_Outcome | str | None] = asyncio.Queue()
        self.has_run_heavy_job = False
        self.channel = Channel(self._outcomes.put_nowait)
        self.channel.on_close = self._handle_close

    @property
    def has_started(self) -> bool:
        return self._kill_process is not None

    async def run_job(
        self, job: Callable[[], object], make_heavy: Callable[[], Awaitable[None]]
    ) -> _Outcome:
        """Raises `OSError` if the process ends. Any exception, a cancellation too, kills it."""
        try:
            if self._kill_process is None:
                own_socket, worker_socket = create_socket_pair()
                with worker_socket:
                    await self.channel.connect(own_socket)
                    self._kill_process = self._starter.start_process(_serve_jobs, [worker_socket])
            self.channel.send_message(job)
            while isinstance(outcome := await self._outcomes.get(), str):
                await make_heavy()
            if outcome is None:
                raise ChildProcessError("its socket was closed")
        except BaseException:
            self.channel.close()
            raise
        return outcome

    def _handle_close(self) -> None:
        self._outcomes.put_nowait(None)
        if self._kill_process is not None:
            self._kill_process()


def set_idle_steps(steps: Iterable[Callable[[], object]]) -> None:
    """Call from a job. Its worker then runs the short `steps`, last first, while no job waits."""
    _idle_steps[:] = steps


def _serve_jobs(sockets: Sequence[socket.socket]) -> None:
    """The main function of a worker process."""
    disable_wakeup_preemption()
    retain_freed_memory(MAX_RETAINED_BYTES)
    (connection,) = sockets

    def send_message(message: _Outcome | str) -> None:
        for chunk in encode_frame([message]):
            connection.sendall(chunk)

    signal.signal(signal.SIGPROF, lambda *_: send_message("heavy"))
    signal.siginterrupt(signal.SIGPROF, False)
    with connection.makefile("rb") as file, suppress(ConnectionError):
        while header := file.read(FRAME_LENGTH.size):
            (size_bytes,) = FRAME_LENGTH.unpack(header)
            if len(frame := file.read(size_bytes)) < size_bytes:
                return
            (job,) = pickle.loads(frame)
            del frame  # So that the job can reuse its memory.
            send_message(_execute_job(job))
            del job
            while _idle_steps and not select.select([connection], [], [], 0)[0]:
                _idle_steps.pop()()
            if not select.select([connection], [], [], IDLE_TIMEOUT_S)[0]:
                release_memory()


def _execute_job(job: Callable[[], Any]) -> tuple[Any, Exception | None]:
    signal.setitimer(signal.ITIMER_PROF, MAX_LIGHT_CPU_TIME_S)
    try:
        return job(), None
    except Exception as error:
        error.add_note("In a worker:\n" + "".join(traceback.format_tb(error.__traceback__)))
        return None, error
    finally:
        signal.setitimer(signal.ITIMER_PROF, 0)
