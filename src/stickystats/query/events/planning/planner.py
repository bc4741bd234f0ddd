"""Translates each node of a form into vectors."""

import math
from collections.abc import Iterable
from functools import partial, reduce
from typing import NamedTuple

from stickystats.query.errors import TooCostly
from stickystats.query.events import operations as ops
from stickystats.query.events.nodes import Node, list_nodes
from stickystats.query.events.planning import existence
from stickystats.query.events.planning.domains import PATIENTS, CodeBounds, CodeCounter, Support
from stickystats.query.events.planning.indexes import (
    OBSERVED_COLUMN,
    get_code_bounds,
    is_observation_test,
    list_index_columns,
    merge_bounds,
    split_condition,
)
from stickystats.query.events.planning.relations import Relation, unite_relations
from stickystats.query.events.planning.scans import Scanner, get_column_extent
from stickystats.query.events.planning.semi_joins import Requirements, SupportReducer
from stickystats.query.events.planning.vectors import (
    FLAGS,
    MAXIMUM,
    MAXIMUM_OR_NULL,
    MINIMUM,
    MINIMUM_OR_NULL,
    NULL,
    Reference,
    Vector,
    VectorBuilder,
)
from stickystats.query.events.planning.windows import Interval, Window
from stickystats.query.schema.event_tables import DATE_COLUMNS, PERIOD_COLUMNS, EventTable
from stickystats.query.schema.model import Column, Schema

_MAX_LAZY_DEPTH = 24  # Deeper nodes are planned in order, which limits the recursion.


class _Selection(NamedTuple):
    """The events of `table` that have a code of any of `sets`, by index, and satisfy `terms`."""

    table: EventTable
    sets: dict[int, CodeBounds]
    terms: list[Node]
    support: Support


