"""Checks and converts a caller's arguments, so that no invalid one acts as a default."""

import math
from collections.abc import Mapping
from decimal import Decimal
from numbers import Real
from typing import Any

import msgspec

from stickystats.client.errors import ConfigurationError, InvalidRequest

# By a NumPy float's size in bytes, the significant digits of a decimal that it always preserves.
_PRESERVED_DIGITS = {2: 3, 4: 6}


def _convert_numpy_float(name: str, value: Any) -> float:
    """A float32 stands for its shortest decimal, not for its exact binary value."""
    number = float(str(value))
    digit_count = _PRESERVED_DIGITS.get(value.dtype.itemsize) if ".edges[" in name else None
    if digit_count and not number.is_integer() and number != float(f"{number:.{digit_count}g}"):
        raise InvalidRequest(
            f"{name} is ambiguous: {number} has more than the {digit_count} digits that a "
            f"{value.dtype} preserves; compute the edges in float64, or write them as strings"
        )
    return number


def _convert_numpy_scalar(name: str, value: Any) -> Any:
    """`tolist` returns a duration or a time of a fine unit as a bare count of that unit."""
    if value.dtype.kind == "m":
        raise InvalidRequest(f"{name} must be a number, such as of days, not the duration {value}")
    if value.dtype.kind == "M" and isinstance(value.tolist(), int):
        value = value.astype("datetime64[us]")
    return _convert_numpy_float(name, value) if value.dtype.kind == "f" else value.tolist()


def _get_sort_key(item: object) -> tuple[bool, Any]:
    return (False, item) if isinstance(item, Real | Decimal) else (True, str(item))


def convert_argument(name: str, value: Any) -> Any:
    """Return `value` as JSON values. The encoder would write NaN as null, which means absent."""
    if value is None or type(value) in (str, int, bool):
        return value
    if isinstance(value, msgspec.Struct):
        config = value.__struct_config__
        tag = {config.tag_field: config.tag} if config.tag_field else {}
        fields = msgspec.structs.asdict(value)
        value = {**tag, **{key: item for key, item in fields.items() if item is not None}}
    if isinstance(value, Mapping):
        return {str(key): convert_argument(f"{name}.{key}", item) for key, item in value.items()}
    if getattr(value, "ndim", 0) > 0:
        return convert_argument(name, list(value.__array__()))  # Its items keep their dtype.
    if isinstance(value, set | frozenset):
        if name.endswith(".cases") and len(value) > 1:
            raise InvalidRequest(f"{name} must be a list, not a set: the order of cases matters")
        value = sorted(value, key=_get_sort_key)  # A set's own order differs between processes.
    if isinstance(value, list | tuple | range):
        return [convert_argument(f"{name}[{index}]", item) for index, item in enumerate(value)]
    if isinstance(value, bytes | bytearray | memoryview):  # The encoder would write base64.
        raise InvalidRequest(f"{name} must not have type {type(value).__name__}")
    try:
        if value != value or value in (math.inf, -math.inf):  # The first is true for NaT too.
            raise InvalidRequest(f"{name} must not be {value}")
        if not hasattr(value, "dtype"):
            return msgspec.to_builtins(value)
        return msgspec.to_builtins(_convert_numpy_scalar(name, value))
    except (TypeError, ValueError, ArithmeticError):
        raise InvalidRequest(f"{name} must not have type {type(value).__name__}") from None


def convert_mapping(name: str, value: Any) -> dict[str, Any]:
    """`dict` alone would take an empty string or list for an empty mapping."""
    if not hasattr(value, "keys") and not value:
        raise TypeError(f"{name} must be a mapping, got {value!r}")
    return dict(value)


def check_text(name: str, value: object) -> None:
    if not (isinstance(value, str) and value):
        raise InvalidRequest(f"{name} must be a non-empty string, got {value!r}")


def check_duration(name: str, value: object) -> None:
    if not isinstance(value, Real) or not float(value) >= 0:
        raise ConfigurationError(f"{name} must be a non-negative number of seconds, got {value!r}")


def read_flag(name: str, value: object) -> bool:
    """NaN and "false" are true in a condition, so only a boolean or None is accepted."""
    if value not in (None, False, True):
        raise ValueError(f"{name} must be True or False, got {value!r}")
    return bool(value)
