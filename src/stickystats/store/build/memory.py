"""How the stages of an event load divide its memory limit."""

from collections.abc import Iterable
from itertools import accumulate

from stickystats.store.options import LoadError, LoadOptions

_BASE_BYTES = 128 << 20  # The interpreter and its libraries.
_ALLOCATOR_FACTOR = 1.5  # Allocators keep some of the memory that earlier tasks have freed.


def get_buffer_bytes(options: LoadOptions) -> int:
    """Return the size of the one buffer that a stage may have besides its tasks."""
    return (options.memory_limit_bytes - _BASE_BYTES) // 8


def count_threads(task_sizes_bytes: Iterable[int], options: LoadOptions) -> int:
    """Return how many of the largest tasks fit together. Raises LoadError if one does not fit."""
    sizes_bytes = sorted(task_sizes_bytes, reverse=True)[: options.threads] or [0]
    limits_bytes = [_BASE_BYTES + int(_ALLOCATOR_FACTOR * it) for it in accumulate(sizes_bytes)]
    if limits_bytes[0] > options.memory_limit_bytes:
        raise LoadError(
            f"sorting these events needs --memory-limit {(limits_bytes[0] >> 20) + 1} or more; "
            "check that the export does not give one key to the events of many patients"
        )
    return sum(limit <= options.memory_limit_bytes for limit in limits_bytes)
