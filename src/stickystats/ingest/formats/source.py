"""What every kind of source provides, and how its columns map to a schema's."""

import abc
import difflib
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass
from functools import partial

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from stickystats.ingest.values.arrays import is_list_type, is_text_type
from stickystats.ingest.values.parsing import Conventions
from stickystats.ingest.values.spelling import fold_name, have_conflicting_symbols
from stickystats.query.schema.model import Column, Schema
from stickystats.store.options import LoadError, LoadOptions

MAX_BATCH_ROWS = 1 << 18
WORKING_BYTES_PER_CODE = 48
TEXT_BYTES_PER_CODE = 8


@dataclass(frozen=True)
class SourceBatch:
    table: pa.Table
    record_indexes: npt.NDArray[np.int64]  # Per row, its index for `Source.locate_records`.


class Source(abc.ABC):
    """One file or query result."""

    name: str
    column_names: list[str]
    row_count: int | None = None  # If known before reading.
    reader_count = 1  # The sources that are read at once, and share the memory for read-ahead.
    missing_columns: frozenset[str] = frozenset()  # Read as null, because the export lacks them.
    # The columns that ingest/events/visits.py resolves, or None if the source has no visit ids.
    visit_columns: frozenset[str] | None = None
    # The columns from which ingest/events/ends.py fills missing ends, as the source has them.
    end_columns: tuple[Column, ...] = ()
    lacks_durations = False  # The file lacks an unstored column of `end_columns`.
    primary_key: str | None = None  # The field that identifies an event, by the export's standard.

    @abc.abstractmethod
    def read_batches(self, column_names: list[str]) -> Iterator[SourceBatch]:
        """Raises LoadError if the source is malformed."""

    def defer_batches(self, column_names: list[str]) -> Iterator[Callable[[], SourceBatch]]:
        """As `read_batches`, but each function does the work that any other thread can do."""
        return (partial(_return_batch, batch) for batch in self.read_batches(column_names))

    def close(self) -> None:  # noqa: B027
        """Release the memory that reading needed. It may be called repeatedly."""

    def uses_decimal_point(self) -> bool:
        """Return whether the format implies a locale with decimal points."""
        return False

    def get_conventions(self, headers: Mapping[Column, str]) -> dict[Column, Conventions] | None:
        """Return None if the conventions must be inferred from this source's own values."""
        return None

    def get_column_type(self, column_name: str) -> pa.DataType:
        return pa.string()

    def get_field_name(self, column_name: str) -> str:
        """Return the name by which messages and options refer to a column of the schema."""
        return column_name

    def require_fields(self, field_names: Iterable[str]) -> list[str]:
        """Return the columns that have the file's fields, unconverted. Raises LoadError."""
        return list(require_headers(self, field_names).values())

    def get_invalid_counts(self) -> dict[str, int]:
        """Return how many invalid values the source itself replaced with null, by their origin."""
        return {}

    def get_rare_counts(self) -> dict[str, int]:
        """Return how many values the source itself replaced with a `rare_value`, by origin."""
        return {}

    def locate_records(self, record_indexes: Collection[int]) -> dict[int, str]:
        return {index: f"{self.name}, row {index + 1}" for index in record_indexes}


def _return_batch(batch: SourceBatch) -> SourceBatch:
    return batch


@dataclass(frozen=True)
class BatchLimits:
    row_count: int
    code_count: int  # One row can hold thousands of codes, so `row_count` does not bound memory.


