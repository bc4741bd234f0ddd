"""Temporary files of event records, one per range of store positions."""

import zlib
from collections.abc import Mapping, Sequence
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from stickystats.ingest.table import verify_checksum
from stickystats.store.build.output import Array
from stickystats.store.disk_space import claim_space
from stickystats.store.events.layout import BLOCK_PATIENTS
from stickystats.store.parallel import map_in_order

POSITION_FIELD = "#position"  # Relative to the partition's first position, as uint16.
TARGET_PARTITION_COUNT = 1024
MIN_PARTITION_ROWS = 1 << 9
# The peak memory of a partition's sort is this many bytes and copies of its record per event.
SORT_BYTES_PER_EVENT = 48
SORT_RECORD_COPIES = 3
_TASKS_PER_THREAD = 4  # So the running tasks hold copies of a quarter of the records.


class Partitioning(NamedTuple):
    partition_rows: int
    partition_count: int


def choose_partitioning(row_count: int) -> Partitioning:
    rows = 1 << (max(0, row_count - 1) // TARGET_PARTITION_COUNT).bit_length()
    rows = min(BLOCK_PATIENTS, max(MIN_PARTITION_ROWS, rows))
    return Partitioning(rows, -(-row_count // rows))


def pack_records(columns: Mapping[str, Array], order: Array, dtype: np.dtype[np.void]) -> Array:
    """Return the rows at the indexes `order`, with the fields of `dtype`."""
    records = np.empty(len(order), dtype)
    for name in dtype.names or ():
        records[name] = columns[name].take(order)
    return records


def partition_batch(
    positions: Array,
    columns: dict[str, Array],
    dtype: np.dtype[np.void],
    partitioning: Partitioning,
) -> pa.Array:
    """Return the bytes of each partition's records."""
    index_dtype = np.min_scalar_type(partitioning.partition_count)
    partitions = (positions // partitioning.partition_rows).astype(index_dtype)
    columns = columns | {POSITION_FIELD: positions & partitioning.partition_rows - 1}
    # NumPy's stable sort of 16-bit integers is a radix sort.
    records = pack_records(columns, np.argsort(partitions, kind="stable"), dtype)
    counts = np.bincount(partitions, minlength=partitioning.partition_count)
    return split_records(records, np.append(0, np.cumsum(counts)))


def split_records(records: Array, offsets: Array) -> pa.Array:
    """Return the bytes of the records between each two `offsets`, without a copy."""
    arrays = (offsets.astype(np.int64) * records.itemsize, records.view(np.uint8))
    buffers = [None, *map(pa.py_buffer, arrays)]
    return pa.Array.from_buffers(pa.large_binary(), len(offsets) - 1, buffers)


def join_records(arrays: Sequence[pa.Array]) -> list[memoryview]:
    """Concatenate the elements of `arrays` at each index. Arrow copies them without the GIL."""
    joined = pc.binary_join_element_wise(*arrays, pa.scalar(b"", pa.large_binary()))
    _, offsets, content = joined.buffers()
    view = memoryview(content).cast("B")
    bounds = pairwise(np.frombuffer(offsets, np.int64, len(joined) + 1).tolist())
    return [view[start:stop] for start, stop in bounds]


class PartitionFiles:
    """Threads may use different partitions at once. Every method raises OSError."""

    def __init__(self, directory: Path, dtype: np.dtype[np.void], partition_count: int) -> None:
        directory.mkdir(parents=True)
        self.dtype = dtype
        self.record_counts = [0] * partition_count
        self._checksums = [0] * partition_count
        self._directory = directory

    def append_batches(self, batches: Sequence[pa.Array], thread_count: int) -> None:
        """Each of `batches` is a result of `partition_batch`."""
        partition_count = len(self.record_counts)
        step = max(1, partition_count // (_TASKS_PER_THREAD * thread_count))

        def append_partitions(first_index: int) -> None:
            contents = join_records([batch.slice(first_index, step) for batch in batches])
            with claim_space(self._directory, sum(map(len, contents))):
                for index, content in enumerate(contents, first_index):
                    self._append_bytes(index, content)

        if batches:
            list(map_in_order(append_partitions, range(0, partition_count, step), thread_count))

    def append_records(self, index: int, records: Array) -> None:
        with claim_space(self._directory, records.nbytes):
            self._append_bytes(index, records.view(np.uint8).data)

    def read_records(self, index: int) -> Array:
        content = self._get_path(index).read_bytes() if self.record_counts[index] else b""
        verify_checksum(content, self._checksums[index])
        return np.frombuffer(content, self.dtype)

    def list_sort_sizes_bytes(self) -> list[int]:
        event_bytes = SORT_BYTES_PER_EVENT + SORT_RECORD_COPIES * self.dtype.itemsize
        return [count * event_bytes for count in self.record_counts]

    def delete_partition(self, index: int) -> None:
        self._get_path(index).unlink(missing_ok=True)

    def _append_bytes(self, index: int, content: memoryview) -> None:
        if content:
            with self._get_path(index).open("ab") as file:
                file.write(content)
            self._checksums[index] = zlib.crc32(content, self._checksums[index])
            self.record_counts[index] += len(content) // self.dtype.itemsize

    def _get_path(self, index: int) -> Path:
        return self._directory / str(index)
