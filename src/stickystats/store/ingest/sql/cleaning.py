"""Preparing one column of one file for a query: its type, its spaces and its `--null` tokens."""

from collections.abc import Collection, Hashable, Sequence
from functools import cached_property

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from stickystats.query.schema import Column, Schema
from stickystats.store.ingest import spelling
from stickystats.store.ingest.arrays import (
    BINARY_TYPES,
    ColumnTypeError,
    check_float_precision,
    convert_to_local_time,
    convert_to_text,
    encode_dictionary,
    format_decimals,
    is_list_type,
    is_numeric_type,
    is_text_type,
    replace_nan,
)
from stickystats.store.ingest.codes import CODE_SEPARATOR, CodeParser
from stickystats.store.ingest.conventions import (
    get_unbounded_column,
    infer_conventions,
)
from stickystats.store.ingest.nulls import NullTokens, get_null_tokens
from stickystats.store.ingest.problems import quote_value
from stickystats.store.ingest.source import Source, SourceBatch, match_columns
from stickystats.store.ingest.spelling import AmbiguousValue
from stickystats.store.ingest.values import Conventions, ValueParser
from stickystats.store.options import LoadOptions

MIN_BINARY_IDENTIFIER_BYTES = 8
MAX_DECIMAL_DIGITS = 38  # Of DuckDB.
MAX_COMMON_SCALE = 18  # Leaves the 20 digits of a 64-bit integer.


