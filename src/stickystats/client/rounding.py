"""Formats a row of a table, so that the displayed interval contains the computed one."""

from collections.abc import Sequence
from decimal import ROUND_CEILING, ROUND_FLOOR, ROUND_HALF_EVEN, Context, Decimal
from itertools import chain, repeat
from math import isfinite

from stickystats.client.columns import Value, format_value

_MIN_VALUE_DIGITS = 6
_MIN_WIDTH_DIGITS = 2


def format_interval_row(row: Sequence[Value]) -> list[str]:
    """`row` holds an estimate, its lower and upper bound, and then any further estimates."""
    _, low, high, *_ = row
    width = high - low if isinstance(low, float) and isinstance(high, float) else 0.0
    modes = chain((ROUND_HALF_EVEN, ROUND_FLOOR, ROUND_CEILING), repeat(ROUND_HALF_EVEN))
    return list(map(_format_number, row, repeat(width), modes))


def _format_number(value: Value, interval_width: float, rounding_mode: str) -> str:
    if not (isinstance(value, float) and isfinite(value)):
        return format_value(value)
    exact = Decimal(repr(value + 0.0))  # The sum has no negative zero.
    decimal_places = 1
    if interval_width:
        decimal_places = max(1, _MIN_WIDTH_DIGITS - 1 - Decimal(repr(interval_width)).adjusted())
    context = Context(max(_MIN_VALUE_DIGITS, exact.adjusted() + 1 + decimal_places), rounding_mode)
    return f"{context.normalize(exact):,f}"
