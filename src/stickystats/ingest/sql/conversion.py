"""Converting one declared column of a batch into the values that a query sees.

Every value is read by the normaliser or parser of a direct load.
"""

import contextlib
from collections.abc import Callable
from dataclasses import replace
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from stickystats.ingest.sql.declarations import InputColumn
from stickystats.ingest.values import keys
from stickystats.ingest.values.arrays import (
    ColumnTypeError,
    convert_to_json,
    convert_to_text,
    encode_dictionary,
)
from stickystats.ingest.values.codes import CodeParser, CodesNormalizer, convert_numeric_codes
from stickystats.ingest.values.columns import (
    ABSENT,
    INVALID,
    NormalizedColumn,
    ParseCache,
    ScalarNormalizer,
    collect_problems,
)
from stickystats.ingest.values.nulls import NullTokens
from stickystats.ingest.values.parsing import Conventions
from stickystats.ingest.values.spelling import has_digit
from stickystats.ingest.values.timestamps import TimestampNormalizer
from stickystats.query.schema.model import Column
from stickystats.store.encoding import get_null_ordinal
from stickystats.store.options import LoadOptions

Converter = Callable[[pa.Array], NormalizedColumn]

_DATA_TYPES = {
    "integer": pa.int64(),
    "boolean": pa.bool_(),
    "date": pa.date32(),
    "timestamp": pa.timestamp("us"),
    "codes": pa.list_(pa.string()),
}
_INT64_PRECISION = 18  # DuckDB stores a wider decimal in 128 bits, which is slower.


def get_data_type(column: InputColumn) -> pa.DataType:
    if column.type == "decimal" and (domain := column.domain):
        digit_count = len(str(max(-domain.minimum, domain.maximum)))
        return pa.decimal128(max(_INT64_PRECISION, digit_count), domain.scale)
    return _DATA_TYPES.get(column.type, pa.string())


def create_converter(
    column: InputColumn, conventions: Conventions, options: LoadOptions, cache_size: int
) -> Converter:
    """The converter returns `get_data_type(column)`, in which text may be dictionary-encoded."""
    domain, remove_invalid = column.domain, options.invalid == "null"
    if column.type == "identifier":
        tokens = conventions.null_tokens
        # As in a direct load, a token that names no column cannot erase a required key.
        texts = (
            ["", *tokens.qualified, *tokens.unqualified] if column.nullable else tokens.qualified
        )
        declaration = get_key_declaration(column, options)
        return partial(_convert_identifiers, declaration, column.nullable, list(texts))
    if domain is None:
        return partial(_convert_texts, column, conventions.null_tokens)
    if column.type == "code":
        return _CodeNormalizer(domain, conventions, options, cache_size).normalize_array
    if column.type == "codes":
        return partial(_convert_codes, CodesNormalizer(domain, conventions, options, cache_size))
    if column.type == "timestamp":
        return TimestampNormalizer(domain, conventions, remove_invalid, cache_size).normalize_array
    normalizer = ScalarNormalizer(domain, conventions, remove_invalid, cache_size)
    return partial(_convert_scalars, normalizer, domain, get_data_type(column))


def get_key_declaration(column: InputColumn, options: LoadOptions) -> keys.KeyDeclaration:
    return keys.KeyDeclaration(column.name, column.key_pattern, options.inputs_file is not None)


def _convert_scalars(
    normalizer: ScalarNormalizer, domain: Column, data_type: pa.DataType, array: pa.Array
) -> NormalizedColumn:
    result = normalizer.normalize_array(array)
    ordinals = result.array.to_numpy()
    mask = ordinals == get_null_ordinal(domain) if result.null_count else None
    units = pa.array(np.add(ordinals, domain.minimum, dtype=np.int64, casting="unsafe"), mask=mask)
    if domain.type == "category":
        values = pa.DictionaryArray.from_arrays(units.cast(pa.int32()), pa.array(domain.values))
    elif domain.type == "decimal":
        values = units.cast(pa.decimal128(19)).view(data_type)
    else:
        values = (units.cast(pa.int32()) if domain.type == "date" else units).cast(data_type)
    return replace(result, array=values)


