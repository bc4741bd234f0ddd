"""A Bloom filter of the keys in the B-trees of `records`, so that a new key needs no query.

It is never stored, and so cannot be stale. It is built from both B-trees, one range at boot and one
after each checkpoint, and answers only for the keys below the end of that range. Its size is fixed:
12% of the absent keys still need a query at 3 million keys, and most of them at 15 million.
"""

import sqlite3
import struct
from collections.abc import Iterable

from stickystats.consensus.storage.disk import PAST_ALL_KEYS
from stickystats.runtime.records.record_blocks import CorruptData

FILTER_BYTES = 1 << 21
# A key takes about 1 microsecond. Scanning in proportion to the rows written bounds that cost per
# release, and leaves a lightly loaded replica, which gains little, almost undisturbed.
MIN_EXTENSION_KEY_COUNT = 1024
EXTENSION_KEYS_PER_ROW = 2
MAX_SCANNED_KEY_COUNT = 8 * FILTER_BYTES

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
        self._bits = bytearray(FILTER_BYTES)
        self._end_key = b""
        self._scanned_count = 0

    def may_contain(self, key: bytes) -> bool:
        if key >= self._end_key:
            return True
        key_hash = int.from_bytes(key[1:5], "little")
        mask = _MASKS[key_hash >> 24]
        return self._bits[key_hash % FILTER_BYTES] & mask == mask

    def add_keys(self, keys: Iterable[bytes]) -> None:
        self._add_hashes([int.from_bytes(key[1:5], "little") for key in keys])

    def clear_range(self) -> None:
        """Answer for no key, because keys are about to be indexed without `add_keys`."""
        self._end_key, self._scanned_count = b"", 0

    def extend_range(self, writer: sqlite3.Connection, written_row_count: int = 0) -> None:
        if self._end_key == PAST_ALL_KEYS or self._scanned_count >= MAX_SCANNED_KEY_COUNT:
            return
        key_count = max(MIN_EXTENSION_KEY_COUNT, EXTENSION_KEYS_PER_ROW * written_row_count)
        (last_key, hashes), (copied_key, copied_hashes) = (
            _read_hashes(writer, table, self._end_key, key_count) for table in ("keys", "keys_copy")
        )
        # SQLite does not guarantee the order of `group_concat`.
        has_equal_hashes = hashes == copied_hashes or sorted(hashes) == sorted(copied_hashes)
        if last_key != copied_key or not has_equal_hashes:
            raise CorruptData("the two key indexes differ")
        self._add_hashes(hashes)
        self._scanned_count += len(hashes)
        self._end_key = last_key + b"\0" if len(hashes) == key_count else PAST_ALL_KEYS

    def _add_hashes(self, hashes: Iterable[int]) -> None:
        bits = self._bits
        for key_hash in hashes:
            bits[key_hash % FILTER_BYTES] |= _MASKS[key_hash >> 24]
