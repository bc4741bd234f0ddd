"""Converting one `codes` or `code` column of a batch into its normalised form."""

import threading
from collections import Counter
from collections.abc import Iterable

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from stickystats.ingest.problems import MAX_COUNTED_VALUES, Problem
from stickystats.ingest.values import spelling
from stickystats.ingest.values.array_literals import convert_array_literals
from stickystats.ingest.values.arrays import (
    ColumnTypeError,
    check_float_precision,
    convert_float_identifiers,
    convert_to_text,
    encode_dictionary,
    format_decimals,
    is_list_type,
    is_numeric_type,
    replace_nan,
)
from stickystats.ingest.values.columns import (
    ABSENT,
    INVALID,
    NormalizedColumn,
    ParseCache,
    collect_problems,
)
from stickystats.ingest.values.parsing import Conventions
from stickystats.ingest.values.spelling import AmbiguousValue, InvalidValue
from stickystats.query.limits import MAX_CODE_LENGTH
from stickystats.query.schema.codes import (
    find_code_error,
    is_pattern_prefix,
    normalize_code,
    normalize_plain_code,
)
from stickystats.query.schema.model import MAX_ROW_CODES, Column
from stickystats.store.options import LoadOptions

CODE_SEPARATOR = "|"
TOO_MANY_CODES = "has too many codes"
TOO_MANY_UNIQUE_CODES = "has too many codes that no other row has"
ROW_LIMIT_KINDS = (TOO_MANY_CODES, TOO_MANY_UNIQUE_CODES)
# A code that only one row has enlarges the vocabulary and every block's directory.
UNIQUE_CODE_DIVISOR = 8
CODE_UNIT_BYTES = 32  # A longer code counts as several, since a search reads more cache lines.

# As a number, 038.9 without its point becomes the valid code 389.
_ZERO_PADDED_SYSTEMS = ("icd9", "icd9_procedure")


class CodeParser:
    def __init__(
        self, column: Column, conventions: Conventions, options: LoadOptions | None = None
    ) -> None:
        self._column = column
        self.field_name = conventions.field_name
        self._null_tokens = conventions.null_tokens
        # The version that bound a snapshot id may have accepted more. Its fingerprint decides.
        self._is_rebinding = options is not None and options.is_rebinding
        self._removes_invalid = options is not None and options.invalid == "null"

    def is_null(self, text: str) -> bool:
        return self._null_tokens.is_null(
            text, lambda _: spelling.has_digit(text) and not find_code_error(self._column, text)
        )

    def parse_code(self, text: str) -> str | None:
        """Return the normalised code, or None for null. Raises InvalidValue or AmbiguousValue."""
        text = text.strip()
        if self.is_null(text):
            return None
        if code := normalize_plain_code(self._column, text):
            return code
        if not (code := normalize_code(self._column, text)):
            return None
        if error := find_code_error(self._column, text):
            if not error.may_hold_code and (self._removes_invalid or not self._is_rebinding):
                raise InvalidValue(error.kind)
            if not self._is_rebinding:
                raise AmbiguousValue(error.kind, f"; {error.advice or 'export plain codes'}")
        if len(code) > MAX_CODE_LENGTH:
            raise InvalidValue(f"is longer than {MAX_CODE_LENGTH} characters")
        return code


