"""Which texts are one code of a column. The same rules apply to data and to queries."""

import re
from functools import lru_cache

import msgspec

from stickystats.query.schema import Column, is_valid_code, normalize_code

COMMON_NULL_TOKENS = frozenset(
    ("na", "n/a", "#n/a", "<na>", "nan", "nat", "null", "(null)", "none", "\\n")
) | {"-", "--", ".", "?"}
LOWER_CASE_ERROR = "looks like ICD-10 or ATC in lower case"
# ICD-9 has 250.0, but no code with four digits before the point.
FLOAT_SPELLING = re.compile(r"\d{4,}\.0+|\d(\.\d+[eE]\+?|[eE]\+)\d+")
RANGE_SEPARATOR = re.compile(r"\*?\s?(?:[-:\u2010-\u2014]|\.\.\.?|to)\s?")
# Such as E10-E14, E10-14, 390-459 and 99201-99215, but not the codes 4548-4 and 0002-1433.
CODE_RANGE = re.compile(
    "|".join(
        first + RANGE_SEPARATOR.pattern + last
        for first, last in (
            [r"[A-Za-z]\d\d\w*+(?:\.\w++)?"] * 2,
            [r"[A-Za-z]\d\d", r"\d\d"],
            [r"\d{3}(?:\.[\dxX]++)?"] * 2,
            [r"\d{5}"] * 2,
        )
    )
)
# Publications write E11.x or 250.xx for every code of a category.
PLACEHOLDER_CODE = re.compile(r"((?:[A-Za-z]\d\d|\d{3})(?:\.\d++)?)\.?(?:x+|(?<=\.)X+)")

# What a column without a `pattern` does not accept as one code. Names such as "insulin glargine"
# and "saline 0.9%", and codes such as "8140/3", match none of these.
_CODE_ERRORS = {
    "looks like several codes": re.compile(
        r"[,;|\t\r\n]|^(?=[\w.]*\d)[\w.]{3,}+\*?[\s/+&]++(?=[\w.]*\d)[\w.]{3}"
    ),
    "looks like a code followed by other text": re.compile(r"^[A-Za-z]\d\d[\w.]*+\s"),
    "has quotes or brackets": re.compile(r"""^['"=\[{]|^[^\s"\[\]{}]*+["\[\]{}]"""),
    "has a wildcard character": re.compile(
        r"[*?]|^\^|^[^\s%]*+%|[^\d\s]%|^[A-Za-z]?\d[\d.]*+_[._]*+$"
    ),
    "has an invisible character": re.compile(r"[\x00-\x1f\x7f\xad\u200b-\u200f\u2060\ufeff]"),
}
_PLAIN_CODE = re.compile(r"[A-Z0-9]*+(?:\.[0-9][A-Z0-9]*+)?")  # Matches no expression above.
# ICD-10 and ATC codes are upper case. A short one, such as i10, could also be a local code, so
# only the column's name identifies it.
_STANDARD_CODE = re.compile(r"[A-Z]\d\d(?:\.[A-Z\d]{0,4}|[A-Z]{2}(?:\d\d)?)", re.IGNORECASE)
_SHORT_LOWER_CASE_CODE = re.compile(r"[a-z](?:\d[a-z\d]{0,5})?")
_STANDARD_COLUMN_NAME = re.compile(r"diagnos|icd|dx|medication|(?<![a-z])atc", re.IGNORECASE)
# The tokens of an RE2 expression. Group 1 has those that consume no character.
_PATTERN_TOKEN = re.compile(
    r"(\(\?(?:P?<\w+>|[\w-]*[:)])|\{\d+(?:,\d*)?\}|[()|*+?])"
    r"|\[\^?\]?(?:\[:\^?\w+:\]|\\.|[^\]])*+\]|\\(?:[pPx]\{[^}]*\}|[pP].|x..|[0-7]{1,3}|.)|.",
    re.DOTALL,
)


def describe_code_error(column: Column, text: str, is_prefix: bool = False) -> str | None:
    """Return why `text`, before normalization, is not one code of `column`, or None if it is.

    The result continues a sentence whose subject is the code. A prefix is passed without its `*`.
    """
    text = text.strip()
    if column.pattern is None and _PLAIN_CODE.fullmatch(text):
        return None
    code = normalize_code(column, text)
    if column.pattern is not None and is_valid_code(column, code):
        return None
    for description, expression in _CODE_ERRORS.items():
        if expression.search(text):
            return description
    if column.pattern is None:
        return describe_notation(code, is_prefix) or _describe_case_error(column, code)
    if is_prefix and is_valid_code(_get_prefix_column(column), code):
        return None
    return f"does not match the pattern {column.pattern!r}"


def describe_notation(text: str, is_prefix: bool) -> str | None:
    """Return which notation for a group of codes `text` is written in, if any."""
    if CODE_RANGE.fullmatch(text):
        return "looks like a range of codes"
    # W19.X is a prefix of W19.XXXA.
    if PLACEHOLDER_CODE.fullmatch(text) and not (is_prefix and text[-1] == "X"):
        return "ends in the placeholder x"
    return None


def is_null_token(column: Column, text: str) -> bool:
    """Return whether `text` marks a missing value, and is not an alternative of the pattern."""
    text = text.lower()
    return text in COMMON_NULL_TOKENS and text not in re.split(
        r"[|()]", (column.pattern or "").lower()
    )


def _describe_case_error(column: Column, code: str) -> str | None:
    is_standard = _STANDARD_CODE.fullmatch(code) or (
        _SHORT_LOWER_CASE_CODE.fullmatch(code) and _STANDARD_COLUMN_NAME.search(column.name)
    )
    return LOWER_CASE_ERROR if is_standard and not code.isupper() else None


@lru_cache(maxsize=256)
def _get_prefix_column(column: Column) -> Column:
    """Return a column that accepts every prefix of each valid code of `column`.

    RE2 has no partial match, so each atom of the pattern is made to match the text's end too.
    """
    pattern = re.sub(r"\\Q(.*?)(?:\\E|\Z)|\\.", _escape_quoted_text, column.pattern or "")
    pattern = _PATTERN_TOKEN.sub(lambda token: token[1] or rf"(?:{token[0]}|\z)", pattern)
    return msgspec.structs.replace(column, pattern=pattern)


def _escape_quoted_text(match: re.Match[str]) -> str:
    return match[0] if match[1] is None else re.escape(match[1])
