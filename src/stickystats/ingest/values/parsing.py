"""Parsing one value of a column from text into units."""

import datetime
import re
from collections import defaultdict
from collections.abc import Iterable
from decimal import Decimal
from fractions import Fraction

import msgspec

from stickystats.ingest.values import spelling
from stickystats.ingest.values.nulls import NullTokens
from stickystats.ingest.values.spelling import AmbiguousValue, InvalidValue, ParseError
from stickystats.query.schema.model import Column
from stickystats.query.schema.units import EPOCH, format_units
from stickystats.store.options import DateOrder, DecimalSeparator

MAX_SCALAR_LENGTH = 400
MAX_EXACT_FLOAT = 2**53  # From here on, a 64-bit float stands for several integers.
OUT_OF_RANGE = "is outside the declared range"
UNDECLARED_VALUE = "is not a declared value"

# R writes an exact integer with an exponent if that is shorter, which starts at 100,000. C's %g
# keeps 6 digits, so from 1,000,000 on it writes the same text for a rounded one.
_EXACT_EXPONENT = re.compile(r"-?[1-9]e\+05")


class Conventions(msgspec.Struct, frozen=True):
    """How one column of one source is written. None means that nothing determines it."""

    null_tokens: NullTokens = NullTokens()
    # From the options. A value that contradicts one stops the load.
    decimal_separator: DecimalSeparator | None = None
    date_order: DateOrder | None = None
    # From the source's values. These decide only a value that has several readings.
    inferred_separator: DecimalSeparator | None = None
    inferred_date_order: DateOrder | None = None
    field_name: str = ""  # The column's name in the source, if that is not the schema's.

    @property
    def possible_separators(self) -> tuple[DecimalSeparator, ...]:
        separator = self.decimal_separator or self.inferred_separator
        return (separator,) if separator else spelling.DECIMAL_SEPARATORS

    @property
    def possible_date_orders(self) -> tuple[DateOrder, ...]:
        order = self.date_order or self.inferred_date_order
        return (order,) if order else spelling.DATE_ORDERS

    def convert_to_typed(self) -> "Conventions":
        """Return the conventions of typed values. `date_order` then affects only the tokens."""
        return Conventions(self.null_tokens, ".", self.date_order)


class ValueParser:
    def __init__(self, column: Column, conventions: Conventions) -> None:
        self._column = column
        self._conventions = conventions
        self._values_by_folded_text: defaultdict[str, list[str]] = defaultdict(list)
        for value in column.values:
            self._values_by_folded_text[value.casefold()].append(value)

    def is_null(self, text: str) -> bool:
        """Raises AmbiguousValue."""
        tokens = self._conventions.null_tokens
        if self._column.type == "category" and (values := self._find_declared_values(text)):
            is_declared = text in values
            return not tokens.qualified.isdisjoint([text, *values]) or (
                text in tokens.unqualified and not is_declared
            )
        date_orders = self._conventions.possible_date_orders if self._column.type == "date" else ()
        separators = self._conventions.possible_separators
        return tokens.is_null(
            text, self._is_valid, separators, date_orders, self._conventions.date_order
        )

    def is_date_in_range(self, date: datetime.date) -> bool:
        return self._column.minimum <= (date - EPOCH).days <= self._column.maximum

    def parse_units(self, text: str) -> int | None:
        """Return the value in units, or None for null. Raises InvalidValue or AmbiguousValue."""
        text = text.strip()
        return None if self.is_null(text) else self._parse_value(text)

    def _is_valid(self, text: str) -> bool:
        try:
            self._parse_value(text)
        except ParseError:
            return False
        return True

    def _parse_value(self, text: str) -> int:
        column, conventions = self._column, self._conventions
        if column.type == "category":
            return self._parse_category(text)
        if column.type == "boolean":
            return int(read_boolean(text))
        if column.type == "date":
            days = read_date(text, conventions)
            units = select_century(days, column.minimum, column.maximum)
        elif column.type == "integer":
            units = read_integer(text, conventions)
        else:
            number = read_number(text, conventions)
            units = round(Fraction(number) * 10**column.scale)  # Half to even, exactly.
        if not column.minimum <= units <= column.maximum:
            low, high = (
                format_units(bound, column.type, column.scale)
                for bound in (column.minimum, column.maximum)
            )
            raise InvalidValue(f"{OUT_OF_RANGE} {low} to {high}")
        if column.type == "integer":
            _check_exponent(text, conventions)
        return units

    def _find_declared_values(self, text: str) -> list[str]:
        if text in self._column.value_indexes:
            return [text]
        return self._values_by_folded_text.get(fold_category_value(text), [])

    def _parse_category(self, text: str) -> int:
        values = self._find_declared_values(text)
        if len(values) > 1:
            raise AmbiguousValue(
                "matches several declared values", f", {values}; use the exact spelling"
            )
        if not values:
            raise InvalidValue(UNDECLARED_VALUE)
        return self._column.value_indexes[values[0]]


