"""An integer column accepts exponent notation only if it has every digit."""

import pyarrow as pa
import pytest

from stickystats.store.options import LoadError
from tests.support.loading import load_column
from tests.support.queries import evaluate_expression

WIDE_INTEGER = 'type = "integer", min = 0, max = 100000000000000000, nullable = true'
INTEGER = 'type = "integer", min = 0, max = 20000000, nullable = true'


@pytest.mark.parametrize("options", [{}, {"invalid": "null"}])
@pytest.mark.parametrize("text", ["1.58E+07", "1.2e+05", "1E+05", "1e+06"])
def test_exponent_that_omits_digits_is_refused(tmp_path, text, options):
    with pytest.raises(LoadError, match="may have lost digits"):
        load_column(tmp_path, INTEGER, [text], **options)


def test_exponent_of_r_loads_below_one_million(tmp_path):
    assert load_column(tmp_path, INTEGER, ["1e+05", "100001", "9e+05"]) == [100000, 100001, 900000]
    assert evaluate_expression(tmp_path, "v + 1", INTEGER, ["2e+05"], INTEGER) == [200001]


def test_exponent_with_every_digit_loads(tmp_path):
    texts = ["1.5777E+04", "1.500000e+02", "0E-10"]
    assert load_column(tmp_path, INTEGER, texts) == [15777, 150, 0]


@pytest.mark.parametrize(
    "values", [["1.1905000000000002e+16"], pa.array([1.19e16]), pa.array([1e10], pa.float32())]
)
def test_float_past_the_exact_integers_is_refused(tmp_path, values):
    with pytest.raises(LoadError, match="may have lost digits"):
        evaluate_expression(tmp_path, "v % 7", WIDE_INTEGER, values)


def test_exact_float_loads_although_its_text_has_an_exponent(tmp_path):
    values = pa.array([1e15, None])
    assert evaluate_expression(tmp_path, "v % 7", WIDE_INTEGER, values) == [10**15 % 7, None]
