"""Named cohorts and code sets, in the replicated records. A saved version never changes.

Keys are the prefix, one byte for the record type, and then:

    head      kind, name             the latest version's number, and whether it is withdrawn
    version   kind, name, number     its title, author and time
    content   digest                 JSON, which equal versions share
    usage     analyst                the bytes that the analyst's versions count for
"""

from collections.abc import Iterator
from hashlib import sha256

import msgspec

from stickystats.consensus.interface import Records
from stickystats.coordinator.state.archive import LIBRARY_PREFIX
from stickystats.coordinator.state.commands import SaveItem, WithdrawItem
from stickystats.coordinator.state.model import CoordinatorState, Refused
from stickystats.protocol.library import ItemKind
from stickystats.protocol.messages import Message, encode

MAX_VERSIONS = 1000  # Per name.
MAX_ANALYST_BYTES = 32 << 20
MIN_VERSION_BYTES = 4096  # So that the limit also bounds the number of an analyst's versions.

_HEAD, _VERSION, _CONTENT, _USAGE = (LIBRARY_PREFIX + tag for tag in (b"h", b"v", b"c", b"u"))


class StoredVersion(Message, frozen=True):
    number: int
    title: str
    author: str
    time_ms: int
    dataset: str
    column: str
    digest: bytes


class _Head(Message, frozen=True):
    owner: str  # The first version's author.
    latest: StoredVersion
    is_withdrawn: bool


_decode_head = msgspec.msgpack.Decoder(_Head).decode
_decode_version = msgspec.msgpack.Decoder(StoredVersion).decode


def get_content_digest(content: bytes) -> bytes:
    return sha256(content).digest()


def _encode_name(kind: ItemKind, name: str) -> bytes:
    return f"{kind}\0{name}".encode()


def _get_version_prefix(kind: ItemKind, name: str) -> bytes:
    return _VERSION + _encode_name(kind, name) + b"\0"


class Library:
    """Commands raise `Refused` before they change anything, or not at all."""

    def __init__(self, state: CoordinatorState, records: Records) -> None:
        self._state = state
        self._records = records

    def get_version(self, kind: ItemKind, name: str, number: int | None) -> StoredVersion:
        """None is the latest version, unless the name is withdrawn."""
        head = self._get_head(kind, name)
        if number is None and head.is_withdrawn:
            reference = f"{name}@{head.latest.number}"
            detail = f"the {kind} {name!r} is withdrawn; its last version remains as {reference!r}"
            raise Refused("not_found", detail)
        if number is None:
            return head.latest
        if record := self._records.get(_get_version_prefix(kind, name) + number.to_bytes(4)):
            return _decode_version(record)
        detail = f"the {kind} {name!r} has versions 1 to {head.latest.number}, and not {number}"
        raise Refused("not_found", detail)

    def get_content(self, version: StoredVersion) -> bytes:
        content = self._records.get(_CONTENT + version.digest)
        assert content is not None
        return content

    def list_versions(self, kind: ItemKind, name: str) -> list[StoredVersion]:
        """Return the versions, newest first."""
        self._get_head(kind, name)
        records = self._records.scan(_get_version_prefix(kind, name))
        return [_decode_version(value) for _, value in records][::-1]

    def scan_names(self, kind: ItemKind, after: str) -> Iterator[tuple[str, StoredVersion | None]]:
        """Yield each name above `after` with its latest version, or None if it is withdrawn."""
        prefix = _HEAD + _encode_name(kind, "")
        for key, value in self._records.scan(prefix, after.encode() + b"\0"):
            head = _decode_head(value)
            yield key[len(prefix) :].decode(), None if head.is_withdrawn else head.latest

    def apply(self, command: SaveItem | WithdrawItem) -> None:
        if isinstance(command, SaveItem):
            return self._save_item(command)
        head = self._get_head(command.kind, command.name)
        self._check_owner(command, head)
        self._put_head(command.kind, command.name, _Head(head.owner, head.latest, True))

    def _save_item(self, command: SaveItem) -> None:
        """A repeat of the latest version adds none, so a retry without a `Call-Id` is safe."""
        kind, name, digest = command.kind, command.name, get_content_digest(command.content)
        head = self._find_head(kind, name)
        if head is not None:
            self._check_owner(command, head)
            if is_saved_by(head.latest, command):
                return self._put_head(kind, name, _Head(head.owner, head.latest, False))
            if head.latest.number >= MAX_VERSIONS:
                detail = f"the {kind} {name!r} has {MAX_VERSIONS:,} versions; use another name"
                raise Refused("too_large", detail)
        usage_key = _USAGE + command.analyst.encode()
        used_bytes = int.from_bytes(self._records.get(usage_key) or b"")
        new_bytes = used_bytes + max(len(command.content), MIN_VERSION_BYTES)
        if new_bytes > MAX_ANALYST_BYTES:
            raise Refused(
                "too_large",
                f"the cohorts and code sets of {command.analyst!r} would take {new_bytes:,} bytes; "
                f"the limit is {MAX_ANALYST_BYTES:,}",
            )
        version = StoredVersion(
            head.latest.number + 1 if head else 1,
            *(command.title, command.analyst, self._state.time_ms),
            *(command.dataset, command.column, digest),
        )
        self._records.put(usage_key, new_bytes.to_bytes(8))
        self._records.put(_CONTENT + digest, command.content)
        version_key = _get_version_prefix(kind, name) + version.number.to_bytes(4)
        self._records.put(version_key, encode(version))
        self._put_head(kind, name, _Head(head.owner if head else command.analyst, version, False))

    def _check_owner(self, command: SaveItem | WithdrawItem, head: _Head) -> None:
        """Otherwise one analyst could change what a name selects in another's program."""
        analyst = self._state.analysts.get(command.analyst)
        if command.analyst != head.owner and not (analyst and analyst.is_administrator):
            raise Refused(
                "forbidden",
                f"the {command.kind} {command.name!r} belongs to {head.owner!r}; save yours under "
                "another name",
            )

    def _find_head(self, kind: ItemKind, name: str) -> _Head | None:
        record = self._records.get(_HEAD + _encode_name(kind, name))
        return None if record is None else _decode_head(record)

    def _get_head(self, kind: ItemKind, name: str) -> _Head:
        if (head := self._find_head(kind, name)) is None:
            raise Refused("not_found", f"there is no saved {kind} {name!r}")
        return head

    def _put_head(self, kind: ItemKind, name: str, head: _Head) -> None:
        self._records.put(_HEAD + _encode_name(kind, name), encode(head))


def is_saved_by(version: StoredVersion, command: SaveItem) -> bool:
    fields = (command.title, command.dataset, command.column, get_content_digest(command.content))
    return (version.title, version.dataset, version.column, version.digest) == fields


def describe_versions(records: Records) -> Iterator[str]:
    """Omit each version's number, author and time, so that saving it again gives the same text."""
    for key, record in records.scan(_VERSION):
        kind, name, _ = key.removeprefix(_VERSION).split(b"\0", 2)
        digest = _decode_version(record).digest[:8].hex()
        yield f"the {kind.decode()} {name.decode()!r} with the content {digest}"
