"""Formats a row of a table, so that the displayed interval contains the computed one."""

from collections.abc import Sequence
from decimal import ROUND_CEILING, ROUND_FLOOR, ROUND_HALF_EVEN, Context, Decimal
from functools import cache
from itertools import chain, repeat
from math import isfinite

from stickystats.client.columns import Value, format_value

_MIN_VALUE_DIGITS = 6
_MIN_WIDTH_DIGITS = 2


def format_interval_row(row: Sequence[Value]) -> list[str]:
    """`row` holds an estimate, its lower and upper bound, and then any further estimates."""
    _, low, high, *_ = row
    width = high - low if isinstance(low, float) and isinstance(high, float) else 0.0
    decimal_places = 1
    if width:
        decimal_places = max(1, _MIN_WIDTH_DIGITS - 1 - Decimal(repr(width)).adjusted())
    modes = chain((ROUND_HALF_EVEN, ROUND_FLOOR, ROUND_CEILING), repeat(ROUND_HALF_EVEN))
    return list(map(_format_number, row, repeat(decimal_places), modes))


def _format_number(value: Value, decimal_places: int, rounding_mode: str) -> str:
    if not (isinstance(value, float) and isfinite(value)):
        return format_value(value)
    exact = Decimal(repr(value + 0.0))  # The sum has no negative zero.
    digit_count = max(_MIN_VALUE_DIGITS, exact.adjusted() + 1 + decimal_places)
    return f"{_get_context(digit_count, rounding_mode).normalize(exact):,f}"


@cache
def _get_context(digit_count: int, rounding_mode: str) -> Context:
    return Context(digit_count, rounding_mode)
