"""Temporary files of event records, one per range of store positions."""

import zlib
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from stickystats.store.build.output import Array
from stickystats.store.disk_space import claim_space
from stickystats.store.parallel import map_in_order

POSITION_FIELD = "#position"  # Relative to the partition's first position, as uint16.
TARGET_PARTITION_COUNT = 1024
MIN_PARTITION_ROWS, MAX_PARTITION_ROWS = 1 << 9, 1 << 16


class Partitioning(NamedTuple):
    partition_rows: int
    partition_count: int


class PartitionedBatch(NamedTuple):
    content: memoryview  # Records, grouped by partition.
    offsets: list[int]  # Of each partition in `content`, and of its end.


def choose_partitioning(row_count: int) -> Partitioning:
    rows = 1 << (max(0, row_count - 1) // TARGET_PARTITION_COUNT).bit_length()
    rows = min(MAX_PARTITION_ROWS, max(MIN_PARTITION_ROWS, rows))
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
) -> PartitionedBatch:
    partitions = (positions // partitioning.partition_rows).astype(np.uint16)
    columns = columns | {POSITION_FIELD: positions & partitioning.partition_rows - 1}
    # NumPy's stable sort of 16-bit integers is a radix sort.
    records = pack_records(columns, np.argsort(partitions, kind="stable"), dtype)
    sizes_bytes = np.bincount(partitions, minlength=partitioning.partition_count) * dtype.itemsize
    return PartitionedBatch(records.view(np.uint8).data, [0, *np.cumsum(sizes_bytes).tolist()])


class PartitionFiles:
    """Threads may use different partitions at once. Every method raises OSError."""

    def __init__(self, directory: Path, dtype: np.dtype[np.void], partition_count: int) -> None:
        directory.mkdir(parents=True)
        self.dtype = dtype
        self.record_counts = [0] * partition_count
        self._checksums = [0] * partition_count
        self._directory = directory

    def append_batches(self, batches: Sequence[PartitionedBatch], thread_count: int) -> None:
        def append_partition(index: int) -> None:
            parts = [content[offsets[index] : offsets[index + 1]] for content, offsets in batches]
            self.append_records(index, np.frombuffer(b"".join(parts), self.dtype))

        list(map_in_order(append_partition, range(len(self.record_counts)), thread_count))

    def append_records(self, index: int, records: Array) -> None:
        if not len(records):
            return
        content = records.view(np.uint8).data
        with claim_space(self._directory, len(content)), self._get_path(index).open("ab") as file:
            file.write(content)
        self._checksums[index] = zlib.crc32(content, self._checksums[index])
        self.record_counts[index] += len(records)

    def read_records(self, index: int) -> Array:
        content = self._get_path(index).read_bytes() if self.record_counts[index] else b""
        if zlib.crc32(content) != self._checksums[index]:
            raise OSError("a temporary file differs from what was written; check the disk")
        return np.frombuffer(content, self.dtype)

    def delete_partition(self, index: int) -> None:
        self._get_path(index).unlink(missing_ok=True)

    def _get_path(self, index: int) -> Path:
        return self._directory / str(index)
