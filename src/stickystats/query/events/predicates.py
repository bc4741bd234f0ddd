"""Gives conditions their canonical form, with the simplifier of `where`.

Each tested value becomes a derived column, named by its digest, so a condition is an ordinary
predicate. A patient's column keeps its name, so a condition without events keeps its identity. A
`code` becomes a `codes` column that holds one code, or none for null.

In a form, a category has one more value, which stands for those that a schema extension may append.
So `x <> 'a'` keeps its form after an extension. `x > 'a'` does not; see `restriction.py`.
"""

from typing import NamedTuple

from msgspec.structs import replace

from stickystats.query.canonical import predicate as predicates
from stickystats.query.canonical.comparisons import Condition
from stickystats.query.canonical.conditions import (
    check_depth,
    conjoin_conditions,
    disjoin_conditions,
)
from stickystats.query.canonical.predicate import Predicate
from stickystats.query.canonical.sets import (
    Leaf,
    build_range_set,
    complement_values,
    overlaps_range,
)
from stickystats.query.canonical.simplify import Simplifier
from stickystats.query.events import operations as ops
from stickystats.query.events.expansion import SetExpression
from stickystats.query.events.graph import Graph, check_expanded_size
from stickystats.query.events.nodes import Node, is_derived_column
from stickystats.query.events.value_types import CONDITION_TYPE, ORDERED_TYPES
from stickystats.query.schema.event_tables import DATE_COLUMNS
from stickystats.query.schema.model import Column, Schema


class Logical(NamedTuple):
    """A three-valued condition that is not yet simplified."""

    condition: Condition
    size: int = 1  # Its number of tests. A definition that is used twice counts twice.

    def negate(self) -> "Logical":
        return Logical(self.condition.negate(), self.size)


class DerivedSchema(Schema, frozen=True):
    """The patients' schema, in which `get_column` also finds derived columns.

    An undeclared one is a condition, as is every derived column in a `where` or a case.
    """

    derived_columns: dict[str, Column] = {}  # noqa: RUF012 (msgspec copies it per instance)

    def get_column(self, name: str) -> Column:
        if column := self.derived_columns.get(name):
            return column
        if is_derived_column(name):
            return replace(CONDITION_TYPE, name=name)
        return super().get_column(name)


def create_derived_schema(schema: Schema) -> DerivedSchema:
    return DerivedSchema(schema.dataset, schema.key, schema.columns)


