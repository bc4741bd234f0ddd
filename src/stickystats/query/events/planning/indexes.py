"""Which column indexes a table, and which of its codes a filter can match."""

from collections.abc import Iterable

from stickystats.query.events import operations as ops
from stickystats.query.events.expansion import Expansion
from stickystats.query.events.nodes import Node
from stickystats.query.events.planning.vectors import CodeBounds
from stickystats.query.schema.event_tables import EventTable
from stickystats.query.schema.model import Schema


def find_index_column(schema: Schema, table: EventTable) -> str | None:
    """Return `code`, or else the first code column. This is part of the store's format.

    A table without an index, such as the periods, is stored in the order of patient and start.
    """
    names = [column.name for column in table.columns if column.type == "code"]
    if not names or table.name == schema.observation_periods:
        return None
    return "code" if "code" in names else names[0]


def get_code_bounds(has_code: Node) -> CodeBounds:
    expansion = has_code.operands[1].type
    assert isinstance(expansion, Expansion)
    return expansion.bounds


def split_condition(
    condition: Node, column_name: str | None
) -> tuple[CodeBounds | None, list[Node]]:
    """Return the codes to scan, or None for all, and the conjuncts that remain to be tested."""
    match condition.operation:
        case ops.HasCode(negated=False):
            if column_name and condition.operands[0].operation == ops.Field(column_name):
                return get_code_bounds(condition), []
        case ops.And():
            for term in condition.operands:
                bounds, remaining = split_condition(term, column_name)
                if bounds is not None:
                    return bounds, remaining + [item for item in condition.operands if item != term]
        case ops.Or():
            results = [split_condition(term, column_name) for term in condition.operands]
            if all(bounds is not None for bounds, _ in results):
                is_exact = not any(remaining for _, remaining in results)
                merged = _merge_bounds({bounds for bounds, _ in results if bounds})
                return merged, [] if is_exact else [condition]
    return None, [condition]


def _merge_bounds(sets: Iterable[CodeBounds]) -> CodeBounds:
    merged: list[bytes] = []
    pairs = [pair for bounds in sets for pair in zip(bounds[::2], bounds[1::2], strict=True)]
    for low, high in sorted(pairs):
        if merged and low <= merged[-1]:
            merged[-1] = max(merged[-1], high)
        else:
            merged += low, high
    return tuple(merged)
