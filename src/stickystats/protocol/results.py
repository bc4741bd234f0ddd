"""Renders the entries of a document's `statistics` from the sites' noisy values.

The bytes are frozen by golden vectors. Estimates are rounded to fixed point here and printed by
`_numbers.c`, so they depend on no library's float formatting.
"""

from collections.abc import Callable, Iterator, Sequence
from functools import partial
from itertools import accumulate, pairwise
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from stickystats.privacy import intervals
from stickystats.privacy.intervals import Estimates, FloatArray
from stickystats.privacy.tails import get_sum_margin
from stickystats.protocol._numbers import format_objects, format_rows
from stickystats.protocol.parallel import map_in_threads, split_sites, start_task
from stickystats.query.statistics.description import get_axis_labels
from stickystats.query.statistics.model import Measure, Statistic

IntArray = NDArray[np.int64]

# Estimates have this many more decimal places than their column, within 18 digits in all.
EXTRA_PLACES = 6
_MAX_DIGITS = 18
_NULL = np.iinfo(np.int64).min

_SITES_KEY = b',"sites":{'
_POOLED_KEY = b'},"pooled":'
_INTERVAL = b'"estimate":%,"low":%,"high":%'
_POOLED_TEMPLATE = b"{" + _INTERVAL + b"}"
_POOLED_VARIANCE_TEMPLATE = (
    b"{" + _INTERVAL + b',"standard_deviation":' + _POOLED_TEMPLATE + b',"mean":'
) + (_POOLED_TEMPLATE + b"}")


class ResultPlan(NamedTuple):
    """The part of a result that depends on no value."""

    statistic: Statistic
    prefix: bytes


class _FixedPoint(NamedTuple):
    """A number format: offsets from `origin`, in units of 10**-scale, with `extra_places` more."""

    origin: int
    scale: int
    extra_places: int = EXTRA_PLACES

    @property
    def places(self) -> bytes:
        return bytes([self.scale + self.extra_places])


class _Batch:
    """Statistics of one kind, with their cells concatenated. A histogram is of the kind count.

    A NumPy call costs as much as hundreds of cells, so small statistics share their calls.
    """

    def __init__(self, statistics: Sequence[Statistic]) -> None:
        self.statistics = statistics
        self.kind = statistics[0].kind
        self.measures = [statistic.measure for statistic in statistics if statistic.measure]
        self._cell_counts = [statistic.cell_count for statistic in statistics]
        self.slices = [slice(*pair) for pair in pairwise(accumulate(self._cell_counts, initial=0))]

    def spread_values(self, values: Sequence[float]) -> Any:
        """Convert one value per statistic to an operand for arrays whose last axis is the cell."""
        return values[0] if len(set(values)) == 1 else np.repeat(values, self._cell_counts)

    def spread_widths(self) -> Any:
        return self.spread_values([measure.upper - measure.lower for measure in self.measures])


class _Quantizer:
    """Converts offsets to integers for `format_rows`, given the format of each statistic."""

    def __init__(self, batch: _Batch, get_format: Callable[[Measure], _FixedPoint]) -> None:
        formats = list(map(get_format, batch.measures))
        self.places = [item.places for item in formats]
        self._multiplier = batch.spread_values([float(10**item.extra_places) for item in formats])
        self._origin = batch.spread_values(
            [item.origin * 10**item.extra_places for item in formats]
        )

    def quantize(
        self, offsets: FloatArray, rounding: Callable[[FloatArray], FloatArray] = np.rint
    ) -> IntArray:
        rounded = rounding(offsets * self._multiplier)
        is_null = np.isnan(rounded)
        rounded[is_null] = 0.0
        integers = rounded.astype(np.int64)
        integers += self._origin
        integers[is_null] = _NULL
        return integers

    def quantize_interval(self, estimates: Estimates) -> list[IntArray]:
        """Round the estimate half to even, and its bounds outwards."""
        return [
            self.quantize(estimates.estimate),
            self.quantize(estimates.low, np.floor),
            self.quantize(estimates.high, np.ceil),
        ]


