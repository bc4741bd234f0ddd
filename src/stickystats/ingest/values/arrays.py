"""Types and conversions of Arrow arrays."""

import datetime
import zoneinfo

import msgspec
import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

BINARY_TYPES = (pa.binary(), pa.large_binary(), pa.binary_view())
# Arrow ignores a zone's recurring rule, so it has no daylight saving time after 2037.
_RECURRING_RULE_START_S = int(datetime.datetime(2037, 1, 1, tzinfo=datetime.UTC).timestamp())
_GREGORIAN_CYCLE_S = 146_097 * 86_400
_TRANSITION_RESOLUTION_S = 900
_TICKS_PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}


class ColumnTypeError(ValueError):
    """A source column's type cannot hold the schema column's values."""


def is_text_type(data_type: pa.DataType) -> bool:
    """Includes binary, because Impala writes strings without the UTF8 annotation."""
    if pa.types.is_dictionary(data_type):
        data_type = data_type.value_type
    return data_type in (pa.string(), pa.large_string(), pa.string_view(), *BINARY_TYPES)


def is_list_type(data_type: pa.DataType) -> bool:
    return isinstance(data_type, pa.ListType | pa.LargeListType | pa.FixedSizeListType)


def is_numeric_type(data_type: pa.DataType) -> bool:
    checks = (pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal)
    return any(check(data_type) for check in checks)


def replace_nan(array: pa.Array) -> pa.Array:
    return pc.if_else(pc.is_nan(array), None, array) if pa.types.is_floating(array.type) else array


def convert_to_text(array: pa.Array) -> pa.Array:
    """Cast to the text that a CSV export would hold: a float becomes its shortest spelling."""
    if pa.types.is_duration(array.type) or pa.types.is_interval(array.type):
        raise ColumnTypeError(
            "a duration is not a number until its unit is chosen; export it as a number, such "
            "as a count of days"
        )
    try:
        return replace_nan(array).cast(pa.string())
    except (pa.ArrowNotImplementedError, pa.ArrowInvalid) as error:
        raise ColumnTypeError(f"cannot read values of type {array.type}: {error}") from None


def convert_to_json(array: pa.Array) -> pa.Array:
    """Return each map or list of `array` as JSON text."""
    encode_value = msgspec.json.Encoder(decimal_format="number").encode
    try:
        values = array.to_pylist(maps_as_pydicts="strict")
        return pa.array([None if it is None else encode_value(it) for it in values], pa.string())
    except (KeyError, TypeError, ValueError, OverflowError) as error:
        raise ColumnTypeError(f"cannot read values of type {array.type} as JSON: {error}") from None


def convert_to_seconds(durations: pa.Array) -> pa.Array:
    """Return `durations` as exact decimals."""
    scale = len(str(_TICKS_PER_SECOND[durations.type.unit])) - 1
    return durations.cast(pa.int64()).cast(pa.decimal128(19)).view(pa.decimal128(19, scale))


def convert_to_local_time(array: pa.Array) -> pa.Array:
    """Return the timestamps of `array` in its time zone, with a type that has no zone."""
    local_times = pc.local_timestamp(array)
    ticks = array.cast(pa.int64()).fill_null(0).to_numpy()
    ticks_per_second = _TICKS_PER_SECOND[array.type.unit]
    elapsed_s = ticks // ticks_per_second - _RECURRING_RULE_START_S
    mask = elapsed_s >= 0
    if not mask.any() or array.type.tz.startswith(("+", "-", "UTC")):
        return local_times
    zone = zoneinfo.ZoneInfo(array.type.tz)
    intervals, indexes = np.unique(
        elapsed_s[mask] % _GREGORIAN_CYCLE_S // _TRANSITION_RESOLUTION_S, return_inverse=True
    )
    instants_s = (_RECURRING_RULE_START_S + intervals * _TRANSITION_RESOLUTION_S).tolist()
    offsets = [datetime.datetime.fromtimestamp(it, zone).utcoffset() for it in instants_s]
    offsets_s = np.array(offsets, "timedelta64[s]").astype(np.int64)[indexes]
    corrected = pa.array(ticks[mask] + offsets_s * ticks_per_second).cast(local_times.type)
    return pc.replace_with_mask(local_times, pa.array(mask), corrected)


