"""Rewriting the events of layout version 1 for a store whose rows have new positions.

A block has the events of _BLOCK_PATIENTS rows, sorted by the code of the table's index column, by
patient and then canonically. Runs give that code. The patient's index in the block, and then each
other column, is an array of bit-packed ordinals.
"""

import sys
from collections.abc import Iterator
from dataclasses import dataclass

import msgspec
import numpy as np

from stickystats.query.events.planning.indexes import list_index_columns
from stickystats.query.schema.event_tables import EventTable
from stickystats.query.schema.model import Schema
from stickystats.store.build.comparison import mix_bits
from stickystats.store.build.event_input import EventPartition
from stickystats.store.build.output import Array, StoreOutput, read_array
from stickystats.store.encoding import get_ordinal_dtype
from stickystats.store.events.layout import (
    RUN_DTYPE,
    EventsLayout,
    count_blocks,
    list_packed_columns,
)
from stickystats.store.events.writer import write_events
from stickystats.store.layout import Content, read_layout, read_vocabulary
from stickystats.store.manifest import Manifest
from stickystats.store.options import LoadOptions, ignore_progress

_PATIENT_BITS = 12
_BLOCK_PATIENTS = 1 << _PATIENT_BITS
_RUN_DTYPE = np.dtype([(name, "<u4") for name in ("code", "block", "start", "stop")])
# No memory limit may refuse a block that a load has accepted.
_OPTIONS = LoadOptions(threads=2, memory_limit_bytes=sys.maxsize)


class _TableLayout(msgspec.Struct):
    run_count: int
    runs_offset: int  # _RUN_DTYPE[run_count], sorted by code and block.
    column_offsets_offset: int  # uint64[block][packed column]


class _EventsLayout(msgspec.Struct):
    code_count: int
    text_offsets_offset: int
    tables: dict[str, _TableLayout]


class _Layout(msgspec.Struct):
    events: _EventsLayout


def rewrite_events(
    content: Content, schema: Schema, positions: Array, output: StoreOutput
) -> EventsLayout:
    """Write the events of the data file `content`. Its row i has moved to `positions[i]`."""
    tables = {
        table.declaration.name: _reorder_events(table, positions, output)
        for table in _read_old_tables(content, schema)
    }
    return write_events(schema, tables, len(positions), output, _OPTIONS, ignore_progress)


def compute_temporary_bytes(content: Content, manifest: Manifest) -> int:
    """Return an upper bound of the disk space of the temporary files of `rewrite_events`.

    The records of all tables exist at once, beside the run files of one table.
    """
    record_bytes = max_run_count = 0
    for table in _read_old_tables(content, manifest.schema):
        record_bytes += (table.event_count + 1) * table.record_dtype.itemsize
        run_count = min(
            table.event_count, count_blocks(manifest.row_count) * (len(table.codes) + 1)
        )
        index_count = len(list_index_columns(manifest.schema, table.declaration))
        max_run_count = max(max_run_count, index_count * run_count)
    return record_bytes + max_run_count * RUN_DTYPE.itemsize


def _read_old_tables(content: Content, schema: Schema) -> Iterator["_OldTable"]:
    layout = read_layout(content, _Layout).events
    codes = read_vocabulary(content, layout.text_offsets_offset, layout.code_count)
    return (_OldTable(content, schema, name, it, codes) for name, it in layout.tables.items())


