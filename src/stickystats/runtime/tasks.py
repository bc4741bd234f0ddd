"""Owners for callbacks, and for tasks that start where no `asyncio.TaskGroup` is open."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any


def set_callback_error_handler(on_error: Callable[[dict[str, Any]], None]) -> None:
    """Pass the context of each callback's exception in the running loop to `on_error`.

    The loop would only log it, and nothing would finish that callback's work.
    """

    def handle_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        (on_error if "handle" in context else loop.default_exception_handler)(context)

    asyncio.get_running_loop().set_exception_handler(handle_exception)


async def run_until_callback_error(coroutine: Coroutine[Any, Any, None]) -> None:
    """Run a child process's main coroutine, and raise the first exception of any callback."""
    loop = asyncio.get_running_loop()
    failure: asyncio.Future[None] = loop.create_future()

    def record_failure(context: dict[str, Any]) -> None:
        if failure.done():
            loop.default_exception_handler(context)
        else:
            failure.set_exception(context["exception"])

    set_callback_error_handler(record_failure)
    futures = (asyncio.create_task(coroutine), failure)
    finished, _ = await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
    for future in finished:
        future.result()


class TaskOwner:
    """Holds its tasks until they end, and passes each one's exception to `on_error`."""

    def __init__(self, on_error: Callable[[Exception], None]) -> None:
        self._on_error = on_error
        self._tasks: set[asyncio.Task[None]] = set()

    def __len__(self) -> int:
        return len(self._tasks)

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and isinstance(error := task.exception(), Exception):
            self._on_error(error)
