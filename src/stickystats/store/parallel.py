"""An ordered parallel map with a bounded number of items in memory."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import islice
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")


def interleave_iterators(iterators: Iterable[Iterator[Item]], thread_count: int) -> Iterator[Item]:
    """Advance `thread_count` iterators at once, and yield their items in turn. None ends one."""
    remaining = iter(iterators)
    with ThreadPoolExecutor(thread_count, thread_name_prefix="read") as executor:

        def request_item(iterator: Iterator[Item]) -> tuple[Iterator[Item], Future[Item | None]]:
            return iterator, executor.submit(lambda: next(iterator, None))

        pending = deque(map(request_item, islice(remaining, thread_count)))
        while pending:
            iterator, future = pending.popleft()
            if (item := future.result()) is None:
                pending.extend(map(request_item, islice(remaining, 1)))
            else:
                pending.append(request_item(iterator))
                yield item


def map_in_order(
    function: Callable[[Item], Result], items: Iterable[Item], thread_count: int
) -> Iterator[Result]:
    pending: deque[Future[Result]] = deque()
    with ThreadPoolExecutor(thread_count, thread_name_prefix="load") as executor:
        for item in items:
            pending.append(executor.submit(function, item))
            if len(pending) > thread_count:
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()
