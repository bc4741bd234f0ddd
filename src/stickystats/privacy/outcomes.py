"""Incidence rates, stratified ratios and life tables from noisy sums, with 95% intervals.

A *squared margin* is a variance times the square of its 95% quantile, so independent ones add.
No result of this module appears in a document.
"""

from typing import NamedTuple

import numpy as np

from stickystats.privacy.contrasts import omit_unbounded
from stickystats.privacy.derived import CONTINUITY_CORRECTION, NORMAL_QUANTILE, estimate_proportions
from stickystats.privacy.intervals import Estimates, FloatArray, clip_interval

# A quotient is nearly linear in the noise only if its divisor is this many margins above zero.
MIN_DIVISOR_MARGINS = 2.0


class Incidence(NamedTuple):
    """Noisy event counts, and the noisy rows or time in which they occurred.

    `noise` is the 2-by-2 covariance matrix of one pair of those, in squared margins.
    """

    events: FloatArray
    bases: FloatArray
    noise: FloatArray


def estimate_rates(incidence: Incidence, sampling_error: bool) -> Estimates:
    """Estimate events / bases. The sampling error is that of Poisson's score interval."""
    events, bases, noise = incidence
    sampling_slope = NORMAL_QUANTILE**2 * bases * sampling_error
    corrections = (CONTINUITY_CORRECTION * sampling_error, 0.0)
    return _solve_ratio(events, bases, noise, sampling_slope, corrections)


@np.errstate(divide="ignore", invalid="ignore")
def estimate_stratified_ratios(
    first: Incidence,
    second: Incidence,
    is_proportion: bool,
    is_standardized: bool,
    sampling_error: bool,
) -> tuple[Estimates, FloatArray]:
    """Return ratios from arrays (groups, strata), and the share of `first.bases` that each omits.

    A ratio is sum(first.events * second.bases / d) / sum(second.events * first.bases / d). The
    divisor d is the sum of both bases for Mantel and Haenszel's ratio, and `second.bases` for a
    standardized one. A stratum is omitted if its divisor could be noise alone.
    """
    first_factor = 0.0 if is_standardized else 1.0
    divisors = first_factor * first.bases + second.bases
    divisor_margin = np.sqrt(first_factor * first.noise[1, 1] + second.noise[1, 1])
    is_included = divisors > MIN_DIVISOR_MARGINS * divisor_margin
    inverses = np.where(is_included, 1 / divisors, 0.0)
    first_weights, second_weights = second.bases * inverses, first.bases * inverses
    numerator = (first_weights * first.events).sum(axis=1)
    denominator = (second_weights * second.events).sum(axis=1)

    # The derivatives of (numerator, denominator) by each group's (events, bases).
    first_shares, second_shares = first.events * inverses, second.events * inverses
    zeros = np.zeros_like(inverses)
    first_jacobian = [
        [first_weights, -first_factor * first_shares * first_weights],
        [zeros, second_shares * first_weights],
    ]
    second_jacobian = [
        [zeros, first_factor * first_shares * second_weights],
        [second_weights, -second_shares * second_weights],
    ]
    jacobians = np.array([first_jacobian, second_jacobian])
    covariances = np.array([first.noise, second.noise])
    stratum_noise = np.einsum("kaigs,kij,kbjgs->abgs", jacobians, covariances, jacobians)
    noise = stratum_noise.sum(axis=-1)
    # Selecting and dividing by a noisy divisor biases a stratum. Biases add up, and do not cancel.
    for index in range(2):
        biases = np.sqrt(np.abs(stratum_noise[index, index])) * divisor_margin * inverses
        noise[index, index] += biases.sum(axis=1) ** 2

    if sampling_error:
        # Greenland and Robins' variance assumes one ratio in all strata, and holds with few events.
        # The sum of the strata's own variances holds with many events. The larger one is used.
        first_rest, second_rest = (
            1 - np.fmin(np.fmax(item.events / item.bases, 0.0), 1.0) * is_proportion
            for item in (first, second)
        )
        common = first.events * second_rest + second.events * first_rest
        ratio = np.where(numerator * denominator > 0, numerator / denominator, np.nan)
        slope = np.fmax(
            (first_weights * second_weights * common).sum(axis=1),
            (first_weights**2 * first.events * first_rest).sum(axis=1) / ratio
            + (second_weights**2 * second.events * second_rest).sum(axis=1) * ratio,
        )
        if is_proportion:
            # The strata's sizes are a sample too, which matters if their ratios differ.
            gradients = jacobians[:, 0] - ratio[:, None] * jacobians[:, 1]
            for (by_events, by_bases), rest, item in zip(
                gradients, (first_rest, second_rest), (first, second), strict=True
            ):
                variances = np.maximum(item.bases, 0.0) * ((1 - rest) * by_events + by_bases) ** 2
                slope += np.nan_to_num(variances.sum(axis=1) / ratio)
        weighted_base = (first_weights * first.bases).sum(axis=1)
        numerator_step, denominator_step = (
            CONTINUITY_CORRECTION * np.abs(weighted_base / (item.bases * is_included).sum(axis=1))
            for item in (first, second)
        )
        steps = (numerator_step, denominator_step)
        estimates = _solve_ratio(numerator, denominator, noise, NORMAL_QUANTILE**2 * slope, steps)
    else:
        estimates = _solve_ratio(numerator, denominator, noise, 0.0, (0.0, 0.0))
    omitted_shares = (first.bases * ~is_included).sum(axis=1) / first.bases.sum(axis=1)
    return estimates, np.clip(omitted_shares, 0.0, 1.0)


