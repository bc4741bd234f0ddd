"""A store's manifest: its schema, fingerprint and file checksums."""

import hashlib
import os
from collections.abc import Mapping, Sequence
from itertools import pairwise
from pathlib import Path

import msgspec
from msgspec.structs import replace

from stickystats.query.schema.model import Schema, decode_schema, encode_schema
from stickystats.store.parallel import map_in_order
from stickystats.store.source_files import FileMonitor, StatSignature, hash_file

STORE_FORMAT = 4
MIN_STORE_FORMAT = 2  # build/migration.py rewrites the older formats.
# No checksum covers the format number. Later formats start here, so that one damaged byte of an
# existing manifest cannot name one.
MIN_FUTURE_STORE_FORMAT = 10
# Increase it with every change to the bytes of events/layout.py, and migrate the previous one.
EVENT_LAYOUT_VERSION = 2
_UNDECLARED_EVENT_LAYOUT_VERSION = 1  # Version 0.7.0 wrote it.
MANIFEST_NAME = "manifest.json"
MAX_PART_BYTES = 16 << 20  # The least that a scan can verify. Stores of 0.8.0 have 64 MiB.
HASH_THREAD_COUNT = 3  # A replica of 4 cores keeps one for its requests.
_READ_SIZE_BYTES = 1 << 20


class DamagedStore(Exception):
    """A store's files are missing, unreadable or different from their checksums."""


class UnsupportedStore(DamagedStore):
    """A store is intact, but written in a format that this version cannot scan."""


class MigrationPending(Exception):
    """A store is intact, but has yet to be rewritten in the current format."""

    def __init__(self, message: str, size_bytes: int = 0) -> None:
        super().__init__(message)
        self.size_bytes = size_bytes  # What the new file is known to need.


class FilePart(msgspec.Struct, frozen=True, array_like=True):
    """A range of bytes that a replica can load and verify by itself."""

    start: int
    stop: int
    checksum: bytes  # SHA-256
    table: str = ""  # The event table that it belongs to, if any.


class StoreFile(msgspec.Struct, frozen=True, omit_defaults=True):
    size_bytes: int
    checksum: bytes  # SHA-256 of the file, or of the checksums of `parts`, which threads can share.
    parts: tuple[FilePart, ...] = ()  # They cover the file in order, if it has event tables.

    def list_parts(self) -> tuple[FilePart, ...]:
        return self.parts or (FilePart(0, self.size_bytes, self.checksum),)


class Manifest(msgspec.Struct, frozen=True):
    format: int
    schema: Schema
    row_count: int
    fingerprint: bytes
    files: dict[str, StoreFile]  # Every file of the store except the manifest.
    # Whether the load enforced `schema.max_row_codes`. Versions up to 0.5.0 did not record it.
    limits_row_codes: bool = False
    event_layout_version: int = EVENT_LAYOUT_VERSION
    event_counts: dict[str, int] = {}  # By table. Versions up to 0.8.0 did not record them.

    @property
    def needs_migration(self) -> bool:
        return (self.format, self.event_layout_version) != (STORE_FORMAT, EVENT_LAYOUT_VERSION)


class _Envelope(msgspec.Struct):
    """The same in every format. `checksum` covers `content`, which no other checksum does."""

    format: int
    checksum: str
    content: msgspec.Raw


class _Content(msgspec.Struct, omit_defaults=True):
    schema: msgspec.Raw
    row_count: int
    fingerprint: bytes
    files: dict[str, StoreFile]
    limits_row_codes: bool = False
    event_layout_version: int = _UNDECLARED_EVENT_LAYOUT_VERSION  # Only with event tables.
    event_counts: dict[str, int] = {}


def encode_manifest(manifest: Manifest) -> bytes:
    schema = msgspec.Raw(encode_schema(manifest.schema))
    content = msgspec.json.encode(
        _Content(
            schema,
            manifest.row_count,
            manifest.fingerprint,
            manifest.files,
            manifest.limits_row_codes,
            manifest.event_layout_version
            if manifest.schema.tables
            else _UNDECLARED_EVENT_LAYOUT_VERSION,
            manifest.event_counts,
        )
    )
    checksum = hashlib.sha256(content).hexdigest()
    return msgspec.json.encode(_Envelope(manifest.format, checksum, msgspec.Raw(content)))


