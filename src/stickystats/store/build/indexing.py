"""A codes column's index: per block and code, postings or a bitmap. See CodesColumn."""

from collections.abc import Iterable
from typing import Any

import numpy as np

from stickystats.store.build.output import Array, StoreOutput, pack_bitmap
from stickystats.store.layout import ALIGNMENT_BYTES, CodesColumn
from stickystats.store.options import LoadError
from stickystats.store.scan._scan import BLOCK_ROWS, LINE_BYTES

# Reading a block's bitmap from memory takes about as long as applying this many postings.
MIN_BITMAP_ROWS = 512
MAX_POSTING_ROWS = 3 * MIN_BITMAP_ROWS

BlockCodes = tuple[Array, Array]  # Each row's number of codes, and their ids.


def choose_bitmaps(row_counts: Array) -> Array:
    """Return which codes get a bitmap in a block, given their numbers of rows in it.

    With a fixed threshold, one row could change the choice for all of its codes at once.
    """
    generator = np.random.default_rng()
    return row_counts > generator.integers(MIN_BITMAP_ROWS, MAX_POSTING_ROWS, len(row_counts))


def _rotate_rows(rows: Array, bit_count: int) -> Array:
    return rows << bit_count | rows >> (16 - bit_count)


def _encode_block(rows: Array, ids: Array, code_count: int) -> Array:
    """Return a block's four arrays as uint16. `ids` are ascending."""
    starts = np.flatnonzero(np.concatenate([[len(ids) > 0], ids[1:] != ids[:-1]]))
    row_counts, ids = np.diff(starts, append=len(ids)), ids[starts]
    has_bitmap = choose_bitmaps(row_counts)
    directory = np.empty((code_count // 32 + 1, 4), np.uint32)
    for field, members in ((0, ids[~has_bitmap]), (2, ids[has_bitmap])):
        is_member = np.zeros(32 * len(directory), np.bool_)
        is_member[members] = True
        directory[:, field] = pack_bitmap(is_member).view(np.uint32)
        directory[:, field + 1] = members.searchsorted(np.arange(0, len(is_member), 32))
    positions = np.append(0, np.cumsum(row_counts[~has_bitmap]))
    positions += 2 * (directory.size + len(positions))
    if positions[-1] >= 1 << 32:
        raise LoadError(f"one block of rows has {len(rows)} codes in a column; the limit is 2**32")
    padding = np.zeros(-positions[-1] % (LINE_BYTES // 2), np.uint16)
    directory[:, 1] += directory.size
    directory[:, 3] *= BLOCK_ROWS // 8 // LINE_BYTES
    directory[:, 3] += 2 * (int(positions[-1]) + len(padding)) // LINE_BYTES
    postings = rows[np.repeat(~has_bitmap, row_counts)]
    arrays = [directory.ravel(), positions.astype(np.uint32), postings, padding]
    for start, row_count in zip(starts[has_bitmap], row_counts[has_bitmap], strict=True):
        flags = np.zeros(BLOCK_ROWS, np.bool_)
        flags[rows[start : start + row_count]] = True
        arrays.append(pack_bitmap(flags))
    return np.concatenate([array.view(np.uint16) for array in arrays])


def write_vocabulary(output: StoreOutput, codes: list[bytes]) -> int:
    # A search reads as many bytes at each code as its key has.
    text_offset = output.append_array(
        np.frombuffer(b"".join(codes) + bytes(ALIGNMENT_BYTES), np.uint8)
    )
    return output.append_array(np.cumsum([text_offset, *map(len, codes), 0], dtype=np.uint64))


def write_index(
    output: StoreOutput, codes: list[bytes], block_codes: Iterable[BlockCodes]
) -> CodesColumn:
    key_dtype: Any = np.uint32 if len(codes) < 1 << 16 else np.uint64

    def build_block(block: BlockCodes) -> Array:
        code_counts, ids = block
        # An id's postings are ordered by bit within the word, so that consecutive ones set bits of
        # different words and do not wait for each other's stores.
        rows = _rotate_rows(np.arange(len(code_counts), dtype=np.uint16), 11)
        keys = ids.astype(key_dtype) << 16 | np.repeat(rows, code_counts)
        keys.sort()
        return _encode_block(_rotate_rows(keys.astype(np.uint16), 5), keys >> 16, len(codes))

    blocks = output.map_items(build_block, block_codes)
    block_offsets = np.array([output.append_array(block) for block in blocks], np.uint64)
    return CodesColumn(
        len(codes), write_vocabulary(output, codes), output.append_array(block_offsets)
    )
