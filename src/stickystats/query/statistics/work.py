"""The work of scanning for a request, from the request and the schema alone.

The unit is one operation on a bitmap of all rows. The sites' planner chooses its methods and its
threads by these figures, and both the coordinator and the sites limit their sum.
"""

from collections.abc import Sequence
from typing import NamedTuple

from stickystats.query.canonical.predicate import (
    CategorySet,
    HasCode,
    Or,
    Predicate,
    RangeSet,
    iterate_leaves,
)
from stickystats.query.errors import TooLarge
from stickystats.query.limits import MAX_SCAN_WORK
from stickystats.query.schema.model import Column, Schema
from stickystats.query.statistics.model import CasesAxis, Statistic

LOOKUP_WORK = 48  # Of a has_code, besides one unit per pattern.
_COUNT_WORK = 5  # Counting the bits of a bitmap.
_ROW_WORK = 600  # A pass that handles each row by itself.
_DECODING_WORK = 25  # Per plane.
_MAX_TABLE_PLANES = 16  # The kernel finds a wider column's cells by binary search.


class Method(NamedTuple):
    work: int
    is_decoded: bool  # Whether cells are computed row by row, and not by comparing bit planes.


def get_plane_count(column: Column) -> int:
    """Return the bits that a scalar column's declared domain needs, null included."""
    return (column.maximum - column.minimum + column.nullable).bit_length() or 1


def choose_selection_method(plane_count: int, bound_count: int) -> Method:
    return _choose_method(*_get_axis_works(plane_count, bound_count))


def choose_aggregation_method(statistic: Statistic, schema: Schema) -> Method:
    """The work excludes the conditions in `where` and in cases."""
    common_work, compared_work, term_count = 0, 0, 1
    decoded_work = _ROW_WORK * (1 + statistic.values_per_cell)
    for axis in statistic.axes:
        if isinstance(axis, CasesAxis):
            plane_count = len(axis.cases).bit_length()
            common_work += 2 * plane_count * axis.cell_count
        else:
            plane_count = get_plane_count(schema.get_column(axis.column))
        works = _get_axis_works(plane_count, axis.cell_count)
        compared_work, decoded_work = compared_work + works[0], decoded_work + works[1]
    if measure := statistic.measure:
        bit_count = (measure.upper - measure.lower).bit_length()
        common_work += 4 * (get_plane_count(schema.get_column(measure.column)) + bit_count)
        decoded_work += _DECODING_WORK * bit_count
        term_count += bit_count if statistic.kind == "mean" else bit_count * (bit_count + 1) // 2
    compared_work += _COUNT_WORK * statistic.cell_count * term_count
    return _choose_method(common_work + compared_work, common_work + decoded_work)


def check_scan_work(statistics: Sequence[Statistic], schema: Schema) -> int:
    """Return the request's work, or raise TooLarge.

    A `where` that several statistics have counts once, since a scan evaluates it once.
    """
    work = get_filter_work(Or(tuple({statistic.where for statistic in statistics})), schema)
    work += sum([get_aggregation_work(statistic, schema) for statistic in statistics])
    check_work_limit(work)
    return work


def check_work_limit(work: int) -> None:
    if work > MAX_SCAN_WORK:
        raise TooLarge(
            f"the request's scan work is {work:,}, and the limit is {MAX_SCAN_WORK:,}; "
            "send its statistics in separate requests, or use fewer cases and conditions"
        )


def get_aggregation_work(statistic: Statistic, schema: Schema) -> int:
    """Return the work of `statistic` apart from its `where`."""
    work = choose_aggregation_method(statistic, schema).work
    for axis in statistic.axes:
        if isinstance(axis, CasesAxis):
            work += get_filter_work(Or(axis.cases), schema)
    return work


def get_filter_work(predicate: Predicate, schema: Schema) -> int:
    return sum([_get_leaf_work(leaf, schema) for leaf in iterate_leaves(predicate)])


def _get_leaf_work(leaf: HasCode | RangeSet | CategorySet, schema: Schema) -> int:
    if isinstance(leaf, HasCode):
        return LOOKUP_WORK + len(leaf.codes) + len(leaf.prefixes)
    plane_count = get_plane_count(schema.get_column(leaf.column))
    range_count = len(leaf.ranges if isinstance(leaf, RangeSet) else leaf.values)
    return choose_selection_method(plane_count, 2 * range_count + leaf.includes_null).work


def _get_axis_works(plane_count: int, bound_count: int) -> tuple[int, int]:
    """Return the work of comparing a column with each bound, and that of decoding it."""
    pass_count = 1 if plane_count <= _MAX_TABLE_PLANES else 2 + 2 * bound_count.bit_length()
    return bound_count * (plane_count + 2), _DECODING_WORK * plane_count + _ROW_WORK * pass_count


def _choose_method(compared_work: int, decoded_work: int) -> Method:
    return Method(min(compared_work, decoded_work), decoded_work < compared_work)
