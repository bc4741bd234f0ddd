import ctypes
import errno
import importlib.util
import os
import select
import signal
import subprocess
import sysconfig
import threading
from contextlib import ExitStack, closing
from pathlib import Path
from queue import SimpleQueue

import pytest

from stickystats.runtime import segment_files
from stickystats.runtime.segment_files import SegmentFiles
from stickystats.runtime.witness import WitnessFile

SyncHook = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_int)
SYNC_HOOK_SOURCE = """
int (*sync_hook)(int);
int fsync(int descriptor) { return sync_hook(descriptor); }
int fdatasync(int descriptor) { return sync_hook(descriptor); }
"""


@pytest.fixture
def segments(tmp_path):
    with closing(SegmentFiles(tmp_path, tmp_path / "damaged")) as files:
        yield files


def compile_log_writer(directory, sync_hook):
    """Return a `LogWriter` type that calls `sync_hook` instead of fsync and fdatasync."""
    library_path, hook_path = directory / "_log_writer.so", directory / "hook.c"
    hook_path.write_text(SYNC_HOOK_SOURCE)
    sources = [Path(segment_files.__file__).with_name("_log_writer.c"), hook_path]
    options = ["-shared", "-fPIC", "-Wl,-Bsymbolic", f"-I{sysconfig.get_path('include')}"]
    subprocess.run(["cc", *options, *sources, "-o", library_path], check=True)
    pointer = ctypes.c_void_p.in_dll(ctypes.CDLL(library_path), "sync_hook")
    pointer.value = ctypes.cast(sync_hook, ctypes.c_void_p).value
    specification = importlib.util.spec_from_file_location("_log_writer", library_path)
    return importlib.util.module_from_spec(specification).LogWriter


def test_each_write_is_synced_before_its_completion_is_reported(tmp_path, monkeypatch):
    directory, syncs = tmp_path / "log", SimpleQueue()

    @SyncHook
    def record_sync(descriptor):
        path = Path(f"/proc/self/fd/{descriptor}")
        content = segments.list_numbers() if path.is_dir() else path.read_bytes().rstrip(b"\0")
        (poller := select.poll()).register(segments.completion_descriptor, select.POLLIN)
        is_reported = bool(poller.poll(0))
        syncs.put((content, is_reported, threading.current_thread().name))
        return 0

    monkeypatch.setattr(segment_files, "LogWriter", compile_log_writer(tmp_path, record_sync))
    with closing(SegmentFiles(directory, tmp_path / "damaged")) as segments:
        for write, expected_contents in [
            ((1, 0, b"a"), [[1], b"a"]),
            ((1, 1, b"b"), [b"ab"]),
            ((2, 0, b"c"), [[1, 2], b"c"]),
        ]:
            segments.start_write(*write)
            for expected in expected_contents:
                assert syncs.get(timeout=30) == (expected, False, "log")
            segments.finish_write()


def test_padding_overwrites_no_record(segments):
    segments.write(1, 0, b"first torn")
    segments.truncate(1, 6)
    segments.write(1, 6, b"x" * 100_000)
    segments.write(1, 100_006, b"last")
    segments.write(2, 0, b"next")
    assert segments.read(1).rstrip(b"\0") == b"first " + b"x" * 100_000 + b"last"
    assert segments.read(2).rstrip(b"\0") == b"next"


def test_signal_does_not_end_the_wait_for_a_write(segments, tmp_path):
    path = tmp_path / "000000000001.log"
    os.mkfifo(path)  # The write blocks until the signal's handler opens it, and then fails.
    with ExitStack() as cleanup:
        previous = signal.signal(signal.SIGUSR1, lambda *_: cleanup.enter_context(path.open("rb")))
        cleanup.callback(signal.signal, signal.SIGUSR1, previous)
        threading.Timer(0.05, signal.pthread_kill, (threading.get_ident(), signal.SIGUSR1)).start()
        with pytest.raises(OSError, match=os.strerror(errno.ESPIPE)):
            segments.write(1, 0, b"x")


def test_read_returns_the_device_content_after_a_failed_sync(segments, tmp_path, monkeypatch):
    segments.write(1, 0, b"synced, and only in the page cache")

    def evict_pages(descriptor, offset, size_bytes, advice):
        assert (offset, size_bytes, advice) == (0, 0, os.POSIX_FADV_DONTNEED)
        Path(f"/proc/self/fd/{descriptor}").write_bytes(b"synced")

    monkeypatch.setattr(os, "posix_fadvise", evict_pages)
    assert segments.read(1) == b"synced"


def test_unlistable_directory_is_not_an_empty_log(tmp_path):
    with closing(SegmentFiles(tmp_path / "log", tmp_path / "damaged")) as segments:
        (tmp_path / "log").rmdir()
        with pytest.raises(OSError):
            segments.list_numbers()


def test_cleared_witness_has_no_earlier_record(tmp_path):
    with closing(WitnessFile(tmp_path / "witness", b"identity")) as witness:
        witness.write(b"trusted")
        witness.write(b"")
        assert witness.read() == b""


def test_copy_of_a_running_replica_cannot_overwrite_its_witness(tmp_path):
    with closing(WitnessFile(tmp_path / "witness", b"a")), pytest.raises(OSError, match="in use"):
        WitnessFile(tmp_path / "witness", b"b")
