from random import Random

import pytest
import zstandard

from stickystats.protocol.compression import compress_fragments


@pytest.mark.parametrize("thread_count", [1, 2, 8])
@pytest.mark.parametrize("size_bytes", [1, 255, 300, 2**16 + 300, 2**19, 3 * 2**20])
def test_frame_states_its_size_and_has_a_checksum(size_bytes, thread_count):
    content = Random(0).randbytes(size_bytes).hex().encode()[:size_bytes]
    fragments = [content[start : start + 200_000] for start in range(0, size_bytes, 200_000)]
    frame = compress_fragments(iter(fragments), thread_count)
    parameters = zstandard.get_frame_parameters(frame)
    assert (parameters.content_size, parameters.has_checksum) == (size_bytes, True)
    assert zstandard.ZstdDecompressor().decompress(frame, allow_extra_data=False) == content
    assert zstandard.ZstdDecompressor().decompressobj().decompress(frame) == content
