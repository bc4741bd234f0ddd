"""The normalised table: validated rows in temporary files, independent of any store format.

Each batch of a source becomes one run, an uncompressed Arrow file that is memory-mapped when
read. A run's rows are grouped by key partition, so that the key check and the fingerprint can
work on one partition at a time.
"""

import zlib
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import numpy.typing as npt
import pyarrow as pa

from stickystats.ingest.formats.source import Source, SourceBatch, get_required_names, match_columns
from stickystats.ingest.problems import (
    MAX_COUNTED_VALUES,
    Problem,
    ProblemLog,
    locate_problems,
    quote_value,
)
from stickystats.ingest.values import codes, keys
from stickystats.ingest.values.arrays import ColumnTypeError, compute_polynomial_hashes
from stickystats.ingest.values.codes import CodesNormalizer
from stickystats.ingest.values.columns import (
    BYTES_PER_CACHED_VALUE,
    NormalizedColumn,
    ScalarNormalizer,
)
from stickystats.ingest.values.conventions import infer_conventions
from stickystats.ingest.values.key_formats import KeyChunk, find_format_problems
from stickystats.ingest.values.parsing import OUT_OF_RANGE, UNDECLARED_VALUE
from stickystats.ingest.values.summary_labels import find_summary_problems, list_label_columns
from stickystats.query.schema.model import Schema
from stickystats.store.disk_space import claim_space
from stickystats.store.options import LoadError, LoadOptions, Progress, ProgressCallback
from stickystats.store.parallel import map_in_order

MAX_ROWS = 1_000_000_000
MIN_PUBLIC_COUNT = 10  # A value in fewer rows is rare.
# A schema's column names cannot contain "#".
KEY_COLUMN = "#key"
RECORD_COLUMN = "#record"  # The row's record index in its source.

# Part of the fingerprint's definition: never change these.
PARTITION_COUNT = 128
_PARTITION_MULTIPLIER = np.uint32(0x9E3779B1)


@dataclass
class Run:
    source: Source
    batch: pa.RecordBatch  # KEY_COLUMN, RECORD_COLUMN, ordinals, lists of run-local code ids.
    partition_offsets: list[int]
    code_ids: dict[str, npt.NDArray[np.uint32]]  # Run-local id -> id in the table's vocabulary.
    mapping: pa.Buffer  # Of the temporary file that backs `batch`.
    checksum: int  # The CRC-32 of what was written to that file.

    def verify_mapping(self) -> None:
        verify_checksum(self.mapping, self.checksum)

    def get_ordinals(self, column_name: str) -> npt.NDArray[np.unsignedinteger]:
        ordinals: npt.NDArray[np.unsignedinteger] = self.batch[column_name].to_numpy()
        return ordinals

    def get_code_counts(self, column_name: str) -> npt.NDArray[np.int32]:
        offsets: npt.NDArray[np.int32] = self.batch[column_name].offsets.to_numpy()
        return np.diff(offsets)

    def get_local_ids(self, column_name: str) -> npt.NDArray[np.integer]:
        local_ids: npt.NDArray[np.integer] = self.batch[column_name].flatten().to_numpy()
        return local_ids


@dataclass(frozen=True)
class NormalizedTable:
    schema: Schema
    runs: list[Run]
    row_count: int
    vocabularies: dict[str, list[str]]  # Per codes column, sorted: the codes that occur.
    null_counts: dict[str, int]
    invalid_counts: dict[str, int]
    rare_counts: dict[str, int]
    problems: ProblemLog  # If there is any, the rows must not be stored.


@dataclass(frozen=True)
class _Task:
    source: Source
    batch: SourceBatch
    source_names: dict[str, str]
    label_names: list[str]
    normalizers: dict[str, ScalarNormalizer | CodesNormalizer]
    limits_row_codes: bool


@dataclass(frozen=True)
class _Result:
    run: Run | None  # None if no row has a key.
    columns: dict[str, NormalizedColumn]
    problems: list[Problem]


def verify_checksum(content: bytes | pa.Buffer, checksum: int) -> None:
    if zlib.crc32(content) != checksum:
        raise OSError("a temporary file differs from what was written; check the disk")


