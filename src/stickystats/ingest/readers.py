"""Opening a load's paths or query as sources."""

import contextlib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import chain
from pathlib import Path

from stickystats.ingest.formats.copies import check_identical_files
from stickystats.ingest.formats.csv_header import HeaderHints
from stickystats.ingest.formats.files import open_file
from stickystats.ingest.formats.source import (
    Source,
    check_header_conflicts,
    get_required_names,
)
from stickystats.ingest.omop.sources import PERSON_TABLE, open_export
from stickystats.ingest.sql.source import SqlSource
from stickystats.ingest.values.nulls import check_null_columns
from stickystats.protocol.source_file import SourceFile
from stickystats.query.errors import quote_input, suggest_name
from stickystats.query.schema.event_tables import EventTable
from stickystats.query.schema.model import Schema
from stickystats.store.options import LoadError, LoadOptions
from stickystats.store.source_files import describe_sources
from stickystats.store.source_listing import list_data_files


@dataclass(frozen=True)
class Inputs:
    sources: list[Source]  # Of the patients' table.
    event_sources: dict[str, list[Source]]  # By declared name, without the missing tables.
    source_files: list[SourceFile]  # With their digests from before anything was read.


@contextlib.contextmanager
def open_inputs(
    paths: Sequence[Path], schema: Schema, options: LoadOptions, work_directory: Path
) -> Iterator[Inputs]:
    for argument in options.event_ids:
        name = get_event_table(schema, argument.partition("=")[0], "--event-id").name
        if name.lower() in map(str.lower, options.missing_tables):
            raise LoadError(f"both --event-id and --missing-table name the table {name!r}")
    if directory := options.omop_directory:
        if paths or options.event_paths or options.sql_file:
            raise LoadError("--omop reads every table, so omit PATH, --events and --sql")
        if not directory.is_dir():
            raise LoadError(f"--omop {directory} is not a directory")
        missing_tables = {
            get_event_table(schema, name, "--missing-table").name for name in options.missing_tables
        }
        files = describe_sources([directory])
        event_sources = open_export(directory, schema, missing_tables, options)
        yield Inputs(event_sources.pop(PERSON_TABLE), event_sources, files)
        return
    paths_by_table = _group_event_paths(schema, options)
    event_files = describe_sources(dict.fromkeys(path for _, path in options.event_paths))
    event_sources = {
        table.name: open_files(table_paths, schema.select_table(table), options)
        for table, table_paths in paths_by_table.items()
    }
    for name, table_sources in event_sources.items():
        check_identical_files(name, table_sources)
    headers = [name for it in chain(*event_sources.values()) for name in it.column_names]
    with open_sources(paths, schema, options, work_directory, headers) as (sources, files):
        yield Inputs(sources, event_sources, files + [it for it in event_files if it not in files])


@contextlib.contextmanager
def open_sources(
    paths: Sequence[Path],
    schema: Schema | None,
    options: LoadOptions,
    work_directory: Path,
    event_headers: Sequence[str] = (),
) -> Iterator[tuple[list[Source], list[SourceFile]]]:
    """Yield the sources, and their files' digests from before anything was read."""
    key = schema.key if schema else None
    if options.sql_file is not None:
        sql = SqlSource(options.sql_file, paths, schema, options, work_directory)
        with contextlib.closing(sql):
            source_files = describe_sources(sql.monitored_paths, sql.monitored_patterns)
            sql.execute_query(event_headers)
            yield [sql], source_files
    elif paths:
        source_files = describe_sources(paths)
        sources = open_files(paths, schema, options)
        check_null_columns(options, chain(event_headers, *(it.column_names for it in sources)), key)
        yield sources, source_files
    else:
        raise LoadError("no source: pass Parquet or CSV files, a directory, or --sql")


def open_files(paths: Sequence[Path], schema: Schema | None, options: LoadOptions) -> list[Source]:
    """Open the files and directories of one table."""
    names = get_required_names(schema) if schema else []
    hints, key = HeaderHints(names, bool(schema), schema), schema.key if schema else None
    sources = [open_file(path, hints, key, options) for path in list_data_files(paths)]
    check_header_conflicts(sources, names)
    return sources


def _group_event_paths(schema: Schema, options: LoadOptions) -> dict[EventTable, list[Path]]:
    """Raise LoadError unless each table of `schema` either has paths or is declared missing."""
    paths: dict[EventTable, list[Path]] = {table: [] for table in schema.tables}
    for name, path in options.event_paths:
        paths[get_event_table(schema, name, "--events")].append(path)
    for table in {get_event_table(schema, it, "--missing-table") for it in options.missing_tables}:
        if paths.pop(table):
            raise LoadError(f"both --events and --missing-table name the table {table.name!r}")
    if names := [table.name for table in paths if not paths[table]]:
        raise LoadError(
            f"event tables without a source: {', '.join(names)}; pass --events {names[0]}=PATH, "
            f"or if the export lacks the table, --missing-table {names[0]}"
        )
    return paths


def get_event_table(schema: Schema, name: str, flag: str) -> EventTable:
    """Raise LoadError, which names `flag`, if `schema` has no such table."""
    if table := schema.find_table(name):
        return table
    names = [table.name for table in schema.tables]
    advice = suggest_name(name, names) if names else "this version of the schema declares none"
    raise LoadError(f"{flag}: unknown event table {quote_input(name)}; {advice}")
