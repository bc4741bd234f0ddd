"""Renders one entry of a document's `statistics` from the sites' noisy values.

The bytes are frozen by golden vectors. Estimates are rounded to fixed point here and printed by
`_numbers.c`, so they depend on no library's float formatting.
"""

from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from stickystats.privacy import intervals
from stickystats.privacy.intervals import Estimates, FloatArray
from stickystats.privacy.tails import get_sum_margin
from stickystats.protocol._numbers import format_objects, format_rows
from stickystats.protocol.parallel import map_in_threads, split_sites, start_task
from stickystats.query.description import get_axis_labels
from stickystats.query.statistic import Measure, Statistic

IntArray = NDArray[np.int64]
AnyIntArray = NDArray[np.integer]

# Estimates have this many more decimal places than their column, within 18 digits in all.
EXTRA_PLACES = 6
_MAX_DIGITS = 18
_NULL = np.iinfo(np.int64).min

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
    """Converts offsets from `origin`, in units of 10**-scale, to integers for `format_rows`."""

    origin: int
    scale: int
    extra_places: int = EXTRA_PLACES

    @property
    def places(self) -> bytes:
        return bytes([self.scale + self.extra_places])

    def quantize(
        self, offsets: FloatArray, rounding: Callable[[FloatArray], FloatArray] = np.rint
    ) -> IntArray:
        multiplier = 10**self.extra_places
        rounded = rounding(offsets * float(multiplier))
        is_null = np.isnan(rounded)
        rounded[is_null] = 0.0
        integers = rounded.astype(np.int64)
        integers += self.origin * multiplier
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
    get_sum_margin(statistic.cost, statistic.sensitivity, site_count)  # Cached for `render_result`.
    axes = msgspec.json.encode(get_axis_labels(statistic))
    return ResultPlan(statistic, b'{"definition":%b,"axes":%b,"sites":{' % (definition, axes))


def render_result(
    plan: ResultPlan, site_keys: tuple[bytes, ...], values: AnyIntArray, thread_count: int = 1
) -> Iterator[bytes]:
    """Yield the JSON object in fragments, of which the last but one is the pooled array.

    `site_keys` are the site names as JSON strings, and `values` has shape (sites, value_count).
    """
    statistic, groups = plan.statistic, split_sites(*values.shape)
    is_threaded = thread_count > 1 and len(groups) > 1
    get_pooled = start_task(partial(_render_pooled, statistic, values), is_background=is_threaded)
    yield plan.prefix

    def render_group(sites: slice) -> bytes:
        return _render_sites(statistic, site_keys[sites], values[sites])

    # One thread renders counts as fast as several compress them.
    map_groups = partial(map_in_threads, thread_count=thread_count) if statistic.measure else map
    for index, group in enumerate(map_groups(render_group, groups)):
        if index:
            yield b","
        yield group
    yield b'},"pooled":'
    yield get_pooled()
    yield b"}"


def decode_integers(encoded: msgspec.Raw) -> IntArray:
    """Return a site's counts or sums as one flat array, without checking the nesting.

    One list per cell would cost several times more, mostly in garbage collection.
    """
    flat = b"[%b]" % bytes(encoded).translate(None, b"[]")
    return np.fromiter(msgspec.json.decode(flat, type=list[int]), np.int64)


def _render_sites(statistic: Statistic, site_keys: tuple[bytes, ...], values: AnyIntArray) -> bytes:
    if (measure := statistic.measure) is None:
        return format_objects(site_keys, (b'"values"', np.ascontiguousarray(values), b"%", b"\0"))
    table = np.ascontiguousarray(values, np.int64)
    width, sum_count = measure.upper - measure.lower, statistic.values_per_cell
    sums = table.reshape(len(table), -1, sum_count)
    if statistic.kind == "variance":
        number_format = _get_variance_format(measure)
        estimates = number_format.quantize(intervals.get_variance_fractions(sums) * width**2)
    else:
        number_format = _get_mean_format(measure)
        estimates = number_format.quantize(intervals.get_mean_fractions(sums) * width)
    return format_objects(
        site_keys,
        (b'"values"', estimates, b"%", number_format.places),
        (b'"sums"', sums, b"[" + b",".join([b"%"] * sum_count) + b"]", bytes(sum_count)),
    )


def _render_pooled(statistic: Statistic, values: AnyIntArray) -> bytes:
    site_count, cost = len(values), statistic.cost
    if (measure := statistic.measure) is None:
        margin = intervals.get_count_margin(cost, site_count)
        table = values.sum(axis=0, dtype=np.int64)[:, np.newaxis] + np.array([0, -margin, margin])
        return format_rows(table, _POOLED_TEMPLATE, bytes(3))
    width, mean_format = measure.upper - measure.lower, _get_mean_format(measure)
    sums = _pool_sums(values.astype(np.int64, copy=False)).reshape(-1, statistic.values_per_cell)
    if statistic.kind == "variance":
        moments = intervals.estimate_moments(sums, cost, width, site_count)
        template = _POOLED_VARIANCE_TEMPLATE
        fields = [
            (moments.variance, _get_variance_format(measure)),
            (moments.standard_deviation, _FixedPoint(0, measure.scale)),
            (moments.mean, mean_format),
        ]
    else:
        template = _POOLED_TEMPLATE
        fields = [(intervals.estimate_means(sums, cost, width, site_count), mean_format)]
    columns, places = [], b""
    for estimates, number_format in fields:
        columns += number_format.quantize_interval(estimates)
        places += number_format.places * 3
    return format_rows(np.stack(columns, axis=1), template, places)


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