def get_partitions(key_array: pa.Array) -> npt.NDArray[np.uint8]:
    """Return the top 7 bits of Σ byte[i] * multiplier ** (i + 1) mod 2 ** 32, per non-empty key."""
    return (compute_polynomial_hashes(key_array, _PARTITION_MULTIPLIER) >> 25).astype(np.uint8)


def declare_key(schema: Schema, options: LoadOptions) -> keys.KeyDeclaration:
    default_pattern = keys.ANY_KEY_PATTERN if options.is_rebinding else None
    return keys.KeyDeclaration(schema.key, options.key_pattern or default_pattern)


def build_table(
    schema: Schema,
    sources: Sequence[Source],
    work_directory: Path,
    options: LoadOptions,
    on_progress: ProgressCallback,
) -> NormalizedTable:
    """Validate and normalise every row. Key uniqueness is checked with the fingerprint."""
    key = declare_key(schema, options)
    row_counts = [source.row_count for source in sources]
    total = None if None in row_counts else sum(filter(None, row_counts))
    null_counts = Counter({column.name: 0 for column in schema.columns})
    invalid_counts: Counter[str] = Counter()
    # Ids in order of first appearance, until every code is known and they can be sorted.
    provisional_ids: dict[str, dict[str, int]] = {
        column.name: {} for column in schema.columns if column.type == "codes"
    }
    runs: list[Run] = []
    problems = ProblemLog()
    row_count = 0
    on_progress(Progress("read", 0, total))
    for result in map_in_order(
        lambda item: _normalize_batch(item[1], schema, key, work_directory / f"{item[0]}.arrow"),
        enumerate(_iterate_tasks(schema, sources, options, problems)),
        options.threads,
    ):
        problems.add_problems(result.problems)
        if result.run is None:
            continue
        for name, column in result.columns.items():
            null_counts[name] += column.null_count
            invalid_counts[name] += column.invalid_count
            if (ids := provisional_ids.get(name)) is not None:
                result.run.code_ids[name] = np.array(
                    [ids.setdefault(code, len(ids)) for code in column.vocabulary], np.uint32
                )
        runs.append(result.run)
        row_count += result.run.batch.num_rows
        if row_count > MAX_ROWS:
            raise LoadError(f"the sources have more than {MAX_ROWS} rows")
        on_progress(Progress("read", row_count, total))
    if total is None:
        on_progress(Progress("read", row_count, row_count))
    vocabularies = {name: _sort_codes(name, ids, runs) for name, ids in provisional_ids.items()}
    key_chunks = [
        KeyChunk(run.batch[KEY_COLUMN], run.batch[RECORD_COLUMN].to_numpy(), run.source)
        for run in runs
    ]
    problems.add_problems(find_format_problems(key_chunks, key, options.threads))
    rare_counts = accept_rare_values(schema, problems)
    table = NormalizedTable(
        schema,
        runs,
        row_count,
        vocabularies,
        dict(null_counts),
        dict(+invalid_counts),
        rare_counts,
        problems,
    )
    if options.limits_row_codes:
        problems.add_problems(_find_unique_code_problems(table))
    return table


def _sort_codes(column_name: str, provisional_ids: dict[str, int], runs: list[Run]) -> list[str]:
    """Return the vocabulary, and replace the provisional ids of `runs` with indexes into it."""
    vocabulary = sorted(provisional_ids)
    ranks = np.argsort([provisional_ids[code] for code in vocabulary]).astype(np.uint32)
    for run in runs:
        if column_name in run.code_ids:
            run.code_ids[column_name] = ranks.take(run.code_ids[column_name])
    return vocabulary


def accept_rare_values(schema: Schema, problems: ProblemLog) -> dict[str, int]:
    """Apply `rare_outliers` and `rare_value`. Return the count of rare values per category."""
    _accept_rare_outliers(schema, problems)
    return _accept_rare_categories(schema, problems)


