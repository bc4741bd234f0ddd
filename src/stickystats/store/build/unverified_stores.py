"""Stores that versions 0.4.0 to 0.6.0 rewrote, and that are therefore not scanned.

Versions 0.4.0 and 0.5.0 could lose data in a rewrite and give the result a valid checksum, and no
version recorded which rewrite a copy descends from. So equal copies prove nothing. A publication of
the source replaces such a store. Without the source, only the steward can accept it.
"""

import os
from pathlib import Path

from msgspec.structs import replace

from stickystats.filesystem.durability import sync_path
from stickystats.store.build.comparison import check_invariants, hash_rows
from stickystats.store.build.format_4 import Format4Table
from stickystats.store.build.migration import (
    ACCEPTED_ROWS_NAME,
    UNVERIFIED_ROWS_NAME,
    migrate_store,
)
from stickystats.store.manifest import (
    MANIFEST_NAME,
    DamagedStore,
    encode_manifest,
    read_manifest,
)
from stickystats.store.verified_file import read_verified_file


def compute_row_checksum(directory: Path) -> bytes:
    """Return a checksum of the rows that is independent of their layout, which must be format 4.

    Raises DamagedStore, also for rows that no load can have built.
    """
    manifest = read_manifest(directory)
    content = read_verified_file(directory, manifest)
    try:
        table = Format4Table(content, manifest)
        check_invariants(table, manifest.row_count)
    except (LookupError, ValueError) as error:
        raise DamagedStore(f"an earlier rewrite changed the rows in {directory}") from error
    return hash_rows(table)


def accept_store(directory: Path) -> None:
    """Record the steward's acceptance. Replacing the manifest makes it take effect atomically."""
    manifest, accepted_path = read_manifest(directory), directory / ACCEPTED_ROWS_NAME
    accepted_path.unlink(missing_ok=True)
    os.link(directory / UNVERIFIED_ROWS_NAME, accepted_path)
    files = {ACCEPTED_ROWS_NAME: manifest.files[UNVERIFIED_ROWS_NAME]}
    staged_path = directory / f"{MANIFEST_NAME}.new"
    staged_path.write_bytes(encode_manifest(replace(manifest, files=files)))
    for path in (staged_path, directory):
        sync_path(path)
    staged_path.replace(directory / MANIFEST_NAME)
    migrate_store(directory)  # Syncs the directory, and deletes the old name.
