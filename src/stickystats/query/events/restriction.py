"""Restricts event forms to a schema with fewer category values; see `statistics/restriction.py`.

A condition that lists a value which the schema lacks is simplified again without it. The nodes
above it only get new operands.
"""

from collections.abc import Container

from stickystats.query.canonical import predicate as predicates
from stickystats.query.canonical.comparisons import Condition
from stickystats.query.canonical.predicate import Predicate
from stickystats.query.canonical.predicate_codec import NOT_CANONICAL
from stickystats.query.canonical.sets import build_range_set, complement_values
from stickystats.query.canonical.simplify import Simplifier
from stickystats.query.errors import InvalidRequest
from stickystats.query.events import operations as ops
from stickystats.query.events.arithmetic import expand_node, factor_combination
from stickystats.query.events.code_sets import CodeSetResolver
from stickystats.query.events.codec import decode_nodes
from stickystats.query.events.comparisons import ComparisonBuilder
from stickystats.query.events.expansion import Expansion
from stickystats.query.events.form import EventForm, build_event_form
from stickystats.query.events.graph import Graph
from stickystats.query.events.nodes import Node, NodeType, is_derived_column
from stickystats.query.events.predicates import Logical, PredicateConverter
from stickystats.query.events.value_types import CONDITION_TYPE, require_condition
from stickystats.query.schema.model import Schema

_TRUE = ops.Scalar("boolean", 1)


class _UnexpandedGraph(Graph):
    """Needs no vocabulary, and counts its steps in `simplifier`. A site checks the sets itself."""

    simplifier: Simplifier

    def add_steps(self, step_count: int) -> None:
        self.simplifier.add_steps(step_count)

    def _infer_type(self, operation: ops.Operation, operands: tuple[Node, ...]) -> NodeType:
        if isinstance(operation, ops.CodeSet):
            return Expansion((), operation.digest)
        if isinstance(operation, ops.HasCode):
            return CONDITION_TYPE
        return super()._infer_type(operation, operands)


