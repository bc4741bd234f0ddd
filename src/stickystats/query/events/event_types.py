"""The types of events, and the rules on which events may depend on the current event."""

from collections.abc import Sequence

from msgspec.structs import replace

from stickystats.query.errors import InvalidRequest, check_limit, quote_input
from stickystats.query.events import limits
from stickystats.query.events import operations as ops
from stickystats.query.events.nodes import EventsType, Node
from stickystats.query.events.value_types import (
    can_unite_columns,
    merge_types,
    require_calendar_date,
    require_condition,
)
from stickystats.query.schema.event_tables import DATE_COLUMNS
from stickystats.query.schema.model import Schema


def infer_events_type(
    operation: ops.EventsOperation, operands: Sequence[Node], schema: Schema
) -> EventsType:
    if isinstance(operation, ops.Table):
        return _infer_table(operation.name, schema)
    if isinstance(operation, ops.Union):
        return _infer_union([require_uncorrelated(node) for node in operands])
    source, *arguments = operands
    if isinstance(operation, ops.First | ops.Last):
        return EventsType(source.events_type.columns, 1, is_single=True)
    source_type = require_uncorrelated(source)
    columns = source_type.columns
    match operation:
        case ops.Filter():
            _check_fields(source, arguments[0])
            require_condition(arguments[0])
        case ops.Window():
            for bound in arguments:
                _check_bound(source, bound)
        case ops.SetDates():
            for name, value in zip(DATE_COLUMNS, arguments, strict=True):
                _check_fields(source, value)
                columns = columns | {name: replace(require_calendar_date(value), name=name)}
            if columns["start"].nullable:
                raise InvalidRequest(
                    "the date after FROM can be null; combine it with the event's start by "
                    "least(...) or greatest(...)"
                )
        case ops.Eras(gap_days):
            if not 0 <= gap_days <= limits.MAX_GAP_DAYS:
                raise InvalidRequest(
                    f"the gap of eras must be 0 to {limits.MAX_GAP_DAYS:,} days, got {gap_days:,}"
                )
            end = replace(merge_types([columns["end"], columns["start"]]), nullable=False)
            columns = {"start": columns["start"], "end": end} | schema.get_period_columns()
    return source_type._replace(columns=columns)


def require_uncorrelated(events: Node) -> EventsType:
    events_type = events.events_type
    if events.fields:
        raise InvalidRequest(
            "events that depend on an outer alias can only be passed to exists, count, first, "
            "last or an aggregate; apply the WHERE with that alias last, as in "
            "union(a, b) x WHERE x.start > outer.start"
        )
    return events_type


def _infer_table(name: str, schema: Schema) -> EventsType:
    table = schema.find_table(name)
    if table is None or table.name != name:
        raise InvalidRequest(f"the schema has no event table {quote_input(name)}")
    columns = {column.name: column for column in table.columns}
    columns.setdefault("end", replace(columns["start"], name="end"))
    return EventsType(columns | schema.get_period_columns(), schema.max_events)


def _infer_union(types: Sequence[EventsType]) -> EventsType:
    check_limit("the number of operands of a union", len(types), limits.MAX_UNION_OPERANDS)
    columns = {}
    for name, first in types[0].columns.items():
        matches = [
            column
            for events_type in types
            if (column := events_type.columns.get(name)) and can_unite_columns(first, column)
        ]
        if len(matches) == len(types):
            sort_rank = max(column.sort_rank for column in matches)
            columns[name] = replace(merge_types(matches), sort_rank=sort_rank)
    return EventsType(columns, sum(events_type.max_count for events_type in types))


def _check_fields(source: Node, value: Node) -> None:
    origin = source.origin
    for field in value.fields:
        assert isinstance(field.operation, ops.Field)
        if field.operation.depth or field.operands[0] is not origin:
            raise InvalidRequest(
                "a filter, FROM or UNTIL can read only its own event, and not an outer alias"
            )


def _check_bound(source: Node, bound: Node) -> None:
    if not isinstance(bound.operation, ops.Bound):
        raise InvalidRequest(f"expected a window's bound, got {bound.describe_type()}")
    merge_types([source.get_event_column(bound.operation.column), bound.operands[0].value_type])
