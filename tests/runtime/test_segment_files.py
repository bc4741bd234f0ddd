import errno
import os
import signal
import threading
from contextlib import ExitStack, closing

import pytest

from stickystats.runtime.segment_files import SegmentFiles


@pytest.fixture
def segments(tmp_path):
    with closing(SegmentFiles(tmp_path, tmp_path / "damaged")) as files:
        yield files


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
