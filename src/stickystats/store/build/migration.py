"""Rewriting a store of an older format in the current one.

It is never scanned, since a scan's duration would reveal the counts that chose its layout.
"""

import errno
import os
import shutil
from pathlib import Path

from stickystats.store.build.format_2 import Format2Table
from stickystats.store.build.format_3 import Format3Table
from stickystats.store.build.writer import write_store
from stickystats.store.layout import ROWS_NAME
from stickystats.store.manifest import (
    MANIFEST_NAME,
    STORE_FORMAT,
    Manifest,
    MigrationPending,
    StoreMonitor,
    read_manifest,
    sync_path,
    write_manifest,
)
from stickystats.store.options import LoadOptions, ignore_progress

MIGRATED_ROWS_NAME = "rows-4.bin"
_OLD_ROWS_NAMES = {ROWS_NAME, "rows-3.bin"}
_WORK_DIRECTORY_NAME = "migration"
_SIZE_RATIO = 1.25  # An estimate of the new file's size over the old one's.


def migrate_store(directory: Path, spare_bytes: int = 0) -> None:
    """Bring a store to STORE_FORMAT. Raises DamagedStore or MigrationPending.

    Replacing the manifest switches to the new file, so a crash leaves one format intact.
    `spare_bytes` of the disk are left free.
    """
    manifest, work_directory = read_manifest(directory), directory / _WORK_DIRECTORY_NAME
    size_bytes = int(_SIZE_RATIO * sum(file.size_bytes for file in manifest.files.values()))
    try:
        if manifest.format != STORE_FORMAT:
            _allocate_rows_file(work_directory, size_bytes, spare_bytes)
            manifest = _rewrite_store(directory, manifest, work_directory)
            for name in (MIGRATED_ROWS_NAME, MANIFEST_NAME):
                sync_path(work_directory / name)
                (work_directory / name).replace(directory / name)
                sync_path(directory)
        for name in _OLD_ROWS_NAMES - manifest.files.keys():
            (directory / name).unlink(missing_ok=True)
    except OSError as error:
        raise MigrationPending(
            f"the rewrite needs {(size_bytes + spare_bytes >> 20) + 1} MiB free in {directory}, "
            f"and failed: {error.strerror}"
        ) from error
    finally:
        if work_directory.exists():
            shutil.rmtree(work_directory)


def _allocate_rows_file(work_directory: Path, size_bytes: int, spare_bytes: int) -> None:
    """Replicas that share a disk would otherwise all start, and all run out of space."""
    if work_directory.exists():
        shutil.rmtree(work_directory)
    work_directory.mkdir(mode=0o700)
    if shutil.disk_usage(work_directory).free < size_bytes + spare_bytes:
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    with (work_directory / ROWS_NAME).open("wb") as file:
        if hasattr(os, "posix_fallocate"):
            os.posix_fallocate(file.fileno(), 0, size_bytes)


def _rewrite_store(directory: Path, manifest: Manifest, work_directory: Path) -> Manifest:
    monitor = StoreMonitor(directory, manifest)
    monitor.verify_files()
    (name,) = manifest.files
    table = (Format2Table if manifest.format == 2 else Format3Table)(directory / name, manifest)
    write_store(table, work_directory, work_directory, LoadOptions(), ignore_progress)
    monitor.verify_files()  # Otherwise damage during the read would get a valid checksum.
    (work_directory / ROWS_NAME).replace(work_directory / MIGRATED_ROWS_NAME)
    if hasattr(os, "posix_fadvise"):
        # Small writes are cached in small pages. Read back, the file gets huge ones.
        with (work_directory / MIGRATED_ROWS_NAME).open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    return write_manifest(work_directory, manifest.schema, manifest.row_count, manifest.fingerprint)
