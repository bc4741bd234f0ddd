"""Reads the axes of a requested statistic, and the column and clamp of a mean or variance."""

from functools import partial
from operator import lt
from typing import Any

from stickystats.query.canonical.predicate import TRUE
from stickystats.query.errors import (
    InvalidRequest,
    call_at,
    check_limit,
    prefix_error,
    quote_input,
    read_object,
)
from stickystats.query.events.nodes import is_derived_column
from stickystats.query.limits import MAX_AXES, MAX_AXIS_CODES, MAX_CASES, MAX_CELLS
from stickystats.query.schema.model import Column
from stickystats.query.schema.units import BOOLEAN_VALUES, convert_to_units, format_units
from stickystats.query.scopes import NamedValue, Scope
from stickystats.query.statistics.model import Axis, CasesAxis, EdgesAxis, Measure, ValuesAxis


def build_measure(fields: dict[str, Any], scope: Scope) -> Measure:
    name, column, is_defined, _ = _resolve_value(fields, scope, is_axis=False)
    if column.type not in ("integer", "decimal"):
        raise InvalidRequest(
            f"a {fields['kind']} needs an integer or decimal column, and {name!r} has "
            f"type {column.type}; use a histogram"
        )
    convert_value = partial(convert_to_units, column_type=column.type, scale=column.scale)
    clamp = {"lower": column.minimum, "upper": column.maximum}
    for bound in clamp:
        if bound in fields:
            clamp[bound] = call_at(bound, convert_value, fields[bound])
        elif is_defined:
            raise InvalidRequest(
                f"a {fields['kind']} of the defined value {name!r} needs `lower` and `upper`"
            )
    return Measure(column.name, column.type, column.scale, **clamp)


def build_axes(values: object, scope: Scope) -> list[Axis]:
    """Return the axes in request order. Every case is still TRUE."""
    if not isinstance(values, list):
        raise InvalidRequest('`by` must be an array of axes, such as [{"column": "NAME"}]')
    if len(values) > MAX_AXES:
        raise InvalidRequest(f"`by` takes up to {MAX_AXES} axes, got {len(values)}")
    build_axis = partial(_build_axis, scope)
    return [call_at(f"by[{index}]", build_axis, value) for index, value in enumerate(values)]


def _resolve_value(fields: dict[str, Any], scope: Scope, is_axis: bool) -> NamedValue:
    name = fields.get("column")
    if not isinstance(name, str):
        raise InvalidRequest("`column` is required, and must be a string")
    return scope.resolve_value(name, is_axis)


def _build_axis(scope: Scope, value: object) -> Axis:
    fields = read_object(value, "an axis", ("column", "edges", "cases", "values"))
    if "cases" in fields:
        if len(fields) > 1:
            raise InvalidRequest("an axis with `cases` takes no `column`, `edges` or `values`")
        return _build_cases_axis(fields["cases"])
    name, column, _, rounding = _resolve_value(fields, scope, is_axis=True)
    if column.type == "codes":
        raise InvalidRequest(
            f"codes column {name!r} cannot be an axis, since a row may have several "
            f'codes; use {{"cases": ["has_code({name}, ...)", ...]}}'
        )
    if "values" in fields and column.type != "code":
        raise InvalidRequest(f"{column.type} column {name!r} takes no `values`")
    if column.type not in ("category", "boolean", "code"):
        axis = _build_edges_axis(name, column, fields.get("edges"))
        if rounding:
            for edge, units in zip(fields["edges"], axis.edges, strict=True):
                if units > column.minimum:
                    rounding.check_edge(name, edge)
        return axis
    if "edges" in fields:
        raise InvalidRequest(f"{column.type} column {name!r} takes no `edges`")
    if column.type == "code":
        return _build_code_axis(name, column, fields.get("values"), scope)
    return ValuesAxis(column.name, column.type, column.values or BOOLEAN_VALUES, column.nullable)


def _build_cases_axis(texts: object) -> CasesAxis:
    if not isinstance(texts, list) or not texts:
        raise InvalidRequest("`cases` must be an array of one or more SQL expressions")
    check_limit("the number of cases", len(texts), MAX_CASES)
    return CasesAxis((TRUE,) * len(texts))


def _build_code_axis(name: str, column: Column, values: object, scope: Scope) -> ValuesAxis:
    if not isinstance(values, list) or not values:
        raise InvalidRequest(f"{name!r} is a code, so its axis needs `values`: an array of codes")
    check_limit("the number of an axis's codes", len(values), MAX_AXIS_CODES)
    assert scope.resolver, "only the event language has values of type code"
    codes = call_at("values", partial(scope.resolver.resolve_codes, column=column), values)
    return ValuesAxis(column.name, "code", codes, column.nullable)


def _build_edges_axis(name: str, column: Column, values: object) -> EdgesAxis:
    column_type, scale = column.type, column.scale
    if not isinstance(values, list) or len(values) < 2:
        detail = f"{column_type} column {name!r} needs `edges`: an array of at least two ascending "
        if is_derived_column(column.name):
            raise InvalidRequest(detail + "values")
        low, high = (format_units(x, column_type, scale) for x in (column.minimum, column.maximum))
        raise InvalidRequest(f"{detail}values; the column spans {low} to {high}")
    check_limit("the cell count", len(values) - 1, MAX_CELLS)
    try:
        # x >= edge if and only if x >= ceiling(edge), so rounding up moves no row to another cell.
        edges = [convert_to_units(value, column_type, scale, round_up=True) for value in values]
    except InvalidRequest as error:
        raise prefix_error("edges", error) from None
    if not all(is_ascending := list(map(lt, edges, edges[1:]))):
        index = is_ascending.index(False)
        raise InvalidRequest(
            f"edges must ascend, with a value of column {name!r} between each two, but "
            f"{quote_input(values[index])} is followed by {quote_input(values[index + 1])}"
        )
    return EdgesAxis(column.name, column_type, scale, tuple(edges), column.nullable)
