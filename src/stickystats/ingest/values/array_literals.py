"""Lists in text fields, as PostgreSQL, DuckDB, JSON and Python write them."""

from collections.abc import Collection

import pyarrow as pa
import pyarrow.compute as pc

_TEXT = r"""[^,|"'\\{}\[\]]*"""
_ELEMENT = f""" *(?:{_TEXT}|"{_TEXT}"|'{_TEXT}') *"""
_ELEMENTS = f"{_ELEMENT}(?:,{_ELEMENT})*"
_LITERAL = rf"^(?:\{{{_ELEMENTS}\}}|\[{_ELEMENTS}\])$"
_NULL_ELEMENTS = r"(?:^|,)(?: *(?:NULL|null|None) *(?:,|$))+"


def convert_array_literals(
    texts: pa.Array, separator: str, null_tokens: Collection[str]
) -> pa.Array:
    """Join the non-null elements of each {E11.9,I10} or ["E11.9", "I10"] with `separator`.

    A literal that is truncated, nested, has an escape or is one of `null_tokens` stays as it is.
    """
    trimmed = pc.ascii_trim_whitespace(texts)
    if not any(pc.starts_with(trimmed, bracket).true_count for bracket in "{["):
        return texts
    is_literal = pc.and_not(
        pc.match_substring_regex(trimmed, _LITERAL),
        pc.is_in(trimmed, pa.array(list(null_tokens), pa.string())),
    )
    elements = pc.replace_substring_regex(pc.ascii_trim(trimmed, "{}[]"), _NULL_ELEMENTS, ",")
    for old, new in ((",", separator), ('"', ""), ("'", "")):
        elements = pc.replace_substring(elements, old, new)
    return pc.if_else(is_literal, elements, texts)
