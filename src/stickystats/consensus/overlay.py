"""The records that an application sees: recent writes in memory, over the last checkpoint."""

import heapq
from collections.abc import Iterator
from operator import attrgetter

from stickystats.consensus.disk import MAX_KEY_BYTES, ORDINAL_BITS, Database, get_first_revision
from stickystats.consensus.messages import Row

ROW_OVERHEAD_BYTES = 200


class Overlay:
    def __init__(self, database: Database) -> None:
        self._database = database
        self._active: dict[bytes, Row] = {}
        self._frozen: dict[bytes, Row] = {}  # in the checkpoint that is being written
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
        if len(key) > MAX_KEY_BYTES:
            raise ValueError(f"a key has at most {MAX_KEY_BYTES} bytes, got {len(key)}")
        self._active[key] = Row(revision, key, value)
        self._revision = revision + 1
        self.size_bytes += len(key) + len(value) + ROW_OVERHEAD_BYTES

    def scan(self, prefix: bytes, start: bytes = b"") -> Iterator[tuple[bytes, bytes]]:
        first_key = prefix + start
        recent = {
            key: row.value
            for rows in (self._frozen, self._active)
            for key, row in rows.items()
            if key.startswith(prefix) and key >= first_key
        }
        stored = (item for item in self._database.scan(prefix, start) if item[0] not in recent)
        return heapq.merge(sorted(recent.items()), stored)

    def begin_entry(self, index: int) -> None:
        self._revision = get_first_revision(index)
        self._end_revision = self._revision + (1 << ORDINAL_BITS)

    def end_entry(self) -> None:
        self._end_revision = 0

    def freeze_rows(self) -> list[Row]:
        """Return the rows for a checkpoint. They stay readable until `release_frozen_rows`."""
        assert not self._frozen
        self._frozen, self._active, self.size_bytes = self._active, {}, 0
        return sorted(self._frozen.values(), key=attrgetter("revision"))

    def release_frozen_rows(self) -> None:
        self._frozen = {}

    def clear(self) -> None:
        self._active, self._frozen, self.size_bytes = {}, {}, 0
