"""A store's data file: aligned little-endian arrays, then a Layout, then the Layout's size.

A scan's duration reveals the layout, so no count of rows makes a choice for the whole store.
Bit widths and the sort key come from the schema. The patient key is not stored.

A bitmap has one bit per row, in chunks of CHUNK_ROWS rows. A block has BLOCK_ROWS rows, so a row's
position in it fits a uint16. Every offset is in bytes from the start of the file.
"""

import mmap
from itertools import pairwise
from typing import TypeVar

import msgspec
import numpy as np

from stickystats.store.events.layout import EventsLayout
from stickystats.store.scan._scan import CHUNK_ROWS

ROWS_NAME = "rows.bin"
ALIGNMENT_BYTES = 4096
# In UTF-8 order, a code and the codes under a prefix are [text, text + suffix).
CODE_SUFFIX = b"\x00"
PREFIX_SUFFIX = b"\xff"
_SIZE_FIELD_BYTES = 8

Content = bytes | mmap.mmap  # Of a whole data file.
AnyLayout = TypeVar("AnyLayout", bound=msgspec.Struct)


class CodesColumn(msgspec.Struct, frozen=True):
    """A code's id is its position among the codes that occur, so a prefix is a range of ids.

    In each block, a code that occurs has either postings or a bitmap. A block has four consecutive
    arrays. Positions in them count from the start of the first.
    - uint32[code_count // 32 + 1][4]: a bit for each id that has postings, and the position, in
      uint32s, of the first such id's entry in the next array. Then a bit for each id that has a
      bitmap, and the position, in cache lines, of the first such bitmap.
    - uint32[ids with postings + 1]: the position, in uint16s, of the id's first posting.
    - uint16[posting]: a row of the block.
    - Bitmaps of BLOCK_ROWS bits, from the next cache line.
    """

    code_count: int
    text_offsets_offset: int  # uint64[code_count + 2]: of the UTF-8 codes, then twice of their end.
    block_offsets_offset: int  # uint64[block]


class RowsLayout(msgspec.Struct, frozen=True, omit_defaults=True):
    zones_offset: int  # Zone[chunk]: see native/program.h.
    key_masks: dict[str, int]  # Per sort column, in the order of a Zone: its bits of the sort key.
    # Per scalar column, its ordinals as [chunk][plane], with the least significant plane first.
    planes_offsets: dict[str, int]
    codes_columns: dict[str, CodesColumn]


class Layout(RowsLayout, frozen=True):
    events: EventsLayout | None = None  # If the schema has event tables.


def count_chunks(row_count: int, window_offset: int = CHUNK_ROWS) -> int:
    """Return the number of chunks that a scan reads, and by default that a store has."""
    return -(-(row_count + window_offset) // CHUNK_ROWS)


def encode_layout(layout: Layout) -> bytes:
    encoded = msgspec.msgpack.encode(layout)
    return encoded + len(encoded).to_bytes(_SIZE_FIELD_BYTES, "little")


def read_layout(content: Content, layout_type: type[AnyLayout]) -> AnyLayout:
    """Raises ValueError if `content` does not end with a layout."""
    size_bytes = int.from_bytes(content[-_SIZE_FIELD_BYTES:], "little")
    encoded = content[-_SIZE_FIELD_BYTES - size_bytes : -_SIZE_FIELD_BYTES]
    return msgspec.msgpack.decode(encoded, type=layout_type)


def read_vocabulary(content: Content, text_offsets_offset: int, code_count: int) -> list[str]:
    offsets = np.frombuffer(content, "<i8", code_count + 1, text_offsets_offset).tolist()
    return [content[start:stop].decode() for start, stop in pairwise(offsets)]
