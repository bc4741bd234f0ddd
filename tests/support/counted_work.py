"""An instrumented build of a C extension, which counts its basic blocks and memory accesses."""

import ctypes
import importlib.util
import shutil
import subprocess
import sysconfig
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pytest

_OPTIONS = [
    "-shared",
    "-Wl,-Bsymbolic",
    "-fwrapv",
    "-fsanitize-coverage=trace-pc",
    "-fsanitize=kernel-address",
    "-D__builtin_prefetch(x,...)=({void record_line(size_t); record_line((size_t)(x));})",
]


class Work(NamedTuple):
    basic_block_count: int
    path_hash: int  # Of the sequence of basic blocks.
    address_hash: int  # Of the sequence of addresses that were read from the store.
    cache_line_count: int


class WorkCounter:
    """`module` replaces `extension`, whose sources are in native/ beside the module `neighbour`."""

    def __init__(self, extension, neighbour, directory):
        if not shutil.which("gcc"):
            pytest.skip("the instrumentation needs GCC")
        name = extension.__name__.rpartition(".")[2]
        library_path, counter_path = directory / f"{name}.so", directory / "counter.o"
        compiler = ["gcc", "-O1", "-fPIC", f"-I{sysconfig.get_path('include')}"]
        counter_source = Path(__file__).with_name("work_counter.c")
        subprocess.run([*compiler, "-c", counter_source, "-o", counter_path], check=True)
        sources = Path(neighbour.__file__).with_name("native").glob("*.c")
        command = [*compiler, *_OPTIONS, *sources, counter_path, "-o", library_path]
        subprocess.run(command, check=True)
        specification = importlib.util.spec_from_file_location(name, library_path)
        self.module = importlib.util.module_from_spec(specification)
        library = ctypes.CDLL(library_path)
        self._counters = (ctypes.c_uint64 * 5).in_dll(library, "counters")
        self._is_line_read = np.ctypeslib.as_array(
            (ctypes.c_uint8 * 65_536).in_dll(library, "is_line_read")
        )

    def reset_work(self, mapping):
        self._counters[:] = 0, 0, 0, np.frombuffer(mapping, np.uint8).ctypes.data, len(mapping)
        self._is_line_read[:] = 0

    def get_work(self):
        return Work(*self._counters[:3], np.count_nonzero(self._is_line_read))
