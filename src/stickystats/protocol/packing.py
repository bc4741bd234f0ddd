"""Packs a site's values into a size that follows from the statistics' definitions alone.

A compressor's output size would depend on the records. But each row adds to only one cell, so a
limit on the rows bounds the sum of all values, and so the length of their Rice code: 20,000
counts of 10**9 rows need 18 bits each, however the rows are distributed. See journal/packing.md.
"""

import math
from collections.abc import Sequence

import numpy as np

from stickystats.privacy.noise import get_distribution
from stickystats.protocol._packing import pack_values, unpack_rows
from stickystats.query.statistics.model import Statistic

__all__ = ["encode_reply_values", "get_packed_size", "pack_values", "unpack_rows", "unpack_values"]

MAX_ROW_COUNT = 2**30  # Above the limit of a store.
USUAL_MAX_ROW_COUNT = 2**25  # Saves 5 bits per value. A larger cohort may not fit.
MIN_PACKED_VALUES = 256
# The lowest of a release's noise values is below this many scales with a probability under 1e-9.
_TAIL_SCALES = {"epsilon": 32, "rho": 8}
_WORD_BYTES, _MAX_LOW_BITS = 8, 56  # As in _packing.c.


def get_packed_size(statistics: Sequence[Statistic], max_row_count: int) -> int:
    """Return the size in bytes of all values of `statistics`, or 0 to leave them as int64."""
    value_count = sum(statistic.value_count for statistic in statistics)
    if value_count < MIN_PACKED_VALUES or statistics[0].pooled:  # Masked values are uniform.
        return 0
    max_total = max_row_count * sum(statistic.sensitivity for statistic in statistics)
    max_total += value_count * max(map(_get_noise_limit, statistics))
    size_bytes = get_code_size(value_count, max_total)
    return size_bytes if size_bytes < _WORD_BYTES * value_count else 0


def get_code_size(value_count: int, max_total: int) -> int:
    """Return the size in bytes of values whose offsets from their minimum sum to `max_total`."""
    low_bit_count = min(max((max_total // value_count).bit_length() - 1, 0), _MAX_LOW_BITS)
    bit_count = value_count * (low_bit_count + 1) + max(max_total >> low_bit_count, value_count)
    return _WORD_BYTES * (3 + bit_count // 64)


def encode_reply_values(values: bytes, packed_size_bytes: int) -> bytes:
    """An overflow gives zeros, which do not unpack, so that the reply's size reveals nothing."""
    if not 0 < packed_size_bytes < len(values):
        return values
    zeros = bytes(packed_size_bytes)  # Allocated in both cases, so that they take the same time.
    return pack_values(values, packed_size_bytes) or zeros


def unpack_values(packed: bytes, value_count: int) -> bytes:
    values = np.empty(value_count, np.int64)
    if not unpack_rows(packed, values, 1):
        raise ValueError(f"{len(packed)} packed bytes do not hold value_count={value_count} values")
    return values.tobytes()


def _get_noise_limit(statistic: Statistic) -> int:
    parameter = get_distribution(statistic.cost, statistic.sensitivity).parameter
    scale = math.sqrt(parameter) if statistic.cost.unit == "rho" else float(parameter)
    return math.ceil(_TAIL_SCALES[statistic.cost.unit] * scale)
