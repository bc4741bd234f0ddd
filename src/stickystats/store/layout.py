"""The file ROWS_NAME: little-endian arrays at multiples of 64 bytes, then a Layout, then its size.

Rows are sorted by the cluster columns, and within each segment of each block by the sort column:
ascending in the even segments of the last table, and descending in the odd ones. The key is not
stored. A bitmap has one bit per row, and is padded to whole lines of LINE_ROWS rows (one cache
line). A block has BLOCK_ROWS rows, so a row's position in it fits a uint16. Every offset is in
bytes from the start of the file.

native/parser.c reads Index and Vocabulary as tuples, in this field order.
"""

import os
from typing import BinaryIO, NamedTuple

import msgspec

ROWS_NAME = "rows.bin"
ALIGNMENT_BYTES = 64
_SIZE_FIELD_BYTES = 8


class SegmentTable(NamedTuple):
    """The maximal runs of rows that are equal in the first `len(value_offsets)` cluster columns."""

    segment_count: int
    ends_offset: int  # uint32[segment]: the row after its last.
    first_segments_offset: int  # uint32[block]: the segment of its first row.
    value_offsets: tuple[int, ...]  # Per cluster column, uint8[segment]: the stored value.


class Index(NamedTuple):
    """Bitmaps for some ranges of ids, and postings: each block's rows, in order of id.

    An id is a code's position in the vocabulary, or a stored value. Ids that are only ever read
    through a bitmap have no postings.
    """

    id_count: int
    shift: int  # Ids that differ only in this many low bits share a directory entry.
    posting_count: int
    bitmap_count: int
    block_starts_offset: int  # uint64[block]: its first posting.
    directory_offset: int  # uint32[block][(id_count >> shift) + 2]: relative to the block's start.
    postings_offset: int  # uint16[posting]: a row of the block.
    low_ids_offset: int  # uint16[posting]: the id's low bits. Empty if shift is 0.
    bitmaps_offset: int


class Vocabulary(NamedTuple):
    """The codes that occur, in ascending order, so that a prefix is a range of ids."""

    text_size_bytes: int
    text_offsets_offset: int  # uint64[id_count + 1]
    text_offset: int  # UTF-8
    bitmap_ranges_offset: int  # uint32[bitmap][2]: start and stop id; by start, then widest first.


class CodesColumn(msgspec.Struct, frozen=True):
    index: Index
    vocabulary: Vocabulary


class RangeIndex(msgspec.Struct, frozen=True):
    """Range-encoded bins. Bitmap i has the rows with a value of at least bin_bounds[i + 1].

    Any other bound is the nearer bound of its bin, corrected by the postings between the two.
    """

    index: Index
    bin_bounds: list[int]  # From 0 to id_count.
    medians: list[int]  # Per bin. A median has no postings.


class ScalarColumn(msgspec.Struct, frozen=True):
    """A stored value is `units - minimum`, and null is `value_count`. Both come from the data.

    A cluster column's values are in the segment tables. Any other has bit planes, interleaved as
    [line][plane][64 bytes], with the least significant plane first.
    """

    minimum: int
    value_count: int
    has_nulls: bool
    cluster_level: int | None = None  # The position in the sort key.
    planes_offset: int = 0
    zones_offset: int = 0  # uint64[line][2]: minimum and maximum. Only the sort column has them.
    range_index: RangeIndex | None = None

    @property
    def id_count(self) -> int:
        return self.value_count + self.has_nulls

    @property
    def plane_count(self) -> int:
        return (self.id_count - 1).bit_length() or 1


class Layout(msgspec.Struct, frozen=True):
    segment_tables: list[SegmentTable]  # By cluster level.
    scalar_columns: dict[str, ScalarColumn]
    codes_columns: dict[str, CodesColumn]


def encode_layout(layout: Layout) -> bytes:
    encoded = msgspec.msgpack.encode(layout)
    return encoded + len(encoded).to_bytes(_SIZE_FIELD_BYTES, "little")


def read_layout(file: BinaryIO) -> Layout:
    """Raises ValueError or OSError if the file does not end with a layout."""
    stop = file.seek(-_SIZE_FIELD_BYTES, os.SEEK_END)
    size_bytes = min(int.from_bytes(file.read(_SIZE_FIELD_BYTES), "little"), stop)
    file.seek(stop - size_bytes)
    return msgspec.msgpack.decode(file.read(size_bytes), type=Layout)
