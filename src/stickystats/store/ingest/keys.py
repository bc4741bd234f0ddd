"""Keys: their normal form, and the checks that no person has two rows."""

from collections import Counter
from collections.abc import Sequence
from decimal import Decimal

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from stickystats.store.ingest.arrays import (
    compute_polynomial_hashes,
    convert_float_identifiers,
    convert_to_text,
    get_string_buffers,
)
from stickystats.store.ingest.problems import MAX_COUNTED_VALUES, Problem, quote_value
from stickystats.store.parallel import map_in_order

REPEATED_KEY = "is repeated"
# For RE2 and for `re`. A code such as TOTAL-7 is no label. Excel writes `7 Total`.
TOTAL_LABEL = r"(?i)^\W*(\S+ )?(sub-?)?totals?(\s*[:(=].*|\s+\d.*)?$"
MIN_KEYS_PER_LABEL = 5
BYTES_LITERAL = r"^b'(.*)'$"  # pandas writes the undecoded text of a SAS file like this.

_SUMMARY_LABELS = [
    convert_case(label) + colon
    for label in ("Total", "Totals", "Subtotal", "Grand Total", "Sum", "Average")
    for convert_case in (str, str.lower, str.upper, str.capitalize)
    for colon in ("", ":")
]
# Each rule is an RE2 expression and its replacement.
_SPELLING_RULES = (
    (BYTES_LITERAL, r"\1"),
    (r"^[+'\"={]+|['\"}]+$|[\pZ\pC]", ""),  # Quotes, braces, spaces and invisible characters.
    (r"^(\w{8})-(\w{4})-(\w{4})-(\w{4})-(\w{12})$", r"\1\2\3\4\5"),  # A GUID's hyphens.
    (r"^(\d{3})-(\d{2,3})-(\d{4})$", r"\1\2\3"),  # Those of a social security or NHS number.
    (r"^(\d{1,3}),(\d{3})(?:,(\d{3}))?(?:,(\d{3}))?$", r"\1\2\3\4"),  # Thousands separators.
    (r"^(\D*)0+(\d)", r"\1\2"),  # Leading zeros.
)
# R writes 100000 as 1e+05, and Java writes 10000000.0 as 1.0E7. The key 1e5 may be hexadecimal.
_EXPONENT_KEY = r"^\d(\.\d+[eE]\+?|[eE]\+)\d\d?$"
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


def normalize_keys(array: pa.Array, name: str) -> tuple[pa.Array, list[Problem]]:
    """Return the keys as trimmed text, so that 7, 7.0 and "7" are one key. A bad key is null."""
    array = convert_float_identifiers(array)
    if array.type == pa.uuid():
        array = pa.array([key and str(key) for key in array.to_pylist()], pa.string())
    keys = convert_to_text(array).fill_null("")
    masks = {}
    if not pa.types.is_integer(array.type):
        keys = pc.utf8_trim_whitespace(keys)
        if pc.match_substring(keys, ".0").true_count:
            keys = pc.replace_substring_regex(keys, r"^(-?\d+)\.0+$", r"\1")
        is_summary = pc.is_in(keys, pa.array(_SUMMARY_LABELS))
        if pc.ascii_is_alnum(keys).false_count:
            is_summary = pc.or_(is_summary, pc.match_substring_regex(keys, TOTAL_LABEL))
        if pc.starts_with(keys, "(").true_count:
            is_summary = pc.or_(is_summary, pc.match_substring_regex(keys, r"^\(\d+ row"))
        masks["{key} marks a summary row; remove the row"] = is_summary
    masks["the key is null; every row needs a key"] = pc.equal(keys, "")
    problems = []
    for template, mask in masks.items():
        if mask.true_count:
            index = pc.index(mask, True).as_py()
            description = template.format(key=quote_value(keys[index].as_py()))
            problems.append(Problem(name, template, description, mask.true_count, Counter(), index))
            keys = pc.if_else(mask, None, keys)
    return keys, problems


