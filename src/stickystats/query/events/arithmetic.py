"""Gives arithmetic its canonical form: sums and constant factors become one linear combination."""

from collections.abc import Iterable, Sequence
from decimal import Decimal
from fractions import Fraction
from math import gcd
from typing import NamedTuple

from stickystats.query.errors import InvalidRequest, quote_input
from stickystats.query.events import operations as ops
from stickystats.query.events.graph import Graph
from stickystats.query.events.nodes import Node
from stickystats.query.events.value_types import (
    NUMBER_TYPES,
    ORDERED_TYPES,
    check_magnitude,
    require_type,
)
from stickystats.query.schema.units import MAX_SCALE, round_to_units


class Combination(NamedTuple):
    """In units of `scale`: `constant`, plus each coefficient times its node's own units."""

    coefficients: dict[Node, int]
    constant: int
    scale: int


def expand_node(node: Node) -> Combination:
    scale = require_type(node, *ORDERED_TYPES).scale
    match node.operation:
        case ops.Scalar(value=int(units)):
            return Combination({}, units, scale)
        case ops.Linear(coefficients, constant):
            return Combination(dict(zip(node.operands, coefficients, strict=True)), constant, scale)
    return Combination({node: 1}, 0, scale)


def add_combinations(terms: Sequence[tuple[int, Combination]]) -> Combination:
    """Return the sum of each integer factor times its combination."""
    scale = max([term.scale for _, term in terms])
    coefficients: dict[Node, int] = {}
    constant = 0
    for factor, term in terms:
        factor *= 10 ** (scale - term.scale)
        constant += factor * term.constant
        for node, coefficient in term.coefficients.items():
            coefficients[node] = coefficients.get(node, 0) + factor * coefficient
    # x - x is null where x is.
    kept = {
        node: value for node, value in coefficients.items() if value or node.value_type.nullable
    }
    return Combination(kept, constant, scale)


def build_combination(graph: Graph, combination: Combination, is_date: bool = False) -> Node:
    """Return the node with the value of `combination`, at the smallest scale that is exact."""
    nodes, scale = list(combination.coefficients), combination.scale
    integers = [*combination.coefficients.values(), combination.constant]
    while scale > _get_max_scale(nodes) and gcd(*integers) % 10 == 0:
        integers, scale = [integer // 10 for integer in integers], scale - 1
    check_magnitude(max(map(abs, integers)), scale)
    if not nodes:
        return graph.add_node(ops.Scalar("date" if is_date else "number", integers[0], scale))
    column = nodes[0].value_type
    if integers == [1, 0] and (column.scale, column.type == "date") == (scale, is_date):
        return nodes[0]
    return graph.add_node(ops.Linear(tuple(integers[:-1]), integers[-1], scale, is_date), *nodes)


def factor_combination(graph: Graph, combination: Combination) -> tuple[int, Node]:
    """Return a factor and a node whose product, in units, is `combination` without its constant.

    All multiples of a combination have the same node, so `a < b` and `b - a >= 1` test one value.
    The factor is 0 if every coefficient is.
    """
    nodes = sorted(combination.coefficients, key=lambda node: node.digest)
    coefficients = [combination.coefficients[node] for node in nodes]
    factor = gcd(*coefficients)
    if next(filter(None, coefficients), 0) < 0:
        factor = -factor
    if len(nodes) == 1:
        return factor, nodes[0]
    reduced = {node: combination.coefficients[node] // (factor or 1) for node in nodes}
    return factor, build_combination(graph, Combination(reduced, 0, _get_max_scale(nodes)))


def build_number(graph: Graph, number: Decimal) -> Node:
    floor, ceiling = round_to_units(number, MAX_SCALE)
    if floor != ceiling:
        raise InvalidRequest(f"{quote_input(number)} has more than {MAX_SCALE} decimal places")
    return build_combination(graph, Combination({}, floor, MAX_SCALE))


def build_sum(graph: Graph, signs: Sequence[int], nodes: Sequence[Node]) -> Node:
    terms = []
    date_count, has_fraction = 0, False  # Of the sum so far, in which a subtracted date counts -1.
    for sign, node in zip(signs, nodes, strict=True):
        graph.add_steps(len(node.operands))
        terms.append((sign, expand_node(node)))
        date_count += sign * (node.value_type.type == "date")
        has_fraction |= node.value_type.scale > 0
        if date_count not in (0, 1) or (date_count and has_fraction):
            raise InvalidRequest(
                "the arithmetic on dates is date + integer, date - integer and date - date, in days"
            )
    return build_combination(graph, add_combinations(terms), is_date=date_count == 1)


def build_product(graph: Graph, left: Node, right: Node) -> Node:
    scale = sum([require_type(node, *NUMBER_TYPES).scale for node in (left, right)])
    for factor, other in ((expand_node(left), right), (expand_node(right), left)):
        if not factor.coefficients:
            product = add_combinations([(factor.constant, expand_node(other))])
            return build_combination(graph, product._replace(scale=scale))
    return graph.add_node(ops.Product(), left, right)


def build_quotient(graph: Graph, left: Node, right: Node) -> Node:
    quotient = graph.add_node(ops.Quotient(), left, right)
    dividend, divisor = expand_node(left), expand_node(right)
    if dividend.coefficients or divisor.coefficients or not divisor.constant:
        return quotient
    units = Fraction(
        dividend.constant * 10 ** (ops.QUOTIENT_SCALE + divisor.scale),
        divisor.constant * 10**dividend.scale,
    )
    return build_combination(graph, Combination({}, round(units), ops.QUOTIENT_SCALE))


def build_rounded(graph: Graph, number: Node, places: Node) -> Node:
    match places.operation:
        case ops.Scalar("number", int(scale), 0) if scale >= 0:
            if require_type(number, *NUMBER_TYPES).scale <= scale:
                return number
            if (value := expand_node(number)).coefficients:
                return graph.add_node(ops.Round(scale), number)
            units = round(Fraction(value.constant, 10 ** (value.scale - scale)))
            return build_combination(graph, Combination({}, units, scale))
    raise InvalidRequest("places must be a constant integer of at least 0, as in round(x, 2)")


def _get_max_scale(nodes: Iterable[Node]) -> int:
    return max([node.value_type.scale for node in nodes], default=0)
