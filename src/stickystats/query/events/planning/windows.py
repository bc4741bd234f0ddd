"""Aggregates of a patient's inner events, once for each of that patient's outer events.

With bounds on one date, a window is a range of the sorted inner events. With bounds on both, it is
a rectangle: the intersection of two ranges, in two orders. If no limit ever decreases among the
outer events, the windows that contain an inner event are a range too, and sums take linear time.
"""

from collections.abc import Sequence
from functools import reduce
from typing import NamedTuple

from stickystats.query.events.planning.relations import (
    Columns,
    Relation,
    get_sum_extent,
    list_order_columns,
)
from stickystats.query.events.planning.sorting import (
    SortedValues,
    SortKey,
    build_sort_keys,
    rank_limits,
)
from stickystats.query.events.planning.vectors import (
    INDEXES,
    MAX_INDEX,
    MAXIMUM,
    MINIMUM,
    NULL,
    Extent,
    Extreme,
    Vector,
    VectorBuilder,
)


class Interval(NamedTuple):
    """`low <= values <= high`, in which `values` is inner and the limits are outer."""

    values: Vector
    low: Vector | None
    high: Vector | None


class _Ranges(NamedTuple):
    """An order of the inner events, and each window's range in it. A start can exceed its stop."""

    order: Vector
    starts: Vector
    stops: Vector


