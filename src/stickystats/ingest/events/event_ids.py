"""Hashes of the source's fields that identify an event. They are compared, and never stored."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from stickystats.ingest.values.arrays import (
    BINARY_TYPES,
    compute_polynomial_hashes,
    convert_to_text,
    format_decimals,
    get_string_buffers,
    is_numeric_type,
)
from stickystats.ingest.values.ids import NULL_ID, cast_plain_ids
from stickystats.query.schema.codes import COMMON_NULL_TOKENS
from stickystats.store.build.output import Array

EVENT_ID_FIELD = "#event_id"  # As uint64.
NO_ID = 0  # The result of `combine_fields` if every field is null.

_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
_HALF_BITS = np.uint64(32)
_TEXTS_PER_SLICE = 1 << 13  # Hashing takes about 30 bytes of memory per byte of text.
_NULL_TEXTS = pa.array(["", *sorted(COMMON_NULL_TOKENS)])
_UUID_PATTERN = r"[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}"
_HEXADECIMAL_PATTERN = r"^(?:0x|\{)?(?:" + _UUID_PATTERN + r"|(?:[0-9a-f]{2}){16,})\}?$"


def mix_hashes(hashes: Array, values: Array) -> Array:
    """For equal `hashes`, the result is injective in the integers `values`."""
    mixed: Array = (hashes ^ values.astype(np.uint64)) * _MULTIPLIER
    mixed ^= mixed >> _HALF_BITS
    mixed *= _MULTIPLIER
    mixed ^= mixed >> _HALF_BITS
    return mixed


def combine_fields(fields: Sequence[Array]) -> Array:
    hashes = np.zeros(len(fields[0]), np.uint64)
    for values in fields:
        hashes = mix_hashes(hashes, values)
    return hashes


def hash_field(array: pa.Array) -> Array:
    """Ignore the type, zero padding, outer spaces and hex spelling. Raises ColumnTypeError."""
    array = array.storage if isinstance(array, pa.ExtensionArray) else array
    array = array.dictionary_decode() if pa.types.is_dictionary(array.type) else array
    if is_binary := array.type in BINARY_TYPES or pa.types.is_fixed_size_binary(array.type):
        array = array.cast(pa.binary()).view(pa.string())  # A UUID's bytes are not UTF-8.
    ids = cast_plain_ids(array if is_numeric_type(array.type) else convert_to_text(array))
    hashes = (ids ^ NULL_ID).astype(np.uint64)  # NULL_ID becomes NO_ID.
    other_rows = np.flatnonzero(ids == NULL_ID)
    for start in range(0, len(other_rows), _TEXTS_PER_SLICE):
        rows = other_rows[start : start + _TEXTS_PER_SLICE]
        texts = convert_to_text(format_decimals(array.take(rows))).fill_null("")
        is_text = pc.ascii_is_printable(texts) if is_binary else True
        texts = _decode_hexadecimal(pc.if_else(is_text, pc.ascii_trim_whitespace(texts), texts))
        texts = pc.replace_substring_regex(texts, r"(:\d\d)\.0+$", r"\1")  # As a timestamp's.
        has_value = ~np.asarray(pc.is_in(pc.ascii_lower(texts), _NULL_TEXTS))
        if has_value.any():
            hashes[rows[has_value]] = compute_polynomial_hashes(
                texts.filter(has_value), _MULTIPLIER
            )
    return hashes


def _decode_hexadecimal(texts: pa.Array) -> pa.Array:
    """Replace the text of each UUID or digest with its bytes, which a Parquet column may hold."""
    is_match = pc.match_substring_regex(texts, _HEXADECIMAL_PATTERN, ignore_case=True)
    if not is_match.true_count:
        return texts
    digits = pc.replace_substring_regex(texts.filter(is_match), "^0[xX]|[{}-]", "")
    lengths, data = get_string_buffers(digits)
    buffers = [
        np.cumsum(np.r_[0, lengths // 2], dtype=np.int32),
        bytes.fromhex(data.tobytes().decode()),
    ]
    decoded = pa.Array.from_buffers(pa.string(), len(digits), [None, *map(pa.py_buffer, buffers)])
    return pc.replace_with_mask(texts, is_match, decoded)
