"""Returns freed heap memory to the kernel, which glibc otherwise keeps after a burst of load."""

import asyncio
import ctypes
import random

TRIM_INTERVAL_S = 10.0


async def trim_heap_periodically() -> None:
    """Run until cancelled. Return at once with a C library that has no `malloc_trim`."""
    malloc_trim = getattr(ctypes.CDLL(None), "malloc_trim", None)
    while malloc_trim is not None:
        await asyncio.sleep(TRIM_INTERVAL_S * random.uniform(0.5, 1.5))
        await asyncio.to_thread(malloc_trim, ctypes.c_size_t(0))
