"""A command writes all of its output to a pipe."""

import fcntl
import os
import signal
import subprocess
import sys
import termios

import pytest

from tests.support.network import run_command, wait_until

PIPE_SIZE_BYTES = 4096


def get_unread_byte_count(descriptor):
    return int.from_bytes(fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)), sys.byteorder)


def test_unbuffered_output_is_complete_after_an_interrupted_write():
    read_descriptor, write_descriptor = os.pipe()
    fcntl.fcntl(write_descriptor, fcntl.F_SETPIPE_SZ, PIPE_SIZE_BYTES)
    command = [sys.executable, "-u", "-m", "stickystats", "schema", "omop"]
    with (
        subprocess.Popen(command, stdout=write_descriptor) as process,
        open(read_descriptor) as pipe,
    ):
        os.close(write_descriptor)
        wait_until(lambda: get_unread_byte_count(read_descriptor) == PIPE_SIZE_BYTES)
        process.send_signal(signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
        process.send_signal(signal.SIGCONT)
        assert pipe.read() == run_command("schema", "omop").stdout


@pytest.mark.parametrize("options", [[], ["-u"]])
def test_failed_write_is_one_error_line(options):
    command = [sys.executable, *options, "-m", "stickystats", "--version"]
    with open("/dev/full", "w") as output:
        result = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, text=True)
    assert (result.returncode, result.stderr.count("\n")) == (1, 1)
    assert "No space left" in result.stderr
