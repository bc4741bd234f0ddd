"""A column with several readings is drafted as undecided, and no query can read it."""

import re
import tomllib

import pytest

from stickystats.ingest.draft import input_columns
from stickystats.ingest.draft.inputs import draft_inputs
from stickystats.store.options import LoadError
from tests.support.queries import DECIMAL, load_query, write_export

NUMBERS = list(map(str, range(20, 40)))
RESULTS = ["9.5", "10.2", "growth", "no growth", "pending", "hemolysed"]
AMBIGUOUS_COLUMNS = [
    ("race", ["03", "05", "NI", "UN"], "3"),
    ("race", ["03", "05"], "3"),
    ("ndc", ["00093104801", "68115025030"], "93104801"),
    ("zip", ["02139", *map(str, range(10001, 10040))], "2139"),
    ("zip", ["02139", "10001"], "2139"),
    ("cpt", ["00100", "99213", "J1815"], "100"),
    ("code", ["4548-4", "2345-7"], "Jun-80"),
    ("loinc", ["4548-4", "2345-7"], "7/13/2160"),
    ("panel", ["4548-4|2345-7", "718-7"], "Jun-80"),
    ("age_band", ["0-4", "15-19"], "9-May"),
    ("code", ["4548-4", "ABC", "DEF", "44054006"], "1.58E+07"),
    ("result", ["growth", "no growth"], "9.5"),
    ("result", [f"note {number}" for number in NUMBERS], "9"),
    ("result", NUMBERS, "<5"),
    ("weight", NUMBERS, "888"),
    ("day", ["2023-05-01", "2023-05-02"], "1860-01-01"),
]


def draft_column(directory, name, values):
    rows = "".join(f"{index},{value}\n" for index, value in enumerate(values))
    return draft_inputs([write_export(directory, {"t.csv": f"id,{name}\n{rows}"})])


def count_values(directory, expression, inputs):
    return load_query(directory, f"SELECT 1 AS id, count({expression}) AS x FROM t", {}, inputs)[0]


def list_decided_inputs(text, name):
    """Return `text` with each of its choices in place of the undecided declaration."""
    return [
        re.sub(rf"(?m)^{name} *= .*$", lambda _, choice=choice: choice, text)
        for choice in re.findall(rf"(?m)^# ({name} *= .*)$", text)
    ]


@pytest.mark.parametrize(("name", "values", "ambiguous_value"), AMBIGUOUS_COLUMNS)
def test_ambiguous_column_needs_a_choice(tmp_path, name, values, ambiguous_value):
    draft = draft_column(tmp_path, name, [*values, ambiguous_value])
    with pytest.raises(LoadError, match=rf"t\.{name} is undecided.*{re.escape(ambiguous_value)}"):
        count_values(tmp_path, name, draft.text)
    (warning,) = draft.warnings
    assert f"t.{name}" in warning and ambiguous_value in warning
    assert count_values(tmp_path, "*", draft.text) == len(values) + 1
    choices = list_decided_inputs(draft.text, name)
    assert choices
    for inputs in choices:
        assert 0 < count_values(tmp_path, name, inputs) <= len(values) + 1


@pytest.mark.parametrize(
    ("name", "values"),
    [
        *((name, values) for name, values, _ in AMBIGUOUS_COLUMNS),
        ("children", ["0", "1", "2", "3+"]),
        ("month", ["Jun-80", "Jul-80"]),
        ("icd_code", ["0389", "496", "25000", "V3000", "E119", "I10"]),
        ("code", ["4548-4", "44054006", "161"]),
        ("visit_id", ["-9223372036854775000", "123"]),
    ],
)
def test_unambiguous_column_loads_under_its_draft(tmp_path, name, values):
    draft = draft_column(tmp_path, name, values)
    assert (count_values(tmp_path, name, draft.text), draft.warnings) == (len(values), [])


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT 1 AS id, max(v) FILTER (v < 'a') AS x FROM t",
        "SELECT 1 AS id, avg(v) AS x FROM t",
        "SELECT 1 AS id, count(*) AS x FROM t WHERE v IS NULL",
        "SELECT 1 AS id, count(*) AS x FROM t WHERE try(v::DOUBLE) > 10",
        "SELECT 1 AS id, count(COLUMNS('^v')) AS x FROM t",
        "SELECT 1 AS id, count(*) AS x FROM (SELECT DISTINCT * EXCLUDE id FROM t)",
        "SELECT 1 AS id, count(*) AS x FROM t NATURAL JOIN t AS other",
        "CREATE TABLE copy AS FROM t; SELECT 1 AS id, count(v) AS x FROM copy",
    ],
)
def test_no_query_reads_an_undecided_column(tmp_path, sql):
    draft = draft_column(tmp_path, "v", RESULTS)
    with pytest.raises(LoadError, match=r"t\.v is undecided"):
        load_query(tmp_path, sql, {}, draft.text, DECIMAL)


def test_numeric_choice_orders_numbers_by_value(tmp_path):
    inputs = list_decided_inputs(draft_column(tmp_path, "v", RESULTS).text, "v")[0]
    assert load_query(tmp_path, "SELECT 1 AS id, max(v) AS x FROM t", {}, inputs, DECIMAL) == [102]


@pytest.mark.parametrize(("name", "values", "ambiguous_value"), AMBIGUOUS_COLUMNS[:12])
def test_ambiguity_past_the_limit_of_distinct_values_is_found(
    tmp_path, monkeypatch, name, values, ambiguous_value
):
    monkeypatch.setattr(input_columns, "MAX_DISTINCT_VALUES", 2)
    draft = draft_column(tmp_path, name, [*values, ambiguous_value])
    assert tomllib.loads(draft.text)["t"][name]["type"] == "undecided"


def test_drafted_integer_refuses_a_later_exponent(tmp_path):
    draft = draft_column(tmp_path, "medcodeid", ["11905000000000123", "251234014"])
    write_export(tmp_path, {"t.csv": "id,medcodeid\n1,1.19E+16\n"})
    with pytest.raises(LoadError, match=r"'1\.19E\+16' .*may have lost digits"):
        count_values(tmp_path, "medcodeid", draft.text)
