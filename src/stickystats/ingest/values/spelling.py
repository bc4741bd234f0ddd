"""Reading names, numbers, dates and booleans as people spell them, without guessing."""

import contextlib
import datetime
import re
import unicodedata
from collections.abc import Iterable
from decimal import Decimal
from functools import lru_cache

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
        rf"(?:[{separator}](?P<fraction>\d*))?"
        r"(?(group)|(?P<exponent>[eE][+-]?\d{1,3})?)",  # A mantissa has no thousands separator.
        re.ASCII,
    )
    for separator, other in zip(DECIMAL_SEPARATORS, reversed(DECIMAL_SEPARATORS), strict=True)
}
AMBIGUOUS_NUMBER_PATTERN = "^[-+\u2212]?[1-9][0-9]{0,2}[.,][0-9]{3}$"  # For RE2: 1,500 or 1.500.
_MONTH_NAMES = (
    "january february march april may june july august september october november december"
)
_MONTHS = {
    name[:length]: number
    for number, name in enumerate(_MONTH_NAMES.split(), 1)
    for length in (3, 4, len(name))
}
# The last word of a group's name is the field that it holds.
TIME_PATTERN = re.compile(
    r"(?<=\d)(?P<time>(?:"
    # ISO 8601, SAS and SQL Server.
    r"\.?(?:t|:|,? +)(?P<hour>\d\d?):(?P<minute>\d\d)"
    r"(?::(?P<second>\d\d)(?:[.,:](?P<fraction>\d+))?)?"
    # Oracle and Db2.
    r"|(?<=\d\d)(?:-| +)(?P<dotted_hour>\d\d?)\.(?P<dotted_minute>\d\d)\.(?P<dotted_second>\d\d)"
    r"(?:[.,](?P<dotted_fraction>\d+))?"
    # HL7.
    r"|(?<=^\d{8})t?(?P<compact_hour>[01]\d|2[0-3])(?P<compact_minute>[0-5]\d)"
    r"(?P<compact_second>[0-5]\d)(?:\.(?P<compact_fraction>\d+))?"
    r")[ \u202f]?(?:(?P<am>am)|(?P<pm>pm))?"
    r" ?(?:z|utc|[a-z]{2,3}t|[a-z]+/[a-z_/]+)? ?(?:[+-]\d\d(?::?\d\d)?)?)$",
    re.ASCII | re.IGNORECASE,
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
DATE_ORDERS: tuple[DateOrder, ...] = ("dmy", "mdy", "ymd")
MIN_YEAR_PROOF_COUNT = 3
MIN_YEAR_PROOF_SHARE = 0.25
MIN_MONTH_PROOF_SHARE = 0.1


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


@lru_cache(maxsize=1 << 14)
def fold_name(name: str) -> str:
    """Return the form in which a header matches a column: `Last Visit` is `last_visit`."""
    return re.sub(r"[\W_]+", "_", fold_case(name)).strip("_")


def have_conflicting_symbols(*names: str) -> bool:
    """Return whether `names` differ in a symbol that `fold_name` drops: `Neut #` and `Neut %`."""
    return (
        len({frozenset(re.findall(r"[#%+<>]|-$", it.strip())) for it in names} - {frozenset()}) > 1
    )


def is_same_name(first: str, second: str) -> bool:
    return fold_name(first) == fold_name(second) and not have_conflicting_symbols(first, second)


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


def remove_time(text: str) -> str:
    """Return the date of `text` in lower case, without a time of day."""
    return TIME_PATTERN.sub("", text.lower())


def parse_date(
    text: str, declared_order: DateOrder | None = None
) -> dict[DateOrder | None, set[datetime.date]]:
    """Return the dates that `text` can mean, by field order; None where the order is explicit.

    A time of day is dropped. A two-digit year gives a date in each of two centuries.
    """
    text = remove_time(text)
    matches = (pattern.fullmatch(text) for pattern in (_DATE_PATTERN, *_COMPACT_DATE_PATTERNS))
    match = next(filter(None, matches), None)
    if match is None:
        return {}
    is_explicit = len(match[1]) == 4 or not (match[1] + match[2]).isdigit()
    readings: dict[DateOrder | None, set[datetime.date]] = {}
    for order in DATE_ORDERS:
        fields = dict(zip(order, match.groups(), strict=True))
        year, month, day = fields["y"], fields["m"], fields["d"]
        if not year.isdigit() or len(year) not in (2, 4) or len(day) > 2:
            continue
        if month.isdigit() and len(month) > 2:
            continue
        is_year_first = declared_order == "ymd" and match[1].isdigit()
        if is_explicit and len(year) == 2 and (order == "ymd") != is_year_first:
            continue  # 05-Jan-24 has the year last, unless `declared_order` puts it first.
        for century in (0,) if len(year) == 4 else (1900, 2000):
            with contextlib.suppress(ValueError):
                date = datetime.date(century + int(year), int(_MONTHS.get(month, month)), int(day))
                readings.setdefault(None if is_explicit else order, set()).add(date)
    return readings


def find_date_order(texts: Iterable[str]) -> DateOrder | None:
    """Return the field order that reads every date in `texts`, if exactly one does."""
    return select_date_order(set(filter(None, parse_date(text.strip()))) for text in texts)


def select_date_order(order_sets: Iterable[set[DateOrder]]) -> DateOrder | None:
    """Return the only order that is in all non-empty `order_sets`, one per distinct date.

    An impossible date is often valid in another order: 31/04/23 and 00.05.23 are, year first. So
    each other order must fail on a share of the dates that typing errors do not reach.
    """
    candidates = list(filter(None, order_sets))
    orders = set(DATE_ORDERS).intersection(*candidates)
    if len(orders) != 1:
        return None
    (order,) = orders
    for other in set(DATE_ORDERS) - orders:
        required_count = MIN_MONTH_PROOF_SHARE * len(candidates)
        if order == "ymd" or (order, other) == ("dmy", "ymd"):
            required_count = max(MIN_YEAR_PROOF_COUNT, MIN_YEAR_PROOF_SHARE * len(candidates))
        proof_count = sum(other not in it for it in candidates)
        if proof_count < required_count and (order == "ymd" or proof_count < len(candidates)):
            return None
    return order
