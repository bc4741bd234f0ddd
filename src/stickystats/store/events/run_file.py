"""Transposes an index's runs from the order of blocks to the order of codes, in bounded memory."""

import os
import zlib
from collections.abc import Iterator
from typing import BinaryIO

import numpy as np

from stickystats.store.build.output import Array, StoreOutput
from stickystats.store.events.layout import RUN_DTYPE, IndexLayout


class RunFile:
    """A temporary file of each block's runs. Every method raises OSError."""

    def __init__(self, file: BinaryIO, code_count: int, output: StoreOutput) -> None:
        self._file = file
        self._output = output
        self._run_counts = np.zeros(code_count + 1, np.int64)  # Per code's ordinal.
        self._blocks: list[tuple[int, int, int]] = []  # The offset, size in bytes and CRC-32.

    def append_block(self, runs: Array) -> None:
        """`runs` are sorted by code, and have each code once."""
        content = runs.tobytes()
        self._run_counts[runs["code"]] += 1
        self._blocks.append((self._file.tell(), len(content), zlib.crc32(content)))
        with self._output.claim_space(len(content)):
            self._file.write(content)
            self._file.flush()

    def write_index(self, max_pass_bytes: int) -> IndexLayout:
        """Each pass reads the whole file, and writes the runs of a range of codes."""
        output, starts = self._output, np.append(0, np.cumsum(self._run_counts))
        starts_offset = output.append_array(starts)
        runs_offset = output.reserve_bytes(int(starts[-1]) * RUN_DTYPE.itemsize)
        pass_length = max(max_pass_bytes // RUN_DTYPE.itemsize, len(self._blocks))
        first_code = 0
        while first_code < len(self._run_counts):
            first_index = int(starts[first_code])
            stop_code = int(starts.searchsorted(first_index + pass_length, "right")) - 1
            sorted_runs = np.empty(starts[stop_code] - first_index, f"V{RUN_DTYPE.itemsize}")
            for runs in self._read_blocks():
                runs = runs[slice(*runs["code"].searchsorted([first_code, stop_code]))]
                sorted_runs[starts[runs["code"]] - first_index] = runs.view(sorted_runs.dtype)
                starts[runs["code"]] += 1
            offset = runs_offset + first_index * RUN_DTYPE.itemsize
            output.write_array(offset, sorted_runs.view(np.uint8))
            first_code = stop_code
            del sorted_runs
        return IndexLayout(int(starts[-1]), runs_offset, starts_offset)

    def _read_blocks(self) -> Iterator[Array]:
        for offset, size_bytes, checksum in self._blocks:
            content = os.pread(self._file.fileno(), size_bytes, offset)
            if zlib.crc32(content) != checksum:
                raise OSError("a temporary file differs from what was written; check the disk")
            yield np.frombuffer(content, RUN_DTYPE)