def _convert_codes(normalizer: CodesNormalizer, array: pa.Array) -> NormalizedColumn:
    result = normalizer.normalize_array(array)
    codes = pa.DictionaryArray.from_arrays(
        result.array.values.cast(pa.int32()), pa.array(result.vocabulary, pa.string())
    )
    return replace(result, array=pa.ListArray.from_arrays(result.array.offsets, codes))


def _convert_identifiers(
    declaration: keys.KeyDeclaration, nullable: bool, null_texts: list[str], array: pa.Array
) -> NormalizedColumn:
    is_null = array.is_null(nan_is_null=True)
    if null_texts:
        with contextlib.suppress(ColumnTypeError):  # A UUID in 16 bytes is not text.
            texts = pc.utf8_trim_whitespace(convert_to_text(array))
            floats = [f"{text}.0" for text in null_texts if has_digit(text)]
            is_null = pc.or_(is_null, pc.is_in(texts, pa.array(null_texts + floats)))
    if not is_null.true_count:
        values, problems = keys.normalize_keys(array, declaration)
    elif nullable:
        indexes = pc.indices_nonzero(is_present := pc.invert(is_null))
        values, problems = keys.normalize_keys(array.take(indexes), declaration)
        values = pc.replace_with_mask(pa.nulls(len(array), pa.string()), is_present, values)
        for problem in problems:
            problem.index = None if problem.index is None else indexes[problem.index].as_py()
    else:
        indexes = pc.if_else(is_null, None, np.arange(len(array)))
        values, problems = keys.normalize_keys(array.take(indexes), declaration)
    return NormalizedColumn(values, values.null_count, 0, [], problems)


def _convert_texts(column: InputColumn, tokens: NullTokens, array: pa.Array) -> NormalizedColumn:
    if pa.types.is_nested(array.type):
        # No query reads an undecided column, so its values must not stop a load.
        array = convert_to_json(array) if column.undecided_reason is None else pa.nulls(len(array))
    values = pc.utf8_trim_whitespace(convert_to_text(array)).fill_null("")
    null_texts = ["", *tokens.qualified, *tokens.unqualified]
    # A number can be a value of any text column, so such a token must name its column.
    ambiguous_texts = list(filter(has_digit, tokens.unqualified - tokens.qualified))
    error_texts = pa.array(ambiguous_texts if column.nullable else null_texts, pa.string())
    error_rows = pc.indices_nonzero(pc.is_in(values, error_texts)).to_numpy()
    problems = collect_problems(
        Column(column.name, "category", column.nullable),
        lambda text: tokens.is_null(text, has_digit),
        *encode_dictionary(values.take(error_rows)),
        error_rows,
    )
    values = pc.if_else(pc.is_in(values, pa.array(null_texts)), None, values)
    return NormalizedColumn(values, values.null_count, 0, [], problems)


class _CodeNormalizer:
    """Normalises the batches of a column with one code per row."""

    def __init__(
        self, domain: Column, conventions: Conventions, options: LoadOptions, cache_size: int
    ) -> None:
        self._domain = domain
        self._parse_code = CodeParser(domain, conventions, options).parse_code
        lowest_result = INVALID if options.invalid == "null" else ABSENT
        self._lowest_result = lowest_result if domain.nullable else 0
        self._cache = ParseCache(self._parse_code, cache_size)

    def normalize_array(self, array: pa.Array) -> NormalizedColumn:
        texts, indexes = encode_dictionary(convert_numeric_codes(self._domain, array))
        code_ids: dict[str, int] = {}
        results = [
            code_ids.setdefault(code, len(code_ids)) if isinstance(code, str) else code
            for code in map(self._cache.__getitem__, texts)
        ]
        ids = np.array(results, np.int32).take(indexes)
        error_rows = np.flatnonzero(ids < self._lowest_result)
        problems = collect_problems(
            self._domain, self._parse_code, texts, indexes[error_rows], error_rows
        )
        values = pa.DictionaryArray.from_arrays(
            pa.array(ids, mask=ids < 0), pa.array(list(code_ids), pa.string())
        )
        invalid_count = int(np.count_nonzero(ids == INVALID))
        return NormalizedColumn(values, values.null_count, invalid_count, list(code_ids), problems)