@np.errstate(divide="ignore", invalid="ignore")
def _solve_ratio(
    numerator: FloatArray,
    denominator: FloatArray,
    noise: FloatArray,
    sampling_slope: FloatArray | float,
    corrections: tuple[FloatArray | float, FloatArray | float],
) -> Estimates:
    """Bound a ratio that cannot be negative, by Fieller's method.

    A ratio r is accepted if (numerator - r * denominator)**2 is at most its squared margin, which
    is that of `noise` plus r * `sampling_slope`. If `denominator` may be zero, there is at most
    a lower bound.
    """
    numerator = np.maximum(numerator, 0.0)

    def solve_bound(sign: int) -> FloatArray:
        dividend = np.maximum(numerator + sign * corrections[0], 0.0)
        divisor = np.maximum(denominator - sign * corrections[1], 0.0)
        leading, constant = divisor**2 - noise[1, 1], dividend**2 - noise[0, 0]
        center = dividend * divisor - noise[0, 1] + np.maximum(sampling_slope, 0.0) / 2
        root = np.sqrt(np.maximum(center**2 - leading * constant, 0.0))
        if sign < 0:  # This form of the smaller root also holds if `leading` is not positive.
            return np.where(constant > 0, constant / (center + root), 0.0)
        return np.where(leading > 0, np.maximum((center + root) / leading, 0.0), np.nan)

    return omit_unbounded(Estimates(numerator / denominator, solve_bound(-1), solve_bound(1)))


