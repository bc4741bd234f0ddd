"""The default rule for keys: all keys of a column have one format.

A format admits one spelling per key, so equal persons have equal keys. There are two kinds:

- Numbered keys have the same punctuation, the same count and case of letters, and the same zero
  padding. Their numbers can have any length: `7` and `12`, or `BOS-007` and `NYC-1234`.
- Random keys, such as hashes and UUIDs, have the same length, punctuation and case.

A sample only proposes the format, as an RE2 expression. Every key must then match it.
"""

import itertools
import re
import statistics
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from typing import TypeVar

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from stickystats.ingest.formats.source import Source
from stickystats.ingest.problems import MAX_EXAMPLES, Problem, quote_value
from stickystats.ingest.values.keys import KEY_GROUP, KeyDeclaration, find_mismatches, match_keys
from stickystats.store.parallel import map_in_order

OTHER_FORMAT = "has another format than the other keys"
SAMPLE_SIZE = 200

# FHIR's literal references. A join of `Patient/7` with `7` would match nothing.
_REFERENCE = re.compile(
    r"(?:urn:uuid:|(?:.*/)?(?P<resource>[A-Z][a-z][A-Za-z]+)/)(?P<id>[^/]+)(?P<version>/_history/.+)?"
)
_FHIR_ID = "[0-9A-Za-z.-]+"
# R writes 100000 as 1e+05, and Java writes 10000000.0 as 1.0E7. The key 1e5 may be hexadecimal.
_EXPONENT_NOTATION = re.compile(r"-?\d([.,]\d+[eE]\+?|[eE]\+)\d+", re.ASCII)
_INTEGER = "0|-?[1-9][0-9]*"
_UNPADDED_NUMBER = "(?:0|[1-9][0-9]*)"
_NUMBER = re.compile("[0-9]+")

Item = TypeVar("Item")


@dataclass(frozen=True)
class KeyChunk:
    keys: pa.Array  # From `normalize_keys`. Nulls are skipped.
    record_indexes: npt.NDArray[np.integer]  # Per key, its index for `source.locate_records`.
    source: Source
    column_name: str = ""  # If it differs from the declaration's.


def find_format_problems(
    chunks: Sequence[KeyChunk], declaration: KeyDeclaration, thread_count: int
) -> list[Problem]:
    """Report the keys that lack the format of most keys, unless `declaration` has a pattern."""
    arrays = [chunk.keys for chunk in chunks]
    if declaration.pattern is not None or not (sample := _sample_keys(arrays)):
        return []
    pattern, masks = _select_format(arrays, sample, thread_count)
    examples = _list_first_keys(arrays, masks) + sample
    for expression in (_EXPONENT_NOTATION, _REFERENCE):
        if any(map(expression.fullmatch, examples)):
            masks = [match_keys(keys, expression.pattern).fill_null(False) for keys in arrays]
    if not (rejected_keys := _list_first_keys(arrays, masks)):
        return []
    key = rejected_keys[0]
    chunk, mask = next(pair for pair in zip(chunks, masks, strict=True) if pair[1].true_count)
    return [
        Problem(
            chunk.column_name or declaration.name,
            OTHER_FORMAT,
            describe_format_error(key, examples, pattern, sample, declaration),
            _count_keys(masks),
            Counter(rejected_keys),
            int(chunk.record_indexes[pc.index(mask, True).as_py()]),
            chunk.source,
        )
    ]


def infer_format(keys: pa.Array) -> tuple[str, list[str]] | None:
    """Return the format of most `keys`, and a sample of them. None if there are no keys."""
    sample = _sample_keys([keys])
    return (_select_format([keys], sample, thread_count=1)[0], sample) if sample else None


def describe_format_error(
    key: str, examples: list[str], pattern: str, sample: list[str], declaration: KeyDeclaration
) -> str:
    """`examples` has keys of every format, and `sample` at least one that matches `pattern`."""
    if _REFERENCE.fullmatch(key):
        advice = declaration.advise_pattern(suggest_pattern(pa.array(examples)))
        cause = f"is a reference, not an id; export the ids, or to extract them, {advice}"
    elif _EXPONENT_NOTATION.fullmatch(key):
        cause = "has an exponent, so it may have lost digits; export the column as text"
    else:
        example = sample[pc.index(match_keys(pa.array(sample), pattern), True).as_py()]
        cause = (
            f"{OTHER_FORMAT}, such as {quote_value(example)} (pattern '{pattern}'); if it marks a "
            "summary row, remove the row, and otherwise write all keys in one format. If no "
            f"person can have two keys, {declaration.advise_pattern()} with every format"
        )
    return f"the key {quote_value(key)} {cause}"


def suggest_pattern(keys: pa.Array) -> str | None:
    """Return a pattern that extracts the ids of the FHIR references among `keys`, if any."""
    sample = _sample_keys([keys]) + _sample_keys(
        [keys.filter(pc.match_substring_regex(keys, "[/:]"))]
    )
    matches = list(map(_REFERENCE.fullmatch, sample))
    if not (references := list(filter(None, matches))):
        return None
    ids = [match["id"] if match else key for match, key in zip(matches, sample, strict=True)]
    id_pattern, masks = _select_format([pa.array(ids)], ids, thread_count=1)
    resource = statistics.mode([match["resource"] or "Patient" for match in references])
    version = "(?:/_history/.+)?" * any(match["version"] for match in references)
    id_pattern = _FHIR_ID if _count_keys(masks) else id_pattern
    return f"(?:.*{resource}/|urn:uuid:)?(?P<{KEY_GROUP}>{id_pattern}){version}"


