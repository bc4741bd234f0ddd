"""The one reader of a source file, for a direct load and for a query."""

from pathlib import Path

from stickystats.ingest.formats.csv_header import HeaderHints
from stickystats.ingest.formats.csv_source import CsvSource
from stickystats.ingest.formats.parquet_source import ParquetSource
from stickystats.ingest.formats.source import Source
from stickystats.store.options import LoadError, LoadOptions
from stickystats.store.source_listing import is_parquet_file

_OTHER_FORMAT_SUFFIXES = (".xlsx", ".xls", ".ods", ".zip", ".json", ".jsonl", ".ndjson", ".duckdb")


def open_file(path: Path, hints: HeaderHints, key_name: str | None, options: LoadOptions) -> Source:
    if is_parquet_file(path):
        return ParquetSource(path, key_name, options)
    if path.suffix.lower() in _OTHER_FORMAT_SUFFIXES:
        raise LoadError(f"{path} is not a Parquet or CSV file; save it as CSV in UTF-8")
    return CsvSource(path, hints, options)
