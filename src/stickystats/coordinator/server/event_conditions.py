"""Hashes the conditions on events that a filter joins with AND, for a search of the catalogue.

A canonical form merges them into one derived column, and keeps each code set's spelling. Here each
condition has its own digest, in which a code set counts only by its codes.
"""

from collections.abc import Iterable, Mapping
from contextlib import suppress

from stickystats.query.canonical.predicate import HasCode, Predicate, RangeSet
from stickystats.query.errors import InvalidRequest
from stickystats.query.events import operations as ops
from stickystats.query.events.expansion import SetExpression
from stickystats.query.events.nodes import Node, list_nodes
from stickystats.query.events.outline import OutlineGraph
from stickystats.query.statistics.model import Statistic

_DIGEST_SIZE_BYTES = 8


def decode_derived_nodes(statistics: Iterable[Statistic]) -> dict[str, Node]:
    """Return the nodes by derived column, without those of a form that exceeds today's limits."""
    nodes: dict[str, Node] = {}
    for form in {statistic.events for statistic in statistics if statistic.events}:
        with suppress(InvalidRequest):
            nodes |= {node.column_name: node for node in OutlineGraph().add_form(form)}
    return nodes


def hash_event_conditions(term: Predicate, derived_nodes: Mapping[str, Node]) -> frozenset[bytes]:
    """Return the digests of conditions whose conjunction is `term`, or none."""
    graph = OutlineGraph()
    with suppress(InvalidRequest):
        match term:
            case RangeSet(name, "boolean", _, [(1, 1)], False) if name in derived_nodes:
                node = _copy_without_spellings(graph, derived_nodes[name])
            case HasCode(name, codes, prefixes, negated):
                # With `descendants`, the same test of a patients' column is a derived column.
                digest = graph.expander.expand_set(None, SetExpression(codes, prefixes)).digest
                code_set = graph.add_node(ops.CodeSet(SetExpression(), digest))
                column = graph.add_node(ops.PatientColumn(name))
                node = graph.add_node(ops.HasCode(negated), column, code_set)
            case _:
                return frozenset()
        conditions = node.operands if isinstance(node.operation, ops.And) else [node]
        return frozenset(condition.digest[:_DIGEST_SIZE_BYTES] for condition in conditions)
    return frozenset()


def _copy_without_spellings(graph: OutlineGraph, root: Node) -> Node:
    copies: dict[Node, Node] = {}
    for node in list_nodes([root]):
        operation = node.operation
        if isinstance(operation, ops.CodeSet):
            operation = ops.CodeSet(SetExpression(), operation.digest)
        copies[node] = graph.add_node(operation, *[copies[operand] for operand in node.operands])
    return copies[root]
