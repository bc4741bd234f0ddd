"""The stores on one replica's disk. Every method blocks, and may be called from any thread.

A store enters `stores/` only by a rename from `uploads/`, after it has been synced and verified.
Each snapshot has its own copy, even if two have the same rows: a snapshot id is never bound twice,
so erasing a retired snapshot's store cannot race with a publication.
"""

import math
import os
import shutil
import sys
import threading
import time
from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Annotated

import msgspec

from stickystats.consensus.errors import UnsupportedFormat
from stickystats.filesystem.durability import sync_path
from stickystats.filesystem.page_cache import evict_cached_pages
from stickystats.site.commit.sources.store_copies import StoreKey
from stickystats.store.build import unverified_stores
from stickystats.store.build.migration import is_unverified_rewrite, migrate_store
from stickystats.store.disk_space import check_free_space
from stickystats.store.manifest import (
    MANIFEST_NAME,
    DamagedStore,
    Manifest,
    MigrationPending,
    StoreMonitor,
    UnsupportedStore,
    read_manifest,
)
from stickystats.store.scan.snapshot import Store, open_store
from stickystats.store.table_cache import TableCache
from stickystats.store.vocabulary.directory import VocabularyDirectory

# `stat` detects a modified file; only reading it again detects corruption by the device.
SCRUB_INTERVAL_S = 24 * 3600
# An earlier snapshot stays in memory for this long after a scan, since loading it takes a hash.
IDLE_TIMEOUT_S = 60.0
MAX_IDLE_STORES = 1  # Of earlier snapshots, which stay in memory while another store loads.
WRITE_PAUSE_RATIO = 2  # A copy keeps the disk busy for at most a third of the time.
MAX_WRITE_PAUSE_S = 0.05

FileName = Annotated[str, msgspec.Meta(pattern=r"\A\w[\w.-]{0,127}\Z")]


class StoreUnavailable(OSError):
    """This replica has no intact copy of a store."""


class UnverifiedStore(StoreUnavailable):
    """This replica's copy is kept, but is neither scanned nor copied: see `unverified_stores`."""


@dataclass(eq=False)
class _Entry:
    """The volatile state of one store directory. Guarded by `condition`."""

    condition: threading.Condition = field(default_factory=threading.Condition)
    store: Store | None = None
    reader_count: int = 0
    closer_count: int = 0  # New readers wait for these threads, so that they cannot starve.
    scrubbed_at_s: float = 0.0
    scanned_at_s: float = -math.inf
    migration_size_bytes: int = 0  # Of the latest MigrationPending.
    # The latest migration found damage. No checksum covers the format number, so `verify` may not.
    is_migration_input_damaged: bool = False

    def close(self) -> None:
        """Wait for the readers to finish, then close the store."""
        self.closer_count += 1
        self.condition.wait_for(lambda: self.reader_count == 0)
        self.closer_count -= 1
        self.condition.notify_all()
        if self.store is not None:
            self.store.close()
            self.store = None

    def is_loaded(self) -> bool:
        return (store := self.store) is not None and store.is_loaded

    def release_memory(self) -> None:
        """Free the rows of a store that has no reader. Its next scan loads them again."""
        with self.condition:
            if self.store is not None and self.reader_count == 0:
                self.store.close()


