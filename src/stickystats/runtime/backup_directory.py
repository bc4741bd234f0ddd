"""What `backup create` keeps in a replica's directory: a copy of the database, and its time."""

import asyncio
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from stickystats.runtime.files import lock_directory, write_private_file

BACKUP_DIRECTORY_NAME = ".backup"
LAST_BACKUP_NAME = "last-backup.v1"


def write_backup_time(config_path: Path, time_s: float) -> None:
    write_private_file(config_path.with_name(LAST_BACKUP_NAME), b"%d" % time_s)


def read_backup_time_s(config_path: Path) -> int:
    """Return the Unix time of the latest backup from this replica, or 0."""
    try:
        return int(config_path.with_name(LAST_BACKUP_NAME).read_bytes())
    except (OSError, ValueError):
        return 0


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
