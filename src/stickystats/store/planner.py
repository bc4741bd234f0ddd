"""Compiles statistics into one program for the native scan (native/program.h).

An instruction is (opcode, mask, operand). Instruction i defines bitmap i + 1, a subset of the
bitmap `mask`; bitmap 0 has every row. So a conjunction is a chain, in which each term reads only
the cache lines where the terms before it left a row.
"""

from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import chain
from typing import NamedTuple

from stickystats.query.predicate import And, CategorySet, Constant, HasCode, Or, Predicate, RangeSet
from stickystats.query.schema import Schema
from stickystats.query.statistic import CasesAxis, EdgesAxis, Measure, Statistic, ValuesAxis
from stickystats.store import _scan
from stickystats.store.layout import Layout, RangeIndex, ScalarColumn

_ALL_ROWS = 0
_NO_CELL = -1
_CLAMP_SIDES = (_scan.CLAMP_BELOW, _scan.CLAMP_INSIDE, _scan.CLAMP_ABOVE)

Operand = tuple[object, ...]


class Program(NamedTuple):
    instructions: tuple[Operand, ...]
    aggregations: tuple[Operand, ...]
    output_slices: list[slice]  # Per statistic.
    output_length: int


# A step function of a column's stored values: each interval's start and cell, and a cell's stride.
_Steps = tuple[ScalarColumn, tuple[int, ...], tuple[int, ...], int]


def compile_program(schema: Schema, layout: Layout, statistics: Sequence[Statistic]) -> Program:
    """`statistics` must have passed check_statistic."""
    planner = _Planner(schema, layout)
    masks = planner.select_cohorts([statistic.where for statistic in statistics])
    aggregations = []
    output_slices = []
    offset = 0
    for index, (statistic, mask) in enumerate(zip(statistics, masks, strict=True)):
        cell_count, values_per_cell = statistic.cell_count, statistic.values_per_cell
        operands = planner.plan_aggregation(statistic, cell_count)
        aggregations.append((offset, cell_count, values_per_cell, *operands))
        output_slices.append(slice(offset, offset + cell_count * values_per_cell))
        offset += (cell_count + 1) * values_per_cell  # One more cell takes the uncounted rows.
        planner.aggregate_rows(statistic, mask, index)
    return Program(tuple(planner.instructions), tuple(aggregations), output_slices, offset)


