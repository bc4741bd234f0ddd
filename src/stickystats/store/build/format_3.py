"""Reading the rows of a store of format 3, from version 0.4.0."""

from abc import ABC, abstractmethod
from collections.abc import Callable
from functools import partial
from typing import Protocol

import msgspec
import numpy as np

from stickystats.query.schema.model import Schema
from stickystats.query.statistics.work import get_plane_count
from stickystats.store.build.output import Array, read_array
from stickystats.store.encoding import get_ordinal_dtype
from stickystats.store.layout import CODE_SUFFIX, Content, read_layout, read_vocabulary
from stickystats.store.manifest import Manifest

_CHUNK_ROWS = 4096
_BLOCK_CHUNKS = 16


class _CodesColumn(msgspec.Struct):
    """Each block has three consecutive arrays.

    - uint32[code_count // 32 + 1][2]: a bit for each id that has postings, and a position.
    - uint32[ids with postings + 1]: the position in the block, in uint16s, of the id's postings.
    - uint16[posting]: a row of the block. A code that has its own bitmap has no postings.
    """

    code_count: int
    text_offsets_offset: int  # uint64[code_count + 1]
    block_offsets_offset: int  # uint64[block]
    frequent_ranges: list[tuple[bytes, bytes, int, int | None]]  # Start, stop, count and bitmap.


class _Layout(msgspec.Struct):
    chunk_count: int
    row_counts_offset: int  # uint16[chunk]: how many of its rows precede its padding.
    planes_offsets: dict[str, int]  # [chunk][plane]
    codes_columns: dict[str, _CodesColumn]


class Format3Table:
    def __init__(self, content: Content, manifest: Manifest) -> None:
        self.read_array = partial(read_array, content)
        self.layout = layout = read_layout(content, _Layout)
        self.schema, columns = manifest.schema, self.layout.codes_columns
        self.vocabularies = {
            name: read_vocabulary(content, column.text_offsets_offset, column.code_count)
            for name, column in columns.items()
        }
        self.code_ids = {name: np.arange(column.code_count) for name, column in columns.items()}
        self.bitmap_offsets = {name: self._get_bitmap_offsets(name) for name in columns}
        self.row_counts = self.read_array(
            layout.row_counts_offset, np.uint16, 0, layout.chunk_count
        )
        self.planes_offsets = layout.planes_offsets

    @property
    def runs(self) -> list["_Block"]:
        block_count = -(-self.layout.chunk_count // _BLOCK_CHUNKS)
        return [_Block(self, index) for index in range(block_count)]

    def _get_bitmap_offsets(self, column_name: str) -> dict[int, int]:
        """Return them by code id. The bitmaps of prefixes are redundant."""
        ids = {code.encode(): index for index, code in enumerate(self.vocabularies[column_name])}
        return {
            ids[start]: offset
            for start, stop, _, offset in self.layout.codes_columns[column_name].frequent_ranges
            if offset is not None and stop == start + CODE_SUFFIX
        }


class _PlaneTable(Protocol):
    schema: Schema
    code_ids: dict[str, Array]
    row_counts: Array  # By chunk.
    planes_offsets: dict[str, int]

    @property
    def read_array(self) -> Callable[..., Array]: ...


class PlaneBlock(ABC):
    """A block of format 3 or 4, which differ only in their codes columns."""

    def __init__(self, table: _PlaneTable, index: int) -> None:
        self.code_ids = table.code_ids
        self._table = table
        self._index = index
        self._row_counts = table.row_counts[index * _BLOCK_CHUNKS :][:_BLOCK_CHUNKS]

    def get_ordinals(self, column_name: str) -> Array:
        column = self._table.schema.get_column(column_name)
        offset, dtype = self._table.planes_offsets[column_name], get_ordinal_dtype(column)
        ordinals = np.zeros(len(self._row_counts) * _CHUNK_ROWS, dtype)
        for bit, plane in enumerate(self._read_planes(offset, get_plane_count(column))):
            ordinals |= plane.astype(dtype) << bit
        return self._remove_padding(ordinals)

    def get_code_counts(self, column_name: str) -> Array:
        rows, _ = self._read_postings(column_name)
        return self._remove_padding(np.bincount(rows, None, len(self._row_counts) * _CHUNK_ROWS))

    def get_local_ids(self, column_name: str) -> Array:
        rows, ids = self._read_postings(column_name)
        return ids.take(np.argsort(rows, kind="stable"))

    def _remove_padding(self, values: Array) -> Array:
        return values.compress((np.arange(_CHUNK_ROWS) < self._row_counts[:, None]).ravel())

    def _read_planes(self, offset: int, plane_count: int) -> Array:
        """Return uint8[plane][row]."""
        size_bytes = plane_count * _CHUNK_ROWS // 8
        start, length = self._index * _BLOCK_CHUNKS, len(self._row_counts)
        data = self._table.read_array(offset, np.uint8, start * size_bytes, length * size_bytes)
        planes = data.reshape(length, plane_count, -1).swapaxes(0, 1).reshape(plane_count, -1)
        return np.unpackbits(planes, 1, bitorder="little")

    @abstractmethod
    def _read_postings(self, column_name: str) -> tuple[Array, Array]:
        """Return parallel arrays of rows of the block, and ids."""


class _Block(PlaneBlock):
    _table: Format3Table

    def _read_postings(self, column_name: str) -> tuple[Array, Array]:
        table, column = self._table, self._table.layout.codes_columns[column_name]
        offset = int(table.read_array(column.block_offsets_offset, np.int64, self._index, 1)[0])
        directory = table.read_array(offset, np.uint32, 0, 2 * (column.code_count // 32 + 1))
        flags = np.unpackbits(directory[::2].copy().view(np.uint8), bitorder="little")
        posted_ids = np.flatnonzero(flags)
        positions = table.read_array(offset, np.uint32, len(directory), len(posted_ids) + 1)
        first, stop = positions[[0, -1]].tolist()
        rows = [table.read_array(offset, np.uint16, first, stop - first)]
        ids = [np.repeat(posted_ids, np.diff(positions))]
        for code_id, bitmap_offset in table.bitmap_offsets[column_name].items():
            flags = self._read_planes(bitmap_offset, 1)
            rows.append(np.flatnonzero(flags.view(np.bool_)).astype(np.uint16))
            ids.append(np.full(len(rows[-1]), code_id))
        return np.concatenate(rows), np.concatenate(ids)
