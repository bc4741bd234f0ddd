"""Decodes event forms without a schema or a vocabulary, for rendering alone."""

import re
from typing import Any

from stickystats.query.errors import InvalidRequest
from stickystats.query.events import operations as ops
from stickystats.query.events.codec import decode_nodes
from stickystats.query.events.form import EventForm
from stickystats.query.events.graph import Graph
from stickystats.query.events.nodes import EventsType, Node, NodeType
from stickystats.query.schema.model import Column, Schema

_TYPE = re.compile(r"(integer|decimal|date|boolean|category|codes?)(?::(1?[0-9]))?")


class OutlineGraph(Graph):
    """Each node has the type that its form declares, with no bounds, values or columns."""

    def __init__(self) -> None:
        super().__init__(Schema("", "", ()))
        self._declared_type = ""

    def add_form(self, form: EventForm) -> list[Node]:
        """Return the outputs. `form` may be untrusted. Raises InvalidRequest."""
        types = iter(form.types)

        def add_declared_node(operation: ops.Operation, *operands: Node) -> Node:
            self._declared_type = next(types, "")
            return self.add_node(operation, *operands)

        return decode_nodes(form.graph, add_declared_node)

    def _infer_type(self, operation: ops.Operation, operands: tuple[Node, ...]) -> NodeType:
        if isinstance(operation, ops.Window) and not all(
            isinstance(operand.operation, ops.Bound) for operand in operands[1:]
        ):
            raise InvalidRequest("a window's operands must be events and bounds")
        if not (match := _TYPE.fullmatch(self._declared_type)):
            return EventsType({}, 0)
        column_type: Any = match[1]
        return Column("", column_type, scale=int(match[2] or 0))
