import datetime
import sys
from decimal import ROUND_HALF_EVEN, Decimal

import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stickystats.ingest.values.columns import ScalarNormalizer
from stickystats.ingest.values.parsing import Conventions
from stickystats.store.options import LoadError
from tests.support.loading import create_schema, get_days, load_column, load_rows, write_parquet

DECIMAL = 'type = "decimal", scale = 1, min = -5000, max = 5000, nullable = true'
INTEGER = 'type = "integer", min = -5, max = 5000, nullable = true'
DATE = 'type = "date", min = 2000-01-01, max = 2030-12-31, nullable = true'
CODES = 'type = "codes", ignore_characters = ".", ignore_case = true, pattern = "[A-Z][0-9]+"'
TIES = ["0.05", "0.15", "0.25", "0.35", "-0.25", "-0.35", "2.45", "2.451", "1000.55"]


@pytest.mark.parametrize(
    "values",
    [
        TIES,
        pa.array(TIES),
        pa.array(map(float, TIES), pa.float64()),
        pa.array(map(float, TIES), pa.float32()),
        pa.array(map(Decimal, TIES), pa.decimal128(30, 20)),
    ],
)
def test_ties_round_to_even_in_every_representation(tmp_path, values):
    assert load_column(tmp_path, DECIMAL, values) == [0, 2, 2, 4, -2, -4, 24, 25, 10006]


def test_rounding_uses_digits_beyond_float_precision(tmp_path):
    values = pa.array([Decimal("0.25000000000000000001"), Decimal("0.34999999999999999999")])
    assert load_column(tmp_path, DECIMAL, values) == [3, 3]


@settings(deadline=None)
@given(
    st.lists(
        st.floats(-5000, 5000) | st.integers(-(10**5), 10**5).map(lambda n: n / 20), min_size=1
    )
)
def test_float_rounds_like_its_shortest_spelling(values):
    (column,) = create_schema(DECIMAL).columns
    normalizer = ScalarNormalizer(column, Conventions(decimal_separator="."), False)
    ordinals = normalizer.normalize_array(pa.array(values, pa.float64())).array.to_pylist()
    expected = [Decimal(repr(x)).scaleb(1).to_integral_value(ROUND_HALF_EVEN) for x in values]
    assert [ordinal + column.minimum for ordinal in ordinals] == expected


def test_integers_beyond_float_precision_are_exact(tmp_path):
    base = 10**17
    declaration = f'type = "integer", min = {base}, max = {base + 10}'
    assert load_column(tmp_path, declaration, pa.array([base + 1, base + 7])) == [
        base + 1,
        base + 7,
    ]


@pytest.mark.parametrize(
    ("values", "options", "expected"),
    [
        ([" 1.5 ", "+2", ".5", "1e2", "\u22123", ""], {}, [15, 20, 5, 1000, -30, None]),
        (["1,5", "1,234", "1.234,5", "1 234,5"], {}, [15, 12, 12345, 12345]),
        (["1.5", "1,234", "1,234.5", "1'234"], {}, [15, 12340, 12345, 12340]),
        (["1.234"], {}, [12]),
        (["1.234"], {"decimal_separator": ","}, [12340]),
        (["NA", "999.0", "7"], {"null_tokens": ("NA", "999")}, [None, None, 70]),
        (pa.array([999, 7]), {"null_tokens": ("999",)}, [None, 70]),
        (pa.array([float("nan"), None, 1.0]), {}, [None, None, 10]),
        (pa.array([float("inf"), 5000.1, 1.0]), {"invalid": "null"}, [None, None, 10]),
        (pa.array([1.25]), {"decimal_separator": ","}, [12]),
        (pa.nulls(2), {}, [None, None]),
    ],
)
def test_number_spellings(tmp_path, values, options, expected):
    assert load_column(tmp_path, DECIMAL, values, **options) == expected


@pytest.mark.parametrize(
    "text",
    [
        "2024-01-05",
        "2024/1/5",
        "20240105",
        "2024-01-05T23:30:00-05:00",
        "2024-01-05 00:00:00.000",
        "5 January 2024",
        "Jan 5, 2024",
        "Friday, January 5th, 2024",
        "05-Jan-24",
        "05JAN2024",
        "05JAN24",
        "05JAN2024:08:30:00",
        "05-JAN-24 08.30.00.000000 AM",
        "05-JAN-2024 11.30.00.000000000 PM EUROPE/LONDON",
        "2024-01-05-08.30.00.000000",
        "Jan  5 2024  8:30:00:000AM",
        "2024-01-05 00:30:00 CET",
        "20240105083000",
    ],
)
def test_unambiguous_date_spellings(tmp_path, text):
    assert load_column(tmp_path, DATE, [text]) == [get_days("2024-01-05")]


