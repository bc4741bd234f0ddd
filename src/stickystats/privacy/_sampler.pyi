import numpy as np
from numpy.typing import NDArray

def add_keystream_noise(
    values: NDArray[np.int64], keystream: bytes, numerator: int, shift: int, proposal_scale: int, /
) -> bytes | None:
    """Return `values` plus noise as little-endian int64, or None if `keystream` is too short.

    If `proposal_scale` is 0: discrete Laplace with scale numerator / 2**shift. Otherwise: discrete
    Gaussian with sigma**2 = proposal_scale * numerator / 2**shift.
    """
