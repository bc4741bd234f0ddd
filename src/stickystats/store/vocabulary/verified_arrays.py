"""A process's private copy of the parts of a vocabulary that it has read, each verified first.

The kernel may read a page of a mapped file from the device again at any time, with no checksum. A
whole copy would take gigabytes in every worker, so pages are copied when a look-up needs them.
"""

import mmap
import os
import sys
import zlib
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any, Literal

import numpy as np
import numpy.typing as npt

from stickystats.store.vocabulary.blocks import BlockFile
from stickystats.store.vocabulary.layout import BLOCK_SIZE_BYTES, ArrayLocation, InvalidVocabulary

PAGE_SIZE_BYTES = 16 << 10
_PAGES_PER_BLOCK = BLOCK_SIZE_BYTES // PAGE_SIZE_BYTES

Array = npt.NDArray[Any]


class PageReader:
    """Hashes a block at its first read, and remembers a checksum of each page for later reads."""

    def __init__(self, file: BlockFile) -> None:
        """Raises InvalidVocabulary or OSError."""
        self._file = file
        self.header = file.get_header()
        self._checksums: dict[int, list[int]] = {}  # By block.
        self._body_bytes = self.header.get_file_size_bytes(True) - len(self.header.encoded)

    def read_page(self, page_index: int) -> bytes:
        """`page_index` counts from the start of the body. Raises InvalidVocabulary or OSError."""
        block_index, position = divmod(page_index, _PAGES_PER_BLOCK)
        if block_index not in self._checksums:
            if not (block := memoryview(self._file.read_block(block_index))):
                raise InvalidVocabulary(f"block {block_index} is missing or damaged")
            self._checksums[block_index] = [
                zlib.crc32(block[start : start + PAGE_SIZE_BYTES])
                for start in range(0, len(block), PAGE_SIZE_BYTES)
            ]
        offset = page_index * PAGE_SIZE_BYTES
        with self._file.path.open("rb", buffering=0) as file:
            size_bytes = min(PAGE_SIZE_BYTES, self._body_bytes - offset)
            page = os.pread(file.fileno(), size_bytes, len(self.header.encoded) + offset)
        if zlib.crc32(page) != self._checksums[block_index][position]:
            raise InvalidVocabulary(f"block {block_index} is damaged")
        return page


class VerifiedArray:
    """The operations of NumPy that look-ups need. Each raises what `read_page` raises."""

    def __init__(self, location: ArrayLocation, read_page: Callable[[int], bytes]) -> None:
        self._read_page = read_page
        self.dtype: np.dtype[Any] = np.dtype(location.dtype)
        self._first_page, self._offset = divmod(location.offset, PAGE_SIZE_BYTES)
        end_offset = self._offset + location.count * self.dtype.itemsize
        page_count = -(-end_offset // PAGE_SIZE_BYTES) if location.count else 0
        self._is_missing = np.ones(page_count, np.bool_)
        # It takes memory only where it is written.
        self._content = mmap.mmap(-1, (page_count + 1) * PAGE_SIZE_BYTES, mmap.MAP_PRIVATE)
        if sys.platform == "linux":
            with suppress(OSError):  # The kernel has no huge pages.
                self._content.madvise(mmap.MADV_NOHUGEPAGE)
        self._values = np.frombuffer(self._content, self.dtype, location.count, self._offset)

    def __len__(self) -> int:
        return len(self._values)

    def __getitem__(self, key: int | slice) -> Any:
        selected = range(len(self._values))[key]
        if isinstance(selected, int):
            selected = range(selected, selected + 1)
        if selected:
            size_bytes = self.dtype.itemsize
            first_page = (self._offset + selected.start * size_bytes) // PAGE_SIZE_BYTES
            last_page = (self._offset + selected.stop * size_bytes - 1) // PAGE_SIZE_BYTES
            self._copy_pages(range(first_page, last_page + 1))
        return self._values[key]

    def take(self, indexes: Array) -> Array:
        """`indexes` must not be negative."""
        if self._is_missing.any():
            starts = self._offset + indexes.astype(np.int64) * self.dtype.itemsize
            is_needed = np.zeros_like(self._is_missing)
            is_needed[starts // PAGE_SIZE_BYTES] = True  # No value is as long as a page.
            is_needed[(starts + self.dtype.itemsize - 1) // PAGE_SIZE_BYTES] = True
            self._copy_pages(np.flatnonzero(is_needed & self._is_missing).tolist())
        values: Array = self._values.take(indexes)
        return values

    def searchsorted(self, keys: Array, side: Literal["left", "right"] = "left") -> Array:
        if len(keys) >= self._is_missing.sum() // 8:  # A bisection would read about as much.
            positions: Array = self[:].searchsorted(keys, side)
            return positions
        positions, count = np.zeros(len(keys), np.int64), len(self)
        while count:  # Each result is within `count` of its position.
            step = (count + 1) // 2
            values = self.take(positions + step - 1)
            positions += step * (values < keys if side == "left" else values <= keys)
            count -= step
        return positions

    def _copy_pages(self, page_indexes: Iterable[int]) -> None:
        for index in page_indexes:
            if self._is_missing[index]:
                page, start = self._read_page(self._first_page + index), index * PAGE_SIZE_BYTES
                self._content[start : start + len(page)] = page
                self._is_missing[index] = False
