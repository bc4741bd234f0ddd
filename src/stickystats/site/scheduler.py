"""Runs a site's scans on threads: light ones first, and analysts in turn."""

import asyncio
import threading
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from queue import SimpleQueue
from typing import Any, NamedTuple


class Task(NamedTuple):
    """`run` is called on a thread. Then the loop calls `complete` with its result or exception."""

    run: Callable[[], Any]
    complete: Callable[[Any], None]


@dataclass(slots=True)
class _Lane:
    free_slot_count: int
    queues: dict[str, deque[Task]] = field(default_factory=dict)  # By analyst, next turn first.

    def take_task(self) -> Task:
        analyst = next(iter(self.queues))
        queue = self.queues.pop(analyst)
        task = queue.popleft()
        if queue:
            self.queues[analyst] = queue
        return task


_Inbox = SimpleQueue[tuple[_Lane, Task] | None]


class Scheduler:
    """Light and heavy tasks have separate slots, so that neither kind waits for the other.

    Threads start on demand. The caller bounds the number of tasks. Valid on the loop thread only.
    """

    def __init__(self, light_slot_count: int, heavy_slot_count: int) -> None:
        self._loop = asyncio.get_running_loop()
        self._light_lane = _Lane(light_slot_count)
        self._heavy_lane = _Lane(heavy_slot_count)
        self._inboxes: list[_Inbox] = []
        self._idle_inboxes: list[_Inbox] = []  # A stack: the last thread to finish has warm caches.
        self._is_closed = False

    def submit_task(self, task: Task, analyst: str, is_heavy: bool) -> None:
        lane = self._heavy_lane if is_heavy else self._light_lane
        if lane.free_slot_count:
            lane.free_slot_count -= 1
            inbox = self._idle_inboxes.pop() if self._idle_inboxes else self._start_thread()
            inbox.put((lane, task))
        else:
            lane.queues.setdefault(analyst, deque()).append(task)

    def close(self) -> None:
        """Drop the waiting tasks and the results of the running ones."""
        self._is_closed = True
        for inbox in self._inboxes:
            inbox.put(None)

    def _start_thread(self) -> _Inbox:
        inbox: _Inbox = SimpleQueue()
        self._inboxes.append(inbox)
        threading.Thread(target=self._run_tasks, args=(inbox,), name="draw").start()
        return inbox

    def _run_tasks(self, inbox: _Inbox) -> None:
        while assignment := inbox.get():
            try:
                result = assignment[1].run()
            except Exception as error:
                result = error
            if not self._is_closed:
                self._loop.call_soon_threadsafe(self._complete_task, inbox, *assignment, result)
            del assignment, result

    def _complete_task(self, inbox: _Inbox, lane: _Lane, task: Task, result: object) -> None:
        if self._is_closed:
            return
        if lane.queues:
            inbox.put((lane, lane.take_task()))
        else:
            lane.free_slot_count += 1
            self._idle_inboxes.append(inbox)
        task.complete(result)
