"""The checkpoint and its records in SQLite.

`contents` is ordered by revision, so values are appended and a state transfer is a range scan. Its
rows past the checkpoint's index are staged: no key refers to them yet. A key's revision is in the
first of three indexes that has it: `pending_keys` for recent keys, the B-tree `keys`, and
`key_pages` for ascending keys.

A checksum catches a changed row, but not a vanished one: a corrupt page header or key hides rows
without any error, and a draw that seems absent is charged again. So the keys and the revisions are
each stored in two B-trees, and every read compares them. Pending keys are verified as a whole at
boot, and then read from memory; `key_filter` is built from both B-trees.
"""

import errno
import gc
import sqlite3
import sys
import threading
import zlib
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from itertools import chain, islice
from pathlib import Path
from typing import Any, NoReturn, TypeVar

import msgspec

from stickystats.consensus.errors import DamagedState, check_format_version
from stickystats.consensus.messages import Checkpoint, Row
from stickystats.consensus.storage.disk import PAST_ALL_KEYS, NoSpace, get_first_revision
from stickystats.filesystem.durability import sync_path
from stickystats.filesystem.page_cache import evict_cached_pages
from stickystats.filesystem.presence import is_present
from stickystats.runtime.config import ConfigError
from stickystats.runtime.records import record_reader, record_sql, record_verification
from stickystats.runtime.records.key_filter import KeyFilter
from stickystats.runtime.records.key_pages import RecentPages, encode_pages, find_paged_revision
from stickystats.runtime.records.pending_keys import (
    PREFIX_BYTES,
    KeyBatch,
    PendingKeys,
    Update,
    restore_pending_keys,
)
from stickystats.runtime.records.record_blocks import (
    Block,
    CorruptData,
    encode_block,
    encode_records,
    pack_records,
)
from stickystats.runtime.segment_files import MEDIA_ERRORS, set_aside_file

T = TypeVar("T")

DATABASE_NAME = "records.sqlite"
DATABASE_NAMES = (f"{DATABASE_NAME}-shm", f"{DATABASE_NAME}-wal", DATABASE_NAME)
# The first makes `open` verify every record, and the second makes it fail.
MARKER_NAMES = ("records.damaged", "records.discarded")
DATABASE_VERSION = 4  # An earlier version lacks only tables, which are created when it is opened.
FILE_VERSIONS_OFFSET = 18  # In the header of an SQLite file.
# SQLite releases the GIL once per statement step, and a busy event loop is slow to give it back.
ROWS_PER_STATEMENT = 128
SCAN_KEY_COUNT = 128
VERIFICATION_CHUNK_BYTES = 1 << 20
# SQLite copies a bound value twice. A larger one is streamed, which writes its pages twice instead.
MAX_BOUND_VALUE_BYTES = 8 << 20

# A corrupt cell can change its type, and a misplaced page has valid rows of another table.
_TYPE_ERRORS = (TypeError, AttributeError, UnicodeDecodeError, msgspec.DecodeError)
_DATABASE_ERRORS = (sqlite3.Error, CorruptData, *_TYPE_ERRORS)
_SQLITE_IOERR_CORRUPTFS = sqlite3.SQLITE_IOERR | 33 << 8  # EIO outside a running statement.
_NO_SPACE_CODES = (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_SHMSIZE)
_CORRUPTION_CODES = {
    sqlite3.SQLITE_CORRUPT,
    sqlite3.SQLITE_NOTADB,
    sqlite3.SQLITE_ERROR,  # the statements are fixed, so this means that the schema is not
    sqlite3.SQLITE_CONSTRAINT,
    None,  # not from SQLite; the driver raises one for a blob that has turned into invalid text
}


