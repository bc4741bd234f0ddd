"""Reads the event tables that exceed the memory limit while they are scanned.

A streamed table is read in extents: equal runs of the manifest's parts. Each extent is read and
verified once, before the first block that needs it, and is freed after the last. So the bytes and
the calls do not depend on where the blocks begin, and a patient adds only their own bytes.

The extents are in a private mapping, for which the scan reserves its peak size from start to end.
No other request can therefore see its progress in the cache, or in a wait for memory.
"""

import os
from collections.abc import Callable, Mapping
from typing import NamedTuple

import numpy as np

from stickystats.query.schema.model import Schema
from stickystats.store.build.output import Array
from stickystats.store.events.layout import EventsLayout, TableLayout, count_blocks
from stickystats.store.events.tables import EventTables
from stickystats.store.manifest import HASH_THREAD_COUNT, DamagedStore, FilePart
from stickystats.store.scan.splitting import CORE_COUNT
from stickystats.store.table_cache import Segment
from stickystats.store.verified_file import allocate_content, discard_range, read_parts

MAX_EXTENT_LENGTH = max(HASH_THREAD_COUNT, min(8, CORE_COUNT - 1))  # Each part has a thread.


class _Extent(NamedTuple):
    parts: tuple[FilePart, ...]
    first_block: int
    last_block: int


class StreamedTable(NamedTuple):
    segment: Segment
    column_offsets: bytes  # From which `extents` follow. They are verified with the indexes.
    extents: list[_Extent]  # In the order of the file.
    peak_bytes: int


def select_streamed_tables(
    segments: Mapping[str, Segment], layout: EventsLayout, tables: EventTables, capacity_bytes: int
) -> dict[str, StreamedTable]:
    """Return those of `segments` that a scan must stream to stay within `capacity_bytes`.

    If no choice does, this returns the one with the least memory. Raises DamagedStore.
    """
    if sum(segment.size_bytes for segment in segments.values()) <= capacity_bytes:
        return {}
    offsets = {
        name: _read_column_offsets(segment, layout.tables[name], tables, name)
        for name, segment in segments.items()
    }
    # Longer extents are read faster, but should leave most of the memory to whole tables.
    for length in range(MAX_EXTENT_LENGTH, 0, -1):
        streamed = {
            name: _divide_table(segment, layout.tables[name], offsets[name], length)
            for name, segment in segments.items()
        }
        free_bytes = capacity_bytes - sum(table.peak_bytes for table in streamed.values())
        if free_bytes >= capacity_bytes // 2:
            break
    for name in sorted(segments, key=lambda name: -segments[name].size_bytes):
        added_bytes = segments[name].size_bytes - streamed[name].peak_bytes
        if added_bytes <= max(free_bytes, 0):
            free_bytes -= added_bytes
            del streamed[name]
    return streamed


def _read_column_offsets(
    segment: Segment, layout: TableLayout, tables: EventTables, name: str
) -> Array:
    """Return a row per block. Verifying them would take memory that is not yet reserved."""
    _, _, offsets, _, column_count = tables.indexes[name, 0]
    try:
        with segment.path.open("rb") as file:
            content = os.pread(file.fileno(), offsets.nbytes, layout.column_offsets_offset)
    except OSError as error:
        raise DamagedStore(f"cannot read {segment.path}: {error.strerror}") from error
    return np.frombuffer(content.ljust(offsets.nbytes, b"\0"), "<i8").reshape(-1, column_count)


def _divide_table(
    segment: Segment, layout: TableLayout, offsets: Array, length: int
) -> StreamedTable:
    """A table has its blocks, in nearly ascending order, and then the indexes of all blocks."""
    groups = [segment.parts[start:][:length] for start in range(0, len(segment.parts), length)]
    stops = np.array([parts[-1].stop for parts in groups])
    index_start, block_count = layout.indexes[0].code_starts_offset, len(offsets)
    bounds = np.sort(np.append(offsets[:, 0], index_start))
    block_stops = bounds.take(bounds.searchsorted(offsets[:, 0], "right"), mode="clip")
    lows, highs = stops.searchsorted(offsets[:, 0], "right"), stops.searchsorted(block_stops)
    first_blocks, last_blocks = np.full(len(groups), block_count), np.zeros(len(groups), int)
    for step in range(int((highs - lows).max(initial=0)) + 1):
        indexes = np.minimum(lows + step, highs).clip(max=len(groups) - 1)
        np.minimum.at(first_blocks, indexes, np.arange(block_count))
        np.maximum.at(last_blocks, indexes, np.arange(block_count))
    first_blocks[stops > index_start], last_blocks[stops > index_start] = 0, block_count
    sizes_bytes = np.diff(stops, prepend=segment.parts[0].start) * (first_blocks <= last_blocks)
    changes_bytes = np.zeros(block_count + 2, np.int64)
    np.add.at(changes_bytes, first_blocks, sizes_bytes)
    np.add.at(changes_bytes, last_blocks + 1, -sizes_bytes)
    extents = list(map(_Extent, map(tuple, groups), first_blocks.tolist(), last_blocks.tolist()))
    return StreamedTable(segment, offsets.tobytes(), extents, int(changes_bytes.cumsum().max()))


class TableStream:
    """The streamed tables of one scan. Their blocks and indexes are in `mapping`."""

    def __init__(
        self,
        streamed: Mapping[str, StreamedTable],
        layout: EventsLayout,
        schema: Schema,
        row_count: int,
    ) -> None:
        self.names = streamed.keys()
        self.patient_time_s = sum(table.segment.patient_time_s for table in streamed.values())
        self.mapping = allocate_content(len(next(iter(streamed.values())).segment.content))
        self.tables = EventTables(self.mapping, layout, schema, row_count)
        self._streamed = streamed
        self._loaded: set[tuple[str, int]] = set()  # Each is a table and an index of its extents.
        self._loads: list[list[tuple[str, int]]] = [[] for _ in range(count_blocks(row_count) + 1)]
        for name, table in streamed.items():
            for index, extent in enumerate(table.extents):
                self._loads[extent.first_block].append((name, index))

    def load_block(self, is_stopped: Callable[[], bool], block: int) -> None:
        """Call it for each block in ascending order, or repeatedly. Raises DamagedStore."""
        for name, index in list(self._loaded):
            if self._streamed[name].extents[index].last_block < block:
                self._discard_extent(name, index)
        loads, self._loads[block] = self._loads[block], []
        for name, index in loads:
            if is_stopped():
                return
            table = self._streamed[name]
            self._loaded.add((name, index))
            parts = table.extents[index].parts
            read_parts(table.segment.path, self.mapping, parts, thread_count=len(parts))
        if loads and block == 0:
            for name, table in self._streamed.items():
                if self.tables.indexes[name, 0][2].tobytes() != table.column_offsets:
                    raise DamagedStore(f"{table.segment.path} changed while it was read")

    def discard_extents(self) -> None:
        self._loaded.clear()
        discard_range(self.mapping, 0, len(self.mapping))

    def _discard_extent(self, name: str, index: int) -> None:
        """A page that two extents share is freed with the second."""
        self._loaded.remove((name, index))
        extents = self._streamed[name].extents
        first, last = (
            neighbour
            if 0 <= neighbour < len(extents) and (name, neighbour) not in self._loaded
            else index
            for neighbour in (index - 1, index + 1)
        )
        discard_range(self.mapping, extents[first].parts[0].start, extents[last].parts[-1].stop)
