"""The margin of a statistic at a cost, and the cost of a requested margin.

The margin of a mean depends on the unknown mean and row count. It is stated here for a given row
count and for the worst mean, one at a clamp; in the middle of the clamp it is 0.71 times as wide.
For a variance it is the margin of the mean that comes with it. The arithmetic is exact, so every
coordinator resolves a margin to the same cost.
"""

from fractions import Fraction
from math import floor

from stickystats.privacy.amounts import Cost, Unit
from stickystats.privacy.margins import resolve_margin
from stickystats.privacy.tails import get_sum_margin
from stickystats.query.canonical.form_version import ORIGINAL_FORM_VERSION
from stickystats.query.errors import InvalidRequest
from stickystats.query.statistics.model import Statistic

# The largest norm of the weights that turn a variance's three sums into a mean: sqrt(5) / 2.
_VARIANCE_WEIGHT_NORM = Fraction(1119, 1000)
# What `privacy.intervals.get_noise_radius` adds to the margin of a mean's sums.
_RADIUS_EXCESS = 1


def get_margin(statistic: Statistic, site_count: int, row_count: Fraction | None) -> float | None:
    """Return the 95% half-width of a cell pooled over `site_count` sites, in the column's units.

    It is None for a mean or variance without a `row_count`.
    """
    margin = get_sum_margin(statistic.noise_cost, statistic.sensitivity, site_count)
    if statistic.measure is None:
        return margin
    margin += _RADIUS_EXCESS
    return None if row_count is None else float(margin * _get_sum_weight(statistic) / row_count)


def resolve_cost(
    statistic: Statistic,
    margin: Fraction,
    row_count: int | None,
    unit: Unit,
    site_count: int,
    form_version: int,
) -> Cost:
    """Return the cheapest cost on the grid for `margin`. `statistic.cost` is ignored."""
    if statistic.measure is not None:
        if row_count is None:
            raise InvalidRequest(
                f"the margin of a {statistic.kind} needs `expected_count`, the number of rows "
                "that you expect in a pooled cell"
            )
        margin *= row_count / _get_sum_weight(statistic)
        if form_version != ORIGINAL_FORM_VERSION:
            margin -= _RADIUS_EXCESS
        if margin < 1:
            raise InvalidRequest(f"margin is too small for expected_count={row_count}")
    elif margin < 1:
        raise InvalidRequest(f"margin={float(margin):.15g} must be at least 1")
    honest_count = None
    if statistic.pooled is not None:
        unit, honest_count = "rho", statistic.pooled.honest_site_count
    try:
        return resolve_margin(floor(margin), unit, site_count, statistic.sensitivity, honest_count)
    except ValueError as error:
        if statistic.measure is None:
            raise InvalidRequest(str(error)) from None
        raise InvalidRequest(f"margin is too small for expected_count={row_count}") from None


def _get_sum_weight(statistic: Statistic) -> Fraction:
    """Return how far one unit of noise in a cell's sums can move the total of the column."""
    measure = statistic.measure
    assert measure is not None
    weight = Fraction(1, 10**measure.scale)
    if statistic.kind == "variance":
        weight *= _VARIANCE_WEIGHT_NORM / (measure.upper - measure.lower)
    return weight
