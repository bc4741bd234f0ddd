"""An event table's partitions in canonical order, with their final code ids."""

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
from stickystats.query.schema.model import Column
from stickystats.store.build.event_input import EventPartition
from stickystats.store.build.output import Array
from stickystats.store.encoding import get_null_ordinal


class SortedEventTable:
    """Implements SortedTable, once each result of `sort_partition` is appended to `files`."""

    def __init__(self, reader: TableReader, partitioning: Partitioning, directory: Path) -> None:
        self.declaration = reader.table
        self.partition_rows = partitioning.partition_rows
        self.vocabularies: dict[str, list[str]] = {}
        self.code_counts: dict[str, dict[str, int]] = {}  # Events per code, before thinning.
        self._unsorted_files = reader.files
        self._ordinals_by_id: dict[str, Array] = {}
        for name, dictionary in reader.dictionaries.items():
            self._sort_codes(name, dictionary.ids, reader.code_counts[name].tolist())
        fields = [
            (it.name, np.min_scalar_type(self.get_null_ordinal(it)).newbyteorder("<"))
            for it in list_sort_columns(reader.table)
        ]
        dtype = np.dtype([(POSITION_FIELD, np.uint16), *fields])
        self.files = PartitionFiles(directory, dtype, partitioning.partition_count)
        self.partition_event_counts = self.files.record_counts

    @property
    def event_count(self) -> int:
        return sum(self.partition_event_counts)

    def get_null_ordinal(self, column: Column) -> int:
        is_code = column.type == "code"
        return len(self.vocabularies[column.name]) if is_code else get_null_ordinal(column)

    def sort_partition(self, index: int) -> Array:
        """Return the partition's sorted records, and delete its unsorted file."""
        columns = _unpack_records(self._unsorted_files.read_records(index))
        self._unsorted_files.delete_partition(index)
        for name, ordinals in self._ordinals_by_id.items():
            columns[name] = ordinals.take(columns[name])
        order = sort_events(self.declaration, columns[POSITION_FIELD], columns)
        return pack_records(columns, order, self.files.dtype)

    def read_partition(self, index: int) -> EventPartition:
        columns = _unpack_records(self.files.read_records(index))
        first_position = np.uint32(index * self.partition_rows)
        return EventPartition(columns.pop(POSITION_FIELD) + first_position, columns)

    def _sort_codes(self, name: str, ids: dict[str, int], counts: list[int]) -> None:
        """Omit the codes without events: those of dropped events, or of a Parquet dictionary."""
        counts += [0] * (len(ids) + 1 - len(counts))
        codes = self.vocabularies[name] = sorted(code for code in ids if counts[ids[code]])
        self.code_counts[name] = {code: counts[ids[code]] for code in codes}
        ordinals = np.full(len(counts), len(codes), np.min_scalar_type(len(codes)))
        ordinals[[ids[code] for code in codes]] = np.arange(len(codes))
        self._ordinals_by_id[name] = ordinals


def _unpack_records(records: Array) -> dict[str, Array]:
    return {name: records[name].copy() for name in records.dtype.names or ()}