def fold_category_value(text: str) -> str:
    """pandas writes a column of integers with nulls as 1.0, and Arrow a decimal zero as 0E-10."""
    return spelling.fold_case(re.sub(r"^(-?[0-9]+)\.0+$|^(0)E-[0-9]+$", r"\1\2", text))


def read_boolean(text: str) -> bool:
    if text.lower() not in spelling.BOOLEANS:
        raise InvalidValue("is not a boolean (true/false, yes/no, 1/0)")
    return spelling.BOOLEANS[text.lower()]


def read_number(text: str, conventions: Conventions) -> Decimal:
    readings = spelling.parse_number(text) if len(text) <= MAX_SCALAR_LENGTH else {}
    if not readings:
        raise InvalidValue("is not a number")
    separator = conventions.decimal_separator
    if separator is None and conventions.inferred_separator in readings:
        separator = conventions.inferred_separator
    if separator is None:
        if len(set(readings.values())) > 1:
            raise _describe_ambiguity(
                readings.values(), "--decimal-separator . or --decimal-separator ,"
            )
        separator = next(iter(readings))
    elif separator not in readings:
        raise AmbiguousValue(
            f"conflicts with the decimal separator {separator!r} of this source",
            "; correct the value or pass --decimal-separator",
        )
    return readings[separator]


def read_integer(text: str, conventions: Conventions) -> int:
    numerator, denominator = read_number(text, conventions).as_integer_ratio()
    if denominator != 1:
        raise InvalidValue("is not an integer")
    return numerator


def _check_exponent(text: str, conventions: Conventions) -> None:
    """Raise AmbiguousValue if the integer `text` has an exponent, and may have been rounded."""
    if "e" not in text.lower() or _EXACT_EXPONENT.fullmatch(text):
        return
    number = read_number(text, conventions)
    if int(number.as_tuple().exponent) > 0 or abs(number) >= MAX_EXACT_FLOAT:
        raise AmbiguousValue(
            "is in exponent notation, and may have lost digits",
            "; export integers with every digit (in R, options(scipen = 99)), or declare a "
            "measurement as a decimal",
        )


def read_date(text: str, conventions: Conventions) -> list[int]:
    """Return days since 1970, ascending: one, or for a two-digit year one per century."""
    order = conventions.date_order or conventions.inferred_date_order
    is_too_long = len(text) > MAX_SCALAR_LENGTH
    readings = {} if is_too_long else spelling.parse_date(text, conventions.date_order)
    if not readings:
        is_serial = re.fullmatch(r"\d{5}([.,]\d+)?", text)
        detail = " (if it is a spreadsheet's serial number, format the cells as dates)"
        raise InvalidValue("is not a date, such as 2024-01-31", detail if is_serial else "")
    if order in readings:
        readings = {order: readings[order]}
    elif conventions.date_order and None not in readings:
        raise AmbiguousValue(
            f"conflicts with the date order {order} of this source",
            "; correct the value or pass --date-order",
        )
    elif list(readings) == ["ymd"]:
        raise AmbiguousValue(
            "is a date only with the year first", "; correct the value or pass --date-order ymd"
        )
    if len({frozenset(dates) for dates in readings.values()}) > 1:
        raise _describe_ambiguity(
            map(max, readings.values()),
            " or ".join(f"--date-order {order}" for order in readings),
        )
    return sorted((date - EPOCH).days for date in next(iter(readings.values())))


def select_century(days: list[int], minimum: float, maximum: float) -> int:
    """Return the one of `days` that is within the bounds, or the last if none is."""
    candidates = [day for day in days if minimum <= day <= maximum] or days[-1:]
    if len(candidates) > 1:
        dates = " or ".join(str(EPOCH + datetime.timedelta(day)) for day in candidates)
        raise AmbiguousValue(
            "has an ambiguous century",
            f": it could be {dates}; write four-digit years, or narrow the bounds",
        )
    return candidates[0]


def _describe_ambiguity(readings: Iterable[object], flags: str) -> AmbiguousValue:
    choices = " or ".join(dict.fromkeys(map(str, readings)))
    return AmbiguousValue(
        f"is ambiguous without {flags.split()[0]}", f": it could be {choices}; pass {flags}"
    )