def get_value_limit(statistic: Statistic, site_count: int) -> int:
    """Return the largest magnitude of a site's value that `render_result` accepts.

    No count of real rows reaches the limit, which keeps a pooled count and its margin in int64.
    """
    return 2**62 // site_count if statistic.measure is None else 2**63 - 1


def plan_result(definition: bytes, statistic: Statistic, site_count: int) -> ResultPlan:
    get_sum_margin(statistic.noise_cost, statistic.sensitivity, site_count)  # Fills its cache.
    axes = msgspec.json.encode(get_axis_labels(statistic))
    return ResultPlan(statistic, b'{"definition":%b,"axes":%b' % (definition, axes))


def render_result(
    plan: ResultPlan, site_keys: tuple[bytes, ...], values: IntArray, thread_count: int = 1
) -> Iterator[bytes]:
    """Yield the JSON object in fragments.

    `site_keys` are the site names as JSON strings, and `values` has shape (sites, value_count).
    """
    statistic, groups = plan.statistic, split_sites(*values.shape)
    batch, is_threaded = _Batch([statistic]), thread_count > 1 and len(groups) > 1
    get_pooled = start_task(partial(_render_pooled, batch, values), is_background=is_threaded)
    yield plan.prefix + _SITES_KEY

    def render_group(sites: slice) -> bytes:
        return _render_sites(batch, site_keys[sites], values[sites])[0]

    # One thread renders counts as fast as several compress them.
    map_groups = partial(map_in_threads, thread_count=thread_count) if statistic.measure else map
    for index, group in enumerate(map_groups(render_group, groups)):
        if index:
            yield b","
        yield group
    yield _POOLED_KEY
    yield get_pooled()[0]
    yield b"}"


def render_small_results(
    plans: Sequence[ResultPlan], site_keys: tuple[bytes, ...], tables: Sequence[IntArray]
) -> list[bytes]:
    """Return the same JSON objects as `render_result`, from one batch per kind or variance."""
    indexes_by_kind: dict[str | int, list[int]] = {}
    for index, (statistic, _) in enumerate(plans):
        kind = statistic.kind if statistic.measure else "count"
        indexes_by_kind.setdefault(index if kind == "variance" else kind, []).append(index)
    results = [b""] * len(plans)
    for indexes in indexes_by_kind.values():
        batch = _Batch([plans[index].statistic for index in indexes])
        values = np.concatenate([tables[index] for index in indexes], axis=1)
        parts = (_render_sites(batch, site_keys, values), _render_pooled(batch, values))
        for index, sites, pooled in zip(indexes, *parts, strict=True):
            prefix = plans[index].prefix
            results[index] = b"".join((prefix, _SITES_KEY, sites, _POOLED_KEY, pooled, b"}"))
    return results


def render_pooled_result(plan: ResultPlan, totals: list[int], site_count: int) -> bytes:
    """Return the JSON object of a pooled statistic, which has no values of any one site."""
    statistic, sums = plan.statistic, b""
    if statistic.measure:
        size = statistic.values_per_cell
        cells = [totals[start : start + size] for start in range(0, len(totals), size)]
        sums = b',"sums":' + msgspec.json.encode(cells)
    array = np.array(totals, np.float64 if statistic.measure else np.int64)
    (pooled,) = _render_totals(_Batch([statistic]), array, site_count)
    return b'%b%b,"pooled":%b}' % (plan.prefix, sums, pooled)


def decode_integers(encoded: msgspec.Raw) -> IntArray:
    """Return a site's counts or sums as one flat array, without checking the nesting.

    One list per cell would cost several times more, mostly in garbage collection.
    """
    flat = b"[%b]" % bytes(encoded).translate(None, b"[]")
    return np.fromiter(msgspec.json.decode(flat, type=list[int]), np.int64)


