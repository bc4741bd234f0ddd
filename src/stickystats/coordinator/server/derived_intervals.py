"""Intervals that a document does not hold, from its released integers. They run in workers."""

from math import isnan
from typing import Annotated, Literal

import msgspec
import numpy as np

from stickystats.privacy import derived
from stickystats.privacy.derived import Noise
from stickystats.privacy.intervals import Estimates, FloatArray
from stickystats.protocol.roster import MAX_MEMBERS
from stickystats.query.errors import InvalidRequest
from stickystats.query.statistics.codec import decode_without_filter
from stickystats.query.statistics.model import CasesAxis, Statistic

_Sum = Annotated[float, msgspec.Meta(ge=-(2.0**63), le=2.0**63)]


class IntervalRequest(msgspec.Struct, forbid_unknown_fields=True):
    """For "sites", a row of `sums` holds one site's count or sums in one cell.

    For "attrition", it holds the pooled count of one case, summed over the other axes.
    """

    statistic: Annotated[int, msgspec.Meta(ge=0)]
    table: Literal["sites", "attrition"]
    sums: Annotated[list[list[_Sum]], msgspec.Meta(min_length=1, max_length=MAX_MEMBERS)]


class Interval(msgspec.Struct):
    estimate: float | None
    low: float
    high: float


def derive_intervals(
    definition: bytes, site_count: int, request: IntervalRequest
) -> dict[str, list[Interval]]:
    """Return one interval per row of `request.sums`, by quantity. Raises InvalidRequest."""
    statistic = decode_without_filter(definition)
    if any(len(row) != statistic.values_per_cell for row in request.sums):
        raise InvalidRequest(
            f"each row of `sums` must have length {statistic.values_per_cell} for a "
            f"{statistic.kind}"
        )
    sums = np.array(request.sums, np.float64)
    if request.table == "sites":
        quantities = _estimate_sites(statistic, sums)
    else:
        quantities = _estimate_attrition(statistic, sums, site_count)
    return {
        name: [
            Interval(None if isnan(estimate) else estimate, low, high)
            for estimate, low, high in np.transpose(estimates).tolist()
        ]
        for name, estimates in quantities.items()
    }


def _estimate_sites(statistic: Statistic, sums: FloatArray) -> dict[str, Estimates]:
    if statistic.pooled:
        raise InvalidRequest("the release has pooled output, which holds no site's own values")
    noise, measure = Noise(statistic.cost, statistic.sensitivity, 1), statistic.measure
    if measure is None:
        return {"count": derived.estimate_counts(sums, noise)}

    def convert_units(units: Estimates, origin: int) -> Estimates:
        return Estimates(*((array + origin) / 10**measure.scale for array in units))

    if statistic.kind == "mean":
        return {"mean": convert_units(derived.estimate_means(sums, noise, False), measure.lower)}
    means, deviations = derived.estimate_moments(sums, noise, measure.upper - measure.lower, False)
    return {
        "mean": convert_units(means, measure.lower),
        "standard_deviation": convert_units(deviations, 0),
    }


def _estimate_attrition(
    statistic: Statistic, counts: FloatArray, site_count: int
) -> dict[str, Estimates]:
    if statistic.kind != "histogram" or not isinstance(axis := statistic.axes[-1], CasesAxis):
        raise InvalidRequest("an attrition table needs a histogram with a cases axis")
    if len(counts) != axis.cell_count:
        raise InvalidRequest(f"`sums` has {len(counts)} rows; expected {axis.cell_count}")
    noise = Noise(statistic.noise_cost, 1, site_count * statistic.cell_count // axis.cell_count)
    return {
        "count": derived.estimate_counts(counts, noise),
        "remaining": derived.estimate_remaining_counts(counts, noise),
    }
