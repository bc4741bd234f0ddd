"""Exact conversion between a column's values and integer units.

An integer is itself, a decimal is value * 10**scale, a date is days since 1970-01-01, a boolean
is 0 or 1, and a category is its index in the column's values.
"""

import re
from datetime import date
from decimal import MAX_EMAX, MAX_PREC, MIN_EMIN, Context, Decimal
from typing import Literal

from stickystats.query.errors import InvalidRequest, quote_input

ColumnType = Literal["integer", "decimal", "date", "boolean", "category", "codes", "code"]

MAX_SCALE = 12
# Bounds, edges and clamps fit an int64, and so does the difference of any two.
MAX_MAGNITUDE = 10**18
# Limits upper - lower of a clamp, so that its sum over 2**30 rows, with noise, fits an int64.
MAX_WIDTH = 2**32 - 2

BOOLEAN_VALUES = ("false", "true")

EPOCH = date(1970, 1, 1)

_EPOCH_ORDINAL = EPOCH.toordinal()
_SATURATION = Decimal(10) ** 27
_EXACT = Context(prec=MAX_PREC, Emax=MAX_EMAX, Emin=MIN_EMIN)
_NUMBER = re.compile(r"[+-]?(?:[0-9]+(?:\.[0-9]*)?|\.[0-9]+)(?:[eE][+-]?[0-9]{1,15})?")
_DATE = re.compile(r"[0-9]{4}-[0-9]{2}-[0-9]{2}")


def parse_number(value: object) -> Decimal:
    """Read an int, a Decimal or a decimal string exactly."""
    if isinstance(value, str | Decimal) and _NUMBER.fullmatch(str(value)):
        return Decimal(value)
    if type(value) is int:
        return Decimal(value)
    raise InvalidRequest(f"expected a decimal number, got {quote_input(value)}")


def parse_date(value: object) -> int:
    """Return the units of a date or of a YYYY-MM-DD string."""
    if type(value) is date:
        return value.toordinal() - _EPOCH_ORDINAL
    if not (isinstance(value, str) and _DATE.fullmatch(value)):
        raise InvalidRequest(f"expected a date as 'YYYY-MM-DD', got {quote_input(value)}")
    try:
        return date.fromisoformat(value).toordinal() - _EPOCH_ORDINAL
    except ValueError as error:
        raise InvalidRequest(f"invalid date {quote_input(value)}: {error}") from None


def round_to_units(number: Decimal, scale: int) -> tuple[int, int]:
    """Return the floor and ceiling of number * 10**scale, saturated far beyond MAX_MAGNITUDE."""
    if number.copy_abs() > _SATURATION:
        number = _SATURATION.copy_sign(number)
    scaled = number.scaleb(scale, _EXACT)
    whole = int(scaled)  # Rounded toward zero.
    if scaled == whole:
        return whole, whole
    return (whole, whole + 1) if scaled > whole else (whole - 1, whole)


def convert_to_units(
    value: object, column_type: ColumnType, scale: int, *, round_up: bool = False
) -> int:
    """Convert a bound, clamp or edge. A value finer than `scale` is invalid unless `round_up`."""
    if column_type == "date":
        return parse_date(value)
    if type(value) is int and abs(units := value * 10**scale) <= MAX_MAGNITUDE:
        return int(units)
    floor, ceiling = round_to_units(parse_number(value), scale)
    if abs(ceiling) > MAX_MAGNITUDE:
        limit = format_units(MAX_MAGNITUDE, column_type, scale)
        raise InvalidRequest(f"the magnitude of {quote_input(value)} exceeds {limit}")
    if floor != ceiling and not round_up:
        raise InvalidRequest(
            f"{quote_input(value)} has more than {scale} decimal places; use "
            f"{format_units(floor, column_type, scale)} or "
            f"{format_units(ceiling, column_type, scale)}"
        )
    return ceiling


def format_units(units: int, column_type: ColumnType, scale: int) -> str:
    """Return the ISO date, or the shortest plain decimal, that `units` stands for."""
    if column_type == "date":
        return date.fromordinal(units + _EPOCH_ORDINAL).isoformat()
    if not scale:
        return str(units)
    whole, fraction = divmod(abs(units), 10**scale)
    return f"{'-' if units < 0 else ''}{whole}.{fraction:0{scale}}".rstrip("0").rstrip(".")


def parse_units(text: str, column_type: ColumnType, scale: int) -> int:
    """Invert format_units quickly. The caller detects any other spelling by formatting again."""
    if column_type == "date":
        return parse_date(text)
    whole, _, fraction = text.partition(".")
    units = int(whole + fraction.ljust(scale, "0"))
    if abs(units) > MAX_MAGNITUDE:
        raise InvalidRequest(f"the magnitude of {quote_input(text)} is out of range")
    return units


def parse_unit_list(texts: list[str], column_type: ColumnType, scale: int) -> tuple[int, ...]:
    """As `parse_units`. Short integers, such as the edges of a large histogram, take one pass."""
    if column_type == "integer" and max(map(len, texts)) < len(str(MAX_MAGNITUDE)):
        return tuple(map(int, texts))
    return tuple([parse_units(text, column_type, scale) for text in texts])
