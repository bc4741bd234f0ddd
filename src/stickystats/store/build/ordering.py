"""The row order of a store: by a sort key that the schema defines, and random among equal keys.

The key interleaves the high bits of up to three columns. So the rows whose keys share a prefix are
consecutive, and have a known range of values in those columns. See Zone in native/program.h.
"""

from itertools import chain, zip_longest

import numpy as np

from stickystats.query.schema.model import Column, Schema
from stickystats.query.statistics.work import get_plane_count
from stickystats.store.build.output import Array
from stickystats.store.encoding import get_ordinal_count
from stickystats.store.scan._scan import CHUNK_ROWS, MAX_SORT_COLUMNS, SORT_KEY_BITS

KEY_COUNT = 1 << SORT_KEY_BITS
ZONE_DTYPE = np.dtype(
    [
        ("rows_before", np.uint16, SORT_KEY_BITS),
        ("rows_after", np.uint16, SORT_KEY_BITS),
        ("high_bits", np.uint16, MAX_SORT_COLUMNS),
        ("row_count", np.uint16),
    ]
)


def assign_key_bits(schema: Schema) -> dict[Column, int]:
    """Return a mask of the key's bits for the widest scalar column, and for the first two.

    With event tables there is no key, so all rows are shuffled. Then one more row changes only two
    blocks of events, where in a sorted store it would change every later one.
    """
    if schema.tables:
        return {}
    columns = [column for column in schema.columns if column.type != "codes"]
    masks = dict.fromkeys([*sorted(columns, key=get_ordinal_count)[-1:], *columns[:2]], 0)
    turns = chain(*zip_longest(*[[column] * get_plane_count(column) for column in masks]))
    for bit, column in zip(reversed(range(SORT_KEY_BITS)), filter(None, turns), strict=False):
        masks[column] |= 1 << bit
    return masks


def _list_key_parts(mask: int) -> Array:
    """Return the key's bits for each value of a column's high bits, which is ascending."""
    keys = np.arange(KEY_COUNT, dtype=np.uint16)
    parts: Array = keys[keys & mask == keys]
    return parts


def compute_key_parts(column: Column, mask: int, ordinals: Array) -> Array:
    high_bits = ordinals >> get_plane_count(column) - mask.bit_count()
    return _list_key_parts(mask).take(high_bits.astype(np.uint16))


def create_zones(key_counts: Array, masks: list[int], chunk_count: int) -> Array:
    """`key_counts` has the number of rows with each key."""
    key_starts, starts = np.append(0, np.cumsum(key_counts)), CHUNK_ROWS * np.arange(chunk_count)
    keys = key_starts[1:-1].searchsorted(starts, "right")
    zones = np.zeros(chunk_count, ZONE_DTYPE)
    zones["row_count"] = np.clip(key_starts[-1] - starts, 0, CHUNK_ROWS)
    for index, mask in enumerate(masks):
        zones["high_bits"][:, index] = _list_key_parts(mask).searchsorted(keys & mask)
    for level in range(SORT_KEY_BITS):
        width = KEY_COUNT >> level + 1
        first_keys = keys - keys % width
        for name, counts in (
            ("rows_before", starts - key_starts[first_keys]),
            ("rows_after", key_starts[first_keys + width] - starts),
        ):
            zones[name][:, level] = np.clip(counts, 0, 2 * CHUNK_ROWS)
    return zones


def shuffle_positions(positions: Array, key_counts: Array) -> None:
    """Otherwise the source's order would decide which patient is at the edge of a block."""
    generator, stops = np.random.default_rng(), np.cumsum(key_counts)
    for key in np.flatnonzero(key_counts > 1).tolist():
        generator.shuffle(positions[stops[key] - key_counts[key] : stops[key]])
