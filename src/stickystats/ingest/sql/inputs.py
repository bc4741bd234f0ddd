"""Pairing each table of a query with its files, and each declared column with its header."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from stickystats.ingest.formats.csv_header import HeaderHints
from stickystats.ingest.formats.files import open_file
from stickystats.ingest.formats.source import (
    Source,
    check_header_conflicts,
    find_headers,
    match_columns,
)
from stickystats.ingest.sql import views
from stickystats.ingest.sql.declarations import InputTable, list_schema_columns
from stickystats.ingest.toml_text import format_key
from stickystats.ingest.values.spelling import convert_to_identifier, fold_name, is_same_name
from stickystats.query.schema.model import Schema
from stickystats.store.options import LoadError, LoadOptions


@dataclass(frozen=True)
class Input:
    view: str  # The name by which the query reads it: a table's, a path or a pattern.
    table: InputTable
    sources: list[Source]


def open_declared_input(
    view: str, files: Sequence[Path], tables: Mapping[str, InputTable], options: LoadOptions
) -> Input:
    names = views.list_table_names(view, files[0])
    table = next((tables[name] for name in names if name in tables), None)
    if table is None:
        raise LoadError(
            f"the query reads {view!r}, but --inputs declares no table "
            f"{' or '.join(f'[{format_key(name)}]' for name in names[1::-1])}"
        )
    return _create_input(view, table, _open_files(files, table, options))


def open_schema_input(
    view: str, files: Sequence[Path], schema: Schema, options: LoadOptions
) -> Input:
    """Return an input with those columns of `schema` that `files` have."""
    columns = list_schema_columns(schema, options.key_pattern)
    sources = _open_files(files, InputTable(view, tuple(columns), None), options)
    present = tuple(
        column for column in columns if any(find_headers(source, column.name) for source in sources)
    )
    return _create_input(view, InputTable(view, present, None), sources)


def match_headers(source: Source, table: InputTable) -> tuple[dict[str, str], list[str]]:
    """Map each column's name to its header in `source`. Also return the errors."""
    names = [
        column.name
        for column in table.columns
        if not column.is_optional or find_headers(source, column.name)
    ]
    headers, errors = match_columns(source, names)
    errors += [
        f"{source.name}: missing columns: {name!r} (found {header!r})"
        for name, header in headers.items()
        if not is_same_name(name, header)
    ]
    if table.ignored_names is None:
        return headers, errors
    declared = {header for name in names for header in find_headers(source, name)}
    undeclared = [
        header
        for header in dict.fromkeys(source.column_names)
        if fold_name(header)
        and header not in declared
        and not any(is_same_name(header, name) for name in table.ignored_names)
    ]
    if undeclared:
        errors.append(
            f"{source.name}: undeclared columns: {', '.join(map(repr, undeclared))}; declare each "
            f"under [{format_key(table.name)}], or if the query does not need it, add a line such "
            f'as {format_key(convert_to_identifier(undeclared[0]))} = {{ type = "ignored" }}'
        )
    return headers, errors


def _open_files(files: Sequence[Path], table: InputTable, options: LoadOptions) -> list[Source]:
    names = [*(column.name for column in table.columns), *(table.ignored_names or ())]
    key_name = next((column.name for column in table.list_identifiers()), "")
    hints = HeaderHints(names, True, schema=Schema("", key_name, ()))
    return [open_file(path, hints, key_name, options) for path in files]


def _create_input(view: str, table: InputTable, sources: list[Source]) -> Input:
    check_header_conflicts(sources, [column.name for column in table.columns])
    return Input(view, table, sources)
