"""Writes sorted event tables in the layout of layout.py, a few blocks at a time."""

from collections import defaultdict
from collections.abc import Mapping
from contextlib import ExitStack
from functools import partial
from itertools import chain

import numpy as np

from stickystats.query.events.planning.domains import PATIENT_BITS, SEGMENT_LENGTH
from stickystats.query.events.planning.indexes import OBSERVED_COLUMN, list_index_columns
from stickystats.query.events.planning.vectors import CODE_BITS
from stickystats.query.schema.event_tables import DATE_COLUMNS
from stickystats.query.schema.model import Schema
from stickystats.store.build.event_input import EventPartition, SortedTable
from stickystats.store.build.indexing import write_vocabulary
from stickystats.store.build.memory import count_threads, get_buffer_bytes
from stickystats.store.build.output import Array, StoreOutput
from stickystats.store.encoding import get_ordinal_dtype
from stickystats.store.events._events import pack_values
from stickystats.store.events.layout import (
    BLOCK_PATIENTS,
    RUN_DTYPE,
    SEGMENT_DTYPE,
    EventsLayout,
    TableLayout,
    count_blocks,
    list_packed_columns,
)
from stickystats.store.events.run_file import RunFile
from stickystats.store.options import LoadError, LoadOptions, Progress, ProgressCallback
from stickystats.store.parallel import map_in_order

# The peak memory of a block's encoding is this many bytes and copies of its record per event, if
# each event is a segment and a run. A later index adds the former again.
_INDEX_BYTES_PER_EVENT = 56
_RECORD_COPIES = 2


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
    periods = tables.get(schema.observation_periods or "")
    thread_counts = {
        name: count_threads(_list_block_sizes_bytes(schema, table), options)
        for name, table in tables.items()
    }
    for name, table in tables.items():
        start_offset, offsets = output.size_bytes, []
        code_ordinals = {
            column: np.array([*map(ordinals.__getitem__, vocabulary), 0], np.uint32)
            for column, vocabulary in table.vocabularies.items()
        }
        write_block = partial(_write_block, schema, table, periods, code_ordinals, output)
        with ExitStack() as stack:
            run_files = [
                RunFile(stack.enter_context(output.create_temporary_file()), len(codes), output)
                for _ in list_index_columns(schema, table.declaration)
            ]
            blocks = map_in_order(write_block, range(block_count), thread_counts[name])
            for runs, block_offsets in blocks:
                offsets.append(block_offsets)
                for run_file in run_files:
                    run_file.append_block(runs.pop(0))
                completed = len(layouts) * block_count + len(offsets)
                on_progress(Progress("write_events", completed, len(tables) * block_count))
            indexes = [it.write_index(get_buffer_bytes(options)) for it in run_files]
        layouts[name] = TableLayout(indexes, output.append_array(np.array(offsets, np.uint64)))
        output.table_ranges[name] = range(start_offset, output.size_bytes)
    text_offsets_offset = write_vocabulary(output, [code.encode() for code in codes])
    return EventsLayout(len(codes), text_offsets_offset, layouts)


def _list_block_sizes_bytes(schema: Schema, table: SortedTable) -> list[int]:
    columns = table.declaration.columns
    record_bytes = sum(4 if it.type == "code" else get_ordinal_dtype(it).itemsize for it in columns)
    index_count = len(list_index_columns(schema, table.declaration))
    event_bytes = _INDEX_BYTES_PER_EVENT * index_count + _RECORD_COPIES * record_bytes
    counts, step = table.partition_event_counts, BLOCK_PATIENTS // table.partition_rows
    return [
        event_bytes * sum(counts[index : index + step]) for index in range(0, len(counts), step)
    ]


def _append_arrays(arrays: list[bytes], output: StoreOutput) -> Array:
    """Write `arrays` with no padding between them, and return the offset of each."""
    sizes_bytes = list(map(len, arrays))
    offsets = np.cumsum([output.reserve_bytes(sum(sizes_bytes)), *sizes_bytes[:-1]])
    for offset, array in zip(offsets.tolist(), arrays, strict=True):
        output.write_array(offset, np.frombuffer(array, np.uint8))
    return offsets


