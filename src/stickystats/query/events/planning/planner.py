"""Translates each node of a form into vectors."""

from collections.abc import Callable, Mapping
from functools import cache, partial, reduce

from msgspec.structs import replace

from stickystats.query.events import operations as ops
from stickystats.query.events.nodes import Node, list_nodes
from stickystats.query.events.planning.indexes import (
    find_index_column,
    get_code_bounds,
    split_condition,
)
from stickystats.query.events.planning.relations import Relation
from stickystats.query.events.planning.vectors import (
    MAXIMUM,
    MAXIMUM_OR_NULL,
    MINIMUM,
    MINIMUM_OR_NULL,
    NULL,
    PATIENTS,
    Domain,
    Reference,
    Vector,
    VectorBuilder,
)
from stickystats.query.events.planning.windows import Interval, Window
from stickystats.query.events.value_types import merge_types
from stickystats.query.schema.event_tables import DATE_COLUMNS, PERIOD_COLUMNS
from stickystats.query.schema.model import Column, Schema


def plan_program(outputs: Mapping[str, Node], schema: Schema) -> list[Vector]:
    """Return the vectors that compute and write `outputs`, in an order of evaluation."""
    planner = _Planner(schema, list_nodes(outputs.values()))
    needed = {planner.write_output(name, node) for name, node in outputs.items()}
    for vector in reversed(planner.builder.vectors.values()):
        if vector in needed:
            needed.update(vector.operands)
    return [vector for vector in planner.builder.vectors.values() if vector in needed]