class Planner:
    """A method's `scope` has the current events, and its result has one element for each."""

    def __init__(
        self,
        schema: Schema,
        outputs: list[Node],
        code_counter: CodeCounter,
        merges_scans: bool,
        requirements: Requirements | None = None,
        max_vector_count: float = math.inf,
    ) -> None:
        nodes = list_nodes(outputs)
        self.builder = builder = VectorBuilder(schema.max_events, code_counter)
        self._schema = schema
        self.merges_scans = merges_scans
        self.has_mergeable_scans = False
        self.scans: dict[Node, Support] = {}  # That served each table, and each filter of one.
        self._max_vector_count = max_vector_count
        self._values: dict[tuple[Node, object], Vector] = {}
        self._relations: dict[tuple[Node, Support], Relation] = {}
        self._sorted_relations: dict[Relation, Relation] = {}
        self._selections: dict[Node, _Selection] = {}
        self._counted_nodes = existence.find_counted_nodes(outputs, nodes)
        self._uses = existence.count_uses(nodes)
        self._ordered_nodes = set[Node]()  # These need the current events sorted by start.
        for node in nodes:
            match node.operation:
                case ops.Window() | ops.Field("period_start" | "period_end"):
                    self._ordered_nodes.add(node)
            if node.fields and not self._ordered_nodes.isdisjoint(node.operands):
                self._ordered_nodes.add(node)
        self._scanner = Scanner(builder, schema, nodes)
        self._reducer = SupportReducer(self._scanner, requirements or Requirements([], {}))
        self._patients = Relation(
            builder,
            builder.fill_indexes(PATIENTS),
            builder.fill_constant(PATIENTS, 1),
            self._scanner.read_patient_column,
            (),
        )
        for node in nodes:
            if node.depth > _MAX_LAZY_DEPTH and not node.fields:
                if isinstance(node.operation, ops.EventsOperation):
                    self._plan_events(node, ())
                elif isinstance(node.type, Column):
                    self._plan_value(node, self._patients)

    def write_output(self, name: str, node: Node) -> Vector:
        values, column = self._plan_value(node, self._patients), node.value_type
        if column.type == "category":
            indexes = [column.value_indexes.get(text, NULL) for text in self._scanner.text_ranks]
            values = self.builder.map_values(indexes, values)
        extent, reference = get_column_extent(column), Reference("output", name)
        return self.builder.add_vector("write_planes", extent, values, reference=reference)

    def _read_column(self, events: Relation, name: str) -> Vector:
        if name in PERIOD_COLUMNS:
            return self._scanner.read_period_column(events, name)
        return events.read_column(name)

    def _prepare_scope(self, events: Relation, *values: Node) -> Relation:
        """Return `events` in an order in which `values` can be planned."""
        if self._ordered_nodes.isdisjoint(values):
            return events
        # Relations with other weights then share the columns, and so can be united cheaply.
        ones = self.builder.fill_constant(events.patients.domain, 1)
        if (unweighted := events._replace(weights=ones)) not in self._sorted_relations:
            self._sorted_relations[unweighted] = unweighted.sort_by_start()
        return self._sorted_relations[unweighted]._replace(weights=events.sort_by_start().weights)

    def _filter_events(self, events: Relation, terms: list[Node]) -> Relation:
        terms = [
            item
            for term in terms
            for item in (term.operands if isinstance(term.operation, ops.And) else [term])
        ]
        if events.has_stored_starts and any(map(is_observation_test, terms)):
            events = events.apply_filter(events.read_column(OBSERVED_COLUMN.name))
            terms = [term for term in terms if not is_observation_test(term)]
        terms.sort(key=self._ordered_nodes.__contains__)
        for group in self._group_terms(terms, True):
            events = self._prepare_scope(events, *group)
            events = events.apply_filter(self._plan_terms(group, True, events))
        return events

    def _group_terms(self, terms: Iterable[Node], is_conjunction: bool) -> list[list[Node]]:
        groups = existence.group_terms(terms, is_conjunction, self._uses, self._get_scan_key)
        return self._select_merges(groups)

    def _select_merges(self, groups: list[list[Node]]) -> list[list[Node]]:
        """Return `groups` with `merges_scans`, and otherwise one group per node."""
        self.has_mergeable_scans |= any(group[1:] for group in groups)
        return groups if self.merges_scans else [[node] for group in groups for node in group]

    def _get_scan_key(self, node: Node) -> object:
        """Nodes with equal keys differ only in their code set, so one scan can serve them."""
        if (selection := self._find_selection(node)) and len(selection.sets) == 1:
            return (selection.table.name, *selection.sets, *selection.terms)
        return node

    def _plan_terms(self, group: list[Node], is_conjunction: bool, scope: Relation) -> Vector:
        """`group` is one of `group_terms`."""
        if len(group) == 1:
            return self._plan_value(group[0], scope)
        flags = self._test_windows(list(map(existence.get_tested_events, group)), scope)
        return self.builder.test_range(flags, 0, 0) if is_conjunction else flags

    def _find_selection(self, node: Node) -> _Selection | None:
        """Return None unless `node` is a table, or a filter of one."""
        source, *conditions = node.operands if isinstance(node.operation, ops.Filter) else [node]
        if isinstance(source.operation, ops.Table) and node not in self._selections:
            table = self._schema.find_table(source.operation.name)
            assert table is not None
            selection = _Selection(table, {}, [], ())
            for condition in conditions:
                index_names = list_index_columns(self._schema, table)
                sets, terms = split_condition(condition, index_names, self.builder.code_counter)
                selection = _Selection(table, sets, terms, self._find_support(condition))
            self._selections[node] = selection
        return self._selections.get(node)

    def _scan_table(self, nodes: list[Node], selection: _Selection, support: Support) -> Relation:
        """`selection` is the union of `nodes`, which have equal scan keys."""
        table, sets, terms, own_support = selection
        events = self._scanner.scan_table(table, sets, own_support or support)
        if self._reducer.should_reduce(events.support, nodes[0]):
            support = self._reducer.reduce_support(events.support, terms)
            events = self._scanner.scan_table(table, sets, support)
        self.scans.update(dict.fromkeys(nodes, events.support))
        return self._filter_events(events, terms)

    def _unite_distinct_events(self, nodes: list[Node], support: Support) -> Relation:
        """An event of several nodes can occur fewer times, so that one scan serves their sets."""
        groups: dict[object, list[Node]] = {}
        for node in dict.fromkeys(nodes):
            groups.setdefault(self._get_scan_key(node), []).append(node)
        relations = []
        for group in self._select_merges(list(groups.values())):
            if len(group) == 1:
                relations.append(self._plan_events(group[0], support))
                continue
            selections = [self._selections[node] for node in group]
            (number,) = selections[0].sets
            bounds = merge_bounds([it.sets[number] for it in selections], self.builder.code_counter)
            relations.append(
                self._scan_table(group, selections[0]._replace(sets={number: bounds}), support)
            )
        return unite_relations(relations)

    def _find_support(self, node: Node) -> Support:
        """Outside the result, the value `node` is null, or the condition `node` is false."""
        match node.operation:
            case ops.Aggregate("only" | "min" | "max" | "sum") if not node.fields:
                return self._plan_events(node.operands[0], ()).support
            case ops.And():
                operands = list(node.operands)
            case ops.Linear() | ops.InRanges(null=False):
                # A condition that is false is not null.
                operands = [
                    item
                    for item in node.operands
                    if not isinstance(item.operation, ops.ConditionOperation)
                ]
            case _:
                return ()
        return next(filter(None, map(self._find_support, operands)), ())

    def _plan_events(self, node: Node, support: Support) -> Relation:
        if (key := (node, support)) not in self._relations:
            if len(self.builder.vectors) > self._max_vector_count:
                raise TooCostly(f"the program has more than {self._max_vector_count:,} vectors")
            self._relations[key] = self._build_relation(node, support)
        return self._relations[key]

    def _build_relation(self, node: Node, support: Support) -> Relation:
        """Outside `support`, the result can have wrong events."""
        if support and node.depth > _MAX_LAZY_DEPTH:
            return self._plan_events(node, ())
        if selection := self._find_selection(node):
            return self._scan_table([node], selection, support)
        if isinstance(node.operation, ops.Union):
            if node not in self._counted_nodes and node.depth <= _MAX_LAZY_DEPTH:
                return self._unite_distinct_events(list(node.operands), support)
            return unite_relations([self._plan_events(item, support) for item in node.operands])
        source, *arguments = node.operands
        if isinstance(node.operation, ops.Filter):
            support = self._find_support(arguments[0]) or support
            if self._reducer.should_reduce(support, node):
                support = self._reducer.reduce_support(support, node.operands)
        events = self._plan_events(source, support)
        match node.operation:
            case ops.Filter():
                return self._filter_events(events, arguments)
            case ops.SetDates():
                return self._set_dates(self._prepare_scope(events, *arguments), arguments)
            case ops.Eras(gap_days):
                return events.merge_eras(gap_days)
        return events.select_event(source.events_type.columns, isinstance(node.operation, ops.Last))

    def _set_dates(self, events: Relation, values: list[Node]) -> Relation:
        dates = {
            name: self._plan_value(value, events)
            for name, value in zip(DATE_COLUMNS, values, strict=True)
        }
        return events._replace(
            read_column=lambda name: dates.get(name) or events.read_column(name),
            has_stored_starts=events.has_stored_starts
            and dates["start"] is events.read_column("start"),
        )

    def _test_existence(self, node: Node, scope: Relation) -> Vector:
        while isinstance(node.operation, ops.First | ops.Last | ops.Eras | ops.SetDates):
            node = node.operands[0]
        if isinstance(node.operation, ops.Window):
            return self._test_windows([node], scope)
        if isinstance(node.operation, ops.Union) and node.depth <= _MAX_LAZY_DEPTH:
            flags = (self._test_existence(item, scope) for item in dict.fromkeys(node.operands))
            return reduce(partial(self.builder.select_extreme, MAXIMUM), flags)
        return self._plan_events(node, ()).test_existence()

    def _test_windows(self, nodes: list[Node], scope: Relation) -> Vector:
        """Return whether any of the windows, which have equal bounds, has an event."""
        inner = self._unite_distinct_events([node.operands[0] for node in nodes], scope.support)
        window = self._build_window(nodes[0], inner, scope)
        if (
            isinstance(window, Relation)
            or not window.intervals[1:]
            or not existence.stays_in_period(nodes[0].operands[1:])
        ):
            return window.test_existence()
        # The inner event starts in the outer one's period, so its own period limits its end.
        inner = inner.sort_by_start()
        end = inner.read_column("end")
        is_inside = self.builder.test_between(end, end, self._read_column(inner, "period_end"))
        window = self._build_window(nodes[0], inner.apply_filter(is_inside), scope)
        assert isinstance(window, Window)
        return window.test_overlap(self._scanner.rank_periods(inner))

    def _build_window(self, node: Node, inner: Relation, scope: Relation) -> Relation | Window:
        """With one current event per patient, a window is an ordinary filter."""
        builder, (source, *bounds) = self.builder, node.operands
        equalities = []
        limits: dict[Vector, dict[str, Vector]] = {
            inner.read_column(name): {} for name in DATE_COLUMNS
        }
        for bound in bounds:
            assert isinstance(bound.operation, ops.Bound)
            name, operator, (value,) = (
                bound.operation.column,
                bound.operation.operator,
                bound.operands,
            )
            if name in DATE_COLUMNS:
                # The tightest limit applies, or null if any is null.
                extreme = MAXIMUM_OR_NULL if operator == ">=" else MINIMUM_OR_NULL
                limit, sides = self._plan_value(value, scope), limits[inner.read_column(name)]
                sides[operator] = builder.select_extreme(extreme, sides.get(operator, limit), limit)
                continue
            column = source.get_event_column(name)
            scale = max(column.scale, value.value_type.scale)
            values = builder.add_terms(
                [(10 ** (scale - column.scale), self._read_column(inner, name))]
            )
            equalities.append((values, self._plan_scaled_value(value, scope, scale)))
        intervals = [
            Interval(values, sides.get(">="), sides.get("<="))
            for values, sides in limits.items()
            if sides
        ]
        if not scope.has_one_element:
            return Window(
                scope,
                inner,
                equalities,
                intervals or [Interval(inner.read_column("start"), None, None)],
            )
        for values, low, high in [*intervals, *[Interval(x, y, y) for x, y in equalities]]:
            low = low or builder.fill_constant(PATIENTS, values.low)
            high = high or builder.fill_constant(PATIENTS, values.high)
            operands = (values, inner.broadcast_values(low), inner.broadcast_values(high))
            inner = inner.apply_filter(builder.test_between(*operands))
        return inner

    def _aggregate_events(self, source: Node, scope: Relation, function: str, name: str) -> Vector:
        builder, columns, selection = self.builder, source.events_type.columns, None
        if function == "only" and name == "start" and _is_first_era(source):
            source, function = source.operands[0].operands[0], "min"
        while source.fields and not isinstance(source.operation, ops.Window):
            selection, source = source.operation, source.operands[0]  # The innermost one decides.
        events = (
            self._build_window(source, self._plan_events(source.operands[0], scope.support), scope)
            if source.fields
            else self._plan_events(source, ())
        )
        is_last = isinstance(selection, ops.Last)
        if selection is not None and isinstance(events, Window):
            indexes = events.find_event(columns, is_last, name)
            values = builder.gather_values(
                self._read_column(events.inner, name), indexes, fallback=NULL
            )
            return builder.test_range(values) if function.startswith("count") else values
        if selection is not None and isinstance(events, Relation):
            events = events.select_event(columns, is_last)
        if function == "count":
            return events.count_events()
        values = self._read_column(events.inner if isinstance(events, Window) else events, name)
        if function in ("only", "min", "max"):
            return events.find_extreme(MAXIMUM if function == "max" else MINIMUM, values)
        events = events.apply_filter(builder.test_range(values))
        if function == "count_distinct":
            return events.count_distinct(values)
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
                units = self._scanner.text_ranks[value] if isinstance(value, str) else value
                return builder.fill_constant(PATIENTS, units)
            case ops.PatientColumn(name):
                return self._scanner.read_patient_column(name)
            case ops.Field(name):
                return self._read_column(scope, name)
            case ops.Count():
                return self._aggregate_events(operands[0], scope, "count", "start")
            case ops.Aggregate(function, name):
                return self._aggregate_events(operands[0], scope, function, name)
            case ops.HasCode(negated) if operands[0].value_type.type == "codes":
                name = operands[0].value_type.name
                reference = Reference("patient_codes", name, get_code_bounds(node))
                flags = builder.add_vector(
                    "read_planes", FLAGS, domain=PATIENTS, reference=reference
                )
                return builder.test_range(flags, 0, 0) if negated else flags
            case ops.And() | ops.Or():  # Each result is combined while it is in a cache.
                is_conjunction = isinstance(node.operation, ops.And)
                groups = self._group_terms(operands, is_conjunction)
                flags_in_order = (self._plan_terms(it, is_conjunction, scope) for it in groups)
                extreme = MINIMUM if is_conjunction else MAXIMUM
                return reduce(partial(builder.select_extreme, extreme), flags_in_order)
            case ops.If() | ops.Least() | ops.Greatest():
                scale = node.value_type.scale
                values = [self._plan_scaled_value(operand, scope, scale) for operand in operands]
            case ops.InRanges() if existence.is_existence_test(node):
                values = [self._test_existence(existence.get_tested_events(node), scope)]
            case ops.HasCode():
                values = [self._plan_value(operands[0], scope)]
            case _:
                values = [self._plan_value(operand, scope) for operand in operands]
        return self._combine_values(node, values)

    def _combine_values(self, node: Node, values: list[Vector]) -> Vector:
        builder = self.builder
        match node.operation:
            case ops.Linear(coefficients, constant):
                return builder.add_terms(list(zip(coefficients, values, strict=True)), constant)
            case ops.Product():
                return builder.multiply_values(*values)
            case ops.Quotient():
                dividend, divisor = (operand.value_type for operand in node.operands)
                factors = (10 ** (ops.QUOTIENT_SCALE + divisor.scale), 10**dividend.scale)
                extent = (node.value_type.minimum, node.value_type.maximum, True)
                return builder.add_vector("divide_values", extent, *values, parameters=factors)
            case ops.Round(scale):
                factors = (1, 10 ** (node.operands[0].value_type.scale - scale))
                extent = (node.value_type.minimum, node.value_type.maximum, values[0].nullable)
                values = [values[0], builder.fill_constant(values[0].domain, 1)]
                return builder.add_vector("divide_values", extent, *values, parameters=factors)
            case ops.Least():
                return reduce(partial(builder.select_extreme, MINIMUM), values)
            case ops.Greatest():
                return reduce(partial(builder.select_extreme, MAXIMUM), values)
            case ops.If():
                return builder.select_values(*values)
            case ops.Year():
                extent = (node.value_type.minimum, node.value_type.maximum, values[0].nullable)
                return builder.add_vector("extract_years", extent, *values)
            case ops.Equal():
                is_known = builder.intersect_masks(*map(builder.test_range, values))
                return builder.select_values(is_known, builder.test_identical(*values))
            case ops.HasCode(negated):
                return builder.test_codes(values[0], get_code_bounds(node), negated)
            case ops.InValues(texts, negated, null):
                ranks = [
                    self._scanner.text_ranks[text]
                    for text in texts
                    if text in self._scanner.text_ranks
                ]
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
        least, greatest = values[0].low, values[0].high
        bounds = [max(x, least) for low, high in ranges for x in (low, high + 1) if x <= greatest]
        reference = Reference("array", values=tuple(bounds) or (0, 0))
        return builder.add_vector(
            "test_bounds", FLAGS, values[0], parameters=(negated, null), reference=reference
        )


def _is_first_era(node: Node) -> bool:
    return isinstance(node.operation, ops.First) and isinstance(
        node.operands[0].operation, ops.Eras
    )
