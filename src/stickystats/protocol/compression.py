"""Compresses a document into its stored form: one Zstandard frame that states its size."""

from collections.abc import Iterable, Sequence
from functools import partial

import zstandard

from stickystats.protocol._blocks import compute_checksum, encode_blocks
from stickystats.protocol.parallel import start_task

# Noisy digits have few useful matches: a small hash table halves the time for 3% more bytes.
_LEVEL = 1
_HASH_LOG = 10
_JOB_BYTES = 512 * 2**10  # The smallest that the library accepts.
# RFC 8878, section 3.1.1.1: the magic number, the header descriptor and the window descriptor.
_DESCRIPTOR_OFFSET, _CONTENT_SIZE_OFFSET = 4, 6
_EIGHT_BYTE_CONTENT_SIZE = 0b1100_0000
_CHECKSUM_FLAG = 0b100
_WINDOW_LOG = 19
_FRAME_PREFIX = zstandard.FRAME_HEADER + bytes(
    [_EIGHT_BYTE_CONTENT_SIZE | _CHECKSUM_FLAG, (_WINDOW_LOG - 10) << 3]
)
_EMPTY_LAST_BLOCK = b"\1\0\0"


def compress_fragments(fragments: Iterable[bytes], thread_count: int) -> bytes:
    """With several threads, each fragment is compressed while the next is produced."""
    parameters = zstandard.ZstdCompressionParameters.from_level(
        _LEVEL,
        hash_log=_HASH_LOG,
        write_checksum=1,
        write_content_size=int(thread_count == 1),
        threads=thread_count - 1,
        job_size=_JOB_BYTES,
    )
    compressor = zstandard.ZstdCompressor(compression_params=parameters)
    if thread_count == 1:
        return compressor.compress(b"".join(fragments))
    stream, frame, size_bytes = compressor.compressobj(), bytearray(), 0
    for fragment in fragments:
        frame += stream.compress(fragment)
        size_bytes += len(fragment)
    frame += stream.flush()
    # Readers need the size, which was unknown when the header was written.
    frame[_DESCRIPTOR_OFFSET] |= _EIGHT_BYTE_CONTENT_SIZE
    frame[_CONTENT_SIZE_OFFSET:_CONTENT_SIZE_OFFSET] = size_bytes.to_bytes(8, "little")
    return bytes(frame)


def compress_digits(fragments: Sequence[bytes], repetitive_index: int, thread_count: int) -> bytes:
    """Compress mostly noisy digits, and look for matches only in `fragments[repetitive_index]`.

    A second such fragment would need the history of offsets that the first leaves in the decoder.
    """
    encode_matched = partial(_encode_with_matches, fragments[repetitive_index])
    get_matched = start_task(encode_matched, is_background=thread_count > 1)
    checksum = compute_checksum(tuple(fragments))
    before = list(map(encode_blocks, fragments[:repetitive_index]))
    after = list(map(encode_blocks, fragments[repetitive_index:][1:]))
    blocks = (*before, get_matched(), *after, _EMPTY_LAST_BLOCK)
    content_size = sum(map(len, fragments)).to_bytes(8, "little")
    return b"".join([_FRAME_PREFIX, content_size, *blocks, checksum])


def _encode_with_matches(text: bytes) -> bytes:
    parameters = zstandard.ZstdCompressionParameters.from_level(
        _LEVEL, hash_log=_HASH_LOG, window_log=_WINDOW_LOG
    )
    stream = zstandard.ZstdCompressor(compression_params=parameters).compressobj()
    frame = stream.compress(text) + stream.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK)
    return frame and frame[zstandard.frame_header_size(frame) :]