def may_be_rare(schema: Schema, problem: Problem) -> bool:
    """Return whether `accept_rare_values` decides on `problem`, by its final count."""
    if not (problem.column_name and schema.has_column(problem.column_name)):
        return False
    column = schema.get_column(problem.column_name)
    if column.rare_outliers:
        return problem.kind.startswith(OUT_OF_RANGE)
    return column.rare_value is not None and problem.kind == UNDECLARED_VALUE


def list_frequent_values(problem: Problem) -> list[str] | None:
    """Return the values of `problem` that no `rare_value` covers, or None if that is all."""
    if problem.kind != UNDECLARED_VALUE or len(problem.value_counts) >= MAX_COUNTED_VALUES:
        return None
    return [value for value, count in problem.value_counts.items() if count >= MIN_PUBLIC_COUNT]


def _accept_rare_outliers(schema: Schema, problems: ProblemLog) -> None:
    """Remove the values that `rare_outliers` covers from `problems`. They are already null."""
    limit = 2 * MIN_PUBLIC_COUNT  # A drafted range leaves out fewer than half of this at each end.
    for (name, kind), problem in list(problems.items()):
        if name and kind.startswith(OUT_OF_RANGE) and schema.get_column(name).rare_outliers:
            if problem.count < limit:
                del problems[name, kind]
            else:
                problem.description += f" (rare_outliers applies only to fewer than {limit} rows)"


def _accept_rare_categories(schema: Schema, problems: ProblemLog) -> dict[str, int]:
    """Remove the undeclared values that a `rare_value` covers from `problems`, and count them."""
    rare_counts = {}
    for column in schema.columns:
        if not (column.rare_value and (problem := problems.get((column.name, UNDECLARED_VALUE)))):
            continue
        ((value, _),) = problem.value_counts.most_common(1)
        if list_frequent_values(problem) == []:
            rare_counts[column.name] = problems.pop((column.name, UNDECLARED_VALUE)).count
        else:
            problem.source = None  # The first occurrence may be of a rare value.
            problem.description = (
                f"{quote_value(value)} {UNDECLARED_VALUE}, and rare_value stands only for fewer "
                f"than {MAX_COUNTED_VALUES:,} values in fewer than {MIN_PUBLIC_COUNT} rows each; "
                "declare it, recode it, or if it marks a missing value, pass --null"
            )
    return rare_counts


def _find_unique_code_problems(table: NormalizedTable) -> Iterator[Problem]:
    """Report the rows with too many codes, summed over all columns, that no other row has."""
    max_row_codes = table.schema.max_row_codes
    limit = max_row_codes // codes.UNIQUE_CODE_DIVISOR
    table_weights = {name: _compute_single_run_weights(table, name) for name in table.vocabularies}
    for run in table.runs:
        weights = {name: table_weights[name].take(ids) for name, ids in run.code_ids.items()}
        upper_bound = sum(
            min(int(array.sum()), int(array.max(initial=0)) * int(run.get_code_counts(name).max()))
            for name, array in weights.items()
        )
        if upper_bound <= limit:
            continue
        counts = {name: _count_unique_codes(run, name, array) for name, array in weights.items()}
        totals = np.sum(list(counts.values()), axis=0)
        if row_count := int(np.count_nonzero(totals > limit)):
            row_index = int(totals.argmax())
            count, name = max((int(array[row_index]), name) for name, array in counts.items())
            yield Problem(
                name,
                codes.TOO_MANY_UNIQUE_CODES,
                codes.describe_unique_codes(int(totals[row_index]), count, max_row_codes),
                row_count,
                index=run.batch[RECORD_COLUMN][row_index].as_py(),
                source=run.source,
            )


def _compute_single_run_weights(table: NormalizedTable, name: str) -> npt.NDArray[np.uint8]:
    """Return the weight of each code of the column `name`, or 0 if it occurs in several runs."""
    run_counts = np.zeros(len(table.vocabularies[name]), np.uint32)
    for run in table.runs:
        if name in run.code_ids:
            run_counts[run.code_ids[name]] += 1
    weights = np.array(codes.compute_weights(table.vocabularies[name]), np.uint8)
    weights[run_counts > 1] = 0
    return weights


