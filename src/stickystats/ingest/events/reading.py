"""The first pass over an event table: validate its sources, and partition the events."""

import threading
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from stickystats.ingest.events.ends import (
    DURATION_COLUMN,
    fill_ends,
    find_missing_durations,
    find_reversed_dates,
    mark_null_ends,
)
from stickystats.ingest.events.event_ids import EVENT_ID_FIELD, combine_fields, hash_field
from stickystats.ingest.events.partitions import (
    POSITION_FIELD,
    PartitionFiles,
    Partitioning,
    partition_batch,
)
from stickystats.ingest.events.patients import NO_POSITION, PatientIndex
from stickystats.ingest.events.repeats import SOURCE_FIELD, RepeatCheck
from stickystats.ingest.events.visits import ID_FIELD, UNCODED_FIELD
from stickystats.ingest.formats.source import Source, SourceBatch, get_required_names, match_columns
from stickystats.ingest.problems import Problem, ProblemLog, locate_problems, quote_value
from stickystats.ingest.table import accept_rare_values, list_frequent_values, may_be_rare
from stickystats.ingest.values.arrays import ColumnTypeError, convert_to_text
from stickystats.ingest.values.codes import CodeDictionary, CodeNormalizer
from stickystats.ingest.values.columns import (
    BYTES_PER_CACHED_VALUE,
    ScalarNormalizer,
    split_time_array,
)
from stickystats.ingest.values.conventions import infer_conventions
from stickystats.ingest.values.parsing import Conventions
from stickystats.ingest.values.spelling import fold_name
from stickystats.query.schema.event_tables import EventTable
from stickystats.query.schema.model import Column, Schema
from stickystats.query.schema.units import format_units
from stickystats.store.build.memory import get_buffer_bytes
from stickystats.store.build.output import Array
from stickystats.store.encoding import get_ordinal_dtype
from stickystats.store.options import LoadError, LoadOptions
from stickystats.store.parallel import interleave_iterators, map_in_order

MEMORY_BYTES_PER_READER = 512 << 20
THREADS_PER_PARQUET_READER = 4

FrequentValues = Mapping[str, list[str] | None]  # By column. None stands for all that may be rare.
_Normalizer = ScalarNormalizer | CodeNormalizer


@dataclass(frozen=True)
class _Task:
    source: Source
    read_batch: Callable[[], SourceBatch]
    headers: dict[str, str]
    normalizers: dict[str, _Normalizer]
    event_id_headers: list[str]


@dataclass
class _Result:
    row_count: int
    problems: list[Problem] = field(default_factory=list)
    invalid_counts: dict[str, int] = field(default_factory=dict)
    code_counts: dict[str, Array] = field(default_factory=dict)
    batch: pa.Array | None = None  # None if a column is missing or unreadable.
    dropped_batch: pa.Array | None = None


