"""Runs a site's scans on threads: light ones first, and analysts in turn."""

import asyncio
import threading
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from queue import SimpleQueue
from typing import Any, NamedTuple

MAX_LIGHT_BATCH_SIZE = 8


class Task(NamedTuple):
    """`run` is called on a thread. Then the loop calls `complete` with its result or exception."""

    run: Callable[[], Any]
    complete: Callable[[Any], None]


@dataclass(slots=True)
class _Lane:
    free_slot_count: int
    max_batch_size: int
    queues: dict[str, deque[Task]] = field(default_factory=dict)  # By analyst, next turn first.

    def take_batch(self) -> list[Task]:
        tasks: list[Task] = []
        while self.queues and len(tasks) < self.max_batch_size:
            analyst = next(iter(self.queues))
            queue = self.queues.pop(analyst)
            tasks.append(queue.popleft())
            if queue:
                self.queues[analyst] = queue
        return tasks


_Inbox = SimpleQueue[tuple[_Lane, list[Task]] | None]


def _run_task(task: Task) -> object:
    try:
        return task.run()
    except Exception as error:
        return error


class Scheduler:
    """Light and heavy tasks have separate slots, so that neither kind waits for the other.

    Light tasks that wait together share one thread switch. Threads start on demand. The caller
    bounds the number of tasks. Valid on the loop thread only.
    """

    def __init__(self, light_slot_count: int, heavy_slot_count: int) -> None:
        self._loop = asyncio.get_running_loop()
        self._light_lane = _Lane(light_slot_count, MAX_LIGHT_BATCH_SIZE)
        self._heavy_lane = _Lane(heavy_slot_count, 1)
        self._inboxes: list[_Inbox] = []
        self._idle_inboxes: list[_Inbox] = []  # A stack: the last thread to finish has warm caches.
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
                lane.free_slot_count -= 1
                inbox = self._idle_inboxes.pop() if self._idle_inboxes else self._start_thread()
                inbox.put((lane, lane.take_batch()))

    def _start_thread(self) -> _Inbox:
        inbox: _Inbox = SimpleQueue()
        self._inboxes.append(inbox)
        threading.Thread(target=self._run_batches, args=(inbox,), name="draw").start()
        return inbox

    def _run_batches(self, inbox: _Inbox) -> None:
        while batch := inbox.get():
            results = [_run_task(task) for task in batch[1]]
            if not self._is_closed:
                self._loop.call_soon_threadsafe(self._complete_batch, inbox, *batch, results)
            del batch, results

    def _complete_batch(
        self, inbox: _Inbox, lane: _Lane, tasks: list[Task], results: list[object]
    ) -> None:
        if self._is_closed:
            return
        lane.free_slot_count += 1
        self._idle_inboxes.append(inbox)
        for task, result in zip(tasks, results, strict=True):
            task.complete(result)
        if lane.queues:
            self._schedule_dispatch()
