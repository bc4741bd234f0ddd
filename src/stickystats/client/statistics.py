"""The statistics of a release request, and their JSON form. The server validates them."""

import datetime
import math
import sys
from collections.abc import Mapping, Sequence
from decimal import Decimal
from typing import Any, Literal, NotRequired, TypedDict

import msgspec

from stickystats.client.arguments import convert_argument
from stickystats.query.limits import MAX_CELLS
from stickystats.query.units import MAX_SCALE

# A float with no more significant digits than these has no rounding error to remove.
_MAX_LITERAL_DIGITS = 12
# A larger first edge is a sentinel, and not the start from which the others were computed.
_MAX_START_MAGNITUDE = 1e4
# In units of an edge's last decimal place, the error that steps before a slice may have added.
_MAX_SLICE_ERROR = 1e-6

Number = int | float | str | Decimal
Output = Literal["sites", "pooled"]


class Edges(msgspec.Struct, frozen=True):
    """An axis over an integer, decimal or date column, with one cell per [edge, next edge)."""

    column: str
    edges: Sequence[Number | datetime.date]


class Cases(msgspec.Struct, frozen=True):
    """An axis on which a row is in the cell of the first true case, or in a last cell for none."""

    cases: Sequence[str]


Axis = str | Edges | Cases | Mapping[str, Any]
Axes = Axis | Sequence[Axis]


class StatisticOptions(TypedDict):
    """The keyword arguments that all statistics share.

    Exactly one of `epsilon`, `rho` and `margin` (the pooled 95% half-width) is required. The margin
    of a mean also needs `expected_count`, the number of rows in a cell.
    """

    where: NotRequired[str | None]
    epsilon: NotRequired[Number | None]
    rho: NotRequired[Number | None]
    margin: NotRequired[Number | None]
    expected_count: NotRequired[int | None]


class _Statistic(
    msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, tag_field="kind", tag=str.lower
):
    where: str | None = None
    epsilon: Number | None = None
    rho: Number | None = None
    margin: Number | None = None
    expected_count: int | None = None


class Count(_Statistic, frozen=True):
    """The number of rows that satisfy `where`."""


class Histogram(_Statistic, frozen=True):
    """One count per cell of the axes `by`."""

    by: Axes


class _Moment(_Statistic, frozen=True):
    column: str
    lower: Number | None = None
    upper: Number | None = None
    by: Axes | None = None


class Mean(_Moment, frozen=True):
    """The mean of `column`, clamped to [lower, upper], without nulls."""


class Variance(_Moment, frozen=True):
    """The variance of `column`, clamped to [lower, upper], without nulls."""


Statistic = Count | Histogram | Mean | Variance | Mapping[str, Any]


def _exceeds_digit_count(edge: Any, digit_count: int) -> bool:
    return isinstance(edge, float) and edge != float(f"{edge:.{digit_count}g}")


def _measure_step_error(edges: list[Any]) -> float:
    """Return the rounding error of the first step, or 0 unless that is a computed short decimal.

    It depends on the start of the range, which a slice near zero does not include.
    """
    if len(edges) < 2 or not all(_exceeds_digit_count(it, _MAX_LITERAL_DIGITS) for it in edges[:2]):
        return 0.0
    step: float = edges[1] - edges[0]
    error = max(abs(step - float(f"{step:.6g}")), 2 * max(map(math.ulp, edges[:2])))
    return error if error <= math.ulp(_MAX_START_MAGNITUDE) else 0.0


def _round_edges(edges: list[Any]) -> list[Any]:
    """Remove the rounding error of computed floats, which the server would round up to a unit.

    Each step of `np.arange` or of a running sum adds up to one ulp of error. If an edge has more
    digits than any literal keeps, then `edges` may be a slice of up to MAX_CELLS such steps.
    """
    is_computed = any(_exceeds_digit_count(edge, sys.float_info.dig) for edge in edges)
    start = edges[0] if isinstance(edges[0], float) else 0.0
    first_error = _measure_step_error(edges)
    first_magnitude = min(abs(start), _MAX_START_MAGNITUDE)
    rounded = list(edges)
    for index, edge in enumerate(edges):
        if _exceeds_digit_count(edge, _MAX_LITERAL_DIGITS):
            step_error = 2 * math.ulp(max(abs(edge), first_magnitude))
            # Literal edges can precede the computed ones, so the adjacent steps count too.
            steps = edges[max(index - 1, 0) : index + 1], edges[index : index + 2]
            measured_error = max(first_error, *map(_measure_step_error, steps))
            accumulated_error = MAX_CELLS * max(step_error, measured_error)
            for places in range(MAX_SCALE + 1):
                slice_error = min(accumulated_error, _MAX_SLICE_ERROR / 10**places)
                tolerance = max((index + 1) * step_error, slice_error if is_computed else 0)
                if abs(round(edge, places) - edge) <= tolerance:
                    rounded[index] = round(edge, places)
                    break
    return rounded


def _convert_axis(axis: Any) -> Any:
    if isinstance(axis, str):
        return {"column": axis}
    if isinstance(axis, dict) and isinstance(edges := axis.get("edges"), list) and edges:
        return axis | {"edges": _round_edges(edges)}
    return axis


def _convert_statistic(index: int, statistic: Statistic) -> Any:
    fields = convert_argument(f"statistics[{index}]", statistic)
    if isinstance(fields, dict) and (axes := fields.get("by")) is not None:
        fields["by"] = list(map(_convert_axis, axes if isinstance(axes, list) else [axes]))
    return fields


def encode_request(
    dataset: str,
    statistics: Sequence[Statistic],
    snapshot: str | None,
    purpose: str | None,
    output: Output | None = None,
) -> bytes:
    fields = {"dataset": dataset, "snapshot": snapshot, "purpose": purpose, "output": output}
    request = {key: convert_argument(key, item) for key, item in fields.items() if item is not None}
    request["statistics"] = [_convert_statistic(*item) for item in enumerate(statistics)]
    return msgspec.json.encode(request)
