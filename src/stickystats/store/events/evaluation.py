"""Binds a program of query/events/planning to a store's file, and runs it."""

import mmap
import random
from collections import deque
from collections.abc import Callable, Mapping
from functools import cache, partial

import numpy as np

from stickystats.query.events.planning.domains import CodeBounds, Domain
from stickystats.query.events.planning.vectors import MAX_INDEX, NULL, Vector, list_domains
from stickystats.query.schema.model import Column, Schema
from stickystats.query.statistics.work import get_plane_count
from stickystats.store.build.output import Array, read_array
from stickystats.store.encoding import get_null_ordinal
from stickystats.store.events import _events
from stickystats.store.events.layout import count_blocks
from stickystats.store.events.plan import EventPlan
from stickystats.store.events.stopping import ScanStopper
from stickystats.store.events.tables import EventTables
from stickystats.store.layout import Layout, count_chunks
from stickystats.store.scan._scan import BLOCK_ROWS, CHUNK_ROWS, LINE_BYTES
from stickystats.store.scan.delay import sample_delay_s

# Each evaluation draws its limit. At a fixed one, a single event could always split a batch.
BATCH_BYTES_RANGE = (4 << 20, 12 << 20)
# Larger outputs are scanned block by block. At a fixed limit, one row could always decide that.
OUTPUT_BYTES_RANGE = (32 << 20, 64 << 20)
INSTRUCTION_SET = _events.get_instruction_sets()[0]

# Sets, in each bitmap, the rows that have a code within the bounds in the named column.
BitmapFiller = Callable[[Mapping[tuple[str, CodeBounds], Array]], object]
# Scans the outputs, which have one block each, with the given source for `_scan.scan_rows`.
BlockScanner = Callable[[Mapping[str, Array], object], object]

_MAX_IDLE_ARENA_BYTES = 64 << 20

_idle_arenas = deque[object](maxlen=8)  # Their reuse saves page faults.
_random = random.SystemRandom()


class EventEvaluation:
    """One run of one program. `schema` has the store's columns and the derived ones."""

    def __init__(
        self,
        mapping: mmap.mmap,
        layout: Layout,
        tables: EventTables,
        schema: Schema,
        row_count: int,
    ) -> None:
        self._tables = tables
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
        scan_blocks: BlockScanner | None = None,
        stopper: ScanStopper | None = None,
    ) -> dict[str, Array]:
        """Return each derived column's planes. Raises ValueError if the file is inconsistent.

        With `scan_blocks`, the planes have one block of rows at a time, and only it reads them.
        """
        program, stopper = plan.program, stopper or ScanStopper(plan.patient_time_s)
        if scan_blocks:
            self._output_plane_bytes = BLOCK_ROWS // 8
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
        if self._bitmaps:
            fill_bitmaps(self._bitmaps)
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
        try:
            arena = _idle_arenas.pop()
        except IndexError:
            arena = _events.create_arena()
        # The first possible stop would show when the scan for the bitmaps ended.
        with stopper.allow_stop(sample_delay_s(plan.patient_time_s) if self._bitmaps else 0):
            arena_bytes = _events.run_program(arena, *arguments)
        if arena_bytes <= _MAX_IDLE_ARENA_BYTES:
            _idle_arenas.append(arena)
        return self._outputs

    def _add_search(self, bounds: CodeBounds) -> int:
        return self._search_numbers.setdefault(bounds, len(self._search_numbers))

    def _describe_dictionary(self) -> tuple[Array, list[tuple[CodeBounds, int]]]:
        searches = [(bounds, _random.getrandbits(64)) for bounds in self._search_numbers]
        return self._tables.text_offsets, searches

    def _describe_scan(self, scan: Domain) -> tuple[int | None, Array, Array, Array, int, int]:
        search_number = None if scan.bounds is None else self._add_search(scan.bounds)
        return search_number, *self._tables.indexes[scan.table or "", scan.index_number]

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


def can_keep_outputs(columns: list[Column], row_count: int) -> bool:
    """Return whether the planes of `columns` are small enough to be computed before their scan."""
    size_bytes = sum(map(get_plane_count, columns)) * row_count // 8
    return size_bytes < _random.randint(*OUTPUT_BYTES_RANGE)


def _allocate_planes(size_bytes: int) -> Array:
    """A new mapping would cost page faults, whereas the heap's memory is reused."""
    array = np.zeros(size_bytes + LINE_BYTES, np.uint8)
    return array[-array.__array_interface__["data"][0] % LINE_BYTES :][:size_bytes]


@cache
def _get_padding_bytes() -> bytes:
    return random.randbytes(_events.PADDING_BYTES)


def _describe_planes(column: Column) -> tuple[int, int, int]:
    return get_plane_count(column), column.minimum, get_null_ordinal(column)