class TableReader:
    """Writes the valid events of one table to `files`, with code ids of `dictionaries`."""

    def __init__(
        self,
        schema: Schema,
        table: EventTable,
        sources: Sequence[Source],
        partitioning: Partitioning,
        directory: Path,
        options: LoadOptions,
        frequent_values: FrequentValues | None = None,
    ) -> None:
        """`frequent_values` is an earlier pass's result. Those values are invalid."""
        self.table = table
        self.visit_columns = sources[0].visit_columns if sources else None
        columns = tuple(it for it in table.columns if it.name not in (self.visit_columns or ()))
        self.dictionaries = {it.name: CodeDictionary() for it in columns if it.type == "code"}
        self._id_fields = [] if self.visit_columns is None else [ID_FIELD]
        if self._id_fields and UNCODED_FIELD in sources[0].column_names:
            self._id_fields.append(UNCODED_FIELD)
        fields = [
            (it.name, np.uint32 if it.type == "code" else get_ordinal_dtype(it)) for it in columns
        ]
        id_fields = [(name, np.int64) for name in self._id_fields]
        declared_names = options.list_event_id_fields(table.name)
        self._event_id_names = (
            [] if options.is_rebinding else declared_names or _list_primary_key(sources)
        )
        self._source_indexes = {source: index for index, source in enumerate(sources)}
        check_fields = [(SOURCE_FIELD, "u4")] if len(sources) > 1 else []
        check_fields += [(EVENT_ID_FIELD, "u8")] if self._event_id_names else []
        dtype = np.dtype([(POSITION_FIELD, np.uint16), *fields, *id_fields, *check_fields])
        self.files = PartitionFiles(directory, dtype, partitioning.partition_count)
        # A dropped event's visit keeps its rank, and a dropped visit gives its code to its events.
        self.dropped_files = PartitionFiles(
            directory / "dropped", dtype, partitioning.partition_count
        )
        self.row_count = 0  # Including invalid events.
        self.problems = ProblemLog()  # Those that stop the load in any case.
        self.invalid_events = ProblemLog()
        self.invalid_counts: Counter[str] = Counter()
        self.rare_counts: Counter[str] = Counter()
        # Per code column, the number of valid events with each id.
        self.code_counts: dict[str, Array] = {it: np.zeros(1, np.int64) for it in self.dictionaries}
        self._source_errors: list[str] = []  # Reader threads append to it.
        self._lock = threading.Lock()
        self._frequent_values = frequent_values or {}
        start_names = {fold_name(source.get_field_name("start")) for source in sources}
        self._repeat_check = RepeatCheck(
            table.name,
            sources,
            self.files,
            self._event_id_names,
            is_id_declared=bool(declared_names),
            has_start_in_id=not start_names.isdisjoint(map(fold_name, declared_names)),
        )
        self._end_columns = sources[0].end_columns if sources else ()
        self._stores_durations = any(it.name == DURATION_COLUMN for it in columns)
        columns = tuple({it.name: it for it in (*columns, *self._end_columns)}.values())
        self._schema = schema
        self._table_schema = schema.select_table(replace(table, columns=columns))
        self._columns = columns
        self._sources = sources
        self._partitioning = partitioning
        self._options = options

    def read_sources(self, patients: PatientIndex) -> Iterator[int]:
        """Yield the row count of each batch."""
        options = self._options
        pending: list[pa.Array] = []
        pending_bytes = 0
        tasks = self._iterate_tasks(self._sources)
        for result in map_in_order(
            lambda task: self._convert_batch(task, patients), tasks, options.threads
        ):
            self._add_counts(result)
            if result.batch is not None:
                pending.append(result.batch)
                pending_bytes += result.batch.nbytes
            if result.dropped_batch is not None:
                self.dropped_files.append_batches([result.dropped_batch], options.threads)
            if pending_bytes >= get_buffer_bytes(options):
                self._write_batches(pending)
                pending_bytes = 0
            yield result.row_count
        self._write_batches(pending)
        if not options.is_rebinding and (error := self._describe_repeated_events(patients)):
            self._source_errors.append(error)
        self.problems.add_problems(Problem(None, it, it) for it in sorted(self._source_errors))
        self.rare_counts.update(accept_rare_values(self._table_schema, self.problems))

    def get_column(self, name: str) -> Column:
        """Return the declaration under which the sources' column `name` is read."""
        return self._table_schema.get_column(name)

    def find_frequent_values(self) -> FrequentValues:
        """Return the values that the pass kept as possibly rare, but found too often."""
        return {
            name: list_frequent_values(problem)
            for (name, _), problem in self.problems.items()
            if name and may_be_rare(self._table_schema, problem)
        }

    def _describe_repeated_events(self, patients: PatientIndex) -> str | None:
        def describe_event(index: int, record: Array) -> str:
            position = index * self._partitioning.partition_rows + int(record[POSITION_FIELD])
            day = format_units(int(record["start"]) + self.get_column("start").minimum, "date", 0)
            return f"the patient {quote_value(patients.get_key(position))} on {day}"

        return self._repeat_check.describe_repeat(describe_event, self._options)

    def _write_batches(self, batches: list[pa.Array]) -> None:
        """Also empty `batches`."""
        self.files.append_batches(batches, self._options.threads)
        batches.clear()
        pa.default_memory_pool().release_unused()  # Arrow keeps what each thread has freed.

    def _add_counts(self, result: _Result) -> None:
        self.row_count += result.row_count
        self.invalid_counts += Counter(result.invalid_counts)
        for problem in result.problems:
            if problem.invalid_rows is not None and not problem.count:
                continue  # All of its values are rare.
            log = self.problems if problem.invalid_rows is None else self.invalid_events
            log.add_problems([problem])
        for name, counts in result.code_counts.items():
            shorter, longer = sorted((counts, self.code_counts[name]), key=len)
            longer[: len(shorter)] += shorter
            self.code_counts[name] = longer

    def _iterate_tasks(self, sources: Sequence[Source]) -> Iterator[_Task]:
        options = self._options
        max_reader_count = options.memory_limit_bytes // MEMORY_BYTES_PER_READER
        # One reader of Parquet, whose row count is known, keeps several threads busy.
        has_streams = any(source.row_count is None for source in sources)
        thread_count = options.threads // (1 if has_streams else THREADS_PER_PARQUET_READER)
        reader_count = max(1, min(len(sources), thread_count, max_reader_count))
        for source in sources:
            source.reader_count = reader_count
        get_normalizer = cache(self._create_normalizer)  # Files share the parsed values.
        iterators = (self._read_source(source, get_normalizer) for source in sources)
        return interleave_iterators(iterators, reader_count)

    def _read_source(
        self, source: Source, get_normalizer: Callable[[Column, Conventions], _Normalizer]
    ) -> Iterator[_Task]:
        headers, errors = match_columns(source, get_required_names(self._table_schema))
        try:
            columns = {it: headers[it.name] for it in self._columns if it.name in headers}
            conventions = infer_conventions(source, columns, self._schema, self._options)
            with self._lock:  # `cache` alone allows concurrent duplicates.
                normalizers = {it.name: get_normalizer(it, conventions[it]) for it in columns}
            id_headers = source.require_fields(self._event_id_names)
            all_names = list(dict.fromkeys([*headers.values(), *self._id_fields, *id_headers]))
            for read_batch in source.defer_batches(all_names) if headers else ():
                yield _Task(source, read_batch, headers, normalizers, id_headers)
        except LoadError as error:
            errors.append(str(error))
        self._source_errors += errors

    def _create_normalizer(self, column: Column, conventions: Conventions) -> _Normalizer:
        options = self._options
        cache_bytes = options.memory_limit_bytes // 8 // len(self.table.columns)
        cache_size = cache_bytes // BYTES_PER_CACHED_VALUE
        if column.type == "code":
            dictionary = self.dictionaries[column.name]
            return CodeNormalizer(column, conventions, options, cache_size, dictionary)
        return ScalarNormalizer(column, conventions, options.invalid == "null", cache_size)

    def _convert_batch(self, task: _Task, patients: PatientIndex) -> _Result:
        batch = task.read_batch()
        result = _Result(batch.table.num_rows)
        if not result.row_count:
            return result
        columns = self._convert_columns(task, batch, patients, result)
        needs_duration = np.zeros(result.row_count, np.bool_)
        if columns.keys() >= {"start", "end"}:
            if task.source.lacks_durations:
                needs_duration = mark_null_ends(self._table_schema, columns)
            result.problems += fill_ends(self._table_schema, columns) if self._end_columns else []
            result.problems += find_reversed_dates(self._table_schema, columns)
        is_valid = np.ones(result.row_count, np.bool_)
        for problem in result.problems:
            self._select_invalid_rows(problem, task, batch)
            if problem.invalid_rows is not None:
                is_valid[problem.invalid_rows] = False
        result.problems += find_missing_durations(needs_duration & is_valid)
        locate_problems(result.problems, task.source, batch)
        if len(columns) <= len(self._columns):
            return result
        columns |= {name: batch.table[name].to_numpy() for name in self._id_fields}
        if len(self._sources) > 1:
            index = self._source_indexes[task.source]
            columns[SOURCE_FIELD] = np.full(result.row_count, index, np.uint32)
        if self._event_id_names:
            try:
                columns[EVENT_ID_FIELD] = _hash_event_ids(task, batch, columns)
            except ColumnTypeError as error:
                message = f"{task.source.name}: the event id has an unsupported type: {error}"
                result.problems.append(Problem(None, message, message))
                return result
        if not is_valid.all():
            if self._id_fields and self._options.invalid_events == "drop":
                rows = np.flatnonzero(~is_valid & (columns[self._schema.key] != NO_POSITION))
                dropped = {name: array.take(rows) for name, array in columns.items()}
                result.dropped_batch = partition_batch(
                    dropped.pop(self._schema.key), dropped, self.files.dtype, self._partitioning
                )
            columns = {name: array[is_valid] for name, array in columns.items()}
        result.code_counts = {name: np.bincount(columns[name]) for name in self.dictionaries}
        positions = columns.pop(self._schema.key)
        result.batch = partition_batch(positions, columns, self.files.dtype, self._partitioning)
        return result

    def _convert_columns(
        self, task: _Task, batch: SourceBatch, patients: PatientIndex, result: _Result
    ) -> dict[str, Array]:
        """Return the ordinals or code ids of each column, and the positions for the key."""
        columns: dict[str, Array] = {}
        for name, header in task.headers.items():
            array = batch.table[header].combine_chunks()
            if name == DURATION_COLUMN and not self._stores_durations and "end" in columns:
                has_end = ~mark_null_ends(self._table_schema, columns)
                array = array.take(pa.array(np.arange(len(array)), mask=has_end))
            try:
                if name == self._schema.key:
                    columns[name], problems = patients.join_keys(array)
                else:
                    column = task.normalizers[name].normalize_array(array)
                    columns[name], problems = column.array.to_numpy(), column.problems
                    is_nullable = self._table_schema.get_column(name).nullable
                    if is_nullable and self._options.invalid == "null":
                        result.invalid_counts[name] = column.invalid_count
            except ColumnTypeError as error:
                problems = [Problem(name, "has an unsupported type", str(error))]
            result.problems += problems
        return columns

    def _select_invalid_rows(self, problem: Problem, task: _Task, batch: SourceBatch) -> None:
        """Remove the rows that load under `rare_value` or `rare_outliers` from `problem`."""
        name, rows = problem.column_name or "", problem.invalid_rows
        if rows is None or not may_be_rare(self._table_schema, problem):
            return
        if name not in self._frequent_values:
            problem.invalid_rows = None  # The rows stay, and the total count decides.
        elif (values := self._frequent_values[name]) is not None:
            texts = convert_to_text(batch.table[task.headers[name]].combine_chunks().take(rows))
            is_frequent = pc.is_in(pc.utf8_trim_whitespace(texts), pa.array(values, pa.string()))
            problem.invalid_rows = rows[np.asarray(is_frequent)]
            problem.count = len(problem.invalid_rows)
            self._add_rare_count(name, len(rows) - problem.count)

    def _add_rare_count(self, name: str, count: int) -> None:
        with self._lock:
            self.rare_counts += Counter({name: count})


def _list_primary_key(sources: Sequence[Source]) -> list[str]:
    """Return the field of the sources' primary key, if all of them have it."""
    names = {source.primary_key for source in sources}
    return [name for name in names if name and len(names) == 1]


def _hash_event_ids(task: _Task, batch: SourceBatch, columns: Mapping[str, Array]) -> Array:
    """A stored column counts by its normalised values, and `start` also by its time of day."""
    names = {header: name for name, header in task.headers.items()}
    fields = []
    for header in task.event_id_headers:
        array = batch.table[header].combine_chunks()
        fields.append(columns[names[header]] if header in names else hash_field(array))
        if names.get(header) == "start":
            fields.append(split_time_array(array, frozenset())[1])
    return combine_fields(fields)
