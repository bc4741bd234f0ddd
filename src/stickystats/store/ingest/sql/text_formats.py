"""Recognising the text of dates, times and quantities, whether or not a parser reads it."""

import itertools
import re
from collections.abc import Collection

from stickystats.store.ingest import spelling

ISO_DATE = re.compile(r"\d{4}-\d\d-\d\d([T ]\d\d:[\d:.]+Z?)?")
ISO_TIME = re.compile(r"\d\d:\d\d(:\d\d(\.\d+)?)?")
YEAR_AND_PERIOD = re.compile(r"(19|20)\d\d([-/]|[- ]?[QWMqwm])\d\d?")
MONTH_NAME = (
    r"(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?"
    r"|oct(ober)?|(nov|dec)(ember)?)"
)
# Dates, months and times that the parsers need not read. Also valid in RE2.
CALENDAR_TEXT = re.compile(
    r"(?i)^\d\d?[-/.](\d\d?[-/.]\d\d(\d\d)?|(19|20)\d\d)\b|^\d:\d\d|:\d\d ?[ap]m$"
    rf"|\b{MONTH_NAME}[-/., ]*\d"
    r"|^\d\d?-(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)$"
    r"|^\d\d/\d\d$|^(19|20)\d\d[-/m]\d$|^q[1-4][-/ ]\d"
)
# MySQL's missing date, with an optional time of day.
ZERO_DATE = re.compile(r"(0000[-/.]00[-/.]00|00[-/.]00[-/.]0000)([ T][0:.]+Z?)?")
COMPACT_ZERO_DATE = "00000000"  # Among other numbers, it is a value.
# SQL Server converts an empty text to this valid date. Also valid in RE2.
SENTINEL_DATE = (
    r"(?i:(1900[-/.]?01[-/.]?01|0?1[-/.]0?1[-/.]1900|0?1[- ]?jan[- ]?1900)"
    r"([ t:][0:.]+z?| 12:[0:.]+ ?am)?)"
)
DATE_MARKER = re.compile(f"(?i){ZERO_DATE.pattern}|{COMPACT_ZERO_DATE}|{SENTINEL_DATE}")

_QUANTITY = re.compile(r"\W*\d[\d.,]*(\D*| \D\S*)")  # Such as `<5`, `$12` and `9.5 mg`.
_RANGE_OR_EXPONENT = re.compile(r"\D*(\d[\d.]*) ?(?:[eE][-+]?|[-/:]|to) ?(\d[\d.]*)\D*")
_SHORT_RANGE = re.compile(r"\W*(0|[1-9]\d{0,2}) ?(?:-|to) ?([1-9]\d{0,2})\D*")
_NUMBER_WITH_UNIT = re.compile(r"(?:[A-Z]{3} )?[^\w.,-]*(-?\d+([.,]\d+)*)([^\d.,]*| \D\S*)")


def choose_parse_function(texts: Collection[str]) -> str | None:
    if any(get_date_format(it) and not it.isdigit() for it in texts):
        return "parse_date"
    non_numbers = (it for it in texts if not spelling.parse_number(it))
    if any(CALENDAR_TEXT.search(it) or ISO_TIME.fullmatch(it) for it in non_numbers):
        return "strptime"
    if any(_QUANTITY.fullmatch(it) or spelling.parse_number(it) for it in texts):
        return "parse_number"
    return "parse_boolean" if all(it.lower() in spelling.BOOLEANS for it in texts) else None


def has_dates(texts: Collection[str]) -> bool:
    """Return whether `texts` has dates, or mostly months, times or numbers such as 20240131."""
    numbered = list(filter(spelling.has_digit, texts))
    if choose_parse_function(numbered) == "parse_date":
        return True
    return 2 * sum(map(_may_be_date, numbered)) > len(numbered)


def has_times(texts: Collection[str]) -> bool:
    """Return whether a date in `texts` has a time of day."""
    return any(spelling.remove_time(it) != it.lower() for it in texts)


def _may_be_date(text: str) -> bool:
    if text.isdigit():
        return text.startswith(("19", "20")) and bool(spelling.parse_date(text))
    if re.fullmatch(r"20[5-9]\d-\d", text):  # LOINC's 2093-3 is no month.
        return False
    is_prose = len(re.findall(r"[^\W\d]+", text)) > 3
    is_calendar = CALENDAR_TEXT.search(text) and not is_prose
    return bool(is_calendar or ISO_TIME.fullmatch(text) or YEAR_AND_PERIOD.fullmatch(text))


def get_shape(text: str) -> str:
    return re.sub(r"\d", "0", re.sub(r"[A-Za-z]{2,}", "a", text))


def get_date_format(text: str) -> str | None:
    """An invalid date stands for the valid ones of its format, so the digits are ignored."""
    if not spelling.parse_date(re.sub(r"\d", "1", text)):
        return None
    return get_shape(text).replace("00", "0")


def find_two_date_formats(texts: set[str]) -> tuple[str, str] | None:
    dates = list(
        {get_date_format(it): it for it in sorted(filter(get_date_format, texts))}.values()
    )
    return (dates[0], dates[1]) if len(dates) > 1 and not all(map(str.isdigit, dates)) else None


def label_date_fields(text: str) -> str:
    """Replace each field's characters with its index, so `1/15/2024` becomes `0/11/2222`."""
    indexes = itertools.count()
    return re.sub(r"\d+|[A-Za-z]+", lambda it: str(next(indexes) % 10) * len(it[0]), text)


def are_numbers_concatenated(text: str, results: Collection[str]) -> bool:
    """Return whether `text` is a range or has an exponent, and a result joins its two numbers."""
    match = _RANGE_OR_EXPONENT.fullmatch(text)
    return match is not None and match[1] + match[2] in results


def is_short_range(text: str) -> bool:
    """Return whether `text` is like `5-10`, and unlike a postal code or a telephone number."""
    match = _SHORT_RANGE.fullmatch(text)
    return match is not None and int(match[1]) < int(match[2])


def is_number_changed(text: str, results: Collection[str]) -> bool:
    """Return whether `text` is one number, and cleaning it gave only other numbers as `results`."""
    match = _NUMBER_WITH_UNIT.fullmatch(text.replace("\N{MINUS SIGN}", "-"))
    if not match or match[1].isdigit():
        return False
    digits = re.sub(r"[^-\d]", "", match[0])
    if not any(re.sub(r"[^-\d]", "", it) in digits for it in results):
        return False  # The query writes a sign or digits, as for `(12.50)` or a detection limit.
    if "," not in text and any(map(match[1].startswith, results)):
        return False  # Such as the category 250 of ICD-9's 250.01.
    if set(results) == set(text.split(",")):
        return False  # The query splits a list.
    numbers = {number for it in results for number in spelling.parse_number(it.strip()).values()}
    return bool(numbers) and numbers.isdisjoint(spelling.parse_number(match[1]).values())
