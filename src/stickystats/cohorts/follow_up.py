"""Follow-up stops at a cohort's `end`, which must come from a table's `end` or a later UNTIL."""

from stickystats.query.events import operations as ops
from stickystats.query.events.arithmetic import add_combinations, expand_node
from stickystats.query.events.nodes import Node, list_origins
from stickystats.query.schema.model import Schema


def describe_missing_end(cohort: Node, schema: Schema) -> str | None:
    """Return why the `end` of some of the cohort's events is only a record's start, if it is."""
    for node in list_origins(cohort, _inherits_end):
        match node.operation:
            case ops.Table(name) if (table := schema.find_table(name)) and not table.has_end:
                return f"table {name!r} has no `end`"
            case ops.SetDates():
                start = expand_node(node.operands[1])
                for bound in _list_end_bounds(node):
                    length = add_combinations([(1, expand_node(bound)), (-1, start)])
                    if not any(length.coefficients.values()) and length.constant <= 0:
                        return "FROM or UNTIL sets an `end` that is never after `start`"
    return None


def _inherits_end(events: Node) -> bool:
    """Return whether the events are no longer than their sources, apart from FROM and eras."""
    if not isinstance(events.operation, ops.SetDates):
        return True
    delay_days = max(_get_offset_days(events.operands[1], "start") or 0, 0)
    offsets = [_get_offset_days(bound, "end") for bound in _list_end_bounds(events)]
    return any(days is not None and days <= delay_days for days in offsets)


def _list_end_bounds(set_dates: Node) -> tuple[Node, ...]:
    end = set_dates.operands[2]
    return end.operands if isinstance(end.operation, ops.Least) else (end,)


def _get_offset_days(date: Node, column: str) -> int | None:
    """Return N if `date` is the current event's `column` plus N."""
    coefficients, constant, _ = expand_node(date)
    terms = [(node.operation, coefficient) for node, coefficient in coefficients.items()]
    return constant if terms == [(ops.Field(column), 1)] else None
