"""Converting one scalar column of a batch into its normalised form.

Python parses each distinct value once; everything per row is vectorised.
"""

import difflib
import threading
from collections.abc import Callable
from dataclasses import dataclass
from typing import Generic, TypeVar

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from stickystats.ingest.problems import (
    MAX_COUNTED_VALUES,
    MAX_EXAMPLES,
    MAX_QUOTED_LENGTH,
    Problem,
    quote_token,
    quote_value,
)
from stickystats.ingest.values.arrays import (
    convert_to_text,
    encode_dictionary,
    format_decimals,
    format_exact_integers,
    is_numeric_type,
    is_text_type,
)
from stickystats.ingest.values.nulls import is_null_marker
from stickystats.ingest.values.parsing import UNDECLARED_VALUE, Conventions, ValueParser
from stickystats.ingest.values.spelling import (
    DECIMAL_SEPARATORS,
    AmbiguousValue,
    InvalidValue,
    ParseError,
)
from stickystats.ingest.values.times import format_dates, split_times
from stickystats.query.schema.codes import COMMON_NULL_TOKENS
from stickystats.query.schema.model import Column
from stickystats.store.encoding import get_null_ordinal, get_ordinal_dtype

MAX_CACHED_VALUES = 200_000
BYTES_PER_CACHED_VALUE = 150
_DECLARATION_FIX = "correct the value or the declaration"

# Results of parsing that are not an ordinal or a code id.
ABSENT, INVALID, AMBIGUOUS = -1, -2, -3

Int64Array = npt.NDArray[np.int64]
Parsed = TypeVar("Parsed")


@dataclass(frozen=True)
class NormalizedColumn:
    """Ordinals, or ascending lists of distinct indexes into the sorted `vocabulary`."""

    array: pa.Array
    null_count: int
    invalid_count: int
    vocabulary: list[str]
    problems: list[Problem]


class ParseCache(dict[str, Parsed | int], Generic[Parsed]):
    """Maps a text to the result of `parse_text`, or to ABSENT, INVALID or AMBIGUOUS."""

    def __init__(self, parse_text: Callable[[str], Parsed | None], max_size: int) -> None:
        self._max_size = max_size
        self._parse_text = parse_text
        self._lock = threading.Lock()
        # By type, the sorted integers or days that were parsed, and the result of each.
        self._integer_results: dict[pa.DataType, tuple[Int64Array, Int64Array]] = {}

    def parse_array(self: "ParseCache[int]", array: pa.Array) -> Int64Array:
        """Parse the text of each value. Known integers and dates need no Python, so no GIL."""
        if not (pa.types.is_signed_integer(array.type) or array.type == pa.date32()):
            return self._parse_values(array)
        encoded = pc.dictionary_encode(array)
        values = encoded.dictionary
        keys = values.view(f"int{array.type.bit_width}").to_numpy().astype(np.int64)
        results = np.append(self._look_up_integers(values, keys), self[""])
        return results.take(np.asarray(encoded.indices.fill_null(len(keys))))

    def _look_up_integers(
        self: "ParseCache[int]", values: pa.Array, keys: Int64Array
    ) -> Int64Array:
        known_keys, known_results = self._integer_results.get(values.type, (keys[:0], keys[:0]))
        indexes = known_keys.searchsorted(keys)
        results = np.append(known_results, 0).take(indexes)
        is_known = (np.append(known_keys, 0).take(indexes) == keys) & (indexes < len(known_keys))
        if len(rows := np.flatnonzero(~is_known)):
            rows = rows.take(keys.take(rows).argsort())
            results[rows] = self._parse_values(values.take(rows))
            if len(known_keys) < self._max_size:  # A concurrent update only causes a later miss.
                self._integer_results[values.type] = (
                    np.insert(known_keys, indexes[rows], keys[rows]),
                    np.insert(known_results, indexes[rows], results[rows]),
                )
        return results

    def _parse_values(self: "ParseCache[int]", array: pa.Array) -> Int64Array:
        texts, indexes = encode_dictionary(format_dates(array))
        # Without the lock, threads parse the same new texts, and contend for the GIL.
        with self._lock:
            results = np.fromiter(map(self.__getitem__, texts), np.int64, len(texts))
        return results.take(indexes)

    def __missing__(self, text: str) -> Parsed | int:
        result: Parsed | int
        try:
            parsed = self._parse_text(text)
            result = ABSENT if parsed is None else parsed
        except InvalidValue:
            result = INVALID
        except AmbiguousValue:
            result = AMBIGUOUS
        if len(self) < self._max_size:
            self[text] = result
        return result


