"""The directory in which `backup create` holds a copy of a replica's database."""

import asyncio
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from stickystats.runtime.files import lock_directory

BACKUP_DIRECTORY_NAME = ".backup"


@contextmanager
def lock_backup_directory(config_path: Path, is_blocking: bool = True) -> Iterator[Path]:
    """Yield its path, after deleting what a killed command has left there.

    A command blocks, because the replica holds the lock while it deletes such files.
    """
    directory = config_path.with_name(BACKUP_DIRECTORY_NAME)
    with lock_directory(directory.parent, is_blocking):
        shutil.rmtree(directory, ignore_errors=True)
        yield directory


async def delete_abandoned_backup(config_path: Path) -> None:
    """A running command holds the lock, and so keeps its files."""

    def delete_files() -> None:
        with lock_backup_directory(config_path, is_blocking=False):
            pass

    with suppress(OSError):
        if config_path.with_name(BACKUP_DIRECTORY_NAME).exists():
            await asyncio.to_thread(delete_files)
