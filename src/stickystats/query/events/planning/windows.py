"""Aggregates of a patient's inner events, once for each of that patient's outer events.

With bounds on one date, a window is a range of the sorted inner events. With bounds on both, it is
a rectangle: the intersection of two ranges, in two orders.
"""

from collections.abc import Sequence
from typing import NamedTuple

from stickystats.query.events.planning.relations import (
    Columns,
    Relation,
    SortKey,
    build_sort_key,
    list_order_columns,
)
from stickystats.query.events.planning.vectors import MAXIMUM, Extreme, Vector
from stickystats.query.schema.event_tables import DATE_COLUMNS
from stickystats.query.schema.model import Column


class Interval(NamedTuple):
    """`low <= values <= high`, in which `values` is inner and the limits are outer."""

    column: Column  # Has the inner column's name, and bounds that contain `values`.
    values: Vector
    low: Vector
    high: Vector


class Window(NamedTuple):
    """Its aggregates are as those of `Relation`, with one result per outer event."""

    outer: Relation
    inner: Relation
    intervals: list[Interval]  # Equalities, then `start`, then `end`.

    @property
    def is_rectangle(self) -> bool:
        return tuple(item.column.name for item in self.intervals[-2:]) == DATE_COLUMNS

    def apply_filter(self, flags: Vector) -> "Window":
        return self._replace(inner=self.inner.apply_filter(flags))

    def count_events(self) -> Vector:
        if self.is_rectangle:
            return self.sum_values(self.inner.mask)
        start, stop = self._unpack_ranges(self._find_ranges(self.intervals)[1])
        return self.inner.builder.add_terms([(1, stop), (-1, start)])

    def sum_values(self, values: Vector) -> Vector:
        (order, ranges), (other_order, other_ranges) = self._find_rectangles()
        weights = self.inner.builder.gather_values(values, order)
        ranks = self._rank_events(order, other_order)
        return self._run_queries("sum_rectangles", ranges, other_ranges, ranks, weights)

    def find_extreme(self, extreme: Extreme, values: Vector, column: Column) -> Vector:
        builder = self.inner.builder
        if not self.is_rectangle:
            order, ranges = self._find_ranges(self.intervals)
            values = builder.gather_values(values, order)
            return self._run_queries("reduce_ranges", ranges, values, parameters=extreme)
        window = self.apply_filter(builder.test_range(values))
        indexes = window._search_event(
            [build_sort_key(builder, values, column)], extreme == MAXIMUM
        )
        return builder.gather_values(values, indexes)

    def count_distinct(self, values: Vector, column: Column) -> Vector:
        builder, inner = self.inner.builder, self.inner
        if self.is_rectangle:
            return self._search_rectangles(*inner.group_values(values, column))
        # Count the events of the range whose value does not occur again before its stop.
        order, ranges = self._find_ranges(self.intervals)
        events = inner.reorder_events(order)
        value_order, is_last = events.group_values(builder.gather_values(values, order), column)
        successors = builder.gather_values(value_order, builder.fill_indexes(order.domain, 1))
        stops = self._unpack_ranges(events.broadcast_values(inner.find_segments()))[1]
        positions = builder.add_vector("invert_order", value_order)
        ranks = builder.gather_values(builder.select_values(is_last, stops, successors), positions)
        weights = builder.fill_constant(order.domain, 1)
        repeat_counts = self._run_queries("sum_rectangles", ranges, ranges, ranks, weights)
        return builder.add_terms([(1, self.count_events()), (-1, repeat_counts)])

    def find_event(self, columns: Columns, is_last: bool, name: str) -> Vector:
        """Return the index of an event that has the column `name` of the first or last, or null."""
        builder, names = self.inner.builder, list_order_columns(columns)
        names = names[: names.index(name) + 1 if name in names else 1]
        types = {self.inner.read_column(other): columns[other] for other in names}
        keys = [build_sort_key(builder, *item, has_nulls_last=True) for item in types.items()]
        if (last_name := self.intervals[-1].column.name) == "end":
            return self._search_event(keys, is_last)
        order, ranges = self._find_ranges(self.intervals, keys[last_name == "start" :])
        start, stop = self._unpack_ranges(ranges)
        is_found = builder.test_range(builder.add_terms([(1, stop), (-1, start)]), 1)
        positions = builder.add_terms([(1, stop)], -1) if is_last else start
        return builder.gather_values(order, builder.select_values(is_found, positions))

    def _find_ranges(
        self, intervals: list[Interval], tie_keys: Sequence[SortKey] = ()
    ) -> tuple[Vector, Vector]:
        """Return an order of the inner events, and each window's range in it."""
        builder, first = self.inner.builder, intervals[0]
        # No interval contains null, so no range contains a masked event.
        first = first._replace(values=builder.select_values(self.inner.mask, first.values))
        intervals = [first, *intervals[1:]]
        keys = [build_sort_key(builder, item.values, item.column) for item in intervals]
        order = self.inner.sort_events([*keys, *tie_keys])
        ranges = segments = self.outer.broadcast_values(self.inner.find_segments())
        for _, values, low, high in intervals:
            values = builder.gather_values(values, order)
            ranges = builder.add_vector("narrow_ranges", segments, ranges, low, high, values)
        return order, ranges

    def _find_rectangles(self) -> list[tuple[Vector, Vector]]:
        if self.is_rectangle:
            return [self._find_ranges(self.intervals[:-1]), self._find_ranges(self.intervals[-1:])]
        return [self._find_ranges(self.intervals)] * 2

    def _unpack_ranges(self, ranges: Vector) -> list[Vector]:
        return [self.inner.builder.extract_bits(ranges, shift, 2**32 - 1) for shift in (0, 32)]

    def _rank_events(self, order: Vector, other_order: Vector) -> Vector:
        """Return, in `order`, each event's position in `other_order`."""
        builder = self.inner.builder
        return builder.gather_values(builder.add_vector("invert_order", other_order), order)

    def _search_event(self, keys: list[SortKey], is_last: bool) -> Vector:
        """Return the index of each window's first or last event by `keys`, or null."""
        builder, order = self.inner.builder, self.inner.sort_events(keys)
        if is_last:  # Reverse each patient's segment.
            segments = self.inner.reorder_events(order).broadcast_values(self.inner.find_segments())
            start, stop = self._unpack_ranges(segments)
            terms = [(1, start), (1, stop), (-1, builder.fill_indexes(order.domain))]
            order = builder.gather_values(order, builder.add_terms(terms, -1))
        return builder.gather_values(order, self._search_rectangles(order))

    def _search_rectangles(self, order: Vector, is_last: Vector | None = None) -> Vector:
        """Return the first match's position in `order`, or with `is_last` the matching groups."""
        rectangles = self._find_rectangles()
        return self._run_queries(
            "search_rectangles",
            *[ranges for _, ranges in rectangles],
            *[self._rank_events(order, other_order) for other_order, _ in rectangles],
            is_last or self.inner.builder.fill_constant(order.domain, 1),
            parameters=(is_last is not None,),
        )

    def _run_queries(
        self, kernel: str, *operands: Vector, parameters: tuple[int, ...] = ()
    ) -> Vector:
        outer = self.outer
        groups = (self.inner.find_segments(), outer.find_segments(), outer.sort_events(()))
        return outer.builder.add_vector(
            kernel, *groups, *operands, parameters=parameters, domain=outer.patients.domain
        )
