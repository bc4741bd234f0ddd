"""An event table's partitions in canonical order, with their final code ids."""

from itertools import compress
from pathlib import Path

import numpy as np

from stickystats.ingest.events.ordering import list_sort_columns, sort_events
from stickystats.ingest.events.partitions import (
    POSITION_FIELD,
    PartitionFiles,
    Partitioning,
    pack_records,
)
from stickystats.ingest.events.reading import TableReader
from stickystats.ingest.events.visits import CODE_COLUMN, CODE_FIELD, UNCODED_FIELD
from stickystats.query.schema.model import Column
from stickystats.store.build.event_input import EventPartition
from stickystats.store.build.output import Array
from stickystats.store.encoding import get_null_ordinal


class SortedEventTable:
    """Implements SortedTable, once each result of `sort_columns` is appended to `files`."""

    def __init__(
        self,
        reader: TableReader,
        visit_reader: TableReader | None,
        partitioning: Partitioning,
        directory: Path,
    ) -> None:
        self.declaration = reader.table
        self.partition_rows = partitioning.partition_rows
        self.vocabularies: dict[str, list[str]] = {}
        self.code_counts: dict[str, dict[str, int]] = {}  # Events per code, before thinning.
        self._unsorted_files, self._dropped_files = reader.files, reader.dropped_files
        self._has_visit_ids = reader.visit_columns is not None
        self._is_visit_table = self._has_visit_ids and reader is visit_reader
        self._ordinals_by_id: dict[str, Array] = {}
        for name in reader.dictionaries:
            self.code_counts[name], self._ordinals_by_id[name] = _sort_codes(reader, name)
            self.vocabularies[name] = list(self.code_counts[name])
        visit_columns = [
            it for it in reader.table.columns if it.name in (reader.visit_columns or ())
        ]
        self._is_visit_code_used: Array | None = None  # By ordinal among the visits' codes.
        visit_codes = visit_reader.dictionaries.get("code") if visit_reader else None
        ids = visit_codes.ids if visit_codes and self._has_visit_ids else {}
        self._visit_ordinals_by_id = _rank_codes(ids, sorted(ids))
        if CODE_COLUMN in (reader.visit_columns or ()):
            self.vocabularies[CODE_COLUMN] = sorted(ids)
            self._is_visit_code_used = np.zeros(len(self.vocabularies[CODE_COLUMN]) + 1, np.bool_)
        self.visit_null_ordinals = {it.name: self.get_null_ordinal(it) for it in visit_columns}
        self.files = PartitionFiles(directory, self._build_dtype(), partitioning.partition_count)
        self.partition_event_counts = self.files.record_counts

    @property
    def event_count(self) -> int:
        return sum(self.partition_event_counts)

    def get_null_ordinal(self, column: Column) -> int:
        is_code = column.type == "code"
        return len(self.vocabularies[column.name]) if is_code else get_null_ordinal(column)

    def take_unsorted_columns(self, index: int) -> dict[str, Array]:
        """Return the partition's ordinals, and delete its unsorted file."""
        return self._take_columns(self._unsorted_files, index)

    def take_dropped_columns(self, index: int) -> dict[str, Array]:
        """As `take_unsorted_columns`, for the dropped events that have a visit's id."""
        return self._take_columns(self._dropped_files, index) if self._has_visit_ids else {}

    def _take_columns(self, files: PartitionFiles, index: int) -> dict[str, Array]:
        records = files.read_records(index)
        if len(records):
            files.delete_partition(index)
        ordinals = self._ordinals_by_id
        columns = {
            name: ordinals[name].take(records[name]) if name in ordinals else records[name].copy()
            for name in records.dtype.names or ()
        }
        if self._is_visit_table:
            code_ids = records["code"] if "code" in ordinals else np.zeros(len(records), np.uint8)
            if UNCODED_FIELD in columns:
                code_ids = np.where(columns.pop(UNCODED_FIELD), 0, code_ids)
            columns[CODE_FIELD] = self._visit_ordinals_by_id.take(code_ids)
        return columns

    def sort_columns(self, columns: dict[str, Array]) -> Array:
        """Return sorted records."""
        if self._is_visit_code_used is not None:
            self._is_visit_code_used.put(columns[CODE_COLUMN], True)
        order = sort_events(self.declaration, columns[POSITION_FIELD], columns)
        return pack_records(columns, order, self.files.dtype)

    def remove_unused_visit_codes(self) -> None:
        """Call it once, after the last `sort_columns`. A vocabulary has only codes that occur."""
        if self._is_visit_code_used is not None:
            codes = compress(self.vocabularies[CODE_COLUMN], self._is_visit_code_used)
            self.vocabularies[CODE_COLUMN] = list(codes)

    def read_records(self, index: int) -> Array:
        """Return the partition's sorted records, with their final ordinals."""
        records, is_used = self.files.read_records(index), self._is_visit_code_used
        if is_used is None or is_used[:-1].all():
            return records
        ordinals = (np.cumsum(is_used) - is_used).take(records[CODE_COLUMN])
        dtype = self._build_dtype()
        if dtype == records.dtype:  # NumPy copies a structured array field by field.
            records = records.view(np.uint8).copy().view(dtype)
        else:
            records = records.astype(dtype)
        records[CODE_COLUMN] = ordinals
        return records

    def read_partition(self, index: int) -> EventPartition:
        records = self.read_records(index)
        columns = {column.name: records[column.name] for column in self.declaration.columns}
        first_position = np.uint32(index * self.partition_rows)
        return EventPartition(records[POSITION_FIELD] + first_position, columns)

    def delete_partition(self, index: int) -> None:
        self.files.delete_partition(index)

    def _build_dtype(self) -> np.dtype[np.void]:
        fields = [
            (it.name, np.min_scalar_type(self.get_null_ordinal(it)).newbyteorder("<"))
            for it in list_sort_columns(self.declaration)
        ]
        return np.dtype([(POSITION_FIELD, np.uint16), *fields])


def _sort_codes(reader: TableReader, name: str) -> tuple[dict[str, int], Array]:
    """Return the event count of each code in ascending order, and the ordinal of each id.

    Omit the codes without events: those of dropped events, or of a Parquet dictionary.
    """
    ids, counts = reader.dictionaries[name].ids, reader.code_counts[name].tolist()
    counts += [0] * (len(ids) + 1 - len(counts))
    codes = sorted(code for code in ids if counts[ids[code]])
    return {code: counts[ids[code]] for code in codes}, _rank_codes(ids, codes)


def _rank_codes(ids: dict[str, int], codes: list[str]) -> Array:
    """Return, per id, the index of its code in `codes`, or the null ordinal."""
    ordinals = np.full(len(ids) + 1, len(codes), np.min_scalar_type(len(codes)))
    ordinals[[ids[code] for code in codes]] = np.arange(len(codes))
    return ordinals