def _render_sites(batch: _Batch, site_keys: tuple[bytes, ...], values: IntArray) -> list[bytes]:
    if not batch.measures:
        tables = [np.ascontiguousarray(values[:, cells]) for cells in batch.slices]
        return [format_objects(site_keys, (b'"values"', table, b"%", b"\0")) for table in tables]
    width, sum_count = batch.spread_widths(), batch.statistics[0].values_per_cell
    sums = np.ascontiguousarray(values).reshape(len(values), -1, sum_count)
    if batch.kind == "variance":
        quantizer = _Quantizer(batch, _get_variance_format)
        estimates = quantizer.quantize(intervals.get_variance_fractions(sums) * width**2)
    else:
        quantizer = _Quantizer(batch, _get_mean_format)
        estimates = quantizer.quantize(intervals.get_mean_fractions(sums) * width)
    sums_template = b"[" + b",".join([b"%"] * sum_count) + b"]"
    return [
        format_objects(
            site_keys,
            (b'"values"', np.ascontiguousarray(estimates[:, cells]), b"%", places),
            (b'"sums"', np.ascontiguousarray(sums[:, cells]), sums_template, bytes(sum_count)),
        )
        for cells, places in zip(batch.slices, quantizer.places, strict=True)
    ]


def _render_pooled(batch: _Batch, values: IntArray) -> list[bytes]:
    if batch.measures:
        return _render_totals(batch, _pool_sums(values), len(values))
    return _render_totals(batch, values.sum(axis=0), len(values))


def _render_totals(batch: _Batch, totals: NDArray[Any], site_count: int) -> list[bytes]:
    """`totals` over the sites are int64 for counts, and float64 for sums."""
    statistics = batch.statistics
    if not batch.measures:
        margins = [intervals.get_count_margin(item.noise_cost, site_count) for item in statistics]
        margin = batch.spread_values(margins)
        table = np.empty((len(totals), 3), np.int64)
        table[:, 0], table[:, 1], table[:, 2] = totals, totals - margin, totals + margin
        return [format_rows(table[cells], _POOLED_TEMPLATE, bytes(3)) for cells in batch.slices]
    template, fields = _estimate_pooled(batch, totals, site_count)
    columns, places = [], [b""] * len(statistics)
    for estimates, get_format in fields:
        quantizer = _Quantizer(batch, get_format)
        columns += quantizer.quantize_interval(estimates)
        places = [old + 3 * new for old, new in zip(places, quantizer.places, strict=True)]
    table = np.stack(columns, axis=1)
    return [
        format_rows(table[cells], template, row_places)
        for cells, row_places in zip(batch.slices, places, strict=True)
    ]


def _estimate_pooled(
    batch: _Batch, sums: FloatArray, site_count: int
) -> tuple[bytes, list[tuple[Estimates, Callable[[Measure], _FixedPoint]]]]:
    """Return the template of a pooled cell, and each of its intervals with its format."""
    width = batch.spread_widths()
    if batch.kind == "mean":
        radii = [
            intervals.get_noise_radius(statistic.noise_cost, statistic.sensitivity, site_count)
            for statistic in batch.statistics
        ]
        means = intervals.bound_means(sums.reshape(-1, 2), batch.spread_values(radii), width)
        return _POOLED_TEMPLATE, [(means, _get_mean_format)]
    (statistic,) = batch.statistics
    moments = intervals.estimate_moments(
        sums.reshape(-1, 3), statistic.noise_cost, width, site_count
    )
    return _POOLED_VARIANCE_TEMPLATE, [
        (moments.variance, _get_variance_format),
        (moments.standard_deviation, lambda measure: _FixedPoint(0, measure.scale)),
        (moments.mean, _get_mean_format),
    ]


def _get_variance_format(measure: Measure) -> _FixedPoint:
    return _FixedPoint(0, 2 * measure.scale)


def _get_mean_format(measure: Measure) -> _FixedPoint:
    digit_count = len(str(max(abs(measure.lower), abs(measure.upper))))
    extra_places = max(min(EXTRA_PLACES, _MAX_DIGITS - digit_count), 0)
    return _FixedPoint(measure.lower, measure.scale, extra_places)


def _pool_sums(sums: IntArray) -> FloatArray:
    """Return the sum over sites, which may exceed int64, rounded once to the nearest float."""
    high, low = (sums >> 32).sum(axis=0), (sums & 0xFFFFFFFF).sum(axis=0)
    pooled: FloatArray = high.astype(np.float64) * float(2**32) + low.astype(np.float64)
    return pooled
