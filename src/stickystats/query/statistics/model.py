"""The canonical form of a statistic, and its checks.

A statistic is self-contained: it can be labelled without a schema, and evaluated on a snapshot
that is bound to an older schema version. The encoding is frozen by golden vectors.
"""

from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise
from typing import Literal

import msgspec

from stickystats.privacy.amounts import Cost
from stickystats.privacy.distributed import get_site_noise_cost
from stickystats.privacy.noise import check_noise_scale
from stickystats.query import limits
from stickystats.query.canonical.predicate import (
    TRUE,
    CategorySet,
    HasCode,
    Or,
    Predicate,
    RangeSet,
    iterate_leaves,
)
from stickystats.query.canonical.predicate_codec import check_ascending
from stickystats.query.canonical.sets import build_code_set
from stickystats.query.errors import InvalidRequest, check_limit, quote_input
from stickystats.query.events.form import EventForm
from stickystats.query.events.nodes import is_derived_column
from stickystats.query.events.reads import Reads, find_form_reads, iterate_code_tests
from stickystats.query.schema.model import Column, Schema
from stickystats.query.schema.units import MAX_WIDTH, ColumnType, format_units
from stickystats.query.statistics.pooled import PooledMechanism

Kind = Literal["count", "histogram", "mean", "variance"]
COST_DECIMAL_PLACES = 12
_VALUES_PER_CELL = {"count": 1, "histogram": 1, "mean": 2, "variance": 3}


class ValuesAxis(msgspec.Struct, frozen=True):
    """One cell per value, in schema order ("false", "true" for a boolean), then the null cell.

    A row whose value is not listed is not counted. Only a derived column has type code.
    """

    column: str
    type: ColumnType
    values: tuple[str, ...]
    has_null_cell: bool

    @property
    def cell_count(self) -> int:
        return len(self.values) + self.has_null_cell


class EdgesAxis(msgspec.Struct, frozen=True):
    """One cell per [edge, next edge), then the null cell. Rows outside the edges are not counted.

    `edges` are in units and strictly ascending, and may lie outside the column's bounds.
    """

    column: str
    type: ColumnType
    scale: int
    edges: tuple[int, ...]
    has_null_cell: bool

    @property
    def cell_count(self) -> int:
        return len(self.edges) - 1 + self.has_null_cell


class CasesAxis(msgspec.Struct, frozen=True):
    """A row is in the cell of the first case that matches, or else in one more cell, last."""

    cases: tuple[Predicate, ...]

    @property
    def cell_count(self) -> int:
        return len(self.cases) + 1


Axis = ValuesAxis | EdgesAxis | CasesAxis


class Measure(msgspec.Struct, frozen=True):
    """The column of a mean or variance, with its clamp in units. Rows with a null are skipped.

    lower < upper; either may lie outside the column's bounds.
    """

    column: str
    type: ColumnType
    scale: int
    lower: int
    upper: int


class Statistic(msgspec.Struct, frozen=True):
    """Cells are row-major over `axes`, which are sorted by column name, with cases last.

    With a = x - lower and b = upper - x for the clamped x, a cell's values are [count],
    [Σa, Σb] for a mean, and [Σ2ab, Σa², Σb²] for a variance.
    """

    kind: Kind
    cost: Cost
    where: Predicate = TRUE
    axes: tuple[Axis, ...] = ()
    measure: Measure | None = None
    pooled: PooledMechanism | None = None
    events: EventForm | None = None  # Defines the derived columns; see binding.py.

    @property
    def noise_cost(self) -> Cost:
        """The privacy parameter of the noise that one site adds. Budgets are charged `cost`."""
        if self.pooled is None:
            return self.cost
        return get_site_noise_cost(self.cost, self.sensitivity, self.pooled.honest_site_count)

    @property
    def sensitivity(self) -> int:
        """The total that one row adds to all values, none of which it decreases."""
        if self.measure is None:
            return 1
        width = self.measure.upper - self.measure.lower
        return width * width if self.kind == "variance" else width

    @property
    def cell_count(self) -> int:
        cell_count = 1
        for axis in self.axes:
            cell_count *= axis.cell_count
        return cell_count

    @property
    def values_per_cell(self) -> int:
        return _VALUES_PER_CELL[self.kind]

    @property
    def value_count(self) -> int:
        return self.cell_count * _VALUES_PER_CELL[self.kind]

    @property
    def words_per_value(self) -> int:
        """A masked sum takes two 64-bit words, since its total over sites can exceed one."""
        return 2 if self.pooled and self.measure else 1

    @property
    def word_count(self) -> int:
        """The size of one site's draw, in 64-bit words."""
        return self.value_count * self.words_per_value


_ColumnReference = RangeSet | CategorySet | HasCode | ValuesAxis | EdgesAxis | Measure


def get_columns(statistic: Statistic) -> set[str]:
    """Return the stored columns that the statistic reads outside `events`; see `find_reads`."""
    names = {reference.column for reference in iterate_references(statistic)}
    if statistic.events is None:
        return names
    return {name for name in names if not is_derived_column(name)}


def find_reads(statistics: Sequence[Statistic], schema: Schema) -> Reads:
    """Return everything in a snapshot of `schema` on which the true values can depend."""
    columns, order_columns = set[str]().union(*map(get_columns, statistics)), set[str]()
    for graph in {statistic.events.graph for statistic in statistics if statistic.events}:
        reads = find_form_reads(graph, schema)
        columns |= reads.columns
        order_columns |= reads.order_columns
    return Reads(frozenset(columns), frozenset(order_columns - columns))


