"""Maps a function that releases the GIL over a release's sites, on several threads."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")

MAX_THREAD_COUNT = 4  # 8 were no faster; see journal/coordinator-throughput.md.

_executor = ThreadPoolExecutor(MAX_THREAD_COUNT - 1)  # It starts threads on first use.


def map_in_threads(
    function: Callable[[Item], Result], items: Sequence[Item], thread_count: int
) -> list[Result]:
    """Return the results in order. The calling thread is one of the `thread_count`."""
    if thread_count == 1:
        return list(map(function, items))
    results: dict[int, Result] = {}
    # One shared iterator, so that a thread which the scheduler starts late delays nothing.
    remaining = enumerate(items)

    def map_remaining() -> None:
        for index, item in remaining:
            results[index] = function(item)

    futures = [_executor.submit(map_remaining) for _ in range(min(thread_count, len(items)) - 1)]
    map_remaining()
    for future in futures:
        if not future.cancel():
            future.result()
    return [results[index] for index in range(len(items))]
