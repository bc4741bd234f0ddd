"""Gives `events alias WHERE condition` its canonical form: one Filter, and then one Window.

The terms that read an outer alias become the Window's bounds. Any other use of an outer alias
would need a pass over all pairs of events, and is refused.
"""

from msgspec.structs import replace

from stickystats.query.canonical.predicate import TRUE, And, Predicate, RangeSet, iterate_leaves
from stickystats.query.errors import InvalidRequest
from stickystats.query.events import operations as ops
from stickystats.query.events.arithmetic import Combination, build_combination, expand_node
from stickystats.query.events.nodes import Node
from stickystats.query.events.predicates import Logical, PredicateConverter
from stickystats.query.schema.event_tables import DATE_COLUMNS

_UNSUPPORTED_CORRELATION = (
    "this WHERE uses an outer alias in an unsupported way; join such terms by AND, and let each "
    "one either bound this event's start or end, as in b.start BETWEEN a.start - 30 AND a.end, or "
    "equate a column, as in b.visit = a.visit. For OR, use exists(...) OR exists(...). Move other "
    "terms to the outer WHERE, as in a.value > min((labs b WHERE b.start < a.start).value)"
)


class SelectionBuilder:
    def __init__(self, converter: PredicateConverter) -> None:
        self._converter = converter
        self._graph = converter.graph
        self._selections: dict[Node, tuple[Node, Predicate]] = {}  # The source and the condition.
        self._lifted_nodes: dict[Node, Node] = {}

    def select_events(self, source: Node, condition: Logical) -> Node:
        predicate = self._converter.simplify_term(condition)
        if source in self._selections:
            source, earlier = self._selections[source]
            predicate = self._converter.simplifier.simplify_predicate(And((earlier, predicate)))
        if predicate == TRUE:
            return source
        local_terms, bounds = [], []
        for term in predicate.terms if isinstance(predicate, And) else [predicate]:
            subjects = [
                self._converter.nodes_by_column[leaf.column] for leaf in iterate_leaves(term)
            ]
            if any(any(_get_alias_depths(subject)) for subject in subjects):
                bounds += self._build_bounds(subjects[0], term)
            else:
                local_terms.append(term)
        events = source
        if local_terms:
            local = And(tuple(local_terms)) if local_terms[1:] else local_terms[0]
            test = self._converter.convert_predicate(local)
            events = self._graph.add_node(ops.Filter(), events, test)
        if bounds:
            events = self._graph.add_node(ops.Window(), events, *bounds)
        self._selections[events] = (source, predicate)
        return events

    def _build_bounds(self, subject: Node, term: Predicate) -> list[Node]:
        inner = [operand for operand in subject.operands if 0 in _get_alias_depths(operand)]
        match subject.operation, inner, term:
            case (
                ops.Linear() | ops.Equal(),
                [Node(operation=ops.Field()) as field],
                RangeSet(ranges=[(low, high)], includes_null=False),
            ):
                if isinstance(subject.operation, ops.Linear):
                    values = self._solve_range(expand_node(subject), field, low, high)
                else:
                    others = [operand for operand in subject.operands if operand is not field]
                    values = {"=": others[0]} if low == 1 else {}
                name = field.value_type.name
                if values:
                    return [
                        self._graph.add_node(ops.Bound(name, operator), self._lift_node(value))
                        for operator, value in values.items()
                    ]
        raise InvalidRequest(_UNSUPPORTED_CORRELATION)

    def _solve_range(
        self, combination: Combination, field: Node, low: int, high: int
    ) -> dict[ops.BoundOperator, Node]:
        """Solve `low <= combination <= high` for `field`. Empty if no bounds express it."""
        column, sign = field.value_type, combination.coefficients.pop(field)
        if abs(sign) != 1 or combination.scale != column.scale:
            return {}
        low, high = sorted((sign * low, sign * high))
        constants: dict[ops.BoundOperator, int] = {">=": low, "<=": high}
        if column.name not in DATE_COLUMNS:
            constants = {"=": low} if low == high else {}
        others = {node: -sign * value for node, value in combination.coefficients.items()}
        return {
            operator: build_combination(
                self._graph, Combination(others, constant, column.scale), column.type == "date"
            )
            for operator, constant in constants.items()
            if (operator, constant) not in ((">=", -ops.MAX_UNITS), ("<=", ops.MAX_UNITS))
        }

    def _lift_node(self, node: Node) -> Node:
        """Return `node`, which does not read the innermost alias, as the outer WHERE sees it."""
        if not node.fields:
            return node
        if node not in self._lifted_nodes:
            operation = node.operation
            if isinstance(operation, ops.Field):
                operation = replace(operation, depth=operation.depth - 1)
            operands = map(self._lift_node, node.operands)
            self._lifted_nodes[node] = self._graph.add_node(operation, *operands)
        return self._lifted_nodes[node]


def _get_alias_depths(node: Node) -> set[int]:
    operations = [field.operation for field in node.fields]
    return {operation.depth for operation in operations if isinstance(operation, ops.Field)}