class _Planner:
    """A method's `scope` has the current events, and its result has one element for each."""

    def __init__(self, schema: Schema, nodes: list[Node]) -> None:
        self.builder = builder = VectorBuilder()
        self._schema = schema
        self._values: dict[tuple[Node, object], Vector] = {}
        self._relations: dict[Node, Relation] = {}
        self._patients = Relation(
            builder,
            builder.fill_indexes(PATIENTS),
            builder.fill_constant(PATIENTS, 1),
            self._read_patient_column,
        )
        # A category is its rank among all texts, so that any two compare and sort as text.
        columns = [node.type for node in nodes if isinstance(node.type, Column)]
        for node in nodes:
            if isinstance(node.operation, ops.Table):
                columns += node.events_type.columns.values()
        value_lists = {id(column.values): column.values for column in columns}
        texts = sorted(set[str]().union(*value_lists.values()))
        self._ranks = {text: rank for rank, text in enumerate(texts)}
        for node in nodes:  # In this order, no call recurses through nodes without fields.
            if not node.fields and isinstance(node.operation, ops.EventsOperation):
                self._relations[node] = self._build_relation(node)
            elif not node.fields and isinstance(node.type, Column) and node.type.type != "codes":
                self._plan_value(node, self._patients)

    def write_output(self, name: str, node: Node) -> Vector:
        values, column = self._plan_value(node, self._patients), node.value_type
        if column.type == "category":
            indexes = [column.value_indexes.get(text, NULL) for text in self._ranks]
            values = self.builder.map_values(indexes, values)
        return self.builder.add_vector("write_planes", values, reference=Reference("output", name))

    def _rank_categories(self, values: Vector, column: Column) -> Vector:
        if column.type != "category":
            return values
        return self.builder.map_values([self._ranks[text] for text in column.values], values)

    def _read_patient_column(self, name: str) -> Vector:
        reference = Reference("patient_column", name)
        values = self.builder.add_vector("read_planes", domain=PATIENTS, reference=reference)
        return self._rank_categories(values, self._schema.get_column(name))

    def _scan_table(self, table_name: str, condition: Node | None = None) -> Relation:
        builder, table = self.builder, self._schema.find_table(table_name)
        assert table is not None
        index_name = find_index_column(self._schema, table)
        bounds, terms = split_condition(condition, index_name) if condition else (None, [])
        domain = builder.add_domain(Domain(table_name, bounds))
        columns = {column.name: column for column in table.columns}

        @cache
        def read_column(name: str) -> Vector:
            if name == index_name:
                return builder.add_vector("read_codes", domain=domain)
            column = columns["start" if name == "end" and not table.has_end else name]
            reference = Reference("event_column", column.name)
            values = builder.add_vector("read_column", domain=domain, reference=reference)
            return self._rank_categories(values, column)

        reference = Reference("event_column", self._schema.key)
        patients = builder.add_vector("read_column", domain=domain, reference=reference)
        events = Relation(builder, patients, builder.fill_constant(domain, 1), read_column)
        for term in terms:
            events = events.apply_filter(self._plan_value(term, events))
        return events

    def _read_column(self, events: Relation, name: str) -> Vector:
        if name not in PERIOD_COLUMNS:
            return events.read_column(name)
        periods = self._scan_table(self._schema.observation_periods or "")
        dates = list(map(periods.read_column, DATE_COLUMNS))
        operands = (events.patients, events.read_column("start"), periods.find_segments(), *dates)
        indexes = self.builder.add_vector("find_periods", *operands)
        return self.builder.gather_values(dates[PERIOD_COLUMNS.index(name)], indexes)

    def _build_relation(self, node: Node) -> Relation:
        if isinstance(node.operation, ops.Table):
            return self._scan_table(node.operation.name)
        source, *arguments = node.operands
        events, columns = self._relations[source], source.events_type.columns
        match node.operation:
            case ops.Filter() if isinstance(source.operation, ops.Table):
                return self._scan_table(source.operation.name, arguments[0])
            case ops.Filter():
                return events.apply_filter(self._plan_value(arguments[0], events))
            case ops.SetDates():
                start, end = (self._plan_value(argument, events) for argument in arguments)
                dates = {"start": start, "end": end}
                return events._replace(
                    read_column=lambda name: dates.get(name) or events.read_column(name)
                )
            case ops.Eras(gap_days):
                return events.merge_eras(columns, gap_days)
            case ops.Union():
                return self._build_union([self._relations[operand] for operand in node.operands])
        return events.select_event(columns, isinstance(node.operation, ops.Last))

    def _build_union(self, parts: list[Relation]) -> Relation:
        builder = self.builder
        domain = builder.add_domain(Domain(parts=tuple(part.patients.domain for part in parts)))
        join_vectors = partial(builder.add_vector, "concatenate_vectors", domain=domain)
        return Relation(
            builder,
            join_vectors(*[part.patients for part in parts]),
            join_vectors(*[part.mask for part in parts]),
            cache(lambda name: join_vectors(*[part.read_column(name) for part in parts])),
        )

    def _build_window(self, node: Node, scope: Relation) -> Relation | Window:
        """With one current event per patient, a window is an ordinary filter."""
        builder, (source, *bounds) = self.builder, node.operands
        inner, intervals = self._relations[source], []
        limits: dict[tuple[str, str], list[Vector]] = {}
        for bound in bounds:
            assert isinstance(bound.operation, ops.Bound)
            name, (value,) = bound.operation.column, bound.operands
            if name in DATE_COLUMNS:
                limit = self._plan_value(value, scope)
                limits.setdefault((name, bound.operation.operator), []).append(limit)
                continue
            column = source.get_event_column(name)
            merged = replace(merge_types([column, value.value_type]), name=name)
            term = (10 ** (merged.scale - column.scale), self._read_column(inner, name))
            limit = self._plan_scaled_value(value, scope, merged.scale)
            intervals.append(Interval(merged, builder.add_terms([term]), limit, limit))
        for name in DATE_COLUMNS:
            if (name, ">=") in limits or (name, "<=") in limits:
                low = self._merge_limits(limits.get((name, ">="), []), scope, is_low=True)
                high = self._merge_limits(limits.get((name, "<="), []), scope, is_low=False)
                column = replace(source.get_event_column(name), name=name)
                intervals.append(Interval(column, inner.read_column(name), low, high))
        if not scope.is_single:
            return Window(scope, inner, intervals)
        for _, values, low, high in intervals:
            low, high = inner.broadcast_values(low), inner.broadcast_values(high)
            inner = inner.apply_filter(builder.add_vector("test_between", values, low, high))
        return inner

    def _merge_limits(self, limits: list[Vector], scope: Relation, is_low: bool) -> Vector:
        """Return the tightest limit, or null if any is null."""
        if not limits:
            value = -ops.MAX_UNITS if is_low else ops.MAX_UNITS
            return self.builder.fill_constant(scope.patients.domain, value)
        extreme = MAXIMUM_OR_NULL if is_low else MINIMUM_OR_NULL
        return reduce(partial(self.builder.select_extreme, extreme), limits)

    def _aggregate_events(self, source: Node, scope: Relation, function: str, name: str) -> Vector:
        builder, columns, selection = self.builder, source.events_type.columns, None
        while source.fields and not isinstance(source.operation, ops.Window):
            selection, source = source.operation, source.operands[0]  # The innermost one decides.
        events = self._build_window(source, scope) if source.fields else self._relations[source]
        is_last = isinstance(selection, ops.Last)
        if selection is not None and isinstance(events, Window):
            indexes = events.find_event(columns, is_last, name)
            values = builder.gather_values(self._read_column(events.inner, name), indexes)
            return builder.test_range(values) if function.startswith("count") else values
        if selection is not None and isinstance(events, Relation):
            events = events.select_event(columns, is_last)
        if function == "count":
            return events.count_events()
        values = self._read_column(events.inner if isinstance(events, Window) else events, name)
        if function in ("only", "min", "max"):
            extreme = MAXIMUM if function == "max" else MINIMUM
            if isinstance(events, Window):
                return events.find_extreme(extreme, values, columns[name])
            return events.reduce_values(extreme, values)
        if columns[name].nullable:
            events = events.apply_filter(builder.test_range(values))
        if function == "count_distinct":
            return events.count_distinct(values, columns[name])
        has_values = builder.test_range(events.count_events(), 1)
        return builder.select_values(has_values, events.sum_values(values))

    def _plan_value(self, node: Node, scope: Relation) -> Vector:
        if not node.fields and scope is not self._patients:
            return scope.broadcast_values(self._plan_value(node, self._patients))
        if (key := (node, scope.read_column)) not in self._values:
            self._values[key] = self._build_value(node, scope)
        return self._values[key]

    def _plan_scaled_value(self, node: Node, scope: Relation, scale: int) -> Vector:
        factor = 10 ** (scale - node.value_type.scale)
        return self.builder.add_terms([(factor, self._plan_value(node, scope))])

    def _build_value(self, node: Node, scope: Relation) -> Vector:
        builder, operands = self.builder, node.operands
        match node.operation:
            case ops.Scalar(value=value):
                units = self._ranks[value] if isinstance(value, str) else value
                return builder.fill_constant(PATIENTS, units)
            case ops.PatientColumn(name):
                return self._read_patient_column(name)
            case ops.Field(name):
                return self._read_column(scope, name)
            case ops.Count():
                return self._aggregate_events(operands[0], scope, "count", "start")
            case ops.Aggregate(function, name):
                return self._aggregate_events(operands[0], scope, function, name)
            case ops.HasCode(negated) if operands[0].value_type.type == "codes":
                name = operands[0].value_type.name
                reference = Reference("patient_codes", name, get_code_bounds(node))
                flags = builder.add_vector("read_planes", domain=PATIENTS, reference=reference)
                return builder.test_range(flags, 0, 0) if negated else flags
            case ops.If() | ops.Least() | ops.Greatest():
                scale = node.value_type.scale
                values = [self._plan_scaled_value(operand, scope, scale) for operand in operands]
            case ops.HasCode():
                values = [self._plan_value(operands[0], scope)]
            case _:
                values = [self._plan_value(operand, scope) for operand in operands]
        return self._combine_values(node, values)

    def _combine_values(self, node: Node, values: list[Vector]) -> Vector:
        builder = self.builder
        # Tests whether an odd number of bounds are at most the value.
        test_bounds: Callable[..., Vector] = partial(builder.add_vector, "test_bounds", values[0])
        match node.operation:
            case ops.Linear(coefficients, constant):
                return builder.add_terms(list(zip(coefficients, values, strict=True)), constant)
            case ops.Product():
                return builder.add_vector("multiply_values", *values)
            case ops.Quotient():
                dividend, divisor = (operand.value_type for operand in node.operands)
                factors = (10 ** (ops.QUOTIENT_SCALE + divisor.scale), 10**dividend.scale)
                return builder.add_vector("divide_values", *values, parameters=factors)
            case ops.Least() | ops.And():
                return reduce(partial(builder.select_extreme, MINIMUM), values)
            case ops.Greatest() | ops.Or():
                return reduce(partial(builder.select_extreme, MAXIMUM), values)
            case ops.If():
                return builder.select_values(*values)
            case ops.Year():
                return builder.add_vector("extract_years", *values)
            case ops.Equal():
                is_known = builder.intersect_masks(*map(builder.test_range, values))
                return builder.select_values(is_known, builder.test_identical(*values))
            case ops.HasCode(negated):
                reference = Reference("code_ids", bounds=get_code_bounds(node) or (b"", b""))
                return test_bounds(parameters=(negated, negated), reference=reference)
            case ops.InValues(texts, negated, null):
                ranks = [self._ranks[text] for text in texts if text in self._ranks]
                ranges = [(rank, rank) for rank in ranks]
            case ops.InRanges(open_ranges, null):
                negated, limit = False, ops.MAX_UNITS
                ranges = [
                    (-limit if low is None else low, limit if high is None else high)
                    for low, high in open_ranges
                ]
            case _:
                raise AssertionError(f"{node.operation} does not yield a value")
        if len(ranges) == 1 and not negated:
            return builder.test_range(values[0], *ranges[0], null)
        bounds = [item for low, high in ranges for item in (low, high + 1) if item <= ops.MAX_UNITS]
        reference = Reference("array", values=tuple(bounds) or (0, 0))
        return test_bounds(parameters=(negated, null), reference=reference)
