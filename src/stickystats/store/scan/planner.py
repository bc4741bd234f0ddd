"""Compiles statistics into one program for the native scan (native/program.h).

Apart from file offsets and vocabulary sizes, which it only passes on, a program depends on the
request and the schema alone.
"""

from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec

from stickystats.query.canonical.predicate import (
    TRUE,
    And,
    CategorySet,
    Compound,
    Constant,
    HasCode,
    Or,
    Predicate,
    RangeSet,
)
from stickystats.query.events.planning.domains import CodeBounds
from stickystats.query.schema.model import Column, Schema
from stickystats.query.statistics.model import CasesAxis, EdgesAxis, Statistic
from stickystats.query.statistics.work import (
    LOOKUP_WORK,
    choose_aggregation_method,
    choose_selection_method,
    get_plane_count,
)
from stickystats.store.build.output import Array
from stickystats.store.encoding import get_null_ordinal, get_ordinal_count
from stickystats.store.layout import Layout
from stickystats.store.scan import _scan
from stickystats.store.scan._scan import (
    ALL_ROWS_REGISTER,
    FIRST_FREE_REGISTER,
    NO_CELL,
    NO_ROWS_REGISTER,
)
from stickystats.store.scan.codes import (
    CodeGroup,
    count_groups,
    find_overlapping_texts,
    group_patterns,
    list_own_keys,
)

# A costlier release skips no chunk, so that its duration does not magnify the size of a zone.
MAX_ZONED_WORK = 16_384
MAX_CACHED_PART_COUNT = 1024
MAX_CACHED_INTERVAL_COUNT = 128
_CLAMP_SIDES = (_scan.CLAMP_BELOW, _scan.CLAMP_INSIDE, _scan.CLAMP_ABOVE)

Operand = tuple[object, ...]
_Part = tuple[Operand, int, bool]  # An instruction's operand, its work and `is_decoded`.
# An instruction's source, destination, scope and is_union: see Instruction in program.h.
_Target = tuple[int, int, int | None, bool]
# The conjuncts that remain to be selected, and the statistics that have them as their `where`.
_Cohort = tuple[list[Predicate], list[tuple[Statistic, int]]]


class _Lookup(NamedTuple):
    """A has_code call, whose instruction gets its operand once all calls are known."""

    call: HasCode
    target: _Target
    instruction_index: int


@dataclass(slots=True)
class Program:
    instructions: list[Operand] = field(default_factory=list)
    register_count: int = FIRST_FREE_REGISTER
    output_slices: list[list[slice]] = field(default_factory=list)  # Per release and statistic.
    output_length: int = 0
    work: int = 0  # See query/statistics/work.py.
    uses_zones: bool = True
    lookups: dict[str, list[_Lookup]] = field(default_factory=dict)  # By column.

    def add_instruction(
        self, opcode: int, target: _Target, operand: object, is_decoded: bool = False
    ) -> None:
        self.instructions.append((opcode, *target, is_decoded, operand))
        if target[1] >= self.register_count:
            self.register_count = target[1] + 1


