"""Controls when garbage is collected, and when glibc returns freed memory to the kernel."""

import asyncio
import ctypes
import gc
import mmap
import random
from collections.abc import Iterator
from contextlib import contextmanager

TRIM_INTERVAL_S = 10.0
MMAP_THRESHOLD_BYTES = 32 << 20  # The largest that glibc accepts.
TRIM_THRESHOLD_BYTES = 48 << 20
MAX_PREFAULT_BYTES = 30 << 20  # Below the threshold, so that it comes from the heap.
MAX_PREFAULTED_HEAP_BYTES = 128 << 20  # Prefaulting makes every trimmed page resident again.
PREFAULT_STEP_BYTES = 2 << 20  # Meanwhile no other thread can map memory.
_MADV_POPULATE_WRITE = 23
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8  # From glibc's malloc.h.

_libc = ctypes.CDLL(None)
_malloc_trim, _mallopt = getattr(_libc, "malloc_trim", None), getattr(_libc, "mallopt", None)
_libc.malloc.restype = _libc.sbrk.restype = ctypes.c_size_t
_INITIAL_HEAP_END = _libc.sbrk(ctypes.c_ssize_t(0)) // mmap.PAGESIZE * mmap.PAGESIZE


def trim_heap() -> None:
    """Do nothing with a C library that has no `malloc_trim`."""
    if _malloc_trim is not None:
        _malloc_trim(ctypes.c_size_t(0))


def use_single_arena() -> None:
    """Call before any thread starts. `trim_heap` leaves up to 64 MB in each thread's own arena."""
    if _mallopt is not None:
        _mallopt(_M_ARENA_MAX, 1)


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


def prefault_heap(free_bytes: int) -> None:
    """Grow the heap to hold `free_bytes` more, and fault in the pages that a trim has returned.

    Blocks for about 0.5 ms per MB, without the GIL. Needs `retain_freed_memory`, glibc and Linux
    5.14, and otherwise has no effect.
    """
    _libc.free(ctypes.c_void_p(_libc.malloc(ctypes.c_size_t(min(free_bytes, MAX_PREFAULT_BYTES)))))
    end = _libc.sbrk(ctypes.c_ssize_t(0))
    if end - _INITIAL_HEAP_END > MAX_PREFAULTED_HEAP_BYTES:
        return
    for start in range(_INITIAL_HEAP_END, end, PREFAULT_STEP_BYTES):
        size_bytes = ctypes.c_size_t(min(end - start, PREFAULT_STEP_BYTES))
        _libc.madvise(ctypes.c_void_p(start), size_bytes, _MADV_POPULATE_WRITE)


@contextmanager
def pause_garbage_collection() -> Iterator[None]:
    """For bounded work that builds many objects and no cycles, which collections would rescan."""
    gc.disable()
    try:
        yield
    finally:
        gc.enable()
