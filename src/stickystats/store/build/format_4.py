"""Reading the rows of a store of format 4 (see layout.py), for a migration or its check."""

from functools import partial

import numpy as np

from stickystats.store.build.format_3 import PlaneBlock
from stickystats.store.build.ordering import ZONE_DTYPE
from stickystats.store.build.output import Array, read_array
from stickystats.store.layout import Content, RowsLayout, count_chunks, read_layout, read_vocabulary
from stickystats.store.manifest import Manifest
from stickystats.store.scan._scan import BLOCK_ROWS, CHUNK_ROWS, LINE_BYTES


class Format4Table:
    def __init__(self, content: Content, manifest: Manifest) -> None:
        self.read_array = partial(read_array, content)
        self.layout = layout = read_layout(content, RowsLayout)
        self.schema, columns = manifest.schema, layout.codes_columns
        self.vocabularies = {
            name: read_vocabulary(content, column.text_offsets_offset, column.code_count)
            for name, column in columns.items()
        }
        self.code_ids = {name: np.arange(column.code_count) for name, column in columns.items()}
        chunk_count = count_chunks(manifest.row_count)
        self.zones = self.read_array(layout.zones_offset, ZONE_DTYPE, 0, chunk_count)
        self.row_counts, self.planes_offsets = self.zones["row_count"], layout.planes_offsets

    @property
    def runs(self) -> list["_Block"]:
        block_count = -(-len(self.zones) * CHUNK_ROWS // BLOCK_ROWS)
        return [_Block(self, index) for index in range(block_count)]


class _Block(PlaneBlock):
    _table: Format4Table

    def _read_postings(self, column_name: str) -> tuple[Array, Array]:
        read_array, column = self._table.read_array, self._table.layout.codes_columns[column_name]
        offset = int(read_array(column.block_offsets_offset, np.int64, self._index, 1)[0])
        directory = read_array(offset, np.uint32, 0, 4 * (column.code_count // 32 + 1))
        posted_ids, entries = _find_members(directory[0::4], directory[1::4], 1)
        if not np.array_equal(entries, len(directory) + np.arange(len(entries))):
            raise ValueError(f"block {self._index} of {column_name} has an invalid directory")
        positions = read_array(offset, np.uint32, len(directory), len(posted_ids) + 1)
        first, stop = positions[[0, -1]].tolist()
        rows = [read_array(offset, np.uint16, first, stop - first)]
        ids = [np.repeat(posted_ids, np.diff(positions))]
        bitmaps = _find_members(directory[2::4], directory[3::4], BLOCK_ROWS // 8 // LINE_BYTES)
        for code_id, line in zip(*bitmaps, strict=True):
            bitmap = read_array(offset, np.uint8, line * LINE_BYTES, BLOCK_ROWS // 8)
            flags = np.unpackbits(bitmap, bitorder="little")
            rows.append(np.flatnonzero(flags.view(np.bool_)).astype(np.uint16))
            ids.append(np.full(len(rows[-1]), code_id))
        return np.concatenate(rows), np.concatenate(ids)


def _find_members(words: Array, first_positions: Array, stride: int) -> tuple[Array, Array]:
    """Return the ids whose bits are set in `words`, and the position of each id's item."""
    ids = np.flatnonzero(np.unpackbits(words.copy().view(np.uint8), bitorder="little"))
    ranks = np.arange(len(ids)) - ids.searchsorted(ids - ids % 32)
    return ids, first_positions[ids // 32] + stride * ranks
