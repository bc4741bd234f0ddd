"""Reading a store's file into memory that stays as it was hashed.

The kernel may read a page of a mapped file from the device again at any time, with no checksum.
"""

import hashlib
import mmap
import sys
from contextlib import suppress
from pathlib import Path

from stickystats.filesystem.page_cache import evict_cached_pages
from stickystats.store.manifest import DamagedStore, Manifest

_READ_SIZE_BYTES = 1 << 20


def read_verified_file(directory: Path, manifest: Manifest) -> mmap.mmap:
    """Return a private copy of the store's data file. Raises DamagedStore."""
    ((name, expected),) = manifest.files.items()
    path, digest = directory / name, hashlib.sha256()
    content = mmap.mmap(-1, expected.size_bytes, mmap.MAP_PRIVATE)
    if sys.platform == "linux":
        with suppress(OSError):  # Huge pages affect only speed.
            content.madvise(mmap.MADV_HUGEPAGE)
    try:
        with path.open("rb") as file, memoryview(content) as view:
            for start in range(0, len(view), _READ_SIZE_BYTES):
                with view[start : start + _READ_SIZE_BYTES] as part:
                    digest.update(part[: file.readinto(part)])
    except OSError as error:
        raise DamagedStore(f"cannot read {path}: {error.strerror}") from error
    finally:
        with suppress(OSError):  # The next read reports any error.
            evict_cached_pages(path)
    if digest.digest() != expected.checksum:
        raise DamagedStore(f"{path} does not match its checksum")
    return content
