"""The most time that one patient can add to an evaluation, from the request and the schema alone.

A unit is 1 ns in the kernels of store/events, which `python -m benchmarks.event_scan patient`
compares with measurements. An event has one table and one code per index, so it costs the sum of
the scans that include it. The costliest patient has `max_events` of the costliest event.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from stickystats.query.errors import TooCostly
from stickystats.query.events import limits
from stickystats.query.events.nodes import Node
from stickystats.query.events.planning.domains import (
    PATIENT_BITS,
    PATIENTS,
    SEGMENT_LENGTH,
    CodeBounds,
    Domain,
    count_patient_segments,
    get_max_weight,
)
from stickystats.query.events.planning.variants import Variant, add_semi_joins, plan_variants
from stickystats.query.events.planning.vectors import Vector, list_domains
from stickystats.query.schema.model import DEFAULT_MAX_EVENTS, Schema

_SET_ITEMS = 512  # See search_rectangles.
_MAX_SHUFFLED_BITS = 24  # A wider column is unpacked without vector instructions.
_CACHED_COUNT = 2**17  # Longer vectors leave the L2 cache.
_UNCACHED_FACTOR = 1.6
_CACHED_STEP_COUNT, _RELOAD_WORK = 64, 1.0  # After more steps, a vector is read from memory.
# Longer vectors exceed the memory that a scan touches in advance. This also limits their length.
_MAX_RESERVED_COUNT, _PAGE_FAULT_WORK = 2**21, 60.0
_CACHED_SCAN_COUNT, _SEGMENT_RELOAD_WORK = 32, 8.0  # All scans are selected before any runs.
# A patient's own codes add cache misses to each search of the dictionary, per bound of the set and
# at most per event.
_BOUND_WORK, _DICTIONARY_CODE_WORK = 90.0, 4.5
_BATCH_COUNT = 1.5
MAX_SCALING_BYTES = 80 << 20  # As in machine.c.
_MAX_SCRATCH_BYTES, _SEGMENT_BYTES = 80, 16  # Per element.
_SCAN_WORK = 1000.0  # Selecting no segment in one more batch.
_STEP_WORK = 100.0  # Starting a kernel in one more batch.
ROW_CODE_WORK = 62.0  # Per code of a `codes` column, and set.
_SEARCH_STEP_WORK = 0.9  # Per element.
# Per segment. The first is selecting it. A short one also misses the caches in each column.
_SELECTION_WORK, _SUPPORT_WORK, _COLUMN_MISS_WORK = 3.0, 1.0, 8.0
_RUN_WORK = 45.0
# A later index is read without vector instructions. Like a scan with a source, it can have a short
# segment per event, and no run's work that would cover the slowest of their cache misses.
_SCATTERED_SEGMENT_WORK = 6.0
# Semi-joins lengthen the delay by at most this, and can shorten the real scan many times.
_MAX_SEMI_JOIN_WORK_RATIO = 1.25


class _KernelWork(NamedTuple):
    """The first two are per element, with 32-bit vectors."""

    result: float = 0
    last_operand: float = 0
    segment: float = 0
    wide_factor: float = 2.0  # With 64-bit vectors.


_VECTORIZED_WORK = _KernelWork(0.2)
_KERNEL_WORKS = {
    "read_column": _KernelWork(0.1, segment=4, wide_factor=4),
    "test_column": _KernelWork(0.1, segment=13, wide_factor=1),
    "read_codes": _KernelWork(0.1, segment=2),
    "repeat_values": _KernelWork(0.1, segment=2),
    "count_segments": _KernelWork(0.15, 0.05, segment=4),
    "reduce_segments": _KernelWork(0.3, 0.05, segment=5),
    "reduce_starts": _KernelWork(0.3, segment=5, wide_factor=1),
    "read_planes": _KernelWork(3),
    "write_planes": _KernelWork(3),
    "concatenate_vectors": _KernelWork(0.3),
    "gather_values": _KernelWork(1.0),
    "map_values": _KernelWork(0.8),
    "extract_years": _KernelWork(0.7, wide_factor=8),
    "multiply_values": _KernelWork(0.2, wide_factor=4),
    "divide_values": _KernelWork(20, wide_factor=1.2),
    "scatter_values": _KernelWork(0.1, 1.0),
    "reduce_sum": _KernelWork(0.1, 2.8, wide_factor=1.2),
    "reduce_extreme": _KernelWork(0.2, 3.5, wide_factor=1.2),
    "accumulate_values": _KernelWork(0.4),
    "find_group_maxima": _KernelWork(2.5, wide_factor=1.2),
    "sort_keys": _KernelWork(11, wide_factor=1.2),
    "sort_indexes": _KernelWork(13, wide_factor=1.2),
    "rank_keys": _KernelWork(0.9, 0.9),
    "rank_pairs": _KernelWork(1.8, 1.8),
    "mark_distinct": _KernelWork(9, wide_factor=1.2),
    "merge_eras": _KernelWork(6, wide_factor=1.2),
    "reduce_ranges": _KernelWork(60, 5, wide_factor=1.3),
    "sum_rectangles": _KernelWork(150, 55, wide_factor=1.3),
    "search_rectangles": _KernelWork(40, 0.1, wide_factor=1.2),  # Per _SET_ITEMS inner events.
}


def plan_program(outputs: Mapping[str, Node], schema: Schema) -> list[Vector]:
    """Return the variant with the least work, with semi-joins unless those add too much.

    They can, where filters then no longer share a scan.
    """
    variant = _choose_variant(outputs, schema)
    if joined := add_semi_joins(outputs, schema, variant):
        max_work = _MAX_SEMI_JOIN_WORK_RATIO * get_patient_work(variant.program, schema)
        if _get_cost(joined.program, schema) <= (False, max_work):
            return joined.program
    return variant.program


def _choose_variant(
    outputs: Mapping[str, Node], schema: Schema, max_code_count: float = math.inf
) -> Variant:
    """A merged scan can cost more."""
    variants = plan_variants(outputs, schema, max_code_count)
    if len(variants) == 1:
        return variants[0]
    return min(variants, key=lambda variant: _get_cost(variant.program, schema))


def _get_cost(program: list[Vector], schema: Schema) -> tuple[bool, float]:
    """Return whether `program` exceeds a limit, and its work. Lower is better."""
    try:
        return False, _check_program(program, schema)
    except TooCostly:
        return True, get_patient_work(program, schema)


def get_patient_work(program: list[Vector], schema: Schema) -> float:
    fixed_work, event_work = _get_works(program, schema)
    return fixed_work + event_work * schema.max_events


def _get_works(program: list[Vector], schema: Schema) -> tuple[float, float]:
    """Return the costliest patient's work apart from the events, and that of each event."""
    event_works, segment_works = (
        defaultdict[Domain, float](float),
        defaultdict[Domain, float](float),
    )
    is_wide, miss_works, fixed_work = (
        any(vector.is_wide for vector in program),
        defaultdict[Domain, float](float),
        0.0,
    )
    positions: dict[Vector, int] = {}  # Of the last step that read or wrote each one.
    for position, vector in enumerate(program):
        for operand in vector.operands:
            if position - positions[operand] > _CACHED_STEP_COUNT and operand.constant is None:
                event_works[operand.domain] += _RELOAD_WORK * (1 + is_wide)
            positions[operand] = position
        positions[vector] = position
        work, last_domain = _get_kernel_work(vector), (vector, *vector.operands)[-1].domain
        factor = work.wide_factor if is_wide else 1
        event_works[vector.domain] += factor * work.result
        event_works[last_domain] += factor * work.last_operand
        if work.segment:
            scan = vector.domain if vector.domain.table else last_domain
            segment_works[scan] += factor * work.segment
            miss_works[scan] += _COLUMN_MISS_WORK * bool(vector.reference)
        if vector.reference and vector.reference.kind == "code_ids":
            fixed_work += _get_search_work(vector.reference.bounds, schema)
        if vector.reference and vector.reference.kind == "patient_codes":
            fixed_work += schema.max_row_codes * ROW_CODE_WORK
    domains = list_domains(program)
    for domain in domains:
        event_works[domain] *= _UNCACHED_FACTOR if domain.max_count > _CACHED_COUNT else 1
        event_works[domain] += _PAGE_FAULT_WORK * (domain.max_count > _MAX_RESERVED_COUNT)
    for domain in reversed(domains):
        for part in domain.parts:
            event_works[part] += event_works[domain]
        for other in domain.support:
            segment_works[other] += _SUPPORT_WORK
        if domain.table:
            segment_work = _SELECTION_WORK + segment_works[domain]
            segment_work += _SEGMENT_RELOAD_WORK * (len(domains) > _CACHED_SCAN_COUNT)
            is_scattered = miss_works[domain] > 0 if domain.source else domain.index_number > 0
            short_work = segment_work + miss_works[domain] + _SCATTERED_SEGMENT_WORK * is_scattered
            fixed_work += _SCAN_WORK
            if (short_count := domain.count_short_segments()) is None:
                event_works[domain] += short_work  # Each event can be a segment.
            else:
                event_works[domain] += segment_work / SEGMENT_LENGTH
                fixed_work += short_count * short_work
            if domain.source:
                continue
            fixed_work += 2 * _get_search_work(domain.bounds or (), schema)
            if (run_count := domain.count_runs()) is None:
                event_works[domain] += _RUN_WORK
            else:
                fixed_work += run_count * _RUN_WORK
    # The patient can cause one more block or batch, whose vectors have all patients of a block.
    patient_work = event_works[PATIENTS] * (
        _UNCACHED_FACTOR if len(program) > _CACHED_STEP_COUNT else 1
    )
    batch_work = patient_work * (1 << PATIENT_BITS) + len(program) * _STEP_WORK
    fixed_work += count_added_batches(program, domains, is_wide) * batch_work
    return fixed_work, get_max_weight(event_works)