def _select_format(
    arrays: Sequence[pa.Array], sample: list[str], thread_count: int
) -> tuple[str, list[pa.Array]]:
    """Return the format that the most keys have, and per array a mask of the other keys."""
    random_count = sum(bool(re.search("[0-9][A-Za-z]", key)) for key in sample)
    builders = [_build_random_format] * (2 * random_count >= len(sample)) + [_build_numbered_format]
    masks_by_pattern: dict[str, list[pa.Array]] = {}
    for build_format in builders:
        keys = sample
        for _ in range(2):  # The sample can lack the few keys that show a padding or a case.
            if (pattern := build_format(keys)) in masks_by_pattern:
                break
            tasks = zip(arrays, itertools.repeat(pattern))
            masks = list(map_in_order(lambda task: find_mismatches(*task), tasks, thread_count))
            if not _count_keys(masks):
                return pattern, masks
            masks_by_pattern[pattern] = masks
            keys = sample + _sample_keys(list(map(pc.filter, arrays, masks)), len(sample) // 4 + 1)
    return min(masks_by_pattern.items(), key=lambda item: _count_keys(item[1]))


def _build_numbered_format(sample: list[str]) -> str:
    def get_layout(key: str) -> tuple[str, ...]:
        """Return the patterns of the text around the numbers of `key`."""
        unsigned = key.removeprefix("-") if re.fullmatch(_INTEGER, key) else key
        return tuple(_join_classes(map(_classify_character, it)) for it in _NUMBER.split(unsigned))

    layout, keys = _select_common_layout(sample, get_layout)
    widths = list(map(_get_padded_width, zip(*map(_NUMBER.findall, keys), strict=True)))
    if layout == ("", "") and widths == [1]:
        return _INTEGER
    numbers = [
        f"(?:[1-9][0-9]*)?{_join_classes(['[0-9]'] * width)}" if width > 1 else _UNPADDED_NUMBER
        for width in widths
    ]
    return "".join(text + number for text, number in zip(layout, [*numbers, ""], strict=True))


def _get_padded_width(numbers: Sequence[str]) -> int:
    """Return the width to which zeros pad `numbers`, or 1 if more of them lack that padding."""
    padded_widths = [len(number) for number in numbers if number[0] == "0"]
    width = statistics.mode(padded_widths or [1])
    return width if len(padded_widths) > sum(len(number) < width for number in numbers) else 1


def _build_random_format(sample: list[str]) -> str:
    _, keys = _select_common_layout(sample, lambda key: re.sub("[0-9A-Za-z]", "0", key))
    default_letters = _select_letter_range("".join(keys), "a-z")
    return _join_classes(
        f"[0-9{_select_letter_range(''.join(characters), default_letters)}]"
        if re.match("[0-9A-Za-z]", characters[0])
        else _classify_character(characters[0])
        for characters in zip(*keys, strict=True)
    )


def _select_letter_range(text: str, default: str) -> str:
    """Return the case of most ASCII letters of `text`, or `default` if it has none."""
    ranges = ["A-Z" if letter.isupper() else "a-z" for letter in re.findall("[A-Za-z]", text)]
    return statistics.mode(ranges or [default])


def _select_common_layout(
    keys: list[str], get_layout: Callable[[str], Item]
) -> tuple[Item, list[str]]:
    layouts = list(map(get_layout, keys))
    mode = statistics.mode(layouts)
    return mode, [key for key, layout in zip(keys, layouts, strict=True) if layout == mode]


def _classify_character(character: str) -> str:
    """Return the class of an ASCII letter, or else a literal that single quotes can enclose."""
    if character.isascii() and character.isalpha():
        return "[A-Z]" if character.isupper() else "[a-z]"
    if character == "'" or not character.isprintable():
        return f"\\x{{{ord(character):x}}}"
    return character if character in "- " else re.escape(character)


def _join_classes(classes: Iterable[str]) -> str:
    counts = ((item, len(list(group))) for item, group in itertools.groupby(classes))
    return "".join(item + f"{{{count}}}" * (count > 1) for item, count in counts)


def _sample_keys(arrays: Sequence[pa.Array], size: int = SAMPLE_SIZE) -> list[str]:
    """Return about `size` evenly spaced keys, and at least one of each array that has any."""
    step = max(1, sum(len(keys) - keys.null_count for keys in arrays) // size)
    return [key for keys in arrays for key in keys.drop_null()[::step].to_pylist()]


def _list_first_keys(arrays: Sequence[pa.Array], masks: list[pa.Array]) -> list[str]:
    keys = itertools.chain.from_iterable(map(pc.filter, arrays, masks))
    return [key.as_py() for key in itertools.islice(keys, MAX_EXAMPLES)]


def _count_keys(masks: list[pa.Array]) -> int:
    return sum(mask.true_count for mask in masks)
