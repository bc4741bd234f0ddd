"""The witness: what this replica last promised, kept where a disk restore cannot roll it back."""

import struct
import zlib

import msgspec

from stickystats.consensus.messages import Boot, Compact
from stickystats.consensus.storage.segments import Batch

WITNESS_VERSION = 1
_HEADER = struct.Struct("<BHI")  # version, body size, checksum


class WitnessRecord(Compact):
    is_trusted: bool
    term: int
    vote: Boot | None
    last_position: tuple[int, int]


def encode_witness(batch: Batch, is_trusted: bool) -> bytes:
    """Describe a disk whose last synced batch is `batch`."""
    record = WitnessRecord(is_trusted, batch.term, batch.vote, batch.get_last_position())
    body = msgspec.msgpack.encode(record)
    return _HEADER.pack(WITNESS_VERSION, len(body), zlib.crc32(body)) + body


def decode_witness(data: bytes | None) -> WitnessRecord | None:
    """Return `None` for a missing, corrupt or newer witness: none of them proves anything."""
    if data is None or len(data) < _HEADER.size:
        return None
    version, size_bytes, checksum = _HEADER.unpack_from(data)
    body = data[_HEADER.size : _HEADER.size + size_bytes]
    if version != WITNESS_VERSION or not body or zlib.crc32(body) != checksum:
        return None
    return msgspec.msgpack.decode(body, type=WitnessRecord)
