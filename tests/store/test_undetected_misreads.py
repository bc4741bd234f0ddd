"""Headers, months, bounds and codes that must not be misread without an error."""

import math
from contextlib import suppress
from statistics import NormalDist

import pytest

from stickystats.query.schema import parse_schema
from stickystats.store.ingest.draft.schema import draft_schema
from stickystats.store.options import LoadError, LoadOptions
from tests.support.loading import create_schema, read_values, write_csv


def load_query(directory, sql, contents_by_name):
    """Return the integer column `x` of the result of `sql`."""
    (export_directory := directory / "export").mkdir()
    for name, content in contents_by_name.items():
        write_csv(export_directory, content, name)
    (sql_file := directory / "query.sql").write_text(sql)
    schema = create_schema('type = "integer", min = 0, max = 100')
    return read_values(export_directory, schema, LoadOptions(sql_file=sql_file))


def draft_column(directory, values):
    """Return the draft of a table whose column `x` has `values`."""
    rows = "".join(f"{key},{key % 90},{value}\n" for key, value in enumerate(values))
    return draft_schema([write_csv(directory, "id,age,x\n" + rows)])


def test_reordered_second_header_is_not_read_as_a_row(tmp_path):
    sql = "SELECT 1 AS id, count(dx1) AS x FROM person JOIN claims USING (id)"
    files = {
        "person.csv": "id,age\nPT001,50\nPT002,60\n",
        "claims.csv": "id,dx1\nPT001,E11.9\ndx1,id\nE11.9,PT002\n",
    }
    with suppress(LoadError):  # A refusal is also correct.
        assert load_query(tmp_path, sql, files) == [2]


@pytest.mark.parametrize(
    ("newer_month", "older_month"),
    [("JAN2024", "MAR2023"), ("01/24", "03/23"), ("2024m10", "2024m9")],
)
def test_months_are_not_ordered_as_text(tmp_path, newer_month, older_month):
    sql = "SELECT id, arg_max(result, period) AS x FROM labs GROUP BY id"
    files = {"labs.csv": f"id,period,result\n1,{newer_month},9\n1,{older_month},5\n"}
    with suppress(LoadError):  # A refusal is also correct.
        assert load_query(tmp_path, sql, files) == [9]


def test_draft_warns_of_a_missing_value_code_in_a_skewed_column(tmp_path):
    scores = [int(-3.5 * math.log((index + 0.5) / 2000)) for index in range(2000)]  # 0 to 29.
    assert draft_column(tmp_path, scores + [99] * 5).warnings


def test_draft_declares_a_skewed_column_whose_values_fit_the_width_limit(tmp_path):
    costs = [math.exp(NormalDist(13, 1.2).inv_cdf((index + 0.5) / 2000)) for index in range(2000)]
    draft = draft_column(tmp_path, (f"{cost:.2f}" for cost in costs))  # Up to 29 million.
    assert [column.name for column in parse_schema(draft.text).columns] == ["age", "x"]
