"""Binds a program of query/events/planning to a store's file, and runs it."""

import mmap
import random
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from stickystats.query.events.planning.vectors import (
    PATIENTS,
    CodeBounds,
    Domain,
    Vector,
    allocate_registers,
)
from stickystats.query.schema.model import Column, Schema
from stickystats.query.statistics.work import get_plane_count
from stickystats.store.build.output import Array, read_array
from stickystats.store.encoding import get_null_ordinal
from stickystats.store.events import _events
from stickystats.store.events.layout import (
    BLOCK_PATIENTS,
    RUN_DTYPE,
    count_blocks,
    list_packed_columns,
)
from stickystats.store.layout import Layout, count_chunks
from stickystats.store.scan._scan import CHUNK_ROWS, find_codes
from stickystats.store.scan.splitting import MAX_THREADS
from stickystats.store.scan.timeslice import request_long_timeslice

# Each evaluation draws its limit. At a fixed one, a single event could always split a batch.
BATCH_BYTES_RANGE = (32 << 20, 96 << 20)
_ROWS_PER_THREAD = 16 * BLOCK_PATIENTS

# Sets, in each bitmap, the rows that have a code within the bounds in the named column.
BitmapFiller = Callable[[Mapping[tuple[str, CodeBounds], mmap.mmap]], object]

_random = random.SystemRandom()


class EventEvaluation:
    """One run of one program. `schema` has the store's columns and the derived ones."""

    def __init__(self, mapping: mmap.mmap, layout: Layout, schema: Schema, row_count: int) -> None:
        self._mapping = mapping
        self._layout = layout
        self._schema = schema
        self._row_count = row_count
        self._plane_bytes = count_chunks(row_count) * CHUNK_ROWS // 8
        self._columns = {table.name: list_packed_columns(schema, table) for table in schema.tables}
        self._outputs: dict[str, mmap.mmap] = {}
        self._bitmaps: dict[tuple[str, CodeBounds], mmap.mmap] = {}
        self._code_ids: dict[CodeBounds, Array] = {}

    def compute_planes(
        self, program: list[Vector], fill_bitmaps: BitmapFiller
    ) -> dict[str, mmap.mmap]:
        """Return each derived column's planes. Raises ValueError if the file is inconsistent."""
        used_domains = dict.fromkeys([vector.domain for vector in program])
        scans = [domain for domain in used_domains if domain.table]
        unions = [domain for domain in used_domains if domain.parts]
        numbers = {domain: number for number, domain in enumerate([PATIENTS, *scans, *unions])}
        registers, register_domains = allocate_registers(program)
        steps = [
            (
                vector.kernel,
                tuple([registers[item] for item in (vector, *vector.operands)]),
                *self._resolve_reference(vector),
            )
            for vector in program
        ]
        if self._bitmaps:
            fill_bitmaps(self._bitmaps)
        arguments = (
            self._mapping,
            self._row_count,
            list(map(self._select_runs, scans)),
            [tuple([numbers[part] for part in domain.parts]) for domain in unions],
            tuple([numbers[domain] for domain in register_domains]),
            steps,
            _random.randint(*BATCH_BYTES_RANGE),
            bytearray(8),
        )
        # The rounding is random, as in splitting.py. That module's threads stay free for its scans.
        thread_count = min(MAX_THREADS, int(self._row_count / _ROWS_PER_THREAD + _random.random()))
        with ThreadPoolExecutor(MAX_THREADS, "events", request_long_timeslice) as executor:
            futures = [
                executor.submit(_events.run_program, *arguments) for _ in range(thread_count - 1)
            ]
            _events.run_program(*arguments)
            for future in futures:
                future.result()
        return self._outputs

    def _find_codes(self, bounds: CodeBounds) -> Array:
        """Return the number of the dictionary's codes below each bound."""
        if bounds not in self._code_ids:
            events = self._layout.events
            assert events is not None
            search = (events.code_count, events.text_offsets_offset, list(bounds))
            ids = find_codes(self._mapping, search, _random.getrandbits(64))
            self._code_ids[bounds] = np.frombuffer(ids, np.uint32).astype(np.int64)
        return self._code_ids[bounds]

    def _select_runs(self, scan: Domain) -> tuple[bytes, Array, int]:
        events, mapping = self._layout.events, self._mapping
        assert events is not None and scan.table is not None
        table, block_count = events.tables[scan.table], count_blocks(self._row_count)
        starts = read_array(mapping, table.code_starts_offset, "<u8", 0, events.code_count + 2)
        ordinals = [0, -1] if scan.bounds is None else self._find_codes(scan.bounds) + 1
        runs = read_array(mapping, table.runs_offset, RUN_DTYPE, 0, table.run_count)
        column_count = len(self._columns[scan.table])
        return (
            _events.select_runs(runs, starts[ordinals], block_count),
            read_array(mapping, table.column_offsets_offset, "<u8", 0, block_count * column_count),
            column_count,
        )

    def _resolve_reference(self, vector: Vector) -> tuple[tuple[int, ...], object]:
        """Return the kernel's parameters, and its buffer or None."""
        if vector.reference is None:
            return vector.parameters, None
        kind, name, bounds, values = vector.reference
        match kind:
            case "array":
                return vector.parameters, np.array(values, np.int64)
            case "code_ids":
                return vector.parameters, self._find_codes(bounds)
            case "event_column":
                return self._columns[vector.domain.table or ""][name], None
            case "patient_codes":
                bitmap = self._bitmaps[name, bounds] = self._allocate_planes(1)
                return (1, 0, -1), bitmap
            case "patient_column":
                parameters = _describe_planes(self._schema.get_column(name))
                offset, length = self._layout.planes_offsets[name], self._plane_bytes
                return parameters, read_array(
                    self._mapping, offset, "u1", 0, parameters[0] * length
                )
            case "output":
                parameters = _describe_planes(self._schema.get_column(name))
                planes = self._outputs[name] = self._allocate_planes(parameters[0])
                return parameters, planes

    def _allocate_planes(self, plane_count: int) -> mmap.mmap:
        return mmap.mmap(-1, plane_count * self._plane_bytes, mmap.MAP_PRIVATE)


def _describe_planes(column: Column) -> tuple[int, int, int]:
    return get_plane_count(column), column.minimum, get_null_ordinal(column)
