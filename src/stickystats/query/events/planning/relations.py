"""Events as vectors. A filter only changes a mask, so no condition changes the amount of work."""

from collections.abc import Callable, Sequence
from functools import cache
from typing import NamedTuple

from stickystats.query.events.planning.vectors import (
    MAXIMUM_OR_NULL,
    MINIMUM,
    PATIENT_BITS,
    PATIENTS,
    Extreme,
    Vector,
    VectorBuilder,
)
from stickystats.query.schema.event_tables import DATE_COLUMNS, PERIOD_COLUMNS
from stickystats.query.schema.model import Column

_DIGIT_BITS = 8
_MAX_TEXT_COUNT = 2**32 - 1

Columns = dict[str, Column]


class SortKey(NamedTuple):
    ordinals: Vector  # Unsigned.
    bit_count: int


def list_order_columns(columns: Columns) -> list[str]:
    """Return the columns that order events. A period follows from the start."""
    return [*DATE_COLUMNS, *sorted(columns.keys() - {*DATE_COLUMNS, *PERIOD_COLUMNS})]


def build_sort_key(
    builder: VectorBuilder, values: Vector, column: Column, has_nulls_last: bool = False
) -> SortKey:
    is_text = column.type in ("code", "category")  # Ranked among the texts of all columns.
    value_count = _MAX_TEXT_COUNT if is_text else column.maximum - column.minimum + 1
    ordinals = builder.extract_bits(values, 0, -1, _wrap_int64(1 - has_nulls_last - column.minimum))
    null_ordinal = _wrap_int64(value_count * has_nulls_last)
    ordinals = builder.select_values(builder.test_range(values), ordinals, null_ordinal)
    return SortKey(ordinals, value_count.bit_length())


def _wrap_int64(value: int) -> int:
    return (value + (1 << 63)) % (1 << 64) - (1 << 63)


class Relation(NamedTuple):
    """Events in any order. Where `mask` is 0, there is no event and the columns are undefined."""

    builder: VectorBuilder
    patients: Vector
    mask: Vector
    read_column: Callable[[str], Vector]  # Lazy. It does not have the period's columns.

    @property
    def is_single(self) -> bool:
        return self.patients.domain is PATIENTS

    def apply_filter(self, flags: Vector) -> "Relation":
        return self._replace(mask=self.builder.intersect_masks(self.mask, flags))

    def broadcast_values(self, values: Vector) -> Vector:
        """Return each event's patient's value."""
        if values.constant is not None:
            return self.builder.fill_constant(self.patients.domain, values.constant)
        return self.builder.gather_values(values, self.patients)

    def find_segments(self) -> Vector:
        """Return each patient's range of indexes in any result of `sort_events`."""
        return self.builder.add_vector("find_segments", self.patients, domain=PATIENTS)

    def sort_events(self, keys: Sequence[SortKey]) -> Vector:
        """Return the events' indexes in the order of patient and `keys`, by a radix sort."""
        add_vector, order = self.builder.add_vector, self.builder.fill_indexes(self.patients.domain)
        if self.is_single:
            return order
        for key in reversed(keys):
            for shift in range(0, key.bit_count, _DIGIT_BITS):
                parameters = (shift, _DIGIT_BITS)
                order = add_vector("sort_digit", order, key.ordinals, parameters=parameters)
        return add_vector("sort_digit", order, self.patients, parameters=(0, PATIENT_BITS))

    def group_values(self, values: Vector, column: Column) -> tuple[Vector, Vector]:
        """Return an order by `values`, and in it whether an event is the last with its value."""
        builder, values = self.builder, self.builder.select_values(self.mask, values)
        order = self.sort_events([build_sort_key(builder, values, column)])
        next_order = builder.gather_values(order, builder.fill_indexes(order.domain, 1))
        is_repeated = [
            builder.test_identical(
                builder.gather_values(vector, order), builder.gather_values(vector, next_order)
            )
            for vector in (values, self.patients)
        ]
        return order, builder.test_range(builder.intersect_masks(*is_repeated), 0, 0)

    def count_events(self) -> Vector:
        return self._add_weights(self.mask)

    def sum_values(self, values: Vector) -> Vector:
        """No event's value is null."""
        return self._add_weights(self.builder.select_values(self.mask, values, 0))

    def reduce_values(self, extreme: Extreme, values: Vector) -> Vector:
        if self.is_single:
            return self.builder.select_values(self.mask, values)
        return self.builder.add_vector(
            "reduce_extreme", self.patients, values, self.mask, parameters=extreme, domain=PATIENTS
        )

    def find_extreme(self, extreme: Extreme, values: Vector, column: Column) -> Vector:
        return self.reduce_values(extreme, values)

    def count_distinct(self, values: Vector, column: Column) -> Vector:
        """No event's value is null."""
        order, is_last = self.group_values(values, column)
        return self.reorder_events(order).apply_filter(is_last).count_events()

    def select_event(self, columns: Columns, is_last: bool) -> "Relation":
        """Return the first or last event. Ties are broken only up to the columns that are read."""
        if self.is_single:
            return self
        builder, extreme = self.builder, MAXIMUM_OR_NULL if is_last else MINIMUM

        @cache
        def read_column(name: str) -> Vector:
            candidates, results = self, dict[Vector, Vector]()
            for other in list_order_columns(columns):
                if (values := self.read_column(other)) not in results:
                    results[values] = candidates.reduce_values(extreme, values)
                    is_tied = builder.test_identical(values, self.broadcast_values(results[values]))
                    candidates = candidates.apply_filter(is_tied)
                if other == name:
                    break
            return results[values]

        # Without events, either extreme is below every date.
        mask = builder.test_range(read_column("start"), columns["start"].minimum)
        return Relation(builder, builder.fill_indexes(PATIENTS), mask, read_column)

    def merge_eras(self, columns: Columns, gap_days: int) -> "Relation":
        builder, events = self.builder, self
        start, end = map(self.read_column, DATE_COLUMNS)
        masked_start = builder.select_values(self.mask, start)
        keys = [build_sort_key(builder, masked_start, columns["start"])]
        if end is not start:
            keys.append(build_sort_key(builder, end, columns["end"], has_nulls_last=True))
        if columns["end"].nullable:
            end = builder.replace_nulls(end, start)
        if not self.is_single:
            events = self.reorder_events(order := self.sort_events(keys))
            start, end = (builder.gather_values(vector, order) for vector in (masked_start, end))
            # An era's first event gets the era's end, and the others null.
            operands = (events.patients, start, end)
            end = builder.add_vector("merge_eras", *operands, parameters=(gap_days,))
            events = events._replace(mask=builder.test_range(end))
        return events._replace(read_column={"start": start, "end": end}.__getitem__)

    def reorder_events(self, order: Vector) -> "Relation":
        gather_values = self.builder.gather_values
        return Relation(
            self.builder,
            gather_values(self.patients, order),
            gather_values(self.mask, order),
            lambda name: gather_values(self.read_column(name), order),
        )

    def _add_weights(self, weights: Vector) -> Vector:
        if self.is_single:
            return weights
        return self.builder.add_vector("reduce_sum", self.patients, weights, domain=PATIENTS)