def collect_problems(
    column: Column,
    parse_text: Callable[[str], object],
    texts: list[str],
    text_indexes: npt.NDArray[np.integer],
    row_indexes: npt.NDArray[np.integer],
    field_name: str = "",
) -> list[Problem]:
    """Group rejected values by kind. Each has an index into `texts` and the index of its row."""
    problems: dict[str, Problem] = {}
    invalid_indexes: dict[str, list[int]] = {}  # Per kind, into `texts`.
    distinct, positions, counts = np.unique(text_indexes, return_index=True, return_counts=True)
    for index in np.argsort(positions).tolist():
        text, count = texts[distinct[index]].strip(), int(counts[index])
        error = ParseError("is null, and the column is not nullable", f"; {_DECLARATION_FIX}")
        try:
            parse_text(text)
        except ParseError as parse_error:
            error = parse_error
        problem = problems.get(error.kind)
        if problem is None:
            description = describe_value_error(text, error, column, field_name)
            problem = problems[error.kind] = Problem(column.name, error.kind, description)
            problem.index = int(row_indexes[positions[index]])
        problem.count += count
        if not isinstance(error, AmbiguousValue):
            invalid_indexes.setdefault(error.kind, []).append(distinct[index])
        if len(problem.value_counts) < MAX_COUNTED_VALUES:
            problem.value_counts[text] += count
        if column.nullable and len(problem.null_markers) < MAX_EXAMPLES and is_null_marker(text):
            problem.null_markers.append(text)
    for kind, indexes in invalid_indexes.items():
        problems[kind].invalid_rows = row_indexes[np.isin(text_indexes, indexes)]
    return list(problems.values())


def describe_value_error(
    text: str, error: ParseError, column: Column | None = None, field_name: str = ""
) -> str:
    description = f"{quote_value(text)} {error}"
    if not isinstance(error, InvalidValue):
        return description
    if column and error.kind == UNDECLARED_VALUE:
        nearest = difflib.get_close_matches(text[:100], column.values, n=8, cutoff=0)
        description += f" (nearest: {', '.join(map(repr, nearest))})"
    if column and not column.nullable and column.type != "codes":
        return f"{description}, and the column is not nullable; {_DECLARATION_FIX}"
    if text.lower() in COMMON_NULL_TOKENS:
        return f"{description}; if it marks a missing value, pass --null {quote_token(text)}"
    description += "; pass --invalid null to load invalid values as null"
    if column and len(text) <= MAX_QUOTED_LENGTH:
        token = quote_token(f"{field_name or column.name}={text}")
        description += f", or if it marks a missing value, --null {token}"
    return description


