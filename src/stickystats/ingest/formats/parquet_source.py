"""Parquet files as sources.

A struct's field is the column `STRUCT.FIELD`, and a duration is the number `COLUMN.seconds`.
"""

import base64
import itertools
from collections.abc import Iterable, Iterator
from pathlib import Path
from urllib.parse import unquote

import pyarrow as pa
import pyarrow.parquet as pq

from stickystats.ingest.formats.source import (
    TEXT_BYTES_PER_CODE,
    BatchLimits,
    Source,
    SourceBatch,
    get_batch_limits,
    group_batches,
)
from stickystats.ingest.values.arrays import convert_to_local_time, convert_to_seconds
from stickystats.ingest.values.spelling import fold_name
from stickystats.store.options import LoadError, LoadOptions
from stickystats.store.parallel import map_in_order

HIVE_NULL = "__HIVE_DEFAULT_PARTITION__"
MAX_DICTIONARY_BYTES = 1 << 20
MAX_INDEX_BYTES = 4
DURATION_SUFFIX = ".seconds"


def _parse_partition_values(path: Path) -> dict[str, str]:
    """Read the `COLUMN=VALUE` directories directly above `path`. Null is the empty string."""
    directories = itertools.takewhile(lambda parent: "=" in parent.name, path.absolute().parents)
    pairs = (directory.name.split("=", 1) for directory in directories)
    return {unquote(name): "" if value == HIVE_NULL else unquote(value) for name, value in pairs}


