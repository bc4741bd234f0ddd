"""Likely mistakes in a valid statistic. They follow from public data alone, never from rows."""

from collections.abc import Iterable, Iterator
from textwrap import shorten

import msgspec

from stickystats.query.canonical.predicate import FALSE
from stickystats.query.events import operations as ops
from stickystats.query.events.code_sets import SetWarning
from stickystats.query.events.codec import decode_operations
from stickystats.query.statistics.empty_cells import EmptyCellFinder
from stickystats.query.statistics.model import Statistic, list_cases

_MAX_SUMMARY_COUNT = 3
_MAX_SUMMARY_LENGTH = 200


class StatisticWarning(msgspec.Struct, frozen=True):
    code: str
    detail: str


def iterate_warnings(statistic: Statistic, finder: EmptyCellFinder) -> Iterator[StatisticWarning]:
    cases = list_cases(statistic)
    conditions = {"the filter": statistic.where}
    conditions |= {f"case {number}": case for number, case in enumerate(cases, 1)}
    name = next((name for name, item in conditions.items() if item == FALSE), None)
    if name := name or finder.describe_empty_cells(statistic):
        yield StatisticWarning(
            "matches_nobody", f"{name} can match nobody, so that answer would be noise alone"
        )
    elif statistic.events and _has_empty_selection(statistic.events.graph):
        yield StatisticWarning(
            "matches_nobody", "a condition on events can match no event, given the schema's bounds"
        )


def iterate_set_warnings(warnings: Iterable[SetWarning]) -> Iterator[StatisticWarning]:
    for name, column, unknown_codes, domain in warnings:
        if unknown_codes:
            codes = ", ".join(map(repr, unknown_codes))
            yield StatisticWarning(
                "unknown_codes", f"code set {name!r}: the vocabulary lacks {codes}"
            )
        if domain:
            yield StatisticWarning(
                "wrong_domain",
                f"code set {name!r}: no code is of domain {domain!r}, which {column!r} holds",
            )


def summarize_code_warnings(
    set_warnings: Iterable[SetWarning], exact_code_warnings: Iterable[str]
) -> list[str]:
    """Return a few short texts, which fit in a header."""
    set_details = [item.detail for item in iterate_set_warnings(set_warnings)]
    details = list(dict.fromkeys([*set_details, *filter(None, exact_code_warnings)]))
    texts = [
        shorten(text[: 2 * _MAX_SUMMARY_LENGTH], _MAX_SUMMARY_LENGTH)
        for text in details[:_MAX_SUMMARY_COUNT]
    ]
    if other_count := len(details) - len(texts):
        texts.append(f"the request's estimate has {other_count:,} more warnings")
    return texts


def _has_empty_selection(graph: bytes) -> bool:
    nodes = decode_operations(graph)
    return any(
        isinstance(operation, ops.Filter) and nodes[operands[1]][0] == ops.Scalar("boolean", 0)
        for operation, operands in nodes
    )
