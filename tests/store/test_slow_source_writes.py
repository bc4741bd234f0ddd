"""A write updates the timestamps when it begins, so a hash during it must not be cached."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from stickystats.store import source_files
from stickystats.store.source_files import FileMonitor
from stickystats.store.timestamps import has_reliable_timestamps

SIZE_BYTES = 64 << 20


@pytest.fixture
def file(tmp_path, monkeypatch):
    """Its digest is its last byte, so that a hash is much faster than a write."""
    with (tmp_path / "export.csv").open("w+b", buffering=0) as file:
        if not has_reliable_timestamps(file.fileno()):
            pytest.skip("no result is cached on this file system")
        file.truncate(SIZE_BYTES)
        monkeypatch.setattr(
            source_files, "hash_file", lambda *_: os.pread(file.fileno(), 1, SIZE_BYTES - 1)
        )
        monkeypatch.setattr(source_files, "_get_tick_ns", lambda status: 0)
        monkeypatch.setattr(os, "fdatasync", lambda descriptor: None)
        yield file
        file.truncate(0)


def test_first_check_waits_for_a_buffered_write(tmp_path, file):
    os.utime(path := tmp_path / "export.csv", (0, 0))
    monitor = FileMonitor(path, SIZE_BYTES, b"\0")
    with ThreadPoolExecutor() as executor:
        future = executor.submit(file.write, b"x" * SIZE_BYTES)
        while not (path.stat().st_mtime or future.done()):
            continue
        monitor.has_changed()
    assert future.result() == SIZE_BYTES and monitor.has_changed(is_strict=True)


def test_votes_hash_a_rewritten_file_until_a_direct_write_has_ended(tmp_path, file, monkeypatch):
    monitor = FileMonitor(path := tmp_path / "export.csv", SIZE_BYTES, b"\0")
    assert not monitor.has_changed()
    os.utime(path, (0, 0))  # The write begins.
    assert not monitor.has_changed(is_strict=True)
    assert monitor.get_verified_signature() is None
    digests = [b"x", b"x"]
    monkeypatch.setattr(source_files, "hash_file", lambda *_: digests.pop())
    assert monitor.has_changed(is_strict=True)
    monkeypatch.setattr(source_files, "MAX_DIRECT_WRITE_NS", 0)
    assert [monitor.has_changed(is_strict=True) for _ in range(3)] == [True] * 3
    assert not digests
