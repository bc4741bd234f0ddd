"""The directory in which `backup create` holds a copy of a replica's database."""

import asyncio
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from stickystats.runtime.files import lock_directory

BACKUP_DIRECTORY_NAME = ".backup"


@contextmanager
def lock_backup_directory(config_path: Path) -> Iterator[Path]:
    """Yield its path, after deleting what a killed command has left there."""
    directory = config_path.with_name(BACKUP_DIRECTORY_NAME)
    with lock_directory(directory.parent):
        shutil.rmtree(directory, ignore_errors=True)
        yield directory


async def delete_abandoned_backup(config_path: Path) -> None:
    """A running command holds the lock, and so keeps its files."""

    def delete_files() -> None:
        with lock_backup_directory(config_path):
            pass

    with suppress(OSError):
        if config_path.with_name(BACKUP_DIRECTORY_NAME).exists():
            await asyncio.to_thread(delete_files)