@pytest.mark.parametrize(
    ("values", "options", "expected"),
    [
        (["01/02/2024", "13/02/2024"], {}, "2024-02-01"),
        (["01/02/2024", "2/13/2024 1:05 PM"], {}, "2024-01-02"),
        (["01.02.24"], {"date_order": "dmy"}, "2024-02-01"),
        (pa.array([datetime.date(2024, 2, 1)]), {"date_order": "mdy"}, "2024-02-01"),
        (pa.array([1706745600], pa.timestamp("s", "America/New_York")), {}, "2024-01-31"),
        (pa.array([1706742000], pa.timestamp("s", "+09:00")), {}, "2024-02-01"),
        (["15/03/24"], {"date_order": "dmy"}, "2024-03-15"),
        (["2024-01-01 00:00:00+01:00"], {}, "2024-01-01"),
    ],
)
def test_date_order_comes_from_the_column_or_the_option(tmp_path, values, options, expected):
    assert load_column(tmp_path, DATE, values, **options)[0] == get_days(expected)


@pytest.mark.parametrize(
    ("declaration", "values", "message"),
    [
        (DATE, ["01/02/2024"], "line 2.*'01/02/2024' is ambiguous.*--date-order dmy"),
        (DATE, ["13/01/2024", "01/13/2024", "01/02/2024"], "13/01/2024|01/02/2024"),
        (DATE.replace("2000", "1900"), ["5 Jan 24"], "1924-01-05 or 2024-01-05"),
        (DECIMAL, ["1,234"], "'1,234' is ambiguous.*--decimal-separator"),
        (INTEGER, ["1.000"], "'1.000' is ambiguous"),
    ],
)
def test_ambiguous_value_stops_the_load_despite_invalid_null(
    tmp_path, declaration, values, message
):
    with pytest.raises(LoadError, match=message):
        load_column(tmp_path, declaration, values, invalid="null")


@pytest.mark.parametrize(
    ("declaration", "values", "message"),
    [
        (INTEGER, ["1", "5001"], r"source.csv, row 2 \(line 3\), column 'x': '5001' is outside"),
        (INTEGER, pa.array([1, -6]), "source.parquet, row 2, column 'x': '-6' is outside.*-5 to"),
        (INTEGER, ["17.6"], "'17.6' is not an integer"),
        (INTEGER, pa.array([17.6]), "'17.6' is not an integer"),
        (INTEGER, ["NA"], "pass --null 'NA'"),
        (INTEGER, ["1e999"], "is outside"),
        (INTEGER, pa.array([[1]]), "cannot read values of type list"),
        (DATE, ["2023-02-29"], "is not a date"),
        (DATE, ["45000"], "is not a date"),
        ('type = "boolean"', ["maybe"], "not a boolean.*not nullable"),
        ('type = "boolean"', pa.array([True, None]), "row 2.*is null"),
        ('type = "category", values = ["female"]', ["femal"], "nearest: 'female'"),
        ('type = "category", values = ["ab", "AB"]', ["Ab"], "exact spelling"),
        (CODES, ["E11", "I10|1X"], r"row 2.*'1X' does not match the pattern"),
        ('type = "codes"', ["I10", "E11;I10"], "row 2.*'E11;I10' looks like several codes"),
        ('type = "codes"', ["'I10'"], "other characters beside its code"),
        ('type = "codes"', ["NA"], "pass --null 'NA'"),
    ],
)
def test_invalid_value_is_named(tmp_path, declaration, values, message):
    with pytest.raises(LoadError, match=message):
        load_column(tmp_path, declaration, values)


def test_invalid_null_does_not_apply_to_a_column_that_is_not_nullable(tmp_path):
    with pytest.raises(LoadError, match="not nullable"):
        load_column(tmp_path, 'type = "integer", min = 0, max = 1', ["2"], invalid="null")


def test_numeric_categories_accept_a_zero_fraction(tmp_path):
    declaration = 'type = "category", values = ["1", "10", "2", "2.0"]'
    assert load_column(tmp_path, declaration, ["1.0", "10.00", "2", "2.0"]) == [0, 1, 2, 3]


def test_category_ignores_how_accents_are_encoded(tmp_path):
    assert load_column(tmp_path, 'type = "category", values = ["a", "é"]', ["e\u0301"]) == [1]


def test_booleans_and_categories_ignore_case(tmp_path):
    assert load_column(tmp_path, 'type = "boolean"', ["Yes", "NO", " TRUE", "0"]) == [1, 0, 1, 0]
    assert load_column(tmp_path, 'type = "boolean"', ["Checked", "Unchecked"]) == [1, 0]
    declaration = 'type = "category", values = ["None", "Most"], nullable = true'
    values = ["MOST ", "None", "NA"]
    assert load_column(tmp_path, declaration, values, null_tokens=("NA", "None")) == [1, 0, None]


@pytest.mark.parametrize(
    "values",
    [
        ["n18.4 | E11|N184||bad", "", "|"],
        pa.array([["n18.4 ", "E11", "N184", None, "bad"], None, []]),
        pa.array([["N184", "E11", "", "bad"], [], [None]], pa.large_list(pa.large_string())),
        pa.array(["N184|E11|bad", None, ""]),
    ],
)
def test_codes_are_normalized_sorted_and_distinct(tmp_path, values):
    assert load_column(tmp_path, CODES, values, invalid="null") == [["E11", "N184"], [], []]


