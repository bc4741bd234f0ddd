"""Which texts are one code of a column. The same rules apply to data and to queries."""

import re
from functools import lru_cache
from string import ascii_lowercase

import msgspec

from stickystats.query.schema import Column, is_valid_code, normalize_code

# Those of versions 0.4.0 and 0.5.0, on which the rows of their snapshots depend.
EARLIER_NULL_TOKENS = frozenset(
    ("na", "n/a", "#n/a", "<na>", "nan", "nat", "null", "(null)", "none", "\\n")
) | {"-", "--", ".", "?"}
COMMON_NULL_TOKENS = EARLIER_NULL_TOKENS.union(
    [f".{letter}" for letter in ascii_lowercase + "_"],  # Stata and SAS.
    ["character(0)", "integer(0)", "numeric(0)", "logical(0)", "list()", "na_character_"],  # R.
    ["#value!", "#ref!", "#name?", "#div/0!", "#num!", "#null!"],  # Excel and SPSS.
    ["<null>", "<nil>", "<none>", "set()"],
)
MISSING_POINT_ERROR = "looks like ICD-10 without the point"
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
# ICD's tabular list writes E11.- or E11.6- for the same.
CATEGORY_NOTATION = re.compile(
    r"((?:[A-Za-z]\d{2,4}|\d{3}(?=\.))(?:\.\d\w*+)?)\.?[-+\u2010-\u2014\u2026]++"
)

# What a column without a `pattern` does not accept as one code. Names such as "insulin glargine"
# and "saline 0.9%", and codes such as "8140/3", match none of these.
_CODE_ERRORS = {
    "looks like several codes": re.compile(
        r"[,;|\t\r\n]|^(?=[\w.]*\d)[\w.]{3,}+\*?[\s/+&~^\\]++(?=[\w.]*\d)[\w.]{3}"
        r"|^(?:[A-Za-z]\d\d[\w.]*+\W++){2}[A-Za-z]\d\d"  # Two may be a range.
    ),
    "looks like a code followed by other text": re.compile(
        r"^[A-Za-z]\d\d[\w.]*+\s"
        r"|^(?:[A-Za-z]\d\d[\w.]*+|\d{3}\.\d++|\d{5,}+)\W++[^\W\d_]{4}"
        r"|^\d{3,4}\W++[A-Z][a-z]{3}"
    ),
    "has quotes or brackets": re.compile(r"""^['"=\[{]|^[^\s"\[\]{}]*+["\[\]{}]"""),
    "has a wildcard character": re.compile(
        r"[*?]|^\^|^[^\s%]*+%|[^\d\s]%|^[A-Za-z]?\d[\d.]*+_[._]*+$"
    ),
    "has an invisible character": re.compile(r"[\x00-\x1f\x7f\xad\u200b-\u200f\u2060\ufeff]"),
}
# After normalization, a code that starts as ICD does may continue only with letters, digits and
# points. Without a point it may be a local code, such as A12-345.
_ICD_CODE_WITH_SUFFIX = re.compile(
    r"(?:[A-Za-z]\d\d|\d{3})\.\d[\w.]*+[^\w.]|[A-Za-z]\d\d[\w.]*+[^-/:\w.]"
)
_ICD_CODE_WITHOUT_POINT = re.compile(r"[A-Z]\d\d(?:\d[\dA-Z]{0,3}|X[\dA-Z]{1,3})")
# ICD-9-CM's external causes that ICD-10 cannot mean, and those that have no subdivisions.
_ICD_9_EXTERNAL_CAUSE = re.compile(r"E(?:9\d\d|030|84[678]|85[167]|867|88[27]|89[245679])")
_ICD_COLUMN_NAME = re.compile(r"diagnos(?!tic)|icd(?!.*(?:pcs|proc))|(?<!i)dx", re.IGNORECASE)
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
        return _describe_point_error(column, text)
    code = normalize_code(column, text)
    if column.pattern is not None and is_valid_code(column, code):
        return None
    for description, expression in _CODE_ERRORS.items():
        if expression.search(text):
            return description
    if column.pattern is None:
        return (
            describe_notation(code, is_prefix)
            or _describe_case_error(column, code)
            or _describe_point_error(column, code)
            or _describe_suffix_error(code, is_prefix)
        )
    if is_prefix and is_valid_prefix(column, code):
        return None
    return f"does not match the pattern {column.pattern!r}"


def is_valid_prefix(column: Column, prefix: str) -> bool:
    """Return whether a code that matches the column's pattern can start with `prefix`."""
    return is_valid_code(_get_prefix_column(column), prefix)


def describe_notation(text: str, is_prefix: bool) -> str | None:
    """Return which notation for a group of codes `text` is written in, if any."""
    if CODE_RANGE.fullmatch(text):
        return "looks like a range of codes"
    # W19.X is a prefix of W19.XXXA.
    if PLACEHOLDER_CODE.fullmatch(text) and not (is_prefix and text[-1] == "X"):
        return "ends in the placeholder x"
    # A12- is a prefix of the local code A12-345.
    if CATEGORY_NOTATION.fullmatch(text) and not (is_prefix and "." not in text):
        return f"ends in {text[-1]!r}"
    return None


def is_null_token(column: Column, text: str, tokens: frozenset[str] = COMMON_NULL_TOKENS) -> bool:
    """Return whether `text` marks a missing value, and is not an alternative of the pattern."""
    text = text.lower()
    return text in tokens and text not in re.split(r"[|()]", (column.pattern or "").lower())


def _describe_point_error(column: Column, code: str) -> str | None:
    """E1165 is also a code of HCPCS, so only the column's name identifies it as ICD-10."""
    is_missing = (
        _ICD_CODE_WITHOUT_POINT.fullmatch(code)
        and not _ICD_9_EXTERNAL_CAUSE.fullmatch(code)
        and "." not in column.ignore_characters
        and _ICD_COLUMN_NAME.search(column.name)
    )
    return MISSING_POINT_ERROR if is_missing else None


def _describe_suffix_error(code: str, is_prefix: bool) -> str | None:
    if _ICD_CODE_WITH_SUFFIX.match(code):
        return "looks like a code followed by other text"
    return "ends in a point" if not is_prefix and re.fullmatch(r"[A-Z]\d\d\.", code) else None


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
