"""The arguments of `has_code`: which can match a code, and what to write instead of the others."""

import re
from collections.abc import Sequence

from stickystats.query.codes import (
    CATEGORY_NOTATION,
    CODE_RANGE,
    FLOAT_SPELLING,
    PLACEHOLDER_CODE,
    RANGE_SEPARATOR,
    UNDOTTED_PATTERN,
    describe_code_error,
    describe_notation,
    is_null_token,
    is_valid_prefix,
    list_dotted_spellings,
    list_other_spellings,
    list_point_insertions,
)
from stickystats.query.errors import InvalidRequest, UnmatchableCode, quote_input
from stickystats.query.predicate import format_column_name
from stickystats.query.schema import Column, normalize_code

_MAX_SUGGESTED_PATTERNS = 20
# Such as E11.9, A10B* and 201826: only the column's spelling can make one invalid.
_PLAIN_PATTERN = re.compile(r"([A-Z][0-9]{2}[A-Z0-9]*+(?:\.[0-9][A-Z0-9]*+)?|[0-9]++)(\*?)")
_PATTERN_PART = re.compile(r"""[^\s,;|'"\[\]{}()^$]+""")
_FOREIGN_WILDCARD = re.compile(r"(?:\.\*|[%?*_]+)\Z")  # Of SQL, shells and regular expressions.


def classify_patterns(
    column: Column, patterns: Sequence[str], normalized: Sequence[str], checks_spelling: bool
) -> tuple[list[str], list[str]]:
    """Return the exact codes and the prefixes. Raises InvalidRequest."""
    codes, prefixes = [], []
    texts = set(normalized)
    for pattern, text in zip(patterns, normalized, strict=True):
        if not text:
            raise InvalidRequest(
                f"code pattern {quote_input(pattern)} is empty; use '*' to match any code"
            )
        needs_check = checks_spelling or "*" in text[:-1]
        error = _describe_pattern_error(column, pattern) if needs_check else None
        if error:
            raise UnmatchableCode(
                f"code {quote_input(pattern)} {error}, so it can match no code of column "
                f"{column.name!r}{_describe_exception(column, pattern.strip(), text)}; "
                + _suggest_patterns(column, pattern.strip())
            )
        if checks_spelling and (spellings := _list_other_spellings(column, text)):
            _check_listed_spellings(column, pattern.strip(), spellings, texts)
        if text[-1] == "*":
            prefixes.append(text[:-1])
        else:
            codes.append(text)
    return codes, prefixes


def find_ambiguous_pattern(column: Column, patterns: set[str], listed: set[str]) -> str | None:
    """Return one of `patterns` that `column` may spell in a way that `listed` does not cover."""
    for pattern in sorted(patterns):
        spellings = _list_other_spellings(column, pattern)
        if not spellings and _describe_pattern_error(column, pattern):
            spellings = list(filter(None, [_find_valid_spelling(column, pattern, is_invalid=True)]))
        if spellings and not _is_any_listed(spellings, listed):
            return pattern
    return None


def _is_any_listed(spellings: list[str], listed: set[str]) -> bool:
    return not all(
        listed.isdisjoint([text, *(f"{text[:end]}*" for end in range(len(text) + 1))])
        for text in spellings
    )


def _list_other_spellings(column: Column, pattern: str) -> list[str]:
    stem, star, _ = normalize_code(column, pattern).partition("*")
    return [it + star for it in list_other_spellings(column, stem, is_prefix=bool(star))]


def _check_listed_spellings(
    column: Column, pattern: str, spellings: list[str], listed: set[str]
) -> None:
    """A list with both E119 and E11.9 selects the intended rows, whichever a site has."""
    if _is_any_listed(spellings, listed):
        return
    arguments = ", ".join(map(quote_input, [*spellings, pattern]))
    stem, star, _ = normalize_code(column, pattern).partition("*")
    cause = (
        "at a site that has another spelling, which the column's pattern also declares (if that is "
        "a code of another system, only separate columns can count them separately)"
    )
    if list_dotted_spellings(column, stem, is_prefix=bool(star)):
        cause = (
            "if that has ICD with the point, and the schema does not declare the spelling (a "
            f"pattern without a point, such as {UNDOTTED_PATTERN!r}, does)"
        )
    raise UnmatchableCode(
        f"code {quote_input(pattern)} can match no code of column {column.name!r} {cause}; to "
        f"match either spelling, write has_code({format_column_name(column.name)}, {arguments})"
    )


