"""Detects a file that repeats the events of others, even if it is named as a part of an export.

Each file keeps its SKETCH_SIZE least event hashes. Below the greatest hash that both kept, two such
sketches are the same uniform sample of the two files' distinct events.

Different source rows can have equal stored values, such as hourly readings without their result.
So two files share an event only if they have it equally often, and at the same times of day.
"""

import threading
from collections import Counter
from collections.abc import Callable, Iterable, Mapping

import numpy as np

from stickystats.ingest.formats.copies import describe_copy_names
from stickystats.ingest.formats.source import Source
from stickystats.store.build.output import Array

SKETCH_SIZE = 2048
MIN_SHARED_COUNT = 10  # Fewer equal events can be a coincidence.
MAX_SHARE_WITH_COPY_NAMES = 0.02  # Of the events of two files that are named like copies.
# For a file of an export that the table has again in other parts:
MIN_REPEATED_COUNT = 50
MAX_EXPORT_COUNT = 3  # An event that occurs more often is repeated in the source.
MAX_UNIQUE_SHARE = 0.1

_MAX_HASH = np.uint64(2**64 - 1)
_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
_HALF_BITS = np.uint64(32)
_MICROSECONDS_PER_MINUTE = 60_000_000
# `minutes` is the sum of the occurrences' times of day, which is 0 in a file of dates.
_ENTRY_DTYPE = np.dtype([("hash", np.uint64), ("count", np.int64), ("minutes", np.int64)])


class EventSketches:
    """Threads may add events at once."""

    def __init__(self, sources: Iterable[Source]) -> None:
        self._entries = {source: np.empty(0, _ENTRY_DTYPE) for source in sources}
        self._lock = threading.Lock()

    def add_events(
        self,
        source: Source,
        positions: Array,
        columns: Mapping[str, Array],
        read_times_us: Callable[[Array], Array],
    ) -> None:
        """`columns` has normalised values. `read_times_us` maps row indexes to times of day."""
        if len(self._entries) == 1:
            return
        # The patient and the start decide the high bits, so few rows need their other columns.
        hashes = _mix_values(positions.astype(np.uint64) << _HALF_BITS, columns["start"])
        hashes &= _MAX_HASH << _HALF_BITS
        rows = np.flatnonzero(hashes <= self._get_threshold(source))
        low_bits = np.zeros(len(rows), np.uint64)
        for name in sorted(columns):
            low_bits = _mix_values(low_bits, columns[name].take(rows))
        hashes = hashes.take(rows) | low_bits >> _HALF_BITS
        is_sampled = hashes <= np.unique(hashes)[:SKETCH_SIZE].max(initial=0)
        if not len(rows := rows[is_sampled]):
            return
        entries = np.ones(len(rows), _ENTRY_DTYPE)
        entries["hash"] = hashes[is_sampled]
        entries["minutes"] = read_times_us(rows) // _MICROSECONDS_PER_MINUTE
        with self._lock:
            entries = np.concatenate([self._entries[source], entries])
            self._entries[source] = _merge_entries(entries)[0][:SKETCH_SIZE].copy()

    def describe_copy(self, table_name: str) -> str | None:
        """Return an error message if a source repeats the events of one other, or of several."""
        sources = list(self._entries)
        if len(sources) < 2:
            return None
        entries = np.concatenate(list(self._entries.values()))
        owners = np.repeat(np.arange(len(sources)), list(map(len, self._entries.values())))
        order = np.lexsort((entries["minutes"], entries["count"], entries["hash"]))
        entries, owners = entries.take(order), owners.take(order)
        rows = _find_shared_entries(entries)
        pairs = Counter(map(tuple, np.sort([owners[rows], owners[rows + 1]], 0).T.tolist()))
        for indexes, shared_count in pairs.most_common():
            pair = [sources[index] for index in indexes]
            if error := self._describe_pair(table_name, pair, shared_count):
                return error
        if (index := self._find_repeated_source(entries, owners, rows)) is None:
            return None
        other_index = next(sum(it) - index for it, _ in pairs.most_common() if index in it)
        return (
            f"nearly all events of {sources[index].name} are also in other files of the table "
            f"{table_name}, such as {sources[other_index].name}; keep the files of one export, or "
            "if they are its parts, merge them into one file"
        )

    def _describe_pair(self, table_name: str, pair: list[Source], shared_count: int) -> str | None:
        threshold = min(map(self._get_threshold, pair))
        count = min(np.count_nonzero(self._entries[it]["hash"] <= threshold) for it in pair)
        if shared_count <= MAX_SHARE_WITH_COPY_NAMES * count:
            return None
        if error := describe_copy_names(table_name, pair):
            return error
        if shared_count < MIN_SHARED_COUNT or 2 * shared_count <= count:
            return None
        return (
            f"{pair[0].name} and {pair[1].name} have mostly the same events, and both belong to "
            f"the table {table_name}; remove one, or if they are two parts, merge them into one "
            "file"
        )

    def _find_repeated_source(self, entries: Array, owners: Array, rows: Array) -> int | None:
        """Return the index of a source that the others contain. `rows` are the shared entries."""
        merged, indexes = _merge_entries(entries)
        total_counts = merged["count"].take(indexes)
        is_repeated = np.zeros(len(entries), np.bool_)
        is_repeated[rows] = is_repeated[rows + 1] = True
        is_repeated &= total_counts <= MAX_EXPORT_COUNT
        is_sampled = entries["hash"] <= min(map(self._get_threshold, self._entries))
        counts, repeated_counts, unique_counts = (
            np.bincount(owners[is_sampled & mask], minlength=len(self._entries))
            for mask in (is_sampled, is_repeated, total_counts == entries["count"])
        )
        is_copy = (repeated_counts >= MIN_REPEATED_COUNT) & (2 * repeated_counts > counts)
        is_copy &= unique_counts < MAX_UNIQUE_SHARE * counts
        return int(is_copy.argmax()) if is_copy.any() else None

    def _get_threshold(self, source: Source) -> np.uint64:
        hashes = self._entries[source]["hash"]
        return np.uint64(hashes[-1]) if len(hashes) == SKETCH_SIZE else _MAX_HASH


def _merge_entries(entries: Array) -> tuple[Array, Array]:
    """Return one entry per hash in ascending order, and the index of each of `entries` in it."""
    hashes, indexes = np.unique(entries["hash"], return_inverse=True)
    merged = np.empty(len(hashes), _ENTRY_DTYPE)
    merged["hash"] = hashes
    for name in ("count", "minutes"):
        merged[name] = np.bincount(indexes, entries[name])
    return merged, indexes


def _find_shared_entries(entries: Array) -> Array:
    """Return the index of each of the sorted `entries` that the next one repeats."""
    first, second = entries[:-1], entries[1:]
    is_equal = (first["hash"] == second["hash"]) & (first["count"] == second["count"])
    has_equal_times = (first["minutes"] == second["minutes"]) | (first["minutes"] == 0)
    return np.flatnonzero(is_equal & has_equal_times)


def _mix_values(hashes: Array, values: Array) -> Array:
    mixed: Array = (hashes ^ values.astype(np.uint64)) * _MULTIPLIER
    mixed ^= mixed >> _HALF_BITS
    mixed *= _MULTIPLIER
    return mixed
