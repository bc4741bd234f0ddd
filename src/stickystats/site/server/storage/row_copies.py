"""Finds the stores and uploads in a site's directory, also those that no replica uses.

`cluster replace` leaves a replica's old directory behind, and a repair moves one aside.
"""

import re
import socket
from collections.abc import Iterator
from pathlib import Path

from stickystats.site.server.methods import Build
from stickystats.site.server.storage.stores import list_directory

MAX_SEARCH_DEPTH = 4  # As of SITE/old/REPLICA/data/stores.

_STORE_NAME = re.compile(r"[0-9a-f]{32}")


def locate_directory(directory: Path) -> Build:
    return Build(socket.gethostname(), str(directory.resolve()))


def list_row_copies(site_directory: Path) -> list[Build]:
    """Raises OSError if a directory cannot be listed."""
    return [
        Build(socket.gethostname(), str(path.parents[1].resolve().joinpath(*path.parts[-2:])))
        for path in _iterate_copies(site_directory, MAX_SEARCH_DEPTH)
    ]


def _iterate_copies(directory: Path, depth: int) -> Iterator[Path]:
    for path in list_directory(directory):
        if path.name in ("stores", "uploads"):
            yield from (item for item in list_directory(path) if _STORE_NAME.match(item.name))
        elif depth > 1 and path.name != "lost+found" and path.is_dir():
            yield from _iterate_copies(path, depth - 1)
