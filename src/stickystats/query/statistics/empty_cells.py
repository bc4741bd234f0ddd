"""Finds cells that no row of a schema can be in, although each condition alone can be true."""

from contextlib import suppress

from stickystats.query.canonical.predicate import FALSE, And, Predicate
from stickystats.query.canonical.sets import build_range_set
from stickystats.query.canonical.simplify import Simplifier
from stickystats.query.errors import TooLarge
from stickystats.query.events.nodes import is_derived_column
from stickystats.query.events.predicates import create_derived_schema
from stickystats.query.schema.model import Schema
from stickystats.query.statistics.model import CasesAxis, EdgesAxis, Statistic

MAX_STEPS = 1_000_000


class EmptyCellFinder:
    """Serves the statistics of one request, and finds nothing after `MAX_STEPS` in total."""

    def __init__(self, schema: Schema) -> None:
        self.schema = schema
        self._simplifier = Simplifier(create_derived_schema(schema), MAX_STEPS)

    def describe_empty_cells(self, statistic: Statistic) -> str | None:
        """Describe the first case, or whole axis of edges, that must be empty."""
        with suppress(TooLarge):
            return self._describe_empty_cells(statistic) if statistic.axes else None
        return None

    def _describe_empty_cells(self, statistic: Statistic) -> str | None:
        remaining = self._simplifier.index_categories(statistic.where)
        for axis in statistic.axes:
            if isinstance(axis, EdgesAxis) and not is_derived_column(axis.column):
                column = self.schema.get_column(axis.column)
                ranges = [(axis.edges[0], axis.edges[-1] - 1)]
                if self._intersect_predicates(remaining, build_range_set(column, ranges)) == FALSE:
                    return f"the edges of {axis.column!r}, given its bounds and the filter,"
                counted = build_range_set(column, ranges, axis.has_null_cell)
                remaining = self._intersect_predicates(remaining, counted)
            elif isinstance(axis, CasesAxis):
                cases = map(self._simplifier.index_categories, axis.cases)
                unassigned = remaining
                for number, case in enumerate(cases, 1):
                    if self._intersect_predicates(unassigned, case) == FALSE:
                        return f"case {number}, after the filter, the edges and earlier cases,"
                    unmatched = self._simplifier.negate_predicate(case)
                    unassigned = self._intersect_predicates(unassigned, unmatched)
        return None

    def _intersect_predicates(self, first: Predicate, second: Predicate) -> Predicate:
        return self._simplifier.simplify_predicate(And((first, second)))
