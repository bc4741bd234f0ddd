import sys

import numpy as np
import pytest
from hypothesis import example, given
from hypothesis import strategies as st

from stickystats.protocol._numbers import format_objects, format_rows


def format_reference(value, places):
    if value == -(2**63):
        return "null"
    if not places:
        return str(value)
    whole, fraction = divmod(abs(value), 10**places)
    return f"{'-' * (value < 0)}{whole}.{f'{fraction:0{places}}'.rstrip('0') or '0'}"


@given(st.lists(st.integers(-(2**63), 2**63 - 1)), st.integers(0, 64))
@example([-(2**63), 1 - 2**63, 2**63 - 1, 0, 10**8, 10**16], 0)
@example([-(2**63), 1 - 2**63, 2**63 - 1, 0, 10**8, 10**16], 19)
def test_numbers_equal_the_reference(values, places):
    expected = ",".join(format_reference(value, places) for value in values)
    actual = format_rows(np.array(values, dtype=np.int64), b"%", bytes([places]))
    assert actual.decode() == f"[{expected}]"


def test_every_four_digit_group_in_both_halves_of_a_word():
    values = np.concatenate([np.arange(10_000) * multiplier for multiplier in (1, 10_000, 10_001)])
    assert format_rows(values, b"%", b"\0").decode() == str(values.tolist()).replace(" ", "")


def test_template_is_repeated_per_row():
    table = np.array([[1, 250], [-3, -5]])
    assert format_rows(table, b'{"a":%,"b":%}', b"\0\2") == b'[{"a":1,"b":2.5},{"a":-3,"b":-0.05}]'


@pytest.mark.parametrize(
    ("template", "places"),
    [(b"", b""), (b"%", bytes(2)), (b"%%", bytes(1)), (b"%", b"\x41"), (b"%%", bytes(2))],
)
def test_inconsistent_arguments_are_refused(template, places):
    with pytest.raises(ValueError, match="expected"):
        format_rows(np.zeros(3, dtype=np.int64), template, places)


def test_both_ends_of_the_table_of_small_integers():
    values = np.arange(-300, 4200)
    assert format_rows(values, b"%", b"\0").decode() == str(values.tolist()).replace(" ", "")


def test_each_key_gets_its_share_of_every_field():
    first = (b'"v"', np.array([[15], [-(2**63)]]), b"%", b"\1")
    second = (b'"s"', np.array([[1, 2], [-3, 10**18]]), b"[%,%]", bytes(2))
    assert format_objects((b'"a"', b'"b"'), first) == b'"a":{"v":[1.5]},"b":{"v":[null]}'
    assert format_objects((b'"a"', b'"b"'), first, second) == (
        b'"a":{"v":[1.5],"s":[[1,2]]},"b":{"v":[null],"s":[[-3,1000000000000000000]]}'
    )


@pytest.mark.parametrize("keys", [(), (b"a", b"b")])
def test_rows_that_do_not_divide_among_the_keys_are_refused(keys):
    with pytest.raises(ValueError, match="expected a multiple"):
        format_objects(keys, (b"v", np.zeros(3, dtype=np.int64), b"%", b"\0"))


@pytest.mark.parametrize("dtype", ["int32", "uint32", "float64", np.dtype("int64").newbyteorder()])
def test_table_of_another_type_is_refused(dtype):
    table = np.zeros(4, dtype)
    with pytest.raises(ValueError, match="expected native int64"):
        format_rows(table, b"%", b"\0")
    with pytest.raises(ValueError, match="expected native int64"):
        format_objects((b"a",), (b"v", table, b"%", b"\0"))


def test_table_is_released_when_a_later_argument_is_invalid():
    table = np.zeros(4, np.int64)
    reference_count = sys.getrefcount(table)
    with pytest.raises(TypeError):
        format_rows(table, None, b"\0")
    assert sys.getrefcount(table) == reference_count
