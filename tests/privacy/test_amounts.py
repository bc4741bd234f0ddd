from fractions import Fraction

import opendp.prelude as dp
import pytest
from hypothesis import given
from hypothesis import strategies as st

from stickystats.privacy.amounts import (
    AMOUNT_SCALE,
    Cost,
    convert_rho,
    format_amount,
    format_cost,
    parse_amount,
    parse_cost,
)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("0.10", "0.1"),
        ("1e-3", "0.001"),
        ("2.5E+2", "250"),
        (".5", "0.5"),
        ("10.", "10"),
        ("0", "0"),
    ],
)
def test_spellings_format_as_the_shortest_decimal(text, expected):
    assert format_amount(parse_amount(text)) == expected


@given(st.integers(0, 10**55 - 1))
def test_amounts_round_trip_exactly(amount):
    text = format_amount(amount)
    assert Fraction(text) == Fraction(amount, AMOUNT_SCALE)
    assert parse_amount(text) == amount


@pytest.mark.parametrize(
    "text",
    [
        "",
        ".",
        "-1",
        " 1",
        "1\n",
        "1_0",
        "nan",
        "inf",
        "\u0661",
        "1e-26",
        "1e30",
        "1e9999",
        "9" * 99,
    ],
)
def test_invalid_amounts_are_refused(text):
    with pytest.raises(ValueError, match="amount"):
        parse_amount(text)


def test_max_places_ignores_trailing_zeros():
    assert parse_amount("0.1000000000000000", max_places=12) == AMOUNT_SCALE // 10
    with pytest.raises(ValueError, match="more than 12 decimal places"):
        parse_amount("1e-13", max_places=12)


@given(st.integers(1, 10**16))
def test_epsilon_with_12_places_converts_to_rho_exactly(numerator):
    charge = Cost("epsilon", numerator * 10**13).convert("rho")
    assert Fraction(charge, AMOUNT_SCALE) == Fraction(numerator, 10**12) ** 2 / 2


def test_conversion_never_undercharges():
    assert Cost("epsilon", 1).convert("rho") == 1
    assert Cost("rho", 7).convert("rho") == 7
    assert Cost("rho", 7).convert("epsilon") is None


def test_cost_text_round_trips():
    assert format_cost(parse_cost("rho=1.0")) == "rho=1"
    with pytest.raises(ValueError, match="expected epsilon=AMOUNT or rho=AMOUNT"):
        parse_cost("delta=1")


@pytest.mark.parametrize("rho", ["1e-12", "1e-6", "0.01", "1", "100"])
@pytest.mark.parametrize("delta", [1e-12, 1e-6, 0.1])
def test_rho_conversion_matches_opendp(rho, delta):
    dp.enable_features("contrib")
    space = dp.atom_domain(T=float, nan=False), dp.absolute_distance(T=float)
    measurement = dp.m.make_gaussian(*space, scale=(2 * float(rho)) ** -0.5)
    expected = dp.c.make_zCDP_to_approxDP(measurement).map(1.0).epsilon(delta)
    assert convert_rho(parse_amount(rho), delta) == pytest.approx(expected, rel=1e-8, abs=1e-15)


def test_rho_conversion_checks_delta():
    assert convert_rho(0, 1e-6) == 0
    with pytest.raises(ValueError, match="delta=0"):
        convert_rho(AMOUNT_SCALE, 0)
