"""Reads the columns of the patients and of the event tables."""

from collections.abc import Mapping
from dataclasses import replace
from functools import cached_property

from stickystats.query.events import operations as ops
from stickystats.query.events.nodes import Node
from stickystats.query.events.planning.domains import (
    PATIENTS,
    CodeBounds,
    Domain,
    ScanKey,
    Support,
    count_codes,
)
from stickystats.query.events.planning.indexes import OBSERVED_COLUMN, list_index_columns
from stickystats.query.events.planning.relations import Relation, unite_relations
from stickystats.query.events.planning.sorting import PATIENT_EXTENT, SortedValues, rank_limits
from stickystats.query.events.planning.vectors import (
    CODE_BITS,
    MAXIMUM,
    NULL,
    Extent,
    LazyColumns,
    Reference,
    Vector,
    VectorBuilder,
)
from stickystats.query.schema.event_tables import DATE_COLUMNS, PERIOD_COLUMNS, EventTable
from stickystats.query.schema.model import Column, Schema


class Scanner:
    """A category is its rank in `text_ranks`, so that any two compare and sort as text."""

    def __init__(self, builder: VectorBuilder, schema: Schema, nodes: list[Node]) -> None:
        self._builder = builder
        self._schema = schema
        self._scans: dict[ScanKey, dict[Support, Relation]] = {}
        self._nodes = nodes

    @cached_property
    def text_ranks(self) -> dict[str, int]:
        columns = [node.type for node in self._nodes if isinstance(node.type, Column)]
        for node in self._nodes:
            if isinstance(node.operation, ops.Table):
                columns += node.events_type.columns.values()
        value_lists = {id(column.values): column.values for column in columns}
        texts = sorted(set[str]().union(*value_lists.values()))
        return {text: rank for rank, text in enumerate(texts)}

    def read_patient_column(self, name: str) -> Vector:
        column, reference = self._schema.get_column(name), Reference("patient_column", name)
        return self._read_values("read_planes", column, PATIENTS, reference)

    def scan_table(
        self, table: EventTable, sets: Mapping[int, CodeBounds], support: Support
    ) -> Relation:
        """Return the events with a code in the set of any index in `sets`, or else all events."""
        parts = [self._scan_index(table, *item, support) for item in sets.items()]
        if parts[1:]:
            codes = parts[1].read_column(list_index_columns(self._schema, table)[0] or "")
            parts[1] = parts[1].apply_filter(
                self._builder.test_codes(codes, sets[0], is_negated=True)
            )
        return unite_relations(parts or [self._scan_index(table, 0, None, support)])

    def restrict_scan(self, scan: Domain, support: Support) -> Domain:
        """Return a scan with the key of `scan`, which can belong to another program."""
        table = self._schema.find_table(scan.table or "")
        assert table is not None
        return self._scan_index(table, scan.index_number, scan.bounds, support).patients.domain

    def rank_periods(self, events: Relation) -> Vector:
        """Return, per event, the index after the last period that starts no later than it."""
        periods = self._scan_periods(events.support)
        sequence = SortedValues(periods.patients, [], periods.read_column("start"))
        days = events.read_column("start")
        return rank_limits(self._builder, sequence, events.patients, [], days, is_inclusive=True)

    def read_period_column(self, events: Relation, name: str) -> Vector:
        builder = self._builder
        periods, days = self._scan_periods(events.support), events.read_column("start")
        dates, index = list(map(periods.read_column, DATE_COLUMNS)), PERIOD_COLUMNS.index(name)
        if events.has_one_element:
            is_inside = builder.test_between(periods.broadcast_values(days), *dates)
            return periods.apply_filter(is_inside).find_extreme(MAXIMUM, dates[index])
        stops = self.rank_periods(events)
        patients, *dates = (
            builder.gather_values(values, stops, -1, NULL) for values in (periods.patients, *dates)
        )
        is_inside = builder.intersect_masks(
            builder.test_identical(patients, events.patients),
            builder.test_between(days, days, dates[1]),
        )
        values = builder.select_values(is_inside, dates[index])
        values.is_ascending |= days.is_ascending  # Periods do not overlap.
        return values

    def _scan_periods(self, support: Support) -> Relation:
        table = self._schema.find_table(self._schema.observation_periods or "")
        assert table is not None
        return self.scan_table(table, {}, support)

    def _scan_index(
        self, table: EventTable, index_number: int, bounds: CodeBounds | None, support: Support
    ) -> Relation:
        key = (table.name, index_number, bounds)
        self._builder.code_counter.add_lookup(bounds)
        for scan in support:
            if scan.key == key and (len(support) == 1 or not scan.support):
                support = scan.support
        scans = self._scans.setdefault(key, {})
        if support not in scans:
            index_name = list_index_columns(self._schema, table)[0]
            self._builder.code_counter.add_set(bounds)
            if other := next(iter(scans.values()), None):
                domain = replace(other.patients.domain, support=support)
            else:
                code_count = count_codes(bounds) if index_name else 1
                domain = Domain(self._schema.max_events, *key, code_count, support)
            scans[support] = self._build_scan(table, domain, index_name)
        return scans[support]

    def _build_scan(self, table: EventTable, domain: Domain, index_name: str | None) -> Relation:
        builder, columns = (
            self._builder,
            {item.name: item for item in (*table.columns, OBSERVED_COLUMN)},
        )

        def build_column(name: str) -> Vector:
            column = columns["start" if name == "end" and not table.has_end else name]
            if name == index_name:
                return self._read_values("read_codes", column, domain, None)
            values = self._read_values(
                "read_column", column, domain, Reference("event_column", column.name)
            )
            values.is_ascending |= domain.has_one_run and column.name == "start"
            return values

        indexes = builder.fill_indexes(PATIENTS)
        patients = builder.add_vector(
            "repeat_values", PATIENT_EXTENT, indexes, domain=domain, is_ascending=domain.has_one_run
        )
        return Relation(
            builder,
            patients,
            builder.fill_constant(domain, 1),
            LazyColumns(build_column).__getitem__,
            (domain,),
            has_stored_starts=True,
        )

    def _read_values(
        self, kernel: str, column: Column, domain: Domain, reference: Reference | None
    ) -> Vector:
        values = self._builder.add_vector(
            kernel, get_column_extent(column), domain=domain, reference=reference
        )
        if column.type != "category":
            return values
        return self._builder.map_values([self.text_ranks[text] for text in column.values], values)


def get_column_extent(column: Column) -> Extent:
    if column.type == "code":
        return 0, (1 << CODE_BITS) - 2, column.nullable
    return column.minimum, column.maximum, column.nullable
