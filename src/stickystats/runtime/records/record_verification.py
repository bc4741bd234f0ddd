"""The steps of a scrub, which cost a fraction of a read of every record: no block is decoded.

Each row of `contents` and of `key_pages` is verified by its checksum, and by a seek to each end of
its range. Only an entry of the B-tree `keys` has no checksum, so its revision is looked up. Each
function yields after a short step.
"""

import sqlite3
from collections.abc import Iterator

from stickystats.consensus.storage.disk import PAST_ALL_KEYS
from stickystats.runtime.records import record_sql
from stickystats.runtime.records.key_pages import PageEnds, read_page
from stickystats.runtime.records.record_blocks import CorruptData, contains_record, verify_row
from stickystats.runtime.records.record_reader import list_indexed_keys, verify_row_revisions

STEP_BYTES = 256 * 1024
STEP_ROW_COUNT = 128


def verify_contents(connection: sqlite3.Connection, end_revision: int) -> Iterator[None]:
    first_revision = 0
    while first_revision < end_revision:
        with connection:
            connection.execute("BEGIN")  # Both B-trees are read in one snapshot.
            first_revision = _verify_next_rows(connection, first_revision, end_revision)
        yield


def _verify_next_rows(
    connection: sqlite3.Connection, first_revision: int, end_revision: int
) -> int:
    """Return the revision at which the next step starts."""
    revisions, size_bytes = [], 0
    cursor = connection.execute(record_sql.SELECT_REVISIONS, (first_revision, end_revision))
    for row in cursor:
        verify_row(*row)
        revisions.append(row[0])
        size_bytes += len(row[3])
        if size_bytes >= STEP_BYTES or len(revisions) >= STEP_ROW_COUNT:
            end_revision = max(revisions) + 1
            break
    cursor.close()
    verify_row_revisions(connection, first_revision, end_revision, revisions)
    if connection.execute(record_sql.SELECT_FAILED_SEEK, (first_revision, end_revision)).fetchall():
        raise CorruptData(f"a seek from revision {first_revision} on finds the wrong row")
    return end_revision


def verify_key_pages(connection: sqlite3.Connection, ends: PageEnds) -> Iterator[None]:
    for key, last_key in ends.items():
        while key <= last_key:
            # Found by its first key and by its last, so that the whole seek range is checked.
            key = read_page(connection, read_page(connection, key).keys[-1]).keys[-1] + b"\0"
            yield


def verify_indexed_keys(
    connection: sqlite3.Connection, end_revision: int
) -> Iterator[tuple[bytes, int] | None]:
    """Yield each key whose record was not found, with its revision. It may be overwritten."""
    first_key = b""
    while items := list_indexed_keys(connection, first_key, PAST_ALL_KEYS, STEP_ROW_COUNT):
        for key, revision in items:
            if revision < end_revision:
                rows = connection.execute(record_sql.SELECT_CONTENTS, (revision,)).fetchall()
                yield None if rows and contains_record(rows[0], revision, key) else (key, revision)
        first_key = items[-1][0] + b"\0"
        yield None
