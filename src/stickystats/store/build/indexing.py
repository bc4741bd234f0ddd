"""A codes column's index: per stripe and code, postings or a bitmap. See CodesColumn."""

from collections.abc import Callable
from typing import Any

import numpy as np

from stickystats.store.build.output import Array, StoreOutput, pack_bitmap
from stickystats.store.layout import ALIGNMENT_BYTES, CodesColumn
from stickystats.store.options import LoadError
from stickystats.store.scan._scan import BLOCK_ROWS, CHUNK_ROWS, STRIPE_BLOCKS

# The share of a stripe's rows above which a code has a bitmap is drawn from this range. A bitmap
# is faster than postings from a share of about 0.5%, and smaller from 6.25%.
BITMAP_SHARE_RANGE = (1 / 128, 3 / 128)

# Returns each row's number of codes, and their ids.
BlockReader = Callable[[slice], tuple[Array, Array]]


def choose_bitmaps(code_row_counts: Array, row_count: int) -> Array:
    """Return which codes get a bitmap in a stripe of `row_count` rows.

    With a fixed threshold, one row could change the choice for many codes at once.
    """
    shares = np.random.default_rng().uniform(*BITMAP_SHARE_RANGE, len(code_row_counts))
    return code_row_counts > shares * max(row_count, BLOCK_ROWS)


def _rotate_rows(rows: Array, bit_count: int) -> Array:
    return rows << bit_count | rows >> (16 - bit_count)


def _sort_postings(code_counts: Array, ids: Array) -> tuple[Array, Array]:
    """Return a block's rows and ids as parallel arrays, by ascending id."""
    # An id's postings are ordered by bit within the word, so that consecutive ones set bits of
    # different words and do not wait for each other's stores.
    rows = _rotate_rows(np.arange(len(code_counts), dtype=np.uint16), 11)
    key_dtype: Any = np.uint32 if ids.itemsize <= 2 else np.uint64
    keys = ids.astype(key_dtype) << 16 | np.repeat(rows, code_counts)
    keys.sort()
    return _rotate_rows(keys.astype(np.uint16), 5), keys >> 16


def _encode_members(is_member: Array, first_position: int, stride: int) -> list[Array]:
    """Return, per 32 ids, a bit for each member and the position of the first member's item."""
    words = np.append(is_member, np.zeros(32 - len(is_member) % 32, np.bool_)).reshape(-1, 32)
    counts = words.sum(axis=1)
    positions = first_position + stride * (np.cumsum(counts) - counts)
    return [pack_bitmap(words).view(np.uint32), positions.astype(np.uint32)]


def _write_stripe(
    output: StoreOutput, blocks: list[slice], read_block: BlockReader, has_postings: Array, has_bitmap: Array
) -> int:
    """Return the offset of the stripe's first array."""
    first_row, bitmap_ids = blocks[0].start, np.flatnonzero(has_bitmap)
    posted_ids = np.flatnonzero(np.append(has_postings, True))
    bitmap_size_bytes, chunk_bytes = (blocks[-1].stop - first_row) // 8, CHUNK_ROWS // 8
    positions = np.zeros((len(posted_ids), STRIPE_BLOCKS), np.uint32)
    offset = output.reserve_bytes(16 * (len(has_bitmap) // 32 + 1))
    positions_offset = output.reserve_bytes(positions.nbytes)
    bitmaps_offset = output.reserve_bytes(len(bitmap_ids) * bitmap_size_bytes)

    def build_block(block: slice) -> tuple[Array, Array]:
        """Write the block's part of each bitmap. Return its postings, and each id's first one."""
        rows, ids = _sort_postings(*read_block(block))
        bounds = ids.searchsorted((bitmap_ids[:, None] + [0, 1]).astype(ids.dtype))
        for index, (start, stop) in enumerate(bounds.tolist()):
            flags = np.zeros(block.stop - block.start, np.bool_)
            flags[rows[start:stop]] = True
            bitmap_offset = bitmaps_offset + index * bitmap_size_bytes
            output.write_array(bitmap_offset + (block.start - first_row) // 8, pack_bitmap(flags))
        is_posted = has_postings.take(ids)
        return rows[is_posted], ids[is_posted].searchsorted(posted_ids.astype(ids.dtype))

    for index, (postings, starts) in enumerate(output.map_items(build_block, blocks)):
        positions[:, index] = (output.append_array(postings) - offset) // 2 + starts
    if output.size_bytes - offset >= 2 << 32:
        raise LoadError(f"one column's codes of {STRIPE_BLOCKS * BLOCK_ROWS:,} rows exceed 8 GiB")
    output.write_array(positions_offset, positions)
    fields = _encode_members(has_postings, (positions_offset - offset) // 4, STRIPE_BLOCKS)
    fields += _encode_members(
        has_bitmap, (bitmaps_offset - offset) // chunk_bytes, bitmap_size_bytes // chunk_bytes
    )
    output.write_array(offset, np.stack(fields, axis=1))
    return offset


def _write_vocabulary(output: StoreOutput, codes: list[bytes]) -> int:
    # A search reads as many bytes at each code as its key has.
    text_offset = output.append_array(
        np.frombuffer(b"".join(codes) + bytes(ALIGNMENT_BYTES), np.uint8)
    )
    return output.append_array(np.cumsum([text_offset, *map(len, codes), 0], dtype=np.uint64))


def write_index(output: StoreOutput, codes: list[bytes], read_block: BlockReader, row_count: int) -> CodesColumn:
    def count_codes(block: slice) -> Array:
        return np.bincount(read_block(block)[1], minlength=len(codes))

    offsets = []
    for first_block in range(0, len(output.blocks), STRIPE_BLOCKS):
        blocks = output.blocks[first_block : first_block + STRIPE_BLOCKS]
        counts = sum(output.map_items(count_codes, blocks), np.zeros(len(codes), np.int64))
        has_bitmap = choose_bitmaps(counts, min(row_count, blocks[-1].stop) - blocks[0].start)
        has_postings = (counts > 0) & ~has_bitmap
        offsets.append(_write_stripe(output, blocks, read_block, has_postings, has_bitmap))
    offsets_offset = output.append_array(np.array(offsets, np.uint64))
    return CodesColumn(len(codes), _write_vocabulary(output, codes), offsets_offset)
