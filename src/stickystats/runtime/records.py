"""The checkpoint and its records in SQLite.

`contents` is ordered by revision, so values are appended and a state transfer is a range scan.
`keys` is a narrow index into it, and the only table that takes random writes. Rows of `contents`
past the checkpoint's index are staged: no key refers to them yet.
"""

import sqlite3
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from itertools import chain
from pathlib import Path
from typing import Any, NoReturn

import msgspec

from stickystats.consensus.disk import get_first_revision
from stickystats.consensus.errors import DamagedState, check_format_version
from stickystats.consensus.messages import Checkpoint, Row
from stickystats.runtime.log import set_aside_file, sync_directory

DATABASE_VERSION = 1
# SQLite releases the GIL once per statement step, and a busy event loop is slow to give it back.
ROWS_PER_STATEMENT = 128
SCAN_PAGE_ROWS = 128
ROW_OVERHEAD_BYTES = 64

_SCHEMA = f"""
BEGIN;
CREATE TABLE keys (key BLOB PRIMARY KEY, revision INTEGER, key_checksum INTEGER) WITHOUT ROWID;
CREATE TABLE contents (
    revision INTEGER PRIMARY KEY, key BLOB, key_checksum INTEGER, checksum INTEGER, value BLOB
);
CREATE TABLE checkpoint (id INTEGER PRIMARY KEY, checksum INTEGER, body BLOB);
PRAGMA user_version = {DATABASE_VERSION};
COMMIT;
"""
_SELECT_NEXT_KEYS = "SELECT * FROM keys WHERE key >= ? ORDER BY key LIMIT ?"
_SELECT_PREVIOUS_KEY = "SELECT * FROM keys WHERE key < ? ORDER BY key DESC LIMIT 1"
_PUBLISH_STAGED_ROWS = (
    """DELETE FROM contents WHERE revision IN (
        SELECT keys.revision FROM contents AS staged CROSS JOIN keys USING (key)
        WHERE staged.revision >= ?)""",
    """INSERT OR REPLACE INTO keys SELECT key, revision, key_checksum FROM contents
        WHERE revision >= ? ORDER BY key, revision""",
)
# A transfer stages a key twice if the leader overwrites it in the meantime.
_DELETE_SUPERSEDED_ROWS = """DELETE FROM contents WHERE revision >= ?
    AND revision != (SELECT revision FROM keys WHERE keys.key = contents.key)"""
_CORRUPTION_CODES = {
    sqlite3.SQLITE_CORRUPT,
    sqlite3.SQLITE_NOTADB,
    sqlite3.SQLITE_ERROR,  # the statements are fixed, so this means that the schema is not
    sqlite3.SQLITE_CONSTRAINT,
    None,  # raised by the driver, for a blob that has turned into invalid text
}


def _compute_key_checksum(key: bytes, revision: int) -> int:
    return zlib.crc32(key, zlib.crc32(revision.to_bytes(8, signed=True)))


