"""Rewriting a store of an older format in the current one.

It is never scanned, since a scan's duration would reveal the counts that chose its layout.
"""

import os
import shutil
from collections.abc import Callable
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from typing import BinaryIO

import numpy as np
import numpy.typing as npt
from msgspec.structs import replace

from stickystats.filesystem.durability import sync_path
from stickystats.filesystem.page_cache import evict_cached_pages
from stickystats.filesystem.reserved_space import get_reserved_bytes
from stickystats.store.build.comparison import check_equal_rows
from stickystats.store.build.event_layout_1 import compute_temporary_bytes, rewrite_events
from stickystats.store.build.format_2 import Format2Table
from stickystats.store.build.format_3 import Format3Table
from stickystats.store.build.format_4 import Format4Table
from stickystats.store.build.output import Array, StoreOutput
from stickystats.store.build.writer import Table, write_layout, write_rows
from stickystats.store.disk_space import extend_file
from stickystats.store.layout import ROWS_NAME, Content
from stickystats.store.manifest import (
    MANIFEST_NAME,
    DamagedStore,
    Manifest,
    MigrationPending,
    read_manifest,
    write_manifest,
)
from stickystats.store.options import LoadOptions, ignore_progress
from stickystats.store.verified_file import read_verified_file

# The name of the data file records the origin of its rows, so every copy of a store has it too.
# ROWS_NAME is a build from the source.
MIGRATED_ROWS_NAME = "rows-verified.bin"  # A rewrite that was compared with such a build.
UNVERIFIED_ROWS_NAME = "rows-4.bin"  # Any other rewrite: see unverified_stores.py.
ACCEPTED_ROWS_NAME = "rows-accepted.bin"  # Such a rewrite, after the steward has accepted it.
_UNVERIFIED_ROWS_NAMES = {"rows-3.bin", UNVERIFIED_ROWS_NAME}
_OLD_ROWS_NAMES = {ROWS_NAME, *_UNVERIFIED_ROWS_NAMES}
_WORK_DIRECTORY_NAME = "migration"
_SIZE_RATIO = 1.25  # An estimate of the new file's size over the old one's.
_REPEAT_SIZE_RATIO = 1.02  # The layout is random, so two builds differ in size.
_REPEAT_EXTRA_BYTES = 64 << 10  # They do so by whole pages, which a small store's ratio misses.
_OPTIONS = LoadOptions()
_TABLE_TYPES: dict[int, Callable[[Content, Manifest], Table]] = {
    2: Format2Table,
    3: Format3Table,
    4: Format4Table,  # With events in an earlier layout.
}


class _AllocatedOutput(StoreOutput):
    """Uses no disk space beyond the `allocated_bytes` of its file, and drops writes past them."""

    max_code_ids_bytes = 512 << 20

    def __init__(self, file: BinaryIO, work_directory: Path, allocated_bytes: int) -> None:
        super().__init__(file, work_directory, _OPTIONS)
        self._allocated_bytes = allocated_bytes

    def write_array(self, offset: int, array: Array) -> None:
        if offset + array.nbytes <= self._allocated_bytes:
            super().write_array(offset, array)

    def create_temporary_array(self, length: int, dtype: npt.DTypeLike) -> Array:
        return np.zeros(length, dtype)


def is_unverified_rewrite(manifest: Manifest) -> bool:
    return not _UNVERIFIED_ROWS_NAMES.isdisjoint(manifest.files)


def migrate_store(directory: Path, min_size_bytes: int = 0) -> None:
    """Bring a store to the current format. Raises DamagedStore or MigrationPending.

    Replacing the manifest switches to the new file, so a crash leaves one format intact.
    `min_size_bytes` is the `size_bytes` of the previous attempt's MigrationPending.
    """
    migration = _Migration(directory, min_size_bytes)
    try:
        migration.migrate_files()
    except OSError as error:
        needed_bytes = migration.size_bytes + migration.temporary_bytes
        size_mib = (needed_bytes + get_reserved_bytes(directory) >> 20) + 1
        raise MigrationPending(
            f"the rewrite needs {size_mib} MiB free in {directory}, "
            f"and failed: {os.strerror(error.errno) if error.errno else error}",
            migration.size_bytes,
        ) from error


