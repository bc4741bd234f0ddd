"""Which texts are one code of a column, and in what spelling. Loads and queries share this."""

import re
from functools import lru_cache
from string import ascii_lowercase
from typing import NamedTuple

import msgspec

from stickystats.query.schema.code_systems import CODE_SYSTEMS, CodeSystem, split_label
from stickystats.query.schema.columns import matches_pattern
from stickystats.query.schema.model import Column

COMMON_NULL_TOKENS = frozenset().union(
    ["na", "n/a", "#n/a", "<na>", "nan", "nat", "null", "(null)", "none", "\\n"],
    ["-", "--", ".", "?"],
    [f".{letter}" for letter in ascii_lowercase + "_"],  # Stata and SAS.
    ["character(0)", "integer(0)", "numeric(0)", "logical(0)", "list()", "na_character_"],  # R.
    ["#value!", "#ref!", "#name?", "#div/0!", "#num!", "#null!"],  # Excel and SPSS.
    ["<null>", "<nil>", "<none>", "set()"],
)
DECLARATION_ADVICE = (
    'other codes need a declaration in the schema, such as system = "rxnorm" or '
    'pattern = "[0-9A-Z]+", which a schema extension can add'
)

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
# For every code under group 1, publications write E11.x or 250.xx, and ICD's tabular list E11.-.
PLACEHOLDER_CODE = re.compile(
    r"((?:[Ee]\d{3}(?=\.)|[A-Za-z]\d\d|\d{3}|\d\d(?=\.))(?:\.\d++)?)"
    r"\.?(?:x+|(?<=\.)X+|[-+\u2010-\u2014\u2026]+)"
)

DEFAULT_SYSTEMS = (CODE_SYSTEMS["icd10"], CODE_SYSTEMS["atc"])  # With no system and no pattern.
_WORD = re.compile(r"[A-Za-z0-9]+(?:\.[A-Za-z0-9]+|-[0-9]\b)?")
_MAX_EXAMINED_LENGTH = 64  # Of a text that is not a code.
# The tokens of an RE2 expression. Group 1 has those that consume no character.
_PATTERN_TOKEN = re.compile(
    r"(\(\?(?:P?<\w+>|[\w-]*[:)])|\{\d+(?:,\d*)?\}|[()|*+?])"
    r"|\[\^?\]?(?:\[:\^?\w+:\]|\\.|[^\]])*+\]|\\(?:[pPx]\{[^}]*\}|[pP].|x..|[0-7]{1,3}|.)|.",
    re.DOTALL,
)


class CodeError(NamedTuple):
    kind: str  # Continues a sentence whose subject is the text, and does not quote it.
    advice: str = ""
    may_hold_code: bool = True  # If so, loading the text as null would lower a count.


_FLOAT_ERROR = CodeError("is written as a floating-point number", "export the column as text")


def normalize_code(column: Column, text: str, is_prefix: bool = False) -> str:
    """Return the spelling that stores and definitions have. A prefix is passed without its `*`."""
    if column.system and column.normalize:
        text = _find_system_spelling(CODE_SYSTEMS[column.system], column, text, is_prefix) or text
    return apply_ignore_options(column, text)


def apply_ignore_options(column: Column, text: str) -> str:
    """Apply ignore_case (to upper case) and ignore_characters, and strip outer whitespace."""
    ignored = column.ignore_characters
    if column.ignore_case:
        text, ignored = text.upper(), ignored.upper()
    for character in ignored:
        text = text.replace(character, "")
    return text.strip()


def list_systems(column: Column) -> tuple[CodeSystem, ...]:
    """Return the systems to one of which each code belongs, or none if only a pattern applies."""
    if column.system:
        return (CODE_SYSTEMS[column.system],)
    return DEFAULT_SYSTEMS if column.pattern is None else ()


def find_official_spelling(column: Column, text: str, is_prefix: bool = False) -> str | None:
    """Return the spelling of `text` in one of the column's systems."""
    for system in reversed(list_systems(column)):  # n02a is likelier ATC's N02A than N02.A.
        if spelling := _find_system_spelling(system, column, text, is_prefix):
            return spelling
    return None


