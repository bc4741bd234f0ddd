import numpy as np
from numpy.typing import NDArray

def fill_noise(
    output: NDArray[np.int64], keystream: bytes, numerator: int, shift: int, proposal_scale: int, /
) -> bool:
    """Fill `output` with noise; return False, leaving it undefined, if `keystream` is too short.

    If `proposal_scale` is 0: discrete Laplace with scale numerator / 2**shift. Otherwise: discrete
    Gaussian with sigma**2 = proposal_scale * numerator / 2**shift.
    """