class Planner:
    """Threads share it. It caches small selections and aggregations, which requests repeat."""

    def __init__(
        self, schema: Schema, layout: Layout, derived_planes: Mapping[str, Array] | None = None
    ) -> None:
        """`derived_planes` has the planes of the columns of `schema` that are not stored."""
        self._schema = schema
        self._columns = {column.name: column for column in schema.columns}
        sort_keys = dict(zip(layout.key_masks, enumerate(layout.key_masks.values()), strict=True))
        self._planes = {
            name: (location, get_plane_count(self._columns[name]), sort_keys.get(name))
            for name, location in {**layout.planes_offsets, **(derived_planes or {})}.items()
        }
        self._layout = layout
        self._selections: dict[object, _Part] = {}
        self._aggregations: dict[object, _Part] = {}

    def compile_program(self, releases: Sequence[Sequence[Statistic]]) -> Program:
        """Every statistic must have passed check_statistic."""
        program = Program()
        for statistics in releases:
            slices, previous_work = [], program.work
            groups: dict[Predicate, list[tuple[Statistic, int]]] = {}
            for statistic in statistics:
                offset = program.output_length
                groups.setdefault(statistic.where, []).append((statistic, offset))
                slices.append(slice(offset, offset + statistic.value_count))
                # One more cell takes the uncounted rows.
                program.output_length = slices[-1].stop + statistic.values_per_cell
            program.output_slices.append(slices)
            cohorts: list[_Cohort] = [
                (list(where.terms) if isinstance(where, And) else [where], group)
                for where, group in groups.items()
            ]
            self._aggregate_cohorts(program, cohorts, ALL_ROWS_REGISTER, FIRST_FREE_REGISTER)
            program.uses_zones &= program.work - previous_work <= MAX_ZONED_WORK
        prologue = Program(register_count=program.register_count)
        for name, lookups in program.lookups.items():
            index = msgspec.structs.astuple(self._layout.codes_columns[name])
            _compile_lookups(program, prologue, index, lookups)
        program.instructions[:0] = prologue.instructions
        program.register_count = prologue.register_count
        return program

    def compile_bitmaps(self, bitmaps: Mapping[tuple[str, CodeBounds], Array]) -> Program:
        """The program sets the rows that have a code of each column and set in that bitmap."""
        program, register = Program(uses_zones=False), FIRST_FREE_REGISTER
        for (name, bounds), bitmap in bitmaps.items():
            index = msgspec.structs.astuple(self._layout.codes_columns[name])
            operand = (*index, False, NO_ROWS_REGISTER, bounds)
            target = (ALL_ROWS_REGISTER, register, ALL_ROWS_REGISTER, False)
            program.add_instruction(_scan.SELECT_CODES, target, operand)
            program.add_instruction(_scan.ASSIGN_CASE, (register, *target[1:]), (bitmap, 1, 1))
        return program

    def _aggregate_cohorts(
        self, program: Program, cohorts: list[_Cohort], mask: int, free_register: int
    ) -> None:
        """Select once the conjuncts that several cohorts have, the most common first."""
        while len(cohorts) > 1:
            frequencies = Counter([term for terms, _ in cohorts for term in dict.fromkeys(terms)])
            if max(frequencies.values(), default=0) < 2:
                break
            common_term = max(frequencies, key=frequencies.__getitem__)
            group = [cohort for cohort in cohorts if common_term in cohort[0]]
            cohorts = [cohort for cohort in cohorts if common_term not in cohort[0]]
            shared = set(group[0][0]).intersection(*[terms for terms, _ in group[1:]])
            terms = [term for term in group[0][0] if term in shared]
            self._select_cohort(program, terms, mask, free_register)
            group = [([x for x in terms if x not in shared], members) for terms, members in group]
            self._aggregate_cohorts(program, group, free_register, free_register + 1)
        for terms, members in cohorts:
            source = self._select_cohort(program, terms, mask, free_register)
            for statistic, offset in members:
                self._aggregate_rows(program, statistic, offset, source, free_register + 1)

    def _select_cohort(
        self, program: Program, terms: list[Predicate], mask: int, free_register: int
    ) -> int:
        """Return the register of the conjunction. Terms that can exclude chunks come first."""
        columns = self._layout.key_masks
        for term in sorted(terms, key=lambda term: getattr(term, "column", None) not in columns):
            self._select_rows(program, term, (mask, free_register, None, False))
            mask = free_register
        return mask

    def _aggregate_rows(
        self, program: Program, statistic: Statistic, offset: int, mask: int, free_register: int
    ) -> None:
        for index, axis in enumerate(statistic.axes):
            if isinstance(axis, CasesAxis):
                self._assign_cases(program, axis.cases, index, mask, free_register)
        key = (statistic.kind, statistic.axes, statistic.measure)
        if (aggregation := self._aggregations.get(key)) is None:
            aggregation = self._compile_aggregation(statistic)
            has_cases = any(isinstance(axis, CasesAxis) for axis in statistic.axes)
            if statistic.cell_count <= MAX_CACHED_INTERVAL_COUNT and not has_cases:
                _add_to_cache(self._aggregations, key, aggregation)
        operand, work, is_decoded = aggregation
        program.work += work
        target = (mask, mask, mask, False)
        program.add_instruction(_scan.AGGREGATE, target, (offset, *operand), is_decoded)

    def _compile_aggregation(self, statistic: Statistic) -> _Part:
        """The operand lacks its first item, the offset in the output."""
        axes: list[Operand] = []
        stride = cell_count = statistic.cell_count
        for index, axis in enumerate(statistic.axes):
            stride //= axis.cell_count
            if isinstance(axis, CasesAxis):
                cells = list(range(len(axis.cases) + 1))
                axes.append(((index,), len(axis.cases).bit_length(), None, cells, cells, stride))
                continue
            edges = axis.edges if isinstance(axis, EdgesAxis) else range(len(axis.values) + 1)
            cells = [NO_CELL, *range(len(edges) - 1), NO_CELL]
            null_cell = len(edges) - 1 if axis.has_null_cell else NO_CELL
            axes.append(self._encode_axis(axis.column, edges, cells, null_cell, stride))
        operand: Operand = (cell_count, statistic.values_per_cell, axes)
        if measure := statistic.measure:
            edges = (measure.lower, measure.upper + 1)
            operand += (
                self._encode_axis(measure.column, edges, _CLAMP_SIDES, NO_CELL, 1),
                (measure.lower - self._columns[measure.column].minimum) % 2**64,
                measure.upper - measure.lower,
            )
        return operand, *choose_aggregation_method(statistic, self._schema)

    def _compile_selection(self, leaf: RangeSet | CategorySet) -> _Part:
        offset, plane_count, sort_key = self._planes[leaf.column]
        starts, cells = _get_intervals(self._columns[leaf.column], leaf)
        axis = (offset, plane_count, sort_key, starts, cells, 1)
        selection = (axis, *choose_selection_method(plane_count, len(starts) - 1))
        items = leaf.ranges if isinstance(leaf, RangeSet) else leaf.values
        if len(items) <= MAX_CACHED_INTERVAL_COUNT:
            _add_to_cache(self._selections, leaf, selection)
        return selection

    def _assign_cases(
        self,
        program: Program,
        cases: Sequence[Predicate],
        axis_index: int,
        mask: int,
        register: int,
    ) -> None:
        """Write each row's cell to the case planes, last case first."""
        plane_count = len(cases).bit_length()
        for index, case in reversed(list(enumerate([*cases, TRUE]))):
            self._select_rows(program, case, (ALL_ROWS_REGISTER, register, mask, False))
            target = (register, register, mask, False)
            program.add_instruction(_scan.ASSIGN_CASE, target, ((axis_index,), plane_count, index))

    def _encode_axis(
        self,
        column_name: str,
        edges: Sequence[int],
        cells: Sequence[int],
        null_cell: int,
        stride: int,
    ) -> Operand:
        """`cells[i]` is the cell of the units in [edges[i - 1], edges[i])."""
        column = self._columns[column_name]
        minimum = column.minimum
        first, stop = bisect_right(edges, minimum), bisect_left(edges, column.maximum + 1)
        starts = [0, *[edge - minimum for edge in edges[first:stop]]]
        cells = cells[first : stop + 1]
        if column.nullable:
            starts.append(get_null_ordinal(column))
            cells = [*cells, null_cell]
        return *self._planes[column_name], starts, cells, stride

    def _select_rows(self, program: Program, predicate: Predicate, target: _Target) -> None:
        """The registers above the target's destination are free."""
        source, destination, scope, is_union = target
        if isinstance(predicate, HasCode):
            program.work += LOOKUP_WORK + len(predicate.codes) + len(predicate.prefixes)
            lookup = _Lookup(predicate, target, len(program.instructions))
            program.lookups.setdefault(predicate.column, []).append(lookup)
            program.add_instruction(_scan.SELECT_CODES, target, None)
        elif isinstance(predicate, Constant):
            other = ALL_ROWS_REGISTER if predicate.value else NO_ROWS_REGISTER
            program.add_instruction(_scan.SELECT_REGISTER, target, other)
        elif not isinstance(predicate, Compound):
            selection = self._selections.get(predicate) or self._compile_selection(predicate)
            axis, work, is_decoded = selection
            program.work += work
            program.add_instruction(_scan.SELECT_VALUES, target, axis, is_decoded)
        elif isinstance(predicate, Or) == is_union:
            for term in predicate.terms:
                self._select_rows(program, term, (source, destination, scope, is_union))
                source = destination
        else:
            identity, other = ALL_ROWS_REGISTER if is_union else NO_ROWS_REGISTER, destination + 1
            scope = source if scope is None else scope
            self._select_rows(program, predicate, (identity, other, scope, not is_union))
            program.add_instruction(_scan.SELECT_REGISTER, target, other)