def _read_block(
    schema: Schema, table: SortedTable, periods: SortedTable | None, block_index: int
) -> dict[str, list[Array]]:
    """Return the parts of each column. The key is the patient's index in the block."""
    step, columns = BLOCK_PATIENTS // table.partition_rows, defaultdict[str, list[Array]](list)
    for index in range(len(table.partition_event_counts))[block_index * step :][:step]:
        partition = table.read_partition(index)
        if table is not periods:
            table.delete_partition(index)
        for name, values in partition.columns.items():
            columns[name].append(values)
        columns[schema.key].append((partition.positions % BLOCK_PATIENTS).astype(np.uint16))
        if periods:
            keys, bounds = (
                _build_date_keys(table, partition, "start"),
                periods.read_partition(index),
            )
            starts, ends = (_build_date_keys(periods, bounds, name) for name in DATE_COLUMNS)
            is_observed = keys <= np.append(-1, ends).take(starts.searchsorted(keys, "right"))
            columns[OBSERVED_COLUMN.name].append(is_observed)
    return columns


def _build_date_keys(table: SortedTable, partition: EventPartition, name: str) -> Array:
    """Return non-negative keys in the order of position and the date `name`."""
    (minimum,) = [column.minimum for column in table.declaration.columns if column.name == name]
    keys = partition.positions.astype(np.int64)
    keys <<= 24
    keys += minimum + (1 << 23)
    keys += partition.columns[name]
    return keys


def _write_block(
    schema: Schema,
    table: SortedTable,
    periods: SortedTable | None,
    code_ordinals: dict[str, Array],
    output: StoreOutput,
    block_index: int,
) -> tuple[list[Array], Array]:
    """Return each index's runs, and the offsets of TableLayout. Blocks are written in any order."""
    parts = _read_block(schema, table, periods, block_index)

    def read_column(name: str) -> Array:
        values = np.concatenate(parts[name])
        return code_ordinals[name].take(values) if name in code_ordinals else values

    first_name, *other_names = list_index_columns(schema, table.declaration)
    order = np.arange(sum(map(len, parts[schema.key])), dtype=np.int64)
    if first_name:
        order.view(np.uint32)[1::2] = read_column(first_name)
        order.sort()
    codes = order.view(np.uint32)[1::2].copy()
    order.view(np.uint32)[1::2] = 0  # Leaves each event's former index.
    patients = read_column(schema.key).take(order)
    other_columns = [read_column(name or "").take(order) for name in other_names]
    packed_arrays = [
        pack_values(read_column(name).take(order).astype(np.uint64), column.width)
        for name, column in list_packed_columns(schema, table.declaration).items()
    ]
    parts.clear()
    del order
    positions, words = _split_segments(patients, codes)
    runs, arrays = [_list_runs(positions, codes.take(positions), block_index)], [words.tobytes()]
    for other_codes in other_columns:
        positions, words = _split_segments(patients, codes, other_codes)
        keys = other_codes.take(positions).astype(np.uint64) << PATIENT_BITS
        keys |= words // SEGMENT_LENGTH
        indexes = np.argsort(keys, kind="stable")
        indexes = indexes[np.count_nonzero(keys < BLOCK_PATIENTS) :]  # No set contains null.
        positions, segments = positions.take(indexes), np.empty(len(indexes), SEGMENT_DTYPE)
        segments["word"], segments["position"] = words.take(indexes), positions
        segments["code"] = codes.take(positions)
        runs.append(_list_runs(positions, other_codes.take(positions), block_index))
        arrays.append(segments.tobytes())
    return runs, _append_arrays(arrays + packed_arrays, output)


def _mark_changes(*arrays: Array) -> Array:
    """Return a mask of the first element, and of those at which any of `arrays` changes."""
    is_start = np.zeros(len(arrays[0]), bool)
    is_start[:1] = True
    for array in arrays:
        is_start[1:] |= array[1:] != array[:-1]
    return is_start


def _split_segments(patients: Array, *code_arrays: Array) -> tuple[Array, Array]:
    """Return each segment's position and word."""
    offsets = np.arange(len(patients), dtype=np.uint32)  # Then, from the start of the group.
    offsets -= np.maximum.accumulate(offsets * _mark_changes(patients, *code_arrays))
    positions = np.flatnonzero(offsets & SEGMENT_LENGTH - 1 == 0)
    words = np.diff(positions, append=len(patients)).astype("<u2")
    words += SEGMENT_LENGTH * patients.take(positions) - 1
    return positions, words


def _list_runs(positions: Array, codes: Array, block_index: int) -> Array:
    """`positions` and `codes` have one element per segment."""
    starts = np.flatnonzero(_mark_changes(codes))
    runs = np.empty(len(starts), RUN_DTYPE)
    runs["code"], runs["block"], runs["position"] = codes[starts], block_index, positions[starts]
    runs["start"], runs["stop"] = starts, np.append(starts, len(codes))[1:]
    return runs
