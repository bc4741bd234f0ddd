"""The index of ascending keys, such as those of the audit trail: many keys in one row.

A page is never modified. A key that is written again enters the B-trees, which take precedence.
The pages of a prefix cover its keys without a gap, up to an end that the newest `KeyBatch` records,
so a page that has vanished is noticed without a second copy.
"""

import sqlite3
import zlib
from bisect import bisect_left
from collections.abc import Iterator

import msgspec

from stickystats.consensus.messages import Compact
from stickystats.runtime.records.record_blocks import CorruptData

PAGE_KEY_COUNT = 180  # With keys of up to 11 bytes, this fills one page of 4 KiB.

KeyRevisions = list[tuple[bytes, int]]  # In key order.
PageEnds = dict[bytes, bytes]  # The last paged key, by prefix.


class KeyPage(Compact):
    lower_bound: bytes  # The page holds every paged key from this one to its last.
    keys: list[bytes]
    revisions: list[int]


RecentPages = dict[bytes, KeyPage]  # The last that was read, by record type.

_decode_page = msgspec.msgpack.Decoder(KeyPage).decode


def encode_pages(lower_bound: bytes, items: KeyRevisions) -> Iterator[tuple[bytes, int, bytes]]:
    """Yield rows of the table `key_pages`."""
    for start in range(0, len(items), PAGE_KEY_COUNT):
        keys, revisions = map(list, zip(*items[start : start + PAGE_KEY_COUNT], strict=True))
        body = msgspec.msgpack.encode(KeyPage(lower_bound, keys, revisions))
        yield keys[-1], zlib.crc32(body), body
        lower_bound = keys[-1] + b"\0"


def read_page(connection: sqlite3.Connection, key: bytes) -> KeyPage:
    statement = "SELECT checksum, body FROM key_pages WHERE last_key >= ? ORDER BY last_key LIMIT 1"
    for checksum, body in connection.execute(statement, (key,)).fetchall():
        if zlib.crc32(body) == checksum:
            page = _decode_page(body)
            if page.lower_bound <= key <= page.keys[-1]:
                return page
    raise CorruptData("a page of keys is missing or fails its checksum")


def find_paged_revision(
    connection: sqlite3.Connection, key: bytes, recent_pages: RecentPages | None = None
) -> int | None:
    """`key` is not past the end of its prefix's pages. `recent_pages` is a cache to update."""
    recent_pages = {} if recent_pages is None else recent_pages
    page = recent_pages.get(key[:1])
    if page is None or not page.lower_bound <= key <= page.keys[-1]:
        page = recent_pages[key[:1]] = read_page(connection, key)
    index = bisect_left(page.keys, key)
    return page.revisions[index] if page.keys[index] == key else None


def list_paged_keys(
    connection: sqlite3.Connection, ends: PageEnds, first_key: bytes, end_key: bytes, count: int
) -> KeyRevisions:
    """Return the first `count` keys with `first_key` <= key < `end_key`, with revisions."""
    items: KeyRevisions = []
    for prefix in sorted(ends):
        key = max(first_key, prefix)
        while key <= ends[prefix] and key < end_key and len(items) < count:
            page = read_page(connection, key)
            start, stop = bisect_left(page.keys, key), bisect_left(page.keys, end_key)
            items += zip(page.keys[start:stop], page.revisions[start:stop], strict=True)
            key = page.keys[-1] + b"\0"
    return items[:count]