class RecordDatabase:
    """Implements `consensus.disk.Database`, with one connection per thread that uses it."""

    def __init__(
        self, directory: Path, damaged_directory: Path, on_damage: Callable[[DamagedState], None]
    ) -> None:
        """`on_damage` is called, on any thread, even if the caller swallows the exception."""
        self._path = directory / "records.sqlite"
        self._marker_path = directory / "records.damaged"
        self._damaged_directory = damaged_directory
        self._on_damage = on_damage
        self._connections: list[sqlite3.Connection] = []
        self._checkpoint: Checkpoint | None = None
        self._is_open = False

    def _connect(self) -> sqlite3.Connection:
        connection = sqlite3.connect(self._path, isolation_level=None, check_same_thread=False)
        self._connections.append(connection)
        connection.execute("PRAGMA cell_size_check = ON")
        return connection

    def open(self) -> Checkpoint | None:
        if self._marker_path.exists():
            raise DamagedState(f"{self._path} was found damaged")
        self._path.touch(mode=0o600)
        with self._detect_damage():
            writer = self._writer = self._connect()
            writer.execute("PRAGMA journal_mode = WAL")
            writer.execute("PRAGMA synchronous = FULL")
            writer.execute(f"PRAGMA journal_size_limit = {8 << 20}")
            (version,) = writer.execute("PRAGMA user_version").fetchone()
            if version == 0:
                writer.executescript(_SCHEMA)
            else:
                check_format_version(str(self._path), version, DATABASE_VERSION)
            # Syncs a transaction that a killed process left in the page cache.
            writer.execute("PRAGMA wal_checkpoint(FULL)")
            self._reader = self._connect()
            self._checkpoint = None
            for checksum, body in writer.execute("SELECT checksum, body FROM checkpoint"):
                if zlib.crc32(body) != checksum:
                    self._raise_damage("the checkpoint fails its checksum")
                self._checkpoint = msgspec.msgpack.decode(body, type=Checkpoint)
            if self._checkpoint is None and writer.execute(_SELECT_NEXT_KEYS, (b"", 1)).fetchall():
                self._raise_damage("the checkpoint is missing")
        sync_directory(self._path.parent)
        self._is_open = True
        return self._checkpoint

    def close(self) -> None:
        self._is_open = False
        while self._connections:
            self._connections.pop().close()

    def mark_damaged(self) -> None:
        self._marker_path.touch(mode=0o600)
        sync_directory(self._path.parent)

    def set_aside(self) -> None:
        self.mark_damaged()
        self.close()
        for suffix in ("-shm", "-wal", ""):
            path = self._path.with_name(self._path.name + suffix)
            if path.exists():
                set_aside_file(path, self._damaged_directory)
        self._marker_path.unlink()
        sync_directory(self._path.parent)

    def _raise_damage(self, reason: str) -> NoReturn:
        error = DamagedState(f"{self._path} is damaged: {reason}")
        if self._is_open:
            self._on_damage(error)
        raise error

    def _translate_error(self, error: Exception) -> NoReturn:
        """A corrupt cell can change type, so `TypeError` and `AttributeError` count as damage."""
        code = getattr(error, "sqlite_errorcode", None)
        is_misuse = isinstance(error, sqlite3.ProgrammingError)
        if not is_misuse and (code and code & 0xFF) in _CORRUPTION_CODES:
            self._raise_damage(str(error))
        raise OSError(f"cannot use {self._path}: {error}") from error

    @contextmanager
    def _detect_damage(self) -> Iterator[None]:
        try:
            yield
        except (sqlite3.Error, TypeError, AttributeError, UnicodeDecodeError) as error:
            self._translate_error(error)

    def _read_keys(self, first_key: bytes, row_count: int) -> list[tuple[bytes, int, int]]:
        """Return verified index rows from `first_key` on.

        A search that a corrupt key misleads ends beside that key, or between two keys that are
        out of order. So absence is believed only after both neighbours verify.
        """
        rows = self._reader.execute(_SELECT_NEXT_KEYS, (first_key, row_count)).fetchall()
        previous_rows = []
        if not rows or rows[0][0] != first_key:
            previous_rows = self._reader.execute(_SELECT_PREVIOUS_KEY, (first_key,)).fetchall()
        for key, revision, key_checksum in rows + previous_rows:
            if _compute_key_checksum(key, revision) != key_checksum:
                self._raise_damage(f"the key of revision {revision} fails its checksum")
        if (rows and rows[0][0] < first_key) or (
            previous_rows and previous_rows[0][0] >= first_key
        ):
            self._raise_damage("the key index is out of order")
        return rows

    def _read_value(self, revision: int, key_checksum: int) -> bytes:
        rows = self._reader.execute(
            "SELECT checksum, value FROM contents WHERE revision = ?", (revision,)
        ).fetchall()
        if not rows or zlib.crc32(rows[0][1], key_checksum) != rows[0][0]:
            self._raise_damage(f"the value of revision {revision} is missing or fails its checksum")
        value: bytes = rows[0][1]
        return value

    def get(self, key: bytes) -> bytes | None:
        assert isinstance(key, bytes)
        with self._detect_damage(), self._hold_snapshot():
            rows = self._read_keys(key, 1)
            return self._read_value(*rows[0][1:]) if rows and rows[0][0] == key else None

    def scan(self, prefix: bytes, start: bytes) -> Iterator[tuple[bytes, bytes]]:
        first_key, row_count = prefix + start, 4
        while True:
            with self._detect_damage(), self._hold_snapshot():
                rows = self._read_keys(first_key, row_count)
                page = [
                    (key, self._read_value(revision, key_checksum))
                    for key, revision, key_checksum in rows
                    if key.startswith(prefix)
                ]
            yield from page
            if len(page) < row_count:
                return
            first_key = page[-1][0] + b"\0"
            is_small = sum(len(value) for _, value in page) < 1 << 20
            row_count = min(2 * row_count, SCAN_PAGE_ROWS) if is_small else 4

    @contextmanager
    def _hold_snapshot(self) -> Iterator[None]:
        """Keep a concurrent checkpoint from deleting a value between its key's read and its own."""
        self._reader.execute("SAVEPOINT snapshot")
        try:
            yield
        finally:
            self._reader.execute("RELEASE snapshot")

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
        parameters: list[tuple[Any, ...]] = []
        for row in rows:
            key_checksum = _compute_key_checksum(row.key, row.revision)
            checksum = zlib.crc32(row.value, key_checksum)
            parameters.append((row.revision, row.key, key_checksum, checksum, row.value))
        # Power-of-two row counts bound the number of cached statements.
        start, count = 0, ROWS_PER_STATEMENT
        while start < len(parameters):
            if count > len(parameters) - start:
                count //= 2
                continue
            self._writer.execute(
                "INSERT INTO contents VALUES " + ",".join(["(?,?,?,?,?)"] * count),
                list(chain.from_iterable(parameters[start : start + count])),
            )
            start += count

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
        with self._detect_damage():
            cursor = self._writer.execute(
                "SELECT revision, key, checksum, value FROM contents "
                "WHERE revision >= ? AND revision < ? ORDER BY revision",
                (first_revision, self._get_first_staged_revision()),
            )
            for revision, key, checksum, value in cursor:
                if zlib.crc32(value, _compute_key_checksum(key, revision)) != checksum:
                    self._raise_damage(f"the value of revision {revision} fails its checksum")
                rows.append(Row(revision, key, value))
                size_bytes += len(key) + len(value) + ROW_OVERHEAD_BYTES
                if size_bytes >= max_bytes:
                    cursor.close()
                    return rows, None
        return rows, self._checkpoint