def format_decimals(array: pa.Array) -> pa.Array:
    """Return decimals as text without trailing zeros, and any other array unchanged."""
    if not pa.types.is_decimal(array.type):
        return array
    texts = pc.replace_substring_regex(convert_to_text(array), r"^0E-\d+$", "0")
    return pc.replace_substring_regex(texts, r"(\.\d*[1-9])0+$|\.0+$", r"\1")


def format_exact_integers(array: pa.Array) -> pa.Array:
    """Return floats as text, with no exponent for an exact integer. Other arrays are unchanged."""
    if not pa.types.is_floating(array.type):
        return array
    floats = array.cast(pa.float64())
    is_exact = pc.and_(
        pc.equal(pc.floor(floats), floats),
        pc.less(pc.abs(floats), float(_get_exact_integer_limit(array.type))),
    )
    integers = pc.if_else(is_exact, floats, None).cast(pa.int64())
    return pc.coalesce(integers.cast(pa.string()), convert_to_text(array))


def _get_exact_integer_limit(float_type: pa.DataType) -> int:
    return 1 << (np.finfo(f"float{float_type.bit_width}").nmant + 1)


def convert_float_identifiers(array: pa.Array) -> pa.Array:
    """Cast floating-point keys or codes to integers. A fraction has lost its spelling."""
    if not pa.types.is_floating(array.type):
        return array
    try:
        return replace_nan(array).cast(pa.int64())
    except pa.ArrowInvalid:
        raise ColumnTypeError(
            "floating-point keys and codes must be integers, since 250.1 and 250.10 are one "
            "number; export the column as text"
        ) from None


def check_float_precision(array: pa.Array) -> None:
    """Raise ColumnTypeError if floating-point codes are so large that they may be rounded."""
    if pa.types.is_floating(array.type):
        limit = _get_exact_integer_limit(array.type)
        if (pc.max(pc.abs(array.cast(pa.float64()))).as_py() or 0) >= limit:
            raise ColumnTypeError(
                f"a {array.type.bit_width}-bit floating-point code of {limit:,} or more may have "
                "lost digits; export the column as text or as integers"
            )


def encode_dictionary(array: pa.Array) -> tuple[list[str], npt.NDArray[np.int32]]:
    """Return the distinct values as text, with "" for null, and each row's index into them."""
    if pa.types.is_dictionary(array.type) and len(array.dictionary) > len(array):
        array = array.dictionary_decode()  # The dictionary is that of a whole row group.
    if not pa.types.is_dictionary(array.type):
        try:
            array = pc.dictionary_encode(array)
        except pa.ArrowNotImplementedError:
            array = pc.dictionary_encode(convert_to_text(array))
    texts = [text or "" for text in convert_to_text(array.dictionary).to_pylist()]
    return [*texts, ""], array.indices.cast(pa.int32()).fill_null(len(texts)).to_numpy()


def get_string_buffers(strings: pa.Array) -> tuple[npt.NDArray[np.int32], npt.NDArray[np.uint8]]:
    """Return the byte lengths and the concatenated UTF-8 bytes of a string array."""
    _, offset_buffer, data = strings.buffers()
    offsets = np.frombuffer(offset_buffer, np.int32, len(strings) + 1, strings.offset * 4)
    return np.diff(offsets), np.frombuffer(data or b"", np.uint8)[offsets[0] : offsets[-1]]


def compute_polynomial_hashes(
    strings: pa.Array, multiplier: np.unsignedinteger
) -> npt.NDArray[np.unsignedinteger]:
    """Return Σ byte[i] * multiplier ** (i + 1) in the multiplier's type, per non-empty string."""
    lengths, data = get_string_buffers(strings)
    starts = np.cumsum(lengths, dtype=np.int32) - lengths
    positions = np.arange(len(data), dtype=np.int32) - np.repeat(starts, lengths)
    powers = np.cumprod(np.full(lengths.max(), multiplier), dtype=multiplier.dtype)
    hashes: npt.NDArray[np.unsignedinteger] = np.add.reduceat(
        powers.take(positions) * data, starts, dtype=multiplier.dtype
    )
    return hashes
