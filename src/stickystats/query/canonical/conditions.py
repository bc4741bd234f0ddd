"""Converts the syntax trees of one request's expressions to simplified predicates.

Each node yields both the rows where it is true and those where it is false, so NOT is a swap and
the result is two-valued with no negation left.
"""

from collections.abc import Sequence
from copy import copy

from stickystats.query import limits
from stickystats.query.canonical.comparisons import (
    Condition,
    Operand,
    Value,
    build_code_test,
    build_comparison,
    build_constant,
    build_membership_test,
    build_null_test,
)
from stickystats.query.canonical.predicate import And, Compound, Or, Predicate
from stickystats.query.canonical.simplify import Simplifier
from stickystats.query.errors import check_limit
from stickystats.query.schema.model import Column
from stickystats.query.syntax.parser import Expression, Node
from stickystats.query.syntax.tokens import unquote_token

# Costs in the steps of limits.MAX_CANONICALIZATION_STEPS.
_STEPS_PER_COMPARISON = 12
_STEPS_PER_LIST_VALUE = 4


class PredicateBuilder:
    """Builds each distinct comparison and outermost term of a request once."""

    def __init__(self, simplifier: Simplifier, validates_codes: bool = True) -> None:
        self._validates_codes = validates_codes
        self._simplifier = simplifier
        self._operands: dict[str, Operand] = {}
        self._outermost_terms: dict[Node, Condition] = {}
        self._comparisons: dict[Node, tuple[Condition, int]] = {}  # With their step counts.

    def check_comparisons(self, expression: Expression) -> None:
        """Raise InvalidRequest for a wrong type or value, at no cost of simplification."""
        root, self._operands, size_bytes = expression
        self._simplifier.raise_step_limit(limits.CANONICALIZATION_STEPS_PER_BYTE * size_bytes)
        stack = [root]
        while stack:
            if (node := stack.pop())[0] in ("AND", "OR"):
                stack += reversed(node[1:])
            elif node[0] in ("NOT", "IS"):
                stack.append(node[1])
            elif node not in self._comparisons:
                self._build_node(node)

    def create_checker(self, simplifier: Simplifier) -> "PredicateBuilder":
        """Return a builder that fills this one's cache, but counts its steps in `simplifier`."""
        checker = copy(self)
        checker._simplifier = simplifier
        return checker

    def build_predicate(self, expression: Expression) -> Predicate:
        """Return the rows where `expression` is true. Category leaves still hold indexes."""
        root, self._operands, size_bytes = expression
        self._simplifier.raise_step_limit(limits.CANONICALIZATION_STEPS_PER_BYTE * size_bytes)
        alternatives = []
        used_terms: dict[Node, Condition] = {}
        for alternative in _list_distinct_terms("OR", root):
            terms = _list_distinct_terms("AND", alternative)
            for term in terms:
                # A term of an earlier expression, such as a cohort's, costs no steps. That holds
                # once per expression, or the steps would no longer bound its simplification.
                shared = self._outermost_terms.pop(term, None)
                used_terms[term] = shared or self._build_node(term)
            alternatives.append(conjoin_conditions([used_terms[term] for term in terms]))
        self._outermost_terms |= used_terms
        predicate = disjoin_conditions(alternatives).when_true
        check_depth(predicate)
        return self._simplifier.simplify_predicate(predicate)

    def _build_node(self, node: Node) -> Condition:
        operator, simplifier = node[0], self._simplifier
        if operator in ("AND", "OR"):
            conditions = list(map(self._build_node, node[1:]))
            return (conjoin_conditions if operator == "AND" else disjoin_conditions)(conditions)
        if operator == "NOT":
            return self._build_node(node[1]).negate()
        if operator == "IS":
            condition = self._build_node(node[1])
            matches = condition.when_true if node[2] else condition.when_false
            check_depth(matches)
            return Condition(matches, simplifier.negate_predicate(matches))
        if (entry := self._comparisons.get(node)) is not None:
            simplifier.add_steps(entry[1])
            return entry[0]
        initial_step_count = simplifier.step_count
        condition = self._build_comparison(operator, self._operands[node[1]], node[2:])
        self._comparisons[node] = (condition, simplifier.step_count - initial_step_count)
        return condition

    def _build_comparison(self, operator: str, subject: Operand, tokens: Node) -> Condition:
        if operator == "HAS_CODE":
            assert isinstance(subject, Column)
            self._simplifier.add_steps(_STEPS_PER_COMPARISON + len(tokens))
            return build_code_test(subject, list(map(unquote_token, tokens)), self._validates_codes)
        if operator == "NULL":
            self._simplifier.add_steps(_STEPS_PER_COMPARISON)
            return build_null_test(subject)
        if operator == "BOOLEAN" and isinstance(subject, Value):
            return build_constant(subject.content)
        if operator == "BOOLEAN":
            return self._compare_operands(subject, "=", Value("boolean", True))
        operands = [self._operands[token] for token in tokens]
        if operator != "IN":
            return self._compare_operands(subject, operator, *operands)
        values = [operand for operand in operands if isinstance(operand, Value)]
        if isinstance(subject, Column) and len(values) == len(operands):
            self._simplifier.add_steps(_STEPS_PER_LIST_VALUE * len(values))
            return build_membership_test(subject, values)
        return disjoin_conditions([self._compare_operands(subject, "=", x) for x in operands])

    def _compare_operands(self, left: Operand, symbol: str, right: Operand) -> Condition:
        step_count = _STEPS_PER_COMPARISON
        if symbol not in ("=", "<>"):  # An ordering of categories visits every value.
            for operand in (left, right):
                step_count += len(operand.values) if isinstance(operand, Column) else 0
        self._simplifier.add_steps(step_count)
        return build_comparison(left, symbol, right)


def _list_distinct_terms(operator: str, node: Node) -> list[Node]:
    return list(dict.fromkeys(node[1:])) if node[0] == operator else [node]


def conjoin_conditions(conditions: Sequence[Condition]) -> Condition:
    if len(conditions) == 1:
        return conditions[0]
    conjuncts: list[Predicate] = []
    disjuncts: list[Predicate] = []
    for when_true, when_false in conditions:
        conjuncts += when_true.terms if isinstance(when_true, And) else [when_true]
        disjuncts += when_false.terms if isinstance(when_false, Or) else [when_false]
    return Condition(And(tuple(conjuncts)), Or(tuple(disjuncts)))


def disjoin_conditions(conditions: Sequence[Condition]) -> Condition:
    if len(conditions) == 1:
        return conditions[0]
    return conjoin_conditions([condition.negate() for condition in conditions]).negate()


def check_depth(predicate: Predicate) -> None:
    """Bound the recursion of every later pass, without recursing."""
    depth = 0
    level = [predicate]
    while level := [term for node in level if isinstance(node, Compound) for term in node.terms]:
        depth += 1
    check_limit("the nesting depth of AND and OR", depth, limits.MAX_PREDICATE_DEPTH)
