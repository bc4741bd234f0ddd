"""The code system of an axis on a defined code, which a definition does not state."""

from collections.abc import Mapping
from typing import Any

from stickystats.query.events import operations as ops
from stickystats.query.events.outline import OutlineGraph
from stickystats.query.statistics.codec import decode_statistic
from stickystats.query.statistics.model import ValuesAxis


def find_code_system(definition: bytes, axis_index: int, schema: Mapping[str, Any]) -> str | None:
    """`schema` is that of `Client.get_dataset`. Return None for a column without a system."""
    statistic = decode_statistic(definition)
    axis = statistic.axes[axis_index]
    assert statistic.events and isinstance(axis, ValuesAxis)
    outputs = OutlineGraph().add_form(statistic.events)
    node = next(node for node in outputs if node.column_name == axis.column)
    # The alternatives of `if`, and the operands of a union, have one system.
    while not isinstance(aggregate := node.operation, ops.Aggregate):
        node = node.operands[-1]
    while not isinstance(table := node.operation, ops.Table):
        node = node.operands[0]
    system: str | None = schema["events"][table.name][aggregate.column].get("system")
    return system
