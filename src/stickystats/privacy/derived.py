"""Estimates and 95% intervals from sums of released integers, optionally with sampling error.

Sampling error treats the rows as independent draws from a larger population. No result of this
module appears in a document.
"""

import math
from collections.abc import Sequence
from statistics import NormalDist
from typing import NamedTuple

import numpy as np

from stickystats.privacy import intervals
from stickystats.privacy.amounts import Cost
from stickystats.privacy.intervals import Estimates, FloatArray
from stickystats.privacy.tails import get_sum_margin

NORMAL_QUANTILE = NormalDist().inv_cdf(0.975)
# Below this row count, a sample's own standard deviation is too unreliable for an interval.
_MIN_NORMAL_ROW_COUNT = 30
# In rows. Without it, a score interval covers less than 95% where a few rows have the outcome.
CONTINUITY_CORRECTION = 0.5


class Noise(NamedTuple):
    """The noise in a sum of `term_count` released integers."""

    cost: Cost
    sensitivity: int
    term_count: int

    def repeat(self, factor: int) -> "Noise":
        return self._replace(term_count=self.term_count * factor)

    def get_radius(self, sum_count: int) -> float:
        """Bound 95% of the noise in the total of `sum_count` such sums, in rows.

        Tails become thinner as terms are added, so the margin of the next lower power of two
        scales up to a bound, and a histogram needs only a logarithmic number of exact margins.
        """
        if sum_count == 0:
            return 0.0
        exact_count = 1 << (sum_count.bit_length() - 1)
        margin = get_sum_margin(*self.repeat(exact_count))
        return (margin + 1) * math.sqrt(sum_count / exact_count) / self.sensitivity


def convert_to_counts(sums: FloatArray, noise: Noise) -> tuple[FloatArray, Noise]:
    """Return row counts and their noise. The last dimension of `sums` holds a cell's integers."""
    return sums.sum(axis=-1) / noise.sensitivity, noise.repeat(sums.shape[-1])


def estimate_counts(sums: FloatArray, noise: Noise) -> Estimates:
    """Return whole, unclipped row counts."""
    counts, noise = convert_to_counts(sums, noise)
    margin = get_sum_margin(*noise) / noise.sensitivity
    return Estimates(np.rint(counts), np.floor(counts - margin), np.ceil(counts + margin))


def estimate_count_operands(counts: FloatArray, noise: Noise, sampling_error: bool) -> Estimates:
    """Return counts for a difference or ratio, with Poisson's score interval as sampling error.

    An integer margin of 0 would imply no variance, so the noise is bounded by its radius.
    """
    below = above = np.zeros_like(counts)
    if sampling_error:
        observed, offset = np.maximum(counts, 0.0), NORMAL_QUANTILE / 2
        lowest = np.sqrt(np.maximum(observed - CONTINUITY_CORRECTION, 0.0) + offset**2) - offset
        highest = np.sqrt(observed + CONTINUITY_CORRECTION + offset**2) + offset
        below, above = observed - lowest**2, highest**2 - observed
    radius = noise.get_radius(1)
    return Estimates(counts, counts - np.hypot(radius, below), counts + np.hypot(radius, above))


def estimate_remaining_counts(sums: FloatArray, noise: Noise) -> Estimates:
    """Return the row count of each cell and all later ones. Cells are the first dimension.

    Each step sums only the cells that remain, which has less noise than a subtraction.
    """
    steps = [
        estimate_counts(total, noise.repeat(len(sums) - index))
        for index, total in enumerate(np.cumsum(sums[::-1], axis=0)[::-1])
    ]
    return Estimates(*map(np.array, zip(*steps, strict=True)))


def estimate_proportions(
    parts: FloatArray,
    totals: FloatArray,
    part_radius: FloatArray | float,
    rest_radius: FloatArray | float,
    sampling_error: bool,
) -> Estimates:
    """Estimate parts / totals, where the part and the rest (total - part) have independent noise.

    A proportion p is accepted if (part - p * total)**2 is at most
    ((1 - p) * part_radius)**2 + (p * rest_radius)**2 + z**2 * total * p * (1 - p).
    This is Fieller's interval without the last (sampling) term, and Wilson's with it alone. The
    sampling term comes with a continuity correction.
    """
    totals = np.where(totals > 0, totals, np.nan)
    part_term, rest_term = part_radius**2, rest_radius**2
    sampling_term = NORMAL_QUANTILE**2 * totals * sampling_error
    leading = totals**2 - part_term - rest_term
    leading = np.where(leading > 0, leading + sampling_term, np.nan)
    correction = CONTINUITY_CORRECTION * sampling_error

    def solve_bound(sign: int) -> FloatArray:
        corrected = parts + sign * correction
        rests = totals - corrected
        center = corrected * totals - part_term + sampling_term / 2
        # The discriminant is expanded, because its two products cancel for large totals.
        discriminant = part_term * (rests**2 - rest_term) + rest_term * corrected**2
        discriminant += sampling_term * (corrected * rests + sampling_term / 4)
        bound: FloatArray = (center + sign * np.sqrt(np.maximum(discriminant, 0.0))) / leading
        return bound

    estimate, low, high = np.clip(parts / totals, 0.0, 1.0), solve_bound(-1), solve_bound(1)
    # An interval outside [0, 1] would be clipped to one point, so it keeps its half-width.
    half_width = np.abs(high - low) / 2
    low, high = np.where(low >= 1, 1 - half_width, low), np.where(high <= 0, half_width, high)
    # If the corrected part lies outside [0, total], its root is not a bound.
    low = np.where(parts <= correction, 0.0, low)
    high = np.where(totals - parts <= correction, 1.0, high)
    return intervals.clip_interval(estimate, low, high, 1.0)


