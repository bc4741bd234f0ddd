"""Restricts a filter's scans to the patients who have the codes that its condition requires.

That depends on which codes a patient has, and not on the result of any condition.
"""

from collections.abc import Iterable, Mapping, Sequence
from itertools import chain

from stickystats.query.events import operations as ops
from stickystats.query.events.nodes import Node
from stickystats.query.events.planning.domains import Domain, ScanKey, Support
from stickystats.query.events.planning.scans import Scanner

# A patient must have an event of one of these scans. Only their keys matter.
Clause = tuple[Domain, ...]
# These limit the time of planning. Omitting a clause changes no result.
_MAX_CLAUSE_COUNT, _MAX_CLAUSE_LENGTH = 8, 32


class Requirements:
    """The clauses without which a node has no event, or is false.

    `scans` has those of each selection in a plan without semi-joins. So no clause adds a set.
    `nodes` has each node after its operands.
    """

    def __init__(self, nodes: list[Node], scans: Mapping[Node, Support]) -> None:
        self._scans = scans
        self._scans_by_key: dict[ScanKey, Domain] = {}
        self._clauses: dict[Node, list[Clause]] = {}
        # A filter without a window, or of a single event, costs about as much as its semi-join.
        self.joined_filters, windowed_nodes = set[Node](), set[Node]()
        for node in nodes:
            self._clauses[node] = self._find_clauses(node)
            has_window = not windowed_nodes.isdisjoint(node.operands)
            if isinstance(node.operation, ops.Window) or (has_window and node.fields):
                windowed_nodes.add(node)
            is_filter = isinstance(node.operation, ops.Filter) and not node.events_type.is_single
            if is_filter and has_window and self._clauses[node.operands[1]]:
                self.joined_filters.add(node)

    def list_clauses(self, nodes: Iterable[Node]) -> list[Clause]:
        """Return those of a conjunction. For events, the clause of their own codes is first."""
        clauses = (clause for node in nodes for clause in self._clauses.get(node, ()))
        return list(dict.fromkeys(clauses))[:_MAX_CLAUSE_COUNT]

    def _find_clauses(self, node: Node) -> list[Clause]:
        operands = node.operands
        if node in self._scans:
            scans = [self._scans_by_key.setdefault(it.key, it) for it in self._scans[node]]
            return [tuple(scans), *self.list_clauses(operands[1:])]
        match node.operation, operands:
            case ops.Filter() | ops.And(), _:
                return self.list_clauses(operands)
            case ops.Union() | ops.Or(), _:
                return self._unite_clauses(operands)
            case ops.Window() | ops.SetDates() | ops.First() | ops.Last() | ops.Eras(), _:
                return self._clauses[operands[0]]
            case ops.InRanges() as test, [value] if not _accepts_no_events(test, value):
                return self._clauses[value.operands[0]]
        return []

    def _unite_clauses(self, nodes: Sequence[Node]) -> list[Clause]:
        lists = [self._clauses[node] for node in nodes]
        if not all(lists):
            return []
        united = tuple(dict.fromkeys(chain.from_iterable(clauses[0] for clauses in lists)))
        return [united] if len(united) <= _MAX_CLAUSE_LENGTH else []


def _accepts_no_events(test: ops.InRanges, value: Node) -> bool:
    """Return False only if `value` aggregates events, and `test` is false without any."""
    match value.operation:
        case ops.Count() | ops.Aggregate("count_distinct"):
            return any(low <= 0 <= high for low, high in test.list_closed_ranges())
        case ops.Aggregate():
            return test.null
    return True


class SupportReducer:
    """Builds a chain of scans, each of which has only patients of the one before it."""

    def __init__(self, scanner: Scanner, requirements: Requirements) -> None:
        self._scanner = scanner
        self._requirements = requirements
        self._applied_clauses: dict[Support, frozenset[Clause]] = {(): frozenset()}

    def should_reduce(self, support: Support, events: Node) -> bool:
        """Return whether `events` has a semi-join that no enclosing filter applied to `support`."""
        if events not in self._requirements.joined_filters:
            return False
        clauses = self._requirements.list_clauses(events.operands[1:])
        return not self._get_applied_clauses(support).issuperset(clauses)

    def reduce_support(self, support: Support, nodes: Iterable[Node]) -> Support:
        """Return a support with each patient of `support` who has the clauses of all `nodes`."""
        applied = self._get_applied_clauses(support)
        for clause in self._requirements.list_clauses(nodes):
            if clause not in applied:
                scans = (self._scanner.restrict_scan(scan, support) for scan in clause)
                support, applied = tuple(dict.fromkeys(scans)), applied | {clause}
                self._applied_clauses[support] = applied
        return support

    def _get_applied_clauses(self, support: Support) -> frozenset[Clause]:
        if support not in self._applied_clauses:
            sets = [self._get_applied_clauses(scan.support) for scan in support]
            self._applied_clauses[support] = frozenset.intersection(*sets)
        return self._applied_clauses[support]
