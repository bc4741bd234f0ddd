"""Reading a store's file into memory that stays as it was hashed.

The kernel may read a page of a mapped file from the device again at any time, with no checksum.
"""

import hashlib
import mmap
import sys
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from stickystats.filesystem.page_cache import evict_cached_pages
from stickystats.store.manifest import HASH_THREAD_COUNT, DamagedStore, FilePart, Manifest
from stickystats.store.parallel import map_in_order

_READ_SIZE_BYTES = 1 << 20
# Without it, Linux refuses a mapping that exceeds the machine's memory. Python 3.13 names it.
_MAP_NORESERVE = getattr(mmap, "MAP_NORESERVE", 0x4000 if sys.platform == "linux" else 0)


def read_verified_file(directory: Path, manifest: Manifest) -> mmap.mmap:
    """Return a private copy of the store's data file. Raises DamagedStore."""
    ((name, expected),) = manifest.files.items()
    content = allocate_content(expected.size_bytes)
    read_parts(directory / name, content, expected.list_parts())
    return content


def allocate_content(size_bytes: int) -> mmap.mmap:
    """It takes memory only where it is written."""
    content = mmap.mmap(-1, size_bytes, mmap.MAP_PRIVATE | _MAP_NORESERVE)
    if sys.platform == "linux":
        with suppress(OSError):  # Huge pages affect only speed.
            content.madvise(mmap.MADV_HUGEPAGE)
    return content


def read_parts(
    path: Path, content: mmap.mmap, parts: Sequence[FilePart], thread_count: int = HASH_THREAD_COUNT
) -> None:
    """Copy `parts` of the file to the same offsets of `content`. Raises DamagedStore."""

    def read_part(part: FilePart) -> bool:
        digest = hashlib.sha256()
        with path.open("rb") as file, memoryview(content) as view:
            file.seek(part.start)
            for start in range(part.start, part.stop, _READ_SIZE_BYTES):
                with view[start : min(start + _READ_SIZE_BYTES, part.stop)] as buffer:
                    digest.update(buffer[: file.readinto(buffer)])
        return digest.digest() == part.checksum

    try:
        is_parallel = len(parts) > 1
        results = (
            map_in_order(read_part, parts, thread_count) if is_parallel else map(read_part, parts)
        )
        is_intact = all(list(results))
    except OSError as error:
        raise DamagedStore(f"cannot read {path}: {error.strerror}") from error
    finally:
        with suppress(OSError):  # The next read reports any error.
            evict_cached_pages(path)
    if not is_intact:
        raise DamagedStore(f"{path} does not match its checksum")


def discard_range(content: mmap.mmap, start: int, stop: int) -> None:
    """Free the memory of the pages that lie wholly within the range."""
    start += -start % mmap.PAGESIZE
    if (stop := stop - stop % mmap.PAGESIZE) > start:
        content.madvise(mmap.MADV_DONTNEED, start, stop - start)
