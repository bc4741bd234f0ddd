"""Exact privacy amounts: Python integers in units of 10**-25.

A request's epsilon has at most 12 decimal places, so its cost under a budget in rho,
epsilon**2 / 2, has at most 25 and is exact.
"""

import math
import re
from functools import lru_cache
from typing import Literal

import msgspec

Unit = Literal["epsilon", "rho"]

AMOUNT_PLACES = 25
AMOUNT_SCALE: int = 10**AMOUNT_PLACES
MAX_INTEGER_DIGITS = 30

_DECIMAL_PATTERN = re.compile(
    r"(?=\.?[0-9])([0-9]{0,64})(?:\.([0-9]{0,64}))?(?:[eE]([+-]?[0-9]{1,3}))?"
)


class Cost(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A privacy parameter, or a budget total, with `amount` in units of 10**-25."""

    unit: Unit
    amount: int

    def convert(self, budget_unit: Unit) -> int | None:
        """Return the charge to a budget in `budget_unit`, or None for rho under epsilon."""
        if self.unit == budget_unit:
            return self.amount
        if self.unit == "rho":
            return None
        # Exact up to 12 decimal places; a finer epsilon is rounded up, never down.
        return -(-self.amount * self.amount // (2 * AMOUNT_SCALE))


@lru_cache(maxsize=256)
def parse_amount(text: str, max_places: int = AMOUNT_PLACES) -> int:
    """Parse a non-negative decimal such as "0.10" or "1e-3". Raise ValueError otherwise."""
    match = _DECIMAL_PATTERN.fullmatch(text)
    if match is None:
        raise ValueError(f"amount {text[:40]!r} is not a non-negative decimal number")
    fraction_digits = match[2] or ""
    significand = int(match[1] + fraction_digits)
    shift = int(match[3] or 0) - len(fraction_digits) + AMOUNT_PLACES
    amount, remainder = divmod(significand * 10 ** max(shift, 0), 10 ** max(-shift, 0))
    if remainder or amount % 10 ** (AMOUNT_PLACES - max_places):
        raise ValueError(f"amount {text[:40]!r} has more than {max_places} decimal places")
    if amount >= 10**MAX_INTEGER_DIGITS * AMOUNT_SCALE:
        raise ValueError(f"amount {text[:40]!r} is not below 1e{MAX_INTEGER_DIGITS}")
    return int(amount)


@lru_cache(maxsize=256)
def format_amount(amount: int) -> str:
    """Return the shortest plain decimal for `amount`."""
    whole, fraction = divmod(abs(amount), AMOUNT_SCALE)
    text = f"{whole}.{fraction:0{AMOUNT_PLACES}d}".rstrip("0") if fraction else str(whole)
    return f"-{text}" if amount < 0 else text


@lru_cache(maxsize=256)
def parse_cost(text: str) -> Cost:
    """Parse "epsilon=AMOUNT" or "rho=AMOUNT". Raise ValueError otherwise."""
    unit, separator, amount_text = text.partition("=")
    if not separator or unit not in ("epsilon", "rho"):
        raise ValueError(f"expected epsilon=AMOUNT or rho=AMOUNT, got {text[:40]!r}")
    return Cost("rho" if unit == "rho" else "epsilon", parse_amount(amount_text))


@lru_cache(maxsize=256)
def format_cost(cost: Cost) -> str:
    """Return the text that `parse_cost` reads, such as "rho=1"."""
    return f"{cost.unit}={format_amount(cost.amount)}"


def convert_rho(rho: int, delta: float) -> float:
    """Return an epsilon such that the amount `rho` of zCDP implies (epsilon, delta)-DP.

    This is the conversion of Canonne, Kamath and Steinke (2020), minimised over the Renyi order.
    It is for display only; no charge depends on it.
    """
    if rho < 0 or not 0 < delta < 1:
        raise ValueError(
            f"expected rho >= 0 and 0 < delta < 1, got rho={format_amount(rho)}, delta={delta}"
        )
    if rho == 0:
        return 0.0
    rate, log_inverse_delta = rho / AMOUNT_SCALE, -math.log(delta)
    # Bisect on the order minus 1 for the zero of the bound's derivative.
    low, high = 0.0, math.sqrt(log_inverse_delta / rate)
    for _ in range(64):
        middle = (low + high) / 2
        if rate * middle * middle + math.log1p(middle) < log_inverse_delta:
            low = middle
        else:
            high = middle
    epsilon = (1 + high) * rate + (log_inverse_delta - math.log1p(high)) / high
    return max(epsilon - math.log1p(1 / high), 0.0)
