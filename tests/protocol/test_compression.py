from random import Random

import numpy as np
import pytest
import zstandard
from hypothesis import given, settings
from hypothesis import strategies as st

from stickystats.protocol.compression import compress_digits, compress_fragments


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


def assert_round_trip(fragments, repetitive_index, thread_count=1):
    frame, text = compress_digits(fragments, repetitive_index, thread_count), b"".join(fragments)
    assert zstandard.frame_content_size(frame) == len(text)
    assert zstandard.get_frame_parameters(frame).has_checksum
    assert zstandard.ZstdDecompressor().decompressobj().decompress(frame) == text
    assert zstandard.decompress(frame) == text
    return frame


@st.composite
def generate_text(draw):
    """Return bytes with a uniform or skewed distribution, of a size near a block's limits."""
    size_bytes = draw(st.sampled_from([0, 1024, 2**14, 2**17, 2**18])) + draw(st.integers(-21, 21))
    first_symbol = draw(st.sampled_from([0, 1, 44, 126, 127]))
    symbols = np.arange(first_symbol, first_symbol + draw(st.sampled_from([1, 2, 3, 20, 127, 128])))
    random = np.random.default_rng(draw(st.integers(0, 2**32)))
    weights = draw(st.sampled_from([1.0, 0.9, 0.6, 0.01])) ** random.permutation(len(symbols))
    return bytes(random.choice(symbols, max(size_bytes, 0), p=weights / weights.sum()).tolist())


@settings(deadline=None, max_examples=150)
@given(st.lists(generate_text(), min_size=1, max_size=4), st.data())
def test_library_decodes_every_entropy_coded_frame(fragments, data):
    assert_round_trip(fragments, data.draw(st.integers(-len(fragments), len(fragments) - 1)))


@pytest.mark.parametrize("thread_count", [1, 8])
def test_digits_are_entropy_coded_and_the_repetitive_fragment_is_matched(thread_count):
    digits = bytes(np.random.default_rng(0).integers(ord("0"), ord("8"), 700_000).tolist())
    fragments = [digits, b"1111" + b'{"estimate":1},' * 50_000, digits, b"]}"]
    assert len(assert_round_trip(fragments, 1, thread_count)) < 2 * len(digits) * 3 / 8 + 2000


def test_code_lengths_are_limited_on_fibonacci_counts():
    counts = [1, 1]
    while sum(counts) < 2**16:
        counts.append(counts[-1] + counts[-2])
    text = b"".join(bytes([symbol]) * count for symbol, count in enumerate(counts))
    assert len(assert_round_trip([text, b""], 1)) < len(text) / 2
