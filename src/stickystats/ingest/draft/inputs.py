"""Drafting an `--inputs` file that accepts its sources.

One pass over every row gives the declarations, and the load's own validation then checks them.
"""

import contextlib
import re
import tempfile
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from stickystats.ingest.draft import identifiers
from stickystats.ingest.draft.input_columns import (
    ColumnDraft,
    ColumnProfile,
    declare_input_column,
)
from stickystats.ingest.formats.csv_header import HeaderHints
from stickystats.ingest.formats.files import open_file
from stickystats.ingest.formats.source import Source, find_headers
from stickystats.ingest.problems import InvalidSource, Problem
from stickystats.ingest.sql import views
from stickystats.ingest.sql.identifiers import DANGLING_REFERENCE
from stickystats.ingest.sql.source import SqlSource
from stickystats.ingest.sql.tokens import load_query
from stickystats.ingest.toml_text import format_key, quote_string
from stickystats.ingest.values import spelling
from stickystats.store.options import LoadError, LoadOptions
from stickystats.store.parallel import map_in_order

_HEADER = """\
# A draft of a query's inputs: review every line, then pass it as `--sql QUERY --inputs FILE`.
# A value outside its declaration stops a load, and any other is trusted. So narrow the bounds to
# what is plausible, and list each marker of a missing value in `null`.
# No query can read an "undecided" column. Replace its line with one of the choices below it.
# This file quotes records, so keep it at the site.
"""
_PART_NAME = re.compile(r"(part|data|chunk)([-_]?\d.*)?|\d.*|[\da-f]{8}[-\da-f]*")


@dataclass(frozen=True)
class InputsDraft:
    text: str
    warnings: list[str]


@dataclass(frozen=True)
class _TableDraft:
    sources: list[Source]
    profiles: dict[str, ColumnProfile]
    columns: dict[str, ColumnDraft]


def draft_inputs(paths: Sequence[Path], options: LoadOptions | None = None) -> InputsDraft:
    """With `options.sql_file`, declare only the tables of that query. Raises LoadError."""
    options = options or LoadOptions()
    tables = {
        name: _draft_table(sources, options)
        for name, sources in _group_sources(paths, options).items()
    }
    _add_references(tables)
    warnings = [
        f"a load will fail if its query reads the undecided {table_name}.{name}: {column.reason}"
        for table_name, table in tables.items()
        for name, column in table.columns.items()
        if column.reason
    ]
    problems = []
    for problem in _find_problems(_format_tables(tables), paths, options):
        if _remove_reference(tables, problem):
            warnings.append(f"the draft omits a `references`: {InvalidSource([problem], ())}")
        else:
            problems.append(problem)
    if problems:
        warnings.append(f"a load will fail: {InvalidSource(problems, ())}")
    return InputsDraft(_format_tables(tables), warnings)


def _group_sources(paths: Sequence[Path], options: LoadOptions) -> dict[str, list[Source]]:
    names_by_file = views.list_view_names(paths)
    if options.sql_file is not None:
        query = load_query(options.sql_file)
        files_by_table = views.group_by_view(names_by_file, query.names) | query.files_by_view
    elif paths:
        table_names = set(_choose_table_names(names_by_file, options))
        files_by_table = views.group_by_view(names_by_file, table_names)
    else:
        raise LoadError("no source: pass Parquet or CSV files, a directory, or --sql")
    return {
        name: [open_file(file, HeaderHints(), None, options) for file in files]
        for name, files in files_by_table.items()
    }


def _choose_table_names(
    names_by_file: dict[Path, list[str]], options: LoadOptions
) -> Iterator[str]:
    """A directory is one table if its files have the same columns, and are nested or numbered."""
    files_by_directory = defaultdict(list)
    for file, names in names_by_file.items():
        files_by_directory[tuple(name for name in names[:-1] if "=" not in name)].append(file)
    for directories, files in files_by_directory.items():
        stems = [names_by_file[file][-1] for file in files]
        column_sets = {
            frozenset(views.get_column_names(open_file(file, HeaderHints(), None, options)))
            for file in files
        }
        are_parts = len(files) > 1 and (len(directories) > 1 or all(map(spelling.has_digit, stems)))
        if directories and (
            all(map(_PART_NAME.fullmatch, stems)) or (are_parts and len(column_sets) == 1)
        ):
            yield directories[-1]
        else:
            yield from stems


