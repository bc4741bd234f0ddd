"""The file that a store's arrays are written to, and the memory that its build may use."""

import os
import sys
import tempfile
import threading
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np
import numpy.typing as npt

from stickystats.store.disk_space import claim_space, extend_file
from stickystats.store.layout import ALIGNMENT_BYTES, Content
from stickystats.store.options import LoadOptions
from stickystats.store.parallel import Item, Result, map_in_order
from stickystats.store.scan._scan import BLOCK_ROWS, CHUNK_ROWS

Array = npt.NDArray[Any]

_READ_SIZE_BYTES = 1 << 20


class StoreOutput:
    max_code_ids_bytes = sys.maxsize  # A codes column with more is written in several passes.

    def __init__(self, file: BinaryIO, work_directory: Path, options: LoadOptions) -> None:
        self.set_chunk_count(0)
        self.size_bytes = 0  # Reserved so far.
        self.table_ranges: dict[str, range] = {}  # The bytes that only one event table needs.
        self.has_spilled = False  # A temporary array was backed by a file.
        self._checksums: list[tuple[int, int, int]] = []  # Start, stop and CRC-32 of each write.
        self._file = file
        self._file_lock = threading.Lock()
        self._work_directory = work_directory
        self._options = options

    def set_chunk_count(self, chunk_count: int) -> None:
        self.chunk_count = chunk_count
        self.padded_row_count = chunk_count * CHUNK_ROWS
        self.bitmap_size_bytes = self.padded_row_count // 8
        self.blocks = [
            slice(start, min(start + BLOCK_ROWS, self.padded_row_count))
            for start in range(0, self.padded_row_count, BLOCK_ROWS)
        ]

    def reserve_bytes(self, size_bytes: int) -> int:
        """Return the aligned offset of `size_bytes` more bytes of the file."""
        with self._file_lock:
            offset = self.size_bytes
            self.size_bytes += size_bytes + -size_bytes % ALIGNMENT_BYTES
        return offset

    def write_array(self, offset: int, array: Array) -> None:
        array = np.ascontiguousarray(array)
        self._checksums.append((offset, offset + array.nbytes, zlib.crc32(array.data)))
        with self._file_lock:
            extend_file(self._file.fileno(), self._work_directory, offset + array.nbytes)
            self._file.seek(offset)
            self._file.write(array.data)

    def has_written(self, path: Path) -> bool:
        """Return whether the file has every array as it was written."""

        def has_array(item: tuple[int, int, int]) -> bool:
            (start, stop, expected), checksum = item, 0
            for offset in range(start, stop, _READ_SIZE_BYTES):
                content = os.pread(file.fileno(), min(_READ_SIZE_BYTES, stop - offset), offset)
                checksum = zlib.crc32(content, checksum)
            return checksum == expected

        with path.open("rb") as file:  # A mapping would count as this process's memory.
            return all(list(self.map_items(has_array, self._checksums)))

    def create_temporary_file(self) -> BinaryIO:
        return tempfile.TemporaryFile(dir=self._work_directory)

    def claim_space(self, size_bytes: int) -> AbstractContextManager[None]:
        return claim_space(self._work_directory, size_bytes)

    def append_array(self, array: Array) -> int:
        offset = self.reserve_bytes(array.nbytes)
        self.write_array(offset, array)
        return offset

    def create_temporary_array(self, length: int, dtype: npt.DTypeLike) -> Array:
        """Return zeros; a large array is backed by an unlinked file."""
        if length * np.dtype(dtype).itemsize <= self._options.memory_limit_bytes // 8:
            return np.zeros(length, dtype)
        return self.create_mapped_array(length, dtype)

    def create_mapped_array(self, length: int, dtype: npt.DTypeLike) -> Array:
        """Return zeros in an unlinked file. `length` is positive."""
        self.has_spilled = True
        with self.create_temporary_file() as file:
            # A write to an unallocated page of a full disk would raise SIGBUS.
            extend_file(file.fileno(), self._work_directory, length * np.dtype(dtype).itemsize)
            return np.asarray(np.memmap(file, dtype, "r+", shape=length))

    def map_items(
        self, function: Callable[[Item], Result], items: Iterable[Item]
    ) -> Iterator[Result]:
        return map_in_order(function, items, self._options.threads)

    def process_items(self, function: Callable[[Item], None], items: Iterable[Item]) -> None:
        for _ in self.map_items(function, items):
            pass


def pack_bitmap(flags: Array) -> Array:
    """Return a bitmap in which the rows with a non-zero flag are set."""
    return np.packbits(flags, bitorder="little")


def read_array(
    content: Content, offset: int, dtype: npt.DTypeLike, start: int, length: int
) -> Array:
    """Return `length` items from index `start` of the array at byte `offset` of `content`.

    Raises ValueError if `content` ends before them.
    """
    return np.frombuffer(content, dtype, length, offset + start * np.dtype(dtype).itemsize)
