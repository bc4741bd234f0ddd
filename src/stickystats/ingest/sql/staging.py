"""A query's inputs: files that are checked against their declarations and copied to Parquet.

DuckDB opens only the typed copies, so it never guesses a type, a date format or an encoding.
"""

import glob
import zlib
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import duckdb
import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from stickystats.ingest.formats.source import Source, SourceBatch
from stickystats.ingest.problems import Problem, ProblemLog
from stickystats.ingest.sql.conversion import Converter, create_converter, get_data_type
from stickystats.ingest.sql.declarations import InputColumn
from stickystats.ingest.sql.inputs import Input, match_headers
from stickystats.ingest.table import accept_rare_values, verify_checksum
from stickystats.ingest.values.arrays import ColumnTypeError
from stickystats.ingest.values.columns import BYTES_PER_CACHED_VALUE, NormalizedColumn
from stickystats.ingest.values.conventions import get_declared_conventions, infer_conventions
from stickystats.ingest.values.key_formats import KeyChunk
from stickystats.ingest.values.summary_labels import find_summary_problems, list_label_columns
from stickystats.query.schema.model import Schema
from stickystats.store.disk_space import claim_space
from stickystats.store.options import LoadError, LoadOptions
from stickystats.store.parallel import map_in_order

# Columns of the copies that no view selects. The others are named by their index.
SOURCE_COLUMN = "source_index"
RECORD_COLUMN = "record_index"


@dataclass
class StagedInput:
    """The dictionaries' keys are column names."""

    input: Input
    scan: str = ""  # The table function that reads the copies.
    problems: ProblemLog = field(default_factory=ProblemLog)
    invalid_counts: Counter[str] = field(default_factory=Counter)
    rare_counts: dict[str, int] = field(default_factory=dict)
    # The codes that occur, or for a text column, the query's constants that occur.
    vocabularies: defaultdict[str, set[str]] = field(default_factory=lambda: defaultdict(set))
    key_chunks: defaultdict[str, list[KeyChunk]] = field(default_factory=lambda: defaultdict(list))
    checksums: dict[Path, int] = field(default_factory=dict)  # The CRC-32 of each copy.

    def verify_copies(self) -> None:
        """Raises OSError. DuckDB verifies no checksum of a Parquet file."""
        for path, checksum in self.checksums.items():
            verify_checksum(path.read_bytes(), checksum)

    def get_stored_name(self, column_name: str) -> str:
        names = [column.name for column in self.input.table.columns]
        return _get_stored_name(names.index(column_name))


@dataclass(frozen=True)
class _Task:
    source_index: int
    batch: SourceBatch
    headers: dict[str, str]  # By column name.
    converters: dict[str, Converter]
    label_values: dict[str, tuple[str, ...]]  # Per header that must have no label but these.


@dataclass(frozen=True)
class _Result:
    path: Path
    checksum: int
    columns: dict[str, NormalizedColumn]
    key_chunks: dict[str, KeyChunk]
    problems: list[Problem]


def stage_inputs(
    inputs: Sequence[Input], constants: Collection[str], options: LoadOptions, directory: Path
) -> list[StagedInput]:
    """Copy each of `inputs` into `directory`. A copy is usable only if it has no problems."""
    # A `--null` token that names no column can be meant for a column of any input.
    tables = dict.fromkeys(item.table for item in inputs)
    domains = tuple(column.domain for table in tables for column in table.columns if column.domain)
    return [
        _stage_input(item, Schema("", "", domains), constants, options, directory / str(index))
        for index, item in enumerate(inputs)
    ]


def _get_stored_name(column_index: int) -> str:
    return f"column_{column_index}"


def _stage_input(
    item: Input,
    all_domains: Schema,
    constants: Collection[str],
    options: LoadOptions,
    directory: Path,
) -> StagedInput:
    directory.mkdir()
    staged, columns = StagedInput(item), item.table.columns
    text_names = {column.name for column in columns if column.type == "text"}
    constant_array = pa.array(list(constants), pa.string())
    for result in map_in_order(
        lambda task: _stage_batch(item, task[1], directory / f"{task[0]}.parquet"),
        enumerate(_iterate_tasks(item, all_domains, options, staged.problems)),
        options.threads,
    ):
        staged.checksums[result.path] = result.checksum
        staged.problems.add_problems(result.problems)
        for name, column in result.columns.items():
            staged.invalid_counts[name] += column.invalid_count
            staged.vocabularies[name].update(column.vocabulary)
            if name in text_names:
                matches = column.array.filter(pc.is_in(column.array, constant_array))
                staged.vocabularies[name].update(matches.unique().to_pylist())
        for name, chunk in result.key_chunks.items():
            staged.key_chunks[name].append(chunk)
    pa.default_memory_pool().release_unused()  # DuckDB cannot reuse Arrow's freed memory.
    domains = tuple(column.domain for column in columns if column.domain)
    staged.rare_counts = accept_rare_values(Schema("", "", domains), staged.problems)
    if not staged.checksums:
        path = directory / "empty.parquet"
        staged.checksums[path] = _write_copy(item, {}, 0, np.empty(0, np.int64), path)
    patterns = [glob.escape(str(path)) for path in staged.checksums]
    literals = ", ".join(str(duckdb.ConstantExpression(pattern)) for pattern in patterns)
    staged.scan = f"system.main.read_parquet([{literals}], hive_partitioning = false)"
    return staged


