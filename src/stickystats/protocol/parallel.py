"""Maps a function that releases the GIL over a release's sites, on several threads."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")

MAX_THREAD_COUNT = 8
# Decryption and hashing take the GIL once per site. More threads would queue for it.
MAX_SITE_THREAD_COUNT = 3
# Large enough that a task outlasts a thread's wake-up, and small enough to balance the threads.
VALUES_PER_TASK = 200_000

# It starts threads on first use.
_executor = ThreadPoolExecutor(MAX_THREAD_COUNT - 1)


def split_sites(site_count: int, value_count: int) -> list[slice]:
    """Return one range of roster indexes per task, given the number of values per site."""
    step = max(VALUES_PER_TASK // value_count, 1)
    return [slice(start, min(start + step, site_count)) for start in range(0, site_count, step)]


def start_task(function: Callable[[], Result], *, is_background: bool) -> Callable[[], Result]:
    """Run `function` on another thread or at once. Return a function that waits for its result."""
    if is_background:
        future = _executor.submit(function)
        # The caller may be an event loop, which must not wait for another document's tasks.
        return lambda: function() if future.cancel() else future.result()
    result = function()
    return lambda: result


def map_in_threads(
    function: Callable[[Item], Result], items: Sequence[Item], thread_count: int
) -> list[Result]:
    """Return the results in order. The calling thread is one of the `thread_count`."""
    if min(thread_count, len(items)) <= 1:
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
