"""The witness: what this replica last promised, kept where a disk restore cannot roll it back."""

import struct
import zlib

import msgspec

from stickystats.consensus.messages import Boot, Compact
from stickystats.consensus.storage.segments import Batch

WITNESS_VERSION = 1
_HEADER = struct.Struct("<BHI")  # version, body size, checksum
# Follows the body, where version 0.7.0 ignores it. The checksum covers the body and the time.
_TRAILER = struct.Struct("<QI")  # `first_boot_time_us`, checksum


class WitnessRecord(Compact):
    is_trusted: bool
    term: int
    vote: Boot | None
    last_position: tuple[int, int]


def encode_witness(batch: Batch, is_trusted: bool, first_boot_time_us: int) -> bytes:
    """Describe a disk whose last synced batch is `batch`."""
    record = WitnessRecord(is_trusted, batch.term, batch.vote, batch.get_last_position())
    body = msgspec.msgpack.encode(record)
    header = _HEADER.pack(WITNESS_VERSION, len(body), zlib.crc32(body))
    return header + body + _encode_trailer(body, first_boot_time_us)


def _encode_trailer(body: bytes, time_us: int) -> bytes:
    return _TRAILER.pack(time_us, zlib.crc32(body + time_us.to_bytes(8)))


def decode_first_boot_time_us(data: bytes) -> int:
    """`data` is a valid witness. Return 0 if its trailer is missing or is another record's."""
    end_offset = _HEADER.size + _HEADER.unpack_from(data)[1]
    trailer = data[end_offset : end_offset + _TRAILER.size]
    time_us = int.from_bytes(trailer[:8], "little")
    return time_us if trailer == _encode_trailer(data[_HEADER.size : end_offset], time_us) else 0


def decode_witness(data: bytes | None) -> WitnessRecord | None:
    """Return `None` for a missing, corrupt or newer witness: none of them proves anything."""
    if data is None or len(data) < _HEADER.size:
        return None
    version, size_bytes, checksum = _HEADER.unpack_from(data)
    body = data[_HEADER.size : _HEADER.size + size_bytes]
    if version != WITNESS_VERSION or not body or zlib.crc32(body) != checksum:
        return None
    return msgspec.msgpack.decode(body, type=WitnessRecord)
