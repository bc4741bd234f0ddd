"""The results of subexpressions, and the operators and functions that take any kind of them."""

from collections.abc import Sequence

from stickystats.query.canonical.comparisons import Value, build_constant
from stickystats.query.errors import InvalidRequest
from stickystats.query.events import operations as ops
from stickystats.query.events.arithmetic import build_number
from stickystats.query.events.comparisons import TRUE_LITERAL, ComparisonBuilder
from stickystats.query.events.nodes import Node
from stickystats.query.events.predicates import Logical, PredicateConverter
from stickystats.query.events.rounding import RoundingTracker
from stickystats.query.events.value_types import ORDERED_TYPES, require_type
from stickystats.query.schema.units import parse_date
from stickystats.query.syntax.parser import NULL_COMPARISON

# A literal and a condition become nodes only when their context is known. None is NULL.
Term = Node | Logical | Value | None


class TermBuilder:
    def __init__(self, converter: PredicateConverter, comparisons: ComparisonBuilder) -> None:
        self._comparisons = comparisons
        self._converter = converter
        self._graph = converter.graph
        self.roundings = RoundingTracker()

    def convert_to_node(self, term: Term, is_string_a_date: bool = False) -> Node:
        if term is None:
            raise InvalidRequest("NULL is valid only as one result of if(condition, a, b)")
        if isinstance(term, Node):
            return term
        if isinstance(term, Logical):
            return self._converter.build_boolean(term)
        if term.type == "number":
            return build_number(self._graph, term.content)
        if term.type == "boolean":
            return self._graph.add_node(ops.Scalar("boolean", int(term.content)))
        if term.type == "date" or is_string_a_date:
            return self._graph.add_node(ops.Scalar("date", parse_date(term.content)))
        return self._graph.add_node(ops.Scalar("category", term.content))

    def convert_to_ordered(self, term: Term) -> Node:
        """Return a number or a date."""
        require_type(node := self.convert_to_node(term, is_string_a_date=True), *ORDERED_TYPES)
        return node

    def convert_to_events(self, term: Term) -> Node:
        node = self.convert_to_node(term)
        node.get_event_column("start")  # Raises for a value.
        return node

    def convert_to_logical(self, term: Term) -> Logical:
        if isinstance(term, Logical):
            return term
        if isinstance(term, Value) and term.type == "boolean":
            return Logical(build_constant(term.content))
        node = self.convert_to_node(term)
        if (value_type := node.value_type.type) != "boolean":
            advice = "use has_code" if value_type in ("code", "codes") else "add a comparison"
            raise InvalidRequest(f"expected a condition, got {node.describe_type()}; {advice}")
        return self._comparisons.compare_operands(node, "=", TRUE_LITERAL)

    def compare_terms(self, left: Term, symbol: str, right: Term) -> Logical:
        match left, symbol, right:
            case (Logical() as term, "=" | "<>", Value("boolean", truth_value)) | (
                Value("boolean", truth_value),
                "=" | "<>",
                Logical() as term,
            ):
                return term if truth_value == (symbol == "=") else term.negate()
        return self._comparisons.compare_operands(
            self._convert_to_operand(left), symbol, self._convert_to_operand(right)
        )

    def build_list_test(self, subject: Term, items: Sequence[Term]) -> Logical:
        literals = [item for item in items if isinstance(item, Value)]
        if isinstance(subject, Node) and len(literals) == len(items):
            return self._comparisons.build_list_test(subject, literals)
        tests = [self.compare_terms(subject, "=", item) for item in items]
        return self._converter.join_terms(tests, is_conjunction=False)

    def build_truth_test(self, subject: Term, truth_value: bool | None) -> Logical:
        if truth_value is not None or isinstance(subject, Logical):
            return self._converter.build_truth_test(self.convert_to_logical(subject), truth_value)
        if isinstance(operand := self._convert_to_operand(subject), Value):
            return Logical(build_constant(False))
        return self._comparisons.build_null_test(operand)

    def build_conditional(self, condition: Logical, when_true: Term, otherwise: Term) -> Term:
        if when_true is None:
            condition = self._converter.build_truth_test(condition, True).negate()
            when_true, otherwise = otherwise, None
        branches = [when_true] if otherwise is None else [when_true, otherwise]
        has_date = any(self.convert_to_node(term).value_type.type == "date" for term in branches)
        nodes = [self.convert_to_node(term, is_string_a_date=has_date) for term in branches]
        test = self._converter.build_condition(condition)
        result = self._graph.add_node(ops.If(), test, *nodes)
        # A constant test selects its branch. Other types keep both, which define the domain.
        if isinstance(test.operation, ops.Scalar) and result.value_type.type in ORDERED_TYPES:
            return [*nodes, result][0 if test.operation.value else 1]
        return self.roundings.record_selection(result, nodes)

    def build_extreme(self, operation: ops.Least | ops.Greatest, nodes: Sequence[Node]) -> Node:
        operands = list(dict.fromkeys(self._flatten_operands(operation, nodes)))
        result = self._graph.add_node(operation, *operands) if operands[1:] else operands[0]
        return self.roundings.record_selection(result, nodes)

    def build_union(self, nodes: Sequence[Node]) -> Node:
        operands = self._flatten_operands(ops.Union(), nodes)
        return self._graph.add_node(ops.Union(), *operands) if operands[1:] else operands[0]

    def _flatten_operands(self, operation: ops.Operation, nodes: Sequence[Node]) -> list[Node]:
        operands: list[Node] = []
        for node in nodes:
            self._graph.add_steps(len(node.operands))
            operands += node.operands if node.operation == operation else [node]
        return operands

    def _convert_to_operand(self, term: Term) -> Node | Value:
        if term is None:
            raise InvalidRequest(NULL_COMPARISON)
        match operand := term if isinstance(term, Value) else self.convert_to_node(term):
            case Node(operation=ops.Scalar("boolean", value)):
                return Value("boolean", bool(value))
        return operand
