"""The arguments of `has_code`: which can match a code, and what to write instead of the others."""

import re
from collections.abc import Sequence

from stickystats.query.canonical.predicate import format_column_name
from stickystats.query.errors import InvalidRequest, UnmatchableCode, check_limit, quote_input
from stickystats.query.limits import MAX_CODE_LENGTH
from stickystats.query.schema.code_systems import CODE_SYSTEMS
from stickystats.query.schema.codes import (
    CODE_RANGE,
    DECLARATION_ADVICE,
    FLOAT_SPELLING,
    PLACEHOLDER_CODE,
    RANGE_SEPARATOR,
    CodeError,
    apply_ignore_options,
    find_code_error,
    find_notation_error,
    find_official_spelling,
    is_null_token,
    is_pattern_prefix,
    list_systems,
    normalize_code,
    normalize_plain_code,
)
from stickystats.query.schema.columns import matches_pattern
from stickystats.query.schema.model import Column

_MAX_SUGGESTED_PATTERNS = 20
_PATTERN_PART = re.compile(r"""[^\s,;|'"\[\]{}()^$]+""")
_FOREIGN_WILDCARD = re.compile(r"(?:\.\*|[%?*_]+)\Z")  # Of SQL, shells and regular expressions.


def parse_code_patterns(
    column: Column, patterns: Sequence[str], validates_codes: bool = True
) -> tuple[list[str], list[str]]:
    """Return the normalized exact codes, and the prefixes. Raises InvalidRequest.

    Without `validates_codes`, a pattern that can match no code gets its canonical form too.
    """
    codes: list[str] = []
    prefixes: list[str] = []
    for pattern in patterns:
        is_prefix = pattern.endswith("*")
        if code := normalize_plain_code(column, pattern.removesuffix("*"), is_prefix):
            (prefixes if is_prefix else codes).append(code)
            continue
        text = apply_ignore_options(column, pattern)
        check_limit("a code pattern's length", len(text), MAX_CODE_LENGTH)
        if not text:
            raise InvalidRequest(
                f"code pattern {quote_input(pattern)} is empty; use '*' to match any code"
            )
        if (validates_codes or "*" in text[:-1]) and (
            error := _find_pattern_error(column, pattern)
        ):
            raise _create_pattern_error(column, pattern, error)
        stem, star, _ = text.partition("*")
        if column.is_normalized_by_system:
            stem = normalize_code(column, pattern.partition("*")[0], is_prefix=bool(star))
        (prefixes if star else codes).append(stem)
    if validates_codes and (category := _find_missed_category(column, codes, prefixes)):
        error = CodeError("misses the code that ends before its point")  # I10 has no subdivisions.
        raise _create_pattern_error(column, f"{category}.*", error)
    return codes, prefixes


def _create_pattern_error(column: Column, pattern: str, error: CodeError) -> UnmatchableCode:
    advice = _suggest_patterns(column, pattern.strip()[:MAX_CODE_LENGTH])
    return UnmatchableCode(
        f"code {quote_input(pattern)} {error.kind}, so it is invalid for column "
        f"{column.name!r}; {advice}"
    )


def _find_pattern_error(column: Column, pattern: str) -> CodeError | None:
    stem, star, rest = apply_ignore_options(column, pattern).partition("*")
    if rest:
        return CodeError("has a misplaced * (* is allowed only once, at the end)")
    if star and not stem:
        return None
    if stem[-1:].isspace() and not is_pattern_prefix(column, stem):  # Unlike 'insulin *'.
        return CodeError("has a space before the *")
    text = pattern.partition("*")[0].strip()
    # Normalization must not turn the notation E11.x into the code or prefix E11X.
    error = (
        None
        if text == normalize_code(column, text, bool(star))
        else find_notation_error(text, bool(star))
    )
    return error or find_code_error(column, text, is_prefix=bool(star))


def _find_missed_category(column: Column, codes: list[str], prefixes: list[str]) -> str | None:
    """Return a code, such as I10, that the list names only by a prefix that adds a point."""
    if not (categories := [prefix[:-1] for prefix in prefixes if prefix.endswith(".")]):
        return None
    code_set, prefix_set = set(codes), set(prefixes)
    for category in categories:
        is_code = list_systems(column) or (
            any(it.has_point and it.normalize(category) for it in CODE_SYSTEMS.values())
            and matches_pattern(column, category)
        )
        starts = (category[:length] for length in range(len(category) + 1))
        if is_code and category not in code_set and prefix_set.isdisjoint(starts):
            return category
    return None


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
        if column.system is None and column.pattern is None:
            return DECLARATION_ADVICE
        return "list whole codes, each in its own quotes"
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


def _find_valid_spelling(column: Column, pattern: str) -> str | None:
    if match := PLACEHOLDER_CODE.fullmatch(pattern.removesuffix("*")):
        pattern = match[1] + "*"
    elif FLOAT_SPELLING.fullmatch(pattern):
        pattern = re.sub(r"\.0+$", "", pattern)
    stem, star, rest = _FOREIGN_WILDCARD.sub("*", pattern).partition("*")
    if rest or not stem:
        return None
    if spelling := find_official_spelling(column, stem, bool(star)):
        stem = spelling
    elif spelling := find_official_spelling(column, stem, is_prefix=True):
        stem, star = spelling, "*"
    elif list_systems(column):
        return None
    stems = (stem, stem.replace(".", ""), f"{stem[:3]}.{stem[3:]}")
    texts = (convert(text) + star for text in stems for convert in (str, str.upper, str.lower))
    return next((text for text in texts if not _find_pattern_error(column, text)), None)
