"""Identifiers that an expression can contain without quotes."""

import re
from collections.abc import Iterable

from stickystats.query.errors import quote_input

KEYWORDS = frozenset({"AND", "OR", "NOT", "IN", "IS", "BETWEEN", "NULL", "TRUE", "FALSE"})
# ASCII, so that no name's validity or case folding depends on the interpreter's Unicode version.
NAME = re.compile(r"[A-Za-z_][A-Za-z0-9_]{0,127}")


def check_names(
    names: Iterable[str], description: str, error_type: type[ValueError] = ValueError
) -> None:
    """Raise `error_type` unless `names` are identifiers that differ in more than case."""
    by_lower_case: dict[str, str] = {}
    for name in names:
        if not NAME.fullmatch(name) or name.upper() in KEYWORDS:
            raise error_type(
                f"{description} name {quote_input(name)} must be 1 to 128 ASCII letters, digits "
                "and underscores, and must neither start with a digit nor be a keyword"
            )
        if (other := by_lower_case.setdefault(name.lower(), name)) != name:
            raise error_type(f"{description} names {other!r} and {name!r} differ only in case")