class FormRestrictor:
    """Every method raises InvalidRequest if `schema` cannot evaluate the form, or TooLarge."""

    def __init__(self, schema: Schema, max_step_count: int) -> None:
        self._graph = _UnexpandedGraph(schema)
        self._converter = PredicateConverter(self._graph, max_step_count)
        self.simplifier = self._graph.simplifier = self._converter.simplifier
        self.simplifier.raise_step_limit(max_step_count)
        resolver = CodeSetResolver({}, self._graph.expander, False)
        self._comparisons = ComparisonBuilder(self._converter, resolver)
        self._added_forms: set[bytes] = set()
        self._outputs: dict[str, Node] = {}  # By derived column, before the restriction.
        self._results: dict[Node, Node] = {}

    def add_form(self, form: EventForm) -> None:
        """Make its derived columns known to the other methods."""
        if form.graph not in self._added_forms:
            for node in decode_nodes(form.graph, self._graph.add_node):
                self._outputs[node.column_name] = node
            self._added_forms.add(form.graph)

    def build_form(self, restricted_names: list[str]) -> EventForm | None:
        nodes = [self._converter.nodes_by_column[name] for name in restricted_names]
        return build_event_form(nodes, self._graph) if nodes else None

    def restrict_column(self, name: str) -> str:
        if not is_derived_column(name):
            return name
        node = self._restrict_output(name)
        self._converter.nodes_by_column[node.column_name] = node
        return node.column_name

    def restrict_predicate(self, predicate: Predicate) -> Predicate:
        """`predicate` is a `where` or a case. It can lose its derived columns, as in a compiler."""
        result = self._build_row_predicate(self._expand_predicate(predicate))
        if any(is_derived_column(leaf.column) for leaf in predicates.iterate_leaves(result)):
            return self._restrict_leaves(predicate)
        return result

    def _restrict_leaves(self, predicate: Predicate) -> Predicate:
        if isinstance(predicate, predicates.Compound):
            return type(predicate)(tuple(map(self._restrict_leaves, predicate.terms)))
        if isinstance(predicate, predicates.Constant) or not is_derived_column(predicate.column):
            return predicate
        if self.restrict_column(predicate.column) == predicate.column:
            return predicate
        return self._build_row_predicate(self._expand_predicate(predicate))

    def _build_row_predicate(self, predicate: Predicate) -> Predicate:
        term = Logical(Condition(predicate, self.simplifier.negate_predicate(predicate)))
        return self.simplifier.name_categories(self._converter.build_row_predicate(term))

    def _expand_predicate(self, predicate: Predicate) -> Predicate:
        """Replace each derived column by its restricted condition."""
        if isinstance(predicate, predicates.Compound):
            return type(predicate)(tuple(map(self._expand_predicate, predicate.terms)))
        if isinstance(predicate, predicates.Constant):
            return predicate
        if not is_derived_column(predicate.column):
            node = self._graph.add_node(ops.PatientColumn(predicate.column))
            self._converter.declare_column(node, is_extensible=False)
            return self.simplifier.index_categories(predicate)
        require_condition(node := self._restrict_output(predicate.column))
        if predicate != predicates.RangeSet(predicate.column, "boolean", 0, ((1, 1),), False):
            raise InvalidRequest(NOT_CANONICAL)
        return self._convert_condition(node)

    def _restrict_output(self, name: str) -> Node:
        if name not in self._outputs:
            raise InvalidRequest(NOT_CANONICAL)
        return self._restrict_node(self._outputs[name])

    def _restrict_node(self, node: Node) -> Node:
        if node not in self._results:
            operation, operands = node.operation, tuple(map(self._restrict_node, node.operands))
            if isinstance(operation, ops.If) and len(operands) == 2:
                operands = (self._restrict_guard(operands[0], node.operands[1]), operands[1])
            result = self._graph.add_node(operation, *operands)
            if isinstance(operation, ops.Filter) and operands[1].operation == _TRUE:
                result = operands[0]
            elif isinstance(operation, ops.ConditionOperation) and (
                result is not node or _has_unknown_value(node)
            ):
                predicate = self.simplifier.simplify_predicate(self._convert_condition(result))
                result = self._converter.convert_predicate(predicate)
            self._results[node] = result
        return self._results[node]

    def _restrict_guard(self, guard: Node, unrestricted_value: Node) -> Node:
        """In a nullable comparison, `guard` tests for null the combination that the value compares.

        So its sign must follow that comparison's; see `PredicateConverter.build_boolean`.
        """
        subjects = self._list_compared_subjects(unrestricted_value)
        if not (changed_subjects := set(map(self._restrict_node, subjects)).difference(subjects)):
            return guard
        predicate = self._convert_condition(guard, changed_subjects)
        return self._converter.convert_predicate(self.simplifier.simplify_predicate(predicate))

    def _list_compared_subjects(self, node: Node) -> list[Node]:
        self.simplifier.add_steps(1)
        if isinstance(node.operation, ops.And | ops.Or):
            return [it for term in node.operands for it in self._list_compared_subjects(term)]
        is_comparison = isinstance(node.operation, ops.InRanges) and _has_bound(node.operation)
        return [node.operands[0]] if is_comparison else []

    def _convert_condition(self, node: Node, compared_subjects: Container[Node] = ()) -> Predicate:
        """The inverse of `PredicateConverter.convert_predicate`. It omits unknown values."""
        self.simplifier.add_steps(1)
        declare_column = self._converter.declare_column
        match operation := node.operation:
            case ops.Scalar(_, value):
                return predicates.Constant(bool(value))
            case ops.And() | ops.Or():
                compound_type = predicates.And if isinstance(operation, ops.And) else predicates.Or
                terms = [self._convert_condition(it, compared_subjects) for it in node.operands]
                return compound_type(tuple(terms))
            case ops.InValues(values, is_negated, includes_null):
                column = declare_column(node.operands[0])
                leaf = self.simplifier.index_categories(
                    predicates.CategorySet(column.name, values, includes_null)
                )
                assert isinstance(leaf, predicates.RangeSet)
                return complement_values(column, leaf, leaf.includes_null) if is_negated else leaf
            case ops.InRanges(_, includes_null):
                subject, ranges = node.operands[0], operation.list_closed_ranges()
                is_compared = _has_bound(operation) or subject in compared_subjects
                if isinstance(subject.operation, ops.Linear) and is_compared:
                    # The sign of a compared combination follows its operands' digests.
                    combination = expand_node(subject)
                    factor, negation = factor_combination(self._graph, combination)
                    if (factor, combination.constant) == (-1, 0):
                        subject, ranges = negation, [(-high, -low) for low, high in ranges]
                return build_range_set(declare_column(subject), ranges, includes_null)
            case ops.HasCode(is_negated):
                subject, code_set = node.operands
                assert isinstance(code_set.operation, ops.CodeSet)
                term = self._comparisons.build_code_test(subject, code_set.operation)
                return (term.negate() if is_negated else term).condition.when_true
        return build_range_set(declare_column(node), [(1, 1)])


def _has_bound(operation: ops.InRanges) -> bool:
    return operation.ranges not in ((), ((None, None),))


def _has_unknown_value(node: Node) -> bool:
    return isinstance(node.operation, ops.InValues) and not all(
        map(node.operands[0].value_type.value_indexes.__contains__, node.operation.values)
    )