class Window(NamedTuple):
    """Its aggregates are as those of `Relation`, with one result per outer event."""

    outer: Relation  # Sorted by start.
    inner: Relation
    equalities: list[tuple[Vector, Vector]]  # Inner and outer values.
    intervals: list[Interval]  # On `start`, `end`, or both in this order.

    @property
    def builder(self) -> VectorBuilder:
        return self.outer.builder

    def apply_filter(self, flags: Vector) -> "Window":
        return self._replace(inner=self.inner.apply_filter(flags))

    def test_existence(self) -> Vector:
        builder, first, last = self.builder, self.intervals[0], self.intervals[-1]
        if self.inner.weights.constant == 0:
            return builder.fill_constant(self.outer.patients.domain, 0)
        if not self.equalities and len(self._list_limits()) == 1:  # This needs no sort.
            extreme = MAXIMUM if first.low else MINIMUM
            best = self.outer.broadcast_values(self.inner.find_extreme(extreme, first.values))
            return builder.test_between(best, first.low or best, first.high or best)
        if first is not last and not (self.equalities or first.low or last.high):
            return self.test_overlap()
        low, high = first.low, first.high
        if first is last and low and high and low.is_ascending and not high.is_ascending:
            # Ranking `high` would sort the outer events. The first event from `low` on decides.
            values = self.inner.mask_values(first.values)
            ranges = self._find_ranges(Interval(values, low, None))
            values = builder.gather_values(values, ranges.order)
            best = builder.gather_values(values, ranges.starts, fallback=NULL)
            is_reached = builder.test_between(best, best, high)
            return builder.intersect_masks(self._test_ranges(ranges), is_reached)
        return builder.test_range(
            self._replace(inner=self.inner.remove_repeats()).count_events(), 1
        )

    def test_overlap(self, ranks: Vector | None = None) -> Vector:
        """As `test_existence`, with two intervals, and without the upper limit of the last one.

        Among a patient's inner events with one value of `ranks`, each range of the first interval
        must be a prefix. `ranks` never decreases in the order of patient and that interval.
        """
        builder, (first, last), groups = self.builder, self.intervals, self.inner.patients
        if ranks is not None:  # Two patients can have equal ranks, but never equal sums.
            groups = builder.add_vector(
                "add_terms", INDEXES, ranks, groups, parameters=(1, 1, 0, False)
            )
        ranges, ends = self._find_ranges(first), self.inner.mask_values(last.values)
        operands = [builder.gather_values(item, ranges.order) for item in (groups, ends)]
        maxima = builder.add_vector("find_group_maxima", ends.extent, *operands)
        best = builder.gather_values(maxima, ranges.stops, -1, NULL)
        is_reached = builder.test_between(best, last.low or best, best)
        return builder.intersect_masks(self._test_ranges(ranges), is_reached)

    def count_events(self) -> Vector:
        return self._add_terms(self.inner.weights)

    def sum_values(self, values: Vector) -> Vector:
        return self._add_terms(self.inner.weigh_values(values))

    def find_extreme(self, extreme: Extreme, values: Vector) -> Vector:
        builder = self.builder
        if self.intervals[1:]:
            window = self.apply_filter(builder.test_range(values))
            indexes = window._search_event(build_sort_keys(builder, values), extreme == MAXIMUM)
            return builder.gather_values(values, indexes, fallback=NULL)
        ranges = self._find_ranges(self.intervals[0])
        values = builder.gather_values(self.inner.mask_values(values), ranges.order)
        extent = (values.low, values.high, True)
        return self._run_queries(
            "reduce_ranges", extent, [ranges], values, parameters=(extreme.flip,)
        )

    def count_distinct(self, values: Vector) -> Vector:
        builder, inner = self.builder, self.inner.remove_repeats()
        window, extent = self._replace(inner=inner), get_sum_extent(inner.weights)
        if self._has_ascending_limits():
            return window._count_covering_values(inner.mask_values(values), extent)
        if not self.intervals[1:] or len(self._list_limits()) == 2:
            window = window.apply_filter(builder.test_range(self.intervals[-1].values))
            return window._count_best_events(values, extent)
        order = inner.find_order(build_sort_keys(builder, values))
        return window._search_rectangle(order, _mark_last_values(inner, [values], order), extent)

    def find_event(self, columns: Columns, is_last: bool, name: str) -> Vector:
        """Return the index of an event that has the column `name` of the first or last, or null."""
        builder, inner, names = self.builder, self.inner, list_order_columns(columns)
        names = names[: names.index(name) + 1 if name in names else 1]
        start, *others = dict.fromkeys(map(inner.read_column, names))
        tie_keys = [key for item in others for key in build_sort_keys(builder, item, True)]
        first, last = self.intervals[0], self.intervals[-1]
        if last.values is start:
            ranges = self._find_ranges(first._replace(values=inner.mask_values(start)), tie_keys)
        elif first is not last and not (is_last or self.equalities or first.low or last.high):
            ranges = self._find_ranges(first, tie_keys)
            ranges = ranges._replace(starts=self._find_first_reaching(ranges.order, last))
        else:
            return self._search_event([*build_sort_keys(builder, start), *tie_keys], is_last)
        positions = ranges.stops if is_last else ranges.starts
        return builder.select_values(
            self._test_ranges(ranges), builder.gather_values(ranges.order, positions, -is_last, 0)
        )

    def _find_first_reaching(self, order: Vector, interval: Interval) -> Vector:
        """Return the position in `order` of the first event whose value is at least `low`."""
        builder, events = self.builder, self.inner.reorder_events(order)
        values = events.mask_values(builder.gather_values(interval.values, order))
        maxima = builder.add_vector("find_group_maxima", values.extent, events.patients, values)
        assert interval.low is not None
        sequence = SortedValues(events.patients, [], maxima)
        return rank_limits(builder, sequence, self.outer.patients, [], interval.low, False)

    def _list_limits(self) -> list[Vector]:
        return [limit for _, low, high in self.intervals for limit in (low, high) if limit]

    def _has_ascending_limits(self) -> bool:
        return all(limit.is_ascending for limit in self._list_limits())

    def _test_limits(self) -> Vector:
        """A window with a null limit is empty."""
        limits = self._list_limits() + [outer for _, outer in self.equalities]
        return reduce(self.builder.intersect_masks, map(self.builder.test_range, limits))

    def _test_ranges(self, ranges: _Ranges) -> Vector:
        """Return whether each range has an element."""
        builder, extent = self.builder, (-MAX_INDEX, MAX_INDEX, False)
        lengths = builder.subtract_values(ranges.stops, ranges.starts, extent)
        return builder.intersect_masks(builder.test_range(lengths, 1), self._test_limits())

    def _find_ranges(self, interval: Interval, tie_keys: Sequence[SortKey] = ()) -> _Ranges:
        """A range is undefined unless `_test_limits` holds."""
        builder, inner, outer = self.builder, self.inner, self.outer
        vectors = [*[values for values, _ in self.equalities], interval.values]
        keys = [key for values in vectors for key in build_sort_keys(builder, values)]
        order = inner.find_order([*keys, *tie_keys])
        patients, *groups, values = (
            builder.gather_values(item, order) for item in (inner.patients, *vectors)
        )
        sequence, outer_groups = (
            SortedValues(patients, groups, values),
            [x for _, x in self.equalities],
        )
        low = interval.low or builder.fill_constant(outer.patients.domain, values.low)
        high = interval.high or builder.fill_constant(outer.patients.domain, values.high)
        return _Ranges(
            order,
            rank_limits(builder, sequence, outer.patients, outer_groups, low, False),
            rank_limits(builder, sequence, outer.patients, outer_groups, high, True),
        )

    def _find_rectangle(self) -> list[_Ranges]:
        return list(map(self._find_ranges, self.intervals))

    def _get_stops(self, ranges: _Ranges) -> Vector:
        """Return stops that equal the starts where a window is empty."""
        stops = self.builder.select_values(self._test_limits(), ranges.stops, 0)
        return self.builder.select_extreme(MAXIMUM, ranges.starts, stops)

    def _add_terms(self, terms: Vector) -> Vector:
        builder, extent, rectangle = self.builder, get_sum_extent(terms), self._find_rectangle()
        order, starts, _ = rectangle[0]
        terms = builder.gather_values(terms, order)
        if rectangle[1:] and self._has_ascending_limits():
            return self._sum_covering_terms(*self._find_covering_windows(rectangle), terms, extent)
        if rectangle[1:]:
            ranks = self._rank_events(order, rectangle[1].order)
            return self._run_queries("sum_rectangles", extent, rectangle, ranks, terms)
        limits = [self._get_stops(rectangle[0]), starts]
        if terms.constant != 1:
            totals = builder.accumulate_sums(terms)
            limits = [builder.gather_values(totals, limit, -1, fallback=0) for limit in limits]
        return builder.subtract_values(limits[0], limits[1], extent)

    def _find_outer_order(self) -> Vector:
        """In this order of the outer events, ascending limits give ascending ranges."""
        builder = self.builder
        keys = [key for _, values in self.equalities for key in build_sort_keys(builder, values)]
        return self.outer.find_order(keys)

    def _find_covering_windows(self, rectangle: list[_Ranges]) -> tuple[Vector, Vector]:
        """Return, per inner event in the first order, the start and stop of its windows."""
        builder, outer_order = self.builder, self._find_outer_order()
        successors = builder.add_vector(
            "fill_sequence", INDEXES, parameters=(1, 1), domain=self.inner.patients.domain
        )

        def count_limits(limits: Vector, order: Vector) -> Vector:
            """Count those that are at most each event's position in `order`."""
            limits = builder.select_values(self._test_limits(), limits, 0)
            limits = builder.accumulate_maxima(builder.gather_values(limits, outer_order))
            counts = builder.add_vector("rank_keys", INDEXES, successors, limits)
            if order is rectangle[0].order:
                return counts
            return builder.gather_values(counts, self._rank_events(rectangle[0].order, order))

        starts = [count_limits(ranges.stops, ranges.order) for ranges in rectangle]
        stops = [count_limits(ranges.starts, ranges.order) for ranges in rectangle]
        return (
            builder.select_extreme(MAXIMUM, starts[0], starts[-1]),
            builder.select_extreme(MINIMUM, stops[0], stops[-1]),
        )

    def _sum_covering_terms(
        self, starts: Vector, stops: Vector, terms: Vector, extent: Extent
    ) -> Vector:
        """Add each term to the windows from its start to its stop, in `_find_outer_order`."""
        builder, domain = self.builder, self.outer.patients.domain
        additions, removals = (
            builder.add_vector("reduce_sum", INDEXES, indexes, terms, domain=domain)
            for indexes in (starts, builder.select_extreme(MAXIMUM, starts, stops))
        )
        sums = builder.accumulate_sums(builder.subtract_values(additions, removals, INDEXES))
        sums = builder.scatter_values(sums, self._find_outer_order(), domain)
        zeros = builder.fill_constant(domain, 0)
        return builder.add_vector("select_values", extent, self._test_limits(), sums, zeros)

    def _count_covering_values(self, values: Vector, extent: Extent) -> Vector:
        """Each value counts in the union of its events' windows."""
        builder, rectangle = self.builder, self._find_rectangle()
        events = self.inner.reorder_events(rectangle[0].order)
        starts, stops = self._find_covering_windows(rectangle)
        values = builder.gather_values(values, rectangle[0].order)
        keys = build_sort_keys(builder, values)
        if rectangle[1:]:  # Otherwise the starts ascend already.
            keys.append(SortKey(starts, 0, MAX_INDEX))
        order = events.find_order(keys)
        indexes, is_last = (
            builder.fill_indexes(order.domain),
            _mark_last_values(events, [values], order),
        )
        starts, stops, values = (
            builder.gather_values(item, order) for item in (starts, stops, values)
        )
        maxima = _find_group_maxima(builder, is_last, stops)
        maxima = builder.select_values(builder.test_range(is_last, 0, 0), maxima, 0)
        starts = builder.select_extreme(
            MAXIMUM, starts, builder.gather_values(maxima, indexes, -1, 0)
        )
        return self._sum_covering_terms(starts, stops, builder.test_range(values), extent)

    def _count_best_events(self, values: Vector, extent: Extent) -> Vector:
        """Count distinct values with one interval, or with one limit on each of two.

        Among a value's events from the open side of the first interval up to its limit, the best
        one for the last limit decides. So each event adds the best so far, and removes the former.
        """
        builder, rectangle = self.builder, self._find_rectangle()
        first_order, domain = rectangle[0].order, self.inner.patients.domain
        events, indexes = self.inner.reorder_events(first_order), builder.fill_indexes(domain)
        groups = [
            builder.gather_values(item, first_order)
            for item in (values, *[inner for inner, _ in self.equalities])
        ]
        keys, ranks, sign = build_sort_keys(builder, groups[0]), indexes, 1
        if rectangle[1:]:
            ranks, sign = (
                self._rank_events(first_order, rectangle[1].order),
                1 if self.intervals[1].low else -1,
            )
            if self.intervals[0].low:
                keys.append(SortKey(builder.add_terms([(-1, indexes)]), -MAX_INDEX, 0))
        order = events.find_order(keys)
        is_last = _mark_last_values(events, groups, order)
        scores = builder.gather_values(
            events.mask_values(builder.add_terms([(sign, ranks)])), order
        )
        best = builder.add_terms([(sign, _find_group_maxima(builder, is_last, scores))])
        former = builder.select_values(builder.test_range(is_last, 0, 0), best)

        def count_ranks(ranks: Vector) -> Vector:
            ranks = builder.scatter_values(ranks, order, domain)
            weights = builder.intersect_masks(events.weights, builder.test_range(ranks))
            return self._run_queries(
                "sum_rectangles", extent, [rectangle[0], rectangle[-1]], ranks, weights
            )

        return builder.subtract_values(
            count_ranks(best) if rectangle[1:] else self.count_events(),
            count_ranks(builder.gather_values(former, indexes, -1, fallback=NULL)),
            extent,
        )

    def _rank_events(self, order: Vector, other_order: Vector) -> Vector:
        """Return, in `order`, each event's position in `other_order`."""
        builder, domain = self.builder, order.domain
        positions = builder.scatter_values(builder.fill_indexes(domain), other_order, domain)
        return builder.gather_values(positions, order)

    def _search_event(self, keys: list[SortKey], is_last: bool) -> Vector:
        """Return the index of each window's first or last event by `keys`, or null."""
        builder = self.builder
        if is_last:  # Only a key's least value can be null.
            keys = [
                SortKey(builder.add_terms([(-1, builder.replace_nulls(values, low))]), -high, -low)
                for values, low, high in keys
            ]
        order = self.inner.find_order(keys)
        positions = self._search_rectangle(order, None, (0, MAX_INDEX, True))
        return builder.gather_values(order, positions, fallback=NULL)

    def _search_rectangle(self, order: Vector, is_last: Vector | None, extent: Extent) -> Vector:
        """Return the first match's position in `order`, or with `is_last` the matching groups."""
        first, last = self.intervals[0], self.intervals[-1]
        # No interval contains null, so no range contains an absent event.
        rectangle = [
            self._find_ranges(first._replace(values=self.inner.mask_values(first.values))),
            self._find_ranges(last),
        ]
        return self._run_queries(
            "search_rectangles",
            extent,
            rectangle,
            *[self._rank_events(order, ranges.order) for ranges in rectangle],
            is_last or self.builder.fill_constant(order.domain, 1),
            parameters=(is_last is not None,),
        )

    def _run_queries(
        self,
        kernel: str,
        extent: Extent,
        rectangle: list[_Ranges],
        *operands: Vector,
        parameters: tuple[int, ...] = (),
    ) -> Vector:
        builder = self.builder
        patients = (
            self.outer.patients,
            builder.gather_values(self.inner.patients, rectangle[0].order),
        )
        limits = [item for ranges in rectangle for item in (ranges.starts, self._get_stops(ranges))]
        return builder.add_vector(
            kernel, extent, *patients, *limits, *operands, parameters=parameters
        )


def _mark_last_values(events: Relation, columns: list[Vector], order: Vector) -> Vector:
    """Return, in `order`, whether the next event has another patient, or differs in `columns`."""
    builder, indexes = events.builder, events.builder.fill_indexes(order.domain)
    is_repeated = [
        builder.test_identical(vector, builder.gather_values(vector, indexes, 1, fallback=NULL))
        for vector in (builder.gather_values(item, order) for item in (*columns, events.patients))
    ]
    return builder.test_range(reduce(builder.intersect_masks, is_repeated), 0, 0)


def _find_group_maxima(builder: VectorBuilder, is_last: Vector, values: Vector) -> Vector:
    """Return the greatest value so far in each group of neighbours."""
    groups = builder.subtract_values(builder.accumulate_sums(is_last), is_last, INDEXES)
    return builder.add_vector("find_group_maxima", values.extent, groups, values)
