"""The descriptions of the catalogue's entries, in compressed segments that a search scans.

The file is derived from the records and local to one replica, so any damage only deletes it. A
segment holds the consecutive entries from `first` to `stop` - 1, and segments have no gaps.
"""

import sqlite3
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing, contextmanager
from hashlib import sha256
from pathlib import Path

import msgspec
import zstandard

from stickystats.coordinator.server.search import (
    MAX_TABLE_WORK,
    EntryMatcher,
    SchemaVersion,
    Search,
    SearchEntry,
)
from stickystats.coordinator.server.summaries import get_search_entry
from stickystats.coordinator.state.archive import CatalogueEntry

# The version is in the name, so that another version builds its own file.
INDEX_NAME = "catalogue-index-4.sqlite"
OLD_INDEX_PATTERN = "catalogue-index-[123].sqlite*"
MAX_SEARCHED_BYTES = 32 << 20

_SCHEMA = "CREATE TABLE IF NOT EXISTS segments (first INTEGER PRIMARY KEY, stop, digest, text)"
# Per entry: its dataset and search entry, or None if it is not a release.
_decode_segment = msgspec.msgpack.Decoder(list[tuple[str, SearchEntry] | None]).decode


class DamagedIndex(Exception):
    """The index file is unusable. Delete it and build it again."""


@contextmanager
def _open_index(path: str) -> Iterator[sqlite3.Connection]:
    try:
        Path(path).touch(mode=0o600)
        with closing(sqlite3.connect(path)) as connection, connection:
            connection.execute("PRAGMA synchronous = OFF")
            connection.execute(_SCHEMA)
            yield connection
    except (sqlite3.Error, OSError, TypeError, zstandard.ZstdError, msgspec.DecodeError) as error:
        raise DamagedIndex(f"{path}: {error}") from None


def hash_entries(entries: Iterable[CatalogueEntry], catalogue_digest: bytes) -> bytes:
    """A release id determines all of an entry that the index holds.

    `catalogue_digest` is that of the last of `entries`, and so covers the earlier segments too.
    """
    release_ids = msgspec.msgpack.encode([entry.release_id for entry in entries])
    return sha256(release_ids + catalogue_digest).digest()


def list_segments(path: str) -> list[tuple[int, bytes]]:
    """Return each segment's `stop` and the hash of its entries, in order."""
    with _open_index(path) as connection:
        stop = "CAST(ifnull(stop, 0) AS INTEGER)"  # A corrupt cell can change its type.
        return connection.execute(f"SELECT {stop}, digest FROM segments ORDER BY first").fetchall()


def append_segment(path: str, first: int, entries: Sequence[CatalogueEntry], digest: bytes) -> None:
    texts = [
        None if entry.release_id is None else (entry.dataset, get_search_entry(entry.definitions))
        for entry in entries
    ]
    text = zstandard.ZstdCompressor(write_checksum=True).compress(msgspec.msgpack.encode(texts))
    with _open_index(path) as connection:
        row = (first, first + len(entries), digest, text)
        connection.execute("INSERT OR REPLACE INTO segments VALUES (?, ?, ?, ?)", row)


def search_segments(
    path: str, before: int, dataset: str | None, search: Search, limit: int
) -> tuple[list[int], int]:
    """Return up to `limit` matching numbers, descending, and the lowest number that was examined.

    `before` is at most the number of indexed entries. A call ends after `MAX_SEARCHED_BYTES` or
    `MAX_TABLE_WORK`.
    """
    numbers: list[int] = []
    matcher = EntryMatcher(search)
    required = [text.encode() for text in (*search.words, dataset or "")]
    decompressor, searched_bytes = zstandard.ZstdDecompressor(), 0
    query = "SELECT first, stop, text FROM segments WHERE first < ? ORDER BY first DESC"
    with _open_index(path) as connection:
        for first, stop, compressed in connection.execute(query, (before,)):
            if not first < before <= stop:
                break
            segment = decompressor.decompress(compressed)
            if all(text in segment for text in required):
                entries = _decode_segment(segment)
                if len(entries) != stop - first:
                    break
                for number in reversed(range(first, before)):
                    if _is_match(entries[number - first], dataset, matcher):
                        numbers.append(number)
                    if len(numbers) == limit or matcher.table_work >= MAX_TABLE_WORK:
                        return numbers, number
            before, searched_bytes = first, searched_bytes + len(segment)
            if not before or searched_bytes >= MAX_SEARCHED_BYTES:
                return numbers, before
    raise DamagedIndex(f"{path} lacks the segment of entry {before - 1}")


def _is_match(
    entry: tuple[str, SearchEntry] | None, dataset: str | None, matcher: EntryMatcher
) -> bool:
    if entry is None or dataset not in (None, entry[0]):
        return False
    # The index holds no schema versions. The caller tests each match again with its record.
    return matcher.matches_entry(entry[1], SchemaVersion(entry[0], 1))
