"""The on-disk format of the log: one checksummed record per batch, in numbered segments."""

import struct
import zlib
from collections.abc import Iterator
from typing import NamedTuple

import msgspec

from stickystats.consensus.errors import check_format_version
from stickystats.consensus.messages import Boot, Compact, Entry
from stickystats.consensus.storage.disk import SegmentWrite

LOG_VERSION = 6  # Earlier versions lack some commands, and are read as they are.
_MAGIC = b"\xffSL\xfe"
_HEADER = struct.Struct("<4sII")  # magic, body size, checksum; the body starts with the version


class Batch(Compact):
    """States that `entries`, and nothing else, follow the entry at `previous_index`.

    Each batch repeats the term and the vote, so that older segments can be deleted.
    """

    term: int
    vote: Boot | None
    commit_index: int
    required_index: int  # see `Raft.required_index`
    previous_index: int
    previous_term: int
    entries: list[Entry]
    required_term: int  # see `Raft.required_term`

    def get_last_position(self) -> tuple[int, int]:
        last_term = self.entries[-1].term if self.entries else self.previous_term
        return last_term, self.previous_index + len(self.entries)


class StoredBatch(NamedTuple):
    start_offset: int
    end_offset: int
    batch: Batch


_decoder = msgspec.msgpack.Decoder(Batch)


def _compute_checksum(body: bytes | memoryview, number: int, offset: int) -> int:
    # Seeded with the position, so that a stale or misplaced record does not verify.
    return zlib.crc32(body, zlib.crc32(struct.pack("<QQ", number, offset)))


def encode_batch(batch: Batch, number: int, offset: int) -> bytes:
    body = bytes([LOG_VERSION]) + msgspec.msgpack.encode(batch)
    return _HEADER.pack(_MAGIC, len(body), _compute_checksum(body, number, offset)) + body


def decode_batches(data: bytes, number: int) -> Iterator[StoredBatch]:
    """Yield every intact record of segment `number`, skipping any bytes between them."""
    offset = data.find(_MAGIC)
    while 0 <= offset < len(data) - _HEADER.size:
        _, size_bytes, checksum = _HEADER.unpack_from(data, offset)
        end_offset = offset + _HEADER.size + size_bytes
        body = memoryview(data)[offset + _HEADER.size : end_offset]
        if 0 < size_bytes == len(body) and _compute_checksum(body, number, offset) == checksum:
            check_format_version(f"log segment {number}", body[0], LOG_VERSION)
            yield StoredBatch(offset, end_offset, _decoder.decode(body[1:]))
            offset = data.find(_MAGIC, end_offset)
        else:
            offset = data.find(_MAGIC, offset + 1)


class SegmentWriter:
    """Assigns batches to segments, and finds the obsolete segments."""

    def __init__(
        self, segment_bytes: int, start_indexes: dict[int, int], number: int, offset: int
    ) -> None:
        self._segment_bytes = segment_bytes
        self._start_indexes = start_indexes  # segment number -> its first previous_index
        self._number = number
        self._offset = offset

    def plan_write(self, batch: Batch) -> SegmentWrite:
        """Return the write that appends `batch`. It must end before the next one starts."""
        if self._offset >= self._segment_bytes:
            self._number += 1
            self._offset = 0
        number, offset = self._number, self._offset
        if offset == 0:
            self._start_indexes[number] = batch.previous_index
        data = encode_batch(batch, number, offset)
        self._offset += len(data)
        return number, offset, data

    def take_obsolete_numbers(self, checkpoint_index: int) -> list[int]:
        """Forget and return the segments that hold no entry after `checkpoint_index`."""
        starts = self._start_indexes
        first_needed = max((n for n in starts if starts[n] <= checkpoint_index), default=0)
        numbers = [number for number in starts if number < first_needed]
        for number in numbers:
            del starts[number]
        return numbers
