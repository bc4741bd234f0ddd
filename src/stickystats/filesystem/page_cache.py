"""Evicting a file from the kernel's page cache."""

import os
from pathlib import Path


def evict_cached_pages(path: Path, *, syncs_first: bool = False) -> None:
    """Free the clean pages of `path`, so that the next read reaches the device. Raises OSError.

    With `syncs_first`, every page is clean. A sync alone proves nothing after a failed write-back:
    Linux then keeps the unwritten pages as clean, and later syncs succeed.
    """
    descriptor = os.open(path, os.O_RDONLY)
    try:
        if syncs_first:
            os.fsync(descriptor)
        if hasattr(os, "posix_fadvise"):
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    finally:
        os.close(descriptor)
