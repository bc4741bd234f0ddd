"""The canonical order of events, which depends on their values alone."""

from collections import deque
from collections.abc import Iterable, Mapping

import numpy as np

from stickystats.query.schema.event_tables import EventTable, get_order_key
from stickystats.query.schema.model import Column
from stickystats.store.build.output import Array


def list_sort_columns(table: EventTable) -> list[Column]:
    return sorted(
        table.columns, key=lambda it: (it.name != "start", it.name != "end", get_order_key(it))
    )


def sort_events(table: EventTable, positions: Array, columns: Mapping[str, Array]) -> Array:
    """Return the indexes that put ordinals into the order of an EventPartition."""
    keys = [positions]
    for column in list_sort_columns(table):
        ordinals = columns[column.name]
        if column.type == "category":
            order = [*map(column.value_indexes.__getitem__, sorted(column.values))]
            keys.append(np.argsort([*order, len(order)]).astype(np.uint16).take(ordinals))
        elif ordinals.dtype == np.uint64:
            keys += split_words(ordinals)
        else:
            keys.append(ordinals)
    return sort_rows(keys, len(positions))


def split_words(values: Array) -> list[Array]:
    """Return the high and the low half of the uint64 `values`, as keys for `sort_rows`."""
    halves = values.view(np.uint32)
    return [halves[1::2], halves[::2]]


def sort_rows(keys: Iterable[Array], row_count: int) -> Array:
    """As `np.lexsort`, with the most significant key first. A key has at most 32 bits.

    Each round packs as many keys as fit into 64 bits, and sorts only the rows that are still tied.
    """
    remaining = deque((key, int(key.max(initial=0)).bit_length()) for key in keys)
    order = np.arange(row_count)
    tied: Array | slice = slice(None)  # Indexes into `order`.
    words = np.zeros(row_count, np.uint64)  # At a round's start, each tied row's group number.
    while remaining and len(words):
        rows = order[tied]
        free_bits = 64 - int(words[-1]).bit_length()
        while remaining and remaining[0][1] <= free_bits:
            key, bit_count = remaining.popleft()
            words <<= np.uint64(bit_count)
            words |= key if isinstance(tied, slice) else key[rows]
            free_bits -= bit_count
        permutation = np.argsort(words)
        order[tied] = rows.take(permutation)
        if remaining:
            is_first = mark_group_starts(words.take(permutation))
            indexes = np.flatnonzero(~(is_first & np.roll(is_first, -1)))
            tied = indexes if isinstance(tied, slice) else tied.take(indexes)
            words = np.cumsum(is_first.take(indexes), dtype=np.uint64)
    return order


def mark_group_starts(values: Array) -> Array:
    """Return a mask of the first element of each run of equal `values`."""
    is_first = np.ones(len(values), np.bool_)
    is_first[1:] = values[1:] != values[:-1]
    return is_first