class _Planner:
    def __init__(self, schema: Schema, layout: Layout) -> None:
        self.instructions: list[Operand] = []
        self._schema = schema
        self._layout = layout
        # Only the conjuncts of a `where` are shared: a shared bitmap occupies a register.
        self._shared_bitmaps: dict[tuple[int, Predicate], int] = {}

    def select_cohorts(self, predicates: Sequence[Predicate]) -> list[int]:
        """Return each predicate's bitmap. Conjuncts come first if more cohorts have them."""
        cohorts = {
            predicate: predicate.terms if isinstance(predicate, And) else (predicate,)
            for predicate in predicates
        }
        frequencies = Counter(chain(*cohorts.values())) if len(cohorts) > 1 else None
        masks = {}
        for predicate, terms in cohorts.items():
            ordered_terms = sorted(terms, key=self._get_cost_rank)
            if frequencies:
                ordered_terms.sort(key=frequencies.__getitem__, reverse=True)
            mask = _ALL_ROWS
            for term in ordered_terms:
                mask = self._select_shared(term, mask)
            masks[predicate] = mask
        return [masks[predicate] for predicate in predicates]

    def aggregate_rows(self, statistic: Statistic, mask: int, aggregation_index: int) -> None:
        last_axis = statistic.axes[-1] if statistic.axes else None
        cases = last_axis.cases if isinstance(last_axis, CasesAxis) else ()
        for cell, case in enumerate(cases):
            matches = self._select_rows(case, mask)
            self._emit_instruction(_scan.AGGREGATE, matches, (aggregation_index, cell))
            mask = self._emit_instruction(_scan.SUBTRACT, mask, matches)
        self._emit_instruction(_scan.AGGREGATE, mask, (aggregation_index, len(cases)))

    def plan_aggregation(self, statistic: Statistic, stride: int) -> Operand:
        """Return the grouping by cluster columns, the other axes, and the measure."""
        cluster_axes: list[_Steps] = []
        plane_axes = []
        for axis in statistic.axes:
            if not isinstance(axis, CasesAxis):
                stride //= axis.cell_count
                column = self._layout.scalar_columns[axis.column]
                steps = _get_axis_steps(column, axis, stride)
                if column.cluster_level is None:
                    plane_axes.append(self._encode_axis(steps))
                else:
                    cluster_axes.append(steps)
        level = max([steps[0].cluster_level or 0 for steps in cluster_axes], default=-1)
        encoded_measure = None
        if measure := statistic.measure:
            column = self._layout.scalar_columns[measure.column]
            if column.cluster_level is not None:
                level = max(level, column.cluster_level)
            encoded_measure = (
                column.cluster_level is not None,
                self._encode_axis(_get_measure_steps(column, measure), level),
                measure.lower - column.minimum,
                measure.upper - measure.lower,
                column.value_count,
            )
        grouping = self._encode_grouping(cluster_axes, level) if level >= 0 else None
        return grouping, tuple(plane_axes), encoded_measure

    def _emit_instruction(self, opcode: int, mask: int, operand: object) -> int:
        self.instructions.append((opcode, mask, operand))
        return len(self.instructions)

    def _encode_axis(self, steps: _Steps, level: int = 0) -> Operand:
        column, starts, cells, stride = steps
        if column.cluster_level is None:
            return (
                column.planes_offset,
                column.plane_count,
                column.zones_offset,
                starts,
                cells,
                stride,
            )
        offset = self._layout.segment_tables[level].value_offsets[column.cluster_level]
        return offset, 8, 0, starts, cells, stride

    def _encode_grouping(self, axes: Iterable[_Steps], level: int) -> Operand:
        encoded_axes = tuple([self._encode_axis(steps, level) for steps in axes])
        return *self._layout.segment_tables[level][:3], encoded_axes

    def _get_cost_rank(self, predicate: Predicate) -> int:
        """Order conjuncts: sorted columns empty whole blocks or lines, and codes are selective."""
        if isinstance(predicate, HasCode):
            return 4 if predicate.negated else 2
        if isinstance(predicate, RangeSet | CategorySet):
            column = self._layout.scalar_columns[predicate.column]
            if column.cluster_level is not None:
                return 0
            if column.zones_offset:
                return 1
            return 3 if column.range_index else 4 + column.plane_count
        return 0 if isinstance(predicate, Constant) else 100

    def _select_shared(self, predicate: Predicate, mask: int) -> int:
        key = (mask, predicate)
        if (bitmap := self._shared_bitmaps.get(key)) is None:
            bitmap = self._shared_bitmaps[key] = self._select_rows(predicate, mask)
        return bitmap

    def _select_rows(self, predicate: Predicate, mask: int) -> int:
        if isinstance(predicate, HasCode):
            column = self._layout.codes_columns[predicate.column]
            patterns = (column.vocabulary, predicate.codes, predicate.prefixes)
            operand = (column.index, predicate.negated, *patterns)
            return self._emit_instruction(_scan.SELECT_CODES, mask, operand)
        if isinstance(predicate, And):
            for term in sorted(predicate.terms, key=self._get_cost_rank):
                mask = self._select_rows(term, mask)
            return mask
        if isinstance(predicate, Or):
            union = self._select_rows(predicate.terms[0], mask)
            for term in predicate.terms[1:]:
                union = self._emit_instruction(_scan.UNITE, union, self._select_rows(term, mask))
            return union
        if isinstance(predicate, Constant):
            return mask if predicate.value else self._emit_instruction(_scan.SUBTRACT, mask, mask)
        return self._select_values(predicate, mask)

    def _select_values(self, leaf: RangeSet | CategorySet, mask: int) -> int:
        column = self._layout.scalar_columns[leaf.column]
        ranges: Iterable[tuple[int, int]]
        if isinstance(leaf, RangeSet):
            ranges = leaf.ranges
        else:
            indexes = map(self._schema.get_column(leaf.column).value_indexes.get, leaf.values)
            ranges = sorted([(index, index) for index in indexes if index is not None])
        bounds = _get_bounds(column, ranges, leaf.includes_null)
        if len(bounds) == 0 or bounds == [0]:
            return self._select_rows(Constant(bool(bounds)), mask)
        if column.range_index:
            lookup = _plan_lookup(column.range_index, bounds)
            return self._emit_instruction(_scan.SELECT_INDEXED, mask, lookup)
        starts, pair = (bounds, (0, _NO_CELL)) if bounds[0] == 0 else ([0, *bounds], (_NO_CELL, 0))
        steps = (column, tuple(starts), (pair * len(starts))[: len(starts)], 1)
        if column.cluster_level is None:
            return self._emit_instruction(_scan.SELECT_PLANES, mask, self._encode_axis(steps))
        grouping = self._encode_grouping([steps], column.cluster_level)
        return self._emit_instruction(_scan.SELECT_SEGMENTS, mask, grouping)


