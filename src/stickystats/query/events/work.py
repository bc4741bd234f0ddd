"""The most time that one patient can add to an evaluation, from the request and the schema alone.

A unit takes up to 2 ns in the kernels of store/events, which `python -m benchmarks.event_scan`
compares with measurements. An event has one table and one index code, so it costs the sum of the
scans that include it. The costliest patient has `max_events` of the costliest event.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from itertools import accumulate

from stickystats.query.errors import TooLarge
from stickystats.query.events.limits import MAX_EVENT_WORK
from stickystats.query.events.nodes import Node
from stickystats.query.events.planning.planner import plan_program
from stickystats.query.events.planning.vectors import (
    PATIENTS,
    CodeBounds,
    Domain,
    Vector,
    allocate_registers,
)
from stickystats.query.schema.model import Schema

_VECTORIZED_WORK = (0.35, 0.0)
# Per element of the result, and per element of the last operand.
_KERNEL_WORKS = {
    "read_column": (1.0, 0.0),
    "gather_values": (0.9, 0.0),
    "map_values": (0.9, 0.0),
    "extract_years": (1.0, 0.0),
    "divide_values": (12.0, 0.0),
    "reduce_sum": (0.0, 0.8),
    "reduce_extreme": (0.0, 2.5),
    "sort_digit": (3.0, 0.0),
    "invert_order": (1.0, 0.0),
    "find_segments": (0.0, 0.8),
    "merge_eras": (4.0, 0.0),
    # A long search needs many periods, which leave fewer events to search for.
    "find_periods": (20.0, 20.0),
    "narrow_ranges": (100.0, 0.0),
    "reduce_ranges": (45.0, 10.0),
    "sum_rectangles": (130.0, 40.0),
    "search_rectangles": (12.0, 1.2),  # Per _SET_ITEMS elements of the last operand.
}
_SET_ITEMS = 512
_SEARCH_STEP_WORK = 1.0
_REGISTER_WORK = 2.5  # The page faults of a longer register.
_RUN_WORK = 20.0  # Per code that no other patient of the block has, and scan.
_RUN_COLUMN_WORK = 4.0
_ROW_CODE_WORK = 31.0  # Per code of a `codes` column, and set.
_WORD_PATIENTS = 64  # Vectors of patients grow by this many elements at a time.
_STEP_WORK = 50.0  # Starting a kernel in one more batch.


def get_patient_work(program: list[Vector], schema: Schema) -> float:
    weights = defaultdict[Domain, float](float)
    for vector in program:
        result_work, operand_work = _get_kernel_works(vector, schema)
        weights[vector.domain] += result_work
        if operand_work:
            weights[vector.operands[-1].domain] += operand_work
    for domain in allocate_registers(program)[1]:
        weights[domain] += _REGISTER_WORK
    for domain in reversed(list(weights)):  # A union follows its parts.
        for part in domain.parts:
            weights[part] += weights[domain]
    fixed_work = weights[PATIENTS] * _WORD_PATIENTS + len(program) * _STEP_WORK
    kinds = Counter([vector.reference.kind for vector in program if vector.reference])
    fixed_work += kinds["patient_codes"] * schema.max_row_codes * _ROW_CODE_WORK
    read_counts = Counter([item.domain for item in program if item.kernel.startswith("read_co")])
    for domain, read_count in read_counts.items():
        run_work = _RUN_WORK + read_count * _RUN_COLUMN_WORK
        code_count = (
            1 if domain.table == schema.observation_periods else _count_codes(domain.bounds)
        )
        if code_count is None or code_count > schema.max_events:
            weights[domain] += run_work
        else:
            fixed_work += code_count * run_work
    return fixed_work + _get_max_weight(weights) * schema.max_events


def check_event_work(outputs: Iterable[Node], schema: Schema) -> int:
    """Return the work that one patient can cause, or raise TooLarge."""
    program = plan_program({node.column_name: node for node in outputs}, schema)
    if (work := math.ceil(get_patient_work(program, schema))) > MAX_EVENT_WORK:
        raise TooLarge(
            f"the request's work per patient is {work:,}, and the limit is {MAX_EVENT_WORK:,}; use "
            "fewer criteria, merge the code sets of a union, or apply the criteria to first(events)"
        )
    return work


def _get_kernel_works(vector: Vector, schema: Schema) -> tuple[float, float]:
    result_work, operand_work = _KERNEL_WORKS.get(vector.kernel, _VECTORIZED_WORK)
    if vector.kernel == "test_bounds" and (reference := vector.reference):
        step_count = len(reference.bounds or reference.values).bit_length() + 1
        return step_count * _SEARCH_STEP_WORK, 0
    if vector.kernel == "search_rectangles":
        length = _get_max_weight(_count_scans(vector.operands[-1].domain)) * schema.max_events
        set_count = length // _SET_ITEMS + 1
        return result_work * set_count, operand_work * set_count
    return result_work, operand_work


def _count_scans(domain: Domain) -> Mapping[Domain, float]:
    """Return how often each scan occurs in a concatenation."""
    totals, level = Counter[Domain](), Counter([domain])
    while level:
        totals += level
        parents, level = level, Counter()
        for parent, count in parents.items():
            for part in parent.parts:
                level[part] += count
    return totals


def _count_codes(bounds: CodeBounds | None) -> int | None:
    """Return the number of codes in a set, or None if it has a prefix."""
    if bounds is None or b"\0".join([*bounds[::2], b""]) != b"".join(bounds[1::2]):
        return None
    return len(bounds) // 2


def _get_max_weight(weights: Mapping[Domain, float]) -> float:
    """Return the greatest total weight of the scans that have one event in common."""
    changes = defaultdict[str, defaultdict[bytes, float]](lambda: defaultdict(float))
    for domain, weight in weights.items():
        if domain.table:
            table_changes = changes[domain.table]
            for bound in (b"",) if domain.bounds is None else domain.bounds:
                table_changes[bound] += weight
                weight = -weight
    totals = [accumulate(map(item.__getitem__, sorted(item))) for item in changes.values()]
    return max([max(total, default=0) for total in totals], default=0)
