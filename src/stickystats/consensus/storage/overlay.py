"""The records that an application sees: recent writes in memory, over the last checkpoint."""

import heapq
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from itertools import chain, groupby, islice
from operator import attrgetter

from stickystats.consensus.messages import Row
from stickystats.consensus.storage.disk import (
    MAX_KEY_BYTES,
    ORDINAL_BITS,
    Database,
    get_first_revision,
)

ROW_OVERHEAD_BYTES = 200
BUCKET_PREFIX_BYTES = 2  # The record type, and one byte of what follows it.


class _KeyIndex:
    """The keys of `rows`, unsorted, in buckets by their first bytes. Only a scan needs them."""

    def __init__(self, rows: dict[bytes, Row]) -> None:
        self._rows = rows
        self._buckets: defaultdict[bytes, list[bytes]] = defaultdict(list)
        self._key_count = 0

    def update_buckets(self) -> dict[bytes, list[bytes]]:
        for key in islice(reversed(self._rows), len(self._rows) - self._key_count):
            self._buckets[key[:BUCKET_PREFIX_BYTES]].append(key)
        self._key_count = len(self._rows)
        return self._buckets


class Overlay:
    def __init__(self, database: Database) -> None:
        self._database = database
        self._active: dict[bytes, Row] = {}
        self._frozen: dict[bytes, Row] = {}  # in the checkpoint that is being written
        self._active_keys, self._frozen_keys = _KeyIndex(self._active), _KeyIndex(self._frozen)
        self.size_bytes = 0
        self._revision = self._end_revision = 0

    def get(self, key: bytes) -> bytes | None:
        row = self._active.get(key) or self._frozen.get(key)
        return self._database.get(key) if row is None else row.value

    def put(self, key: bytes, value: bytes) -> None:
        revision = self._revision
        if revision >= self._end_revision:
            raise RuntimeError(
                f"put is valid only inside apply, at most {1 << ORDINAL_BITS} times per entry"
            )
        if not (type(key) is type(value) is bytes):
            raise TypeError(f"key and value must be bytes, got {type(key)} and {type(value)}")
        if (key_bytes := len(key)) > MAX_KEY_BYTES:
            raise ValueError(f"a key has at most {MAX_KEY_BYTES} bytes, got {key_bytes}")
        self._active[key] = Row(revision, key, value)
        self._revision = revision + 1
        self.size_bytes += key_bytes + len(value) + ROW_OVERHEAD_BYTES

    def scan(self, prefix: bytes, start: bytes = b"") -> Iterator[tuple[bytes, bytes]]:
        """The work is that of the buckets that the caller reaches, not of all recent writes."""
        frozen, active = self._frozen, self._active
        stored = (
            item
            for item in self._database.scan(prefix, start)
            if item[0] not in active and item[0] not in frozen
        )
        return heapq.merge(self._scan_recent(prefix, prefix + start), stored)

    def _scan_recent(self, prefix: bytes, first_key: bytes) -> Iterator[tuple[bytes, bytes]]:
        frozen, active = self._frozen, self._active
        indexes = (self._frozen_keys.update_buckets(), self._active_keys.update_buckets())
        names = sorted(indexes[0].keys() | indexes[1].keys())
        for name in names[bisect_left(names, first_key[:BUCKET_PREFIX_BYTES]) :]:
            keys = sorted(chain.from_iterable(index.get(name, ()) for index in indexes))
            for key, _ in groupby(keys[bisect_left(keys, first_key) :]):
                if not key.startswith(prefix):
                    return
                yield key, (active.get(key) or frozen[key]).value

    def begin_entry(self, index: int) -> None:
        self._revision = get_first_revision(index)
        self._end_revision = self._revision + (1 << ORDINAL_BITS)

    def end_entry(self) -> None:
        self._end_revision = 0

    def freeze_rows(self) -> list[Row]:
        """Return the rows for a checkpoint. They stay readable until `release_frozen_rows`."""
        assert not self._frozen
        self._frozen, self._active, self.size_bytes = self._active, {}, 0
        self._frozen_keys, self._active_keys = self._active_keys, _KeyIndex(self._active)
        return sorted(self._frozen.values(), key=attrgetter("revision"))

    def release_frozen_rows(self) -> None:
        self._frozen = {}
        self._frozen_keys = _KeyIndex(self._frozen)

    def clear(self) -> None:
        self._active, self._frozen, self.size_bytes = {}, {}, 0
        self._active_keys, self._frozen_keys = _KeyIndex(self._active), _KeyIndex(self._frozen)