class ScalarNormalizer:
    """Normalises the batches of one integer, decimal, date, boolean or category column."""

    def __init__(
        self,
        column: Column,
        conventions: Conventions,
        remove_invalid: bool,
        cache_size: int = MAX_CACHED_VALUES,
    ) -> None:
        self._column = column
        self._field_name = conventions.field_name
        self._parser = ValueParser(column, conventions)
        self._separators = conventions.possible_separators
        self._null_numbers = conventions.null_tokens.get_numbers(DECIMAL_SEPARATORS)
        self._null_texts = conventions.null_tokens.get_texts()
        self._lowest_result = (INVALID if remove_invalid else ABSENT) if column.nullable else 0
        self._cache = ParseCache(self._parse_ordinal, cache_size)

    def normalize_array(self, array: pa.Array) -> NormalizedColumn:
        if self._column.type == "date" and array.type != pa.date32():
            array = split_time_array(array, self._null_texts)[0]
        return self._normalize_values(array)

    def _normalize_values(self, array: pa.Array) -> NormalizedColumn:
        column = self._column
        if column.type == "boolean":
            array = format_decimals(array)
        if column.type in ("integer", "decimal") and is_numeric_type(array.type):
            ordinals = self._convert_numbers(array, array.cast(pa.float64(), safe=False))
        elif column.type in ("integer", "decimal") and is_text_type(array.type):
            encoded = _encode_texts(array)
            numbers = self._cast_plain_numbers(encoded.dictionary)
            ordinals = self._convert_numbers(encoded.dictionary, numbers).take(encoded.indices)
        else:
            ordinals = self._parse_distinct_values(array)
        problems = []
        error_rows = np.flatnonzero(ordinals < self._lowest_result)
        if len(error_rows):
            values = format_dates(self._format_values(array.take(error_rows)))
            texts, indexes = encode_dictionary(values)
            problems = collect_problems(
                column, self._parse_ordinal, texts, indexes, error_rows, self._field_name
            )
            if column.rare_value is not None and self._lowest_result != INVALID:
                # Whether these values are rare is known only after the last batch.
                ordinals[ordinals == INVALID] = column.value_indexes[column.rare_value]
        invalid_count = int(np.count_nonzero(ordinals == INVALID))
        null_count = int(np.count_nonzero(ordinals < 0))
        # As unsigned integers the negative results exceed every ordinal.
        clipped = np.minimum(ordinals.view(np.uint64), get_null_ordinal(column))
        result = pa.array(clipped.astype(get_ordinal_dtype(column)))
        return NormalizedColumn(result, null_count, invalid_count, [], problems)

    def _cast_plain_numbers(self, texts: pa.Array) -> pa.Array:
        """Return `texts` as floats, or null unless they have only digits and a known separator."""
        texts, pattern = pc.utf8_trim_whitespace(texts), r"^-?\d{1,15}"
        if len(self._separators) == 1:
            digit = "0" if self._column.type == "integer" else r"\d"
            pattern += f"([{self._separators[0]}]{digit}{{1,30}})?"
        plain_texts = pc.if_else(pc.match_substring_regex(texts, pattern + "$"), texts, None)
        return pc.replace_substring(plain_texts, ",", ".").cast(pa.float64())

    def _convert_numbers(self, array: pa.Array, floats: pa.Array) -> Int64Array:
        """Round `floats` where the result is certain, and parse the rest of `array` as text."""
        column = self._column
        values = floats.to_numpy(zero_copy_only=False)
        relative_error = {pa.float16(): 2.0**-9, pa.float32(): 2.0**-22}.get(array.type, 2.0**-48)
        with np.errstate(invalid="ignore", over="ignore"):
            scaled = values * 10.0**column.scale if column.scale else values
            rounded = np.rint(scaled)
            is_certain = (rounded >= column.minimum) & (rounded <= column.maximum)
            tolerance = (max(abs(column.minimum), abs(column.maximum)) + 1) * relative_error
            if column.type == "integer":
                is_certain &= (scaled == rounded) & (tolerance < 0.5)
                is_certain &= not (pa.types.is_decimal(array.type) and array.type.scale > 0)
            else:
                is_certain &= np.abs(scaled - rounded) < 0.5 - tolerance
            for number in self._null_numbers:
                is_certain &= np.abs(values - float(number)) > abs(float(number)) * relative_error
            ordinals: Int64Array = np.where(is_certain, rounded - column.minimum, ABSENT).astype(
                np.int64
            )
        is_null = array.is_null(nan_is_null=True).to_numpy(zero_copy_only=False)
        uncertain = np.flatnonzero(~(is_certain | is_null))
        if len(uncertain):
            ordinals[uncertain] = self._parse_distinct_values(array.take(uncertain))
        return ordinals

    def _parse_distinct_values(self, array: pa.Array) -> Int64Array:
        return self._cache.parse_array(self._format_values(array))

    def _format_values(self, array: pa.Array) -> pa.Array:
        return format_exact_integers(array) if self._column.type == "integer" else array

    def _parse_ordinal(self, text: str) -> int | None:
        units = self._parser.parse_units(text)
        return None if units is None else units - self._column.minimum


def split_time_array(array: pa.Array, null_texts: frozenset[str]) -> tuple[pa.Array, Int64Array]:
    """Return each row's date, and its time of day in microseconds."""
    if pa.types.is_timestamp(array.type):
        times = array.cast(pa.time64("us"), safe=False).cast(pa.int64())
        return format_dates(array.cast(pa.date32())), times.fill_null(0).to_numpy()
    if not is_text_type(array.type):
        return format_dates(array), np.zeros(len(array), np.int64)
    encoded = _encode_texts(array)
    dates, times_us = split_times(encoded.dictionary, null_texts)
    return pc.dictionary_encode(dates).take(encoded.indices), times_us.take(encoded.indices)


def _encode_texts(array: pa.Array) -> pa.Array:
    """Return a dictionary array of strings whose indices have no null."""
    return pc.dictionary_encode(convert_to_text(array), null_encoding="encode")
