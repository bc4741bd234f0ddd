"""The normal form of keys, and a steward's pattern for them."""

from collections import Counter
from dataclasses import dataclass

import pyarrow as pa
import pyarrow.compute as pc
import re2  # type: ignore[import-untyped]

from stickystats.ingest.problems import MAX_EXAMPLES, Problem, quote_value
from stickystats.ingest.values.arrays import (
    check_float_precision,
    convert_float_identifiers,
    convert_to_text,
    format_decimals,
)
from stickystats.store.options import LoadError

REPEATED_KEY = "is repeated"
NULL_KEY = "is null"
ANY_KEY_PATTERN = "(?s).+"
KEY_GROUP = "key"  # The group of a pattern that extracts the key.
MAX_KEY_BYTES = 1000  # Without a pattern. It is RE2's largest repetition count.
_MAX_GROUP_INDEX = 9  # A replacement can refer to no later group.


@dataclass(frozen=True)
class KeyDeclaration:
    """A dataset's key, or an `identifier` column of a query's input. Raises LoadError."""

    name: str
    pattern: str | None = None  # None selects the rule of `key_formats`.
    is_input: bool = False

    def __post_init__(self) -> None:
        self.find_group_index()

    def find_group_index(self) -> int | None:
        """Return the index of KEY_GROUP in `pattern`, if it has that group."""
        options = re2.Options()
        options.log_errors = False
        subject = f"the pattern {self.pattern!r} of the key {self.name!r}"
        try:
            re2.compile(self.pattern or "", options)
            expression = re2.compile(_anchor_pattern(self.pattern or ""), options)
        except re2.error as error:
            cause = error.args[0].decode(errors="replace")
            raise LoadError(f"{subject} is not a valid RE2 expression: {cause}") from None
        index: int | None = expression.groupindex.get(KEY_GROUP)
        if index and index > _MAX_GROUP_INDEX:
            raise LoadError(f"{subject} has too many groups; write the others as (?:...)")
        return index

    def advise_pattern(self, pattern: str | None = None) -> str:
        """Return how the steward declares `pattern`, as the end of a sentence."""
        prefix = "declare pattern =" if self.is_input else "pass --key-pattern"
        return f"{prefix} '{pattern or 'REGEX'}'"


def normalize_keys(array: pa.Array, declaration: KeyDeclaration) -> tuple[pa.Array, list[Problem]]:
    """Return the keys as trimmed text, so that 7, 7.0 and "7" are one key. A bad key is null."""
    pattern = declaration.pattern
    if pattern is None:
        check_float_precision(array)
    keys = _convert_keys(array)
    problems: list[Problem] = []

    def reject_keys(mask: pa.Array, kind: str, fix: str) -> pa.Array:
        if not mask.true_count:
            return keys
        examples = list(filter(None, keys.filter(mask)[:MAX_EXAMPLES].to_pylist()))
        description = " ".join(["the key", *map(quote_value, examples[:1]), f"{kind}; {fix}"])
        index, count = pc.index(mask, True).as_py(), mask.true_count
        problems.append(
            Problem(declaration.name, kind, description, count, Counter(examples), index)
        )
        return pc.if_else(mask, None, keys)

    keys = reject_keys(
        pc.equal(keys, ""), NULL_KEY, "every row needs a key, so remove a summary row"
    )
    if pattern is None:
        is_too_long = pc.greater(pc.binary_length(keys), MAX_KEY_BYTES)
        fix = f"correct the row, or {declaration.advise_pattern()}"
        return reject_keys(is_too_long, f"has more than {MAX_KEY_BYTES:,} bytes", fix), problems
    fix = "if it marks a summary row, remove the row, and otherwise correct the key or the pattern"
    keys = reject_keys(
        find_mismatches(keys, pattern), f"does not match the pattern '{pattern}'", fix
    )
    if group_index := declaration.find_group_index():
        extracted = pc.replace_substring_regex(keys, _anchor_pattern(pattern), f"\\{group_index}")
        keys = reject_keys(pc.equal(extracted, ""), f"leaves the group {KEY_GROUP!r} empty", fix)
        keys = pc.if_else(keys.is_valid(), extracted, None)
    return keys, problems


def match_keys(keys: pa.Array, pattern: str) -> pa.Array:
    """Return whether `pattern` matches the whole of each of `keys`, or null for a null key."""
    return pc.match_substring_regex(keys, _anchor_pattern(pattern))


def find_mismatches(keys: pa.Array, pattern: str) -> pa.Array:
    return pc.invert(match_keys(keys, pattern)).fill_null(False)


def _anchor_pattern(pattern: str) -> str:
    return f"^(?:{pattern})$"


def _convert_keys(array: pa.Array) -> pa.Array:
    """The result is part of the fingerprint's definition. Null becomes the empty string."""
    array = convert_float_identifiers(array)
    if array.type == pa.uuid():
        array = pa.array([key and str(key) for key in array.to_pylist()], pa.string())
    keys = convert_to_text(format_decimals(array)).fill_null("")
    if pa.types.is_integer(array.type):
        return keys
    keys = pc.utf8_trim_whitespace(keys)
    if pc.match_substring(keys, ".0").true_count:
        keys = pc.replace_substring_regex(keys, r"^(-?\d+)\.0+$", r"\1")
    return keys