def get_official_spelling(column: Column, code: str, is_prefix: bool = False) -> str:
    """Return a vocabulary's spelling of the stored `code`, or `code` itself if it has none."""
    return find_official_spelling(column, code, is_prefix) or code


def find_stored_spelling(column: Column, official_code: str) -> str | None:
    """Return the spelling of a vocabulary's code in the column's rows and definitions.

    If a system only validates, a pattern that excludes the official spelling declares another.
    """
    code = apply_ignore_options(column, official_code)
    if column.is_normalized_by_system:
        return code
    spellings = (
        convert(text) for convert in (str, str.lower) for text in (code, code.replace(".", ""))
    )
    return next((text for text in spellings if matches_pattern(column, text)), None)


def normalize_plain_code(column: Column, text: str, is_prefix: bool = False) -> str | None:
    """A fast path for `find_code_error` and `normalize_code`. None means that they must decide."""
    for system in list_systems(column) if column.pattern is None else ():
        spelling = system.normalize(text, is_prefix)
        if spelling and (spelling == text or (column.is_normalized_by_system and text[-1] != "x")):
            return apply_ignore_options(column, spelling) if column.ignore_characters else spelling
    return None


def find_code_error(column: Column, text: str, is_prefix: bool = False) -> CodeError | None:
    """Return why `text`, before normalization, is not a code of `column` or a prefix of one."""
    text = text.strip()
    code = normalize_code(column, text, is_prefix)
    if not is_prefix and any(is_null_token(column, spelling) for spelling in {text, code}):
        return CodeError("is not a code", may_hold_code=False)
    if not _fits_pattern(column, code, is_prefix) or not _fits_system(
        column, text, code, is_prefix
    ):
        return _diagnose_text(column, text, is_prefix)
    # With the point ignored, 4019.0 would match a pattern as 40190.
    return _FLOAT_ERROR if code != text and FLOAT_SPELLING.fullmatch(text) else None


def is_null_token(column: Column, text: str) -> bool:
    """Return whether `text` marks a missing value, and is not an alternative of the pattern."""
    text = text.lower()
    return text in COMMON_NULL_TOKENS and text not in re.split(
        r"[|()]", (column.pattern or "").lower()
    )


def is_pattern_prefix(column: Column, prefix: str) -> bool:
    """Return whether the column has a pattern, and a match of it can start with `prefix`."""
    return column.pattern is not None and matches_pattern(_get_prefix_column(column), prefix)


def _fits_pattern(column: Column, code: str, is_prefix: bool) -> bool:
    if is_prefix and column.pattern is not None:
        return is_pattern_prefix(column, code)
    return matches_pattern(column, code)


def _fits_system(column: Column, text: str, code: str, is_prefix: bool) -> bool:
    """Return whether `code`, the normalized `text`, is official but for the ignore_* options.

    A pattern that excludes the official spelling declares another.
    """
    systems = list_systems(column)
    for system in systems:
        if spelling := _find_system_spelling(system, column, text, is_prefix):
            spelling = apply_ignore_options(column, spelling)
            if spelling == code.removesuffix(".") or not _fits_pattern(column, spelling, is_prefix):
                return True
    return not systems


def _find_system_spelling(
    system: CodeSystem, column: Column, text: str, is_prefix: bool
) -> str | None:
    spelling = system.normalize(text.strip(), is_prefix)
    if spelling or not column.ignore_characters:
        return spelling
    # The point stays even if it is ignored: 47.01 is not the diagnosis 470.1.
    for character in column.ignore_characters.replace(".", ""):
        text = text.replace(character, "")
    spelling = system.normalize(text := text.strip(), is_prefix)
    if spelling is None and "-" in column.ignore_characters:
        return system.normalize(f"{text[:-1]}-{text[-1:]}", is_prefix)  # LOINC's check digit.
    return spelling


def find_notation_error(text: str, is_prefix: bool) -> CodeError | None:
    """Return which notation for a number or a group of codes `text` is written in, if any."""
    if FLOAT_SPELLING.fullmatch(text):
        return _FLOAT_ERROR
    if CODE_RANGE.fullmatch(text):
        return CodeError("looks like a range of codes")
    # W19.X is a prefix of W19.XXXA, and A12- of the local code A12-345.
    if PLACEHOLDER_CODE.fullmatch(text) and not (
        is_prefix and (text[-1] == "X" or (text[-1] == "-" and "." not in text))
    ):
        return CodeError("ends in a placeholder")
    return None