def _count_unique_codes(
    run: Run, name: str, weights: npt.NDArray[np.uint8]
) -> npt.NDArray[np.int64]:
    """Return, per row, the sum of the `weights` of the codes that no other row of `run` has."""
    local_ids = run.get_local_ids(name)
    weights = weights * (np.bincount(local_ids, minlength=len(weights)) == 1)
    totals = np.append(0, np.cumsum(weights.take(local_ids), dtype=np.int64))
    return np.diff(totals.take(np.cumsum(run.get_code_counts(name))), prepend=0)


def _iterate_tasks(
    schema: Schema,
    sources: Sequence[Source],
    options: LoadOptions,
    problems: ProblemLog,
) -> Iterator[_Task]:
    cache_size = options.memory_limit_bytes // 8 // BYTES_PER_CACHED_VALUE // len(schema.columns)
    for source in sources:
        names, errors = match_columns(source, get_required_names(schema))
        normalizers: dict[str, ScalarNormalizer | CodesNormalizer] = {}
        try:
            headers = {it: names[it.name] for it in schema.columns if it.name in names}
            for column, conventions in infer_conventions(source, headers, schema, options).items():
                normalizers[column.name] = (
                    CodesNormalizer(column, conventions, options, cache_size)
                    if column.type == "codes"
                    else ScalarNormalizer(
                        column, conventions, options.invalid == "null", cache_size
                    )
                )
            # A query checks its inputs for summary rows instead of its result.
            is_direct = options.sql_file is None and schema.key in names
            label_names = list_label_columns(source, options) if is_direct else []
            read_names = list(dict.fromkeys([*names.values(), *label_names]))
            for batch in source.read_batches(read_names) if names else ():
                if batch.table.num_rows:
                    yield _Task(
                        source, batch, names, label_names, normalizers, options.limits_row_codes
                    )
        except LoadError as error:
            errors.append(str(error))
        problems.add_problems(Problem(None, error, error) for error in errors)


def _normalize_batch(task: _Task, schema: Schema, key: keys.KeyDeclaration, path: Path) -> _Result:
    columns = {}
    problems: list[Problem] = []
    key_array = pa.nulls(task.batch.table.num_rows, pa.string())
    for name, source_name in task.source_names.items():
        array = task.batch.table[source_name].combine_chunks()
        try:
            if name == schema.key:
                key_array, key_problems = keys.normalize_keys(array, key)
                problems += key_problems
            if name in task.normalizers:
                columns[name] = task.normalizers[name].normalize_array(array)
                problems += columns[name].problems
        except ColumnTypeError as error:
            problems.append(Problem(name, "has an unsupported type", str(error)))
    declared_values = {task.source_names.get(it.name): it.values for it in schema.columns}
    for name in task.label_names:
        array = task.batch.table[name].combine_chunks()
        problems += find_summary_problems(array, name, declared_values.get(name, ()), key_array)
    if task.limits_row_codes:
        problems += codes.find_oversized_rows(columns, schema.max_row_codes)
    locate_problems(problems, task.source, task.batch)
    if key_array.null_count == len(key_array):
        return _Result(None, columns, problems)
    batch = pa.record_batch(
        {KEY_COLUMN: key_array, RECORD_COLUMN: task.batch.record_indexes}
        | {name: column.array for name, column in columns.items()}
    )
    if key_array.null_count:
        batch = batch.filter(key_array.is_valid())
    return _Result(_write_run(task.source, batch, path), columns, problems)


def _write_run(source: Source, batch: pa.RecordBatch, path: Path) -> Run:
    partitions = get_partitions(batch[KEY_COLUMN])
    batch = batch.take(np.argsort(partitions, kind="stable"))
    with pa.ipc.new_file(stream := pa.BufferOutputStream(), batch.schema) as writer:
        writer.write_batch(batch)
    content = stream.getvalue()
    with claim_space(path.parent, content.size):
        path.write_bytes(content)
    with pa.memory_map(str(path)) as file:
        mapping = file.read_buffer()
    batch = pa.ipc.open_file(mapping).get_batch(0)
    offsets = [0, *np.cumsum(np.bincount(partitions, minlength=PARTITION_COUNT)).tolist()]
    return Run(source, batch, offsets, {}, mapping, zlib.crc32(content))
