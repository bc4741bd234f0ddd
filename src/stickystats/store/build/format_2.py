"""Reading the rows of a store of format 2, from versions 0.1.0 to 0.3.0."""

from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np

from stickystats.store.build.output import Array, read_array
from stickystats.store.encoding import get_null_ordinal, get_ordinal_dtype
from stickystats.store.layout import Content, read_layout
from stickystats.store.manifest import Manifest

_LINE_ROWS = 512
_BLOCK_ROWS = 65_536


class _SegmentTable(NamedTuple):
    """The maximal runs of rows that are equal in the first `len(value_offsets)` cluster columns."""

    segment_count: int
    ends_offset: int  # uint32[segment]: the row after its last.
    first_segments_offset: int
    value_offsets: tuple[int, ...]  # Per cluster column, uint8[segment].


class _Index(NamedTuple):
    id_count: int
    shift: int  # Ids that differ only in this many low bits share a directory entry.
    posting_count: int
    bitmap_count: int
    block_starts_offset: int  # uint64[block]: its first posting.
    directory_offset: int  # uint32[block][(id_count >> shift) + 2]: relative to the block's start.
    postings_offset: int  # uint16[posting]: a row of the block.
    low_ids_offset: int  # uint16[posting]: the id's low bits. Empty if shift is 0.
    bitmaps_offset: int  # A code that has its own bitmap has no postings.


class _Vocabulary(NamedTuple):
    text_size_bytes: int
    text_offsets_offset: int  # uint64[id_count + 1]
    text_offset: int
    bitmap_ranges_offset: int  # uint32[bitmap][2]: start and stop id.


class _CodesColumn(msgspec.Struct):
    index: _Index
    vocabulary: _Vocabulary


class _ScalarColumn(msgspec.Struct):
    """A stored value is `units - minimum`, and null is `value_count`."""

    minimum: int
    value_count: int
    has_nulls: bool
    cluster_level: int | None  # If not None, the values are in this segment table.
    planes_offset: int  # [line][plane][64 bytes]


class _Layout(msgspec.Struct):
    segment_tables: list[_SegmentTable]
    scalar_columns: dict[str, _ScalarColumn]
    codes_columns: dict[str, _CodesColumn]


class Format2Table:
    def __init__(self, content: Content, manifest: Manifest) -> None:
        self.read_array = partial(read_array, content)
        self.layout = read_layout(content, _Layout)
        self.schema, self.row_count = manifest.schema, manifest.row_count
        columns = self.layout.codes_columns
        self.vocabularies = {name: self._read_codes(column) for name, column in columns.items()}
        self.code_ids = {name: np.arange(column.index.id_count) for name, column in columns.items()}

    @property
    def runs(self) -> list["_Block"]:
        return [_Block(self, start) for start in range(0, self.row_count, _BLOCK_ROWS)]

    def _read_codes(self, column: _CodesColumn) -> list[str]:
        size_bytes, offsets_offset, text_offset, _ = column.vocabulary
        text = self.read_array(text_offset, np.uint8, 0, size_bytes).tobytes()
        offsets = self.read_array(offsets_offset, np.uint64, 0, column.index.id_count + 1).tolist()
        return [text[part].decode() for part in map(slice, offsets, offsets[1:])]


class _Block:
    def __init__(self, table: Format2Table, first_row: int) -> None:
        self.code_ids = table.code_ids
        self._table = table
        self._first_row = first_row
        self._row_count = min(_BLOCK_ROWS, table.row_count - first_row)

    def get_ordinals(self, column_name: str) -> Array:
        table, column = self._table, self._table.schema.get_column(column_name)
        stored, dtype = table.layout.scalar_columns[column_name], get_ordinal_dtype(column)
        if stored.cluster_level is None:
            plane_count = (stored.value_count + stored.has_nulls - 1).bit_length() or 1
            values = np.zeros(self._row_count, dtype)
            for bit, plane in enumerate(self._read_planes(stored.planes_offset, plane_count)):
                values |= plane.astype(dtype) << bit
        else:
            count, ends_offset, _, value_offsets = table.layout.segment_tables[stored.cluster_level]
            ends = table.read_array(ends_offset, np.uint32, 0, count)
            segments = ends.searchsorted(self._first_row + np.arange(self._row_count), "right")
            values = table.read_array(value_offsets[-1], np.uint8, 0, count)[segments].astype(dtype)
        ordinals = values + (stored.minimum - column.minimum)
        ordinals[values == stored.value_count] = get_null_ordinal(column)
        return ordinals

    def get_code_counts(self, column_name: str) -> Array:
        return np.bincount(self._read_postings(column_name)[0], minlength=self._row_count)

    def get_local_ids(self, column_name: str) -> Array:
        rows, ids = self._read_postings(column_name)
        return ids.take(np.argsort(rows, kind="stable"))

    def _read_planes(self, offset: int, plane_count: int) -> Array:
        """Return uint8[plane][row]."""
        start, size_bytes = self._first_row // 8, _get_bitmap_size_bytes(self._row_count)
        data = self._table.read_array(
            offset, np.uint8, start * plane_count, size_bytes * plane_count
        )
        planes = data.reshape(-1, plane_count, _LINE_ROWS // 8).swapaxes(0, 1)
        return np.unpackbits(planes.reshape(plane_count, -1), 1, self._row_count, "little")

    def _read_postings(self, column_name: str) -> tuple[Array, Array]:
        """Return parallel arrays of rows of the block, and ids."""
        column, read_array = self._table.layout.codes_columns[column_name], self._table.read_array
        index, block_index = column.index, self._first_row // _BLOCK_ROWS
        length = (index.id_count >> index.shift) + 2
        directory = read_array(index.directory_offset, np.uint32, block_index * length, length)
        first = int(read_array(index.block_starts_offset, np.uint64, block_index, 1)[0])
        rows = [read_array(index.postings_offset, np.uint16, first, int(directory[-1]))]
        ids = [np.repeat(np.arange(length - 1) << index.shift, np.diff(directory))]
        if index.shift:
            ids[0] += read_array(index.low_ids_offset, np.uint16, first, int(directory[-1]))
        ranges_offset = column.vocabulary.bitmap_ranges_offset
        ranges = read_array(ranges_offset, np.uint32, 0, 2 * index.bitmap_count).reshape(-1, 2)
        bitmap_size_bytes = _get_bitmap_size_bytes(self._table.row_count)
        for bitmap_index in np.flatnonzero(ranges[:, 1] - ranges[:, 0] == 1).tolist():
            flags = self._read_planes(index.bitmaps_offset + bitmap_index * bitmap_size_bytes, 1)
            rows.append(np.flatnonzero(flags.view(np.bool_)).astype(np.uint16))
            ids.append(np.full(len(rows[-1]), int(ranges[bitmap_index, 0])))
        return np.concatenate(rows), np.concatenate(ids)


def _get_bitmap_size_bytes(row_count: int) -> int:
    return -(-row_count // _LINE_ROWS) * _LINE_ROWS // 8
