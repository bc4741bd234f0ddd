"""Which files a path, a directory or a glob pattern stands for.

A load and the drift check use the same rules, so a file that a load would read or refuse is
drift if it appears later.
"""

import errno
import fnmatch
import glob
import json
import os
import re
import stat
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path

from stickystats.filesystem.presence import is_present, list_matches
from stickystats.protocol.source_file import SourceFile
from stickystats.store.options import LoadError
from stickystats.store.skipped_files import (
    BACKUP_SUFFIXES,
    SkipRules,
    compute_file_id,
    is_hidden_name,
)

PARQUET_SUFFIXES = (".parquet", ".pq")
DATA_SUFFIXES = (*PARQUET_SUFFIXES, ".csv", ".tsv", ".csv.gz", ".tsv.gz")

_COPY_SUFFIXES = (*BACKUP_SUFFIXES, ".tmp")
# A replica must not open its own: closing any descriptor releases its POSIX locks on the file.
_LOCKED_SUFFIXES = ("node.lock", ".sqlite", ".sqlite-shm")
# A group's directory, a replica's, or a data directory has one of these.
_CLUSTER_MARKERS = frozenset(("group.toml", "node.toml", "records.sqlite"))
# These formats keep deleted and superseded rows in their Parquet files.
_TABLE_FORMAT_MARKERS = {
    "Delta": "_delta_log",
    "Hudi": ".hoodie",
    "Iceberg": "metadata/*.metadata.json",
}


def is_parquet_file(path: Path) -> bool:
    """Hive, Trino and Athena write Parquet files without a suffix, so the content decides too."""
    if path.name.lower().endswith(PARQUET_SUFFIXES):
        return True
    with path.open("rb") as file:
        return file.read(4) == b"PAR1"


def list_data_files(
    paths: Iterable[Path], may_hold_rows: Callable[[Path], bool] = lambda _: True
) -> list[Path]:
    """Replace each directory with its data files. Raises LoadError for an unusable path."""
    files = []
    for path in map(Path, paths):
        if path.is_dir():
            entries = _list_files_below(path)
            data_files = list(filter(_is_data_file, entries))
            if not data_files:
                raise LoadError(f"directory {path} has no {', '.join(DATA_SUFFIXES)} file")
            _check_skipped_files(
                data_files, sorted(filter(may_hold_rows, set(entries).difference(data_files)))
            )
            files += data_files
        else:
            files.append(path)
    for path in files:
        _check_path_encoding(path)
        if not path.exists():
            raise LoadError(f"source {path} does not exist")
        if not path.is_file():
            raise LoadError(f"source {path} is not a regular file or a directory")
    _check_table_formats(filter(is_parquet_file, files))
    _check_commit_markers(files)
    return files


def list_skipped_file_ids(directory: Path) -> tuple[bytes, ...]:
    """Identify the files that must not count as new once the data files are deleted."""
    paths = _list_files_below(directory)
    rules, file_ids = SkipRules(filter(_is_data_file, paths)), []
    for path in paths:
        with suppress(PermissionError):  # After the deletion, the check reports it as unreadable.
            if rules.is_other_format(path):
                file_ids.append(compute_file_id(path))
    return tuple(file_ids)


def remove_parent_references(path: str) -> str:
    """Remove each `NAME/..` whose NAME is a directory, so that deleting NAME hides no source."""
    if ".." not in (parts := Path(path).parts):
        return path
    result = Path()
    for part in parts:
        is_removable = part == ".." != result.name and result.is_dir() and not result.is_symlink()
        result = result.parent if is_removable else result / part
    return str(result)


def _raise_error(error: OSError) -> None:
    raise error


def list_matching_files(
    pattern: str, on_error: Callable[[OSError], None] = _raise_error
) -> list[Path]:
    """Expand a glob pattern. As in a directory, a wildcard skips hidden files and markers."""
    prefix, *rest = re.split(r"(?<![^/])\*\*(?:/|$)", pattern, maxsplit=1)
    if rest:  # `**` must not follow a cycle of symbolic links.
        paths = [
            path
            for root in _expand_wildcards(prefix, True, on_error)
            for directory, _ in _walk_directories(root, on_error)
            for path in list_matching_files(
                f"{glob.escape(str(directory))}/{rest[0] or '*'}", on_error
            )
        ]
    else:
        paths = _expand_wildcards(pattern, False, on_error)
    return sorted(set(paths))