def find_label_problems(key_arrays: Sequence[pa.Array], name: str) -> list[Problem]:
    """Report a few words among numbered keys, such as the footer `60 patients` or `Summe`."""
    labels: Counter[str] = Counter()
    max_count = sum(map(len, key_arrays)) // (MIN_KEYS_PER_LABEL + 1)
    for keys in key_arrays:
        keys = keys.filter(pc.invert(pc.ascii_is_decimal(keys)))
        is_label = pc.match_substring_regex(keys, r"^\D*\pL\D*$|\pL[:=]? +\D|[:=] |\d +\pL")
        # Random keys, such as hashes, can lack a digit by chance, but have no space.
        if is_label.true_count and pc.match_substring_regex(keys, r"\d\pL+\d").true_count:
            is_label = pc.and_(is_label, pc.match_substring(keys, " "))
        if len(labels) + is_label.true_count > min(max_count, MAX_COUNTED_VALUES):
            return []
        labels.update(keys.filter(is_label).to_pylist())
    if not labels:
        return []
    description = (
        f"the key {quote_value(next(iter(labels)))} is text among numbered keys, so it may mark a "
        f"summary row; remove the row, or if it is a person, pass --exact-spelling {name!r}"
    )
    return [Problem(name, "is text among numbered keys", description, labels.total(), labels)]


def find_spelling_problems(
    key_arrays: Sequence[pa.Array], name: str, thread_count: int
) -> list[Problem]:
    """Report distinct keys that differ only in spelling, such as `0012345` and `12345`."""
    if not _can_spellings_differ(key_arrays, thread_count):
        return []
    hash_arrays = list(map_in_order(_hash_folded_keys, key_arrays, thread_count))
    ordered = np.concatenate(hash_arrays)
    ordered.sort()
    repeated = pa.array(ordered[1:][ordered[1:] == ordered[:-1]])
    if not len(repeated):
        return []
    is_candidate = pc.is_in(pa.chunked_array(hash_arrays), repeated)
    keys = pc.unique(pa.chunked_array(key_arrays).filter(is_candidate))
    folded = fold_keys(keys)
    order = pc.sort_indices(folded)
    keys, folded = keys.take(order), folded.take(order)
    is_variant = pc.equal(folded[1:], folded[:-1])
    if not is_variant.true_count:
        return []
    first, second = map(quote_value, keys.slice(pc.index(is_variant, True).as_py(), 2).to_pylist())
    description = (
        f"the keys {first} and {second} differ only in spelling; give each person one key and one "
        f"row, or if they are two persons, pass --exact-spelling {name!r}"
    )
    return [Problem(name, "differs only in spelling", description, is_variant.true_count)]


def _can_spellings_differ(key_arrays: Sequence[pa.Array], thread_count: int) -> bool:
    """Return False for the usual keys, which have one case, and one width or no padding."""

    def profile_keys(keys: pa.Array) -> tuple[set[int], set[int]]:
        lengths, data = get_string_buffers(keys)
        return {lengths.min(), lengths.max()}, set(np.flatnonzero(np.bincount(data)).tolist())

    def matches_rule(keys: pa.Array) -> bool:
        expression = "|".join(pattern for pattern, _ in _SPELLING_RULES)
        return bool(pc.match_substring_regex(keys, expression).true_count)

    profiles = list(map_in_order(profile_keys, key_arrays, thread_count))
    characters = {chr(byte) for _, byte_values in profiles for byte in byte_values}
    if any(
        not "!" <= it <= "~" or (it.islower() and it.upper() in characters) for it in characters
    ):
        return True
    if characters & {"e", "E"} and characters & {"+", "."}:
        return True
    has_one_width = len({length for lengths, _ in profiles for length in lengths}) <= 1
    if not has_one_width and all(map(str.isdigit, characters)):
        return any(pc.starts_with(keys, "0").true_count for keys in key_arrays)
    return not has_one_width and any(map_in_order(matches_rule, key_arrays, thread_count))


def fold_keys(keys: pa.Array) -> pa.Array:
    if pc.string_is_ascii(keys).false_count:
        keys = pc.utf8_normalize(keys, "NFKD")
    keys = pc.utf8_lower(keys)
    has_exponent = pc.match_substring_regex(keys, _EXPONENT_KEY)
    if has_exponent.true_count:
        numbers = [f"{Decimal(key).normalize():f}" for key in keys.filter(has_exponent).to_pylist()]
        keys = pc.replace_with_mask(keys, has_exponent, pa.array(numbers))
    for pattern, replacement in _SPELLING_RULES:
        is_match = pc.match_substring_regex(keys, pattern)
        if is_match.true_count:
            keys = pc.replace_substring_regex(keys, pattern, replacement)
    return pc.utf8_rpad(keys, 1)  # The hash needs non-empty text.


def _hash_folded_keys(keys: pa.Array) -> npt.NDArray[np.unsignedinteger]:
    return compute_polynomial_hashes(fold_keys(keys), _HASH_MULTIPLIER)
