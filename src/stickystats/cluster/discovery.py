"""Finds the configuration files under a cluster's or a group's directory."""

import os
from pathlib import Path

from stickystats.runtime.config import GROUP_CONFIG_NAME
from stickystats.store.presence import is_present, list_matches


def find_config_files(directory: Path, name: str, max_depth: int) -> list[Path]:
    """Return the files `name` in the subdirectories of `directory`, down to `max_depth` levels.

    Raise `OSError` if a subdirectory that may be a group's or a replica's cannot be read.
    """
    paths, is_group = [], is_present(directory / GROUP_CONFIG_NAME)
    # A publication creates and deletes hidden directories.
    for child in list_matches(directory, "[!.]*"):
        is_foreign = not child.match("*-r[0-9]*") if is_group else child.name == "lost+found"
        try:
            if is_present(child / name):
                paths.append(child / name)
            elif max_depth > 1:
                paths += find_config_files(child, name, max_depth - 1)
        except PermissionError:
            if not is_foreign or os.path.exists(child / GROUP_CONFIG_NAME):
                raise
    return paths