class StoreDirectory:
    """The installed stores and the uploads in progress under a replica's `data_directory`."""

    def __init__(self, data_directory: Path, memory_limit_bytes: int = sys.maxsize) -> None:
        self.table_cache = TableCache(memory_limit_bytes)
        self.vocabularies = VocabularyDirectory(data_directory)
        self.data_directory = data_directory
        self._stores_directory = data_directory / "stores"
        self._uploads_directory = data_directory / "uploads"
        self._entries: dict[str, _Entry] = {}
        self._current_entries: dict[str, _Entry] = {}  # By dataset.
        self._write_lock = threading.Lock()

    def check_formats(self) -> None:
        """Raise UnsupportedFormat if another version of stickystats installed a store.

        Call it at boot: `StoreSync` would treat such a store as damaged, and replace it.
        """
        for directory in self._stores_directory.glob("*"):
            try:
                read_manifest(directory)
            except UnsupportedStore as error:
                raise UnsupportedFormat(f"{directory}: {error}; upgrade stickystats") from None
            except DamagedStore:
                continue  # `StoreSync` repairs it.

    @contextmanager
    def acquire(self, key: StoreKey) -> Iterator[Store]:
        """Yield the open store, which is not closed or erased until the block ends.

        Raises StoreUnavailable if it is missing or damaged, also when the block finds the damage.
        """
        entry = self._get_entry(key.directory_name)
        try:
            with entry.condition:
                entry.condition.wait_for(lambda: not entry.closer_count)
                if entry.store is None:
                    if is_unverified_rewrite(_read_bound_manifest(self.get_path(key), key)):
                        raise UnverifiedStore(
                            "an earlier version rewrote it, and nothing proves that its rows are "
                            "unchanged; publish that snapshot again, or see `cluster accept-store`"
                        )
                    entry.store = open_store(self.get_path(key), self.table_cache)
                    entry.scrubbed_at_s = time.monotonic()
                store = entry.store
                entry.reader_count += 1
            try:
                yield store
            finally:
                with entry.condition:
                    entry.reader_count -= 1
                    entry.condition.notify_all()
        except DamagedStore as error:
            raise StoreUnavailable(str(error)) from error

    def compute_row_checksum(self, key: StoreKey) -> bytes:
        """Hash the rows of an unverified rewrite. Raises StoreUnavailable or MigrationPending."""
        with self._lock_unverified_store(key) as path:
            return unverified_stores.compute_row_checksum(path)

    def accept_store(self, key: StoreKey) -> None:
        with self._lock_unverified_store(key) as path:
            unverified_stores.accept_store(path)

    @contextmanager
    def _lock_unverified_store(self, key: StoreKey) -> Iterator[Path]:
        """Yield its directory, in the current format."""
        path = self.get_path(key)
        try:
            with self._get_entry(key.directory_name).condition:
                if not is_unverified_rewrite(_read_bound_manifest(path, key)):
                    raise ValueError(f"the store of snapshot {key.snapshot!r} needs no acceptance")
                self.migrate(key)
                yield path
        except DamagedStore as error:
            raise StoreUnavailable(str(error)) from error

    def record_scan(self, key: StoreKey) -> None:
        """Call this before a scan. It bounds the number of stores in memory."""
        entry = self._get_entry(key.directory_name)
        entry.scanned_at_s = time.monotonic()
        self._release_excess_stores(entry)

    def _load_store(self, key: StoreKey) -> None:
        self._release_excess_stores(self._get_entry(key.directory_name))
        with self.acquire(key) as store:
            store.load()

    def _release_excess_stores(self, needed: _Entry) -> None:
        if not needed.is_loaded():
            entries, current = list(self._entries.values()), list(self._current_entries.values())
            others = [it for it in entries if it.is_loaded() and it not in current]
            for other in sorted(others, key=lambda it: it.scanned_at_s)[:-MAX_IDLE_STORES]:
                other.release_memory()

    def verify(self, key: StoreKey, is_full_read: bool = False) -> Manifest:
        """Return the manifest of an intact store; raise StoreUnavailable otherwise.

        Reads only the files that changed, unless `is_full_read` is set or a scrub is due.
        """
        entry, path = self._get_entry(key.directory_name), self.get_path(key)
        with self.acquire(key) as store:
            manifest = _read_bound_manifest(path, key)
            if manifest == store.manifest:
                if not is_full_read and time.monotonic() - entry.scrubbed_at_s < SCRUB_INTERVAL_S:
                    store.verify()
                    return manifest
                for name in manifest.files:
                    with suppress(OSError):  # The verification reports any error.
                        evict_cached_pages(path / name)
                with suppress(DamagedStore):
                    store.verify()
                    StoreMonitor(path, manifest).verify_files()
                    entry.scrubbed_at_s = time.monotonic()
                    return manifest
        # The open store has cached a verdict that no longer holds.
        with entry.condition:
            entry.close()
        with self.acquire(key) as store:
            store.verify()
            return store.manifest

    def migrate(self, key: StoreKey) -> None:
        """Rewrite a store of an older format. Raises StoreUnavailable or MigrationPending."""
        entry = self._get_entry(key.directory_name)
        with entry.condition:
            if entry.store is not None and entry.store.manifest.needs_migration:
                entry.close()
            entry.is_migration_input_damaged = False
            try:
                migrate_store(self.get_path(key), entry.migration_size_bytes)
            except MigrationPending as error:
                entry.migration_size_bytes = error.size_bytes
                raise
            except DamagedStore as error:
                entry.is_migration_input_damaged = True
                raise StoreUnavailable(str(error)) from error

    def renew(self, key: StoreKey, is_full_read: bool = True) -> bool:
        """Return whether the store is intact and durable, and reset its age."""
        entry = self._get_entry(key.directory_name)
        try:
            with entry.condition:
                if entry.is_migration_input_damaged:
                    return False
                os.utime(self.get_path(key))
            self.verify(key, is_full_read)
        except (FileNotFoundError, StoreUnavailable):
            return False
        self._sync_directories()  # Its installation may have failed at this step.
        return True

    def list_files(self, key: StoreKey, is_full_read: bool = False) -> dict[str, int]:
        """Return the size in bytes of each file of an intact store."""
        return get_file_sizes(self.get_path(key), self.verify(key, is_full_read))

    def read_chunk(self, key: StoreKey, file_name: str, offset: int, size_bytes: int) -> bytes:
        return read_file_range(self.get_path(key) / file_name, offset, size_bytes)

    def check_free_space(self, size_bytes: int) -> None:
        """Raise OSError if writing `size_bytes` would use the space reserved for the log."""
        check_free_space(self._stores_directory.parent, size_bytes)

    def write_chunk(self, upload_id: bytes, file_name: str, offset: int, content: bytes) -> None:
        """Sync each chunk, then pause: a log sync waits for every write queued before it."""
        self.check_free_space(len(content))
        upload_directory = self._uploads_directory / upload_id.hex()
        self._uploads_directory.mkdir(mode=0o700, exist_ok=True)
        upload_directory.mkdir(mode=0o700, exist_ok=True)
        descriptor = os.open(upload_directory / file_name, os.O_WRONLY | os.O_CREAT, 0o600)
        with open(descriptor, "wb") as file, self._write_lock:
            start_s = time.monotonic()
            file.seek(offset)
            file.write(content)
            file.flush()
            os.fdatasync(descriptor)
            time.sleep(min((time.monotonic() - start_s) * WRITE_PAUSE_RATIO, MAX_WRITE_PAUSE_S))
        os.utime(upload_directory)

    def install(self, upload_id: bytes, key: StoreKey) -> None:
        """Sync and verify an upload, then make it the store of `key` unless that is intact."""
        upload_directory = self._uploads_directory / upload_id.hex()
        try:
            for path in (*upload_directory.iterdir(), upload_directory):
                sync_path(path)
                evict_cached_pages(path)
            manifest = _read_bound_manifest(upload_directory, key)
            StoreMonitor(upload_directory, manifest).verify_files()
            entry = self._get_entry(key.directory_name)
            with entry.condition:
                if not self.renew(key):
                    self.erase(key.directory_name)
                    self._stores_directory.mkdir(mode=0o700, exist_ok=True)
                    upload_directory.rename(self.get_path(key))
                    entry.is_migration_input_damaged = False
            self._sync_directories()
            self.verify(key)  # Opens the store, so that its first scan does not hash it.
            if manifest.schema.tables:  # Before the rotation, as far as both stores fit.
                with suppress(MigrationPending):
                    self._load_store(key)
        except DamagedStore as error:
            raise StoreUnavailable(f"the copy failed verification: {error}") from error
        finally:
            self.discard_upload(upload_id)

    def discard_upload(self, upload_id: bytes) -> None:
        shutil.rmtree(self._uploads_directory / upload_id.hex(), ignore_errors=True)

    def discard_idle_uploads(self, idle_timeout_s: float) -> None:
        """After an error, the next call tries again, and an erasure reports what remains."""
        with suppress(OSError):
            for name, age_s in _get_directory_ages(self._uploads_directory).items():
                if age_s >= idle_timeout_s:
                    shutil.rmtree(self._uploads_directory / name, ignore_errors=True)

    def get_store_ages(self) -> dict[str, float]:
        """Return the seconds since each store directory was installed or renewed, by name."""
        return _get_directory_ages(self._stores_directory)

    def list_row_directories(self) -> list[Path]:
        """Return every store and upload. The removal of any other is durable."""
        paths = []
        for directory in (self._uploads_directory, self._stores_directory):
            paths += list_directory(directory)
            with suppress(FileNotFoundError):
                sync_path(directory)
        return paths

    def match_stores(
        self,
        names: Collection[str],
        snapshots: Collection[tuple[str, str]],
        matches_unreadable: bool,
    ) -> set[str]:
        """Return the `names` of the stores of `snapshots`, each a dataset and a snapshot id."""
        matches = set()
        for name in names:
            try:
                fingerprint = read_manifest(self._stores_directory / name).fingerprint
                is_match = any(
                    StoreKey(*it, fingerprint).directory_name == name for it in snapshots
                )
            except DamagedStore:
                is_match = matches_unreadable
            if is_match:
                matches.add(name)
        return matches

    def update_memory(self, key: StoreKey, is_current: bool) -> None:
        """Load a current store, so that a new leader's first scan is fast, and free an idle one."""
        entry = self._get_entry(key.directory_name)
        previous = self._current_entries.get(key.dataset)
        if previous is not None and is_current != (previous is entry):
            previous.scanned_at_s = -math.inf  # Only a pinned request keeps it after a rotation.
            self._current_entries.pop(key.dataset, None)
        if is_current:
            self._current_entries[key.dataset] = entry
            self._load_store(key)
        elif time.monotonic() - entry.scanned_at_s >= IDLE_TIMEOUT_S:
            entry.release_memory()

    def erase_old(self, directory_name: str, min_age_s: float) -> bool:
        """Erase a store and return True, unless it was renewed within `min_age_s`."""
        entry = self._get_entry(directory_name)
        with entry.condition:
            entry.close()
            if is_old := self.get_store_ages().get(directory_name, 0) >= min_age_s:
                self.erase(directory_name)
        return is_old

    def erase(self, directory_name: str) -> None:
        """Delete a store once its readers have finished."""
        entry = self._get_entry(directory_name)
        with entry.condition:
            entry.close()
            path = self._stores_directory / directory_name
            try:
                with suppress(FileNotFoundError):
                    shutil.rmtree(path)
                    sync_path(self._stores_directory)
            except OSError as error:
                raise OSError(f"cannot erase {path}: {error}") from error

    def _sync_directories(self) -> None:
        """Otherwise a power loss could remove a store that was acknowledged."""
        sync_path(self._stores_directory)
        sync_path(self._stores_directory.parent)

    def _get_entry(self, directory_name: str) -> _Entry:
        return self._entries.get(directory_name) or self._entries.setdefault(
            directory_name, _Entry()
        )

    def get_path(self, key: StoreKey) -> Path:
        return self._stores_directory / key.directory_name


