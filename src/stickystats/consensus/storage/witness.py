"""The witness: what this replica last promised, kept where a disk restore cannot roll it back."""

import struct
import zlib
from typing import NamedTuple

import msgspec

from stickystats.consensus.lineage import UNKNOWN_BOOT_ID
from stickystats.consensus.log import Log
from stickystats.consensus.messages import Boot, Compact
from stickystats.consensus.storage.segments import Batch

WITNESS_VERSION = 1
_HEADER = struct.Struct("<BHI")  # version, body size, checksum
# Follows the body, where version 0.7.0 ignores it. Its checksum continues the body's.
_ANCHOR = struct.Struct("<QQ")


class Anchor(NamedTuple):
    """A committed entry that the disk holds, and its id in the `Lineage`."""

    commit_index: int = 0
    boot_id: int = UNKNOWN_BOOT_ID


class WitnessRecord(Compact):
    is_trusted: bool
    term: int
    vote: Boot | None
    last_position: tuple[int, int]


class AnchoredRecord(WitnessRecord):
    anchor: Anchor


def _encode_anchor(anchor: Anchor, body_checksum: int) -> bytes:
    data = _ANCHOR.pack(*anchor)
    return data + zlib.crc32(data, body_checksum).to_bytes(4)


def encode_witness(batch: Batch, is_trusted: bool, log: Log, commit_index: int) -> bytes:
    """Describe a disk whose last synced batch is `batch`, and that holds `commit_index`."""
    record = WitnessRecord(is_trusted, batch.term, batch.vote, batch.get_last_position())
    body = msgspec.msgpack.encode(record)
    checksum = zlib.crc32(body)
    trailer = _encode_anchor(Anchor(commit_index, log.lineage.get_boot_id(commit_index)), checksum)
    return _HEADER.pack(WITNESS_VERSION, len(body), checksum) + body + trailer


def decode_witness(data: bytes | None) -> AnchoredRecord | None:
    """Return `None` for a missing, corrupt or newer witness: none of them proves anything."""
    if data is None or len(data) < _HEADER.size:
        return None
    version, size_bytes, checksum = _HEADER.unpack_from(data)
    end_offset = _HEADER.size + size_bytes
    body = data[_HEADER.size : end_offset]
    if version != WITNESS_VERSION or not body or zlib.crc32(body) != checksum:
        return None
    record = msgspec.msgpack.decode(body, type=WitnessRecord)
    anchor = Anchor(*_ANCHOR.unpack_from(data + bytes(_ANCHOR.size), end_offset))
    if not data.startswith(_encode_anchor(anchor, checksum), end_offset):
        anchor = Anchor()
    return AnchoredRecord(record.is_trusted, record.term, record.vote, record.last_position, anchor)
