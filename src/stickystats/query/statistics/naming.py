"""Gives the derived columns of statistics readable names, and defines those as a request would."""

from collections.abc import Sequence
from typing import Any, NamedTuple

from msgspec.structs import replace

from stickystats.query.canonical.predicate import Compound, Constant, Predicate
from stickystats.query.events.outline import OutlineGraph
from stickystats.query.events.rendering import iterate_free_names, render_form
from stickystats.query.schema.model import Column, Schema
from stickystats.query.statistics.model import CasesAxis, Statistic, get_columns


class NamedStatistics(NamedTuple):
    """`statistics` have no `events`. Their derived columns are keys of `definitions`."""

    statistics: list[Statistic]
    code_sets: dict[str, Any]
    definitions: dict[str, str]


def name_statistics(
    statistics: Sequence[Statistic], schema: Schema | None = None
) -> NamedStatistics:
    """Booleans become condition1, condition2 and so on, and other columns value1, value2.

    No name is one of `schema`, or without it one that the statistics read. Raises InvalidRequest.
    """
    forms = dict.fromkeys(statistic.events for statistic in statistics if statistic.events)
    if not forms:
        return NamedStatistics(list(statistics), {}, {})
    if schema is None:
        used_names = set().union(*map(get_columns, statistics), *[form.inputs for form in forms])
        schema = Schema("", "", tuple(Column(name, "boolean") for name in used_names))
    graph = OutlineGraph()
    outputs = list(dict.fromkeys(node for form in forms for node in graph.add_form(form)))
    code_sets, definitions, texts = render_form(outputs, schema)
    conditions, values = (iterate_free_names(prefix, schema) for prefix in ("condition", "value"))
    names = {}
    for node, text in zip(outputs, texts, strict=True):
        name = next(conditions if node.value_type.type == "boolean" else values)
        names[node.column_name], definitions[name] = name, text
    renamed = [_rename_statistic(statistic, names) for statistic in statistics]
    return NamedStatistics(renamed, code_sets, definitions)


def _rename_statistic(statistic: Statistic, names: dict[str, str]) -> Statistic:
    def rename_reference(reference: Any) -> Any:
        return replace(reference, column=names.get(reference.column, reference.column))

    def rename_predicate(predicate: Predicate) -> Predicate:
        if isinstance(predicate, Compound):
            return type(predicate)(tuple(map(rename_predicate, predicate.terms)))
        return predicate if isinstance(predicate, Constant) else rename_reference(predicate)

    axes = tuple(
        CasesAxis(tuple(map(rename_predicate, axis.cases)))
        if isinstance(axis, CasesAxis)
        else rename_reference(axis)
        for axis in statistic.axes
    )
    measure = statistic.measure and rename_reference(statistic.measure)
    where = rename_predicate(statistic.where)
    return replace(statistic, where=where, axes=axes, measure=measure, events=None)
