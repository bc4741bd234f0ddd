"""Events as vectors. A filter only changes weights, so no condition changes the amount of work."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

from stickystats.query.events.planning.domains import PATIENTS, Support
from stickystats.query.events.planning.sorting import SortKey, build_sort_keys, sort_elements
from stickystats.query.events.planning.vectors import (
    FLAGS,
    MAXIMUM,
    MINIMUM,
    NULL,
    Extent,
    Extreme,
    LazyColumns,
    Reference,
    Vector,
    VectorBuilder,
    clamp_units,
    merge_extents,
)
from stickystats.query.schema.event_tables import DATE_COLUMNS, PERIOD_COLUMNS, get_order_key
from stickystats.query.schema.model import Column

Columns = dict[str, Column]


def list_order_columns(columns: Columns) -> list[str]:
    """Return the columns that order events. A period follows from the start."""
    names = columns.keys() - {*DATE_COLUMNS, *PERIOD_COLUMNS}
    return [*DATE_COLUMNS, *sorted(names, key=lambda name: get_order_key(columns[name]))]


def get_sum_extent(terms: Vector) -> Extent:
    """Return the extent of a sum of one patient's `terms`."""
    count = terms.domain.max_count
    return clamp_units(min(0, count * terms.low)), clamp_units(max(0, count * terms.high)), False


class Relation(NamedTuple):
    """Events in any order. A weight is how many times its event occurs, so 0 means not at all."""

    builder: VectorBuilder
    patients: Vector
    weights: Vector
    read_column: Callable[[str], Vector]  # Lazy. It does not have the period's columns.
    support: Support
    has_stored_starts: bool = False  # Then it also has OBSERVED_COLUMN.

    @property
    def has_one_element(self) -> bool:
        """Per patient."""
        return self.patients.domain is PATIENTS

    @property
    def has_segments(self) -> bool:
        """Whether the events are those of a scan, in its order."""
        return self.patients.kernel == "repeat_values"

    def apply_filter(self, flags: Vector) -> "Relation":
        if self.weights.high > 1:
            return self._replace(weights=self.builder.select_values(flags, self.weights, 0))
        return self._replace(weights=self.builder.intersect_masks(self.weights, flags))

    def remove_repeats(self) -> "Relation":
        return self._replace(weights=self.builder.test_range(self.weights, 1))

    def mask_values(self, values: Vector) -> Vector:
        """Return null where there is no event."""
        return self.builder.select_values(self.weights, values)

    def weigh_values(self, values: Vector) -> Vector:
        """Return each event's term of a sum. No event's value is null."""
        builder = self.builder
        terms = builder.select_values(self.weights, builder.replace_nulls(values, 0), 0)
        return builder.multiply_values(terms, self.weights) if self.weights.high > 1 else terms

    def broadcast_values(self, values: Vector) -> Vector:
        """Return each event's patient's value."""
        builder = self.builder
        if values.is_shift:
            # The limits of a window often differ by a constant, and then share a gather.
            terms = [(1, self.broadcast_values(values.operands[0]))]
            return builder.add_terms(terms, values.parameters[2])
        if self.has_segments and values.constant is None:
            vector = builder.add_vector(
                "repeat_values", values.extent, values, domain=self.patients.domain
            )
        else:
            vector = builder.gather_values(values, self.patients)
        vector.is_ascending = True
        return vector

    def find_order(self, keys: Sequence[SortKey]) -> Vector:
        """Return the events' indexes in the order of patient and `keys`."""
        return sort_elements(self.builder, self.patients, keys)

    def reorder_events(self, order: Vector) -> "Relation":
        if order.is_identity:
            return self
        gather_values = self.builder.gather_values
        return Relation(
            self.builder,
            gather_values(self.patients, order),
            gather_values(self.weights, order),
            lambda name: gather_values(self.read_column(name), order),
            self.support,
            self.has_stored_starts,
        )

    def sort_by_start(self) -> "Relation":
        order = self.find_order(build_sort_keys(self.builder, self.read_column("start")))
        events = self.reorder_events(order)
        events.read_column("start").is_ascending = True
        return events

    def test_existence(self) -> Vector:
        builder = self.builder
        if self.has_one_element or self.has_segments:
            return builder.test_range(self.remove_repeats().count_events(), 1)
        ones = builder.fill_constant(self.patients.domain, 1)
        return builder.scatter_values(ones, self.mask_values(self.patients), PATIENTS)

    def count_events(self) -> Vector:
        return self._add_terms(self.weights)

    def sum_values(self, values: Vector) -> Vector:
        """No event's value is null."""
        return self._add_terms(self.weigh_values(values))

    def find_extreme(self, extreme: Extreme, values: Vector) -> Vector:
        """`extreme` is MINIMUM or MAXIMUM."""
        values = self.mask_values(values)
        if self.has_one_element:
            return values
        extent = (values.low, values.high, True)
        add_vector = partial(self.builder.add_vector, parameters=(extreme.flip,), domain=PATIENTS)
        if not self.has_segments:
            return add_vector("reduce_extreme", extent, self.patients, values)
        if values.kernel == "read_column" and values.reference == Reference(
            "event_column", "start"
        ):
            return add_vector("reduce_starts", extent, self.weights, reference=values.reference)
        return add_vector("reduce_segments", extent, values)

    def count_distinct(self, values: Vector) -> Vector:
        builder, patients, masked = self.builder, self.patients, self.mask_values(values)
        if not _is_scan_order(values):
            order = self.find_order(build_sort_keys(builder, values))
            patients, masked = (builder.gather_values(item, order) for item in (patients, masked))
        flags = builder.add_vector("mark_distinct", FLAGS, patients, masked)
        return self._replace(patients=patients, weights=flags).count_events()

    def select_event(self, columns: Columns, is_last: bool) -> "Relation":
        """Return the first or last event. Ties are broken only up to the columns that are read."""
        if self.has_one_element:
            return self.remove_repeats()
        builder = self.builder

        def build_column(name: str) -> Vector:
            candidates, results = self, dict[Vector, Vector]()
            for other in list_order_columns(columns):
                values = self.read_column(other)
                if values not in results and (
                    other == name or not (_is_scan_order(values) and values.domain.has_one_run)
                ):
                    result = candidates.find_extreme(MAXIMUM if is_last else MINIMUM, values)
                    if is_last and columns[other].nullable:  # Nulls sort last.
                        nulls = candidates.apply_filter(builder.test_range(values, 1, 0, True))
                        is_known = builder.test_range(nulls.test_existence(), 0, 0)
                        result = builder.select_values(is_known, result)
                    results[values] = result
                    if other != name:
                        is_tied = builder.test_identical(values, self.broadcast_values(result))
                        candidates = candidates.apply_filter(is_tied)
                if other == name:
                    break
            return results[values]

        read_column = LazyColumns(build_column).__getitem__
        weights = builder.test_range(read_column("start"))
        return Relation(builder, builder.fill_indexes(PATIENTS), weights, read_column, self.support)

    def merge_eras(self, gap_days: int) -> "Relation":
        builder, events = self.builder, self.sort_by_start()
        start, end = map(events.read_column, DATE_COLUMNS)
        end, weights = builder.replace_nulls(end, start), events.remove_repeats().weights
        if not self.has_one_element:
            operands = (events.patients, start, events.mask_values(end))
            extent = (*merge_extents([end])[:2], True)
            end = builder.add_vector("merge_eras", extent, *operands, parameters=(gap_days,))
            weights = builder.test_range(end)
        if events.weights.high > 1:  # No event joins an era that ends so early, not even its copy.
            is_short = builder.test_range(builder.add_terms([(1, start), (-1, end)]), gap_days + 1)
            weights = builder.select_values(is_short, events.weights, weights)
        return events._replace(
            weights=weights,
            read_column={"start": start, "end": end}.__getitem__,
            has_stored_starts=False,
        )

    def _add_terms(self, terms: Vector) -> Vector:
        if self.has_one_element:
            return terms
        add_vector, extent = (
            partial(self.builder.add_vector, domain=PATIENTS),
            get_sum_extent(terms),
        )
        if not (self.has_segments and terms.low >= 0 and terms.high <= 1):
            return add_vector("reduce_sum", extent, self.patients, terms)
        limits: tuple[int, ...] = (NULL if terms.constant == 1 else 1, 1)
        if terms.kernel == "test_range" and not terms.parameters[2]:
            terms, limits = terms.operands[0], terms.parameters[:2]
        return add_vector("count_segments", extent, terms, parameters=limits)


