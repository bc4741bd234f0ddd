"""Refuses an edge or a comparison that an equal value could miss because a division was rounded.

The true value of an expression is its value without any rounding. The compiler reports each
operation, since the canonical form cannot tell a folded 1 / 3 from the literal 0.333333.
"""

from collections.abc import Sequence
from decimal import Decimal
from fractions import Fraction
from functools import reduce
from math import gcd
from typing import NamedTuple

from stickystats.query.errors import UnmatchableCode, quote_input
from stickystats.query.events import operations as ops
from stickystats.query.events.nodes import Node
from stickystats.query.schema.units import MAX_SCALE, format_units, parse_number, round_to_units

_UNIT = Fraction(1, 10**ops.QUOTIENT_SCALE)
_ZERO = Fraction(0)
_CAUSE = f"since a quotient has {ops.QUOTIENT_SCALE} decimal places"
_ADVICE = "multiply and add first, and divide last, as in 100 * a / b"


class Rounding(NamedTuple):
    """The computed value equals the true one at each multiple of `modulus`, and never crosses one.

    The only multiple of 0 is 0, and None has no multiple.
    """

    modulus: Fraction | None
    is_last: bool = False  # The computed value is the true one, rounded once.

    def is_exact_at(self, step: Fraction) -> bool:
        """Return whether every multiple of `step` is one of `modulus`."""
        if self.modulus is None:
            return False
        return (step % self.modulus if self.modulus else step) == 0

    def check_edge(self, name: str, value: object) -> None:
        """Raise UnmatchableCode if `name` can be below `value` although it is exactly equal."""
        edge = _convert_number(parse_number(value))
        nearest = round(edge / _UNIT)
        if self.is_exact_at(edge) or (self.is_last and nearest * _UNIT >= edge):
            return
        advice = _ADVICE
        if self.is_last:
            text = format_units(nearest, "decimal", ops.QUOTIENT_SCALE)
            advice = f"write {text}, or round each edge"
        raise UnmatchableCode(
            f"edges: a value of {name!r} that equals {quote_input(value)} can be below that edge, "
            f"{_CAUSE}; {advice}"
        )


_QUOTIENT = Rounding(_UNIT, is_last=True)
# An exact value is described by its step, of which it is always a multiple.
_Precision = Rounding | Fraction


class RoundingTracker:
    """Each `record_` method returns `result`. Only values that depend on a division are stored."""

    def __init__(self) -> None:
        self._precisions: dict[Node, _Precision] = {}

    def get_rounding(self, node: Node) -> Rounding | None:
        """Return None if the value of `node` is exact."""
        precision = self._precisions.get(node)
        return precision if isinstance(precision, Rounding) else None

    def record_quotient(self, result: Node, left: Node, right: Node) -> Node:
        match self._get_precision(left), self._get_precision(right):
            case Fraction() as step, Fraction() as divisor:
                is_exact = _is_constant(right) and divisor and step / divisor % _UNIT == 0
                return self._store(result, step / divisor if is_exact else _QUOTIENT)
            case Rounding(Fraction() as modulus), Fraction() as divisor if divisor:
                return self._store(result, Rounding(_get_lcm(_UNIT, modulus / divisor)))
            case precisions:
                return self._store(result, _keep_sign(precisions))

    def record_product(self, result: Node, left: Node, right: Node) -> Node:
        if left not in self._precisions and right not in self._precisions:
            return result
        if self.get_rounding(right):
            left, right = right, left
        match self._get_precision(left), self._get_precision(right):
            case Fraction() as step, Fraction() as factor:
                return self._store(result, step * factor)
            case Rounding(Fraction() as modulus), Fraction() as factor if _is_constant(right):
                return self._store(result, Rounding(modulus * factor))
            case precisions:
                return self._store(result, _keep_sign(precisions))

    def record_sum(self, result: Node, operands: Sequence[Node]) -> Node:
        if self._precisions.keys().isdisjoint(operands):
            return result
        roundings, step = self._split_operands(operands)
        if not roundings:
            return self._store(result, step)
        has_modulus = len(roundings) == 1 and roundings[0].is_exact_at(step)
        return self._store(result, Rounding(roundings[0].modulus if has_modulus else None))

    def record_selection(self, result: Node, operands: Sequence[Node]) -> Node:
        """`result` is one of `operands`, as for `if`, `least` and `greatest`."""
        if self._precisions.keys().isdisjoint(operands):
            return result
        roundings, step = self._split_operands(operands)
        if not roundings:
            return self._store(result, step)
        moduli = [item.modulus for item in roundings if item.modulus is not None]
        modulus = reduce(_get_lcm, moduli) if len(moduli) == len(roundings) else None
        is_last = all(item.is_last for item in roundings) and _QUOTIENT.is_exact_at(step)
        return self._store(result, Rounding(modulus, is_last))

    def find_comparison_error(
        self, left: Node | Decimal, right: Node | Decimal
    ) -> UnmatchableCode | None:
        """Return an error if the two numbers can differ although their true values are equal."""
        if left not in self._precisions and right not in self._precisions:
            return None
        roundings, step = self._split_operands([left, right])
        if not roundings or roundings == [_QUOTIENT] * 2:
            return None
        if len(roundings) == 1 and roundings[0].is_exact_at(step):
            return None
        advice = _ADVICE
        if roundings == [_QUOTIENT]:
            advice = "round the other side, or write it as a quotient, such as 1 / 3"
        return UnmatchableCode(
            f"a comparison can find two equal values unequal, {_CAUSE}; {advice}"
        )

    def _get_precision(self, value: Node | Decimal) -> _Precision:
        if isinstance(value, Decimal):
            return abs(_convert_number(value))
        if value in self._precisions:
            return self._precisions[value]
        match value.operation:
            case ops.Scalar(value=int(units), scale=scale):
                return Fraction(abs(units), 10**scale)
        return Fraction(1, 10**value.value_type.scale)

    def _split_operands(
        self, operands: Sequence[Node | Decimal]
    ) -> tuple[list[Rounding], Fraction]:
        """Return the rounded operands, and the common step of the exact ones."""
        precisions = list(map(self._get_precision, operands))
        steps = [item for item in precisions if isinstance(item, Fraction)]
        roundings = [item for item in precisions if isinstance(item, Rounding)]
        return roundings, reduce(_get_gcd, steps, _ZERO)

    def _store(self, node: Node, precision: _Precision) -> Node:
        # `a / b * 1` is the node of `a / b`, whose first record is as true and more precise.
        if not self.get_rounding(node):
            self._precisions[node] = precision
        return node


def _convert_number(number: Decimal) -> Fraction:
    return Fraction(round_to_units(number, MAX_SCALE)[1], 10**MAX_SCALE)


def _is_constant(node: Node) -> bool:
    return isinstance(node.operation, ops.Scalar)


def _keep_sign(precisions: Sequence[_Precision]) -> Rounding:
    """A product or a quotient is exact at 0 if its operands are."""
    return Rounding(None if Rounding(None) in precisions else _ZERO)


def _get_gcd(left: Fraction, right: Fraction) -> Fraction:
    numerator = gcd(left.numerator * right.denominator, right.numerator * left.denominator)
    return Fraction(numerator, left.denominator * right.denominator)


def _get_lcm(left: Fraction, right: Fraction) -> Fraction:
    """Return 0 instead of a multiple beyond every value, which bounds the size of a modulus."""
    multiple = left * right / (_get_gcd(left, right) or 1)
    return multiple if multiple <= ops.MAX_UNITS else _ZERO
