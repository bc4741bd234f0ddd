"""A cheap estimate of a scan's work, for scheduling. It reads no store."""

from collections.abc import Sequence

from stickystats.query.predicate import And, HasCode, Or, Predicate, iterate_leaves
from stickystats.query.statistic import CasesAxis, Statistic

_LEAF_COST = 2
_CODES_PER_COST = 50
_COLUMN_COST = 3
_MAX_SPLIT_CELLS = 64
_DECODING_COST = 40


def estimate_cost(statistics: Sequence[Statistic]) -> int:
    """Return the work of one evaluation, in units of reading one bitmap over the site's rows."""
    cost = 1
    terms: set[Predicate] = set()
    for statistic in statistics:
        where = statistic.where
        terms.update(where.terms if isinstance(where, And) else (where,))
        for axis in statistic.axes:
            if isinstance(axis, CasesAxis):
                terms.add(Or(axis.cases))
        cost += _COLUMN_COST * (len(statistic.axes) + (statistic.measure is not None))
        if statistic.kind == "variance" or statistic.cell_count > _MAX_SPLIT_CELLS:
            cost += _DECODING_COST
    for leaf in iterate_leaves(And(tuple(terms))):
        cost += _LEAF_COST
        if isinstance(leaf, HasCode):
            cost += (len(leaf.codes) + len(leaf.prefixes)) // _CODES_PER_COST
    return cost