def get_ratio_margins(
    ratios: FloatArray, totals: FloatArray, weights: Sequence[float], radii: Sequence[float]
) -> FloatArray:
    """Return the unclipped noise margins of weighted averages, to first order.

    Each ratio is sum(weight * term) / total, where the terms have the noise radii `radii`.
    """
    variances = (np.subtract.outer(ratios, weights) * radii) ** 2
    margins: FloatArray = np.sqrt(variances.sum(axis=-1)) / np.where(totals > 0, totals, np.nan)
    return margins


def estimate_quantiles(
    counts: FloatArray,
    probabilities: Sequence[float],
    noise: Noise,
    sampling_error: bool,
) -> Estimates:
    """Return arrays (groups, probabilities) of positions from `counts` of shape (groups, bins).

    Position i is edge i. The interval spans every bin that the intervals of the cumulative
    proportions allow, so it holds for any distribution within a bin. Only the estimate
    interpolates.
    """
    bin_count = counts.shape[1]
    radii = np.array([noise.get_radius(size) for size in range(bin_count + 1)])
    cumulative = np.pad(np.cumsum(counts, axis=1), ((0, 0), (1, 0)))
    cdf = estimate_proportions(cumulative, cumulative[:, -1:], radii, radii[::-1], sampling_error)
    # Sorting makes the noisy distribution function monotone, without a bias to either side.
    monotone_cdf = np.sort(cdf.estimate, axis=1)
    group_indexes = np.arange(len(counts))
    columns = []
    for probability in probabilities:
        first_bins = np.argmax(cdf.high[:, 1:] >= probability, axis=1)
        last_bins = bin_count - 1 - np.argmax(cdf.low[:, -2::-1] <= probability, axis=1)
        low, high = first_bins, last_bins + 1
        bins = np.argmax(monotone_cdf[:, 1:] >= probability, axis=1)
        below, above = monotone_cdf[group_indexes, bins], monotone_cdf[group_indexes, bins + 1]
        positions = bins + (probability - below) / (above - below)
        columns.append((np.clip(positions, low, high), low, high))
    return Estimates(*np.array(columns).transpose(1, 2, 0))


def estimate_means(sums: FloatArray, noise: Noise, sampling_error: bool) -> Estimates:
    """Return offsets from the lower clamp, in units, from `sums` of shape (groups, 2).

    The sums do not reveal the spread, so the sampling error is that of the widest distribution
    with this mean: all rows at the two clamps.
    """
    if not sampling_error:
        return _expand_points(intervals.estimate_means(sums, *noise), noise.sensitivity)
    fractions, radius = sums / noise.sensitivity, noise.get_radius(1)
    estimates = estimate_proportions(fractions[:, 0], fractions.sum(axis=1), radius, radius, True)
    return estimates.multiply(noise.sensitivity)


def estimate_moments(
    sums: FloatArray, noise: Noise, width: int, sampling_error: bool
) -> tuple[Estimates, Estimates]:
    """Return means (from the lower clamp) and standard deviations from `sums` (groups, 3)."""
    means, _, deviations = intervals.estimate_moments(sums, noise.cost, width, noise.term_count)
    means, deviations = _expand_points(means, width), _expand_points(deviations, width / 2)
    if not sampling_error:
        return means, deviations
    row_counts = np.maximum(convert_to_counts(sums, noise)[0], 1.0)
    # The correction makes the normal quantile Student's, with the divisor count - 1.
    scale = NORMAL_QUANTILE * (1 + 2 / row_counts) / np.sqrt(row_counts)
    spread = np.where(row_counts < _MIN_NORMAL_ROW_COUNT, width / 2, deviations.high)

    def get_mean_margin(clamp_distance: FloatArray) -> FloatArray:
        # A sample can lack the rare rows at a clamp. A mean that they move by m has a variance
        # that is larger by up to m * clamp_distance, as in Wilson's interval.
        shift = scale**2 * clamp_distance / 2
        margin: FloatArray = shift + np.hypot(shift, scale * spread)
        return margin

    # The fourth moment is not released. It is at most the variance times the largest squared
    # deviation, which bounds a standard deviation's standard error by distance / (2 sqrt(count)).
    # The upper bound uses its own variance in that product, since the sample's can be 0.
    below = scale * np.maximum(means.high, width - means.low) / 2
    above = below + np.hypot(below, deviations.estimate) - deviations.estimate
    mean_margins = get_mean_margin(means.estimate), get_mean_margin(width - means.estimate)
    return (
        _widen_interval(means, *mean_margins, width),
        _widen_interval(deviations, below, above, width / 2),
    )


def _expand_points(estimates: Estimates, maximum: float) -> Estimates:
    """Replace with [0, maximum] each interval that lay outside it, and was clipped to one point."""
    estimate, low, high = estimates
    is_point = low == high
    return Estimates(estimate, np.where(is_point, 0.0, low), np.where(is_point, maximum, high))


def _widen_interval(
    estimates: Estimates, below: FloatArray, above: FloatArray, maximum: float
) -> Estimates:
    """Add an independent error with the margins `below` and `above`, in quadrature."""
    estimate, low, high = estimates
    low, high = (
        estimate - np.hypot(estimate - low, below),
        estimate + np.hypot(high - estimate, above),
    )
    return intervals.clip_interval(estimate, low, high, maximum)
