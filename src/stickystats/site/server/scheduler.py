"""Runs a site's scans on threads: light ones first, and analysts in turn."""

import asyncio
import threading
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from queue import SimpleQueue
from typing import Generic, TypeVar

from stickystats.store.scan.timeslice import request_long_timeslice

MAX_LIGHT_BATCH_SIZE = 64

Task = TypeVar("Task")
Result = TypeVar("Result")
_Inbox = SimpleQueue[list[Task] | None]


@dataclass(slots=True)
class _Lane(Generic[Task]):
    free_slot_count: int
    max_batch_size: int
    queues: dict[str, deque[Task]] = field(default_factory=dict)  # By analyst, next turn first.
    # A stack: the last thread to finish has warm caches.
    idle_inboxes: list[_Inbox[Task]] = field(default_factory=list)

    def take_batch(self) -> list[Task]:
        tasks: list[Task] = []
        while self.queues and len(tasks) < self.max_batch_size:
            analyst = next(iter(self.queues))
            queue = self.queues.pop(analyst)
            tasks.append(queue.popleft())
            if queue:
                self.queues[analyst] = queue
        return tasks


class Scheduler(Generic[Task, Result]):
    """Light and heavy tasks have separate threads, so that neither kind waits for the other.

    A thread calls `run_batch`, which returns one result per task. Then the loop calls
    `complete_task` with each result, or with the batch's exception. Light tasks that wait together
    form one batch. Threads start on demand. The caller bounds the number of tasks. Valid on the
    loop thread only.
    """

    def __init__(
        self,
        light_slot_count: int,
        heavy_slot_count: int,
        run_batch: Callable[[list[Task]], Sequence[Result | Exception]],
        complete_task: Callable[[Task, Result | Exception], None],
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._run_batch = run_batch
        self._complete_task = complete_task
        self._light_lane: _Lane[Task] = _Lane(light_slot_count, MAX_LIGHT_BATCH_SIZE)
        self._heavy_lane: _Lane[Task] = _Lane(heavy_slot_count, 1)
        self._inboxes: list[_Inbox[Task]] = []
        self._is_dispatch_scheduled = False
        self._is_closed = False

    def submit_task(self, task: Task, analyst: str, is_heavy: bool) -> None:
        lane = self._heavy_lane if is_heavy else self._light_lane
        lane.queues.setdefault(analyst, deque()).append(task)
        self._schedule_dispatch()

    def close(self) -> None:
        """Drop the waiting tasks and the results of the running ones."""
        self._is_closed = True
        for inbox in self._inboxes:
            inbox.put(None)

    def _schedule_dispatch(self) -> None:
        """A thread that is woken before the loop has finished its work only waits for the GIL."""
        if not self._is_dispatch_scheduled:
            self._is_dispatch_scheduled = True
            self._loop.call_soon(self._dispatch_tasks)

    def _dispatch_tasks(self) -> None:
        self._is_dispatch_scheduled = False
        for lane in (self._light_lane, self._heavy_lane):
            while lane.queues and lane.free_slot_count and not self._is_closed:
                tasks = lane.take_batch()
                try:
                    inbox = (
                        lane.idle_inboxes.pop() if lane.idle_inboxes else self._start_thread(lane)
                    )
                except (RuntimeError, MemoryError) as error:  # A limit on tasks or on memory.
                    for task in tasks:
                        self._complete_task(task, error)
                else:
                    lane.free_slot_count -= 1
                    inbox.put(tasks)

    def _start_thread(self, lane: _Lane[Task]) -> _Inbox[Task]:
        inbox: _Inbox[Task] = SimpleQueue()
        threading.Thread(target=self._run_batches, args=(inbox, lane), name="draw").start()
        self._inboxes.append(inbox)
        return inbox

    def _run_batches(self, inbox: _Inbox[Task], lane: _Lane[Task]) -> None:
        if lane is self._heavy_lane:
            request_long_timeslice()
        while tasks := inbox.get():
            try:
                results = self._run_batch(tasks)
            except Exception as error:
                results = [error] * len(tasks)
            if not self._is_closed:
                self._loop.call_soon_threadsafe(self._complete_batch, inbox, lane, tasks, results)
            del tasks, results

    def _complete_batch(
        self,
        inbox: _Inbox[Task],
        lane: _Lane[Task],
        tasks: list[Task],
        results: Sequence[Result | Exception],
    ) -> None:
        if self._is_closed:
            return
        lane.free_slot_count += 1
        lane.idle_inboxes.append(inbox)
        for task, result in zip(tasks, results, strict=True):
            self._complete_task(task, result)
        if lane.queues:
            self._schedule_dispatch()
