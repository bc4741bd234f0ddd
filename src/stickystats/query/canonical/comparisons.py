"""The meaning of a comparison, under SQL's three-valued logic, as sets over a column's domain."""

import operator
from collections.abc import Callable, Sequence
from typing import Any, Literal, NamedTuple

from stickystats.query.canonical.code_patterns import parse_code_patterns
from stickystats.query.canonical.predicate import Constant, Predicate, RangeSet, format_column_name
from stickystats.query.canonical.sets import (
    build_code_set,
    build_range_set,
    complement_leaf,
    complement_values,
)
from stickystats.query.errors import InvalidRequest, quote_input, suggest_name
from stickystats.query.schema.model import Column
from stickystats.query.schema.units import parse_date, round_to_units

OPERATORS: dict[str, Callable[[Any, Any], bool]] = {
    "=": operator.eq,
    "<>": operator.ne,
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
}
_MIRRORED_OPERATORS = {"=": "=", "<>": "<>", "<": ">", "<=": ">=", ">": "<", ">=": "<="}
_EXPECTED_LITERALS = {
    "integer": "a number without quotes",
    "decimal": "a number without quotes",
    "date": "a date such as DATE '2024-01-31'",
    "boolean": "TRUE or FALSE",
    "category": "a value in single quotes",
}


class Value(NamedTuple):
    """A literal: a Decimal, a str, a date as 'YYYY-MM-DD', or a bool."""

    type: Literal["number", "string", "date", "boolean"]
    content: Any


Operand = Column | Value


class Condition(NamedTuple):
    """The rows for which an expression is true, and false. For all other rows it is null."""

    when_true: Predicate
    when_false: Predicate

    def negate(self) -> "Condition":
        return Condition(self.when_false, self.when_true)


def build_constant(value: bool) -> Condition:
    return Condition(Constant(value), Constant(not value))


def build_comparison(left: Operand, symbol: str, right: Operand) -> Condition:
    if isinstance(left, Column):
        if isinstance(right, Column):
            raise InvalidRequest(
                f"columns {left.name!r} and {right.name!r} cannot be compared with each other; "
                "compare a column with a literal, or use a histogram by both columns"
            )
        return _compare_column(left, symbol, right)
    if isinstance(right, Column):
        return _compare_column(right, _MIRRORED_OPERATORS[symbol], left)
    if {left.type, right.type} == {"date", "string"}:
        return build_constant(
            OPERATORS[symbol](parse_date(left.content), parse_date(right.content))
        )
    if left.type != right.type:
        raise InvalidRequest(f"a {left.type} cannot be compared with a {right.type}")
    return build_constant(OPERATORS[symbol](left.content, right.content))


def build_membership_test(column: Column, values: Sequence[Value]) -> Condition:
    # A literal that is finer than the scale has ceiling > floor, which is an empty range.
    ranges = [_round_value(column, value)[::-1] for value in values]
    return _build_condition(column, build_range_set(column, ranges))


def build_null_test(operand: Operand) -> Condition:
    if isinstance(operand, Value):
        return build_constant(False)
    if operand.type == "codes":
        raise InvalidRequest(
            f"codes column {operand.name!r} is never null; for rows without codes, use "
            f"NOT has_code({format_column_name(operand.name)}, '*')"
        )
    is_null = build_range_set(operand, [], includes_null=True)
    return Condition(is_null, complement_leaf(operand, is_null))


def build_code_test(
    column: Column, patterns: Sequence[str], validates_codes: bool = True
) -> Condition:
    if column.type != "codes":
        raise InvalidRequest(
            f"has_code needs a codes column, and {column.name!r} has type {column.type}; "
            "use = or IN"
        )
    leaf = build_code_set(column.name, *parse_code_patterns(column, patterns, validates_codes))
    return Condition(leaf, complement_leaf(column, leaf))


def _compare_column(column: Column, symbol: str, value: Value) -> Condition:
    if symbol in ("=", "<>"):
        condition = build_membership_test(column, [value])
        return condition if symbol == "=" else condition.negate()
    floor, ceiling = _round_value(column, value)
    if column.type == "category":
        compare = OPERATORS[symbol]
        ranges = [(i, i) for i, name in enumerate(column.values) if compare(name, value.content)]
    elif symbol[0] == "<":
        ranges = [(column.minimum, ceiling - 1 if symbol == "<" else floor)]
    else:
        ranges = [(floor + 1 if symbol == ">" else ceiling, column.maximum)]
    return _build_condition(column, build_range_set(column, ranges))


def _build_condition(column: Column, when_true: RangeSet) -> Condition:
    return Condition(when_true, complement_values(column, when_true, includes_null=False))


def _round_value(column: Column, value: Value) -> tuple[int, int]:
    """Return the floor and the ceiling of a literal in the column's units."""
    if value.type == "number" and column.type in ("integer", "decimal"):
        return round_to_units(value.content, column.scale)
    if value.type in ("date", "string") and column.type == "date":
        units = parse_date(value.content)
    elif value.type == column.type == "boolean":
        units = int(value.content)
    elif value.type == "string" and column.type == "category":
        if value.content not in column.value_indexes:
            raise InvalidRequest(
                f"unknown value {quote_input(value.content)} for column {column.name!r}; "
                + suggest_name(value.content, column.values)
            )
        units = column.value_indexes[value.content]
    elif column.type == "codes":
        raise InvalidRequest(
            f"codes column {column.name!r} cannot be compared; use "
            f"has_code({format_column_name(column.name)}, 'CODE', 'PREFIX*')"
        )
    else:
        raise InvalidRequest(
            f"{column.type} column {column.name!r} cannot be compared with the {value.type} "
            f"{quote_input(value.content)}; expected {_EXPECTED_LITERALS[column.type]}"
        )
    return units, units
