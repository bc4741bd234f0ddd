"""Which columns index a table, and which of its codes a filter can match."""

import math
from collections.abc import Sequence

from stickystats.query.events import operations as ops
from stickystats.query.events.expansion import Expansion
from stickystats.query.events.nodes import Node
from stickystats.query.events.planning.domains import CodeBounds, CodeCounter
from stickystats.query.schema.event_tables import EventTable
from stickystats.query.schema.model import Column, Schema

# With observation periods, each table stores whether its event's start is within one.
OBSERVED_COLUMN = Column("#observed", "boolean", minimum=0, maximum=1, nullable=False)
_SOURCE_COLUMN = "source_code"


def list_index_columns(schema: Schema, table: EventTable) -> list[str | None]:
    """Return `code`, or else the first code column, and then `source_code`.

    This is part of the store's format. A table without a code column, and the periods, have the
    index None, and are stored in the order of patient and start.
    """
    names = [column.name for column in table.columns if column.type == "code"]
    if not names or table.name == schema.observation_periods:
        return [None]
    first_name = "code" if "code" in names else names[0]
    return [first_name, *({_SOURCE_COLUMN} & {*names} - {first_name})]


def get_code_bounds(has_code: Node) -> CodeBounds:
    expansion = has_code.operands[1].type
    assert isinstance(expansion, Expansion)
    return expansion.bounds


def is_observation_test(condition: Node) -> bool:
    """Return whether `condition` holds exactly if the event's start is within a period."""
    match condition.operation, condition.operands:
        case ops.InRanges([(first, last)], null=False), [value]:
            low, high = -math.inf if first is None else first, math.inf if last is None else last
        case _:
            return False
    match value.operation, [operand.operation for operand in value.operands]:
        case ops.Field("period_start" | "period_end"), _:
            return low <= value.value_type.minimum and value.value_type.maximum <= high
        case ops.Linear(coefficients, constant=0), [ops.Field(left), ops.Field(right)]:
            if coefficients == (-1, 1):
                left, right = right, left
            if (low, high) == (0, math.inf):
                left, right, low, high = right, left, -high, low
            is_comparison = sorted(coefficients) == [-1, 1] and (low, high) == (-math.inf, 0)
            return is_comparison and (left, right) in (
                ("period_start", "start"),
                ("start", "period_end"),
            )
    return False


def split_condition(
    condition: Node, index_names: Sequence[str | None], counter: CodeCounter
) -> tuple[dict[int, CodeBounds], list[Node]]:
    """Return the codes to scan per index, if any, and the conjuncts that remain to be tested."""
    match condition.operation, condition.operands:
        case ops.HasCode(negated=False), (Node(operation=ops.Field(name)), _) if (
            name in index_names
        ):
            return {index_names.index(name): get_code_bounds(condition)}, []
        case ops.And(), terms:
            splits = {term: split_condition(term, index_names, counter) for term in terms}
            if indexed_terms := [term for term in terms if splits[term][0]]:
                best = min(indexed_terms, key=lambda term: sorted(splits[term][0]))
                return splits[best][0], splits[best][1] + [
                    term for term in terms if term is not best
                ]
        case ops.Or(), terms:
            results = [split_condition(term, index_names, counter) for term in terms]
            if all(sets for sets, _ in results):
                merged = {
                    number: merge_bounds(
                        [sets[number] for sets, _ in results if number in sets], counter
                    )
                    for number in sorted({number for sets, _ in results for number in sets})
                }
                return merged, [condition] if any(remaining for _, remaining in results) else []
    return {}, [condition]


def merge_bounds(operands: list[CodeBounds], counter: CodeCounter) -> CodeBounds:
    for bounds in operands:
        counter.add_lookup(bounds)
    if len(sets := set(operands)) == 1:
        return operands[0]
    for bounds in sets:
        counter.add_set(bounds)
    merged: list[bytes] = []
    pairs = [pair for bounds in sets for pair in zip(bounds[::2], bounds[1::2], strict=True)]
    for low, high in sorted(pairs):
        if merged and low <= merged[-1]:
            merged[-1] = max(merged[-1], high)
        else:
            merged += low, high
    return tuple(merged)
