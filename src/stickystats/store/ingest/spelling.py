"""Reading names, numbers, dates and booleans as people spell them, without guessing."""

import contextlib
import datetime
import re
import unicodedata
from collections.abc import Iterable
from decimal import Decimal

from stickystats.store.options import DateOrder, DecimalSeparator

BOOLEANS = {
    **dict.fromkeys(("true", "t", "yes", "y", "1", "1.0", "checked"), True),
    **dict.fromkeys(("false", "f", "no", "n", "0", "0.0", "unchecked"), False),
}
DECIMAL_SEPARATORS: tuple[DecimalSeparator, ...] = (".", ",")

_GROUP_SEPARATORS = " '\u00a0\u202f\u2009\u2019"
_NUMBER_PATTERNS: dict[DecimalSeparator, re.Pattern[str]] = {
    separator: re.compile(
        rf"([+-]?)(?=[{separator}]?\d)"
        rf"(?P<whole>\d*|[1-9]\d{{0,2}}(?P<group>[{other}{_GROUP_SEPARATORS}])\d{{3}}"
        r"(?:(?P=group)\d{3})*)"
        rf"(?:[{separator}](?P<fraction>\d*))?(?P<exponent>[eE][+-]?\d{{1,3}})?",
        re.ASCII,
    )
    for separator, other in zip(DECIMAL_SEPARATORS, reversed(DECIMAL_SEPARATORS), strict=True)
}
_MONTH_NAMES = (
    "january february march april may june july august september october november december"
)
_MONTHS = {
    name[:length]: number
    for number, name in enumerate(_MONTH_NAMES.split(), 1)
    for length in (3, 4, len(name))
}
_TIME_PATTERN = re.compile(
    r"(?<=\d)(\.?(t|:|,? +)\d\d?:\d\d(:\d\d([.,:]\d+)?)?"  # ISO 8601, SAS and SQL Server.
    r"|(?<=\d\d)(-| +)\d\d?\.\d\d\.\d\d([.,]\d+)?"  # Oracle and Db2.
    r"|(?<=^\d{8})t?([01]\d|2[0-3])[0-5]\d[0-5]\d(\.\d+)?)"  # HL7.
    r" ?([ap]m)? ?(z|utc|[a-z]{2,3}t|[a-z]+/[a-z_/]+)? ?([+-]\d\d(:?\d\d)?)?$"
)
_DATE_PATTERN = re.compile(
    r"(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? +)?"
    r"(\d{1,4}|[a-z]+)(?:st|nd|rd|th)?[-/., ]+(\d{1,2}|[a-z]+)(?:st|nd|rd|th)?[-/., ]+(\d{1,4})\.?",
    re.ASCII,
)
_COMPACT_DATE_PATTERNS = (
    re.compile(r"(\d{4})(\d\d)(\d\d)", re.ASCII),
    re.compile(r"(\d\d?)([a-z]{3})(\d{4}|\d\d)", re.ASCII),
)
_DATE_ORDERS: tuple[DateOrder, ...] = ("dmy", "mdy", "ymd")


class ParseError(ValueError):
    """The message continues a sentence whose subject is the value. `kind` does not reveal it."""

    def __init__(self, kind: str, detail: str = "") -> None:
        super().__init__(kind + detail)
        self.kind = kind


class InvalidValue(ParseError):
    """A value outside its column's domain. `invalid="null"` removes it."""


class AmbiguousValue(ParseError):
    """A value with several readings. It always stops the load: removing it would lose data."""


def fold_case(text: str) -> str:
    """Also compose accents, which macOS writes as separate characters."""
    return unicodedata.normalize("NFC", text).casefold()


def fold_name(name: str) -> str:
    """Return the form in which a header matches a column: `Last Visit` is `last_visit`."""
    return re.sub(r"[\W_]+", "_", fold_case(name)).strip("_")


def convert_to_identifier(header: str) -> str:
    return header if re.fullmatch(r"\w+", header) else fold_name(header)


def has_digit(text: str) -> bool:
    return any(map(str.isdigit, text))


def is_number_or_date(text: str) -> bool:
    return bool(parse_number(text.strip()) or parse_date(text.strip()))


def parse_number(text: str) -> dict[DecimalSeparator, Decimal]:
    """Return the value of `text` under each decimal separator for which it is a number."""
    readings = {}
    for separator, pattern in _NUMBER_PATTERNS.items():
        if match := pattern.fullmatch(text.replace("\u2212", "-")):
            whole = match["whole"].replace(match["group"] or " ", "")
            readings[separator] = Decimal(
                f"{match[1]}{whole or 0}.{match['fraction'] or ''}{match['exponent'] or ''}"
            )
    return readings


def find_decimal_separators(texts: Iterable[str]) -> set[DecimalSeparator]:
    """Return the separators that some value requires, as `1,5` does and `1,500` does not."""
    separators: set[DecimalSeparator] = set()
    for text in texts:
        readings = parse_number(text.strip())
        if len(readings) == 1:
            separators.update(readings)
    return separators


def parse_date(text: str) -> dict[DateOrder | None, set[datetime.date]]:
    """Return the dates that `text` can mean, by field order; None where the order is explicit.

    A time of day is dropped. A two-digit year gives a date in each of two centuries.
    """
    text = _TIME_PATTERN.sub("", text.lower())
    matches = (pattern.fullmatch(text) for pattern in (_DATE_PATTERN, *_COMPACT_DATE_PATTERNS))
    match = next(filter(None, matches), None)
    if match is None:
        return {}
    is_explicit = len(match[1]) == 4 or not (match[1] + match[2]).isdigit()
    readings: dict[DateOrder | None, set[datetime.date]] = {}
    for order in _DATE_ORDERS:
        fields = dict(zip(order, match.groups(), strict=True))
        year, month, day = fields["y"], fields["m"], fields["d"]
        if not year.isdigit() or len(year) not in (2, 4) or len(day) > 2:
            continue
        if order == "ymd" and is_explicit and len(year) == 2:
            continue  # 05-Jan-24 has the year last.
        for century in (0,) if len(year) == 4 else (1900, 2000):
            with contextlib.suppress(ValueError):
                date = datetime.date(century + int(year), int(_MONTHS.get(month, month)), int(day))
                readings.setdefault(None if is_explicit else order, set()).add(date)
    return readings


def find_date_order(texts: Iterable[str]) -> DateOrder | None:
    """Return the field order that reads every date in `texts`, if exactly one does."""
    orders = set(_DATE_ORDERS)
    for text in texts:
        readings = parse_date(text.strip())
        if readings and None not in readings:
            orders.intersection_update(readings)
    return orders.pop() if len(orders) == 1 else None
