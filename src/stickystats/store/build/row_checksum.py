"""A checksum of a store's rows that is independent of their layout, cached beside the store."""

import zlib
from contextlib import suppress
from pathlib import Path

import msgspec

from stickystats.store.build.comparison import check_invariants, hash_rows
from stickystats.store.build.format_4 import Format4Table
from stickystats.store.build.migration import MIGRATED_ROWS_NAME
from stickystats.store.manifest import Manifest
from stickystats.store.verified_file import read_verified_file

CACHE_NAME = "row-checksum.v1"
INCONSISTENT_ROWS = b"inconsistent"  # The checksum of a migrated store that no load can build.


class RowChecksum(msgspec.Struct, frozen=True):
    file: bytes  # The data file's SHA-256. The layout is random, so each build has its own.
    rows: bytes
    is_migrated: bool


def get_file_checksum(manifest: Manifest) -> bytes:
    return b"".join(file.checksum for file in manifest.files.values())


def read_row_checksum(directory: Path, manifest: Manifest) -> RowChecksum:
    """The store must have format 4. Raises DamagedStore."""
    path, file_checksum, rows = directory / CACHE_NAME, get_file_checksum(manifest), b""
    with suppress(OSError):
        content = path.read_bytes()
        rows = content[:-4] if content == _append_crc(content[:-4], file_checksum) else b""
    if not rows:
        rows = _compute_checksum(directory, manifest)
        with suppress(OSError):
            path.touch(0o600)
            path.write_bytes(_append_crc(rows, file_checksum))
    return RowChecksum(file_checksum, rows, MIGRATED_ROWS_NAME in manifest.files)


def _compute_checksum(directory: Path, manifest: Manifest) -> bytes:
    content = read_verified_file(directory, manifest)
    if MIGRATED_ROWS_NAME in manifest.files:
        try:
            check_invariants(Format4Table(content, manifest), manifest.row_count)
        except (LookupError, ValueError):
            return INCONSISTENT_ROWS
    return hash_rows(Format4Table(content, manifest))


def _append_crc(rows: bytes, file_checksum: bytes) -> bytes:
    return rows + zlib.crc32(rows + file_checksum).to_bytes(4)
