"""The checkpoint and its records in SQLite.

`contents` is ordered by revision, so values are appended and a state transfer is a range scan.
`keys` is a narrow index into it. Rows of `contents` past the checkpoint's index are staged: no key
refers to them yet.

A checksum catches a changed row, but not a vanished one: a corrupt page header or key hides rows
without any error, and a draw that seems absent is charged again. So the keys and the revisions are
each stored in two B-trees, and every read compares them.
"""

import sqlite3
import threading
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager
from itertools import chain
from pathlib import Path
from typing import NoReturn

import msgspec
import zstandard

from stickystats.consensus.disk import MAX_KEY_BYTES, get_first_revision
from stickystats.consensus.errors import DamagedState, check_format_version
from stickystats.consensus.messages import Checkpoint, Row
from stickystats.runtime.log import set_aside_file
from stickystats.store.manifest import sync_path

DATABASE_NAME = "records.sqlite"
DATABASE_VERSION = 2
# SQLite releases the GIL once per statement step, and a busy event loop is slow to give it back.
ROWS_PER_STATEMENT = 128
SCAN_PAGE_ROWS = 64
SCAN_PAGE_BYTES = 256 * 1024
ROW_OVERHEAD_BYTES = 64
# Compressing smaller values would save another 2% of a site's bytes; see journal/history.md.
MIN_COMPRESSED_BYTES = 512
_COMPRESSED_FLAG = 1 << 32  # In the column `checksum`.

