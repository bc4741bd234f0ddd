"""Finds the configuration files under a cluster's or a group's directory."""

from pathlib import Path

from stickystats.filesystem.presence import is_present, list_matches
from stickystats.runtime.config import GROUP_CONFIG_NAME


def find_config_files(directory: Path, name: str, max_depth: int) -> list[Path]:
    """Return the files `name` in the subdirectories of `directory`, down to `max_depth` levels.

    Raise `OSError` if a read error may hide a whole group. One replica's failed disk raises none,
    since its peers' files name it.
    """
    paths, errors = [], []
    # A publication creates and deletes hidden directories.
    for child in list_matches(directory, "[!.]*"):
        try:
            if is_present(child / name):
                paths.append(child / name)
            elif max_depth > 1:
                paths += find_config_files(child, name, max_depth - 1)
        except OSError as error:
            if child.name != "lost+found":
                errors.append(error)
    if errors and not (paths and is_present(directory / GROUP_CONFIG_NAME)):
        raise errors[0]
    return paths
