"""Which of a load's files form each table of a query."""

import re
from collections.abc import Collection, Sequence
from contextlib import suppress
from pathlib import Path

from stickystats.ingest.formats.copies import get_table_name
from stickystats.ingest.formats.csv_header import HeaderHints
from stickystats.ingest.formats.files import open_file
from stickystats.ingest.formats.source import Source
from stickystats.ingest.values.spelling import fold_name
from stickystats.store.options import LoadError, LoadOptions
from stickystats.store.skipped_files import remove_format_suffixes
from stickystats.store.source_listing import list_data_files


def list_view_names(paths: Sequence[Path]) -> dict[Path, list[str]]:
    """Return, per data file, the names of its directories from a PATH down, and then its own."""
    return {
        file: list(map(get_table_name, file.relative_to(root.parent).parts))
        for root in map(Path.absolute, paths)
        for file in list_data_files([root])
    }


def group_by_view(
    names_by_file: dict[Path, list[str]], table_names: Collection[str]
) -> dict[str, list[Path]]:
    """`person` is every file `person.*` and every file below a directory `person`.

    Only beside `person/person.csv` is `person/visits.csv` not a part, if `visits` is a table.
    """
    nested_names = {name for *directories, name in names_by_file.values() if name in directories}
    files_by_view: dict[str, list[Path]] = {}
    for file, names in names_by_file.items():
        for name in dict.fromkeys(names):
            is_other_table = name in nested_names and name != names[-1] and names[-1] in table_names
            if name in table_names and not is_other_table:
                files_by_view.setdefault(name, []).append(file)
    return files_by_view


def list_table_names(view: str, first_file: Path) -> list[str]:
    """Return the names that can declare a path or pattern: `visits` for `out/visits-*.csv`."""
    parts = reversed(Path(view.partition(", ")[0]).parts)
    names = (re.sub(r"[-_ ]*[*?\[].*", "", get_table_name(part)) for part in parts)
    return [view.lower(), *filter(None, names), get_table_name(first_file.name)]


def check_unread_files(
    names_by_file: dict[Path, list[str]],
    sources_by_view: dict[str, Sequence[Source]],
    options: LoadOptions,
) -> None:
    """Raise LoadError if an unread file has the name or the columns of a table that was read.

    A view has no sources if it is declared, and no file has its name.
    """
    read_files = {Path(it.name).resolve() for sources in sources_by_view.values() for it in sources}
    for file, names in names_by_file.items():
        if file.resolve() in read_files:
            continue
        column_names: set[str] = set()
        with suppress(LoadError):  # Then only the file's name can relate it to a table.
            column_names = get_column_names(open_file(file, HeaderHints(), None, options))
        stems = [remove_format_suffixes(Path(part)).name for part in file.parts[-len(names) :]]
        for view, sources in sources_by_view.items():
            view_names = get_column_names(sources[0]) if sources else set()
            pattern = "_?".join(map(re.escape, fold_name(view).split("_")))
            if sources and column_names:
                is_named = any(re.search(pattern, fold_name(it)) for it in stems[1:] or stems)
                is_similar = 2 * len(column_names & view_names) > len(view_names)
                is_part = column_names == view_names or (is_named and is_similar)
            else:
                pattern = rf"(\w+_)?{pattern}(_?(part_?)?\d\w*|_[a-z]|_copy)?"
                is_part = any(re.fullmatch(pattern, fold_name(it)) for it in stems[1:] or stems)
            if is_part:
                raise LoadError(
                    f"{file} looks like a part of the table {view}, but the query does not read "
                    "it; put the table's files in a directory of its name, or if the file is not "
                    "needed, leave it out of the sources or start its name with _"
                )


def get_column_names(source: Source) -> set[str]:
    return set(map(fold_name, source.column_names)) - {""}
