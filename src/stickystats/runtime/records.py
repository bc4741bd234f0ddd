"""The checkpoint and its records in SQLite.

`contents` is ordered by revision, so values are appended and a state transfer is a range scan.
`keys` is a narrow index into it. Rows of `contents` past the checkpoint's index are staged: no key
refers to them yet. Recent keys are not in `keys` but in `pending_keys`, which takes precedence.

A checksum catches a changed row, but not a vanished one: a corrupt page header or key hides rows
without any error, and a draw that seems absent is charged again. So the keys and the revisions are
each stored in two B-trees, and every read compares them. Pending keys are verified as a whole at
boot, and then read from memory.
"""

import sqlite3
import threading
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager
from itertools import chain, islice
from pathlib import Path
from typing import Any, NoReturn, TypeVar

import msgspec
import zstandard

from stickystats.consensus.disk import MAX_KEY_BYTES, get_first_revision
from stickystats.consensus.errors import DamagedState, check_format_version
from stickystats.consensus.messages import Checkpoint, Row
from stickystats.runtime import record_sql
from stickystats.runtime.log import set_aside_file
from stickystats.runtime.pending_keys import (
    PREFIX_BYTES,
    KeyBatch,
    PendingKeys,
    Update,
    restore_pending_keys,
)
from stickystats.store.manifest import sync_path

T = TypeVar("T")

DATABASE_NAME = "records.sqlite"
DATABASE_VERSION = 3  # Version 2 has no pending keys, and is upgraded when it is opened.
# SQLite releases the GIL once per statement step, and a busy event loop is slow to give it back.
ROWS_PER_STATEMENT = 128
SCAN_PAGE_ROWS = 64
SCAN_PAGE_BYTES = 256 * 1024
ROW_OVERHEAD_BYTES = 64
# Compressing smaller values would save another 2% of a site's bytes; see journal/history.md.
MIN_COMPRESSED_BYTES = 512
_COMPRESSED_FLAG = 1 << 32  # In the column `checksum`.

# A corrupt cell can change its type.
_DATABASE_ERRORS = (sqlite3.Error, TypeError, AttributeError, UnicodeDecodeError)
_CORRUPTION_CODES = {
    sqlite3.SQLITE_CORRUPT,
    sqlite3.SQLITE_NOTADB,
    sqlite3.SQLITE_ERROR,  # the statements are fixed, so this means that the schema is not
    sqlite3.SQLITE_CONSTRAINT,
    None,  # raised by the driver, for a blob that has turned into invalid text
}


def _compute_checksum(revision: int, key: bytes, stored: bytes, is_compressed: bool) -> int:
    # The flag is also the initial value, so a change to it fails the check.
    header_checksum = zlib.crc32(revision.to_bytes(8, signed=True) + key, is_compressed)
    return zlib.crc32(stored, header_checksum) | is_compressed * _COMPRESSED_FLAG


def _encode_row(row: Row, compressor: zstandard.ZstdCompressor) -> tuple[int, bytes, int, bytes]:
    stored = row.value
    if len(stored) >= MIN_COMPRESSED_BYTES and not stored.startswith(zstandard.FRAME_HEADER):
        stored = min(stored, compressor.compress(stored), key=len)
    checksum = _compute_checksum(row.revision, row.key, stored, stored is not row.value)
    return row.revision, row.key, checksum, stored


class _Decompressors(threading.local):
    """One per thread, since a decompressor is not thread-safe and takes long to create."""

    def __init__(self) -> None:
        self.decompress = zstandard.ZstdDecompressor().decompress


_decompressors = _Decompressors()


