"""The 95% margin of a sum of independent noise values, one per site.

Margins appear in documents, so they must not depend on the platform. This module uses integers
and `decimal`, whose operations are correctly rounded, and never the C library's `exp` or `erf`.
"""

import decimal
import math
from decimal import Decimal
from fractions import Fraction
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from stickystats.privacy.amounts import Cost
from stickystats.privacy.noise import get_distribution

_CONTEXT = decimal.Context(
    prec=48,
    rounding=decimal.ROUND_HALF_EVEN,
    Emin=decimal.MIN_EMIN,
    Emax=decimal.MAX_EMAX,
    traps=[decimal.InvalidOperation, decimal.DivisionByZero, decimal.Overflow],
)
_TAIL_PROBABILITY = Decimal("0.025")
# The standard normal distribution's 97.5% quantile, rounded up.
_NORMAL_QUANTILE = Decimal("1.95996399")
# From here on, a sum of discrete Gaussians is a discrete Gaussian to a relative error near 1e-17.
_MIN_SMOOTH_VARIANCE = 4
_PROBABILITY_BITS = 31
# No roster is larger, so only totals over cells use the normal approximation, and no document.
_MAX_EXACT_TERM_COUNT = 1000


@lru_cache(maxsize=4096)
def get_sum_margin(cost: Cost, sensitivity: int, site_count: int) -> int:
    """Return an integer m with P(|sum of `site_count` noise values| <= m) >= 0.95.

    It is the smallest such integer, or for the Gaussian at most 1 above it. Beyond 1,000 values it
    is the normal approximation, widened by 0.1% for the remaining excess kurtosis.
    """
    if site_count < 1:
        raise ValueError(f"site_count={site_count} must be positive")
    parameter = get_distribution(cost, sensitivity).parameter
    with decimal.localcontext(_CONTEXT):
        if site_count > _MAX_EXACT_TERM_COUNT:
            variance = _convert_to_decimal(parameter)
            if cost.unit == "epsilon":
                ratio = (-1 / variance).exp()
                variance = 2 * ratio / (1 - ratio) ** 2
            return math.ceil(Decimal("1.001") * _NORMAL_QUANTILE * (variance * site_count).sqrt())
        if cost.unit == "epsilon":
            return _find_laplace_margin(_convert_to_decimal(parameter), site_count)
        if parameter < _MIN_SMOOTH_VARIANCE:
            return _convolve_gaussian_margin(_convert_to_decimal(parameter), site_count)
        # The density is convex in the tail, so the mass above m is below its integral from m + 1/2.
        deviation = _convert_to_decimal(parameter * site_count).sqrt()
        return math.ceil(_NORMAL_QUANTILE * deviation - Decimal("0.5"))


def _convert_to_decimal(value: Fraction) -> Decimal:
    return Decimal(value.numerator) / value.denominator


def _find_laplace_margin(scale: Decimal, site_count: int) -> int:
    """Solve tail(m) = 0.025 by Newton's method on the logarithm, then step to the exact integer."""
    ratio = (-1 / scale).exp()
    margin = int(_NORMAL_QUANTILE * (2 * site_count * ratio).sqrt() / (1 - ratio))
    while True:
        tail, next_tail = (_get_laplace_tail(ratio, site_count, m) for m in (margin, margin + 1))
        if next_tail <= _TAIL_PROBABILITY < tail:
            return margin + 1
        if margin == 0 and tail <= _TAIL_PROBABILITY:
            return 0
        # The tail is log-concave, so after the first step the iterates only descend to the root.
        step = math.floor((tail / _TAIL_PROBABILITY).ln() / (tail / next_tail).ln())
        margin = max(margin + (step or -1), 0)


def _get_laplace_tail(ratio: Decimal, site_count: int, margin: int) -> Decimal:
    """Return P(sum > margin) for discrete Laplace terms with P(x) proportional to ratio**|x|.

    With q = ratio, p = 1 - q and n = site_count, the sum is A - B, where each counts the failures
    before success n in trials that succeed with probability p. A > B + margin exactly if A's trials
    have fewer than n successes during their first B + margin + 1 failures. The successes during B
    failures have the generating function ((1 - p z) / (1 + q - z))**n, whose coefficients obey a
    three-term recurrence. Those during the other margin + 1 failures are negative binomial.
    """
    success, pole = 1 - ratio, 1 + ratio
    negative_binomial_cdf = []
    term, total = ratio ** (margin + 1), Decimal(0)
    for count in range(1, site_count + 1):
        total += term
        negative_binomial_cdf.append(total)
        term = term * success * (margin + count) / count

    constant, slope = site_count * ratio * ratio, 1 + success * pole
    tail, previous, coefficient = Decimal(0), Decimal(0), pole**-site_count
    for index, probability in enumerate(reversed(negative_binomial_cdf)):
        tail += coefficient * probability
        following = (constant + slope * index) * coefficient - success * (index - 1) * previous
        previous, coefficient = coefficient, following / (pole * (index + 1))
    return tail


def _convolve_gaussian_margin(variance: Decimal, site_count: int) -> int:
    """Convolve fixed-point probabilities. All are rounded down, so coverage is a lower bound."""
    weights = [(-value * value / (2 * variance)).exp() for value in range(-24, 25)]
    multiplier = 2**_PROBABILITY_BITS / sum(weights, Decimal(0))
    power = np.array([int(weight * multiplier) for weight in weights], dtype=np.int64)
    probabilities = np.array([2**_PROBABILITY_BITS], dtype=np.int64)
    for bit in range(site_count.bit_length()):
        if bit:
            power = _convolve_probabilities(power, power)
        if site_count >> bit & 1:
            probabilities = _convolve_probabilities(probabilities, power)
    upper_half = probabilities[len(probabilities) // 2 :]
    coverage = 2 * np.cumsum(upper_half) - upper_half[0]
    return int(np.searchsorted(100 * coverage, 95 << _PROBABILITY_BITS))


def _convolve_probabilities(left: NDArray[np.int64], right: NDArray[np.int64]) -> NDArray[np.int64]:
    result: NDArray[np.int64] = np.convolve(left, right) >> _PROBABILITY_BITS
    nonzero_indexes = np.flatnonzero(result)
    return result[nonzero_indexes[0] : nonzero_indexes[-1] + 1]
