"""Edits the checkpoint of a database that no replica has open."""

from collections.abc import Callable
from contextlib import closing
from pathlib import Path

from stickystats.consensus.errors import DamagedState
from stickystats.consensus.messages import Checkpoint
from stickystats.filesystem.presence import is_present
from stickystats.runtime.records.database import DATABASE_NAME, RecordDatabase

_ADVICE = "check the disk and its free space, and repeat the restore"


def edit_checkpoint(data_directory: Path, edit: Callable[[Checkpoint], Checkpoint]) -> Checkpoint:
    """Store and return the result of `edit`. The database is then a single file."""
    try:
        with closing(RecordDatabase(data_directory, data_directory, lambda _: None)) as database:
            if (checkpoint := database.open()) is None:
                raise ValueError("the backup has no checkpoint")
            checkpoint = edit(checkpoint)
            database.write_checkpoint(checkpoint, [])
    except DamagedState as error:  # SQLite also reports a failed read as corruption.
        raise OSError(f"{error}; {_ADVICE}") from error
    # SQLite ignores a failed WAL checkpoint in `close`, and deletes the WAL only after a success.
    if is_present(data_directory / f"{DATABASE_NAME}-wal"):
        path = data_directory / DATABASE_NAME
        raise OSError(f"cannot write {path}: its WAL checkpoint failed; {_ADVICE}")
    return checkpoint
