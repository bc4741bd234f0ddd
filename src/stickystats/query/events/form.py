"""The part of a statistic that defines its derived columns. Frozen by golden vectors.

A derived column is named by its node's digest, so a definition holds no name of the analyst's.
"""

from collections.abc import Iterable, Sequence

import msgspec

from stickystats.query.events import operations as ops
from stickystats.query.events.codec import encode_form
from stickystats.query.events.graph import Graph
from stickystats.query.events.nodes import Node, list_nodes
from stickystats.query.schema.event_tables import DATE_COLUMNS, PERIOD_COLUMNS
from stickystats.query.schema.model import Column, Schema


class EventForm(msgspec.Struct, frozen=True):
    """`inputs` and `types` follow from `graph` and the schema, and each site verifies them.

    With them, a description needs no schema. `inputs` omits a window's equalities and the columns
    that order events, so no check may rely on it; see reads.py.
    """

    inputs: tuple[str, ...]  # Sorted: patients' columns, event tables, and "table.column".
    graph: bytes  # See codec.py. Its outputs are the derived columns, sorted by name.
    types: tuple[str, ...]  # Per node: "date", "decimal:2" and so on; empty if not a value.


def build_event_form(outputs: Iterable[Node], graph: Graph) -> EventForm:
    """Raises InvalidRequest, or its subclass TooLarge."""
    ordered = sorted(outputs, key=lambda node: node.digest)
    nodes = list_nodes(ordered)
    types = tuple(map(_format_type, nodes))
    return EventForm(_list_inputs(nodes, graph.schema), encode_form(ordered, graph), types)


def list_input_names(schema: Schema) -> list[str]:
    """Return every name that `EventForm.inputs` can have under `schema`."""
    names = [column.name for column in schema.columns]
    for table in schema.tables:
        columns = [column for column in table.columns if column.name not in DATE_COLUMNS]
        names += [table.name, *[f"{table.name}.{column.name}" for column in columns]]
    return names


def _format_type(node: Node) -> str:
    if not isinstance(column := node.type, Column):
        return ""
    return f"decimal:{column.scale}" if column.type == "decimal" else column.type


def _list_inputs(nodes: Sequence[Node], schema: Schema) -> tuple[str, ...]:
    """A table's name also stands for its dates, which every use of its events reads."""
    inputs: set[str] = set()
    tables: dict[Node, set[str]] = {}  # Those that supply the columns of each node's events.
    for node in nodes:
        match node.operation:
            case ops.PatientColumn(name):
                inputs.add(name)
            case ops.Table(name):
                inputs.add(name)
                tables[node] = {name}
            case ops.Union():
                tables[node] = set().union(*[tables[operand] for operand in node.operands])
            case ops.Field(name) | ops.Aggregate(_, name):
                if name in PERIOD_COLUMNS and schema.observation_periods:
                    inputs.add(schema.observation_periods)
                elif name not in DATE_COLUMNS:
                    inputs.update([f"{table}.{name}" for table in tables[node.operands[0]]])
            case operation if isinstance(operation, ops.EventsOperation):
                tables[node] = tables[node.operands[0]]
    return tuple(sorted(inputs))