def get_file_sizes(directory: Path, manifest: Manifest) -> dict[str, int]:
    """Return the size in bytes of each file of the store in `directory`, by name."""
    return {name: (directory / name).stat().st_size for name in (*manifest.files, MANIFEST_NAME)}


def list_directory(directory: Path) -> list[Path]:
    """Only a directory that does not exist is empty. `Path.glob` would hide other errors too."""
    try:
        return list(directory.iterdir())
    except (FileNotFoundError, NotADirectoryError):
        if directory.is_symlink():  # Its target may be unmounted.
            raise
        return []


def read_file_range(path: Path, offset: int, size_bytes: int) -> bytes:
    with path.open("rb") as file:
        file.seek(offset)
        return file.read(size_bytes)


def _read_bound_manifest(directory: Path, key: StoreKey) -> Manifest:
    manifest = read_manifest(directory)
    if manifest.fingerprint != key.fingerprint:
        raise DamagedStore(f"{directory} does not hold the rows of snapshot {key.snapshot!r}")
    return manifest


def _get_directory_ages(parent_directory: Path) -> dict[str, float]:
    ages_s = {}
    for path in list_directory(parent_directory):
        with suppress(FileNotFoundError):
            ages_s[path.name] = time.time() - path.stat().st_mtime
    return ages_s