class _OldTable:
    def __init__(
        self, content: Content, schema: Schema, name: str, layout: _TableLayout, codes: list[str]
    ) -> None:
        (self.declaration,) = [table for table in schema.tables if table.name == name]
        self.codes = codes
        self._content = content
        self._offsets_offset = layout.column_offsets_offset
        self._index_name = list_index_columns(schema, self.declaration)[0]
        packed_columns = list_packed_columns(schema, self.declaration)
        self._widths = {
            column.name: packed_columns[column.name].width
            for column in self.declaration.columns
            if column.name != self._index_name
        }
        self._runs = read_array(content, layout.runs_offset, _RUN_DTYPE, 0, layout.run_count)
        self._run_order = np.argsort(self._runs["block"], kind="stable")
        self._run_blocks = self._runs["block"][self._run_order]
        self.event_count = int((self._runs["stop"] - self._runs["start"]).sum(dtype=np.int64))
        code_dtype = np.min_scalar_type(len(codes))
        self.record_dtype = np.dtype(
            [
                (it.name, code_dtype if it.type == "code" else get_ordinal_dtype(it))
                for it in self.declaration.columns
            ]
        )

    def read_patients(self, block_index: int) -> Array:
        """Return the index in the block of each event's patient."""
        runs = self._get_runs(block_index)
        event_count = int(runs["stop"].max(initial=0))
        return self._unpack_column(block_index, 0, _PATIENT_BITS, event_count).astype(np.uint16)

    def read_columns(self, block_index: int, event_count: int) -> dict[str, Array]:
        """Return the ordinals of an EventPartition whose vocabularies are all `codes`."""
        columns = {
            name: self._unpack_column(block_index, index, width, event_count)
            for index, (name, width) in enumerate(self._widths.items(), 1)
        }
        if self._index_name:
            runs = self._get_runs(block_index)
            columns[self._index_name] = np.repeat(runs["code"], runs["stop"] - runs["start"])
        for column in self.declaration.columns:
            if column.type == "code":  # Null was 0.
                ordinals = columns[column.name]
                columns[column.name] = np.where(ordinals, ordinals - 1, len(self.codes))
        return columns

    def _get_runs(self, block_index: int) -> Array:
        start, stop = self._run_blocks.searchsorted(np.array([0, 1], np.uint32) + block_index)
        return self._runs[self._run_order[start:stop]]

    def _unpack_column(self, block_index: int, index: int, width: int, count: int) -> Array:
        offset_index = block_index * (len(self._widths) + 1) + index
        (offset,) = read_array(self._content, self._offsets_offset, "<u8", offset_index, 1).tolist()
        words = read_array(self._content, offset, "<u8", 0, count * width // 64 + 2)
        indexes, remainders = np.divmod(np.arange(count) * width, 64)
        shifts = remainders.astype(np.uint64)
        values: Array = words[indexes] >> shifts | words[indexes + 1] << 1 << 63 - shifts
        return values & np.uint64((1 << width) - 1)


@dataclass
class _ReorderedTable:
    """Implements SortedTable. A patient's events are in canonical order only within one code.

    The writer sorts them by that code, so it needs no more.
    """

    declaration: EventTable
    vocabularies: dict[str, list[str]]
    records: Array
    starts: Array  # Per position, the index of its first record. Then their count.
    checksums: Array  # Per partition.
    partition_rows: int = _BLOCK_PATIENTS

    @property
    def event_count(self) -> int:
        return int(self.starts[-1])

    @property
    def partition_event_counts(self) -> list[int]:
        return list(np.diff([*self.starts[: -1 : self.partition_rows], self.event_count]).tolist())

    def read_partition(self, index: int) -> EventPartition:
        first_position = index * self.partition_rows
        starts = self.starts[first_position : first_position + self.partition_rows + 1]
        records = self.records[starts[0] : starts[-1]].copy()
        if _hash_records(records, np.arange(starts[0], starts[-1])).sum() != self.checksums[index]:
            raise OSError("a temporary file differs from what was written; check the disk")
        positions = np.arange(len(starts) - 1, dtype=np.uint32) + first_position
        columns = {column.name: records[column.name] for column in self.declaration.columns}
        return EventPartition(np.repeat(positions, np.diff(starts)), columns)

    def delete_partition(self, index: int) -> None:
        """The records' file is deleted with this object."""


def _reorder_events(table: _OldTable, positions: Array, output: StoreOutput) -> _ReorderedTable:
    columns, dtype = table.declaration.columns, table.record_dtype
    blocks = [
        positions[start : start + _BLOCK_PATIENTS]
        for start in range(0, len(positions), _BLOCK_PATIENTS)
    ]
    starts = np.zeros(len(positions) + 1, np.int64)
    for block_index, block in enumerate(blocks):
        starts[1:][block] = np.bincount(table.read_patients(block_index), minlength=len(block))
    np.cumsum(starts, out=starts)
    records = output.create_mapped_array(int(starts[-1]) + 1, dtype)
    checksums = np.zeros(len(blocks), np.uint64)
    for block_index, block in enumerate(blocks):
        patients = table.read_patients(block_index)
        order = np.argsort(patients, kind="stable")
        block_records = np.empty(len(order), dtype)
        for name, ordinals in table.read_columns(block_index, len(order)).items():
            block_records[name] = ordinals[order]
        counts = np.bincount(patients, minlength=len(block))
        indexes = np.repeat(starts[block] - (np.cumsum(counts) - counts), counts)
        indexes += np.arange(len(order))
        records[indexes] = block_records
        partitions = np.repeat(block // _BLOCK_PATIENTS, counts)
        np.add.at(checksums, partitions, _hash_records(block_records, indexes))
    vocabularies = {column.name: table.codes for column in columns if column.type == "code"}
    return _ReorderedTable(table.declaration, vocabularies, records, starts, checksums)


def _hash_records(records: Array, indexes: Array) -> Array:
    hashes = indexes.astype(np.uint64)
    for name in records.dtype.names or ():
        hashes = mix_bits(hashes) + records[name]
    return mix_bits(hashes)
