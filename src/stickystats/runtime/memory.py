"""Controls when garbage is collected, and when glibc returns freed memory to the kernel."""

import asyncio
import ctypes
import gc
import random
from collections.abc import Iterator
from contextlib import contextmanager

TRIM_INTERVAL_S = 10.0
# With Python's 700, every open request outlives several collections, which took 9% of a busy loop.
YOUNG_GENERATION_SIZE = 10_000
MMAP_THRESHOLD_BYTES = 32 << 20  # The largest that glibc accepts.
TRIM_THRESHOLD_BYTES = 48 << 20
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8  # From glibc's malloc.h.

_libc = ctypes.CDLL(None)
_malloc_trim, _mallopt = getattr(_libc, "malloc_trim", None), getattr(_libc, "mallopt", None)


def trim_heap() -> None:
    """Do nothing with a C library that has no `malloc_trim`."""
    if _malloc_trim is not None:
        _malloc_trim(ctypes.c_size_t(0))


def use_single_arena() -> None:
    """Call before any thread starts. `trim_heap` leaves up to 64 MB in each thread's own arena."""
    if _mallopt is not None:
        _mallopt(_M_ARENA_MAX, 1)


def enlarge_young_generation() -> None:
    gc.set_threshold(YOUNG_GENERATION_SIZE)


def release_memory() -> None:
    """For an idle process. A full collection also empties the interpreter's free lists."""
    gc.collect()
    trim_heap()


async def trim_heap_periodically() -> None:
    while True:
        await asyncio.sleep(TRIM_INTERVAL_S * random.uniform(0.5, 1.5))
        await asyncio.to_thread(trim_heap)


def retain_freed_memory(max_retained_bytes: int = TRIM_THRESHOLD_BYTES) -> None:
    """Make glibc reuse freed buffers, instead of unmapping them and faulting them in again."""
    if _mallopt is not None:
        _mallopt(_M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES)
        _mallopt(_M_TRIM_THRESHOLD, max_retained_bytes)


@contextmanager
def pause_garbage_collection() -> Iterator[None]:
    """For bounded work that builds many objects and no cycles, which collections would rescan."""
    gc.disable()
    try:
        yield
    finally:
        gc.enable()
