"""Keeps stores and their builds out of the disk space that is reserved for a replica's log."""

import errno
import os
import shutil
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from stickystats.filesystem.reserved_space import get_reserved_bytes

_lock = threading.Lock()
_pending_sizes_bytes: list[int] = []  # Of this process's writes in progress.


def get_usable_bytes(directory: Path) -> int:
    return max(0, shutil.disk_usage(directory).free - get_reserved_bytes(directory))


def check_free_space(directory: Path, size_bytes: int) -> None:
    """Raise OSError if writing `size_bytes` in `directory` would use the reserved space."""
    free_bytes, reserved_bytes = shutil.disk_usage(directory).free, get_reserved_bytes(directory)
    if free_bytes - size_bytes < reserved_bytes:
        raise OSError(
            errno.ENOSPC,
            f"no space for the store in {directory}: {free_bytes >> 20} MiB are free, "
            f"and {reserved_bytes >> 20} MiB are reserved for the log",
        )


@contextmanager
def claim_space(directory: Path, size_bytes: int) -> Iterator[None]:
    """As `check_free_space`, for a block that writes beside those of other threads."""
    with _lock:
        check_free_space(directory, size_bytes + sum(_pending_sizes_bytes))
        _pending_sizes_bytes.append(size_bytes)
    try:
        yield
    finally:
        with _lock:
            _pending_sizes_bytes.remove(size_bytes)


def extend_file(descriptor: int, directory: Path, size_bytes: int) -> None:
    """Allocate a file in `directory` up to `size_bytes`, outside the reserved space."""
    if size_bytes > (start := os.fstat(descriptor).st_size):
        with claim_space(directory, size_bytes - start):
            if hasattr(os, "posix_fallocate"):
                os.posix_fallocate(descriptor, start, size_bytes - start)