@np.errstate(divide="ignore", invalid="ignore")
def estimate_survival(
    incidence: Incidence,
    sampling_error: bool,
    widths: FloatArray | float = np.inf,
    censors_first: bool = False,
) -> tuple[Estimates, FloatArray]:
    """Return the actuarial survival and the rows at risk, at the start of each bin.

    The arrays have the shape (groups, bins), and `bases` counts the rows whose time is in a bin.
    From the first bin whose survivors could be noise alone, there is only an upper bound.

    `widths` has the number of distinct times in each bin but the last. A censored row is at risk
    through its own time, or with `censors_first` only before it. So a bin of width 1 has Kaplan and
    Meier's factor.
    """
    events, exits, noise = incidence
    censored = (exits - events)[:, :-1]
    unexposed_shares = (1 + (1 if censors_first else -1) / widths) / 2
    at_risk = np.cumsum(exits[:, ::-1], axis=1)[:, ::-1]
    later_bin_counts = np.arange(exits.shape[1] - 1, 0, -1)
    exposed = at_risk[:, :-1] - unexposed_shares * censored
    survivors = exposed - events[:, :-1]
    is_known = survivors > MIN_DIVISOR_MARGINS * np.sqrt(later_bin_counts * noise[1, 1])
    ratio_bounds = _bound_bin_survival(
        survivors, exposed, np.sqrt((later_bin_counts + 1) * noise[1, 1]), sampling_error
    )
    survivors = np.where(is_known, survivors, np.nan)
    survival = np.cumprod(survivors / exposed, axis=1)

    # The derivatives of log(survival) by an earlier bin's (events, exits). For each later bin's
    # exits, the derivative is Greenwood's sum.
    terms = 1 / survivors - 1 / exposed
    greenwood_sums = np.cumsum(terms, axis=1)
    unexposed_terms = unexposed_shares * terms
    gradients = np.array([unexposed_terms - 1 / survivors, greenwood_sums - unexposed_terms])
    squared_margins = np.cumsum(np.einsum("igb,ij,jgb->gb", gradients, noise, gradients), axis=1)
    squared_margins += later_bin_counts * noise[1, 1] * greenwood_sums**2
    below = above = survival * np.sqrt(squared_margins)

    estimate = np.minimum(survival, 1.0)
    if sampling_error:
        # Wilson's interval, for the sample size without censoring that has Greenwood's variance.
        sizes = (1 - estimate) / (estimate * greenwood_sums)
        sizes = np.fmax(np.minimum(sizes, exposed[:, :1]), survivors / estimate)
        _, low, high = estimate_proportions(estimate * sizes, sizes, 0.0, 0.0, True)
        below, above = np.hypot(below, estimate - low), np.hypot(above, high - estimate)
        # Only the bin of a censoring is known. These curves have it at the start and at the end.
        unordered = np.maximum(censored, 0.0) * (widths > 1)
        fewest = exposed - (1 - unexposed_shares) * unordered
        earliest, latest = (
            np.cumprod(np.clip(1 - events[:, :-1] / np.maximum(counts, 1e-9), 0.0, 1.0), axis=1)
            for counts in (fewest, fewest + unordered)
        )
        below += np.maximum(estimate - earliest, 0.0)
        above += np.maximum(latest - estimate, 0.0)
    low, high = (np.insert(curve, 0, 1.0, axis=1) for curve in (estimate - below, estimate + above))
    last_high = np.take_along_axis(high, np.isfinite(high).sum(axis=1, keepdims=True) - 1, axis=1)
    ratio_bounds = np.insert(np.where(np.isnan(survival), ratio_bounds, 1.0), 0, 1.0, axis=1)
    last_high = np.minimum(last_high, 1.0) * np.cumprod(ratio_bounds, axis=1)
    # Sorting makes the noisy curve monotone. Sorted bounds would cover as little as 86%.
    estimate = np.insert(-np.sort(-estimate, axis=1), 0, 1.0, axis=1)
    return clip_interval(estimate, low, np.where(np.isnan(high), last_high, high), 1.0), at_risk


def _bound_bin_survival(
    survivors: FloatArray, exposed: FloatArray, margins: FloatArray, sampling_error: bool
) -> FloatArray:
    """Bound the share that survives each bin from above. `margins` cover either count's noise."""
    sizes = np.maximum(exposed - margins, 1.0)
    counts = np.minimum(np.maximum(survivors, 0.0) + margins, sizes)
    if sampling_error:
        return estimate_proportions(counts, sizes, 0.0, 0.0, True).high
    return counts / sizes
