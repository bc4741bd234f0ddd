"""Fills a new directory so that an interrupted command can be repeated.

The files are written below the directory itself, which may be the mount point of an encrypted disk.
"""

import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from stickystats.filesystem.durability import sync_path
from stickystats.filesystem.presence import is_present
from stickystats.runtime.config import MOVED_LIST_NAME, STAGING_NAME
from stickystats.runtime.files import lock_directory, write_private_file
from stickystats.runtime.segment_files import create_directory

_IGNORED_NAMES = {"lost+found"}


@contextmanager
def stage_directory(directory: Path, must_be_empty: bool = True) -> Iterator[Path]:
    """Yield an empty directory, whose entries move durably into `directory` on success."""
    is_new, staging = not is_present(directory), directory / STAGING_NAME
    create_directory(directory)
    with lock_directory(directory):
        _discard_staged_files(directory)
        if must_be_empty and set(os.listdir(directory)) - _IGNORED_NAMES:
            raise FileExistsError(f"directory {directory} is not empty; choose a new directory")
        try:
            create_directory(files := staging / "files")
            yield files
            for parent, _, _ in os.walk(files):
                sync_path(Path(parent))
            names = sorted(os.listdir(files))
            if existing := set(names).intersection(os.listdir(directory)):
                raise FileExistsError(f"{directory / min(existing)} already exists")
            write_private_file(staging / MOVED_LIST_NAME, "\n".join(names).encode())
            for name in names:
                (files / name).rename(directory / name)
            sync_path(directory)
            (staging / MOVED_LIST_NAME).unlink()
        except BaseException:
            _discard_staged_files(directory)
            if is_new:
                directory.rmdir()
            raise
        shutil.rmtree(staging)
        sync_path(directory)


def discard_incomplete_files(directory: Path) -> None:
    """Delete what a killed `stage_directory` has left in `directory`."""
    if is_present(directory / STAGING_NAME):
        with lock_directory(directory):
            _discard_staged_files(directory)


def _discard_staged_files(directory: Path) -> None:
    staging = directory / STAGING_NAME
    if is_present(moved_list := staging / MOVED_LIST_NAME):
        for name in set(moved_list.read_text().splitlines()).intersection(os.listdir(directory)):
            (directory / name).rename(staging / "files" / name)
        sync_path(directory)
        moved_list.unlink()
    if is_present(staging):
        shutil.rmtree(staging)