def count_added_batches(program: list[Vector], domains: list[Domain], is_wide: bool) -> float:
    """Return a bound on the mean number of batches that one patient adds.

    A block is halved until it fits the patient's size plus a random limit. That limit grows with
    the patient's size only up to MAX_SCALING_BYTES. Each doubling beyond it can add one halving.
    """
    counts = [domain.max_count for domain in domains]
    size_bytes = _MAX_SCRATCH_BYTES * max(counts) + _SEGMENT_BYTES * sum(counts)
    size_bytes += (8 if is_wide else 4) * sum([vector.domain.max_count for vector in program])
    return _BATCH_COUNT + math.log2(max(1, size_bytes / MAX_SCALING_BYTES))


def check_event_work(outputs: Iterable[Node], schema: Schema) -> int:
    """Return one patient's work without semi-joins. Raises TooCostly for any limit on the cost.

    `plan_program` adds semi-joins only within those limits.
    """
    nodes = {node.column_name: node for node in outputs}
    return _check_program(_choose_variant(nodes, schema, limits.MAX_PLANNED_CODES).program, schema)


def _check_program(program: list[Vector], schema: Schema) -> int:
    fixed_work, event_work = _get_works(program, schema)
    work = math.ceil(fixed_work + event_work * schema.max_events)
    advice = (
        "use fewer criteria, merge the code sets of a union, or apply the criteria to first(events)"
    )
    check_cost("work per patient", work, limits.MAX_EVENT_WORK, advice)
    check_cost("work per event", math.ceil(event_work), limits.MAX_WORK_PER_EVENT, advice)
    segment_count = count_patient_segments(list_domains(program), schema.max_events)
    size_bytes = _estimate_patient_bytes(program, segment_count)
    check_cost("memory per patient in bytes", size_bytes, get_max_patient_bytes(schema), advice)
    advice = "use fewer sets, or split the request"
    kinds = [vector.reference.kind for vector in program if vector.reference]
    description = "number of code sets on the patients' `codes` columns"
    check_cost(description, kinds.count("patient_codes"), limits.MAX_PATIENT_CODE_SETS, advice)
    return work


