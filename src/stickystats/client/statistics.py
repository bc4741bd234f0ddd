"""The statistics of a release request, and their JSON form. The server validates them."""

import datetime
from collections.abc import Callable, Mapping, Sequence
from decimal import Decimal
from functools import partial
from typing import Any, Literal, NotRequired, TypedDict

import msgspec

from stickystats.client.arguments import convert_argument
from stickystats.client.cohorts import EventOptions, add_definitions
from stickystats.client.edges import convert_float_edge, is_fractional_float, remove_rounding_error

Number = int | float | str | Decimal
Output = Literal["sites", "pooled"]


class Edges(msgspec.Struct, frozen=True):
    """An axis over an integer, decimal or date column, with one cell per [edge, next edge)."""

    column: str
    edges: Sequence[Number | datetime.date]


class Codes(msgspec.Struct, frozen=True):
    """An axis over a defined code, with one cell per listed code and a last cell for null."""

    column: str
    values: Sequence[str]


class Cases(msgspec.Struct, frozen=True):
    """An axis on which a row is in the cell of the first true case, or in a last cell for none."""

    cases: Sequence[str]


Axis = str | Edges | Codes | Cases | Mapping[str, Any]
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


class RequestOptions(StatisticOptions, EventOptions):
    """The keyword arguments of a request for one statistic."""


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
# Maps a column's name to its scale, or to None if that is unknown, as a defined value's is.
ScaleFinder = Callable[[str], int | None]


def _convert_axis(axis: Any, find_scale: ScaleFinder) -> Any:
    match axis:
        case str():
            return {"column": axis}
        case {"column": str(column), "edges": list(edges)} if any(map(is_fractional_float, edges)):
            scale = find_scale(column)
            convert = (
                remove_rounding_error if scale is None else partial(convert_float_edge, scale=scale)
            )
            axis["edges"] = [
                convert(column, edge) if is_fractional_float(edge) else edge for edge in edges
            ]
    return axis


def _convert_statistic(index: int, statistic: Statistic, find_scale: ScaleFinder) -> Any:
    fields = convert_argument(f"statistics[{index}]", statistic)
    if isinstance(fields, dict) and (axes := fields.get("by")) is not None:
        axes = axes if isinstance(axes, list) else [axes]
        fields["by"] = [_convert_axis(axis, find_scale) for axis in axes]
    return fields


def encode_request(
    dataset: str,
    statistics: Sequence[Statistic],
    snapshot: str | None,
    purpose: str | None,
    output: Output | None = None,
    find_scale: ScaleFinder = lambda column: None,
    events: EventOptions | None = None,
) -> bytes:
    fields = {"dataset": dataset, "snapshot": snapshot, "purpose": purpose, "output": output}
    request = {key: convert_argument(key, item) for key, item in fields.items() if item is not None}
    request["statistics"] = [
        _convert_statistic(index, statistic, find_scale)
        for index, statistic in enumerate(statistics)
    ]
    add_definitions(request, events or {})
    return msgspec.json.encode(request)
