"""Binds a program of query/events/planning to a store's file, and runs it."""

import mmap
import random
from collections import deque
from collections.abc import Callable, Mapping
from contextlib import ExitStack
from functools import cache, partial
from typing import Any, NamedTuple

import numpy as np

from stickystats.query.events.planning.domains import CodeBounds, Domain
from stickystats.query.events.planning.vectors import MAX_INDEX, NULL, Vector, list_domains
from stickystats.query.events.work import MAX_SCALING_BYTES, get_max_patient_bytes
from stickystats.query.schema.model import Column, Schema
from stickystats.query.statistics.work import get_plane_count
from stickystats.store.build.output import Array, read_array
from stickystats.store.encoding import get_null_ordinal
from stickystats.store.events import _events
from stickystats.store.events.delay import (
    get_patient_bitmap_time_s,
    get_worker_padding,
    sample_max_thread_count,
)
from stickystats.store.events.layout import count_blocks
from stickystats.store.events.plan import EventPlan
from stickystats.store.events.stopping import ScanStopper
from stickystats.store.events.streaming import TableStream
from stickystats.store.events.tables import EventTables
from stickystats.store.events.threads import ThreadAllocator
from stickystats.store.layout import Layout, count_chunks
from stickystats.store.scan._scan import BLOCK_ROWS, CHUNK_ROWS, LINE_BYTES
from stickystats.store.scan.delay import sample_delay_s

# Each evaluation draws its limit. At a fixed one, a single event could always split a batch.
BATCH_BYTES_RANGE = (4 << 20, 12 << 20)
# Larger outputs are computed in ranges of rows. At a fixed limit, one row could always decide that.
OUTPUT_BYTES_RANGE = (32 << 20, 64 << 20)
INSTRUCTION_SET = _events.get_instruction_sets()[0]

# Sets, in each bitmap, the rows that have a code within the bounds in the named column.
BitmapFiller = Callable[[Mapping[tuple[str, CodeBounds], Array]], object]
# Scans the outputs, which start with one block, with the given source for `_scan.scan_rows`.
BlockScanner = Callable[[Mapping[str, Array], object], object]

_MAX_IDLE_ARENA_BYTES = 64 << 20
_BATCH_BYTES_PER_PATIENT = 4 << 20  # As in machine.c.

_idle_arenas = deque[object](maxlen=8)  # Their reuse saves page faults.
_random = random.SystemRandom()


class ScanOptions(NamedTuple):
    is_delayed: bool = True
    stopper: ScanStopper | None = None
    threads: ThreadAllocator | None = None  # Without one, the scan has only its calling thread.
    analyst: str = ""


