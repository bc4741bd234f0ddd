"""Which texts are one code of a column. The same rules apply to data and to queries."""

import re
from functools import lru_cache
from itertools import pairwise
from string import ascii_lowercase, digits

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
UNDOTTED_PATTERN = "[0-9A-Z]+"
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
PLACEHOLDER_CODE = re.compile(
    r"((?:[Ee]\d{3}(?=\.)|[A-Za-z]\d\d|\d{3})(?:\.\d++)?)\.?(?:x+|(?<=\.)X+)"
)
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
# ICD's codes without their point, which belongs after group 1.
_UNDOTTED_ICD_CODES = (
    re.compile(r"(?!E9)([A-Z]\d[\dAB])[\dA-Z]{1,4}"),  # ICD-10, which ends its chapter E at E89.
    re.compile(r"(E(?:[89]\d|0[0-2])\d|\d{3})\d\d?"),  # ICD-9's external causes and diagnoses.
    re.compile(r"(\d\d)\d\d"),  # ICD-9's procedures.
)
_ATC_GROUP = "[A-DGHJLMNPRSV]"
_ATC_SUBSTANCE = re.compile(r".\d\d[A-Z]{2}\d+")
# N02A is ATC's opioids, and ICD-10-CM's N02.A. The column's name selects which one is refused
# without a declaration: N02A in a column of diagnoses, and N02.A in the load of any other.
_ATC_CLASS = re.compile(rf"{_ATC_GROUP}\d\d[A-Z]{{1,2}}|.\d\d(?!XX)[A-Z]{{2}}")
_DOTTED_ATC_CLASS = re.compile(rf"({_ATC_GROUP}\d\d)\.([A-Z])")
_DIAGNOSIS_COLUMN_NAME = re.compile(r"diagnos|icd|(?<![a-z])dx", re.IGNORECASE)
# 470 is an ICD-9 diagnosis, and the procedure 47.0 without its point. The column's name decides.
_SHORT_PROCEDURE = re.compile(r"(\d\d)\d")
_PROCEDURE_COLUMN_NAME = re.compile(r"procedur|(?<![a-z])procs?(?![a-z])|surger", re.IGNORECASE)
_MIXED_COLUMN_NAME = re.compile(r"diag|condition|(?<![a-z])dx", re.IGNORECASE)
_CODE_WITH_FILLER = re.compile(r".\d\dX")  # Such as I10X.
_PLAIN_CODE = re.compile(r"[A-Z0-9]*+(?:\.[0-9][A-Z0-9]*+)?")  # Matches no expression above.
# ICD-10 and ATC codes are upper case. The prefix e or e1 could also start a name, so only the
# column's name identifies it.
_STANDARD_CODE = re.compile(r"(?:[A-Z]\d\d\.?|E\d{3}\.)[A-Z\d]{0,4}", re.IGNORECASE)
_SHORT_LOWER_CASE_CODE = re.compile(r"[a-z](?:\d[a-z\d]{0,5})?")
_STANDARD_COLUMN_NAME = re.compile(r"diagnos|icd|dx|medication|(?<![a-z])atc", re.IGNORECASE)
_MAX_ICD_SUFFIX_LENGTH = 4  # After the point.
_WILDCARD = "\0"
_MAX_SPLIT_ALTERNATIVES = 16  # Bounds the matches per code of a request.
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
        return (
            describe_notation(code, is_prefix)
            or _describe_case_error(column, code)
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


def list_dotted_spellings(column: Column, code: str, is_prefix: bool = False) -> list[str]:
    """Return the ICD codes that the normalized `code` may stand for, as E119 does for E11.9.

    There are none if the column declares its spelling: it ignores the point, or some alternative
    of its pattern allows `code` only without one.
    """
    spellings = _insert_points(column, code, is_prefix)
    if not spellings or column.pattern is None:
        return spellings
    is_valid = is_valid_prefix if is_prefix else is_valid_code
    for alternative in _split_alternatives(column):
        if is_valid(alternative, code) and not any(is_valid(alternative, it) for it in spellings):
            return []
    return [it for it in spellings if is_valid(column, it)]


def list_other_spellings(column: Column, code: str, is_prefix: bool) -> list[str]:
    """Return the other spellings in which a load can have accepted the normalized ICD `code`."""
    if "." in code:
        return [code.replace(".", "")] if _declares_both_spellings(column, code, is_prefix) else []
    return list_dotted_spellings(column, code, is_prefix) or [
        it
        for it in _insert_points(column, code, is_prefix)
        if _declares_both_spellings(column, it, is_prefix)
    ]


def _declares_both_spellings(column: Column, dotted_code: str, is_prefix: bool) -> bool:
    """Return whether a whole ICD code that `dotted_code` selects loads with and without its point.

    None does if the codes without a point have other lengths, as SNOMED's 250171008 has for 250.0.
    """
    if column.pattern is None or len(alternatives := _list_wildcard_alternatives(column)) == 1:
        return False
    if not is_valid_prefix(column, dotted_code.replace(".", "")):
        return False
    if is_prefix and dotted_code.endswith("."):  # With a letter next, C10. would match ATC.
        return any(_declares_both_spellings(column, dotted_code + it, True) for it in digits)
    for suffix_length in range(_MAX_ICD_SUFFIX_LENGTH + 1 if is_prefix else 1):
        example, template = (dotted_code + it * suffix_length for it in ("0", _WILDCARD))
        if example not in list_point_insertions(column, example.replace(".", "")):
            continue
        others = [it for it in alternatives if not is_valid_code(it, template)]
        if len(others) < len(alternatives) and any(
            is_valid_code(it, template.replace(".", "")) for it in others
        ):
            return True
    return False


def find_atc_spelling(column: Column, code: str) -> str | None:
    """Return N02A for the ICD `code` N02.A, if a filter on `column` accepts that alone, as ATC."""
    if not (match := _DOTTED_ATC_CLASS.match(code)):
        return None
    prefix = match[1] + match[2]
    is_valid = column.pattern is None or is_valid_prefix(column, prefix)
    return prefix if is_valid and not list_other_spellings(column, prefix, True) else None


def _insert_points(column: Column, code: str, is_prefix: bool) -> list[str]:
    """Return the ICD codes that have the characters of `code`, whatever the column's pattern."""
    if "." in code or "." in column.ignore_characters or _ATC_SUBSTANCE.fullmatch(code):
        return []
    if _ATC_CLASS.fullmatch(code) and not _DIAGNOSIS_COLUMN_NAME.search(column.name):
        return []
    if not is_prefix and _CODE_WITH_FILLER.fullmatch(code):
        return []
    return list_point_insertions(column, code)


def list_point_insertions(column: Column, code: str) -> list[str]:
    """Return `code` with a point, at each index where ICD can have one."""
    matches = [expression.fullmatch(code) for expression in _UNDOTTED_ICD_CODES]
    if (match := _SHORT_PROCEDURE.fullmatch(code)) and _has_only_procedures(column):
        matches.append(match)
    return [f"{it[1]}.{code[it.end(1) :]}" for it in matches if it]


def _has_only_procedures(column: Column) -> bool:
    name = column.name
    return bool(_PROCEDURE_COLUMN_NAME.search(name)) and not _MIXED_COLUMN_NAME.search(name)


@lru_cache(maxsize=256)
def _split_alternatives(column: Column) -> list[Column]:
    """Return one column per top-level alternative of the pattern, or `column` for many."""
    pattern, depth, indexes = _expand_quoted_text(column.pattern or ""), 0, [-1]
    for token in _PATTERN_TOKEN.finditer(pattern):
        if operator := token[1]:
            depth += operator.count("(") - operator.count(")")
            indexes += [token.start()] * (operator == "|" and depth == 0)
    if not 1 < len(indexes) <= _MAX_SPLIT_ALTERNATIVES:
        return [column]
    return [
        msgspec.structs.replace(column, pattern=pattern[start + 1 : end])
        for start, end in pairwise([*indexes, len(pattern)])
    ]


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
    return _extend_atoms(column, r"\z")


@lru_cache(maxsize=256)
def _list_wildcard_alternatives(column: Column) -> list[Column]:
    """As `_split_alternatives`, but `_WILDCARD` in a code stands for any character but a point."""
    wildcard = rf"\x{ord(_WILDCARD):02x}"
    return [_extend_atoms(it, wildcard, ("[.]", r"\.")) for it in _split_alternatives(column)]


def _extend_atoms(column: Column, alternative: str, excluded_atoms: tuple[str, ...] = ()) -> Column:
    pattern = _PATTERN_TOKEN.sub(
        lambda it: it[0] if it[1] or it[0] in excluded_atoms else f"(?:{it[0]}|{alternative})",
        _expand_quoted_text(column.pattern or ""),
    )
    return msgspec.structs.replace(column, pattern=pattern)


def _expand_quoted_text(pattern: str) -> str:
    return re.sub(r"\\Q(.*?)(?:\\E|\Z)|\\.", _escape_quoted_text, pattern)


def _escape_quoted_text(match: re.Match[str]) -> str:
    return match[0] if match[1] is None else re.escape(match[1])
