"""Interleaves a repair's generators, so that their round trips and computations overlap."""

from collections import deque
from collections.abc import Callable, Collection, Generator, Iterable
from typing import Any, Generic, TypeVar

T = TypeVar("T")
Task = Generator[None, None, T]


class Future(Generic[T]):
    """A task that runs up to its first wait at once, and continues at each `poll`."""

    result: T

    def __init__(self, task: Task[T]) -> None:
        self._task = task
        self.is_done = False
        self.poll()

    def poll(self) -> bool:
        """Return whether `result` is set. An exception of the task propagates."""
        if not self.is_done:
            try:
                next(self._task)
            except StopIteration as end:
                self.is_done, self.result = True, end.value
        return self.is_done


def wait_for_result(future: Future[T], others: Collection[Future[Any]] = ()) -> Task[T]:
    """Also poll `others`, so that they resend and time out."""
    while not future.poll():
        yield
        for other in others:
            other.poll()
    return future.result


def run_pipeline(
    items: Iterable[T],
    prepare: Callable[[T], Task[None]],
    finish: Callable[[T], Task[None]],
    max_prepared_count: int,
) -> Task[None]:
    """Prepare several items concurrently, and finish one at a time, in order."""
    waiting, futures = deque(items), deque[Future[None]]()
    for item in list(waiting):
        while waiting and len(futures) < max_prepared_count:
            futures.append(Future(prepare(waiting.popleft())))
        yield from wait_for_result(futures.popleft(), futures)
        yield from wait_for_result(Future(finish(item)), futures)
