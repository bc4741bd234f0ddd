"""The difference and the ratio of two independent estimates, with 95% intervals.

Each side of an interval implies a variance on that side, and the variances add. This is the method
of variance estimates recovery (MOVER). For symmetric intervals, the ratio's is Fieller's.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from stickystats.privacy.intervals import Estimates, FloatArray


class Operand(NamedTuple):
    """`estimates` are clipped to [`minimum`, `maximum`], and `noise_margins` are not."""

    estimates: Estimates
    noise_margins: FloatArray | float = 0.0
    minimum: float = -np.inf
    maximum: float = np.inf

    def spans_range(self) -> NDArray[np.bool_]:
        widths = self.estimates.high - self.estimates.low
        return np.isclose(widths, self.maximum - self.minimum, atol=0.0)

    def restore_margins(self) -> Estimates:
        """A clipped side is short although the error on that side is not, so it is extended."""
        estimate, low, high = self.estimates
        return Estimates(
            estimate,
            np.minimum(low, estimate - self.noise_margins),
            np.maximum(high, estimate + self.noise_margins),
        )


def subtract_operands(first: Operand, second: Operand) -> Estimates:
    difference = estimate_difference(first.restore_margins(), second.restore_margins())
    difference = _include_extremes(difference, np.subtract, first, second)
    lowest, highest = first.minimum - second.maximum, first.maximum - second.minimum
    return Estimates(*np.clip(difference, lowest, highest))


def divide_operands(first: Operand, second: Operand) -> Estimates:
    dividend, divisor = first.restore_margins(), second.restore_margins()
    ratio = _include_extremes(estimate_ratio(dividend, divisor), np.divide, first, second)
    if min(first.minimum, second.minimum) < 0:
        return omit_unbounded(ratio)
    # A divisor that may be zero, but cannot be negative, still bounds the ratio from below.
    shifted = Estimates(*np.subtract(divisor, np.minimum(divisor.estimate, 0.0)))
    with np.errstate(divide="ignore", invalid="ignore"):
        low = np.where(dividend.low > 0, _get_lowest_ratio(dividend, shifted), 0.0)
        is_unknown = first.spans_range() | second.spans_range()
        low = np.where(is_unknown, np.minimum(low, first.estimates.low / shifted.high), low)
    one_sided = (ratio.estimate, low, np.full_like(low, np.nan))
    return omit_unbounded(Estimates(*np.where(divisor.low > 0, np.maximum(ratio, 0.0), one_sided)))


def omit_unbounded(ratios: Estimates) -> Estimates:
    """A ratio with no upper bound has no estimate, and a lower bound only if that is positive."""
    estimate, low, high = ratios
    is_bounded = np.isfinite(high)
    has_low = is_bounded | (np.isfinite(low) & (low > 0))
    return Estimates(*np.where([is_bounded, has_low, is_bounded], (estimate, low, high), np.nan))


def _include_extremes(
    contrast: Estimates, operator: np.ufunc, first: Operand, second: Operand
) -> Estimates:
    """An interval that spans its whole range implies no variance, so combine the bounds there."""
    with np.errstate(divide="ignore", invalid="ignore"):
        extremes = [operator(a, b) for a in first.estimates[1:] for b in second.estimates[1:]]
    is_unknown = first.spans_range() | second.spans_range()
    bounds = [contrast.low, contrast.high, *np.where(is_unknown, extremes, contrast.estimate)]
    return Estimates(contrast.estimate, np.min(bounds, axis=0), np.max(bounds, axis=0))


def estimate_difference(first: Estimates, second: Estimates) -> Estimates:
    estimate = first.estimate - second.estimate
    below = np.hypot(first.estimate - first.low, second.high - second.estimate)
    above = np.hypot(first.high - first.estimate, second.estimate - second.low)
    return Estimates(estimate, estimate - below, estimate + above)


def estimate_ratio(first: Estimates, second: Estimates) -> Estimates:
    """The bounds are NaN where the interval of `second` contains zero."""
    is_negative = second.estimate < 0
    first, second = (
        Estimates(*np.where(is_negative, _negate_estimates(item), item)) for item in (first, second)
    )
    with np.errstate(divide="ignore", invalid="ignore"):
        estimate = np.where(second.estimate > 0, first.estimate / second.estimate, np.nan)
        low = _get_lowest_ratio(first, second)
        high = -_get_lowest_ratio(_negate_estimates(first), second)
    return Estimates(estimate, *np.where(second.low > 0, (low, high), np.nan))


def _negate_estimates(estimates: Estimates) -> Estimates:
    return Estimates(-estimates.estimate, -estimates.high, -estimates.low)


def _get_lowest_ratio(first: Estimates, second: Estimates) -> FloatArray:
    """Return the r at which the interval of `first` - r * `second` starts at zero."""
    is_positive = first.low > 0
    first_margin = first.estimate - first.low
    second_margin = np.where(is_positive, second.high, second.low) - second.estimate
    product, constant = first.estimate * second.estimate, first.estimate**2 - first_margin**2
    root = np.sqrt((first_margin * second.estimate) ** 2 + second_margin**2 * constant)
    # Two forms of one root of a quadratic; each has a positive denominator where it is used.
    leading = second.estimate**2 - second_margin**2
    return np.where(is_positive, constant / (product + root), (product - root) / leading)