class ParquetSource(Source):
    def __init__(self, path: Path, key_name: str | None, options: LoadOptions) -> None:
        self.name = str(path)
        self._options = options
        try:
            self._metadata = pq.read_metadata(path)
            stored_fields = list(_flatten_fields(self._metadata.schema.to_arrow_schema()))
            self._time_types = _read_time_types(self._metadata)
        except (pa.ArrowException, OSError) as error:
            raise LoadError(f"{path} is not a readable Parquet file: {error}") from None
        self._fields_by_name = {self._get_column_name(field): field for field in stored_fields}
        self.column_names = list(map(self._get_column_name, stored_fields))
        stored_names = set(map(fold_name, self.column_names))
        self._partition_values = {
            name: value
            for name, value in _parse_partition_values(path).items()
            if fold_name(name) not in stored_names
        }
        self.column_names += self._partition_values
        self.row_count = self._metadata.num_rows
        plain_paths = _find_plain_paths(self._metadata)
        # Reading strings as dictionaries skips both decoding and hashing each occurrence.
        self._dictionary_paths = [
            column.path
            for column in self._metadata.schema
            if column.physical_type == "BYTE_ARRAY"
            and column.path not in plain_paths
            and fold_name(column.path) != fold_name(key_name or "")
        ]

    def get_column_type(self, column_name: str) -> pa.DataType:
        if column_name in self._partition_values:
            return pa.string()
        data_type = self._get_written_type(self._fields_by_name[column_name])
        if pa.types.is_duration(data_type):
            return convert_to_seconds(pa.array([], data_type)).type
        return pa.timestamp(data_type.unit) if pa.types.is_timestamp(data_type) else data_type

    def _get_written_type(self, field: pa.Field) -> pa.DataType:
        return self._time_types.get(field.name, field.type)

    def _get_column_name(self, field: pa.Field) -> str:
        is_duration = pa.types.is_duration(self._get_written_type(field))
        return f"{field.name}{DURATION_SUFFIX * is_duration}"

    def read_batches(self, column_names: list[str]) -> Iterator[SourceBatch]:
        limits = get_batch_limits(self._options, len(column_names))

        def decode_row_group(index: int) -> Iterable[pa.RecordBatch]:
            """Decode a small row group on this thread, and leave a large one to be streamed."""
            batch_row_count = self._get_batch_row_count(index, limits)
            batches = self._iterate_row_group(index, column_names, batch_row_count)
            is_small = self._metadata.row_group(index).num_rows <= 4 * batch_row_count
            return list(batches) if is_small else batches

        # Arrow cannot read a list of dictionaries across row groups in one batch.
        row_groups = map_in_order(
            decode_row_group, range(self._metadata.num_row_groups), min(2, self._options.threads)
        )
        try:
            yield from group_batches(itertools.chain.from_iterable(row_groups), limits)
        except (pa.ArrowException, OSError) as error:
            raise LoadError(f"{self.name} is not a readable Parquet file: {error}") from None

    def _get_batch_row_count(self, index: int, limits: BatchLimits) -> int:
        """Return how many average rows of the row group at `index` stay within `limits`."""
        row_group = self._metadata.row_group(index)
        code_count = 0
        for column in map(row_group.column, range(row_group.num_columns)):
            is_text = column.physical_type == "BYTE_ARRAY"
            text_code_count = (
                column.total_uncompressed_size // TEXT_BYTES_PER_CODE if is_text else 0
            )
            code_count += max(column.num_values, text_code_count) - row_group.num_rows
        row_count: int = limits.code_count * row_group.num_rows // max(1, code_count)
        return max(1, min(limits.row_count, row_count))

    def _iterate_row_group(
        self, index: int, column_names: list[str], batch_row_count: int
    ) -> Iterator[pa.RecordBatch]:
        fields = self._fields_by_name
        stored_names = [fields[name].name for name in column_names if name in fields]
        column_buffer_bytes = self._options.memory_limit_bytes // 16 // max(1, len(stored_names))
        with pq.ParquetFile(
            self.name,
            metadata=self._metadata,
            read_dictionary=self._dictionary_paths,
            buffer_size=min(1 << 20, column_buffer_bytes),
            pre_buffer=False,
            page_checksum_verification=True,
            coerce_int96_timestamp_unit="us",  # Nanoseconds wrap around after the year 2262.
        ) as file:
            batches = file.iter_batches(batch_row_count, [index], stored_names, use_threads=False)
            for batch in map(_flatten_structs, batches):
                for name, value in self._partition_values.items():
                    if name in column_names:
                        batch = batch.append_column(name, pa.repeat(value, batch.num_rows))
                yield self._convert_times(batch)

    def _convert_times(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        """Convert each timestamp to the local time of its zone, and each duration to seconds."""
        for index, field in enumerate(batch.schema):
            data_type = self._get_written_type(field)
            if pa.types.is_timestamp(field.type) and getattr(data_type, "tz", None):
                instants = batch[index].cast(pa.timestamp(field.type.unit, data_type.tz))
                batch = batch.set_column(index, field.name, convert_to_local_time(instants))
            elif pa.types.is_duration(data_type):
                seconds = convert_to_seconds(batch[index].cast(data_type))
                batch = batch.set_column(index, self._get_column_name(field), seconds)
        return batch


def _flatten_fields(fields: Iterable[pa.Field]) -> Iterator[pa.Field]:
    for field in fields:
        yield from _flatten_fields(field.flatten()) if pa.types.is_struct(field.type) else [field]


def _flatten_structs(batch: pa.RecordBatch) -> pa.RecordBatch:
    """Replace each struct with its fields, which are null wherever the struct is."""
    while batch.num_rows and any(map(pa.types.is_struct, batch.schema.types)):
        (batch,) = pa.table(batch).flatten().to_batches()
    return batch


def _find_plain_paths(metadata: pq.FileMetaData) -> set[str]:
    """Return the columns whose dictionary may be too large for each batch to hold a copy."""
    return {
        chunk.path_in_schema
        for row_group in map(metadata.row_group, range(metadata.num_row_groups))
        for chunk in map(row_group.column, range(row_group.num_columns))
        if chunk.total_uncompressed_size > MAX_DICTIONARY_BYTES + MAX_INDEX_BYTES * chunk.num_values
    }


def _read_time_types(metadata: pq.FileMetaData) -> dict[str, pa.DataType]:
    """Return the types with which timestamps and durations were written.

    Arrow's reader drops the zone or the unit of an INT96 or a dictionary-encoded column.
    """
    encoded = (metadata.metadata or {}).get(b"ARROW:schema")
    fields = pa.ipc.read_schema(pa.py_buffer(base64.b64decode(encoded))) if encoded else ()
    return {
        field.name: data_type
        for field in _flatten_fields(fields)
        for data_type in [
            field.type.value_type if pa.types.is_dictionary(field.type) else field.type
        ]
        if pa.types.is_timestamp(data_type) or pa.types.is_duration(data_type)
    }