class CodesNormalizer:
    """Normalises the batches of one codes column."""

    def __init__(
        self, column: Column, conventions: Conventions, options: LoadOptions, cache_size: int
    ) -> None:
        self._column = column
        self._parser = CodeParser(column, conventions, options)
        self._lowest_result = INVALID if options.invalid == "null" else ABSENT
        self._cache = ParseCache(self._parser.parse_code, cache_size)
        self._rejected_texts: set[str] = set()
        self._reads_array_literals = not any(is_pattern_prefix(column, mark) for mark in "{[")
        self._null_tokens = conventions.null_tokens.qualified | conventions.null_tokens.unqualified

    def _parse_text(self, text: str) -> str | int:
        """With a wrong separator, nearly every row is a distinct error, and the load has failed."""
        if len(self._rejected_texts) > MAX_COUNTED_VALUES:
            return ABSENT
        result = self._cache[text]
        if isinstance(result, int) and result < self._lowest_result:
            self._rejected_texts.add(text)
        return result

    def _split_fields(self, array: pa.Array) -> pa.Array:
        """Return one list of texts per row."""
        if is_list_type(array.type):
            return array
        texts = convert_to_text(convert_numeric_codes(self._column, array))
        if self._reads_array_literals:
            texts = convert_array_literals(texts, CODE_SEPARATOR, self._null_tokens)
        return pc.split_pattern(texts, CODE_SEPARATOR)

    def normalize_array(self, array: pa.Array) -> NormalizedColumn:
        array = self._split_fields(array)
        texts, indexes = encode_dictionary(convert_numeric_codes(self._column, array.flatten()))
        # A Parquet dictionary may list unused codes, which must not reach the fingerprint.
        is_used = np.zeros(len(texts), np.bool_)
        is_used[indexes] = True
        codes = [
            self._parse_text(text) if occurs else ABSENT
            for text, occurs in zip(texts, is_used.tolist(), strict=True)
        ]
        vocabulary = sorted({code for code in codes if isinstance(code, str)})
        code_ids = {code: index for index, code in enumerate(vocabulary)}
        results = [code_ids[code] if isinstance(code, str) else code for code in codes]
        ids = np.array(results, np.int32).take(indexes)
        lengths = pc.list_value_length(array).fill_null(0).to_numpy()
        row_indexes = np.repeat(np.arange(len(array), dtype=np.uint32), lengths)
        invalid_count, problems = 0, []
        if ids.min(initial=0) < 0:
            invalid_count = int(np.count_nonzero(ids == INVALID))
            is_error = ids < self._lowest_result
            problems = collect_problems(
                self._column,
                self._parser.parse_code,
                texts,
                indexes[is_error],
                row_indexes[is_error],
                self._parser.field_name,
            )
            is_code = ids >= 0
            ids, row_indexes = ids[is_code], row_indexes[is_code]
        if len(self._rejected_texts) > MAX_COUNTED_VALUES:
            description = (
                f"over {MAX_COUNTED_VALUES:,} distinct values are not codes, so the rest were not "
                "checked or counted"
            )
            problems.append(Problem(self._column.name, "is not a plain code", description))
        lists = _build_sorted_lists(row_indexes, ids, len(array), len(vocabulary))
        empty_count = int(np.count_nonzero(pc.list_value_length(lists).to_numpy() == 0))
        return NormalizedColumn(lists, empty_count, invalid_count, vocabulary, problems)


class CodeDictionary:
    """Numbers codes from 1, in order of first appearance. The id 0 stands for null."""

    def __init__(self) -> None:
        self.ids: dict[str, int] = {}
        self._lock = threading.Lock()

    def add_code(self, code: str) -> int:
        with self._lock:
            return self.ids.setdefault(code, len(self.ids) + 1)


class CodeNormalizer:
    """Converts the batches of an event table's `code` column to the ids of `dictionary`."""

    def __init__(
        self,
        column: Column,
        conventions: Conventions,
        options: LoadOptions,
        cache_size: int,
        dictionary: CodeDictionary,
    ) -> None:
        self._column = column
        self._dictionary = dictionary
        # A rebinding must drop the same events as the first load, so it is equally strict.
        self._parser = CodeParser(column, conventions)
        null_result = INVALID if options.invalid == "null" else ABSENT
        self._lowest_result = null_result if column.nullable else 0
        self._cache = ParseCache(self._parse_id, cache_size)

    def normalize_array(self, array: pa.Array) -> NormalizedColumn:
        array = convert_numeric_codes(self._column, array)
        ids, problems = self._cache.parse_array(array).astype(np.int32), []
        if len(rows := np.flatnonzero(ids < self._lowest_result)):
            texts, indexes = encode_dictionary(array)
            problems = collect_problems(
                self._column, self._parse_id, texts, indexes[rows], rows, self._parser.field_name
            )
        null_count = int(np.count_nonzero(ids < 0))
        invalid_count = int(np.count_nonzero(ids == INVALID))
        result = pa.array(np.maximum(ids, 0))
        return NormalizedColumn(result, null_count, invalid_count, [], problems)

    def _parse_id(self, text: str) -> int | None:
        if CODE_SEPARATOR in text:
            raise AmbiguousValue("has several codes", "; export one event per code")
        code = self._parser.parse_code(text)
        return None if code is None else self._dictionary.add_code(code)