_SCHEMA = f"""
BEGIN;
CREATE TABLE contents (revision INTEGER PRIMARY KEY, key BLOB, checksum INTEGER, value BLOB);
CREATE INDEX revisions_copy ON contents (revision);
CREATE TABLE keys (key BLOB PRIMARY KEY, revision INTEGER) WITHOUT ROWID;
CREATE TABLE keys_copy (key BLOB PRIMARY KEY) WITHOUT ROWID;
CREATE TABLE checkpoint (id INTEGER PRIMARY KEY, checksum INTEGER, body BLOB);
PRAGMA user_version = {DATABASE_VERSION};
COMMIT;
"""
# One statement is one snapshot, so a concurrent checkpoint cannot make the two copies differ.
_SELECT_RANGE = """
SELECT * FROM (
    SELECT keys.key, keys.revision, checksum, value FROM keys LEFT JOIN contents USING (revision)
    WHERE keys.key >= ?1 AND keys.key < ?2 ORDER BY keys.key LIMIT ?3)
UNION ALL
SELECT * FROM (
    SELECT key, NULL, NULL, NULL FROM keys_copy WHERE key >= ?1 AND key < ?2 ORDER BY key LIMIT ?3)
"""
_PUBLISH_STAGED_ROWS = (
    """DELETE FROM contents WHERE revision IN (
        SELECT keys.revision FROM contents AS staged CROSS JOIN keys USING (key)
        WHERE staged.revision >= ?)""",
    """INSERT OR REPLACE INTO keys SELECT key, revision FROM contents
        WHERE revision >= ? ORDER BY key, revision""",
    "INSERT OR IGNORE INTO keys_copy SELECT key FROM contents WHERE revision >= ? ORDER BY key",
)
# A transfer stages a key twice if the leader overwrites it in the meantime.
_DELETE_SUPERSEDED_ROWS = """DELETE FROM contents WHERE revision >= ?
    AND revision != (SELECT revision FROM keys WHERE keys.key = contents.key)"""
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
            writer = self._writer = self._connect(cached_statements=0)
            # Checked first, so that a newer database is neither modified nor set aside.
            (version,) = writer.execute("PRAGMA user_version").fetchone()
            check_format_version(str(self._path), version or DATABASE_VERSION, DATABASE_VERSION)
            if self._marker_path.exists():
                raise DamagedState(f"{self._path} was found damaged")
            writer.execute("PRAGMA journal_mode = WAL")
            writer.execute("PRAGMA synchronous = FULL")
            writer.execute(f"PRAGMA journal_size_limit = {8 << 20}")
            if version == 0:
                writer.executescript(_SCHEMA)
            # Syncs a transaction that a killed process left in the page cache.
            writer.execute("PRAGMA wal_checkpoint(FULL)")
            self._reader = self._connect()
            self._checkpoint = None
            for checksum, body in writer.execute("SELECT checksum, body FROM checkpoint"):
                if zlib.crc32(body) != checksum:
                    self._raise_damage("the checkpoint fails its checksum")
                self._checkpoint = msgspec.msgpack.decode(body, type=Checkpoint)
            if self._checkpoint is None and writer.execute("SELECT 1 FROM keys LIMIT 1").fetchall():
                self._raise_damage("the checkpoint is missing")
        sync_path(self._path.parent)
        self._is_open = True
        return self._checkpoint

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
        records, copied_keys = [], []
        try:
            rows = reader.execute(_SELECT_RANGE, (first_key, end_key, row_count)).fetchall()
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
        records = self._read_range(self._reader, key, key + b"\0", 1)
        return records[0][1] if records else None

    def scan(self, prefix: bytes, start: bytes) -> Iterator[tuple[bytes, bytes]]:
        return self._scan_records(self._reader, prefix, start)

    def verify_records(self) -> Iterator[None]:
        """Verify every record, on a connection of its own, and yield after each."""
        with self._detect_damage(), closing(sqlite3.connect(self._path)) as reader:
            reader.execute("PRAGMA cell_size_check = ON")
            reader.execute("PRAGMA cache_size = 64")
            for _ in self._scan_records(reader, b"", b""):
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

    @contextmanager
    def _write_transaction(self) -> Iterator[None]:
        with self._detect_damage(), self._writer:
            self._writer.execute("BEGIN IMMEDIATE")
            yield

    def _get_first_staged_revision(self) -> int:
        return get_first_revision(self._checkpoint.index + 1 if self._checkpoint else 0)

    def _replace_staged_rows(self, first_revision: int, rows: Sequence[Row]) -> None:
        self._writer.execute("DELETE FROM contents WHERE revision >= ?", (first_revision,))
        compressor = zstandard.ZstdCompressor(level=1)
        # Encoding one statement's rows at a time keeps this thread from holding the GIL for long.
        for start in range(0, len(rows), ROWS_PER_STATEMENT):
            batch = [
                _encode_row(row, compressor) for row in rows[start : start + ROWS_PER_STATEMENT]
            ]
            self._writer.execute(
                "INSERT INTO contents VALUES " + ",".join(["(?,?,?,?)"] * len(batch)),
                list(chain.from_iterable(batch)),
            )

    def _publish_staged_rows(self, checkpoint: Checkpoint) -> None:
        for statement in _PUBLISH_STAGED_ROWS:
            self._writer.execute(statement, (self._get_first_staged_revision(),))
        body = msgspec.msgpack.encode(checkpoint)
        self._writer.execute(
            "INSERT OR REPLACE INTO checkpoint VALUES (0, ?, ?)", (zlib.crc32(body), body)
        )

    def write_checkpoint(self, checkpoint: Checkpoint, rows: Sequence[Row]) -> None:
        with self._write_transaction():
            self._replace_staged_rows(self._get_first_staged_revision(), rows)
            self._publish_staged_rows(checkpoint)
        self._checkpoint = checkpoint

    def stage_rows(self, first_revision: int, rows: Sequence[Row]) -> None:
        with self._write_transaction():
            self._replace_staged_rows(first_revision, rows)

    def install_checkpoint(self, checkpoint: Checkpoint) -> None:
        with self._write_transaction():
            self._publish_staged_rows(checkpoint)
            self._writer.execute(_DELETE_SUPERSEDED_ROWS, (self._get_first_staged_revision(),))
        self._checkpoint = checkpoint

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