def _add_to_cache(cache: dict[object, _Part], key: object, part: _Part) -> None:
    if len(cache) >= MAX_CACHED_PART_COUNT:
        cache.clear()
    cache[key] = part


def _compile_lookups(
    program: Program, prologue: Program, index: Operand, lookups: list[_Lookup]
) -> None:
    """A call reads the codes that it alone matches. `prologue` reads the others to its register."""
    calls = [lookup.call for lookup in lookups]
    overlapping_texts = find_overlapping_texts(calls)
    first_register = prologue.register_count
    registers = [NO_ROWS_REGISTER] * len(lookups)

    def add_union(source: int, destination: int, opcode: int, operand: object) -> int:
        prologue.add_instruction(opcode, (source, destination, ALL_ROWS_REGISTER, True), operand)
        return destination

    def read_group(indexes: tuple[int, ...], group: CodeGroup, scratch: int) -> int:
        """Return the register of the group's rows. Those from `scratch` on are free."""
        rows = NO_ROWS_REGISTER
        for child in group.children.items():
            if rows == NO_ROWS_REGISTER:
                rows = read_group(*child, scratch)
            else:
                child_rows = read_group(*child, scratch + 1)
                rows = add_union(rows, scratch, _scan.SELECT_REGISTER, child_rows)
        # The register of a call that has no other group never changes again, so others can use it.
        register = next((first_register + it for it in indexes if group_counts[it] == 1), scratch)
        add_union(rows, register, _scan.SELECT_CODES, (*index, False, NO_ROWS_REGISTER, group.keys))
        for it in indexes:
            if registers[it] == NO_ROWS_REGISTER and register != scratch:
                registers[it] = register
            else:
                add_union(registers[it], first_register + it, _scan.SELECT_REGISTER, register)
                registers[it] = first_register + it
        return register

    if overlapping_texts:
        groups = group_patterns(calls, overlapping_texts)
        group_counts = count_groups(groups)
        for item in groups.items():
            read_group(*item, first_register + len(lookups))
    for register, (call, target, instruction_index) in zip(registers, lookups, strict=True):
        keys = list_own_keys(call, overlapping_texts)
        operand: object = (*index, call.negated, register, keys)
        opcode = _scan.SELECT_CODES
        if not (keys or call.negated):
            opcode, operand = _scan.SELECT_REGISTER, register
        program.instructions[instruction_index] = (opcode, *target, False, operand)


def _get_intervals(column: Column, leaf: RangeSet | CategorySet) -> tuple[list[int], list[int]]:
    """Return the starts and cells of intervals of ordinals, in which cell 0 matches `leaf`."""
    ranges: Iterable[tuple[int, int]]
    if isinstance(leaf, RangeSet):
        ranges = leaf.ranges
    else:
        indexes = map(column.value_indexes.get, leaf.values)
        ranges = sorted([(index, index) for index in indexes if index is not None])
    if leaf.includes_null:
        ranges = [*ranges, (column.maximum + 1, column.maximum + 1)]
    bounds: list[int] = []  # An ordinal matches if an odd number of these are at most it.
    for low, high in ranges:
        if bounds and bounds[-1] == low - column.minimum:
            bounds.pop()
        else:
            bounds.append(low - column.minimum)
        bounds.append(high + 1 - column.minimum)
    if bounds and bounds[-1] == get_ordinal_count(column):
        bounds.pop()
    starts, pair = (bounds, [0, NO_CELL]) if bounds[:1] == [0] else ([0, *bounds], [NO_CELL, 0])
    return starts, (pair * len(starts))[: len(starts)]
