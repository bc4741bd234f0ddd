"""The types of values, with bounds from interval arithmetic, so that no row can cause an overflow.

Canonical forms depend on the inferred type, scale and nullability. They do not depend on inferred
bounds, so a later version may tighten those and accept more requests.
"""

from collections.abc import Sequence
from datetime import date, timedelta
from fractions import Fraction

from msgspec.structs import replace

from stickystats.query.errors import InvalidRequest, quote_input
from stickystats.query.events import operations as ops
from stickystats.query.events.nodes import Node
from stickystats.query.schema.columns import MAX_VALUE_LENGTH
from stickystats.query.schema.model import Column, Schema
from stickystats.query.schema.units import EPOCH, MAX_SCALE, format_units, parse_date

NUMBER_TYPES = ("integer", "decimal")
ORDERED_TYPES = (*NUMBER_TYPES, "date")
CALENDAR_DAYS = range(parse_date(date.min), parse_date(date.max) + 1)
CONDITION_TYPE = Column("condition", "boolean", False, 0, 1)

_EXPRESSION = "expression"  # The name of a computed value in error messages.


def infer_value_type(
    operation: ops.ValueOperation, operands: Sequence[Node], patients: Schema
) -> Column:
    match operation:
        case ops.Field(name):
            if operands[0].origin is not operands[0]:
                raise InvalidRequest("a field's operand must be the origin of its events")
            return operands[0].get_event_column(name)
        case ops.Linear():
            return _infer_linear(operation, operands)
        case ops.Scalar():
            return _infer_scalar(operation)
        case ops.PatientColumn(name):
            if (column := patients.get_column(name)).name != name:
                raise InvalidRequest(f"column {quote_input(name)} is spelled {column.name!r}")
            return column
        case ops.Count():
            return _build_number_type(0, operands[0].events_type.max_count)
        case ops.Aggregate():
            return _infer_aggregate(operation, operands[0])
        case ops.Product():
            return _infer_product(*[require_type(node, *NUMBER_TYPES) for node in operands])
        case ops.Quotient():
            return _infer_quotient(*[require_type(node, *NUMBER_TYPES) for node in operands])
        case ops.Round(scale):
            return _infer_rounded(require_type(operands[0], *NUMBER_TYPES), scale)
        case ops.Least() | ops.Greatest():
            return _infer_extreme(operation, operands)
        case ops.If():
            require_condition(operands[0])
            merged = merge_types([node.value_type for node in operands[1:]])
            return replace(merged, nullable=merged.nullable or len(operands) == 2)
        case ops.Year():
            column = require_calendar_date(operands[0])
            low, high = (EPOCH + timedelta(days) for days in (column.minimum, column.maximum))
            return _build_number_type(low.year, high.year, 0, column.nullable)
        case ops.Equal():
            types = [require_type(node, "code", "category", "boolean") for node in operands]
            return replace(CONDITION_TYPE, nullable=merge_types(types).nullable)


def require_type(node: Node, *types: str) -> Column:
    return _check_type(node.value_type, types)


def require_condition(node: Node) -> None:
    if require_type(node, "boolean").nullable:
        raise InvalidRequest("a condition cannot be nullable")


def require_calendar_date(node: Node) -> Column:
    return _check_calendar_range(require_type(node, "date"))


def are_compatible(first: Column, second: Column) -> bool:
    """Return whether values of the two types can be compared, or be results of one expression."""
    if first.type == second.type == "code":
        options = ("system", "normalize", "ignore_characters", "ignore_case")
        return all(getattr(first, option) == getattr(second, option) for option in options)
    return first.type == second.type != "codes" or {first.type, second.type} == {*NUMBER_TYPES}


def can_unite_columns(first: Column, second: Column) -> bool:
    """Return whether a union keeps a column that two of its operands declare like this."""
    return first.scale == second.scale and are_compatible(first, second)


def merge_types(types: Sequence[Column]) -> Column:
    """Return the narrowest type that holds every value of `types`."""
    first = types[0]
    for other in types:
        if other.type == "codes":
            raise InvalidRequest(f"codes column {other.name!r} is not one value; use has_code")
        if not are_compatible(first, other):
            raise InvalidRequest(
                "the codes have different systems or spellings"
                if first.type == other.type
                else f"types {first.type} and {other.type} do not match"
            )
    nullable = any(column.nullable for column in types)
    if first.type == "code":
        return replace(
            first,
            nullable=nullable,
            domain=first.domain if len({column.domain for column in types}) == 1 else None,
            pattern=first.pattern if len({column.pattern for column in types}) == 1 else ".+",
        )
    if first.type == "category":
        values = tuple(dict.fromkeys([value for column in types for value in column.values]))
        return Column(first.name, "category", nullable, 0, len(values) - 1, values=values)
    scale = max(column.scale for column in types)
    lows, highs = zip(*[_rescale_bounds(column, scale) for column in types], strict=True)
    merged = _build_number_type(min(lows), max(highs), scale, nullable)
    return replace(merged, name=first.name, type=merged.type if scale else first.type)


def check_magnitude(units: int, scale: int) -> None:
    if scale > MAX_SCALE:
        raise InvalidRequest(
            f"the result has {scale} decimal places, and the limit is {MAX_SCALE}; divide a factor "
            f"by 1, which rounds it to {ops.QUOTIENT_SCALE} places"
        )
    if abs(units) > ops.MAX_UNITS:
        raise InvalidRequest(
            f"the result can overflow: at {scale} decimal places, its magnitude must stay within "
            f"{format_units(ops.MAX_UNITS, 'decimal', scale)} for all values that the schema "
            "allows; narrow an operand with least(...) and greatest(...)"
        )