def convert_numeric_codes(column: Column, array: pa.Array) -> pa.Array:
    """Cast numeric codes to integers. A decimal's scale is no part of a code's spelling."""
    if not is_numeric_type(array.type):
        return array
    if column.system in _ZERO_PADDED_SYSTEMS and replace_nan(array).null_count < len(array):
        raise ColumnTypeError(
            "ICD-9 codes of a numeric type have lost their zeros, as 0389 and 389 are one number; "
            "export the column as text"
        )
    if not pa.types.is_decimal(array.type):
        check_float_precision(array)
        return convert_float_identifiers(array)
    texts = format_decimals(array)
    if pc.match_substring(texts, ".").true_count:
        raise ColumnTypeError(
            "decimal codes must be integers, since 250.1 and 250.10 are one number; export the "
            "column as text"
        )
    return texts


def find_oversized_rows(columns: dict[str, NormalizedColumn], max_row_codes: int) -> list[Problem]:
    code_counts = {
        name: _count_row_codes(item) for name, item in columns.items() if item.vocabulary
    }
    indexes = np.flatnonzero(sum(code_counts.values()) > max_row_codes).tolist()
    if not indexes:
        return []
    row_counts = Counter({name: int(counts[indexes[0]]) for name, counts in code_counts.items()})
    ((name, count),) = row_counts.most_common(1)
    description = (
        f"the row has {row_counts.total():,} codes, {count:,} of them in this column, and the "
        f"schema's max_row_codes is {max_row_codes:,} (a code counts once per {CODE_UNIT_BYTES} "
        "bytes); export fewer codes, or declare a higher max_row_codes, with which response times "
        "can reveal such a row"
    )
    return [Problem(name, TOO_MANY_CODES, description, len(indexes), index=indexes[0])]


def describe_unique_codes(total_count: int, code_count: int, max_row_codes: int) -> str:
    return (
        f"the row has {total_count:,} codes that no other row has, {code_count:,} of them in "
        f"this column, and the limit is {max_row_codes // UNIQUE_CODE_DIVISOR:,} (max_row_codes / "
        f"{UNIQUE_CODE_DIVISOR}; a code counts once per {CODE_UNIT_BYTES} bytes); export fewer or "
        f"coarser codes, or declare max_row_codes = {total_count * UNIQUE_CODE_DIVISOR} or higher "
        f"in the schema (at most {MAX_ROW_CODES}), with which response times can reveal such a row"
    )


def compute_weights(codes: Iterable[str]) -> list[int]:
    """Return how many times each code counts towards the limits on a row's codes."""
    return [-(-len(code.encode()) // CODE_UNIT_BYTES) for code in codes]


def _count_row_codes(column: NormalizedColumn) -> npt.NDArray[np.integer]:
    offsets: npt.NDArray[np.integer] = column.array.offsets.to_numpy()
    weights = compute_weights(column.vocabulary)
    if max(weights) > 1:
        totals = np.cumsum(np.take(weights, column.array.flatten().to_numpy()))
        offsets = np.append(0, totals).take(offsets)
    return np.diff(offsets)


def _build_sorted_lists(
    row_indexes: npt.NDArray[np.uint32], ids: npt.NDArray[np.int32], row_count: int, id_count: int
) -> pa.Array:
    """Group (row, code id) pairs into one ascending list of distinct ids per row."""
    id_bits = id_count.bit_length()
    dtype = np.uint32 if (row_count - 1).bit_length() + id_bits <= 32 else np.uint64
    pairs: npt.NDArray[np.unsignedinteger] = row_indexes.astype(dtype)
    pairs <<= id_bits
    pairs |= ids.view(np.uint32)
    pairs.sort()
    is_repeated = pairs[1:] == pairs[:-1]
    if is_repeated.any():
        pairs = pairs[np.concatenate(([True], ~is_repeated))]
    offsets = np.zeros(row_count + 1, np.int32)
    offsets[1:] = np.cumsum(np.bincount((pairs >> id_bits).astype(np.intp), minlength=row_count))
    values = (pairs & ((1 << id_bits) - 1)).astype(np.uint16 if id_bits <= 16 else np.uint32)
    return pa.ListArray.from_arrays(offsets, values)