def _expand_wildcards(
    pattern: str, selects_directories: bool, on_error: Callable[[OSError], None]
) -> list[Path]:
    """As `glob.glob`, which would treat a directory that it cannot read as empty."""
    matches, pending = [], [(Path(), Path(pattern).parts)]
    while pending:
        path, parts = pending.pop()
        try:
            if not parts:
                path.lstat()
                if stat.S_ISDIR(_get_mode(path)) == selects_directories:
                    matches.append(path)
            elif glob.has_magic(parts[0]):
                names = [it for it in os.listdir(path) if it[0] != "." or parts[0][0] == "."]
                names = [it for it in names if is_hidden_name(parts[0]) or not is_hidden_name(it)]
                pending += [(path / name, parts[1:]) for name in fnmatch.filter(names, parts[0])]
            else:
                pending.append((path / parts[0], parts[1:]))
        except (FileNotFoundError, NotADirectoryError):
            continue
        except OSError as error:
            on_error(error)
    return matches


def _get_mode(path: Path) -> int:
    """Return 0 for a dangling link. From Python 3.14, `Path.is_dir` hides every error."""
    try:
        return path.stat().st_mode
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.ENOTDIR, errno.ELOOP):
            raise
        return 0


def find_new_file(
    record: SourceFile,
    known_paths: Collection[Path],
    own_sources: Mapping[Path, SourceFile] | None = None,
) -> Path | None:
    """Return a file outside `known_paths` that a load would now read or refuse.

    `own_sources` has the record of each of `known_paths` that is below `record.path`.
    An unreadable entry hides no other entry. If there is no new file, its OSError is raised.
    """
    is_data_file = _has_data_suffix if record.listing == "suffix" else _is_data_file
    errors: list[OSError] = []
    if is_pattern := record.listing == "pattern":
        paths = [
            path if path in known_paths else Path(remove_parent_references(str(path)))
            for path in list_matching_files(record.path, errors.append)
        ]
    else:
        directories = _walk_directories(Path(record.path), errors.append)
        paths = [path for _, files in directories for path in files]
    own_paths = known_paths if own_sources is None else own_sources
    rules, dangling_links = SkipRules(own_paths, own_sources, record.skipped_file_ids), {}
    for path in paths:
        try:
            if path not in known_paths and (
                is_pattern
                or is_data_file(path)
                or (record.listing == "complete" and rules.may_hold_rows(path))
            ):
                return path
        except FileNotFoundError as error:
            dangling_links[path] = error
        except OSError as error:
            errors.append(error)
    # If a dangling link led to a source file, that file's own check covers it.
    for source_paths in (own_paths, known_paths):
        for link in _list_source_links(dangling_links, source_paths):
            del dangling_links[link]
    errors += dangling_links.values()
    if errors:
        raise errors[0]
    return None


def _list_source_links(links: Collection[Path], source_paths: Collection[Path]) -> list[Path]:
    """Return the `links` whose target is one of `source_paths`, or a directory above one."""
    if not links:
        return []
    real_paths = [Path(os.path.realpath(path)) for path in source_paths]
    targets = {target for path in real_paths for target in (path, *path.parents)}
    return [link for link in links if Path(os.path.realpath(link)) in targets]


def list_other_entries(directory: Path, known_paths: Collection[Path]) -> list[Path]:
    """Return the directories and unknown files, one of which changes when a data file appears."""
    return [
        path
        for parent, files in _walk_directories(directory)
        for path in (parent, *files)
        if path not in known_paths
    ]


def _has_data_suffix(path: Path) -> bool:
    return path.name.lower().endswith(DATA_SUFFIXES)


def _is_data_file(path: Path) -> bool:
    return _has_data_suffix(path) or (
        not path.name.lower().endswith(_COPY_SUFFIXES + _LOCKED_SUFFIXES)
        and stat.S_ISREG(_get_mode(path))
        and is_parquet_file(path)
    )


def _list_files_below(root: Path) -> list[Path]:
    return sorted(path for _, files in _walk_directories(root) for path in files)


