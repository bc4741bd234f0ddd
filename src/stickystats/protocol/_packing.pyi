import numpy as np
from numpy.typing import NDArray

def pack_values(values: bytes, size_bytes: int, /) -> bytes | None:
    """Return the int64 `values` in exactly `size_bytes`, or None if they do not fit."""

def unpack_rows(
    packed: bytes | NDArray[np.uint8], values: NDArray[np.int64], row_count: int, /
) -> int:
    """Decode each row of `packed` into that of `values`. Both are C-contiguous.

    Return the index of the first malformed row, or else `row_count`.
    """