class PredicateConverter:
    """Converts values to columns, and predicates on those columns back to nodes."""

    def __init__(self, graph: Graph, max_step_count: int) -> None:
        self.graph = graph
        self.schema = create_derived_schema(graph.schema)
        self.simplifier = Simplifier(self.schema, max_step_count)
        self.nodes_by_column: dict[str, Node] = {}
        self._columns_by_node: dict[tuple[Node, bool], Column] = {}

    def declare_column(self, node: Node, is_extensible: bool = True) -> Column:
        """Without `is_extensible`, a category has its declared values only."""
        if (column := self._columns_by_node.get((node, is_extensible))) is None:
            column, name = node.value_type, node.column_name
            if is_extensible and column.type == "category":
                column = replace(column, name=f"{name}+", maximum=len(column.values))
            elif not isinstance(node.operation, ops.PatientColumn):
                column = replace(_get_domain(node), name=name)
            if column is not node.value_type:
                self.schema.derived_columns[column.name] = column
            self._columns_by_node[node, is_extensible] = column
            self.nodes_by_column[column.name] = node
        return column

    def join_terms(self, terms: list[Logical], is_conjunction: bool) -> Logical:
        check_expanded_size(size := sum([term.size for term in terms]))
        self.graph.add_steps(size)
        join_conditions = conjoin_conditions if is_conjunction else disjoin_conditions
        return Logical(join_conditions([term.condition for term in terms]), size)

    def build_truth_test(self, term: Logical, truth_value: bool | None) -> Logical:
        """Return `term IS TRUE`, `term IS FALSE`, or for None `term IS NULL`."""
        if truth_value is None:
            tests = [self.build_truth_test(term, value) for value in (True, False)]
            return self.join_terms(tests, is_conjunction=False).negate()
        matches = self._check_term(term if truth_value else term.negate())
        return Logical(Condition(matches, self.simplifier.negate_predicate(matches)), term.size)

    def simplify_term(self, term: Logical) -> Predicate:
        """Return where `term` is true. Category leaves still hold indexes."""
        return self.simplifier.simplify_predicate(self._check_term(term))

    def build_row_predicate(self, term: Logical) -> Predicate:
        """As `simplify_term`, for a statistic's `where` or case instead of for a form.

        The conjuncts that read a derived column become one boolean column, which is never null.
        """
        simplify_predicate = self.simplifier.simplify_predicate
        predicate = simplify_predicate(self._restrict_categories(self._check_term(term)))
        if not self._is_derived(predicate):
            return predicate
        predicate = self.simplify_term(term)
        row_terms: list[Predicate] = []
        derived_terms: list[Predicate] = []
        for conjunct in predicate.terms if isinstance(predicate, predicates.And) else [predicate]:
            (derived_terms if self._is_derived(conjunct) else row_terms).append(conjunct)
        if derived_terms:
            node = self.convert_predicate(_conjoin_predicates(derived_terms))
            row_terms.append(build_range_set(self.declare_column(node), [(1, 1)]))
        return simplify_predicate(self._restrict_categories(_conjoin_predicates(row_terms)))

    def build_condition(self, term: Logical) -> Node:
        return self.convert_predicate(self.simplify_term(term))

    def build_boolean(self, term: Logical) -> Node:
        """Return `term` as a value, which unlike a condition can be null."""
        when_true, when_false = self.simplify_term(term), self.simplify_term(term.negate())
        match when_true:
            case predicates.RangeSet(name, "boolean", _, [(1, 1)], False):
                if when_false == replace(when_true, ranges=((0, 0),)):
                    return self.nodes_by_column[name]
        is_true = self.build_truth_test(term, True)
        if when_false == self.simplify_term(is_true.negate()):
            return self.convert_predicate(when_true)
        is_known = self.build_condition(
            self.join_terms([term, term.negate()], is_conjunction=False)
        )
        return self.graph.add_node(ops.If(), is_known, self.build_boolean(is_true))

    def convert_predicate(self, predicate: Predicate) -> Node:
        """`predicate` is a result of `simplify_term`, or a conjunction of such results' terms."""
        add_node = self.graph.add_node
        if isinstance(predicate, predicates.Constant):
            return add_node(ops.Scalar("boolean", int(predicate.value)))
        if isinstance(predicate, predicates.Compound):
            operation = ops.And() if isinstance(predicate, predicates.And) else ops.Or()
            return add_node(operation, *map(self.convert_predicate, predicate.terms))
        assert isinstance(predicate, Leaf)
        return self._convert_leaf(predicate, self.nodes_by_column[predicate.column])

    def _convert_leaf(self, leaf: Leaf, subject: Node) -> Node:
        add_node = self.graph.add_node
        if isinstance(leaf, predicates.HasCode):
            expression = SetExpression(leaf.codes, leaf.prefixes)
            digest = self.graph.expander.expand_set(None, expression).digest
            code_set = add_node(ops.CodeSet(expression, digest))
            return add_node(ops.HasCode(leaf.negated), subject, code_set)
        if leaf.type == "category":
            column = self.schema.get_column(leaf.column)
            if is_negated := overlaps_range(leaf, column.maximum, column.maximum):
                leaf = complement_values(column, leaf, leaf.includes_null)
            named = self.simplifier.name_categories(leaf)
            assert isinstance(named, predicates.CategorySet)
            return add_node(ops.InValues(named.values, is_negated, leaf.includes_null), subject)
        if isinstance(subject.operation, ops.HasCode):
            is_negated = subject.operation.negated != (leaf.ranges == ((0, 0),))
            return add_node(ops.HasCode(is_negated), *subject.operands)
        self.graph.add_steps(len(leaf.ranges))
        ranges = [
            (None if low == -ops.MAX_UNITS else low, None if high == ops.MAX_UNITS else high)
            for low, high in leaf.ranges
        ]
        return add_node(ops.InRanges(tuple(ranges), leaf.includes_null), subject)

    def _is_derived(self, predicate: Predicate) -> bool:
        return not all(
            isinstance(self.nodes_by_column[leaf.column].operation, ops.PatientColumn)
            for leaf in predicates.iterate_leaves(predicate)
        )

    def _check_term(self, term: Logical) -> Predicate:
        """Return where `term` is true, after bounding the work and depth of a pass over that."""
        self.graph.add_steps(term.size)
        check_depth(term.condition.when_true)
        return term.condition.when_true

    def _restrict_categories(self, predicate: Predicate) -> Predicate:
        if isinstance(predicate, predicates.Compound):
            return type(predicate)(tuple(map(self._restrict_categories, predicate.terms)))
        if not (isinstance(predicate, predicates.RangeSet) and predicate.type == "category"):
            return predicate
        self.simplifier.add_steps(len(predicate.ranges))
        column = self.declare_column(self.nodes_by_column[predicate.column], is_extensible=False)
        return build_range_set(column, predicate.ranges, predicate.includes_null)


def _conjoin_predicates(terms: list[Predicate]) -> Predicate:
    return predicates.And(tuple(terms)) if len(terms) > 1 else terms[0]


def _get_domain(node: Node) -> Column:
    """Return the domain over which tests of `node` are simplified. Frozen by golden vectors.

    It has declared bounds only. Inferred bounds depend on `max_events` and on the precision of the
    interval arithmetic, and neither may change a statistic's identity.
    """
    column = node.value_type
    if column.type == "code":
        return Column(column.name, "codes")
    if column.type not in ORDERED_TYPES:
        return column
    match node.operation:
        case ops.Count() | ops.Aggregate("count_distinct"):
            return replace(column, maximum=ops.MAX_UNITS)
        # SetDates gives the date columns inferred bounds.
        case ops.Field(name) | ops.Aggregate("only" | "min" | "max", name) if (
            name not in DATE_COLUMNS
        ):
            return column
    return replace(column, minimum=-ops.MAX_UNITS, maximum=ops.MAX_UNITS)
