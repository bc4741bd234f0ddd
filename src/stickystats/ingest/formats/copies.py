"""Detects a file that a table would read twice. Only the patients' table has keys that show it."""

import hashlib
import re
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

from stickystats.ingest.formats.source import Source
from stickystats.store.options import LoadError
from stickystats.store.skipped_files import remove_format_suffixes

_COPY_MARKER = re.compile(
    r"(?i)([-_. ]+(copy( \d+)?|old|bak|backup)| ?\(\d+\))+$"
    r"|/(old|backup)(?=/[^/]*$)|(?<=/)copy of "
)


def get_table_name(entry_name: str) -> str:
    """Return the table that a file or directory is named after."""
    return entry_name.partition(".")[0].lower()


def check_copies(table_name: str, sources: Sequence[Source]) -> None:
    """Raise LoadError if the name or the bytes of a file show that it copies another."""
    _check_paths(table_name, sources)
    _check_names(table_name, sources)
    _check_contents(table_name, sources)


def check_identical_files(table_name: str, sources: Sequence[Source]) -> None:
    """As `check_copies`, without the names, for a table whose keys or events are compared."""
    _check_paths(table_name, sources)
    _check_contents(table_name, sources)


def _check_paths(table_name: str, sources: Sequence[Source]) -> None:
    for path, count in Counter(Path(source.name).resolve() for source in sources).items():
        if count > 1:
            raise LoadError(f"the table {table_name} includes the file {path} {count} times")


def _get_original_stem(file: Path) -> str:
    """Return the path without its format, and without what a file manager adds to a copy's name."""
    return _COPY_MARKER.sub("", str(remove_format_suffixes(file.absolute())))


def _check_names(table_name: str, sources: Sequence[Source]) -> None:
    files = [Path(source.name) for source in sources]
    # Outside a directory of the table's name, parts differ only in a number or in their directory.
    named_files = {
        (len(path.parts), re.sub(r"part|[\W\d_]+", "", remove_format_suffixes(path).name)): file
        for file in files
        for path in [file.absolute()]
        if get_table_name(path.name) == table_name.lower() != get_table_name(path.parent.name)
    }
    if len(named_files) > 1:
        raise LoadError(
            f"{' and '.join(map(str, named_files.values()))} are all named like the table "
            f"{table_name}; if they are its parts, put them in a directory of that name, and "
            "otherwise rename them"
        )
    originals: dict[str, Path] = {}
    for file in files:
        stem = _get_original_stem(file)
        if originals.setdefault(stem, file) != file:
            raise LoadError(
                f"{originals[stem]} and {file} look like copies, and both belong to the table "
                f"{table_name}; remove one, or if they are two parts, name them part1 and part2"
            )


def _check_contents(table_name: str, sources: Sequence[Source]) -> None:
    """Equal files in two Hive partitions differ in the partition's column."""
    sizes_bytes = {source: Path(source.name).stat().st_size for source in sources}
    size_counts = Counter(sizes_bytes.values())
    originals: dict[tuple[str, ...], Path] = {}
    for source in (source for source in sources if size_counts[sizes_bytes[source]] > 1):
        file = Path(source.name)
        with file.open("rb") as stream:
            digest = hashlib.file_digest(stream, "sha256").hexdigest()
        identity = (digest, *(name for name in file.parent.parts if "=" in name))
        if originals.setdefault(identity, file) != file and _has_rows(source):
            raise LoadError(
                f"{originals[identity]} and {file} have the same content, and both belong to the "
                f"table {table_name}; remove one, or if they are two parts, merge them into one "
                "file"
            )


def _has_rows(source: Source) -> bool:
    return any(batch.table.num_rows for batch in source.read_batches(source.column_names[:1]))