def _check_type(column: Column, types: Sequence[str]) -> Column:
    if column.type not in types:
        raise InvalidRequest(f"expected a value of type {' or '.join(types)}, got {column.type}")
    return column


def _check_calendar_range(column: Column) -> Column:
    if column.minimum not in CALENDAR_DAYS or column.maximum not in CALENDAR_DAYS:
        raise InvalidRequest(
            "the date can be outside the years 1 to 9999; narrow it with least(...) and "
            "greatest(...)"
        )
    return column


def _build_number_type(low: int, high: int, scale: int = 0, nullable: bool = False) -> Column:
    check_magnitude(max(-low, high), scale)
    return Column(_EXPRESSION, "decimal" if scale else "integer", nullable, low, high, scale)


def _rescale_bounds(column: Column, scale: int) -> tuple[int, int]:
    factor = 10 ** (scale - column.scale)
    return column.minimum * factor, column.maximum * factor


def _infer_scalar(scalar: ops.Scalar) -> Column:
    match scalar:
        case ops.Scalar("number", int(units), scale):
            return _build_number_type(units, units, scale)
        case ops.Scalar("date", int(units), 0):
            return _check_calendar_range(Column(_EXPRESSION, "date", False, units, units))
        case ops.Scalar("boolean", 0 | 1, 0):
            return CONDITION_TYPE
        case ops.Scalar("category", str(text), 0) if (
            0 < len(text) <= MAX_VALUE_LENGTH and "\0" not in text
        ):
            return Column(_EXPRESSION, "category", values=(text,))
    raise InvalidRequest(f"{quote_input(scalar.value)} is not a valid {scalar.type} value")


def _infer_aggregate(aggregate: ops.Aggregate, events: Node) -> Column:
    column, max_count = events.get_event_column(aggregate.column), events.events_type.max_count
    if aggregate.function == "count_distinct":
        return _build_number_type(0, max_count)
    if aggregate.function == "sum":
        _check_type(column, NUMBER_TYPES)
        low, high = min(column.minimum, 0) * max_count, max(column.maximum, 0) * max_count
        return _build_number_type(low, high, column.scale, nullable=True)
    if aggregate.function != "only":
        _check_type(column, ORDERED_TYPES)
    elif not events.events_type.is_single:
        raise InvalidRequest(
            f"a patient can have several of these events, so .{column.name} is not one value; use "
            f"first(events).{column.name}, or an aggregate such as max((events).{column.name})"
        )
    return replace(column, nullable=True)


def _infer_linear(linear: ops.Linear, operands: Sequence[Node]) -> Column:
    types = [require_type(node, *ORDERED_TYPES) for node in operands]
    if linear.scale < max(column.scale for column in types) or (linear.is_date and linear.scale):
        raise InvalidRequest(f"scale {linear.scale} does not fit the sum's type or its operands")
    low = high = linear.constant
    magnitude = abs(linear.constant)
    for coefficient, column in zip(linear.coefficients, types, strict=True):
        term_low, term_high = sorted((coefficient * column.minimum, coefficient * column.maximum))
        low, high = low + term_low, high + term_high
        magnitude += max(-term_low, term_high)
    check_magnitude(magnitude, linear.scale)  # So the terms can be added in any order.
    result = _build_number_type(low, high, linear.scale, any(column.nullable for column in types))
    return replace(result, type="date") if linear.is_date else result


def _infer_product(left: Column, right: Column) -> Column:
    corners = [x * y for x in (left.minimum, left.maximum) for y in (right.minimum, right.maximum)]
    nullable = left.nullable or right.nullable
    return _build_number_type(min(corners), max(corners), left.scale + right.scale, nullable)


def _infer_quotient(dividend: Column, divisor: Column) -> Column:
    numerator = max(-dividend.minimum, dividend.maximum) * 10 ** (
        ops.QUOTIENT_SCALE + divisor.scale
    )
    denominator = max(divisor.minimum, -divisor.maximum, 1) * 10**dividend.scale
    magnitude = numerator // denominator + 1
    is_signed = min(dividend.minimum, divisor.minimum) < 0
    return _build_number_type(-magnitude * is_signed, magnitude, ops.QUOTIENT_SCALE, nullable=True)


def _infer_rounded(number: Column, scale: int) -> Column:
    if scale >= number.scale:
        raise InvalidRequest(f"cannot round {number.scale} decimal places to {scale}")
    divisor = 10 ** (number.scale - scale)
    low, high = (round(Fraction(units, divisor)) for units in (number.minimum, number.maximum))
    return _build_number_type(low, high, scale, number.nullable)


def _infer_extreme(operation: ops.Least | ops.Greatest, operands: Sequence[Node]) -> Column:
    types = [require_type(node, *ORDERED_TYPES) for node in operands]
    merged = merge_types(types)
    # Only an operand that is never null limits the result.
    bounds = [_rescale_bounds(column, merged.scale) for column in types if not column.nullable]
    if not bounds:
        return merged
    if isinstance(operation, ops.Least):
        return replace(merged, nullable=False, maximum=min(high for _, high in bounds))
    return replace(merged, nullable=False, minimum=max(low for low, _ in bounds))
