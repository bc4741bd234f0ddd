"""Writes a large set of values briefly, as spans with exceptions.

The canonical form of `zip <> '00000'` lists every other value, and can exceed the size limit of
the request that it came from.
"""

from collections.abc import Sequence
from itertools import pairwise

from stickystats.query.canonical.predicate import (
    CategorySet,
    HasCode,
    RangeSet,
    format_column_name,
    format_leaf,
    quote_string,
)
from stickystats.query.canonical.sets import build_range_set, complement_values
from stickystats.query.schema.model import Schema
from stickystats.query.schema.units import format_units

# A leaf up to this length is written as in descriptions.
_MAX_PLAIN_LENGTH = 200

_Ranges = Sequence[tuple[int, int]]


def format_compact_leaf(schema: Schema, leaf: RangeSet | CategorySet | HasCode) -> list[str]:
    """As `format_leaf`, for the schema under which the text is read again."""
    plain = format_leaf(leaf)
    if isinstance(leaf, HasCode) or _measure_conditions(plain) <= _MAX_PLAIN_LENGTH:
        return plain
    if not schema.has_column(leaf.column):
        return plain
    column, name = schema.get_column(leaf.column), format_column_name(leaf.column)
    categories = sorted(column.values)  # They compare by code point.
    if isinstance(leaf, RangeSet):
        ranges = leaf.ranges
    elif (members := set(leaf.values)).issubset(categories):
        points = [(rank, rank) for rank, value in enumerate(categories) if value in members]
        ranges = build_range_set(column, points).ranges
    else:
        return plain

    def format_literal(units: int) -> str:
        text = categories[units] if categories else format_units(units, column.type, column.scale)
        return quote_string(text) if column.type in ("category", "date") else text

    def format_list(parts: _Ranges) -> str:
        return ",".join(format_literal(x) for low, high in parts for x in range(low, high + 1))

    def format_span(low: int, high: int) -> str:
        return f"{name} BETWEEN {format_literal(low)} AND {format_literal(high)}"

    sample = ranges[len(ranges) // 2][0]
    span_cost = len(f" OR {format_span(sample, sample)}") / len(f",{format_literal(sample)}")
    spans, listed = _select_spans(ranges, span_cost)
    conditions = [format_span(span[0][0], span[-1][1]) for span in spans]
    if gaps := [(left[1] + 1, right[0] - 1) for span in spans for left, right in pairwise(span)]:
        conditions = [f"({' OR '.join(conditions)}) AND {name} NOT IN ({format_list(gaps)})"]
    if listed:
        conditions.append(f"{name} IN ({format_list(listed)})")
    if leaf.includes_null:
        conditions.append(f"{name} IS NULL")
    return min(plain, conditions, key=_measure_conditions)


def format_terse_leaf(schema: Schema, leaf: RangeSet | CategorySet | HasCode) -> list[str]:
    """As `format_compact_leaf`, but ranges omit the column's own bounds, and spaces."""
    conditions = format_compact_leaf(schema, leaf)
    if not isinstance(leaf, RangeSet) or leaf.type == "boolean" or not leaf.ranges:
        return conditions
    if not schema.has_column(leaf.column):
        return conditions
    column, name = schema.get_column(leaf.column), format_column_name(leaf.column)

    def format_literal(units: int) -> str:
        text = format_units(units, column.type, column.scale)
        return quote_string(text) if column.type == "date" else text

    def format_range(low: int, high: int) -> str:
        if low == high or high == column.maximum:
            return name + ("=" if low == high else ">=") + format_literal(low)
        if low == column.minimum:
            return f"{name}<={format_literal(high)}"
        return f"{name} BETWEEN {format_literal(low)} AND {format_literal(high)}"

    gaps = complement_values(column, leaf, includes_null=False).ranges
    if gaps and all(low == high for low, high in gaps):
        literals = ",".join(format_literal(low) for low, _ in gaps)
        terse = [f"{name}<>{literals}" if len(gaps) == 1 else f"{name} NOT IN({literals})"]
    else:
        terse = [format_range(low, high) for low, high in leaf.ranges]
    terse += [f"{name} IS NULL"] * leaf.includes_null
    return min(conditions, terse, key=_measure_conditions)


def _measure_conditions(conditions: Sequence[str]) -> int:
    return len(" OR ".join(conditions))


def _select_spans(ranges: _Ranges, span_cost: float) -> tuple[list[_Ranges], _Ranges]:
    """Return the ranges that each span covers, and those to list, with the fewest literals.

    A span costs `span_cost` literals, and one more for each value in its gaps.
    """
    # Per range: the index at which its span starts if the text ends with it, or None if listed.
    starts: list[int | None] = []
    total_cost, open_cost, start = 0.0, float("inf"), 0
    for index, (low, high) in enumerate(ranges):
        open_cost += low - ranges[index - 1][1] - 1
        if total_cost + span_cost < open_cost:
            open_cost, start = total_cost + span_cost, index
        total_cost = min(open_cost, total_cost + (high - low + 1))
        starts.append(start if total_cost == open_cost else None)
    spans, listed, stop = [], [], len(ranges)
    while stop:
        if (first := starts[stop - 1]) is None:
            stop -= 1
            listed.append(ranges[stop])
        else:
            spans.append(ranges[first:stop])
            stop = first
    return spans[::-1], listed[::-1]