def check_cost(description: str, cost: int, limit: int, advice: str) -> None:
    if cost > limit:
        raise TooCostly(
            f"the request's {description} is {cost:,}, and the limit is {limit:,}; {advice}"
        )


def get_memory_share(program: list[Vector], schema: Schema, segment_count: int) -> float:
    """`segment_count` is that of `count_patient_segments`."""
    return _estimate_patient_bytes(program, segment_count) / get_max_patient_bytes(schema)


def get_max_patient_bytes(schema: Schema) -> int:
    return (
        limits.MAX_PATIENT_BYTES * max(schema.max_events, DEFAULT_MAX_EVENTS) // DEFAULT_MAX_EVENTS
    )


def _estimate_patient_bytes(program: list[Vector], segment_count: int) -> int:
    """Estimate `measure_largest_patient` of machine.c. A vector is kept until its last use."""
    domains, live_vectors = list_domains(program), set[Vector]()
    length = max_length = 0
    for vector in reversed(program):
        for operand in {*vector.operands} - live_vectors:
            live_vectors.add(operand)
            length += operand.domain.max_count
        max_length = max(max_length, length)
        length -= vector.domain.max_count * (vector in live_vectors)
    return (
        (8 if any(vector.is_wide for vector in program) else 4) * max_length
        + _MAX_SCRATCH_BYTES * max([domain.max_count for domain in domains])
        + _SEGMENT_BYTES * segment_count
    )


def _get_search_work(bounds: CodeBounds, schema: Schema) -> float:
    return min(len(bounds) * _BOUND_WORK, schema.max_events * _DICTIONARY_CODE_WORK)


def _get_kernel_work(vector: Vector) -> _KernelWork:
    work = _KERNEL_WORKS.get(vector.kernel, _VECTORIZED_WORK)
    if vector.kernel == "test_bounds" and (reference := vector.reference):
        return _KernelWork(
            (len(reference.bounds or reference.values).bit_length() + 1) * _SEARCH_STEP_WORK
        )
    if vector.kernel == "search_rectangles":
        set_count = vector.operands[-1].domain.max_count // _SET_ITEMS + 1
        return work._replace(
            result=work.result * set_count, last_operand=15 + work.last_operand * set_count
        )
    if vector.kernel == "read_column" and vector.high - vector.low >= 1 << _MAX_SHUFFLED_BITS:
        return _KERNEL_WORKS["test_column"]
    return work
