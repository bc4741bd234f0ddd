"""Detects two files of a table that have mostly the same events, whatever their names and formats.

Each file keeps its SKETCH_SIZE least event hashes. Below the greatest hash that both kept, two such
sketches are the same uniform sample of the two files' distinct events.
"""

import threading
from collections import Counter
from collections.abc import Iterable, Mapping

import numpy as np

from stickystats.ingest.formats.source import Source
from stickystats.store.build.output import Array

SKETCH_SIZE = 2048
MIN_SHARED_COUNT = 10  # Fewer equal events can be a coincidence.

_MAX_HASH = np.uint64(2**64 - 1)
_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
_HALF_BITS = np.uint64(32)


class EventSketches:
    """Threads may add events at once."""

    def __init__(self, sources: Iterable[Source]) -> None:
        self._hashes = {source: np.empty(0, np.uint64) for source in sources}
        self._lock = threading.Lock()

    def add_events(self, source: Source, positions: Array, columns: Mapping[str, Array]) -> None:
        """`columns` has the normalised values of each event."""
        if len(self._hashes) == 1:
            return
        # The patient and the start decide the high bits, so few rows need their other columns.
        hashes = _mix_values(positions.astype(np.uint64) << _HALF_BITS, columns["start"])
        hashes &= _MAX_HASH << _HALF_BITS
        rows = np.flatnonzero(hashes <= self._get_threshold(source))
        low_bits = np.zeros(len(rows), np.uint64)
        for name in sorted(columns):
            low_bits = _mix_values(low_bits, columns[name].take(rows))
        hashes = hashes.take(rows) | low_bits >> _HALF_BITS
        with self._lock:
            self._hashes[source] = np.union1d(self._hashes[source], hashes)[:SKETCH_SIZE].copy()

    def find_copy(self) -> tuple[Source, Source] | None:
        """Return two sources that share over half of the distinct events of the smaller one."""
        sources = list(self._hashes)
        if len(sources) < 2:
            return None
        hashes = np.concatenate(list(self._hashes.values()))
        owners = np.repeat(np.arange(len(sources)), list(map(len, self._hashes.values())))
        order = np.argsort(hashes, kind="stable")
        hashes, owners = hashes.take(order), owners.take(order)
        rows = np.flatnonzero(hashes[1:] == hashes[:-1])
        pairs = Counter(zip(owners[rows].tolist(), owners[rows + 1].tolist(), strict=True))
        for indexes, shared_count in pairs.most_common():
            first, second = (sources[index] for index in indexes)
            threshold = min(map(self._get_threshold, (first, second)))
            count = min(np.count_nonzero(self._hashes[it] <= threshold) for it in (first, second))
            if shared_count >= MIN_SHARED_COUNT and 2 * shared_count > count:
                return first, second
        return None

    def _get_threshold(self, source: Source) -> np.uint64:
        hashes = self._hashes[source]
        return np.uint64(hashes[-1]) if len(hashes) == SKETCH_SIZE else _MAX_HASH


def _mix_values(hashes: Array, values: Array) -> Array:
    mixed: Array = (hashes ^ values.astype(np.uint64)) * _MULTIPLIER
    mixed ^= mixed >> _HALF_BITS
    mixed *= _MULTIPLIER
    return mixed
