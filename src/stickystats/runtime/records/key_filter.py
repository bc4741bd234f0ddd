"""A Bloom filter of the keys in the B-trees of `records`, so that a new key needs no query.

It is never stored, and so cannot be stale. It is built from both B-trees, one range at a time, and
answers only for the keys below the end of that range. It grows with the keys, up to a fixed size:
about 10% of the absent keys still need a query at 8 million keys, and most of them at 100 million.
"""

import sqlite3
import struct
from collections.abc import Iterable

from stickystats.consensus.storage.disk import PAST_ALL_KEYS
from stickystats.runtime.records.record_blocks import CorruptData

INITIAL_FILTER_BYTES = 1 << 21
MAX_FILTER_BYTES = 1 << 24  # The low 24 bits of a hash address no more.
MIN_BYTES_PER_KEY = 2
# A key takes about 1 microsecond. A checkpoint scans in proportion to the rows that it wrote, so
# the filter is completed even if the disk thread is never idle.
MIN_EXTENSION_KEY_COUNT = 1024
EXTENSION_KEYS_PER_ROW = 2
MAX_SCANNED_KEY_COUNT = 4 * MAX_FILTER_BYTES

# The four bytes after the record type are the hash: a key that is looked up while absent is a
# digest. The low bits select a byte of the filter, and the high byte selects two of its bits.
_MASKS = bytes(1 << (value & 7) | 1 << (value >> 3 & 7) for value in range(256))
# One result row, because SQLite releases the GIL once per row.
_SELECT_HASHES = """
SELECT max(key), coalesce(group_concat(CASE WHEN length(key) >= 5 THEN hex(substr(key, 2, 4))
    ELSE substr(hex(key) || '0000000000', 3, 8) END, ''), '')
FROM (SELECT key FROM {} WHERE key >= ? ORDER BY key LIMIT ?)
"""


def _read_hashes(
    connection: sqlite3.Connection, table: str, first_key: bytes, key_count: int
) -> tuple[bytes, tuple[int, ...]]:
    """Return the last of `key_count` keys from `first_key` on, and the hashes of all of them."""
    statement = _SELECT_HASHES.format(table)
    last_key, text = connection.execute(statement, (first_key, key_count)).fetchone()
    return last_key or b"", struct.unpack(f"<{len(text) // 8}I", bytes.fromhex(text))


class KeyFilter:
    """Any thread may call `may_contain`. Bits are set before the keys are committed."""

    def __init__(self) -> None:
        self._bits = bytearray(INITIAL_FILTER_BYTES)
        self._end_key = b""
        self._scanned_count = self._hash_count = 0

    @property
    def is_complete(self) -> bool:
        return self._end_key == PAST_ALL_KEYS or self._scanned_count >= MAX_SCANNED_KEY_COUNT

    def may_contain(self, key: bytes) -> bool:
        if key >= self._end_key:
            return True
        key_hash = int.from_bytes(key[1:5], "little")
        mask, bits = _MASKS[key_hash >> 24], self._bits
        return bits[key_hash % len(bits)] & mask == mask

    def add_keys(self, keys: Iterable[bytes]) -> None:
        self._add_hashes({int.from_bytes(key[1:5], "little") for key in keys})

    def clear_range(self) -> None:
        """Answer for no key, because keys are about to be indexed without `add_keys`."""
        self._end_key, self._scanned_count, self._hash_count = b"", 0, 0

    def extend_range(self, writer: sqlite3.Connection, written_row_count: int = 0) -> None:
        if self.is_complete:
            return
        key_count = max(MIN_EXTENSION_KEY_COUNT, EXTENSION_KEYS_PER_ROW * written_row_count)
        (last_key, hashes), (copied_key, copied_hashes) = (
            _read_hashes(writer, table, self._end_key, key_count) for table in ("keys", "keys_copy")
        )
        # SQLite does not guarantee the order of `group_concat`.
        has_equal_hashes = hashes == copied_hashes or sorted(hashes) == sorted(copied_hashes)
        if last_key != copied_key or not has_equal_hashes:
            raise CorruptData("the two key indexes differ")
        self._add_hashes(set(hashes))
        self._scanned_count += len(hashes)
        self._end_key = last_key + b"\0" if len(hashes) == key_count else PAST_ALL_KEYS

    def _add_hashes(self, hashes: set[int]) -> None:
        self._hash_count += len(hashes)
        while len(self._bits) < min(MIN_BYTES_PER_KEY * self._hash_count, MAX_FILTER_BYTES):
            self._bits = self._bits * 2  # An earlier key selects its byte in one of the halves.
        bits, size_bytes = self._bits, len(self._bits)
        for key_hash in hashes:
            bits[key_hash % size_bytes] |= _MASKS[key_hash >> 24]
