"""Extends `file_faults` to every open, read, write and allocation of a file."""

import os
from pathlib import Path

import pytest

from tests.support import file_faults


class _FileProxy:
    """The methods of a built-in file cannot be patched."""

    def __init__(self, path, *arguments, open_path=Path.open, **options):
        self._file = open_path(path, *arguments, **options)

    def __getattr__(self, name):
        return getattr(self._file, name)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._file.close()

    def readinto(self, buffer):
        return self._file.readinto(buffer)

    def write(self, content):
        return self._file.write(content)


def run_with_io_fault(*arguments):
    """As `run_with_fault`. Source files are left alone."""
    open_path = Path.open

    def open_file(path, *arguments, **options):
        return (open_path if path.suffix == ".csv" else _FileProxy)(path, *arguments, **options)

    calls = [(_FileProxy, name) for name in ("__init__", "readinto", "write")]
    calls += [(os, "fdatasync"), (os, "posix_fallocate"), *file_faults.FAILING_CALLS]
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Path, "open", open_file)
        patch.setattr(os, "fdatasync", lambda descriptor: None)
        patch.setattr(file_faults, "FAILING_CALLS", calls)
        return file_faults.run_with_fault(*arguments)