def test_unusual_codes_load_where_the_pattern_is_explicit(tmp_path):
    declaration = 'type = "codes", pattern = "a.*|NA"'
    assert load_column(tmp_path, declaration, ["a, b|"]) == [["a, b"]]
    assert load_column(tmp_path, declaration, pa.array([["NA", "a;b"]])) == [["NA", "a;b"]]


def test_codes_keep_their_spelling(tmp_path):
    codes = ["0389", "25.00", "250.0", "250.00", "389", "insulin glargine"]
    declaration = 'type = "codes", pattern = "[0-9]+|.+"'
    assert load_column(tmp_path, declaration, codes) == [[code] for code in codes]
    values = pa.array([4019.0, 1e15, None])
    assert load_column(tmp_path, declaration, values) == [["4019"], [str(10**15)], []]


@pytest.mark.parametrize("declaration", ['type = "codes"', CODES])
@pytest.mark.parametrize("as_list", [False, True])
@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("E11.9 I10", "several codes"),
        ("E119 ,I10", "several codes"),
        ("4019.0", "floating-point number"),
        ("4.4054E+07", "floating-point number"),
    ],
)
def test_unmatchable_code_stops_the_load_despite_invalid_null(
    tmp_path, declaration, as_list, text, message
):
    values = pa.array([["I10", "N18"], [text]]) if as_list else ["I10|N18", text]
    with pytest.raises(LoadError, match=f"row 2.*{message}"):
        load_column(tmp_path, declaration, values, invalid="null")


@pytest.mark.parametrize("fields", ["", ', ignore_case = true, pattern = "[A-Z0-9]+"'])
@pytest.mark.parametrize("token", ["NaN", "None", "NA"])
def test_missing_value_marker_is_no_code(tmp_path, fields, token):
    declaration = 'type = "codes"' + fields
    for values in (["N18", token], pa.array([["N18"], [token]])):
        with pytest.raises(LoadError, match=f"pass --null '{token}'"):
            load_column(tmp_path, declaration, values)
        assert load_column(tmp_path, declaration, values, null_tokens=(token,)) == [["N18"], []]


def test_fractional_float_is_no_code(tmp_path):
    with pytest.raises(LoadError, match="export the column as text"):
        load_column(tmp_path, 'type = "codes"', pa.array([250.10]))


@pytest.mark.parametrize(
    ("codes", "expected"),
    [
        (["E119", "I10", "J449", "N184", "S72001A"], "official spelling"),
        (["4019", "25000", "V5869", "E8889"], "need a declaration"),
        (["G8686", "99213"], "need a declaration"),
        (["e11.9"], "official spelling"),
        (["E10-E14"], "range of codes"),
        (["I10.X"], "placeholder"),
    ],
)
def test_spelling_that_queries_would_miss_needs_a_pattern(tmp_path, codes, expected):
    with pytest.raises(LoadError, match=expected):
        load_column(tmp_path, 'type = "codes"', codes)
    loaded = load_column(tmp_path, 'type = "codes", pattern = ".+|[0-9A-Z]+"', codes)
    assert loaded == [[code] for code in codes]


@pytest.mark.parametrize(
    "codes",
    [
        ["A10BA02", "B01AC", "C10AA05", "J01C", "N06AB06"],
        ["E11", "I10", "J44", "N18", "S72"],
    ],
)
def test_code_system_without_points_needs_no_pattern(tmp_path, codes):
    assert load_column(tmp_path, 'type = "codes"', codes) == [[code] for code in codes]


def test_int96_date_beyond_the_range_of_nanoseconds(tmp_path):
    texts = ["2599-12-31", "1600-01-01"]
    columns = {"id": [0, 1], "x": list(map(datetime.datetime.fromisoformat, texts))}
    path = write_parquet(
        tmp_path, columns, use_deprecated_int96_timestamps=True, store_schema=False
    )
    declaration = 'type = "date", min = 1500-01-01, max = 2999-12-31'
    assert load_rows(path, declaration) == list(map(get_days, texts))


def test_work_for_a_category_is_linear_in_its_values():
    def count_calls(value_count):
        values = [f"v{index}" for index in range(value_count)]
        (column,) = create_schema(f'type = "category", values = {values}, nullable = true').columns
        array = pa.array([*map(str.upper, values), *(f"{value}x" for value in values)])
        events = []
        sys.setprofile(lambda *_: events.append(None))
        try:
            result = ScalarNormalizer(column, Conventions(), True).normalize_array(array)
        finally:
            sys.setprofile(None)
        assert result.array.to_pylist() == [*range(value_count), *[value_count] * value_count]
        return len(events)

    count_calls(1)  # Imports and compiles.
    assert count_calls(200) < 2.5 * count_calls(100)


def test_integer_codes_load_as_text(tmp_path):
    assert load_column(tmp_path, 'type = "codes", system = "omop"', pa.array([[9, 10]])) == [
        ["10", "9"]
    ]