class ColumnCleaner:
    """An error is only recorded, because the query may not use the column."""

    def __init__(
        self,
        source: Source,
        header: str,
        column: Column | None,
        tokens: NullTokens,
        schema: Schema | None,
        options: LoadOptions,
        field_names: Collection[str],
    ) -> None:
        """`field_names` has the folded name of each struct field that the query may select."""
        self.source = source
        self.header = header
        self.column = column  # The schema's column of the same name.
        self.tokens = tokens
        self.data_type = _get_staged_type(source, header, field_names)
        self.common_type: pa.DataType | None = None  # Set if the view's files differ in type.
        self.error: str | None = None
        self.null_texts: set[str] = set()  # The values that were empty or matched a token.
        self.key_tokens: set[str] = set()  # The tokens that a column of the key's name has.
        self.alphabetic_key_lengths: set[int] = set()  # Of the other keys without a digit.
        self.has_formatted_fraction = False
        self.precision_error: str | None = None  # Applies if the values are read as integers.
        self._schema = schema
        self._options = options
        self._field_names = field_names
        self._parsers: dict[Conventions, CodeParser | ValueParser] = {}

    def clean_batch(self, batch: SourceBatch) -> pa.Array:
        """Trim text, and make empty text, NaN and the `--null` tokens null."""
        try:
            array = batch.table[self.header].combine_chunks()
            array = self._clean_array(array, batch.record_indexes)
            self._record_key_tokens(array)
            return self._convert_array(array, self.common_type) if self.common_type else array
        except (ColumnTypeError, pa.ArrowException) as error:
            self.error = self.error or f"{self.source.name}, column {self.header!r}: {error}"
            return pa.nulls(batch.table.num_rows, self.common_type or self.data_type)

    def has_values(self) -> bool:
        """Return whether the file's column has a value other than null, NaN and empty text."""
        for batch in self.source.read_batches([self.header]):
            array = replace_nan(batch.table[self.header].combine_chunks()).drop_null()
            if is_text_type(array.type):
                array = array.filter(pc.not_equal(array.cast(pa.large_binary()), b""))
            if len(array):
                return True
        return False

    def _record_precision_error(self, array: pa.Array) -> None:
        try:
            check_float_precision(array)
        except ColumnTypeError as error:
            self.precision_error = f"{self.source.name}, column {self.header!r}: {error}"

    def _record_key_tokens(self, array: pa.Array) -> None:
        key_name = spelling.fold_name(self._schema.key) if self._schema else None
        tokens = get_null_tokens(self._options, self.header, None).unqualified
        if spelling.fold_name(self.header) == key_name and tokens and self.data_type == pa.string():
            keys = pc.unique(array.filter(pc.match_substring_regex(array, r"^\D+$")))
            is_token = pc.is_in(keys, pa.array(tokens))
            self.key_tokens.update(keys.filter(is_token).to_pylist())
            lengths = pc.utf8_length(keys.filter(pc.invert(is_token)))
            self.alphabetic_key_lengths.update(pc.unique(lengths).to_pylist())

    def _clean_array(self, array: pa.Array, record_indexes: np.ndarray) -> pa.Array:
        if is_list_type(array.type):
            lengths = pc.list_value_length(array).fill_null(0).to_numpy()
            elements = self._clean_array(array.flatten(), np.repeat(record_indexes, lengths))
            offsets = pa.array(np.append(0, np.cumsum(lengths)), pa.int32())
            return pa.ListArray.from_arrays(offsets, elements, mask=array.is_null())
        if pa.types.is_struct(array.type):
            fields = [
                values.cast(opaque_type, safe=False)
                if (opaque_type := _get_opaque_type(field, self._field_names))
                else self._clean_array(values, record_indexes)
                for field, values in zip(array.type, array.flatten(), strict=True)
            ]
            return pa.StructArray.from_arrays(fields, array.type.names, mask=array.is_null())
        if pa.types.is_map(array.type):
            return self._clean_map(array, record_indexes)
        is_identifier = self.data_type in BINARY_TYPES or array.type == pa.uuid()
        if pa.types.is_nested(array.type) or is_identifier:
            return array
        array = self._clean_scalars(array, record_indexes)
        self._record_precision_error(array)
        return array

    def _clean_map(self, array: pa.Array, record_indexes: np.ndarray) -> pa.Array:
        """The keys stay unchanged, because they must be distinct and not null."""
        offsets = array.offsets.to_numpy()
        keys, items = (it[offsets[0] : offsets[-1]] for it in (array.keys, array.items))
        items = self._clean_array(items, np.repeat(record_indexes, np.diff(offsets)))
        return pa.MapArray.from_arrays(offsets - offsets[0], keys, items, mask=array.is_null())

    def _clean_scalars(self, array: pa.Array, record_indexes: np.ndarray) -> pa.Array:
        if pa.types.is_duration(array.type):
            if pa.types.is_nested(self.data_type):
                raise ColumnTypeError("a nested duration loses its unit; export it as a number")
            return array.cast(self.data_type, safe=False)
        if pa.types.is_timestamp(array.type) and array.type.tz:  # Within a nested type.
            array = convert_to_local_time(array)
        is_text = is_text_type(array.type)
        if is_text:
            array = pc.utf8_trim_whitespace(convert_to_text(array))
            is_empty = pc.equal(array, "")
            if is_empty.true_count:
                self.null_texts.add("")
            array = _replace_with_null(array, is_empty)
        tokens = sorted(self.tokens.qualified | self.tokens.unqualified)
        if not tokens or (
            not any(map(spelling.has_digit, tokens))
            and not pc.is_in(convert_to_text(array), pa.array(tokens)).true_count
            and not (self.column and self.column.values)
        ):
            return replace_nan(array)
        is_timestamp = pa.types.is_timestamp(array.type)
        texts, indexes = encode_dictionary(array.cast(pa.date32()) if is_timestamp else array)
        is_null = np.zeros(len(texts), np.bool_)
        for index, text in enumerate(texts):
            try:
                if text and self._is_null(text, is_text):
                    is_null[index] = True
                    self.null_texts.add(text)
            except AmbiguousValue as error:
                if self.error is None:
                    record_index = int(record_indexes[(indexes == index).argmax()])
                    location = self.source.locate_records([record_index])[record_index]
                    self.error = f"{location}, column {self.header!r}: {quote_value(text)} {error}"
        return replace_nan(_replace_with_null(array, pa.array(is_null.take(indexes))))

    def _is_null(self, text: str, is_text: bool) -> bool:
        options = self._options
        declared = Conventions(self.tokens, options.decimal_separator, options.date_order)
        if not is_text:
            return self._matches_token(text, declared.convert_to_typed())
        try:
            return self._matches_token(text, declared)
        except AmbiguousValue:
            return self._matches_token(text, self._inferred_conventions)

    def _matches_token(self, text: str, conventions: Conventions) -> bool:
        if self.column:
            if conventions not in self._parsers:
                self._parsers[conventions] = create_parser(self.column, conventions)
            return self._parsers[conventions].is_null(text)
        # Without a declared domain, any number or date may be a valid value.
        return self.tokens.is_null(
            text,
            spelling.has_digit,
            conventions.possible_separators,
            conventions.possible_date_orders,
            conventions.date_order,
        )

    @cached_property
    def _inferred_conventions(self) -> Conventions:
        """Costs another pass over the file, so only an ambiguous value requests it."""
        schema, options = self._schema, self._options
        names = match_columns(self.source, schema)[0] if schema else {}
        headers = {
            it: names[it.name] for it in (schema.columns if schema else ()) if it.name in names
        }
        number = self.column or get_unbounded_column(self.header, "decimal")
        date = self.column or get_unbounded_column(self.header, "date")
        headers |= dict.fromkeys([number, date], self.header)
        conventions = infer_conventions(self.source, headers, schema, options)
        return Conventions(
            self.tokens,
            options.decimal_separator,
            options.date_order,
            conventions[number].inferred_separator,
            conventions[date].inferred_date_order,
        )

    def _convert_array(self, array: pa.Array, target_type: pa.DataType) -> pa.Array:
        if is_list_type(target_type):
            elements = self._convert_array(array.values, target_type.value_type)
            return pa.ListArray.from_arrays(array.offsets, elements, mask=array.is_null())
        if target_type == pa.string():
            return self._format_values(array)
        if pa.types.is_timestamp(target_type):
            return array.cast(target_type, safe=False)
        if array.type == pa.float32():
            array = convert_to_text(array)  # 6.95 must not widen to 6.949999809265137.
        elif pa.types.is_decimal(array.type) and target_type == pa.float64():
            array = format_decimals(array)
            if pc.match_substring_regex(array, r"[1-9](\.?\d){15}").true_count:
                raise ColumnTypeError(
                    "a decimal has over 15 digits, and another file has floating-point numbers; "
                    "export one type"
                )
        return array.cast(target_type)

    def _format_values(self, array: pa.Array) -> pa.Array:
        """Return text with one reading, whatever the conventions of the view's other files."""
        if is_list_type(array.type):
            elements = self._format_values(array.values).fill_null("")
            lists = pa.ListArray.from_arrays(array.offsets, elements, mask=array.is_null())
            return pc.binary_join(lists, CODE_SEPARATOR)
        texts = convert_to_text(format_decimals(array))
        if pa.types.is_floating(array.type):
            is_integer = pc.and_(pc.equal(array, pc.floor(array)), pc.less(pc.abs(array), 2.0**53))
            integers = pc.if_else(is_integer, array, None).cast(pa.int64())
            texts = pc.coalesce(convert_to_text(integers), texts)
        if is_numeric_type(array.type) and pc.match_substring(texts, ".").true_count:
            self.has_formatted_fraction = True
            texts = pc.replace_substring_regex(texts, r"^(-?[1-9]\d{0,2}\.\d{3})$", r"\10")
            texts = pc.replace_substring(texts, ".", self._options.decimal_separator or ".")
        return texts