def iterate_code_lists(statistic: Statistic, schema: Schema) -> Iterator[tuple[Column, HasCode]]:
    """Yield all codes and prefixes that the statistic lists, also in `events`, by column."""
    for leaf in iterate_references(statistic):
        if isinstance(leaf, HasCode):
            yield schema.get_column(leaf.column), leaf
    for column, expression in (
        iterate_code_tests(statistic.events.graph, schema) if statistic.events else ()
    ):
        for part in expression.iterate_parts():
            yield column, build_code_set(column.name, part.codes, part.prefixes)


def list_derived_columns(statistic: Statistic) -> list[str]:
    names = {reference.column for reference in iterate_references(statistic)}
    return sorted(filter(is_derived_column, names))


def list_cases(statistic: Statistic) -> list[Predicate]:
    return [case for axis in statistic.axes if isinstance(axis, CasesAxis) for case in axis.cases]


def check_statistic(statistic: Statistic, schema: Schema) -> None:
    """Raise InvalidRequest if a decoded statistic cannot be evaluated on `schema`."""
    check_references(iterate_references(statistic), schema)


def check_references(references: Iterable[_ColumnReference], schema: Schema) -> None:
    for reference in references:
        column = schema.get_column(reference.column)
        if column.name != reference.column or not _fits_column(reference, column):
            raise InvalidRequest(
                f"the definition's type, scale or domain for column {reference.column!r} "
                "differs from the schema's"
            )


def check_invariants(statistic: Statistic) -> None:
    """Check the shape of a statistic and everything that its sensitivity and noise rely on."""
    kind, axes, measure = statistic.kind, statistic.axes, statistic.measure
    if kind == "count" and axes:
        raise InvalidRequest("a count takes no `by`; use kind 'histogram'")
    if kind == "histogram" and not axes:
        raise InvalidRequest("a histogram needs at least one axis in `by`; or use kind 'count'")
    if (measure is not None) != (kind in ("mean", "variance")):
        raise InvalidRequest("`column` is required for a mean or variance, and only for those")
    if axes:
        _check_axes(axes)
        check_limit("the cell count", statistic.cell_count, limits.MAX_CELLS)
    if measure is not None:
        _check_measure(measure, limits.MAX_VARIANCE_WIDTH if kind == "variance" else MAX_WIDTH)
    if statistic.cost.amount <= 0:
        raise InvalidRequest(f"{statistic.cost.unit} must be positive")
    try:
        check_noise_scale(statistic.noise_cost, statistic.sensitivity)
    except ValueError as error:
        raise InvalidRequest(str(error)) from None


def _check_axes(axes: tuple[Axis, ...]) -> None:
    columns = [axis.column for axis in axes if not isinstance(axis, CasesAxis)]
    if any(isinstance(axis, CasesAxis) for axis in axes[: len(columns)]):
        raise InvalidRequest("cases axes must follow the other axes")
    for column, next_column in pairwise(columns):
        if column == next_column:
            if is_derived_column(column):
                raise InvalidRequest("two axes in `by` have the same defined value")
            raise InvalidRequest(f"column {quote_input(column)} appears twice in `by`")
    check_ascending(columns, "axis columns")


def _check_measure(measure: Measure, max_width: int) -> None:
    if measure.type not in ("integer", "decimal"):
        raise InvalidRequest(f"`column` must be an integer or decimal column, not {measure.type}")
    if not 0 < measure.upper - measure.lower <= max_width:
        lower, upper = format_clamp(measure)
        if measure.lower >= measure.upper:
            raise InvalidRequest(f"lower ({lower}) must be less than upper ({upper})")
        is_roundable = measure.scale and is_derived_column(measure.column)
        advice = (
            ", or define the value as round(x, places) with fewer places" if is_roundable else ""
        )
        raise InvalidRequest(
            f"the clamp [{lower}, {upper}] is too wide; narrow it so that upper - lower is at "
            f"most {format_units(max_width, measure.type, measure.scale)}{advice}"
        )


def iterate_references(statistic: Statistic) -> Iterator[_ColumnReference]:
    yield from iterate_leaves(statistic.where)
    for axis in statistic.axes:
        if isinstance(axis, CasesAxis):
            yield from iterate_leaves(Or(axis.cases))
        else:
            yield axis
    if statistic.measure:
        yield statistic.measure


def _fits_column(reference: _ColumnReference, column: Column) -> bool:
    if isinstance(reference, HasCode):
        return column.type == "codes"
    if isinstance(reference, CategorySet):
        return column.type == "category" and reference.includes_null <= column.nullable
    if reference.type != column.type:
        return False
    if isinstance(reference, ValuesAxis):
        # Either list may come from the later schema version, which only appends values.
        is_aligned = (
            reference.values[: len(column.values)] == column.values[: len(reference.values)]
        )
        return is_aligned and reference.has_null_cell == column.nullable
    if reference.scale != column.scale:
        return False
    if isinstance(reference, RangeSet):
        ranges = reference.ranges
        is_inside = not ranges or (
            column.minimum <= ranges[0][0] <= ranges[-1][1] <= column.maximum
        )
        return is_inside and reference.includes_null <= column.nullable
    return isinstance(reference, Measure) or reference.has_null_cell == column.nullable


def format_edges(axis: EdgesAxis) -> list[str]:
    if axis.type == "integer":
        return list(map(str, axis.edges))
    return [format_units(edge, axis.type, axis.scale) for edge in axis.edges]


def format_clamp(measure: Measure) -> tuple[str, str]:
    return (
        format_units(measure.lower, measure.type, measure.scale),
        format_units(measure.upper, measure.type, measure.scale),
    )
