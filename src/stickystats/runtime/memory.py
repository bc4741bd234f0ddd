"""Returns freed heap memory to the kernel, which glibc otherwise keeps after a burst of load."""

import asyncio
import ctypes
import random

TRIM_INTERVAL_S = 10.0

_malloc_trim = getattr(ctypes.CDLL(None), "malloc_trim", None)


def trim_heap() -> None:
    """Do nothing with a C library that has no `malloc_trim`."""
    if _malloc_trim is not None:
        _malloc_trim(ctypes.c_size_t(0))


async def trim_heap_periodically() -> None:
    while True:
        await asyncio.sleep(TRIM_INTERVAL_S * random.uniform(0.5, 1.5))
        await asyncio.to_thread(trim_heap)