class RecordDatabase:
    """Implements `consensus.disk.Database`, with one connection per thread that uses it."""

    def __init__(
        self, directory: Path, damaged_directory: Path, on_damage: Callable[[DamagedState], None]
    ) -> None:
        """`on_damage` is called, on any thread, even if the caller swallows the exception."""
        self._path = directory / DATABASE_NAME
        self._marker_path = directory / "records.damaged"
        self._damaged_directory = damaged_directory
        self._on_damage = on_damage
        self._connections: list[sqlite3.Connection] = []
        self._checkpoint: Checkpoint | None = None
        self._pending = PendingKeys({}, {}, {})
        self._pinned_pending: PendingKeys | None = None
        self._commit_lock = threading.Lock()  # Held while `_pending` may lag the database.
        self._is_open = False

    def _connect(self, cached_statements: int = 16) -> sqlite3.Connection:
        connection = sqlite3.connect(
            self._path,
            isolation_level=None,
            check_same_thread=False,
            cached_statements=cached_statements,
        )
        self._connections.append(connection)
        connection.execute("PRAGMA cell_size_check = ON")
        return connection

    def open(self) -> Checkpoint | None:
        self._path.touch(mode=0o600)
        with self._detect_damage():
            # A cached statement keeps a copy of its last parameters, which can be many megabytes.
            # With one, consecutive inserts share it, and the next statement evicts it.
            writer = self._writer = self._connect(cached_statements=1)
            # Checked first, so that a newer database is neither modified nor set aside.
            (version,) = writer.execute("PRAGMA user_version").fetchone()
            check_format_version(str(self._path), version or DATABASE_VERSION, DATABASE_VERSION)
            if self._marker_path.exists():
                raise DamagedState(f"{self._path} was found damaged")
            writer.execute("PRAGMA journal_mode = WAL")
            writer.execute("PRAGMA synchronous = FULL")
            writer.execute(f"PRAGMA journal_size_limit = {8 << 20}")
            writer.execute("PRAGMA temp_store = MEMORY")
            writer.execute("CREATE TEMP TABLE new_keys (key BLOB, revision INTEGER)")
            self._pending, self._pinned_pending = PendingKeys({}, {}, {}), None
            if version < DATABASE_VERSION:
                self._upgrade_schema(version)
            # Syncs a transaction that a killed process left in the page cache.
            writer.execute("PRAGMA wal_checkpoint(FULL)")
            self._reader = self._connect()
            self._checkpoint = self._read_checkpoint()
            batches = self._read_values(writer, "key_batches", KeyBatch)
            pending = restore_pending_keys(batches, self._get_checkpoint_index())
            self._pending = pending or self._raise_damage("pending keys are missing")
        sync_path(self._path.parent)
        self._is_open = True
        return self._checkpoint

    def _upgrade_schema(self, version: int) -> None:
        with self._writer as writer:
            writer.execute("BEGIN IMMEDIATE")
            for statement in (
                *(() if version else record_sql.VERSION_2_SCHEMA),
                record_sql.CREATE_BATCHES,
            ):
                writer.execute(statement)
            self._checkpoint = self._read_checkpoint()
            self._store_pending_keys(self._pending.add_rows(self._get_checkpoint_index(), []))
            writer.execute(f"PRAGMA user_version = {DATABASE_VERSION}")

    def _read_checkpoint(self) -> Checkpoint | None:
        checkpoints = list(self._read_values(self._writer, "checkpoint", Checkpoint))
        if not checkpoints and self._writer.execute("SELECT 1 FROM keys LIMIT 1").fetchall():
            self._raise_damage("the checkpoint is missing")
        return checkpoints[0] if checkpoints else None

    def _read_values(
        self, reader: sqlite3.Connection, table: str, value_type: type[T]
    ) -> Iterator[T]:
        for checksum, body in reader.execute(
            f"SELECT checksum, body FROM {table} ORDER BY id DESC"
        ):
            if zlib.crc32(body) != checksum:
                self._raise_damage(f"a row of {table} fails its checksum")
            yield msgspec.msgpack.decode(body, type=value_type)

    def _write_value(self, table: str, row_id: int, value: Checkpoint | KeyBatch) -> None:
        body = msgspec.msgpack.encode(value)
        self._writer.execute(
            f"INSERT OR REPLACE INTO {table} VALUES (?, ?, ?)", (row_id, zlib.crc32(body), body)
        )

    def close(self) -> None:
        self._is_open = False
        while self._connections:
            self._connections.pop().close()

    def mark_damaged(self) -> None:
        self._marker_path.touch(mode=0o600)
        sync_path(self._path.parent)

    def set_aside(self) -> None:
        self.mark_damaged()
        self.close()
        for suffix in ("-shm", "-wal", ""):
            path = self._path.with_name(self._path.name + suffix)
            if path.exists():
                set_aside_file(path, self._damaged_directory)
        self._marker_path.unlink()
        sync_path(self._path.parent)

    def _raise_damage(self, reason: str) -> NoReturn:
        error = DamagedState(f"{self._path} is damaged: {reason}")
        if self._is_open:
            self._on_damage(error)
        raise error

    def _translate_error(self, error: Exception) -> NoReturn:
        code = getattr(error, "sqlite_errorcode", None)
        is_misuse = isinstance(error, sqlite3.ProgrammingError)
        if not is_misuse and (code and code & 0xFF) in _CORRUPTION_CODES:
            self._raise_damage(str(error))
        raise OSError(f"cannot use {self._path}: {error}") from error

    @contextmanager
    def _detect_damage(self) -> Iterator[None]:
        try:
            yield
        except _DATABASE_ERRORS as error:
            self._translate_error(error)

    def _read_range(
        self, reader: sqlite3.Connection, first_key: bytes, end_key: bytes, row_count: int
    ) -> list[tuple[bytes, bytes]]:
        """Return at most `row_count` verified records with `first_key` <= key < `end_key`."""
        # Pending keys are read first: a concurrent checkpoint only moves them into the B-trees.
        revisions = dict(self._get_pending(reader).list_keys(first_key, end_key, row_count))
        records = dict(self._read_indexed_range(reader, first_key, end_key, row_count))
        keys = sorted(records.keys() | revisions.keys())[:row_count]
        for key in revisions.keys() & keys:
            records[key] = self._read_pending(reader, key, revisions[key])
        return [(key, records[key]) for key in keys]

    def _get_pending(self, reader: sqlite3.Connection) -> PendingKeys:
        return (reader is self._reader and self._pinned_pending) or self._pending

    def _read_pending(self, reader: sqlite3.Connection, key: bytes, revision: int) -> bytes:
        if (value := self._read_revision(reader, key, revision)) is not None:
            return value
        with self._commit_lock:  # A concurrent checkpoint may have overwritten the key.
            bucket = self._get_pending(reader).buckets.get(key[:PREFIX_BYTES], {})
            if key in bucket:
                value = self._read_revision(reader, key, bucket[key])
            else:
                value = self._read_indexed(reader, key)
        if value is None:
            self._raise_damage(f"the record of revision {revision} is missing")
        return value

    def _read_revision(self, reader: sqlite3.Connection, key: bytes, revision: int) -> bytes | None:
        with self._detect_damage():
            statement = "SELECT checksum, value FROM contents WHERE revision = ?"
            rows = reader.execute(statement, (revision,)).fetchall()
            return self._decode_value(revision, key, *rows[0]) if rows else None

    def _read_indexed(self, reader: sqlite3.Connection, key: bytes) -> bytes | None:
        try:
            if not (rows := reader.execute(record_sql.SELECT_KEY, (key,)).fetchall()):
                return None
            if [row[0] is None for row in rows] != [False, True]:
                self._raise_damage("the two key indexes differ")
            revision, checksum, value = rows[0]
            return self._decode_value(revision, key, checksum, value)
        except _DATABASE_ERRORS as error:
            self._translate_error(error)

    def _read_indexed_range(
        self, reader: sqlite3.Connection, first_key: bytes, end_key: bytes, row_count: int
    ) -> list[tuple[bytes, bytes]]:
        records, copied_keys = [], []
        try:
            rows = reader.execute(
                record_sql.SELECT_RANGE, (first_key, end_key, row_count)
            ).fetchall()
            for key, revision, checksum, value in rows:
                if revision is None:
                    copied_keys.append(key)
                else:
                    records.append((key, self._decode_value(revision, key, checksum, value)))
        except _DATABASE_ERRORS as error:
            self._translate_error(error)
        if copied_keys != [key for key, _ in records]:
            self._raise_damage("the two key indexes differ")
        return records

    def _decode_value(
        self, revision: int, key: bytes, checksum: int, stored: bytes | None
    ) -> bytes:
        is_compressed = stored is not None and checksum >= _COMPRESSED_FLAG
        if stored is None or _compute_checksum(revision, key, stored, is_compressed) != checksum:
            self._raise_damage(f"the record of revision {revision} fails its checksum")
        return _decompressors.decompress(stored) if is_compressed else stored

    def get(self, key: bytes) -> bytes | None:
        bucket = (self._pinned_pending or self._pending).buckets.get(key[:PREFIX_BYTES])
        if bucket and key in bucket:
            return self._read_pending(self._reader, key, bucket[key])
        return self._read_indexed(self._reader, key)

    def scan(self, prefix: bytes, start: bytes) -> Iterator[tuple[bytes, bytes]]:
        return self._scan_records(self._reader, prefix, start)

    def verify_records(self) -> Iterator[None]:
        """Verify every record, on a connection of its own, and yield after each."""
        with self._detect_damage(), closing(sqlite3.connect(self._path)) as reader:
            reader.execute("PRAGMA cell_size_check = ON")
            reader.execute("PRAGMA cache_size = 64")
            batches = self._read_values(reader, "key_batches", KeyBatch)
            for _ in chain(batches, self._scan_records(reader, b"", b"")):
                yield

    def _scan_records(
        self, reader: sqlite3.Connection, prefix: bytes, start: bytes
    ) -> Iterator[tuple[bytes, bytes]]:
        end_key = prefix + b"\xff" * (MAX_KEY_BYTES + 1)
        first_key, row_count = prefix + start, 1
        while True:
            page = self._read_range(reader, first_key, end_key, row_count)
            yield from page
            if len(page) < row_count:
                return
            first_key = page[-1][0] + b"\0"
            is_small = sum(len(value) for _, value in page) < SCAN_PAGE_BYTES
            row_count = min(4 * row_count, SCAN_PAGE_ROWS) if is_small else 1

    def set_pinned(self, is_pinned: bool) -> None:
        with self._detect_damage():
            self._reader.execute("BEGIN" if is_pinned else "COMMIT")
            self._reader.execute("SELECT id FROM checkpoint").fetchall()
        self._pinned_pending = self._pending if is_pinned else None

    @contextmanager
    def _write_transaction(self) -> Iterator[None]:
        with self._detect_damage(), self._writer:
            self._writer.execute("BEGIN IMMEDIATE")
            yield

    def _get_checkpoint_index(self) -> int:
        return self._checkpoint.index if self._checkpoint else 0

    def _get_first_staged_revision(self) -> int:
        return get_first_revision(self._checkpoint.index + 1 if self._checkpoint else 0)

    def _insert_rows(self, table: str, rows: Iterator[tuple[Any, ...]]) -> None:
        # Encoding one statement's rows at a time keeps this thread from holding the GIL for long.
        while batch := list(islice(rows, ROWS_PER_STATEMENT)):
            row_parameters = f"({','.join('?' * len(batch[0]))})"
            self._writer.execute(
                f"INSERT INTO {table} VALUES {','.join([row_parameters] * len(batch))}",
                list(chain.from_iterable(batch)),
            )

    def _replace_staged_rows(self, first_revision: int, rows: Sequence[Row]) -> None:
        self._writer.execute("DELETE FROM contents WHERE revision >= ?", (first_revision,))
        compressor = zstandard.ZstdCompressor(level=1)
        self._insert_rows("contents", (_encode_row(row, compressor) for row in rows))

    def _store_pending_keys(self, update: Update) -> None:
        writer = self._writer
        if update.superseded_revisions:
            revisions = ",".join(map(str, update.superseded_revisions))
            writer.execute(f"DELETE FROM contents WHERE revision IN ({revisions})")
        if update.keys_to_index:
            self._insert_rows("new_keys", iter(update.keys_to_index))
            for statement in record_sql.INDEX_NEW_KEYS:
                writer.execute(statement)
        writer.execute("DELETE FROM key_batches WHERE id < ?", [min(update.pending.batch_sizes)])
        self._write_value("key_batches", update.batch.number, update.batch)

    def _commit_checkpoint(self, checkpoint: Checkpoint, pending: PendingKeys) -> None:
        self._write_value("checkpoint", 0, checkpoint)
        with self._commit_lock:
            self._writer.commit()
            self._checkpoint, self._pending = checkpoint, pending

    def write_checkpoint(self, checkpoint: Checkpoint, rows: Sequence[Row]) -> None:
        update = self._pending.add_rows(checkpoint.index, rows)
        with self._write_transaction():
            self._replace_staged_rows(self._get_first_staged_revision(), rows)
            self._store_pending_keys(update)
            self._commit_checkpoint(checkpoint, update.pending)

    def stage_rows(self, first_revision: int, rows: Sequence[Row]) -> None:
        with self._write_transaction():
            self._replace_staged_rows(first_revision, rows)

    def install_checkpoint(self, checkpoint: Checkpoint) -> None:
        update = self._pending.add_rows(checkpoint.index, [], indexes_all=True)
        with self._write_transaction():
            self._store_pending_keys(update)
            for statement in (*record_sql.PUBLISH_STAGED_ROWS, record_sql.DELETE_SUPERSEDED_ROWS):
                self._writer.execute(statement, (self._get_first_staged_revision(),))
            self._commit_checkpoint(checkpoint, update.pending)

    def read_chunk(
        self, first_revision: int, max_bytes: int
    ) -> tuple[list[Row], Checkpoint | None]:
        rows: list[Row] = []
        size_bytes = 0
        end_revision, checkpoint = self._get_first_staged_revision(), self._checkpoint
        with self._detect_damage():
            cursor = self._writer.execute(
                "SELECT * FROM contents NOT INDEXED "
                "WHERE revision >= ? AND revision < ? ORDER BY revision",
                (first_revision, end_revision),
            )
            for revision, key, checksum, value in cursor:
                value = self._decode_value(revision, key, checksum, value)
                rows.append(Row(revision, key, value))
                size_bytes += len(key) + len(value) + ROW_OVERHEAD_BYTES
                if size_bytes >= max_bytes:
                    end_revision, checkpoint = revision + 1, None
                    break
            cursor.close()
            expected = self._writer.execute(
                "SELECT count(*), coalesce(sum(revision % 1000003), 0) "
                "FROM contents INDEXED BY revisions_copy WHERE revision >= ? AND revision < ?",
                (first_revision, end_revision),
            ).fetchone()
        # The sum catches a corrupt cell pointer, which repeats one row in place of another.
        if expected != (len(rows), sum(row.revision % 1000003 for row in rows)):
            self._raise_damage(f"records from revision {first_revision} on are missing")
        return rows, checkpoint
