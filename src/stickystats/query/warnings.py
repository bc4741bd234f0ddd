"""Likely mistakes in a valid statistic. They follow from public data alone, never from rows."""

from collections.abc import Iterator

import msgspec

from stickystats.query.empty_cells import EmptyCellFinder
from stickystats.query.predicate import FALSE, HasCode, Or, iterate_leaves
from stickystats.query.statistic import CasesAxis, Statistic


class StatisticWarning(msgspec.Struct, frozen=True):
    code: str
    detail: str


def iterate_warnings(statistic: Statistic, finder: EmptyCellFinder) -> Iterator[StatisticWarning]:
    cases = [case for axis in statistic.axes if isinstance(axis, CasesAxis) for case in axis.cases]
    conditions = {"the filter": statistic.where}
    conditions |= {f"case {number}": case for number, case in enumerate(cases, 1)}
    name = next((name for name, item in conditions.items() if item == FALSE), None)
    if name := name or finder.describe_empty_cells(statistic):
        yield StatisticWarning(
            "matches_nobody", f"{name} can match nobody, so that answer would be noise alone"
        )
    leaves = iterate_leaves(Or(tuple(conditions.values())))
    if codes := [code for leaf in leaves if isinstance(leaf, HasCode) for code in leaf.codes]:
        code = min(codes, key=len)  # The likeliest to be meant as a prefix.
        yield StatisticWarning(
            "exact_code",
            f"{code!r} matches only that exact code; to match every code that starts with it, "
            f"write {code + '*'!r}",
        )