def _draft_table(sources: list[Source], options: LoadOptions) -> _TableDraft:
    profiles = {name: ColumnProfile() for name in _list_column_names(sources)}
    repeated_names = set()
    for source in sources:
        matches = {name: find_headers(source, name) for name in profiles}
        repeated_names |= {name for name, headers in matches.items() if len(headers) > 1}
        headers = {name: found[0] for name, found in matches.items() if len(found) == 1}
        for batch in source.read_batches(list(dict.fromkeys(headers.values()))):
            tasks = [
                (profiles[name], batch.table[header].combine_chunks())
                for name, header in headers.items()
            ]
            list(map_in_order(lambda task: task[0].add_array(task[1]), tasks, options.threads))
    columns = {}
    for name, profile in profiles.items():
        if name in repeated_names:
            columns[name] = ColumnDraft("ignored", comment="Its header appears more than once.")
        else:
            columns[name] = declare_input_column(name, profile, options)
    return _TableDraft(sources, profiles, columns)


def _list_column_names(sources: list[Source]) -> Iterator[str]:
    """`Last Visit` becomes `last_visit`, but `Neut #` and `Neut %` keep their headers."""
    headers_by_name: defaultdict[str, dict[str, None]] = defaultdict(dict)
    for source in sources:
        for header in filter(spelling.fold_name, source.column_names):
            headers_by_name[spelling.fold_name(header)][header] = None
    for first, *others in headers_by_name.values():
        if spelling.have_conflicting_symbols(first, *others):
            yield from {header.lower(): header for header in (first, *others)}.values()
        else:
            yield spelling.convert_to_identifier(first)


def _add_references(tables: dict[str, _TableDraft]) -> None:
    """Let each identifier of persons reference the table that lists each person once."""
    person_columns, targets = [], []
    for table_name, table in tables.items():
        is_person_table = identifiers.is_person_table(table_name)
        for name in (name for name, column in table.columns.items() if column.type == "identifier"):
            profile = table.profiles[name]
            if identifiers.find_person_columns({name: profile.counts}):
                person_columns.append((table_name, name))
            elif not (is_person_table and identifiers.is_key_column(name, profile.counts)):
                continue
            if is_person_table or not identifiers.is_repeated(profile.counts):
                targets.append((is_person_table, profile.row_count, table_name, name))
    for table_name, name in person_columns:
        # `mrn` is not `patient_id`, but either can be the `id` of the persons' table.
        candidates = [
            (is_person_table, is_same_name, row_count, target_table, target_name)
            for is_person_table, row_count, target_table, target_name in targets
            if (is_same_name := spelling.is_same_name(name, target_name))
            or (target_table, target_name) not in person_columns
        ]
        if not candidates:
            continue
        _, is_same_name, _, target_table, target_name = max(candidates, key=lambda item: item[:3])
        if target_table != table_name:
            target = target_table if is_same_name else f"{target_table}.{target_name}"
            tables[table_name].columns[name].references = target


def _remove_reference(tables: dict[str, _TableDraft], problem: Problem) -> bool:
    """Remove the reference that `problem` violates, if any, and return whether it did.

    It stays if the persons' table lacks most values of its own key: a join would lose those rows.
    """
    name, source = problem.column_name or "", problem.source
    if source is None or not problem.kind.startswith(DANGLING_REFERENCE):
        return False
    table = next(
        table for table in tables.values() if source.name in (other.name for other in table.sources)
    )
    column = table.columns[name]
    is_majority = 2 * problem.count >= table.profiles[name].row_count
    if is_majority and identifiers.is_person_table(column.references.partition(".")[0]):
        return False
    column.comment = f"Some values do not occur in {quote_string(column.references)}."
    column.references = ""
    return True


def _find_problems(text: str, paths: Sequence[Path], options: LoadOptions) -> list[Problem]:
    with tempfile.TemporaryDirectory(prefix=".load-") as name:
        work_directory = Path(name)
        if (sql_file := options.sql_file) is None:
            (sql_file := work_directory / "empty.sql").touch()
        options = msgspec.structs.replace(options, sql_file=sql_file)
        options = write_inputs_file(text, work_directory, options)
        source = SqlSource(sql_file, paths, None, options, work_directory)
        try:
            with contextlib.closing(source):
                source.read_inputs()
        except InvalidSource as error:
            return error.problems
    return []


def write_inputs_file(text: str, work_directory: Path, options: LoadOptions) -> LoadOptions:
    """Return `options` with an `inputs_file` that has `text`."""
    inputs_file = work_directory / "inputs.toml"
    inputs_file.write_text(text, "utf-8")
    return msgspec.structs.replace(options, inputs_file=inputs_file)


def _format_tables(tables: dict[str, _TableDraft]) -> str:
    lines = [_HEADER]
    for table_name, table in tables.items():
        width = max(map(len, map(format_key, table.columns)), default=0)
        lines.append(f"[{format_key(table_name)}]")
        for name, column in table.columns.items():
            label = f"{format_key(name):{min(width, 32)}}"
            lines.append(f"{label} = {column.format_declaration()}")
            lines += [f"# {label} = {choice.format_declaration()}" for choice in column.choices]
        lines.append("")
    return "\n".join(lines)