class EventEvaluation:
    """One run of one program. `schema` has the store's columns and the derived ones."""

    def __init__(
        self,
        mapping: mmap.mmap,
        layout: Layout,
        tables: EventTables,
        schema: Schema,
        row_count: int,
        stream: TableStream | None = None,
    ) -> None:
        self._tables = tables
        self._stream = stream
        self._mapping = mapping
        self._layout = layout
        self._schema = schema
        self._row_count = row_count
        self._plane_bytes = count_chunks(row_count) * CHUNK_ROWS // 8
        self._output_plane_bytes = self._plane_bytes
        self._dtype: np.dtype[np.signedinteger] = np.dtype(np.int64)  # Of every vector.
        self._outputs: dict[str, Array] = {}
        self._bitmaps: dict[tuple[str, CodeBounds], Array] = {}
        self._search_numbers: dict[CodeBounds, int] = {}

    def compute_planes(
        self,
        plan: EventPlan,
        fill_bitmaps: BitmapFiller,
        delay_s: float,
        options: ScanOptions,
        scan_blocks: BlockScanner | None = None,
        range_count: int = 1,
    ) -> dict[str, Array]:
        """Return each derived column's planes. Raises ValueError if the file is inconsistent.

        With `scan_blocks`, the planes have one of `range_count` ranges of rows at a time, and only
        it reads them.
        """
        program, stopper = plan.program, options.stopper or ScanStopper(plan.patient_time_s)
        threads, stream = options.threads or ThreadAllocator(), self._stream
        max_thread_count = sample_max_thread_count(self._row_count, range_count)
        # A worker would pad during each read.
        max_worker_count = 0 if stream else min(threads.max_thread_count, max_thread_count) - 1
        range_length = 1  # In blocks of store/scan.
        if max_worker_count:
            range_length = -(-self._row_count // (range_count * BLOCK_ROWS))
        if scan_blocks:
            self._output_plane_bytes = range_length * BLOCK_ROWS // 8
        self._dtype = np.dtype(np.int64 if any(item.is_wide for item in program) else np.int32)
        domains = {domain: number for number, domain in enumerate(list_domains(program))}
        indexes = {vector: index for index, vector in enumerate(program)}
        steps = [
            (
                vector.kernel,
                domains[vector.domain],
                tuple([indexes[operand] for operand in vector.operands]),
                *self._resolve_reference(vector),
            )
            for vector in program
        ]
        arguments = (
            INSTRUCTION_SET,
            self._dtype.itemsize,
            self._mapping,
            count_blocks(self._row_count),
            [
                (
                    self._describe_scan(domain) if domain.table else None,
                    tuple([domains[part] for part in domain.parts or domain.support]),
                    min(domain.max_count, MAX_INDEX),
                    domains[domain.source] if domain.source else 0,
                )
                for domain in list(domains)[1:]
            ],
            steps,
            min(plan.patient_segment_count, MAX_INDEX),
            _random.randint(*BATCH_BYTES_RANGE),
            self._describe_dictionary(),
            _get_padding_bytes(),
            delay_s,
            _random.getrandbits(64),
            stopper.requested_at_ns,
            stopper.duration_s,
            partial(scan_blocks, self._outputs) if scan_blocks else None,
        )
        bound_count = sum(len(bounds) for bounds in self._search_numbers)
        bound_count += sum(len(domain.bounds or ()) for domain in domains if not domain.source)
        worker_padding = get_worker_padding(
            plan.patient_time_s * options.is_delayed, self._row_count, bound_count
        )
        # Work that the threads do not share needs its own delay, in wall time.
        serial_time_s = stream.patient_time_s if stream else 0
        if max_worker_count:
            serial_time_s += len(self._bitmaps) * get_patient_bitmap_time_s(self._schema)
        # The first possible stop would show when the scan for the bitmaps ended.
        stop_delay_s = sample_delay_s(plan.patient_time_s) if self._bitmaps else 0
        with ExitStack() as cleanup:
            # Other scans see the grant in their thread counts, so it encloses every step.
            grant = cleanup.enter_context(
                threads.reserve_workers(
                    options.analyst, max_worker_count, self._estimate_scratch_bytes(plan)
                )
            )
            if self._bitmaps:
                fill_bitmaps(self._bitmaps)
            cleanup.enter_context(stopper.allow_stop(stop_delay_s, reads_disk=bool(stream)))
            if serial_time_s and options.is_delayed:
                # The sleep's end shows in the CPU load, so it must be independent of `delay_s`.
                stopper.wait_for_request(sample_delay_s(serial_time_s))
            if stream:
                cleanup.callback(stream.discard_extents)
            _run_in_arena(
                *arguments,
                (range_count, range_length),
                partial(stream.load_block, stopper.is_requested) if stream else None,
                (grant, max_worker_count, *worker_padding),
            )
        return self._outputs

    def _estimate_scratch_bytes(self, plan: EventPlan) -> int:
        """Estimate the largest result of `scale_batch_limit` in machine.c."""
        patient_bytes = int(plan.memory_share * get_max_patient_bytes(self._schema))
        scale = 1 + min(patient_bytes, MAX_SCALING_BYTES) / _BATCH_BYTES_PER_PATIENT
        return 1 + patient_bytes + int(BATCH_BYTES_RANGE[1] * scale)

    def _add_search(self, bounds: CodeBounds) -> int:
        return self._search_numbers.setdefault(bounds, len(self._search_numbers))

    def _describe_dictionary(self) -> tuple[Array, list[tuple[CodeBounds, int]]]:
        searches = [(bounds, _random.getrandbits(64)) for bounds in self._search_numbers]
        return self._tables.text_offsets, searches

    def _describe_scan(self, scan: Domain) -> tuple[object, ...]:
        bounds = () if scan.source else scan.bounds
        search_number = None if bounds is None else self._add_search(bounds)
        key = (scan.table or "", scan.index_number)
        if (stream := self._stream) and scan.table in stream.names:
            return search_number, *stream.tables.indexes[key], stream.mapping
        return search_number, *self._tables.indexes[key], None

    def _resolve_reference(self, vector: Vector) -> tuple[tuple[int, ...], object]:
        """Return the kernel's parameters, and its buffer or None."""
        if vector.reference is None:
            return vector.parameters, None
        kind, name, bounds, values = vector.reference
        match kind:
            case "array":
                null = np.iinfo(self._dtype).min
                return vector.parameters, np.array(
                    [null if x == NULL else x for x in values], self._dtype
                )
            case "code_ids":
                return vector.parameters, self._add_search(bounds)
            case "event_column":
                scan = (*vector.operands, vector)[0].domain
                return (*self._tables.columns[scan.table or ""][name], *vector.parameters), None
            case "patient_codes":
                bitmap = self._bitmaps[name, bounds] = _allocate_planes(self._plane_bytes)
                return (1, 0, -1), bitmap
            case "patient_column":
                parameters = _describe_planes(self._schema.get_column(name))
                offset, length = self._layout.planes_offsets[name], self._plane_bytes
                return parameters, read_array(
                    self._mapping, offset, "u1", 0, parameters[0] * length
                )
            case "output":
                parameters = _describe_planes(self._schema.get_column(name))
                self._outputs[name] = _allocate_planes(parameters[0] * self._output_plane_bytes)
                return parameters, self._outputs[name]


def sample_range_count(columns: list[Column], row_count: int) -> int:
    """Return the number of ranges of rows in which the planes of `columns` are computed."""
    size_bytes = sum(map(get_plane_count, columns)) * row_count // 8
    return 1 + size_bytes // max(_random.randint(*OUTPUT_BYTES_RANGE), 1)


def _run_in_arena(*arguments: Any) -> None:
    try:
        arena = _idle_arenas.pop()
    except IndexError:
        arena = _events.create_arena()
    if _events.run_program(arena, *arguments) <= _MAX_IDLE_ARENA_BYTES:
        _idle_arenas.append(arena)


def _allocate_planes(size_bytes: int) -> Array:
    """A new mapping would cost page faults, whereas the heap's memory is reused."""
    array = np.zeros(size_bytes + LINE_BYTES, np.uint8)
    return array[-array.__array_interface__["data"][0] % LINE_BYTES :][:size_bytes]


@cache
def _get_padding_bytes() -> bytes:
    return random.randbytes(_events.PADDING_BYTES)


def _describe_planes(column: Column) -> tuple[int, int, int]:
    return get_plane_count(column), column.minimum, get_null_ordinal(column)