def _describe_pattern_error(column: Column, pattern: str) -> str | None:
    if match := _PLAIN_PATTERN.fullmatch(pattern):
        return describe_code_error(column, match[1], is_prefix=bool(match[2]))
    stem, star, rest = pattern.partition("*")
    if rest and normalize_code(column, rest):
        return "is invalid (* is allowed only once, at the end)"
    if star and _has_unmatchable_space(column, normalize_code(column, pattern)[:-1]):
        return "has a space before the *"
    stem = stem.strip()
    if FLOAT_SPELLING.fullmatch(stem):
        return "is written as a floating-point number"
    if not star and is_null_token(column, stem):
        return "marks a missing value"
    error = describe_code_error(column, stem, is_prefix=bool(star))
    if error or normalize_code(column, stem) == stem:
        return error
    # Normalization would turn E11.x into the valid code E11X.
    return describe_notation(stem, is_prefix=bool(star))


def _has_unmatchable_space(column: Column, prefix: str) -> bool:
    """Return whether `prefix` ends in whitespace that no code can follow, unlike "insulin "."""
    if not prefix[-1:].isspace():
        return False
    if column.pattern is not None:
        return not is_valid_prefix(column, prefix)
    return describe_code_error(column, prefix + "Text") is not None


def _describe_exception(column: Column, pattern: str, normalized: str) -> str:
    """Return a message clause that says how to query `pattern` if it is a real code."""
    if not _describe_pattern_error(column, normalized):
        return f" (if it is one code, write {quote_input(normalized)})"
    if column.pattern is None and describe_code_error(column, pattern.partition("*")[0]):
        return " (if it is one code, the schema must declare a pattern that allows it)"
    return ""


def _suggest_patterns(column: Column, pattern: str) -> str:
    """Return a message clause with the valid spelling that `pattern` most likely stands for."""
    name = format_column_name(column.name)
    if is_null_token(column, pattern):
        return f"remove it, or for rows without codes, write NOT has_code({name}, '*')"
    pattern = re.sub(r"(?<!\s)\s++\*", "*", pattern)
    code_range = CODE_RANGE.fullmatch(pattern.removesuffix("*"))
    parts = _expand_range(code_range[0]) if code_range else _PATTERN_PART.findall(pattern)
    spellings = [_find_valid_spelling(column, part) for part in parts]
    if not spellings or None in spellings:
        return "give each code its own quotes, and append * to match a prefix"
    spellings += [it for text in spellings for it in _list_other_spellings(column, text or "")]
    arguments = list(map(quote_input, spellings))
    if len(arguments) > _MAX_SUGGESTED_PATTERNS:
        arguments[2:-1] = ["..."]
    return f"write has_code({name}, {', '.join(arguments)})"


def _expand_range(text: str) -> list[str]:
    """Return the prefixes of a CODE_RANGE, or none unless its ends differ only in final digits."""
    first, last = (code.rstrip(".xX") for code in RANGE_SEPARATOR.split(text, maxsplit=1))
    if len(last) == 2:
        last = first[0] + last  # E10-14 ends at E14.
    stem = re.sub(r"\d{1,3}\Z", "", first)
    low, high = first.removeprefix(stem), last.removeprefix(stem)
    if len(low) != len(high) or not high.isdecimal():
        return []
    return [f"{stem}{number:0{len(low)}}*" for number in range(int(low), int(high) + 1)]


def _find_valid_spelling(column: Column, pattern: str, is_invalid: bool = False) -> str | None:
    excluded = pattern if is_invalid else None
    stem = pattern.removesuffix("*")
    if match := PLACEHOLDER_CODE.fullmatch(stem) or CATEGORY_NOTATION.fullmatch(stem):
        pattern = match[1] + "*"
    elif FLOAT_SPELLING.fullmatch(pattern):
        pattern = re.sub(r"\.0+$", "", pattern)
    pattern = _FOREIGN_WILDCARD.sub("*", pattern)
    stem, star, rest = pattern.upper().partition("*")
    dotted = [it + star + rest for it in list_point_insertions(column, stem)]
    spellings = [pattern, pattern.replace(".", ""), *dotted]
    texts = (convert(text) for text in spellings for convert in (str, str.upper, str.lower))
    candidates = (text for text in dict.fromkeys(texts) if text != excluded)
    return next((text for text in candidates if not _describe_pattern_error(column, text)), None)
