import os
from contextlib import closing
from random import Random

import pytest

from stickystats.runtime import log
from stickystats.runtime.log import SegmentFiles


@pytest.fixture
def segments(tmp_path, monkeypatch):
    monkeypatch.setattr(log, "EXTENSION_DELAY_RANGE_S", (0, 0))
    with closing(SegmentFiles(tmp_path / "log", tmp_path / "damaged")) as segments:
        yield segments


def test_segment_is_extended_with_zeros_after_an_append(segments):
    segments.write(1, 0, b"entry")
    segments._extension.join()
    content = segments.read(1)
    assert content.rstrip(b"\0") == b"entry" and len(content) > log.MIN_RESERVE_BYTES


def test_extensions_never_overwrite_concurrent_appends(segments, monkeypatch):
    monkeypatch.setattr(os, "fdatasync", lambda descriptor: None)
    random = Random(0)
    for number in range(1, 6):
        expected = bytearray()
        for _ in range(60):
            data = b"x" * random.choice([100, 20_000, 300_000])
            segments.write(number, len(expected), data)
            expected += data
        segments.close()
        assert segments.read(number).rstrip(b"\0") == expected
        segments.delete(number)


def test_failed_extension_leaves_the_segment_writable(segments, monkeypatch):
    def fail_sync(descriptor):
        raise OSError("no space left on device")

    segments.write(1, 0, b"first ")
    segments._extension.join()
    data = b"x" * len(segments.read(1))
    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", fail_sync)
        segments.write(1, 6, data)
        segments._extension.join()
    segments.write(1, 6 + len(data), b" last")
    assert segments.read(1).rstrip(b"\0") == b"first " + data + b" last"
