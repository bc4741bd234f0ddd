"""Finds and opens the files of each table in a CDM export or an Athena download."""

import re
from collections.abc import Collection, Iterator, Sequence
from contextlib import suppress
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from stickystats.ingest.formats.csv_header import HeaderHints
from stickystats.ingest.formats.files import open_file
from stickystats.ingest.formats.source import Source, find_headers, match_columns
from stickystats.store.options import LoadError, LoadOptions
from stickystats.store.source_listing import list_data_files

VOCABULARY_TABLES = ("concept", "concept_ancestor", "concept_relationship")
INVALID_REASONS = ("D", "U")  # Any other `invalid_reason` is an export's spelling of null.


def list_table_files(directory: Path, table_names: Collection[str]) -> dict[str, list[Path]]:
    """Return the files of each table that has any: TABLE.csv, TABLE.2.csv, or TABLE/ANY.csv."""
    match_name = re.compile(rf"({'|'.join(table_names)})([\W_]*(part[\W_]*)?\d.*)?").fullmatch

    def find_match(path: Path) -> re.Match[str] | None:
        parts = path.relative_to(directory).parts or (path.name,)
        matches = (match_name(part.partition(".")[0].lower()) for part in reversed(parts))
        return min(filter(None, matches), key=lambda match: bool(match[2]), default=None)

    files: dict[str, list[Path]] = {}
    for path in list_data_files([directory], lambda path: bool(find_match(path))):
        if match := find_match(path):
            if match[2]:
                raise LoadError(
                    f"{path} may be a part of table {match[1]}; name a part like "
                    f"{match[1]}.2.csv, and move any other version out of the directory"
                )
            files.setdefault(match[1], []).append(path)
    return files


def open_table_file(path: Path, field_names: Collection[str], options: LoadOptions) -> Source:
    with pa.input_stream(path, "gzip" if path.suffix.lower() == ".gz" else None) as stream:
        header = stream.read(1024).partition(b"\n")[0]
    if options.quoting is None and b"\t" in header and b'"' not in header:
        options = replace(options, quoting="none")  # Athena's files quote no field.
    return open_file(path, HeaderHints(field_names, True), None, options)


def read_fields(
    path: Path, required_names: Sequence[str], optional_names: Sequence[str], options: LoadOptions
) -> Iterator[dict[str, pa.ChunkedArray]]:
    """Yield batches of columns by name. An optional one that the file lacks is null."""
    source = open_table_file(path, [*required_names, *optional_names], options)
    present_names = [name for name in optional_names if find_headers(source, name)]
    headers, errors = match_columns(source, [*required_names, *present_names])
    if errors:
        raise LoadError("\n".join(errors))
    for batch in source.read_batches(list(headers.values())):
        nulls = pa.chunked_array([pa.nulls(batch.table.num_rows, pa.string())])
        columns = {name: batch.table[header] for name, header in headers.items()}
        yield dict.fromkeys(optional_names, nulls) | columns


def parse_texts(values: pa.ChunkedArray) -> pa.ChunkedArray:
    return pc.utf8_trim_whitespace(values.cast(pa.string()).fill_null(""))


def parse_ids(values: pa.ChunkedArray, path: Path, column_name: str) -> pa.ChunkedArray:
    """pandas writes 4000000.0, and R writes 4e+06. Excel's 4.59E+07 has lost digits."""
    with suppress(pa.ArrowInvalid):
        return values.cast(pa.int32())
    try:
        texts = parse_texts(values)
        is_rounded = pc.any(pc.match_substring(texts, "E")).as_py()
        return (texts if is_rounded else texts.cast(pa.float64())).cast(pa.int32())
    except pa.ArrowInvalid as error:
        raise LoadError(
            f"{path}, column {column_name!r}: export the ids as 32-bit integers ({error})"
        ) from None
