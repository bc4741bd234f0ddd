"""A store's manifest: its schema, fingerprint and file checksums."""

import hashlib
from pathlib import Path

import msgspec

from stickystats.query.schema.model import Schema, decode_schema, encode_schema
from stickystats.store.source_files import FileMonitor, StatSignature, hash_file

STORE_FORMAT = 4
MIN_STORE_FORMAT = 2  # build/migration.py rewrites the older formats.
# No checksum covers the format number. Later formats start here, so that one damaged byte of an
# existing manifest cannot name one.
MIN_FUTURE_STORE_FORMAT = 10
MANIFEST_NAME = "manifest.json"


class DamagedStore(Exception):
    """A store's files are missing, unreadable or different from their checksums."""


class UnsupportedStore(DamagedStore):
    """A store is intact, but written in a format that this version cannot scan."""


class MigrationPending(Exception):
    """A store is intact, but has yet to be rewritten in STORE_FORMAT."""

    def __init__(self, message: str, size_bytes: int = 0) -> None:
        super().__init__(message)
        self.size_bytes = size_bytes  # What the new file is known to need.


class StoreFile(msgspec.Struct, frozen=True):
    size_bytes: int
    checksum: bytes  # SHA-256


class Manifest(msgspec.Struct, frozen=True):
    format: int
    schema: Schema
    row_count: int
    fingerprint: bytes
    files: dict[str, StoreFile]  # Every file of the store except the manifest.
    # Whether the load enforced `schema.max_row_codes`. Versions up to 0.5.0 did not record it.
    limits_row_codes: bool = False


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


def encode_manifest(manifest: Manifest) -> bytes:
    schema = msgspec.Raw(encode_schema(manifest.schema))
    content = msgspec.json.encode(
        _Content(
            schema,
            manifest.row_count,
            manifest.fingerprint,
            manifest.files,
            manifest.limits_row_codes,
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
) -> Manifest:
    """Checksum the files in `directory` and add the manifest.

    Nothing is synced: each replica syncs its own copy, and a sync of this one would stall its log.
    """
    files = {
        path.name: StoreFile(path.stat().st_size, hash_file(path))
        for path in sorted(directory.iterdir())
    }
    manifest = Manifest(STORE_FORMAT, schema, row_count, fingerprint, files, limits_row_codes)
    (directory / MANIFEST_NAME).write_bytes(encode_manifest(manifest))
    for path in directory.iterdir():
        path.chmod(0o600)
    return manifest


class StoreMonitor:
    """Verifies a store's checksums at the first check, and again when `stat` shows a change."""

    def __init__(self, directory: Path, manifest: Manifest) -> None:
        self._monitors = {
            name: FileMonitor(directory / name, file.size_bytes, file.checksum)
            for name, file in manifest.files.items()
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
