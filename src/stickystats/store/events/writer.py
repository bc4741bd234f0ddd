"""Writes sorted event tables in the layout of layout.py, a few blocks at a time."""

from collections.abc import Iterator, Mapping
from functools import partial
from itertools import chain, pairwise

import numpy as np

from stickystats.query.events.planning.indexes import find_index_column
from stickystats.query.schema.model import Schema
from stickystats.store.build.event_input import SortedTable
from stickystats.store.build.indexing import write_vocabulary
from stickystats.store.build.output import Array, StoreOutput
from stickystats.store.events._events import pack_values
from stickystats.store.events.layout import (
    BLOCK_PATIENTS,
    CODE_BITS,
    RUN_DTYPE,
    EventsLayout,
    TableLayout,
    count_blocks,
    list_packed_columns,
)
from stickystats.store.options import LoadError, LoadOptions, Progress, ProgressCallback
from stickystats.store.parallel import map_in_order

_SORT_BYTES_PER_EVENT = 48
_BYTES_PER_VALUE = 16

_Block = tuple[Array, list[bytes]]  # Its runs, and its packed columns.


def write_events(
    schema: Schema,
    tables: Mapping[str, SortedTable],
    row_count: int,
    output: StoreOutput,
    options: LoadOptions,
    on_progress: ProgressCallback,
) -> EventsLayout:
    vocabularies = [codes for table in tables.values() for codes in table.vocabularies.values()]
    codes = sorted(set(chain.from_iterable(vocabularies)))
    if len(codes) >= 1 << CODE_BITS:
        raise LoadError(
            f"the event tables have {len(codes):,} distinct codes, and the limit is "
            f"{(1 << CODE_BITS) - 1:,}"
        )
    ordinals = {code: ordinal for ordinal, code in enumerate(codes, 1)}
    layouts, block_count = dict[str, TableLayout](), count_blocks(row_count)
    for name, table in tables.items():
        block_runs, offsets = [], []
        for runs, columns in _encode_table(schema, table, ordinals, block_count, options):
            offset = output.append_array(np.frombuffer(b"".join(columns), np.uint8))
            offsets.append(np.cumsum([offset, *map(len, columns[:-1])]))
            block_runs.append(runs)
            completed = len(layouts) * block_count + len(offsets)
            on_progress(Progress("write_events", completed, len(tables) * block_count))
        layouts[name] = TableLayout(
            *_write_runs(block_runs, len(codes), output),
            output.append_array(np.array(offsets, np.uint64)),
        )
    text_offsets_offset = write_vocabulary(output, [code.encode() for code in codes])
    return EventsLayout(len(codes), text_offsets_offset, layouts)


def _write_runs(
    block_runs: list[Array], code_count: int, output: StoreOutput
) -> tuple[int, int, int]:
    """Sort the runs by code, by counting. Return the first fields of a TableLayout."""
    starts = np.zeros(code_count + 2, np.int64)
    for runs in block_runs:
        starts[1:][runs["code"]] += 1
    np.cumsum(starts, out=starts)
    starts_offset = output.append_array(starts)
    sorted_runs = np.empty(starts[-1], RUN_DTYPE)
    for runs in block_runs:
        sorted_runs[starts[runs["code"]]] = runs
        starts[runs["code"]] += 1
    return len(sorted_runs), output.append_array(sorted_runs.view(np.uint8)), starts_offset


def _encode_table(
    schema: Schema,
    table: SortedTable,
    ordinals: dict[str, int],
    block_count: int,
    options: LoadOptions,
) -> Iterator[_Block]:
    """A task has one block or one partition, whichever is larger."""
    code_ordinals = {
        name: np.array([*map(ordinals.__getitem__, codes), 0], np.uint32)
        for name, codes in table.vocabularies.items()
    }
    task_rows = max(BLOCK_PATIENTS, table.partition_rows)
    counts, stop_row = table.partition_event_counts, block_count * BLOCK_PATIENTS
    encode_block = partial(_encode_block, schema, table)

    def encode_blocks(first_row: int) -> list[_Block]:
        first = first_row // table.partition_rows
        indexes = range(len(counts))[first : first + task_rows // table.partition_rows]
        partitions = list(map(table.read_partition, indexes))
        positions = np.concatenate([partition.positions for partition in partitions])
        columns = {schema.key: (positions % BLOCK_PATIENTS).astype(np.uint16)}
        for name in partitions[0].columns:
            values = np.concatenate([partition.columns[name] for partition in partitions])
            columns[name] = code_ordinals[name].take(values) if name in code_ordinals else values
        del partitions
        rows = range(first_row, min(first_row + task_rows, stop_row) + 1, BLOCK_PATIENTS)
        bounds = pairwise(positions.searchsorted(np.array(rows, positions.dtype)))
        return [
            encode_block(index, {name: values[start:stop] for name, values in columns.items()})
            for index, (start, stop) in enumerate(bounds, first_row // BLOCK_PATIENTS)
        ]

    event_bytes = _SORT_BYTES_PER_EVENT + _BYTES_PER_VALUE * len(table.declaration.columns)
    task_bytes = max(counts, default=0) * (task_rows // table.partition_rows) * event_bytes
    thread_count = max(1, min(options.threads, options.memory_limit_bytes // (task_bytes + 1)))
    tasks = map_in_order(encode_blocks, range(0, stop_row, task_rows), thread_count)
    return chain.from_iterable(tasks)


def _encode_block(
    schema: Schema, table: SortedTable, block_index: int, columns: dict[str, Array]
) -> _Block:
    event_count = len(columns[schema.key])
    keys = np.arange(event_count, dtype=np.int64)
    if index_name := find_index_column(schema, table.declaration):
        keys.view(np.uint32)[1::2] = columns[index_name]
        keys.sort()
    codes = keys.view(np.uint32)[1::2]
    starts = np.flatnonzero(np.concatenate([[event_count > 0], codes[1:] != codes[:-1]]))
    runs = np.empty(len(starts), RUN_DTYPE)
    runs["code"], runs["block"] = codes[starts], block_index
    runs["start"], runs["stop"] = starts, np.append(starts, event_count)[1:]
    codes[:] = 0  # Leaves each event's former index in `keys`.
    return runs, [
        pack_values(columns[name].take(keys).astype(np.uint64), column.width)
        for name, column in list_packed_columns(schema, table.declaration).items()
    ]