def _get_bounds(
    column: ScalarColumn, ranges: Iterable[tuple[int, int]], includes_null: bool
) -> list[int]:
    """Return ascending stored values; a value matches if an odd number of them are at most it."""
    minimum, value_count = column.minimum, column.value_count
    stored_ranges = [
        (max(low - minimum, 0), min(high + 1 - minimum, value_count)) for low, high in ranges
    ]
    if includes_null:
        stored_ranges.append((value_count, column.id_count))
    bounds: list[int] = []
    for start, stop in stored_ranges:
        if start >= stop:
            continue
        if bounds and bounds[-1] == start:
            bounds[-1] = stop
        else:
            bounds += (start, stop)
    if bounds and bounds[-1] == column.id_count:
        bounds.pop()
    return bounds


def _plan_lookup(range_index: RangeIndex, bounds: list[int]) -> Operand:
    """XOR, for each bound, the nearest bin bound's bitmap and the postings between the two."""
    bin_indexes: set[int] = set()
    for bound in bounds:
        bin_indexes ^= {bisect_left(range_index.medians, bound)}
    posting_bounds = {range_index.bin_bounds[index] for index in bin_indexes}.symmetric_difference(
        bounds
    )
    bitmap_ids = [index - 1 for index in bin_indexes if 0 < index < len(range_index.medians)]
    return range_index.index, 0 in bin_indexes, tuple(bitmap_ids), tuple(sorted(posting_bounds))


def _get_steps(
    column: ScalarColumn, edges: Sequence[int], cells: Sequence[int], null_cell: int, stride: int
) -> _Steps:
    """`cells[i]` is the cell of the units that are at least exactly i of the ascending `edges`."""
    minimum = column.minimum
    first = bisect_right(edges, minimum)
    stop = bisect_left(edges, minimum + column.value_count)
    starts = [0, *[edge - minimum for edge in edges[first:stop]]]
    if column.has_nulls:
        return column, (*starts, column.value_count), (*cells[first : stop + 1], null_cell), stride
    return column, tuple(starts), tuple(cells[first : stop + 1]), stride


def _get_axis_steps(column: ScalarColumn, axis: ValuesAxis | EdgesAxis, stride: int) -> _Steps:
    edges = axis.edges if isinstance(axis, EdgesAxis) else range(len(axis.values) + 1)
    cells = (_NO_CELL, *range(len(edges) - 1), _NO_CELL)
    null_cell = len(edges) - 1 if axis.has_null_cell else _NO_CELL
    return _get_steps(column, edges, cells, null_cell, stride)


def _get_measure_steps(column: ScalarColumn, measure: Measure) -> _Steps:
    return _get_steps(column, (measure.lower, measure.upper + 1), _CLAMP_SIDES, _NO_CELL, 1)
