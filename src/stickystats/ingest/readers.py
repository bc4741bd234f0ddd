"""Opening a load's paths or query as sources."""

import contextlib
from collections.abc import Iterator, Sequence
from pathlib import Path

from stickystats.ingest.formats.csv_header import HeaderHints
from stickystats.ingest.formats.files import open_file
from stickystats.ingest.formats.source import (
    Source,
    check_header_conflicts,
    get_required_names,
)
from stickystats.ingest.sql.source import SqlSource
from stickystats.ingest.values.nulls import check_null_columns
from stickystats.protocol.source_file import SourceFile
from stickystats.query.schema.model import Schema
from stickystats.store.options import LoadError, LoadOptions
from stickystats.store.source_files import describe_sources
from stickystats.store.source_listing import list_data_files


@contextlib.contextmanager
def open_sources(
    paths: Sequence[Path], schema: Schema | None, options: LoadOptions, work_directory: Path
) -> Iterator[tuple[list[Source], list[SourceFile]]]:
    """Yield the sources, and their files' digests from before anything was read."""
    key = schema.key if schema else None
    if options.sql_file is not None:
        sql = SqlSource(options.sql_file, paths, schema, options, work_directory)
        with contextlib.closing(sql):
            source_files = describe_sources(sql.monitored_paths, sql.monitored_patterns)
            sql.execute_query()
            yield [sql], source_files
    elif paths:
        source_files = describe_sources(paths)
        hints = (
            HeaderHints(get_required_names(schema), True, schema=schema)
            if schema
            else HeaderHints()
        )
        sources = [open_file(path, hints, key, options) for path in list_data_files(paths)]
        check_null_columns(options, (name for it in sources for name in it.column_names), key)
        check_header_conflicts(sources, get_required_names(schema) if schema else ())
        yield sources, source_files
    else:
        raise LoadError("no source: pass Parquet or CSV files, a directory, or --sql")
