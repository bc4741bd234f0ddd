"""Keeps stores and their builds out of the disk space that is reserved for a replica's log."""

import errno
import os
import shutil
import threading
from pathlib import Path

# Stores leave this much, or 5% of a smaller disk, for the log: a failed append stops a replica.
RESERVED_SPACE_BYTES = 256 << 20

_allocation_lock = threading.Lock()


def get_reserved_bytes(directory: Path) -> int:
    return min(RESERVED_SPACE_BYTES, shutil.disk_usage(directory).total // 20)


def check_free_space(directory: Path, size_bytes: int) -> None:
    """Raise OSError if writing `size_bytes` in `directory` would use the reserved space."""
    free_bytes, reserved_bytes = shutil.disk_usage(directory).free, get_reserved_bytes(directory)
    if free_bytes - size_bytes < reserved_bytes:
        raise OSError(
            errno.ENOSPC,
            f"no space for the store in {directory}: {free_bytes >> 20} MiB are free, "
            f"and {reserved_bytes >> 20} MiB are reserved for the log",
        )


def extend_file(descriptor: int, directory: Path, size_bytes: int) -> None:
    """Allocate a file in `directory` up to `size_bytes`, outside the reserved space."""
    with _allocation_lock:
        start = os.fstat(descriptor).st_size
        if size_bytes > start:
            check_free_space(directory, size_bytes - start)
            if hasattr(os, "posix_fallocate"):
                os.posix_fallocate(descriptor, start, size_bytes - start)
