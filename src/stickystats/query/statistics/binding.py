"""Checks the derived columns of a release against a schema, and prepares them for a scan.

Each site runs this before it scans, and the coordinator before it admits. It can take seconds and
reads the vocabulary, so no event loop runs it. Its errors do not depend on any row.
"""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from stickystats.query.canonical.predicate_codec import NOT_CANONICAL
from stickystats.query.errors import InvalidRequest
from stickystats.query.events import limits
from stickystats.query.events import operations as ops
from stickystats.query.events.codec import decode_form
from stickystats.query.events.expansion import SetExpression
from stickystats.query.events.form import EventForm, build_event_form
from stickystats.query.events.graph import Graph
from stickystats.query.events.nodes import Node, is_derived_column
from stickystats.query.events.value_types import require_type
from stickystats.query.events.vocabulary import Vocabulary
from stickystats.query.events.work import check_cost, check_event_work
from stickystats.query.schema.model import Schema
from stickystats.query.statistics.model import (
    Axis,
    CasesAxis,
    EdgesAxis,
    Statistic,
    ValuesAxis,
    check_statistic,
    list_derived_columns,
)
from stickystats.query.statistics.work import check_scan_work, get_plane_count


class BoundRelease(NamedTuple):
    """`statistics` have no `events`. `schema` has their derived columns, which are all scalar."""

    statistics: list[Statistic]
    schema: Schema
    nodes: dict[str, Node]  # By derived column.


def bind_statistics(
    statistics: Sequence[Statistic], schema: Schema, vocabulary: Vocabulary | None
) -> BoundRelease:
    """`statistics` may be untrusted. Raises InvalidRequest or VocabularyUnavailable.

    TooCostly implies that every other check has passed.
    """
    binder = _Binder(Graph(schema, vocabulary))
    bound = list(map(binder.bind_statistic, statistics))
    nodes = {name: binder.nodes[name] for item in bound for name in list_derived_columns(item)}
    axis_names = {
        axis.column for item in bound for axis in item.axes if not isinstance(axis, CasesAxis)
    }
    columns = [
        replace(node.value_type, name=name, nullable=node.value_type.nullable or name in axis_names)
        for name, node in nodes.items()
    ]
    extended_schema = replace(schema, columns=(*schema.columns, *columns))
    for statistic in bound:
        check_statistic(statistic, extended_schema)
    check_scan_work(bound, extended_schema)
    plane_count, advice = sum(map(get_plane_count, columns)), "send its statistics separately"
    check_cost("number of bits of defined values", plane_count, limits.MAX_DERIVED_PLANES, advice)
    check_event_work(nodes.values(), schema)
    return BoundRelease(bound, extended_schema, nodes)


class _Binder:
    def __init__(self, graph: Graph) -> None:
        self.nodes: dict[str, Node] = {}
        self._graph = graph
        self._output_names: dict[EventForm | None, list[str]] = {None: []}

    def bind_statistic(self, statistic: Statistic) -> Statistic:
        if (form := statistic.events) and form not in self._output_names:
            outputs = decode_form(form.graph, self._graph)
            if build_event_form(outputs, self._graph) != form:
                raise InvalidRequest(NOT_CANONICAL)
            self._output_names[form] = [node.column_name for node in outputs]
            self.nodes.update(zip(self._output_names[form], outputs, strict=True))
        if list_derived_columns(statistic) != self._output_names[form]:
            raise InvalidRequest("the definition's derived columns differ from its graph's outputs")
        return replace(statistic, axes=tuple(map(self._bind_axis, statistic.axes)), events=None)

    def _bind_axis(self, axis: Axis) -> Axis:
        """Replace an axis whose cells are not its column's units by one on the cell's index."""
        if not isinstance(axis, ValuesAxis) or not is_derived_column(axis.column):
            return axis
        node, add_node = self.nodes[axis.column], self._graph.add_node
        column = require_type(node, axis.type)
        # A later schema version appends values, whose cells the scan leaves empty.
        is_aligned = axis.type == "category" and axis.values[: len(column.values)] == column.values
        if axis.type == "boolean" or is_aligned:
            return axis
        if axis.type == "category":
            cell_index = self._build_category_index(node, axis.values)
        else:
            # The last test matches the codes that are not listed, which the edges then exclude.
            tests = [self._build_code_test(node, value) for value in (*axis.values, None)]
            candidates = [
                add_node(ops.If(), test, add_node(ops.Scalar("number", index)))
                for index, test in enumerate(tests)
            ]
            cell_index = add_node(ops.Least(), *candidates)
        self.nodes[cell_index.column_name] = cell_index
        edges = tuple(range(len(axis.values) + 1))
        return EdgesAxis(cell_index.column_name, "integer", 0, edges, axis.has_null_cell)

    def _build_category_index(self, node: Node, values: Sequence[str]) -> Node:
        """Return the index of `node` in `values`, or else their number. It takes a test per bit."""
        add_node, indexes = self._graph.add_node, {value: it for it, value in enumerate(values)}
        zero, one = (add_node(ops.Scalar("number", value)) for value in (0, 1))
        weights = tuple([1 << bit for bit in range(len(values).bit_length())])
        names, bits = sorted(node.value_type.values), []
        for weight in weights:
            matches = tuple([name for name in names if indexes.get(name, len(values)) & weight])
            bits.append(add_node(ops.If(), add_node(ops.InValues(matches), node), one, zero))
        is_present = add_node(ops.InValues(negated=True), node)
        return add_node(ops.If(), is_present, add_node(ops.Linear(weights), *bits))

    def _build_code_test(self, node: Node, value: str | None) -> Node:
        """Return the condition that `node` is `value`, or for None that it is not null."""
        values = () if value is None else (value,)
        expression = SetExpression(values, prefixes=() if values else ("",))
        digest = self._graph.expander.expand_set(None, expression).digest
        code_set = self._graph.add_node(ops.CodeSet(expression, digest))
        return self._graph.add_node(ops.HasCode(), node, code_set)
