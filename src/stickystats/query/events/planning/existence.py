"""Finds where a form only tests whether events exist, which needs less work than their number."""

from collections import Counter
from collections.abc import Callable, Iterable

from stickystats.query.events import operations as ops
from stickystats.query.events.nodes import Node


def is_existence_test(node: Node) -> bool:
    """Return whether `node` tests a count, and has one result for all positive counts."""
    match node.operation, node.operands:
        case ops.InRanges(ranges), (Node(operation=ops.Count()),):
            return all((low or 0) <= 1 and (high or 0) <= 0 for low, high in ranges)
    return False


def find_counted_nodes(outputs: Iterable[Node], nodes: list[Node]) -> set[Node]:
    """Return the counts and events in which the repeats of an event can change an output.

    `nodes` has each node after its operands.
    """
    counted = set(outputs)
    for node in reversed(nodes):
        if not is_existence_test(node):
            counted.update(item for item in node.operands if isinstance(item.operation, ops.Count))
        match node.operation:
            case ops.Aggregate("sum"):
                counted.add(node.operands[0])
            case ops.Union() if node in counted:
                counted.update(node.operands)
            case ops.Count() | ops.Filter() | ops.Window() | ops.SetDates() | ops.Eras():
                if node in counted:
                    counted.add(node.operands[0])
    return counted


def count_uses(nodes: list[Node]) -> Counter[Node]:
    """A field does not evaluate its operand."""
    users = (node for node in nodes if not isinstance(node.operation, ops.Field))
    return Counter(operand for node in users for operand in node.operands)


def group_terms(
    terms: Iterable[Node],
    is_conjunction: bool,
    uses: Counter[Node],
    get_scan_key: Callable[[Node], object],
) -> list[list[Node]]:
    """Return groups of terms that together are one test of the union of their windows' events.

    A conjunction groups tests for no event, and a disjunction tests for any, with equal bounds.
    Their events must have equal scan keys, since a concatenation of scans has longer vectors.
    Events that have another use stay apart, since the union would sort them again.
    """
    groups: dict[object, list[Node]] = {}
    for term in terms:
        key: object = term
        if is_existence_test(term) and _get_results(term) == (is_conjunction, not is_conjunction):
            window = get_tested_events(term)
            chain = (term, term.operands[0], window, *window.operands[:1])
            if isinstance(window.operation, ops.Window) and all(uses[it] == 1 for it in chain):
                source, *bounds = window.operands
                key = (get_scan_key(source), *bounds)
        groups.setdefault(key, []).append(term)
    return list(groups.values())


def get_tested_events(test: Node) -> Node:
    return test.operands[0].operands[0]


def stays_in_period(bounds: Iterable[Node]) -> bool:
    """Return whether both dates have the period's limits, and otherwise only an overlap's."""
    period_limits = {
        ("start", ">="): "period_start",
        ("start", "<="): "period_end",
        ("end", "<="): "period_end",
    }
    found_count = 0
    for bound in bounds:
        assert isinstance(bound.operation, ops.Bound)
        side = (bound.operation.column, bound.operation.operator)
        if side in period_limits and bound.operands[0].operation == ops.Field(period_limits[side]):
            found_count += 1
        elif side not in (("start", "<="), ("end", ">=")):
            return False
    return found_count == len(period_limits)


def _get_results(test: Node) -> tuple[bool, ...]:
    """Return the results of an existence test without events, and with them."""
    assert isinstance(test.operation, ops.InRanges)
    ranges = test.operation.ranges
    return tuple(
        any(
            (low is None or low <= count) and (high is None or count <= high)
            for low, high in ranges
        )
        for count in (0, 1)
    )
