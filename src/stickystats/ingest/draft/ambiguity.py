"""Finding evidence that a column which a query would compare as text has another reading."""

import re
from collections.abc import Collection

from stickystats.ingest.problems import quote_value
from stickystats.ingest.values import spelling
from stickystats.query.schema.codes import FLOAT_SPELLING

_DIGITS = re.compile("[0-9]+")
# A spreadsheet writes 8480-6 as Jun-80, and 5-9 as 9-May.
_MONTH = "jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec"
_PARTIAL_DATE = re.compile(rf"(?i)({_MONTH})-\d\d|\d\d?-({_MONTH})")


def describe_mixed_padding(texts: Collection[str]) -> str:
    """Return the evidence that some of `texts` may have lost leading zeros, or else ""."""
    integers = sorted(filter(_DIGITS.fullmatch, texts), key=lambda text: (len(text), text))
    for text in integers:
        if text.startswith("0") and len(text) > len(integers[0]):
            return (
                f"{quote_value(integers[0])} is shorter than the zero-padded {quote_value(text)}, "
                "so it may have lost its zeros"
            )
    return ""


def describe_converted_values(texts: Collection[str]) -> str:
    """Return the evidence that only some of `texts` were converted to dates or floats, or ""."""
    converted = {
        text
        for text in texts
        if _PARTIAL_DATE.fullmatch(text)
        or FLOAT_SPELLING.fullmatch(text)
        or (spelling.parse_date(text) and not spelling.parse_number(text))
    }
    if converted and (others := set(texts) - converted):
        return (
            f"{quote_value(min(converted))} is a date or a float, unlike "
            f"{quote_value(min(others))}, so a spreadsheet may have converted it"
        )
    return ""


def are_fixed_width_integers(texts: Collection[str]) -> bool:
    """Return whether `texts` have the same order and equality as text and as numbers."""
    return len(set(map(len, texts))) <= 1 and all(map(_DIGITS.fullmatch, texts))
