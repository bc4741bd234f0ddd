"""The stored columns on which a form's outputs can depend.

`EventForm.inputs` is frozen with the identity, and omits some. This list follows from the graph
alone, and needs no vocabulary, so a site computes it before it checks its policy.
"""

from collections.abc import Iterator, Mapping
from typing import NamedTuple, assert_never

from stickystats.query.events import operations as ops
from stickystats.query.events.codec import decode_operations
from stickystats.query.events.expansion import SetExpression
from stickystats.query.events.value_types import can_unite_columns
from stickystats.query.schema.event_tables import DATE_COLUMNS, PERIOD_COLUMNS, get_order_key
from stickystats.query.schema.model import Column, Schema

_NO_NAMES: frozenset[str] = frozenset()
_NO_COLUMNS: Mapping[str, Column] = {}
_Nodes = list[tuple[ops.Operation, list[int]]]


class Reads(NamedTuple):
    """Each name is a patients' column, an event table with its dates, or "table.column"."""

    columns: frozenset[str]  # A snapshot must have these.
    # These only break ties in `first` and `last`, or affect thinning. A snapshot may lack them.
    order_columns: frozenset[str] = _NO_NAMES


def find_form_reads(graph: bytes, schema: Schema) -> Reads:
    """`graph` may be untrusted. The result is complete if `bind_statistics` accepts it.

    Raises InvalidRequest.
    """
    nodes = decode_operations(graph)
    columns = set[str]()
    order_columns = set[str]()
    event_columns, fields = _describe_nodes(nodes, schema)
    # Per events node, the columns that its users read, and those that they order by.
    read_names, order_names = [_NO_NAMES] * len(nodes), [_NO_NAMES] * len(nodes)
    for index in reversed(range(len(nodes))):
        operation, operands = nodes[index]
        names, ordering = read_names[index], order_names[index]
        match operation:
            case ops.PatientColumn(name):
                columns.add(name)
            case ops.Table(table):
                columns.update([table, *[f"{table}.{name}" for name in names]])
                order_columns.update([f"{table}.{name}" for name in ordering])
            case ops.Filter() | ops.SetDates():
                names = names.union(*[fields[operand] for operand in operands[1:]])
            case ops.Window():
                bounds = [nodes[operand][0] for operand in operands[1:]]
                names = names.union([it.column for it in bounds if isinstance(it, ops.Bound)])
            case ops.First() | ops.Last():
                keys = {name: get_order_key(it) for name, it in event_columns[index].items()}
                last_key = max((keys.get(it, (0, it)) for it in names | ordering), default=(0, ""))
                ordering = ordering.union([it for it in keys if keys[it] < last_key])
            case ops.Aggregate(_, name):
                names = frozenset([name])
            case ops.Union() | ops.Eras() | ops.Count() | ops.Field() | ops.Bound():
                pass
            case ops.Scalar() | ops.Linear() | ops.Product() | ops.Quotient() | ops.Year():
                continue
            case ops.Least() | ops.Greatest() | ops.If() | ops.Equal() | ops.And() | ops.Or():
                continue
            case ops.Round() | ops.InRanges() | ops.InValues() | ops.HasCode() | ops.CodeSet():
                continue
            case _:
                assert_never(operation)
        if schema.observation_periods and not names.isdisjoint(PERIOD_COLUMNS):
            columns.add(schema.observation_periods)
        names = names.difference(DATE_COLUMNS, PERIOD_COLUMNS)
        for source in operands if isinstance(operation, ops.Union) else operands[:1]:
            read_names[source] |= names
            order_names[source] |= ordering
    order_columns.update(_iterate_thinning_inputs(schema, columns))
    return Reads(frozenset(columns), frozenset(order_columns - columns))


def _iterate_thinning_inputs(schema: Schema, columns: set[str]) -> Iterator[str]:
    """Yield the names that decide which events of the tables in `columns` a load has kept.

    Thinning keeps every observation period, and selects the other events of all tables together.
    """
    tables = [table for table in schema.tables if table.name != schema.observation_periods]
    if schema.excess_events == "thin" and any(table.name in columns for table in tables):
        yield from (table.name for table in schema.tables)
        for table in tables:
            yield from (
                f"{table.name}.{it.name}" for it in table.columns if it.name not in DATE_COLUMNS
            )


def iterate_code_tests(graph: bytes, schema: Schema) -> Iterator[tuple[Column, SetExpression]]:
    """Yield each set with each stored column whose codes it tests."""
    nodes = decode_operations(graph)
    event_columns = _describe_nodes(nodes, schema)[0]
    columns: list[dict[Column, None]] = []  # Per node, those whose code can be its value.
    for operation, operands in nodes:
        sources: list[Column | None] = []
        match operation:
            case ops.PatientColumn(name) if schema.has_column(name):
                sources = [schema.get_column(name)]
            case ops.Field(name) | ops.Aggregate("only", name):
                sources = [event_columns[operands[0]].get(name)]
            case ops.If():
                sources = [column for operand in operands[1:] for column in columns[operand]]
            case ops.HasCode() if isinstance(code_set := nodes[operands[1]][0], ops.CodeSet):
                yield from ((column, code_set.expression) for column in columns[operands[0]])
        columns.append({it: None for it in sources if it and it.type in ("code", "codes")})


def _describe_nodes(
    nodes: _Nodes, schema: Schema
) -> tuple[list[Mapping[str, Column]], list[frozenset[str]]]:
    """Return, per node, its events' columns without dates, and those of the current event in it."""
    tables = {
        table.name: {it.name: it for it in table.columns if it.name not in DATE_COLUMNS}
        for table in schema.tables
    }
    event_columns: list[Mapping[str, Column]] = []
    fields: list[frozenset[str]] = []
    for operation, operands in nodes:
        columns, names = _NO_COLUMNS, _NO_NAMES
        if isinstance(operation, ops.Table):
            columns = tables.get(operation.name, _NO_COLUMNS)
        elif isinstance(operation, ops.Union):
            columns = _intersect_columns([event_columns[operand] for operand in operands])
        elif isinstance(operation, ops.Filter | ops.SetDates):
            columns = event_columns[operands[0]]
        elif isinstance(operation, ops.Field):
            names = frozenset([operation.name])
        else:
            if isinstance(operation, ops.Window | ops.First | ops.Last):
                columns = event_columns[operands[0]]
            names = names.union(*[fields[operand] for operand in operands])
        event_columns.append(columns)
        fields.append(names)
    return event_columns, fields


def _intersect_columns(operands: list[Mapping[str, Column]]) -> Mapping[str, Column]:
    columns, *others = {id(item): item for item in operands}.values()
    for other in others:
        columns = {
            name: max(column, other[name], key=get_order_key)
            for name, column in columns.items()
            if name in other and can_unite_columns(column, other[name])
        }
    return columns
