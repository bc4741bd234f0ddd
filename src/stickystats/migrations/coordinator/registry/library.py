"""Named cohorts and code sets, in the replicated records. A saved version never changes.

Keys are the prefix, one byte for the record type, and then:

    head      kind, name             the latest version's number, and whether it is withdrawn
    version   kind, name, number     its title, author and time
    content   digest                 JSON, which equal versions share
    usage     analyst                the bytes that the analyst's versions count for
"""

from hashlib import sha256

import msgspec

from stickystats.consensus.interface import Records
from stickystats.migrations.coordinator.archive import LIBRARY_PREFIX
from stickystats.migrations.coordinator.commands import SaveItem, WithdrawItem
from stickystats.migrations.coordinator.model import CoordinatorState, Refused
from stickystats.migrations.protocol.messages import Message, encode
from stickystats.protocol.library import ItemKind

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