def get_batch_limits(options: LoadOptions, column_count: int) -> BatchLimits:
    """Size batches so that one per thread, and two that wait, fit in half the memory limit."""
    working_bytes_per_row = 400 + 20 * column_count
    batch_bytes = options.memory_limit_bytes // 2 // (options.threads + 2)
    row_count = max(1_000, min(MAX_BATCH_ROWS, batch_bytes // working_bytes_per_row))
    return BatchLimits(row_count, batch_bytes // WORKING_BYTES_PER_CODE)


def group_batches(batches: Iterable[pa.RecordBatch], limits: BatchLimits) -> Iterator[SourceBatch]:
    """Split batches with too many codes, and merge small ones until they reach half a limit."""
    pending: list[pa.RecordBatch] = []
    start = stop = pending_code_count = 0
    for batch in batches:
        for part, code_count in _split_batch(batch, limits.code_count):
            pending.append(part)
            stop += part.num_rows
            pending_code_count += code_count
            if (
                max((stop - start) / limits.row_count, pending_code_count / limits.code_count)
                >= 0.5
            ):
                yield SourceBatch(pa.Table.from_batches(pending), np.arange(start, stop))
                pending, start, pending_code_count = [], stop, 0
    if pending:
        yield SourceBatch(pa.Table.from_batches(pending), np.arange(start, stop))


def _split_batch(
    batch: pa.RecordBatch, max_code_count: int
) -> Iterator[tuple[pa.RecordBatch, int]]:
    """Yield consecutive slices with their code counts. A single row may exceed the limit."""
    code_count = sum(map(_estimate_code_count, batch.columns))
    if code_count <= max_code_count or batch.num_rows <= 1:
        yield batch, code_count
    else:
        yield from _split_batch(batch[: batch.num_rows // 2], max_code_count)
        yield from _split_batch(batch[batch.num_rows // 2 :], max_code_count)


def _estimate_code_count(array: pa.Array) -> int:
    """Count a list's elements. Any text may hold separated codes, so it counts by its size."""
    if is_list_type(array.type):
        return int(pc.sum(pc.list_value_length(array), min_count=0).as_py())
    if not is_text_type(array.type):
        return 0
    size_bytes: int = array.nbytes
    if pa.types.is_dictionary(array.type):
        size_bytes = array.dictionary.nbytes * len(array) // max(1, len(array.dictionary))
    return max(0, size_bytes // TEXT_BYTES_PER_CODE - len(array))


def get_required_names(schema: Schema) -> list[str]:
    return list(dict.fromkeys([schema.key, *(column.name for column in schema.columns)]))


def find_headers(source: Source, name: str) -> list[str]:
    """Return the headers that equal `name`, or if none does, those with the same folded form."""
    return [header for header in source.column_names if header == name] or [
        header for header in source.column_names if fold_name(header) == fold_name(name)
    ]


def check_header_conflicts(sources: Collection[Source], names: Iterable[str]) -> None:
    """Raise LoadError if one of `names` matches different columns in two of `sources`."""
    for name in names:
        matches = (find_headers(source, name) for source in sources)
        headers = {found[0] for found in matches if len(found) == 1}
        if have_conflicting_symbols(*headers):
            raise LoadError(
                f"column {name!r} matches the headers {sorted(headers)}, whose symbols differ; "
                "if they are one column, give it one header in every file"
            )


def require_headers(source: Source, required_names: Iterable[str]) -> dict[str, str]:
    """As `match_columns`, but raises LoadError."""
    headers, errors = match_columns(source, required_names)
    if errors:
        raise LoadError("\n".join(errors))
    return headers


def match_columns(
    source: Source, required_names: Iterable[str]
) -> tuple[dict[str, str], list[str]]:
    """Map each of `required_names` to its header in `source`. Also return the errors."""
    names = {}
    errors = []
    missing = []
    for name in required_names:
        matches = find_headers(source, name)
        if len(matches) > 1:
            errors.append(f"{source.name}: column {name!r} appears more than once: {matches}")
        elif matches:
            names[name] = matches[0]
        else:
            missing.append(name)
    if missing:
        unused = [name for name in source.column_names if name not in names.values()]
        descriptions = [
            repr(name) + "".join(f" (found {other!r})" for other in nearest)
            for name in missing
            for fields in [[other for other in unused if other.startswith(f"{name}.")]]
            for nearest in [fields[:1] or difflib.get_close_matches(name, unused, n=1)]
        ]
        errors.append(f"{source.name}: missing columns: {', '.join(descriptions)}")
    return names, errors
