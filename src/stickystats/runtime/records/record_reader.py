"""Verified reads of `records`, whose docstring describes the tables, on one connection."""

import sqlite3

from stickystats.consensus.messages import Row
from stickystats.runtime.records import record_sql
from stickystats.runtime.records.key_pages import (
    KeyRevisions,
    RecentPages,
    find_paged_revision,
    list_paged_keys,
)
from stickystats.runtime.records.pending_keys import PREFIX_BYTES, PendingKeys
from stickystats.runtime.records.record_blocks import Block, CorruptData, decode_row

ROW_OVERHEAD_BYTES = 64


def read_block(connection: sqlite3.Connection, revision: int) -> tuple[int, Block]:
    """Return the only row that can hold `revision`: its own revision, and its records."""
    rows = connection.execute(record_sql.SELECT_CONTENTS, (revision,)).fetchall()
    return (rows[0][0], decode_row(*rows[0])) if rows else (revision, Block([], []))


def find_revision(
    connection: sqlite3.Connection,
    pending: PendingKeys,
    key: bytes,
    recent_pages: RecentPages | None = None,
) -> int | None:
    prefix = key[:PREFIX_BYTES]
    if key in pending.buckets.get(prefix, ()):
        return pending.buckets[prefix][key]
    if rows := connection.execute(record_sql.SELECT_KEY, (key,)).fetchall():
        if [row[0] is None for row in rows] != [False, True]:
            raise CorruptData("the two key indexes differ")
        revision: int = rows[0][0]
        return revision
    if pending.is_in_paged_range(key):
        return find_paged_revision(connection, key, recent_pages)
    return None


def list_indexed_keys(
    connection: sqlite3.Connection, first_key: bytes, end_key: bytes, count: int
) -> KeyRevisions:
    rows = connection.execute(record_sql.SELECT_RANGE, (first_key, end_key, count)).fetchall()
    items = [row for row in rows if row[1] is not None]
    if [key for key, _ in items] != [key for key, revision in rows if revision is None]:
        raise CorruptData("the two key indexes differ")
    return items


def list_keys(
    connection: sqlite3.Connection, pending: PendingKeys, first: bytes, end: bytes, count: int
) -> KeyRevisions:
    """Return the first `count` keys with `first` <= key < `end`, with revisions."""
    revisions = dict(list_paged_keys(connection, pending.page_ends, first, end, count))
    revisions.update(list_indexed_keys(connection, first, end, count))
    revisions.update(pending.list_keys(first, end, count))
    return sorted(revisions.items())[:count]


def verify_row_revisions(
    connection: sqlite3.Connection, first_revision: int, end_revision: int, revisions: list[int]
) -> None:
    """Compare the `revisions` of the rows that a range of `contents` gave with their copy."""
    expected = connection.execute(record_sql.SUM_REVISIONS, (first_revision, end_revision))
    # The sum catches a corrupt cell pointer, which repeats one row in place of another.
    revision_sum = sum(revision % record_sql.REVISION_MODULUS for revision in revisions)
    if expected.fetchall() != [(len(revisions), revision_sum)]:
        raise CorruptData(f"records from revision {first_revision} on are missing")


def read_revisions(
    connection: sqlite3.Connection, first_revision: int, end_revision: int, max_bytes: int
) -> tuple[list[Row], bool]:
    """Return the records from `first_revision` on, and whether they stop at `max_bytes`."""
    records: list[Row] = []
    row_revisions: list[int] = []
    size_bytes = 0
    cursor = connection.execute(record_sql.SELECT_REVISIONS, (first_revision, end_revision))
    for row in cursor:
        row_revisions.append(row[0])
        block = decode_row(*row)
        for record in block.rows:
            if record.revision >= first_revision and size_bytes < max_bytes:
                records.append(Row(record.revision, record.key, block.get_value(record)))
                size_bytes += len(record.key) + len(records[-1].value) + ROW_OVERHEAD_BYTES
        if size_bytes >= max_bytes:
            end_revision = row[0] + 1
            break
    cursor.close()
    verify_row_revisions(connection, first_revision, end_revision, row_revisions)
    return records, size_bytes >= max_bytes