def _walk_directories(
    root: Path, on_error: Callable[[OSError], None] = _raise_error
) -> Iterator[tuple[Path, list[Path]]]:
    """Yield each directory once, with its files. A link to an ancestor of `root` is a cycle too.

    Below a cluster's directory, only files with a data suffix are listed. Opening and closing
    another would release this process's POSIX locks on it.
    """
    cluster_directories: set[Path] = set()
    visited = set(Path(os.path.realpath(root)).parents)
    pending = deque([root])
    while pending:
        directory = pending.popleft()
        real_path = Path(os.path.realpath(directory))
        if real_path in visited:
            continue
        visited.add(real_path)
        files = []
        try:
            entries = sorted(it for it in directory.iterdir() if not is_hidden_name(it.name))
        except OSError as error:
            on_error(error)
            continue
        names = (entry.name for entry in entries)
        if directory.parent in cluster_directories or not _CLUSTER_MARKERS.isdisjoint(names):
            cluster_directories.add(directory)
        for entry in entries:
            try:
                if not stat.S_ISDIR(_get_mode(entry)):
                    if directory not in cluster_directories or _has_data_suffix(entry):
                        files.append(entry)
                elif entry.is_symlink():
                    pending.append(entry)  # Last, so that a new alias does not rename known files.
                else:
                    pending.appendleft(entry)
            except OSError as error:
                on_error(error)
        yield directory, files


def _check_skipped_files(data_files: list[Path], skipped_files: list[Path]) -> None:
    """Refuse `part-2.csv.zip` beside `part-1.csv`: skipping it would lose its rows."""
    for path in filter(SkipRules(data_files).may_hold_rows, skipped_files):
        _check_path_encoding(path)
        raise LoadError(
            f"{path} may be a part of the export, but is not a {', '.join(DATA_SUFFIXES)} file; "
            "convert it, or if it has no rows to load, move it out of the directory or start its "
            "name with '_'"
        )


def _check_path_encoding(path: Path) -> None:
    """A snapshot records the absolute paths of its sources as UTF-8."""
    text = os.fsencode(path.absolute()).decode(errors="backslashreplace")
    if text != str(path.absolute()):
        raise LoadError(f"the path {text} is not UTF-8; rename the file or its directory")


def _check_commit_markers(files: Collection[Path]) -> None:
    """Databricks leaves the parts of failed and of overwritten writes beside the current ones."""
    for directory in {path.parent for path in files}:
        stale_paths: set[Path] = set()
        for marker in _list_markers(directory / "_started_*"):
            transaction_id = marker.name.removeprefix("_started_")
            if not is_present(directory / f"_committed_{transaction_id}"):
                stale_paths.update(
                    list_matches(directory, f"*-tid-{glob.escape(transaction_id)}-*")
                )
        for marker in _list_markers(directory / "_committed_*"):
            try:
                stale_paths.update(
                    directory / it for it in json.loads(marker.read_bytes())["removed"]
                )
            except (ValueError, KeyError, TypeError):
                raise LoadError(f"{marker} is not a complete commit marker; export again") from None
        if stale_files := stale_paths.intersection(files):
            raise LoadError(
                f"{min(stale_files)} is from an uncommitted or overwritten write, according to the "
                "_started_* and _committed_* files; export the rows to an empty directory"
            )


def _list_markers(pattern: Path) -> list[Path]:
    try:
        if "*" in pattern.name:
            return list_matches(pattern.parent, pattern.name)
        return [pattern] if is_present(pattern) else []
    except OSError as error:
        # A source's directory can lack read permission, and an ancestor can have any `metadata`.
        if error.errno not in (errno.EACCES, errno.EPERM, errno.ELOOP):
            raise
        return []


def _check_table_formats(parquet_files: Iterable[Path]) -> None:
    for directory in {parent for path in parquet_files for parent in path.resolve().parents}:
        for table_format, marker in _TABLE_FORMAT_MARKERS.items():
            if _list_markers(directory / marker):
                raise LoadError(
                    f"{directory} is a table in the {table_format} format, whose Parquet files "
                    "also hold deleted rows; export its current rows to another directory"
                )
