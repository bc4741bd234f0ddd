"""Records which checkpoint of a data directory came from a backup.

The index is in the name of an empty file, so no failed read can change it. The file has no effect
once the replica has a later checkpoint.
"""

from contextlib import closing
from pathlib import Path

from stickystats.filesystem.presence import list_matches
from stickystats.runtime.files import write_private_file
from stickystats.runtime.records.database import RecordDatabase

_NAME_PREFIX = "restored-index-"


def write_restored_index(backup_directory: Path, data_directory: Path) -> None:
    """`backup_directory` holds the database that is restored into `data_directory`."""
    with closing(RecordDatabase(backup_directory, backup_directory, lambda _: None)) as database:
        if checkpoint := database.open():
            write_private_file(data_directory / f"{_NAME_PREFIX}{checkpoint.index}", b"")


def read_restored_index(data_directory: Path) -> int | None:
    suffixes = (path.name.removeprefix(_NAME_PREFIX) for path in _list_markers(data_directory))
    return max(map(int, filter(str.isdecimal, suffixes)), default=None)


def delete_restored_index(data_directory: Path) -> None:
    for path in _list_markers(data_directory):
        path.unlink()


def _list_markers(data_directory: Path) -> list[Path]:
    return list(list_matches(data_directory, f"{_NAME_PREFIX}*"))
