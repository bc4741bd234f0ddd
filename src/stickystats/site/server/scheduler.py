"""Runs a site's scans on threads: in lanes by cost, and analysts in turn."""

import asyncio
import threading
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from queue import SimpleQueue
from typing import Generic, TypeVar

from stickystats.store.scan.timeslice import request_long_timeslice

Task = TypeVar("Task")
Result = TypeVar("Result")
_Inbox = SimpleQueue[list[Task] | None]


@dataclass(slots=True)
class Lane(Generic[Task]):
    free_slot_count: int
    max_batch_size: int = 1
    is_heavy: bool = True
    # Whether an analyst may start a task beside the lane's running tasks. For batches of one task.
    can_start: Callable[[str, list[Task]], bool] | None = None
    queues: dict[str, deque[Task]] = field(default_factory=dict)  # By analyst, next turn first.
    running_batches: dict[_Inbox[Task], list[Task]] = field(default_factory=dict)
    # A stack: the last thread to finish has warm caches.
    idle_inboxes: list[_Inbox[Task]] = field(default_factory=list)

    def take_batch(self) -> list[Task]:
        tasks: list[Task] = []
        while self.queues and len(tasks) < self.max_batch_size:
            if (analyst := self._find_next_analyst()) is None:
                break
            queue = self.queues.pop(analyst)
            tasks.append(queue.popleft())
            if queue:
                self.queues[analyst] = queue
        return tasks

    def _find_next_analyst(self) -> str | None:
        if self.can_start is None:
            return next(iter(self.queues))
        running_tasks = [task for batch in self.running_batches.values() for task in batch]
        return next((name for name in self.queues if self.can_start(name, running_tasks)), None)


class Scheduler(Generic[Task, Result]):
    """Each lane has its own threads, so that no task waits for one in another lane.

    A thread calls `run_batch`, which returns one result per task. Then the loop calls
    `complete_task` with each result, or with the batch's exception. A lane's tasks that wait
    together form one batch. Threads start on demand. The caller bounds the number of tasks. Valid
    on the loop thread only.
    """

    def __init__(
        self,
        lanes: Sequence[Lane[Task]],
        run_batch: Callable[[list[Task]], Sequence[Result | Exception]],
        complete_task: Callable[[Task, Result | Exception], None],
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._run_batch = run_batch
        self._complete_task = complete_task
        self._lanes = lanes
        self._inboxes: list[_Inbox[Task]] = []
        self._is_dispatch_scheduled = False
        self._is_closed = False

    def submit_task(self, task: Task, analyst: str, lane_index: int) -> None:
        self._lanes[lane_index].queues.setdefault(analyst, deque()).append(task)
        self.schedule_dispatch()

    def remove_tasks(self, predicate: Callable[[Task], bool]) -> list[Task]:
        """Remove and return the waiting tasks that satisfy `predicate`."""
        removed_tasks: list[Task] = []
        for lane in self._lanes:
            for analyst, queue in list(lane.queues.items()):
                for _ in range(len(queue)):
                    task = queue.popleft()
                    (removed_tasks if predicate(task) else queue).append(task)
                if not queue:
                    del lane.queues[analyst]
        return removed_tasks

    def close(self) -> None:
        """Drop the waiting tasks and the results of the running ones."""
        self._is_closed = True
        for inbox in self._inboxes:
            inbox.put(None)

    def schedule_dispatch(self) -> None:
        """Call this when the result of a lane's `can_start` may have changed.

        A thread that is woken before the loop has finished its work only waits for the GIL.
        """
        if not self._is_dispatch_scheduled:
            self._is_dispatch_scheduled = True
            self._loop.call_soon(self._dispatch_tasks)

    def _dispatch_tasks(self) -> None:
        self._is_dispatch_scheduled = False
        for lane in self._lanes:
            while lane.queues and lane.free_slot_count and not self._is_closed:
                if not (tasks := lane.take_batch()):
                    break
                try:
                    inbox = (
                        lane.idle_inboxes.pop() if lane.idle_inboxes else self._start_thread(lane)
                    )
                except (RuntimeError, MemoryError) as error:  # A limit on tasks or on memory.
                    for task in tasks:
                        self._complete_task(task, error)
                else:
                    lane.free_slot_count -= 1
                    lane.running_batches[inbox] = tasks
                    inbox.put(tasks)

    def _start_thread(self, lane: Lane[Task]) -> _Inbox[Task]:
        inbox: _Inbox[Task] = SimpleQueue()
        # A daemon, so that the process exits without waiting for a delay.
        threading.Thread(
            target=self._run_batches, args=(inbox, lane), name="draw", daemon=True
        ).start()
        self._inboxes.append(inbox)
        return inbox

    def _run_batches(self, inbox: _Inbox[Task], lane: Lane[Task]) -> None:
        if lane.is_heavy:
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
        lane: Lane[Task],
        tasks: list[Task],
        results: Sequence[Result | Exception],
    ) -> None:
        if self._is_closed:
            return
        lane.free_slot_count += 1
        del lane.running_batches[inbox]
        lane.idle_inboxes.append(inbox)
        for task, result in zip(tasks, results, strict=True):
            self._complete_task(task, result)
        if lane.queues:
            self.schedule_dispatch()