class _Migration:
    def __init__(self, directory: Path, min_size_bytes: int) -> None:
        self._directory, self._work_directory = directory, directory / _WORK_DIRECTORY_NAME
        self._manifest = read_manifest(directory)
        is_unverified = is_unverified_rewrite(self._manifest)
        self._rows_name = UNVERIFIED_ROWS_NAME if is_unverified else MIGRATED_ROWS_NAME
        old_size_bytes = sum(file.size_bytes for file in self._manifest.files.values())
        self.size_bytes = max(int(_SIZE_RATIO * old_size_bytes), min_size_bytes)
        self.temporary_bytes = 0  # Beside the new file.

    @cached_property
    def _content(self) -> Content:
        return read_verified_file(self._directory, self._manifest)

    def migrate_files(self) -> None:
        manifest = self._manifest
        self._remove_work_directory()
        if manifest.needs_migration:
            if manifest.schema.tables:  # First, since any write can fail for lack of space.
                self.temporary_bytes = compute_temporary_bytes(self._content, manifest)
            self._work_directory.mkdir(mode=0o700)
            try:
                manifest = self._check_new_store(*self._write_new_store())
                for name in (self._rows_name, MANIFEST_NAME):
                    (self._work_directory / name).replace(self._directory / name)
                    sync_path(self._directory)
            finally:
                self._remove_work_directory()
        for path in self._directory.iterdir():
            if path.name in _OLD_ROWS_NAMES and path.name not in manifest.files:
                sync_path(self._directory)  # An earlier attempt may have failed to.
                path.unlink()

    def _remove_work_directory(self) -> None:
        with suppress(FileNotFoundError):
            shutil.rmtree(self._work_directory)

    def _write_new_store(self) -> tuple[Table, StoreOutput]:
        """Return the old store's table, and the finished output."""
        manifest, work_directory = self._manifest, self._work_directory
        with (work_directory / self._rows_name).open("wb") as file:
            # Replicas that share a disk would otherwise all start, and all run out of space.
            extend_file(file.fileno(), work_directory, self.size_bytes)
            content = self._content
            table = self._read_old_table(content)
            while True:
                output = _AllocatedOutput(file, work_directory, self.size_bytes)
                layout, positions = write_rows(table, output, ignore_progress)
                if manifest.schema.tables:
                    events = rewrite_events(content, manifest.schema, positions, output)
                    layout = replace(layout, events=events)
                size_bytes = write_layout(layout, output)
                if size_bytes <= self.size_bytes:
                    break
                self.size_bytes = int(_REPEAT_SIZE_RATIO * size_bytes) + _REPEAT_EXTRA_BYTES
                extend_file(file.fileno(), work_directory, self.size_bytes)
            file.truncate(size_bytes)
        write_manifest(
            work_directory,
            manifest.schema,
            manifest.row_count,
            manifest.fingerprint,
            manifest.limits_row_codes,
            output.table_ranges,
        )
        return table, output

    def _read_old_table(self, content: Content) -> Table:
        manifest = self._manifest
        try:
            return _TABLE_TYPES[manifest.format](content, manifest)
        except ValueError as error:  # No checksum covers the manifest's format number.
            raise DamagedStore(
                f"{self._directory} does not have format {manifest.format}: {error}"
            ) from error

    def _check_new_store(self, old_table: Table, output: StoreOutput) -> Manifest:
        """Sync the new store, read it back from the device, and compare it with `old_table`."""
        for name in (self._rows_name, MANIFEST_NAME):
            sync_path(self._work_directory / name)
            evict_cached_pages(self._work_directory / name)
        try:
            manifest = read_manifest(self._work_directory)
            table = Format4Table(read_verified_file(self._work_directory, manifest), manifest)
            if not output.has_written(self._work_directory / self._rows_name):
                raise ValueError("it differs from what was written")
            check_equal_rows(old_table, table, self._manifest.row_count, _OPTIONS.threads)
        except (DamagedStore, LookupError, ValueError) as error:
            raise MigrationPending(
                f"the rewrite in {self._directory} failed verification: {error}", self.size_bytes
            ) from error
        return manifest
