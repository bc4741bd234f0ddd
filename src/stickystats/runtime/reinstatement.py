"""Returns set-aside files to a replica that has received nothing in their place.

A disk outage can outlast the verification at boot, so every replica of a group may set intact files
aside. The reinstated files are an old disk, which is not trusted until it has caught up.
"""

import logging
import shutil
from contextlib import closing
from pathlib import Path

from stickystats.consensus.errors import DamagedState
from stickystats.consensus.storage.segments import decode_batches
from stickystats.filesystem.durability import sync_path
from stickystats.filesystem.presence import is_present
from stickystats.runtime.files import copy_private_file
from stickystats.runtime.records.database import (
    DATABASE_NAME,
    DATABASE_NAMES,
    MARKER_NAMES,
    RecordDatabase,
)
from stickystats.runtime.segment_files import SEGMENT_SUFFIX, create_directory, list_set_aside_files

LOG_DIRECTORY_NAME = "log"
DAMAGED_DIRECTORY_NAME = "damaged"
DIVERGENCE_MARKER_NAME = "diverged"  # It is set aside after the files that it describes.
RETAINED_COPY_COUNT = 3  # Of databases with their logs, and of torn segments.
_UNVERIFIED_NAME = "reinstatement.partial"
_VERIFIED_NAME = "reinstatement"

logger = logging.getLogger(__name__)


def reinstate_files(directory: Path) -> None:
    """Call this before the files in `directory` are opened. It can be repeated after a crash."""
    verified = directory / _VERIFIED_NAME
    if not is_present(verified):
        if not _copy_intact_files(directory):
            return
        (directory / _UNVERIFIED_NAME).rename(verified)
        sync_path(directory)
    log_directory = directory / LOG_DIRECTORY_NAME
    if is_present(verified / LOG_DIRECTORY_NAME):
        if is_present(log_directory):
            shutil.rmtree(log_directory)
        (verified / LOG_DIRECTORY_NAME).rename(log_directory)
    if is_present(verified / DATABASE_NAME):
        # A kill while the empty database was created leaves a journal that would empty this one.
        for name in (f"{DATABASE_NAME}-journal", *DATABASE_NAMES):
            (directory / name).unlink(missing_ok=True)
        sync_path(directory)  # Otherwise a power loss could return the empty database's WAL.
        (verified / DATABASE_NAME).rename(directory / DATABASE_NAME)
    sync_path(directory)
    shutil.rmtree(verified)
    sync_path(directory)
    logger.warning("the files that were set aside are intact, and are in use again")


def can_reinstate_files(directory: Path) -> bool:
    """Return whether `reinstate_files` would replace the files in `directory`."""
    try:
        return _copy_intact_files(directory)
    finally:
        shutil.rmtree(directory / _UNVERIFIED_NAME, ignore_errors=True)


def delete_old_copies(directory: Path) -> None:
    """Keep the newest RETAINED_COPY_COUNT copies. Valid only once the replica has caught up.

    A diverged copy is never deleted, since it can hold what no peer has.
    """
    try:
        for path in _list_old_copies(directory):
            path.unlink(missing_ok=True)
    except OSError as error:
        logger.warning("cannot delete an old file that was set aside: %s", error)


def _list_old_copies(directory: Path) -> list[Path]:
    generations: list[list[Path]] = [[]]
    torn_paths = []
    for path in list_set_aside_files(directory / DAMAGED_DIRECTORY_NAME):
        name = path.name.partition("-")[2]
        if path.suffix == ".torn":
            torn_paths.append(path)
        elif name == DIVERGENCE_MARKER_NAME:
            del generations[-2:-1]
        elif path.suffix == SEGMENT_SUFFIX or name in DATABASE_NAMES:
            generations[-1].append(path)
        if name == DATABASE_NAME:  # It is moved last.
            generations.append([])
    old_paths = [path for paths in generations[: -1 - RETAINED_COPY_COUNT] for path in paths]
    return old_paths + torn_paths[:-RETAINED_COPY_COUNT]


def _copy_intact_files(directory: Path) -> bool:
    target = directory / _UNVERIFIED_NAME
    shutil.rmtree(target, ignore_errors=True)
    try:
        if not (paths := _list_candidates(directory)):
            return False
        create_directory(target / LOG_DIRECTORY_NAME)
        for name, path in paths.items():
            parent = target if name in DATABASE_NAMES else target / LOG_DIRECTORY_NAME
            copy_private_file(path, parent / name)
        with closing(RecordDatabase(target, target, lambda error: None)) as database:
            database.request_verification()
            database.open()
    except (OSError, DamagedState) as error:
        logger.warning("cannot use the files that were set aside: %s", error)
        shutil.rmtree(target, ignore_errors=True)
        return False
    return True


def _list_candidates(directory: Path) -> dict[str, Path]:
    """Return the newest set-aside database and its log by name, unless they were replaced."""
    damaged_directory = directory / DAMAGED_DIRECTORY_NAME
    markers = [directory / name for name in (*MARKER_NAMES, DIVERGENCE_MARKER_NAME)]
    if not is_present(damaged_directory) or any(is_present(marker) for marker in markers):
        return {}
    segments = (directory / LOG_DIRECTORY_NAME).iterdir()
    if {_is_emptied(path, path.name) for path in segments if path.suffix == SEGMENT_SUFFIX} != {
        True
    }:
        return {}
    newest: dict[str, Path] = {}
    paths: dict[str, Path] = {}
    for path in list_set_aside_files(damaged_directory):
        name = path.name.partition("-")[2]
        if name in DATABASE_NAMES or (
            path.suffix == SEGMENT_SUFFIX and not _is_emptied(path, name)
        ):
            paths[name] = path
        if name == DIVERGENCE_MARKER_NAME:
            newest = {}
        if name == DATABASE_NAME:  # It is moved last.
            if paths.keys() - DATABASE_NAMES:
                newest = paths
            paths = {}
    return {} if paths else newest  # A later log was set aside without its database.


def _is_emptied(path: Path, name: str) -> bool:
    """Return whether segment `name` only records that a log with entries was set aside."""
    stored = decode_batches(path.read_bytes(), int(name.removesuffix(SEGMENT_SUFFIX)))
    batches = [item.batch for item in stored]
    has_entries = any(batch.get_last_position() != (0, 0) for batch in batches)
    return not has_entries and any(batch.required_index for batch in batches)