class RecordDatabase:
    """Implements `consensus.storage.disk.Database`, with one connection per thread that uses it."""

    def __init__(
        self, directory: Path, damaged_directory: Path, on_damage: Callable[[DamagedState], None]
    ) -> None:
        """`on_damage` is called, on any thread, even if the caller swallows the exception."""
        self._path = directory / DATABASE_NAME
        self._suspect_marker_path, self._marker_path = (directory / it for it in MARKER_NAMES)
        self._damaged_directory = damaged_directory
        self._on_damage = on_damage
        self._connections: list[sqlite3.Connection] = []
        self._checkpoint: Checkpoint | None = None
        self._pending = PendingKeys({}, {}, {}, {})
        self._pinned_pending: PendingKeys | None = None
        self._commit_lock = threading.Lock()  # Held while `_pending` may lag the database.
        self._idle_lock = threading.Lock()  # Held while `_writer` is in use outside a job.
        self._prefetch_ranges: deque[tuple[bytes, int, int]] = deque(maxlen=1)
        # By key and revision, which determine a value.
        self._prefetched_values: dict[tuple[bytes, int], bytes] = {}
        self._recent_pages: RecentPages = {}  # These two speed up consecutive calls of `get`.
        self._recent_blocks: dict[bytes, Block] = {}  # By record type.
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
        try:
            return self._open(verifies_records=is_present(self._suspect_marker_path))
        except DamagedState:
            # SQLite reports a failed read as corruption, so one error proves nothing.
            return self._open(verifies_records=True)

    def _list_files(self) -> list[Path]:
        return [path for name in DATABASE_NAMES if is_present(path := self._path.with_name(name))]

    def _open(self, verifies_records: bool) -> Checkpoint | None:
        self.close()
        self._path.touch(mode=0o600)
        for path in self._list_files():
            evict_cached_pages(path, syncs_first=True)
        self._check_file_versions()
        with self._detect_damage():
            # A cached statement keeps a copy of its last parameters, which can be many megabytes.
            # With one, consecutive inserts share it, and the next statement evicts it.
            writer = self._writer = self._connect(cached_statements=1)
            # Checked first, so that a newer database is neither modified nor set aside.
            version = self._read_version()
            if is_present(self._marker_path):
                raise DamagedState(f"{self._path} was found damaged")
            if (mode := writer.execute("PRAGMA journal_mode = WAL").fetchone()[0]) != "wal":
                raise ConfigError(
                    f"{self._path} has journal_mode {mode!r}, since its file system does not "
                    "support SQLite's WAL; move the data directory to a local disk"
                )
            writer.execute("PRAGMA synchronous = FULL")
            writer.execute(f"PRAGMA journal_size_limit = {8 << 20}")
            writer.execute("PRAGMA temp_store = MEMORY")
            writer.execute("CREATE TEMP TABLE new_keys (key BLOB, revision INTEGER)")
            self._pending, self._pinned_pending = PendingKeys({}, {}, {}, {}), None
            if version < DATABASE_VERSION:
                self._upgrade_schema(version)
            # Syncs a transaction that a killed process left in the page cache.
            with suppress(NoSpace), self._detect_damage():  # The WAL is synced before it is copied.
                writer.execute("PRAGMA wal_checkpoint(FULL)")
            self._reader = self._connect()
            self._checkpoint = self._read_checkpoint()
            batches = self._read_values(writer, "key_batches", KeyBatch)
            pending = restore_pending_keys(batches, self._get_checkpoint_index())
            self._pending = pending or self._raise_damage("pending keys are missing")
            self._filter = KeyFilter()
            self._filter.extend_range(writer)
            if verifies_records:
                self._verify_all_pages()
                self._suspect_marker_path.unlink(missing_ok=True)
        sync_path(self._path.parent)
        self._is_open = True
        return self._checkpoint

    def _verify_all_pages(self) -> None:
        """Unlike a scrub, this covers the free pages, and every way in which a record is read."""
        (result,) = self._writer.execute("PRAGMA integrity_check(1)").fetchone()
        if result != "ok":
            self._raise_damage(result)
        for _ in self.verify_records(sys.maxsize):
            pass
        for _ in self.scan(b"", b""):
            pass
        rows, checkpoint = self.read_chunk(0, VERIFICATION_CHUNK_BYTES)
        while rows and checkpoint is None:
            rows, checkpoint = self.read_chunk(rows[-1].revision + 1, VERIFICATION_CHUNK_BYTES)

    def _check_file_versions(self) -> None:
        """SQLite takes an unknown write or read version for a limit on access, not for damage."""
        try:
            with self._path.open("rb") as file:
                file.seek(FILE_VERSIONS_OFFSET)
                versions = tuple(file.read(2))
        except OSError as error:
            if error.errno in MEDIA_ERRORS:
                self._raise_damage(str(error))
            raise
        if versions not in ((), (1, 1), (2, 2)):
            self._raise_damage(f"the header has write and read versions {versions}")

    def _read_version(self) -> int:
        """The header has no checksum, but each version has its own set of tables."""
        version: int = self._writer.execute("PRAGMA user_version").fetchone()[0]
        tables = {name for (name,) in self._writer.execute(record_sql.SELECT_TABLES)}
        for known_version, known_tables in record_sql.TABLES.items():
            if (version == known_version) != (tables == known_tables):
                self._raise_damage(f"version {version} in the header does not match the tables")
        check_format_version(str(self._path), version or DATABASE_VERSION, DATABASE_VERSION)
        return version

    def _upgrade_schema(self, version: int) -> None:
        with self._writer as writer:
            writer.execute("BEGIN IMMEDIATE")
            for first_version, statements in record_sql.CREATE_STATEMENTS.items():
                for statement in statements if version < first_version else ():
                    writer.execute(statement)
            if version < 3:
                self._checkpoint = self._read_checkpoint()
                self._store_update(self._plan_update(self._get_checkpoint_index(), []))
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
        head = (row_id, zlib.crc32(body))
        if len(body) <= MAX_BOUND_VALUE_BYTES:
            self._writer.execute(f"INSERT OR REPLACE INTO {table} VALUES (?, ?, ?)", (*head, body))
            return
        statement = f"INSERT OR REPLACE INTO {table} VALUES (?, ?, zeroblob(?))"
        self._writer.execute(statement, (*head, len(body)))
        with self._writer.blobopen(table, "body", row_id) as blob:
            blob.write(body)

    def close(self) -> None:
        self._is_open = False
        self._prefetched_values, self._recent_pages, self._recent_blocks = {}, {}, {}
        while self._connections:
            self._connections.pop().close()

    def request_verification(self) -> None:
        """Make `open` verify every record, until that has succeeded once."""
        self._suspect_marker_path.touch(mode=0o600)
        sync_path(self._path.parent)

    def mark_damaged(self) -> None:
        self._marker_path.touch(mode=0o600)
        sync_path(self._path.parent)

    def set_aside(self) -> None:
        self.mark_damaged()
        self.close()
        # A cursor in an error's traceback keeps its connection open. Freeing it deletes the WAL.
        if len(self._list_files()) > 1:
            gc.collect()
        for path in self._list_files():
            set_aside_file(path, self._damaged_directory)
        self._suspect_marker_path.unlink(missing_ok=True)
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
        is_corrupt = code == _SQLITE_IOERR_CORRUPTFS or (code and code & 0xFF) in _CORRUPTION_CODES
        if is_corrupt and not is_misuse:
            self._raise_damage(str(error))
        if code in _NO_SPACE_CODES:
            raise NoSpace(errno.ENOSPC, str(error), str(self._path)) from error
        raise OSError(f"cannot use {self._path}: {error}") from error

    @contextmanager
    def _detect_damage(self) -> Iterator[None]:
        try:
            yield
        except _DATABASE_ERRORS as error:
            self._translate_error(error)

    def _get_pending(self, reader: sqlite3.Connection) -> PendingKeys:
        return (reader is self._reader and self._pinned_pending) or self._pending

    def _read_value(
        self, reader: sqlite3.Connection, key: bytes, revision: int, block: Block | None = None
    ) -> tuple[bytes, Block]:
        """Return a value and its block. `block`, from an earlier read, is searched first."""
        if block is None or (value := block.find_value(revision, key)) is None:
            _, block = record_reader.read_block(reader, revision)
            value = block.find_value(revision, key)
        if value is None:
            with self._commit_lock:  # A concurrent checkpoint may have overwritten the key.
                revision = record_reader.find_revision(reader, self._get_pending(reader), key) or 0
                _, block = record_reader.read_block(reader, revision)
                value = block.find_value(revision, key)
        if value is None:
            raise CorruptData(f"the record of revision {revision} is missing")
        return value, block

    def get(self, key: bytes) -> bytes | None:
        pending, prefix = self._pinned_pending or self._pending, key[:PREFIX_BYTES]
        if not (
            key in pending.buckets.get(prefix, ())
            or prefix in pending.page_ends
            or self._filter.may_contain(key)
        ):
            return None
        try:
            revision = record_reader.find_revision(self._reader, pending, key, self._recent_pages)
            if revision is None:
                return None
            block = self._recent_blocks.get(key[:1])
            value, block = self._read_value(self._reader, key, revision, block)
            if len(block.rows) > 1:  # A record with a row of its own can be large.
                self._recent_blocks[key[:1]] = block
            return value
        except _DATABASE_ERRORS as error:
            self._translate_error(error)

    def scan(self, prefix: bytes, start: bytes) -> Iterator[tuple[bytes, bytes]]:
        reader, block = self._reader, None
        first_key, end_key = prefix + start, prefix + PAST_ALL_KEYS
        with self._detect_damage():
            while True:
                # Pending keys are read first: a concurrent checkpoint only moves them to an index.
                pending = self._get_pending(reader)
                items = record_reader.list_keys(reader, pending, first_key, end_key, SCAN_KEY_COUNT)
                for key, revision in items:
                    if (value := self._prefetched_values.get((key, revision))) is None:
                        value, block = self._read_value(reader, key, revision, block)
                    yield key, value
                if len(items) < SCAN_KEY_COUNT:
                    return
                first_key = items[-1][0] + b"\0"

    def request_prefetch(self, first_key: bytes, record_count: int, max_bytes: int) -> None:
        """Have `run_idle_step` read the records of a later `scan`, in place of an earlier range."""
        self._prefetch_ranges.append((first_key, record_count, max_bytes))

    def run_idle_step(self) -> bool:
        """Take disk reads off the event loop, between two jobs. Return whether any was pending."""
        with self._idle_lock, self._detect_damage():
            if self._prefetch_ranges:
                self._prefetch_values(*self._prefetch_ranges.pop())
            elif not self._filter.is_complete:
                self._filter.extend_range(self._writer)
            else:
                return False
        return True

    def _prefetch_values(self, first_key: bytes, record_count: int, max_bytes: int) -> None:
        writer, values, block = self._writer, {}, None
        items = record_reader.list_keys(
            writer, self._pending, first_key, PAST_ALL_KEYS, max(record_count, SCAN_KEY_COUNT)
        )
        for item in items[:record_count]:
            values[item], block = self._read_value(writer, *item, block)
            if (max_bytes := max_bytes - len(values[item])) <= 0:
                break
        self._prefetched_values = values

    def verify_records(self, end_revision: int) -> Iterator[None]:
        """Verify the records below `end_revision`, on a connection of its own; yield often."""
        with self._detect_damage(), closing(sqlite3.connect(self._path)) as reader:
            reader.execute("PRAGMA cell_size_check = ON")
            reader.execute("PRAGMA cache_size = 64")
            for _ in self._read_values(reader, "key_batches", KeyBatch):
                yield
            yield from record_verification.verify_contents(reader, end_revision)
            yield from record_verification.verify_key_pages(reader, self._pending.page_ends)
            for item in record_verification.verify_indexed_keys(reader, end_revision):
                if item is not None:
                    self._read_value(reader, *item)
                yield

    def release_caches(self) -> None:
        """Call this only while no job runs."""
        with self._idle_lock, self._detect_damage():
            for connection in self._connections:
                connection.execute("PRAGMA shrink_memory")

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

    def _delete_staged_rows(self, first_revision: int) -> None:
        self._writer.execute("DELETE FROM contents WHERE revision >= ?", (first_revision,))

    def _delete_records(self, items: Iterable[tuple[bytes, int | None]]) -> None:
        """Delete those (key, revision) records that still exist, and rewrite their blocks."""
        keys, row_revision = {revision: key for key, revision in items if revision is not None}, -1
        for revision in sorted(keys):
            if revision <= row_revision:
                continue
            row_revision, block = record_reader.read_block(self._writer, revision)
            # A revision from `keys` has no checksum, and a scrub cannot detect a wrong deletion.
            if any(keys.get(row.revision, row.key) != row.key for row in block.rows):
                raise CorruptData(f"a revision in row {row_revision} belongs to another key")
            kept = block.exclude_revisions(keys)
            if len(kept.rows) < len(block.rows):
                self._writer.execute("DELETE FROM contents WHERE revision = ?", (row_revision,))
                if kept.rows:
                    self._insert_rows("contents", iter([encode_block(row_revision, kept)]))

    def _delete_paged_records(self, keys: Iterable[bytes]) -> None:
        self._delete_records((key, find_paged_revision(self._writer, key)) for key in keys)

    def _plan_update(self, index: int, rows: Sequence[Row], indexes_all: bool = False) -> Update:
        def has_indexed_keys(first_key: bytes, end_key: bytes) -> bool:
            return bool(record_reader.list_indexed_keys(self._writer, first_key, end_key, 1))

        return self._pending.add_rows(index, rows, has_indexed_keys, indexes_all)

    def _store_update(self, update: Update) -> None:
        writer = self._writer
        self._delete_records(update.superseded_keys)
        for lower_bound, items in update.keys_to_page.items():
            self._insert_rows("key_pages", encode_pages(lower_bound, items))
        if keys := [key for key, _ in update.keys_to_index]:
            self._filter.add_keys(keys)
            self._delete_paged_records(filter(self._pending.is_in_paged_range, keys))
            self._insert_rows("new_keys", iter(update.keys_to_index))
            self._delete_records(writer.execute(record_sql.SELECT_REPLACED_BY_NEW_KEYS))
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
        with self._write_transaction():
            update = self._plan_update(checkpoint.index, rows)
            self._delete_staged_rows(self._get_first_staged_revision())
            self._insert_rows("contents", pack_records(rows))
            self._store_update(update)
            self._commit_checkpoint(checkpoint, update.pending)
            self._filter.extend_range(self._writer, len(rows))

    def stage_rows(self, first_revision: int, rows: Sequence[Row]) -> None:
        with self._write_transaction():
            self._delete_staged_rows(first_revision)
            self._insert_rows("contents", encode_records(rows))

    def install_checkpoint(self, checkpoint: Checkpoint) -> None:
        writer, first_revision = self._writer, self._get_first_staged_revision()
        with self._write_transaction():
            update = self._plan_update(checkpoint.index, [], indexes_all=True)
            self._store_update(update)
            self._filter.clear_range()
            for bounds in update.pending.page_ends.items():
                rows = writer.execute(record_sql.SELECT_STAGED_KEYS, (first_revision, *bounds))
                self._delete_paged_records([key for (key,) in rows])
            statement = record_sql.SELECT_REPLACED_BY_STAGED_ROWS
            self._delete_records(writer.execute(statement, (first_revision,)))
            for statement in (*record_sql.PUBLISH_STAGED_ROWS, record_sql.DELETE_SUPERSEDED_ROWS):
                writer.execute(statement, (first_revision,))
            self._commit_checkpoint(checkpoint, update.pending)

    def read_chunk(
        self, first_revision: int, max_bytes: int
    ) -> tuple[list[Row], Checkpoint | None]:
        with self._detect_damage():
            rows, is_partial = record_reader.read_revisions(
                self._writer, first_revision, self._get_first_staged_revision(), max_bytes
            )
        return rows, None if is_partial else self._checkpoint
