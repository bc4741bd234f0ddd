"""Writes a canonical statistic in the form of a request, which canonicalizes to it again."""

from functools import partial
from typing import Any

from stickystats.privacy.amounts import format_amount
from stickystats.query.canonical.compact_format import format_compact_leaf, format_terse_leaf
from stickystats.query.canonical.predicate import TRUE, LeafFormatter, format_predicate
from stickystats.query.schema.model import Schema
from stickystats.query.statistics.model import (
    Axis,
    CasesAxis,
    EdgesAxis,
    Statistic,
    format_clamp,
    format_edges,
)


def format_statistic(
    statistic: Statistic, schema: Schema, is_terse: bool = False
) -> dict[str, Any]:
    formatter = partial(format_terse_leaf if is_terse else format_compact_leaf, schema)
    fields: dict[str, Any] = {"kind": statistic.kind}
    if measure := statistic.measure:
        fields["column"] = measure.column
        fields["lower"], fields["upper"] = format_clamp(measure)
    if statistic.where != TRUE:
        fields["where"] = format_predicate(statistic.where, formatter)
    if statistic.axes:
        fields["by"] = [_format_axis(axis, formatter) for axis in statistic.axes]
    return fields | {statistic.cost.unit: format_amount(statistic.cost.amount)}


def _format_axis(axis: Axis, formatter: LeafFormatter) -> dict[str, Any]:
    if isinstance(axis, CasesAxis):
        return {"cases": [format_predicate(case, formatter) for case in axis.cases]}
    if isinstance(axis, EdgesAxis):
        return {"column": axis.column, "edges": format_edges(axis)}
    return {"column": axis.column} | ({"values": axis.values} if axis.type == "code" else {})