def describe_key_token(text: str) -> str:
    return (
        f"{text!r} is a --null token, which never applies to the key; if it marks a missing key, "
        f"use nullif(..., {text!r}) or exclude it in the query"
    )


def create_parser(column: Column, conventions: Conventions) -> CodeParser | ValueParser:
    return (CodeParser if column.type == "codes" else ValueParser)(column, conventions)


def unify_types(cleaners: Sequence[ColumnCleaner]) -> pa.DataType:
    """Give the `cleaners` of one column in several files a common type, and return it."""
    types = [it.data_type for it in cleaners]
    if find_common_type(types) == pa.string():
        # A writer gives a column without values an arbitrary type.
        has_list = any(map(is_list_type, types))
        for cleaner in cleaners:
            if (has_list or cleaner.data_type != pa.string()) and not cleaner.has_values():
                cleaner.data_type = pa.null()
        types = [it.data_type for it in cleaners]
    common_type = find_common_type(types)
    for cleaner in cleaners:
        cleaner.common_type = common_type
    # A column or a list that has only nulls takes its type from another file.
    return common_type or min(
        types, key=lambda it: (it == pa.null(), it == pa.list_(pa.null())), default=pa.string()
    )


def find_common_type(data_types: list[pa.DataType]) -> pa.DataType | None:
    """Return None if DuckDB unifies `data_types` without changing a value."""
    data_types = [it for it in data_types if it not in (pa.null(), pa.list_(pa.null()))]
    scales = [it.scale for it in data_types if pa.types.is_decimal(it)]
    has_wide_decimal = any(getattr(it, "precision", 0) > MAX_DECIMAL_DIGITS for it in data_types)
    if len(set(map(_get_type_family, data_types))) <= 1 and not has_wide_decimal:
        return None
    if all(map(is_list_type, data_types)):
        element_type = find_common_type([it.value_type for it in data_types])
        return pa.list_(element_type) if element_type else None
    if all(pa.types.is_date(it) or pa.types.is_timestamp(it) for it in data_types):
        return pa.timestamp("us")
    if not all(map(is_numeric_type, data_types)):
        return pa.string()
    if any(map(pa.types.is_floating, data_types)):
        return pa.float64()
    # DuckDB would round to a lower scale or to a double. Arrow's cast fails instead of rounding.
    return pa.decimal128(MAX_DECIMAL_DIGITS, min(max(scales), MAX_COMMON_SCALE))


