"""Reads the fields of a vocabulary's files."""

from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from stickystats.ingest.formats.copies import check_copies
from stickystats.ingest.formats.csv_header import HeaderHints
from stickystats.ingest.formats.csv_source import CsvSource
from stickystats.ingest.formats.files import open_file
from stickystats.ingest.formats.source import Source, find_headers, require_headers
from stickystats.ingest.values.arrays import ColumnTypeError
from stickystats.ingest.values.ids import IdParser
from stickystats.ingest.values.parsing import Conventions
from stickystats.store.options import LoadError, LoadOptions

VOCABULARY_TABLES = ("concept", "concept_ancestor", "concept_relationship")
INVALID_REASONS = ("D", "U")  # Any other `invalid_reason` is an export's spelling of null.


def read_fields(
    table_name: str,
    paths: Sequence[Path],
    id_names: Sequence[str],
    text_names: Sequence[str],
    optional_text_names: Sequence[str],
    options: LoadOptions,
) -> Iterator[pa.Table]:
    """Yield batches of int32 ids and trimmed texts. A null or absent text is empty."""
    field_names = [*id_names, *text_names, *optional_text_names]
    sources = [_open_table_file(path, field_names, options) for path in paths]
    check_copies(table_name, sources)
    for source in sources:
        yield from _read_source(source, id_names, text_names, optional_text_names)


def _read_source(
    source: Source,
    id_names: Sequence[str],
    text_names: Sequence[str],
    optional_text_names: Sequence[str],
) -> Iterator[pa.Table]:
    present_names = [name for name in optional_text_names if find_headers(source, name)]
    headers = require_headers(source, [*id_names, *text_names, *present_names])
    for batch in source.read_batches(list(headers.values())):
        columns = dict.fromkeys(optional_text_names, pa.repeat("", batch.table.num_rows))
        for name, header in headers.items():
            array = batch.table[header].combine_chunks()
            if name in id_names:
                columns[name] = _parse_ids(array, source, name, batch.record_indexes)
            else:
                columns[name] = pc.utf8_trim_whitespace(array.cast(pa.string()).fill_null(""))
        yield pa.table(columns)


def _open_table_file(path: Path, field_names: Sequence[str], options: LoadOptions) -> Source:
    """Athena separates fields by tabs and quotes none, although its names contain quotes."""
    hints = HeaderHints(field_names, True)
    source = open_file(path, hints, None, options)
    if isinstance(source, CsvSource) and source.is_unquoted_tsv():
        return open_file(path, hints, None, replace(options, quoting="none"))
    return source


def _parse_ids(array: pa.Array, source: Source, name: str, record_indexes: np.ndarray) -> pa.Array:
    try:
        ids, problem = IdParser(name, Conventions()).parse_array(array)
    except ColumnTypeError as error:
        raise LoadError(f"{source.name}, column {name!r}: {error}") from None
    narrow_ids = ids.astype(np.int32)
    if problem is None and np.array_equal(ids, narrow_ids):
        return pa.array(narrow_ids)
    row = (problem.index or 0) if problem else int(np.argmax(ids != narrow_ids))
    (location,) = source.locate_records([int(record_indexes[row])]).values()
    cause = problem.kind if problem else "is null or out of range"
    raise LoadError(
        f"{location}, column {name!r}: {array[row].as_py()!r} {cause}; export the ids as 32-bit "
        "integers, with every digit"
    )