def _iterate_tasks(
    item: Input, all_domains: Schema, options: LoadOptions, problems: ProblemLog
) -> Iterator[_Task]:
    columns = item.table.columns
    tokens = [f"{column.name}={token}" for column in columns for token in column.null_tokens]
    options = msgspec.structs.replace(options, null_tokens=(*options.null_tokens, *tokens))
    cache_size = options.memory_limit_bytes // 8 // BYTES_PER_CACHED_VALUE // max(1, len(columns))
    for source_index, source in enumerate(item.sources):
        headers, errors = match_headers(source, item.table)
        present = [column for column in columns if column.name in headers]
        try:
            domains = {column.domain: headers[column.name] for column in present if column.domain}
            inferred = infer_conventions(source, domains, all_domains, options)
            converters = {}
            for column in present:
                conventions = (
                    inferred[column.domain]
                    if column.domain
                    else get_declared_conventions(column.name, None, options)
                )
                converters[column.name] = create_converter(column, conventions, options, cache_size)
            label_values = _get_label_values(source, present, headers, options)
            read_names = list(dict.fromkeys([*headers.values(), *label_values]))
            for batch in source.read_batches(read_names or source.column_names[:1]):
                if batch.table.num_rows:
                    yield _Task(source_index, batch, headers, converters, label_values)
        except LoadError as error:
            errors.append(str(error))
        problems.add_problems(Problem(None, error, error) for error in errors)


def _get_label_values(
    source: Source, columns: list[InputColumn], headers: dict[str, str], options: LoadOptions
) -> dict[str, tuple[str, ...]]:
    """Declared columns are checked too, since `rare_value` or `--invalid` could absorb `Total`."""
    text_headers = {headers[column.name] for column in columns if column.type == "text"}
    values = {headers[column.name]: column.domain.values for column in columns if column.domain}
    return {
        header: values.get(header, ())
        for header in list_label_columns(source, options)
        if header not in text_headers
    }


def _stage_batch(item: Input, task: _Task, path: Path) -> _Result:
    source, table = item.sources[task.source_index], task.batch.table
    record_indexes = task.batch.record_indexes
    columns, problems = {}, []
    for header, values in task.label_values.items():
        problems += find_summary_problems(table[header].combine_chunks(), header, values)
    for name, convert_array in task.converters.items():
        try:
            columns[name] = convert_array(table[task.headers[name]].combine_chunks())
            problems += columns[name].problems
        except ColumnTypeError as error:
            problems.append(Problem(name, "has an unsupported type", str(error)))
    for problem in problems:
        problem.source = source
        problem.index = None if problem.index is None else int(record_indexes[problem.index])
    checksum = _write_copy(item, columns, task.source_index, record_indexes, path)
    key_chunks = {
        column.name: _map_key_chunk(
            columns[column.name].array, record_indexes, source, path.with_suffix(f".{index}.arrow")
        )
        for index, column in enumerate(item.table.list_identifiers())
        if column.name in columns and not column.references
    }
    pa.default_memory_pool().release_unused()
    return _Result(path, checksum, columns, key_chunks, problems)


def _write_copy(
    item: Input,
    columns: dict[str, NormalizedColumn],
    source_index: int,
    record_indexes: np.ndarray,
    path: Path,
) -> int:
    """Return the file's CRC-32."""
    row_count = len(record_indexes)
    arrays = {SOURCE_COLUMN: pa.repeat(source_index, row_count), RECORD_COLUMN: record_indexes}
    dictionary_paths = [SOURCE_COLUMN]
    for index, column in enumerate(item.table.columns):
        name, result = _get_stored_name(index), columns.get(column.name)
        arrays[name] = result.array if result else pa.nulls(row_count, get_data_type(column))
        if column.type in ("category", "code", "codes", "text"):
            dictionary_paths += [name, f"{name}.list.element"]
    pq.write_table(
        pa.table(arrays),
        stream := pa.BufferOutputStream(),
        compression="none",
        use_dictionary=dictionary_paths,
        write_statistics=False,
        store_decimal_as_integer=True,
    )
    content = stream.getvalue()
    with claim_space(path.parent, content.size):
        path.write_bytes(content)
    return zlib.crc32(content)


def _map_key_chunk(
    identifiers: pa.Array, record_indexes: np.ndarray, source: Source, path: Path
) -> KeyChunk:
    """Back the chunk by the file `path`, since a column's chunks can exceed the memory limit."""
    batch = pa.record_batch([identifiers, record_indexes], ["identifier", RECORD_COLUMN])
    with claim_space(path.parent, batch.nbytes), pa.ipc.new_file(path, batch.schema) as writer:
        writer.write_batch(batch)
    with pa.memory_map(str(path)) as file:
        batch = pa.ipc.open_file(file.read_buffer()).get_batch(0)
    return KeyChunk(batch[0], batch[1].to_numpy(), source)