def _get_type_family(data_type: pa.DataType) -> Hashable:
    if is_list_type(data_type):
        return "list", _get_type_family(data_type.value_type)
    return "integer" if pa.types.is_integer(data_type) else str(data_type)


def _get_staged_type(source: Source, header: str, field_names: Collection[str]) -> pa.DataType:
    data_type = source.get_column_type(header)
    if data_type in BINARY_TYPES and _has_binary_identifiers(source, header):
        return pa.binary()
    return _normalize_type(data_type, field_names)


def _get_opaque_type(field: pa.Field, field_names: Collection[str]) -> pa.DataType | None:
    """A binary or duration field outside `field_names` is not converted, but still compares."""
    if spelling.fold_name(field.name) in field_names:
        return None
    if pa.types.is_duration(field.type):
        return pa.duration("us")
    data_type = field.type.value_type if pa.types.is_dictionary(field.type) else field.type
    return pa.binary() if data_type in BINARY_TYPES else None


def _normalize_type(data_type: pa.DataType, field_names: Collection[str]) -> pa.DataType:
    if is_list_type(data_type):
        return pa.list_(_normalize_type(data_type.value_type, field_names))
    if pa.types.is_struct(data_type):
        return pa.struct(
            (it.name, _get_opaque_type(it, field_names) or _normalize_type(it.type, field_names))
            for it in data_type
        )
    if pa.types.is_map(data_type):
        return pa.map_(data_type.key_type, _normalize_type(data_type.item_type, field_names))
    if pa.types.is_duration(data_type):
        return pa.duration("us")
    if pa.types.is_timestamp(data_type):
        return pa.timestamp(data_type.unit)
    return pa.string() if is_text_type(data_type) else data_type


def _has_binary_identifiers(source: Source, header: str) -> bool:
    """Return whether a binary column holds hashes or GUIDs: bytes of one length, and not UTF-8."""
    lengths: set[int] = set()
    is_utf8 = True
    for batch in source.read_batches([header]):
        array = batch.table[header].cast(pa.large_binary())
        lengths.update(pc.unique(pc.binary_length(array)).drop_null().to_pylist())
        if len(lengths) > 1 or any(it < MIN_BINARY_IDENTIFIER_BYTES for it in lengths):
            return False
        try:
            array.cast(pa.large_string())
        except pa.ArrowInvalid:
            is_utf8 = False
    return not is_utf8


def _replace_with_null(array: pa.Array, mask: pa.Array) -> pa.Array:
    return pc.if_else(mask, None, array) if mask.true_count else array
