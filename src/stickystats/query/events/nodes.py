"""The nodes of a canonical form. Only `graph.Graph` creates them, so each is valid and unique."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import NamedTuple

from stickystats.query.errors import InvalidRequest, quote_input, suggest_name
from stickystats.query.events import operations as ops
from stickystats.query.events.expansion import Expansion
from stickystats.query.schema.event_tables import PERIOD_COLUMNS
from stickystats.query.schema.model import Column

DERIVED_PREFIX = "#"  # No declared column's name has this character.


class EventsType(NamedTuple):
    columns: dict[str, Column]
    max_count: int  # Per patient.
    is_single: bool = False  # At most one event, whatever the schema's `max_events` is.


# A value's type is a Column, whose bounds contain every possible result.
NodeType = EventsType | Column | Expansion


@dataclass(eq=False, repr=False, slots=True)
class Node:
    operation: ops.Operation
    operands: tuple["Node", ...]
    digest: bytes  # Of the operation and the operands' digests.
    type: NodeType
    # The Field nodes that the result depends on. Without any, there is one result per patient.
    fields: frozenset["Node"]
    depth: int
    # The number of nodes with `fields` below and including this one, counted once per use.
    expanded_size: int

    @property
    def column_name(self) -> str:
        """The name of this value as a derived column."""
        return DERIVED_PREFIX + self.digest.hex()

    @property
    def value_type(self) -> Column:
        if not isinstance(self.type, Column) or isinstance(self.operation, ops.Bound):
            raise InvalidRequest(
                f"expected a value, got {self.describe_type()}; use exists(events), "
                "count(events) or first(events).column"
            )
        return self.type

    @property
    def events_type(self) -> EventsType:
        if not isinstance(self.type, EventsType):
            raise InvalidRequest(
                f"expected events, such as table[code_set], got {self.describe_type()}"
            )
        return self.type

    @property
    def origin(self) -> "Node":
        """The node that defines the columns of these events."""
        node = self
        while isinstance(node.operation, ops.Filter | ops.Window | ops.First | ops.Last):
            node = node.operands[0]
        return node

    @property
    def sources(self) -> tuple["Node", ...]:
        """The operands from which these events are taken."""
        return self.operands if isinstance(self.operation, ops.Union) else self.operands[:1]

    def describe_type(self) -> str:
        if isinstance(self.operation, ops.Bound):
            return "a bound"
        if isinstance(self.type, Column):
            return f"a value of type {self.type.type}"
        return "events" if isinstance(self.type, EventsType) else "a code set"

    def get_event_column(self, name: str) -> Column:
        """Look up a column of these events by its exact name."""
        columns = self.events_type.columns
        if name in columns:
            return columns[name]
        advice = suggest_name(name, columns)
        if name in PERIOD_COLUMNS:
            advice = "the schema declares no observation_periods"
        elif isinstance(self.origin.operation, ops.Union):
            advice = f"a union has the columns that all its operands have with one type; {advice}"
        raise InvalidRequest(f"the events have no column {quote_input(name)}; {advice}")


def is_derived_column(name: str) -> bool:
    return name.startswith(DERIVED_PREFIX)


def list_origins(events: Node, should_expand: Callable[[Node], bool] | None = None) -> list[Node]:
    """Return the origin of `events`, and recursively those of each origin's sources, once."""
    nodes, visited = [events.origin], {events.origin}
    for node in nodes:
        for source in node.sources if should_expand is None or should_expand(node) else ():
            if (origin := source.origin) not in visited:
                nodes.append(origin)
                visited.add(origin)
    return nodes


def list_nodes(outputs: Iterable[Node]) -> list[Node]:
    """Return each node that `outputs` need, once, in depth-first post-order."""
    visited: dict[Node, None] = {}

    def visit_node(node: Node) -> None:
        if node not in visited:
            for operand in node.operands:
                visit_node(operand)
            visited[node] = None

    for output in outputs:
        visit_node(output)
    return list(visited)
