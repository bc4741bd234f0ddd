"""The oracle against values that can be read off a five-row table."""

from datetime import date

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.support.oracle import Oracle, check_document

SCHEMA_TEXT = """
dataset = "people"
key = "id"
[columns]
age = { type = "integer", min = 0, max = 100 }
Sex = { type = "category", values = ["m", "f"], nullable = true }
score = { type = "decimal", scale = 1, min = -5.0, max = 5.0, nullable = true }
visit = { type = "date", min = 2020-01-01, max = 2030-01-01 }
codes = { type = "codes", ignore_characters = ".", ignore_case = true }
"""
TABLE = {
    "id": [1, 2, 3, 4, 5],
    "age": [10, 20, 30, 40, 99],
    "Sex": ["f", "m", None, "f", "f"],
    "score": [-4.5, 0.5, None, 1.0, 3.0],
    "visit": [date(2021, 1, day) for day in (1, 2, 3, 4, 5)],
    "codes": [["e11.9", "I10"], ["E13"], None, [], ["I10.1"]],
}


@pytest.fixture(scope="module")
def oracle(tmp_path_factory):
    path = tmp_path_factory.mktemp("oracle") / "people.parquet"
    pq.write_table(pa.table(TABLE), path)
    return Oracle(SCHEMA_TEXT, path)


@pytest.mark.parametrize(
    ("where", "expected"),
    [
        (None, 5),
        ("NOT sex = 'f'", 1),
        ("score > 0.55", 2),
        ("has_code(codes, 'I10')", 1),
        ("HAS_CODE(Codes, 'i10*', 'E1.3')", 3),
        ("NOT has_code(codes, 'E1*')", 3),
        ("sex <> 'has_code(codes, ''E13'')'", 4),
    ],
)
def test_counts(oracle, where, expected):
    assert oracle.evaluate_statistic({"kind": "count", "where": where}).tolist() == [[expected]]


@pytest.mark.parametrize(
    ("axes", "expected"),
    [
        ([{"column": "age", "edges": [15, 30, 45]}], [1, 2]),
        ([{"column": "score", "edges": [-5, 0.51, 3]}], [2, 1, 1]),
        ([{"column": "visit", "edges": ["2021-01-02", "2021-01-03", "2021-01-09"]}], [1, 3]),
        ([{"column": "age", "edges": [0, 25, 50]}, {"column": "sex"}], [1, 0, 1, 1, 0, 1]),
        ([{"cases": ["score > 0.7", "age > 15"]}, {"column": "Sex"}], [0, 1, 0, 2, 0, 1, 0, 1, 0]),
    ],
)
def test_histograms(oracle, axes, expected):
    values = oracle.evaluate_statistic({"kind": "histogram", "by": axes})
    assert values.ravel().tolist() == expected


@pytest.mark.parametrize(
    ("kind", "where", "expected"),
    [
        ("mean", None, [0 + 15 + 20 + 30, 30 + 15 + 10 + 0]),
        ("variance", None, [450 + 400, 225 + 400 + 900, 900 + 225 + 100]),
        ("mean", "FALSE", [0, 0]),
    ],
)
def test_clamped_sums(oracle, kind, where, expected):
    statistic = {"kind": kind, "column": "score", "lower": -1, "upper": 2, "where": where}
    assert oracle.evaluate_statistic(statistic).tolist() == [expected]


@pytest.mark.parametrize(("cost", "bound"), [({"rho": "0.5"}, 7), ({"epsilon": "1"}, 28)])
def test_check_document_accepts_noise_up_to_the_bound(oracle, cost, bound):
    def check_value(value):
        document = {"statistics": [{"sites": {"site-01": {"values": [value]}}}]}
        check_document({"statistics": [{"kind": "count", **cost}]}, document, {"site-01": oracle})

    check_value(5 - bound)
    with pytest.raises(AssertionError, match="statistic 0 at site-01, cell 0"):
        check_value(5 + bound + 1)