def unite_relations(relations: Sequence[Relation]) -> Relation:
    """Filters of the same events only add their weights."""
    builder, parts = relations[0].builder, dict[object, Relation]()
    for events in relations:
        if other := parts.get(events.read_column):
            events = events._replace(
                weights=builder.add_terms([(1, other.weights), (1, events.weights)])
            )
        parts[events.read_column] = events
    if len(parts) == 1:
        return events
    join_vectors = builder.concatenate_vectors
    columns = LazyColumns(
        lambda name: join_vectors([_read_united_column(it, name) for it in parts.values()])
    )
    return Relation(
        builder,
        join_vectors([part.patients for part in parts.values()]),
        join_vectors([part.weights for part in parts.values()]),
        columns.__getitem__,
        tuple(dict.fromkeys([scan for part in parts.values() for scan in part.support])),
        all(part.has_stored_starts for part in parts.values()),
    )


def _read_united_column(events: Relation, name: str) -> Vector:
    """Only an absent event has a null start. With any, sorted events would be sorted again."""
    values = events.read_column(name)
    is_start = name in DATE_COLUMNS and values is events.read_column("start")
    return events.builder.replace_nulls(values, values.low) if is_start else values


def _is_scan_order(values: Vector) -> bool:
    """Return whether the events are in the order of `values` and patient."""
    return values.kernel == "read_codes" and values.domain.index_number == 0
