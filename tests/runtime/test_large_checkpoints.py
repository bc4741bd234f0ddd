"""A checkpoint holds every pending request, so it can have about 100 MB."""

import re
import subprocess
import sys
from pathlib import Path
from random import Random

import pytest
from msgspec.structs import replace

from stickystats.runtime.records.database import MAX_BOUND_VALUE_BYTES
from tests.support.records import create_checkpoint, create_database

STATE_BYTES = 64 << 20


def read_peak_bytes():
    return int(re.search(r"VmHWM:\s+(\d+)", Path("/proc/self/status").read_text())[1]) << 10


def print_memory_growth(directory):
    checkpoint = replace(create_checkpoint(1), state=b"x" * STATE_BYTES)
    with create_database(Path(directory)) as database:
        database.open()
        start_bytes = read_peak_bytes()
        database.write_checkpoint(checkpoint, [])
        print(read_peak_bytes() - start_bytes)


def test_write_makes_only_one_copy_of_the_state(tmp_path):
    code = f"import sys, {__name__} as module; module.print_memory_growth(sys.argv[1])"
    command = [sys.executable, "-c", code, tmp_path / "data"]
    output = subprocess.check_output(command, cwd=Path(__file__).parents[2])
    assert int(output) < 2 * STATE_BYTES


def test_large_checkpoint_is_replaced_whole_or_not_at_all(tmp_path):
    first, second = (
        replace(create_checkpoint(index), state=Random(index).randbytes(MAX_BOUND_VALUE_BYTES + 1))
        for index in (1, 2)
    )
    with create_database(tmp_path / "data") as database:
        database.open()
        database.write_checkpoint(first, [])
        database._writer.execute("PRAGMA max_page_count = 1")  # The current size.
        with pytest.raises(OSError):
            database.write_checkpoint(replace(second, state=second.state * 2), [])
        database.close()
        assert database.open() == first
        database.write_checkpoint(second, [])
        database.close()
        assert database.open() == second
