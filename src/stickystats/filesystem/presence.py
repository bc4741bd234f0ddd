"""Tests for files that raise `OSError` after a failed system call.

`glob` reports such a file as absent. So do `Path.glob` and, from Python 3.14, `Path.exists`.
"""

import fnmatch
import os
from pathlib import Path


def is_present(path: Path) -> bool:
    try:
        os.stat(path)
    except (FileNotFoundError, NotADirectoryError):
        return False
    return True


def list_matches(directory: Path, pattern: str) -> list[Path]:
    """Return the entries whose names match `pattern`, or none if `directory` does not exist."""
    try:
        return [directory / name for name in fnmatch.filter(os.listdir(directory), pattern)]
    except (FileNotFoundError, NotADirectoryError):
        return []