def _diagnose_text(column: Column, text: str, is_prefix: bool) -> CodeError:
    """Name the likeliest cause for a `text` that is already known to be invalid."""
    if error := find_notation_error(text, is_prefix):
        return error
    mismatch = CodeError(f"does not match the pattern {column.pattern!r}", may_hold_code=False)
    if not list_systems(column):
        if re.search(r"\d", text) and _is_code_in_any_spelling(column, text):
            return CodeError(mismatch.kind, "write it in the pattern's letter case")
        return _find_embedded_code_error(column, text) or mismatch
    spelling = find_official_spelling(column, text, is_prefix)
    if spelling and not _fits_pattern(column, apply_ignore_options(column, spelling), is_prefix):
        return mismatch._replace(may_hold_code=not column.normalize)
    if spelling:
        error = CodeError("is not in its official spelling", f"write {spelling!r}")
    else:
        error = _diagnose_syntax_error(column, text, is_prefix)
    if column.system:
        return error
    # Without a declaration, the text may be a valid code of the system that the column really has.
    return CodeError(error.kind, "; ".join(filter(None, [error.advice, DECLARATION_ADVICE])))


def _diagnose_syntax_error(column: Column, text: str, is_prefix: bool) -> CodeError:
    """Name the likeliest cause for a `text` that none of the column's systems accepts."""
    systems = list_systems(column)
    if is_prefix and not systems[0].has_prefixes:
        return CodeError(f"is a prefix, and system {column.system!r} has no prefixes")
    titles = " or ".join(f"{system.title} (such as {system.example})" for system in systems)
    label = split_label(text[:_MAX_EXAMINED_LENGTH].upper())[0]
    if label and not any(label in system.labels for system in systems):
        return CodeError(f"names another system, and is not {titles}", may_hold_code=False)
    if text.startswith(("http://", "https://", "urn:")):  # FHIR writes SYSTEM|CODE.
        return CodeError("looks like the URI of a code system", "export the codes without it")
    if text.isdecimal() and any(find_official_spelling(column, "0" * n + text) for n in (1, 2)):
        return CodeError("has too few digits", "export whole codes as text, with leading zeros")
    if find_official_spelling(column, text, is_prefix=True):
        return CodeError("is only the start of a code", "check whether the export truncates lists")
    error = _find_embedded_code_error(column, text)
    return error or CodeError(f"is not {titles}", may_hold_code=False)


def _find_embedded_code_error(column: Column, text: str) -> CodeError | None:
    words = _WORD.findall(text[:_MAX_EXAMINED_LENGTH])
    if words == [text]:
        return None
    code_count = sum(
        not word.isalpha() and _is_code_in_any_spelling(column, word) for word in words
    )
    if not code_count:
        return None
    kind = "looks like several codes" if code_count > 1 else "has other characters beside its code"
    return CodeError(kind, "write plain codes, separated by '|'")


def _is_code_in_any_spelling(column: Column, text: str) -> bool:
    if list_systems(column):
        return find_official_spelling(column, text) is not None
    code = apply_ignore_options(column, text)
    return any(matches_pattern(column, spelling) for spelling in {code, code.upper(), code.lower()})


@lru_cache(maxsize=256)
def _get_prefix_column(column: Column) -> Column:
    """Return a column whose pattern matches every prefix of each match of `column.pattern`.

    RE2 has no partial match, so each atom of the pattern is made to match the text's end too.
    """
    pattern = re.sub(r"\\Q(.*?)(?:\\E|\Z)|\\.", _escape_quoted_text, column.pattern or "")
    pattern = _PATTERN_TOKEN.sub(lambda token: token[1] or rf"(?:{token[0]}|\z)", pattern)
    return msgspec.structs.replace(column, pattern=pattern)


def _escape_quoted_text(match: re.Match[str]) -> str:
    return match[0] if match[1] is None else re.escape(match[1])
