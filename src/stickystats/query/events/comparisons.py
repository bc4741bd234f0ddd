"""Turns each comparison into a test of one value against a set of constants."""

from collections.abc import Iterable, Sequence
from decimal import Decimal

from msgspec.structs import replace

from stickystats.query.canonical.comparisons import (
    Condition,
    Value,
    build_comparison,
    build_constant,
    build_membership_test,
    build_null_test,
)
from stickystats.query.canonical.predicate import And, RangeSet
from stickystats.query.canonical.sets import (
    build_code_set,
    build_range_set,
    complement_leaf,
    complement_values,
)
from stickystats.query.errors import InvalidRequest, quote_input
from stickystats.query.events import operations as ops
from stickystats.query.events.arithmetic import (
    Combination,
    add_combinations,
    expand_node,
    factor_combination,
)
from stickystats.query.events.code_sets import CodeSetResolver, SetRequest
from stickystats.query.events.nodes import Node
from stickystats.query.events.predicates import Logical, PredicateConverter
from stickystats.query.events.value_types import ORDERED_TYPES, are_compatible, merge_types
from stickystats.query.schema.model import Column

# A longer list is tested as a whole, and is not merged with others. Changing it changes identities.
_MAX_MERGED_PATTERNS = 2000
# Beyond every value, also after a change of scale and a division by a coefficient.
_UNBOUNDED = 10**60
_DIFFERENCE = Column("difference", "integer", minimum=-_UNBOUNDED, maximum=_UNBOUNDED)
_ZERO = Value("number", Decimal(0))
TRUE_LITERAL = Value("boolean", True)


class ComparisonBuilder:
    def __init__(self, converter: PredicateConverter, resolver: CodeSetResolver) -> None:
        self._converter = converter
        self._graph = converter.graph
        self._resolver = resolver

    def compare_operands(self, left: Node | Value, symbol: str, right: Node | Value) -> Logical:
        if isinstance(left, Node) and isinstance(right, Node):
            return self._compare_nodes(left, symbol, right)
        subject, literal = (left, right) if isinstance(right, Value) else (right, left)
        assert isinstance(literal, Value)
        if isinstance(subject, Value):
            return Logical(build_comparison(subject, symbol, literal))
        if subject.value_type.type == "code" or symbol in ("=", "<>"):
            _check_equality(symbol, subject.value_type)
            test = self.build_list_test(subject, [literal])
            return test if symbol == "=" else test.negate()
        column = _remove_bounds(subject.value_type)
        self._graph.add_steps(len(column.values))
        if subject is left:
            return self._apply_test(subject, build_comparison(column, symbol, literal))
        return self._apply_test(subject, build_comparison(literal, symbol, column))

    def build_list_test(self, subject: Node, literals: Sequence[Value]) -> Logical:
        column = subject.value_type
        if column.type != "code":
            return self._apply_test(
                subject, build_membership_test(_remove_bounds(column), literals)
            )
        for literal in literals:
            if literal.type != "string" or "*" in literal.content:
                raise InvalidRequest(
                    f"code column {column.name!r} cannot equal {quote_input(literal.content)}; "
                    "write a code in single quotes, or use has_code(alias.column, 'PREFIX*')"
                )
        request = SetRequest(tuple([literal.content for literal in literals]))
        test = self.build_code_test(subject, self._resolver.resolve_set(request, column))
        if not column.nullable:
            return test
        is_known = self.build_null_test(subject).condition.when_false
        when_true, when_false = test.condition
        return Logical(Condition(when_true, And((when_false, is_known))), size=2)

    def build_null_test(self, subject: Node) -> Logical:
        column = subject.value_type
        if column.type == "code" and column.nullable:
            return self._build_pattern_test(subject, [], [""]).negate()
        if column.type == "code":
            return Logical(build_constant(False))
        return Logical(build_null_test(self._converter.declare_column(subject)))

    def build_code_test(self, subject: Node, code_set: ops.CodeSet) -> Logical:
        expression = code_set.expression
        pattern_count = len(expression.codes) + len(expression.prefixes)
        if not (code_set.system or expression.exclude or pattern_count > _MAX_MERGED_PATTERNS):
            self._converter.simplifier.add_steps(pattern_count)
            return self._build_pattern_test(subject, expression.codes, expression.prefixes)
        test = self._graph.add_node(ops.HasCode(), subject, self._graph.add_node(code_set))
        return self.compare_operands(test, "=", TRUE_LITERAL)

    def _build_pattern_test(
        self, subject: Node, codes: Sequence[str], prefixes: Sequence[str]
    ) -> Logical:
        if not codes and not prefixes:
            return Logical(build_constant(False))
        column = self._converter.declare_column(subject)
        leaf = build_code_set(column.name, codes, prefixes)
        return Logical(Condition(leaf, complement_leaf(column, leaf)))

    def _compare_nodes(self, left: Node, symbol: str, right: Node) -> Logical:
        if not are_compatible(left.value_type, right.value_type):
            merge_types([left.value_type, right.value_type])  # Raises the specific error.
        if left.value_type.type in ORDERED_TYPES:
            self._graph.add_steps(len(left.operands) + len(right.operands))
            difference = add_combinations([(1, expand_node(left)), (-1, expand_node(right))])
            ranges = _get_ranges(build_comparison(_DIFFERENCE, symbol, _ZERO))
            return self._test_combination(difference, ranges)
        _check_equality(symbol, left.value_type)
        is_equal = self._graph.add_node(ops.Equal(), left, right)
        return self.compare_operands(is_equal, symbol, TRUE_LITERAL)

    def _apply_test(self, subject: Node, condition: Condition) -> Logical:
        if subject.value_type.type in ORDERED_TYPES:
            return self._test_combination(expand_node(subject), _get_ranges(condition))
        return self._test_node(subject, _get_ranges(condition))

    def _test_combination(
        self, combination: Combination, ranges: Iterable[tuple[int, int]]
    ) -> Logical:
        ranges = [(low - combination.constant, high - combination.constant) for low, high in ranges]
        contains_zero = any(low <= 0 <= high for low, high in ranges)
        if not combination.coefficients:
            return Logical(build_constant(contains_zero))
        factor, subject = factor_combination(self._graph, combination)
        if factor == 0:
            return self._test_node(subject, [(-_UNBOUNDED, _UNBOUNDED)] if contains_zero else [])
        if factor < 0:
            factor, ranges = -factor, [(-high, -low) for low, high in ranges]
        return self._test_node(
            subject, [(-(-low // factor), high // factor) for low, high in ranges]
        )

    def _test_node(self, subject: Node, ranges: Iterable[tuple[int, int]]) -> Logical:
        column = self._converter.declare_column(subject)
        leaf = build_range_set(column, ranges)
        return Logical(Condition(leaf, complement_values(column, leaf, includes_null=False)))


def _remove_bounds(column: Column) -> Column:
    is_ordered = column.type in ORDERED_TYPES
    return replace(column, minimum=-_UNBOUNDED, maximum=_UNBOUNDED) if is_ordered else column


def _get_ranges(condition: Condition) -> tuple[tuple[int, int], ...]:
    assert isinstance(condition.when_true, RangeSet)
    return condition.when_true.ranges


def _check_equality(symbol: str, column: Column) -> None:
    if symbol not in ("=", "<>"):
        raise InvalidRequest(f"{symbol} cannot compare these {column.type} values; use =, <> or IN")
