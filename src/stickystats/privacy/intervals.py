"""Estimates and 95% intervals for the noise, from sums pooled over sites.

Results appear in documents. They use only element-wise IEEE 754 operations that are correctly
rounded (+, -, *, /, sqrt) in a fixed order, so every machine computes the same bits.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from stickystats.privacy.amounts import Cost
from stickystats.privacy.tails import get_sum_margin

FloatArray = NDArray[np.float64]
PerCell = float | NDArray[Any]  # One number for all cells, or one for each.

# The variance of values in [0, 1] is at most 1/4.
_MAX_UNIT_VARIANCE = 0.25


class Estimates(NamedTuple):
    """Per cell. Where the noisy count is not positive, `estimate` is NaN and the interval spans
    every possible value."""

    estimate: FloatArray
    low: FloatArray
    high: FloatArray

    def multiply(self, factor: PerCell) -> "Estimates":
        return Estimates(self.estimate * factor, self.low * factor, self.high * factor)


class Moments(NamedTuple):
    """In units (squared, for `variance`). `mean` is an offset from the lower clamp."""

    mean: Estimates
    variance: Estimates
    standard_deviation: Estimates


def get_count_margin(cost: Cost, site_count: int) -> int:
    """Return the half-width of the 95% interval of a count pooled over `site_count` sites."""
    return get_sum_margin(cost, 1, site_count)


def get_mean_fractions(sums: NDArray[Any]) -> FloatArray:
    """Return (mean - lower) / (upper - lower) per row [sum(x - lower), sum(upper - x)], or NaN."""
    from_lower, to_upper = _split_columns(sums)
    return np.clip(from_lower / _get_positive_total([from_lower, to_upper]), 0.0, 1.0)


def get_variance_fractions(sums: NDArray[Any]) -> FloatArray:
    """Return variance / (upper - lower)**2 per row [sum(2ab), sum(a**2), sum(b**2)], or NaN.

    Here a = x - lower and b = upper - x. The variance divides by the count, not the count minus 1.
    """
    columns = _split_columns(sums)
    total = _get_positive_total(columns)
    mean = _get_center(columns, total)
    variance = _combine_columns(columns, _get_deviation_weights(mean)) / total
    return np.clip(variance, 0.0, _MAX_UNIT_VARIANCE)


def estimate_means(sums: NDArray[Any], cost: Cost, sensitivity: int, site_count: int) -> Estimates:
    """Estimate means, as offsets from `lower` in units, from pooled `sums` of shape (cells, 2)."""
    return bound_means(sums, get_noise_radius(cost, sensitivity, site_count), sensitivity)


def bound_means(sums: NDArray[Any], radius: PerCell, sensitivity: PerCell) -> Estimates:
    """As `estimate_means`, for cells that may belong to different statistics."""
    low, high = _solve_fieller(_split_columns(sums), [1.0, 0.0], radius)
    return clip_interval(get_mean_fractions(sums), low, high, 1.0).multiply(sensitivity)


def estimate_moments(sums: NDArray[Any], cost: Cost, width: int, site_count: int) -> Moments:
    """Estimate moments from pooled `sums` of shape (cells, 3), where `width` is upper - lower."""
    radius = get_noise_radius(cost, width * width, site_count)
    columns = _split_columns(sums)
    center = _get_center(columns, _get_positive_total(columns))
    mean = clip_interval(center, *_solve_fieller(columns, [0.5, 1.0, 0.0], radius), 1.0)

    # The squared deviation from a fixed center is a ratio of linear forms, as a mean is. The true
    # center is unknown and moves both that ratio and its noise, so the interval is the hull over
    # the mean's estimate and bounds. One center alone covers as little as 93% near a clamp.
    low, high = _solve_fieller(columns, _get_deviation_weights(center), radius)
    for bound in (mean.low, mean.high):
        other_low, other_high = _solve_fieller(columns, _get_deviation_weights(bound), radius)
        low, high = np.minimum(low, other_low), np.maximum(high, other_high)
    variance = clip_interval(get_variance_fractions(sums), low, high, _MAX_UNIT_VARIANCE)
    return Moments(
        mean.multiply(width),
        variance.multiply(width * width),
        Estimates(*map(np.sqrt, variance)).multiply(width),
    )


def get_noise_radius(cost: Cost, sensitivity: int, site_count: int) -> float:
    """Return r with P(|w . noise| <= r |w|) >= 0.95 for any weights w on a cell's pooled sums.

    Mixing independent sums thins the tails, so one sum alone is the worst case. The added 1 covers
    the spacing of the integers, which a mixture does not share.
    """
    return float(get_sum_margin(cost, sensitivity, site_count) + 1)


def _split_columns(sums: NDArray[Any]) -> list[FloatArray]:
    return [sums[..., index].astype(np.float64) for index in range(sums.shape[-1])]


def _combine_columns(
    columns: Sequence[FloatArray], weights: Sequence[FloatArray | float]
) -> FloatArray:
    result = columns[0] * weights[0]
    for column, weight in zip(columns[1:], weights[1:], strict=True):
        result += column * weight
    return result


def _get_positive_total(columns: Sequence[FloatArray]) -> FloatArray:
    """Return the noisy count times the sensitivity, or NaN where it is not positive."""
    total = _combine_columns(columns, [1.0] * len(columns))
    total[total <= 0] = np.nan
    return total


def _get_center(columns: Sequence[FloatArray], total: FloatArray) -> FloatArray:
    # a**2 + ab = a * width, and the three sums total count * width**2.
    return np.clip((columns[1] + 0.5 * columns[0]) / total, 0.0, 1.0)


def _get_deviation_weights(center: FloatArray) -> list[FloatArray]:
    """Return the weights on [2ab, a**2, b**2] that give (a - center * width)**2."""
    complement = 1.0 - center
    return [-center * complement, complement * complement, center * center]


def _solve_fieller(
    columns: Sequence[FloatArray], weights: Sequence[FloatArray | float], radius: PerCell
) -> tuple[FloatArray, FloatArray]:
    """Bound the ratio v = sum(weight * column) / sum(column) by Fieller's method.

    At the true v, sum((weight - v) * column) is noise alone, so v is accepted if that is at most
    radius * |weight - v|. The bounds are NaN if the denominator is too near zero to bound v.
    """
    count = len(columns)
    weight_mean: FloatArray | float = 0.0
    for weight in weights:
        weight_mean = weight_mean + weight / count
    centered_weights = [weight - weight_mean for weight in weights]
    spread: FloatArray | float = 0.0
    for weight in centered_weights:
        spread = spread + weight * weight

    total = _get_positive_total(columns)
    numerator = _combine_columns(columns, centered_weights)
    leading = total * total - count * radius * radius
    leading[leading <= 0] = np.nan
    root = radius * np.sqrt(count * numerator * numerator + spread * leading)
    product = numerator * total
    return weight_mean + (product - root) / leading, weight_mean + (product + root) / leading


def clip_interval(
    estimate: FloatArray, low: FloatArray, high: FloatArray, maximum: float
) -> Estimates:
    """Clip to [0, maximum]; `fmax` and `fmin` turn a NaN bound into the end of that range."""
    low = np.fmin(np.fmin(np.fmax(low, 0.0), maximum), estimate)
    high = np.fmax(np.fmax(np.fmin(high, maximum), 0.0), estimate)
    return Estimates(estimate, low, high)