def decode_manifest(data: bytes) -> Manifest:
    try:
        envelope = msgspec.json.decode(data, type=_Envelope)
        if hashlib.sha256(envelope.content).hexdigest() != envelope.checksum:
            raise DamagedStore(f"{MANIFEST_NAME} does not match its checksum")
        if not MIN_STORE_FORMAT <= envelope.format <= STORE_FORMAT:
            is_newer = envelope.format >= MIN_FUTURE_STORE_FORMAT
            raise (UnsupportedStore if is_newer else DamagedStore)(
                f"the store has format {envelope.format}, and this version of stickystats reads "
                f"formats {MIN_STORE_FORMAT} to {STORE_FORMAT}"
            )
        content = msgspec.json.decode(envelope.content, type=_Content)
        schema = decode_schema(bytes(content.schema))
    except ValueError as error:
        raise DamagedStore(f"{MANIFEST_NAME} is malformed: {error}") from error
    version = content.event_layout_version if schema.tables else EVENT_LAYOUT_VERSION
    if version > EVENT_LAYOUT_VERSION:
        raise UnsupportedStore(
            f"the store has event layout version {version}, and this version of stickystats reads "
            f"versions up to {EVENT_LAYOUT_VERSION}"
        )
    for name in content.files:
        if Path(name).name != name or name in ("", "..", MANIFEST_NAME):
            raise DamagedStore(f"{MANIFEST_NAME} lists the invalid file name {name!r}")
    return Manifest(
        envelope.format,
        schema,
        content.row_count,
        content.fingerprint,
        content.files,
        content.limits_row_codes,
        version,
        content.event_counts,
    )


def read_manifest(directory: Path) -> Manifest:
    try:
        return decode_manifest((directory / MANIFEST_NAME).read_bytes())
    except OSError as error:
        raise DamagedStore(f"cannot read {directory / MANIFEST_NAME}: {error.strerror}") from error


def write_manifest(
    directory: Path,
    schema: Schema,
    row_count: int,
    fingerprint: bytes,
    limits_row_codes: bool = False,
    table_ranges: Mapping[str, range] | None = None,
    thread_count: int = HASH_THREAD_COUNT,
    event_counts: dict[str, int] | None = None,
) -> Manifest:
    """Checksum the files in `directory` and add the manifest.

    Nothing is synced: each replica syncs its own copy, and a sync of this one would stall its log.
    """
    files = {
        path.name: _describe_file(path, table_ranges, thread_count)
        for path in sorted(directory.iterdir())
    }
    manifest = Manifest(
        STORE_FORMAT,
        schema,
        row_count,
        fingerprint,
        files,
        limits_row_codes,
        event_counts=event_counts or {},
    )
    (directory / MANIFEST_NAME).write_bytes(encode_manifest(manifest))
    for path in directory.iterdir():
        path.chmod(0o600)
    return manifest


def _describe_file(
    path: Path, table_ranges: Mapping[str, range] | None, thread_count: int
) -> StoreFile:
    size_bytes = path.stat().st_size
    if not table_ranges:
        return StoreFile(size_bytes, hash_file(path))
    bounds = {0, size_bytes}.union(*[(it.start, it.stop) for it in table_ranges.values()])
    parts = [
        FilePart(start, min(start + MAX_PART_BYTES, stop), b"", table)
        for first, stop in pairwise(sorted(bounds))
        for table in [next((name for name, it in table_ranges.items() if first in it), "")]
        for start in range(first, stop, MAX_PART_BYTES)
    ]
    parts = _hash_parts(path, parts, thread_count)
    return StoreFile(size_bytes, _combine_checksums(parts), tuple(parts))


def _hash_parts(path: Path, parts: Sequence[FilePart], thread_count: int) -> list[FilePart]:
    """Return `parts` with the checksums of the file's present bytes."""

    def hash_part(part: FilePart) -> FilePart:
        digest = hashlib.sha256()
        for start in range(part.start, part.stop, _READ_SIZE_BYTES):
            digest.update(os.pread(file.fileno(), min(_READ_SIZE_BYTES, part.stop - start), start))
        return replace(part, checksum=digest.digest())

    with path.open("rb") as file:
        return list(map_in_order(hash_part, parts, thread_count))


def _combine_checksums(parts: Sequence[FilePart]) -> bytes:
    return hashlib.sha256(b"".join(part.checksum for part in parts)).digest()


def _create_monitor(path: Path, file: StoreFile) -> FileMonitor:
    def hash_parts() -> bytes:
        return _combine_checksums(_hash_parts(path, file.parts, HASH_THREAD_COUNT))

    compute_digest = hash_parts if file.parts else None
    return FileMonitor(path, file.size_bytes, file.checksum, compute_digest=compute_digest)


class StoreMonitor:
    """Verifies a store's checksums at the first check, and again when `stat` shows a change."""

    def __init__(self, directory: Path, manifest: Manifest) -> None:
        self._monitors = {
            name: _create_monitor(directory / name, file) for name, file in manifest.files.items()
        }

    def verify_files(self) -> int:
        """Return a number that increases with every change to a file. Raises DamagedStore."""
        for monitor in self._monitors.values():
            try:
                if monitor.has_changed():
                    raise DamagedStore(f"{monitor.path} does not match its checksum")
            except OSError as error:
                raise DamagedStore(f"cannot read {monitor.path}: {error.strerror}") from error
        return sum(monitor.version for monitor in self._monitors.values())

    def get_verified_signature(self, name: str) -> StatSignature | None:
        return self._monitors[name].get_verified_signature()
