"""A statistic as text: its description and the labels of its cells. Documents hold the labels."""

import re
from collections.abc import Sequence
from itertools import pairwise

import msgspec

from stickystats.privacy.amounts import format_cost
from stickystats.query.canonical.predicate import TRUE, format_column_name, format_predicate
from stickystats.query.errors import InvalidRequest
from stickystats.query.statistics.model import (
    Axis,
    CasesAxis,
    Statistic,
    ValuesAxis,
    format_clamp,
    format_edges,
    get_columns,
)
from stickystats.query.statistics.naming import name_statistics

_NAME_PATTERN = re.compile(r"\w+")


class AxisLabels(msgspec.Struct, frozen=True):
    """An entry of a document's `axes`. None labels the null cell and the cell for no case.

    `column` is None for a cases axis.
    """

    column: str | None
    labels: list[str | None]


def get_axis_labels(statistic: Statistic) -> list[AxisLabels]:
    return [_get_labels(axis) for axis in statistic.axes]


def format_where(statistic: Statistic) -> str:
    """Return the canonical filter as `where` text; "TRUE" if there is none."""
    return format_predicate(statistic.where)


def describe_statistic(statistic: Statistic) -> str:
    """Return a SQL-like description, such as "mean of bmi in [10, 80] by sex (rho=0.01)"."""
    [(readable, legend)] = make_readable([statistic])
    return join_description(describe_readable(readable), legend)


def join_description(text: str, legend: Sequence[str]) -> str:
    return f"{text} with {'; '.join(legend)}" if legend else text


def describe_readable(statistic: Statistic) -> str:
    """`statistic` is a result of `make_readable`."""
    parts: list[str] = [statistic.kind]
    if measure := statistic.measure:
        lower, upper = format_clamp(measure)
        parts.append(f"of {format_column_name(measure.column)} in [{lower}, {upper}]")
    if statistic.axes:
        parts.append("by " + ", ".join(map(_describe_axis, statistic.axes)))
    if statistic.where != TRUE:
        parts.append(f"where {format_where(statistic)}")
    output = "pooled, " if statistic.pooled else ""
    parts.append(f"({output}{format_cost(statistic.cost)})")
    return " ".join(parts)


def make_readable(statistics: Sequence[Statistic]) -> list[tuple[Statistic, list[str]]]:
    """Return each statistic with names for its derived columns, and its names as "name = text".

    A name has one meaning in all of them.
    """
    try:
        renamed, code_sets, definitions = name_statistics(statistics)
    except InvalidRequest as error:  # An audit trail also has the requests that no site checked.
        return [(item, [f"definitions that cannot be shown: {error}"]) for item in statistics]
    uses = {name: set(_NAME_PATTERN.findall(text)) for name, text in definitions.items()}
    for name, fields in code_sets.items():
        del fields["allow_unknown"]
        definitions[name] = msgspec.json.encode(fields).decode()

    def create_legend(statistic: Statistic) -> list[str]:
        names = get_columns(statistic)
        for name in reversed(uses):  # A definition uses only earlier ones.
            if name in names:
                names |= uses[name]
        return [f"{name} = {text}" for name, text in definitions.items() if name in names]

    return [(statistic, create_legend(statistic)) for statistic in renamed]


def _get_labels(axis: Axis) -> AxisLabels:
    if isinstance(axis, CasesAxis):
        return AxisLabels(None, [*map(format_predicate, axis.cases), None])
    labels: list[str | None]
    if isinstance(axis, ValuesAxis):
        labels = list(axis.values)
    else:
        labels = [f"[{low}, {high})" for low, high in pairwise(format_edges(axis))]
    return AxisLabels(axis.column, [*labels, None] if axis.has_null_cell else labels)


def _describe_axis(axis: Axis) -> str:
    if isinstance(axis, CasesAxis):
        return f"cases ({'; '.join(map(format_predicate, axis.cases))})"
    name = format_column_name(axis.column)
    if isinstance(axis, ValuesAxis):
        return name
    return f"{name} (edges {', '.join(format_edges(axis))})"
