"""Refuses an edge that a value would miss because a division in it was rounded."""

from fractions import Fraction
from typing import NamedTuple

from stickystats.query.errors import UnmatchableCode, quote_input
from stickystats.query.events import operations as ops
from stickystats.query.events.graph import Graph
from stickystats.query.events.nodes import Node
from stickystats.query.schema.units import MAX_SCALE, format_units, parse_number, round_to_units

_UNIT = Fraction(1, 10**ops.QUOTIENT_SCALE)
_SELECTIONS = (ops.If, ops.Least, ops.Greatest)
_ARITHMETIC = (ops.Linear, ops.Product, ops.Quotient)


class Rounding(NamedTuple):
    """A value is `factor` times a quotient plus `offset`, unless `is_compound`."""

    factor: Fraction = Fraction(1)
    offset: Fraction = Fraction(0)
    is_compound: bool = False  # Other arithmetic follows a division, so the error is unknown.

    def check_edge(self, name: str, value: object) -> None:
        """Raise UnmatchableCode if `name` can be below `value` although it is exactly equal."""
        edge = Fraction(round_to_units(parse_number(value), MAX_SCALE)[1], 10**MAX_SCALE)
        quotient = (edge - self.offset) / self.factor
        nearest = round(quotient / _UNIT)
        if self.is_compound:
            if edge % (10 * _UNIT) == 0:
                return
        elif self.factor * nearest * _UNIT + self.offset >= edge:
            return
        advice = "multiply and add first, and divide last, as in 100 * a / b"
        if self == Rounding():
            text = format_units(nearest, "decimal", ops.QUOTIENT_SCALE)
            advice = f"write {text}, or round each edge"
        raise UnmatchableCode(
            f"edges: a value of {name!r} that equals {quote_input(value)} can be below that edge, "
            f"since a quotient has {ops.QUOTIENT_SCALE} decimal places; {advice}"
        )


def find_rounding(graph: Graph, node: Node) -> Rounding | None:
    """Return None if the value of `node` is exact."""
    terms = _list_terms(graph, [node], _SELECTIONS + _ARITHMETIC)
    if not any(isinstance(term.operation, ops.Quotient) for term in terms):
        return Rounding() if any(map(_has_constant_quotient, terms)) else None
    rounding = Rounding()
    match node.operation:
        case ops.Linear((coefficient,), constant, scale) if coefficient:
            [node] = node.operands
            factor = Fraction(coefficient * 10**node.value_type.scale, 10**scale)
            rounding = Rounding(factor, Fraction(constant, 10**scale))
    operands = [
        operand
        for branch in _list_terms(graph, [node], _SELECTIONS)
        if isinstance(branch.operation, _ARITHMETIC)
        for operand in branch.operands
    ]
    terms = _list_terms(graph, operands, _SELECTIONS + _ARITHMETIC)
    return rounding._replace(
        is_compound=any(isinstance(term.operation, ops.Quotient) for term in terms)
    )


def _has_constant_quotient(node: Node) -> bool:
    """The compiler folds 1 / 3 into a constant or a coefficient, which keeps only its scale."""
    return (
        isinstance(node.operation, ops.Scalar | ops.Linear)
        and node.value_type.scale == ops.QUOTIENT_SCALE
        and all(operand.value_type.scale < ops.QUOTIENT_SCALE for operand in node.operands)
    )


def _list_terms(graph: Graph, roots: list[Node], operations: tuple[type, ...]) -> list[Node]:
    """Return the nodes with at least a quotient's scale that `roots` reach through `operations`."""
    terms: dict[Node, None] = {}
    pending = list(roots)
    for node in pending:
        if node.value_type.scale >= ops.QUOTIENT_SCALE and node not in terms:
            terms[node] = None
            if isinstance(node.operation, operations):
                graph.add_steps(len(node.operands))
                pending += node.operands
    return list(terms)
