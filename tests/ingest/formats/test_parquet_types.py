"""Parquet's structs, durations, maps and nested lists."""

import datetime

import pyarrow as pa
import pytest

from stickystats.ingest.draft.inputs import draft_inputs
from stickystats.store.options import LoadError
from tests.support.loading import load_rows, write_parquet
from tests.support.queries import (
    DATE,
    DECIMAL,
    IDENTIFIER,
    INTEGER,
    TEXT,
    create_files,
    evaluate_expression,
    format_table,
    load_query,
    write_export,
)

DOSES = pa.array([{"dose": {"value": 9}, "unit": "mg"}, {"dose": None, "unit": "g"}, None])
RESULTS = pa.array([[("a", 9), ("b", 10)], [], None], pa.map_(pa.string(), pa.int8()))


def evaluate_with_draft(directory, expression, values):
    files = create_files(values)
    inputs = draft_inputs([write_export(directory, files)]).text
    return load_query(directory, f"SELECT id, {expression} AS x FROM t", files, inputs)


def evaluate_field(directory, expression, declaration, values):
    """`values` has one field, and `expression` starts with its column's name."""
    inputs = format_table("t", id=IDENTIFIER, **{expression.split()[0]: declaration})
    return load_query(
        directory, f"SELECT id, {expression} AS x FROM t", create_files(values), inputs
    )


def test_draft_declares_each_field_of_a_struct(tmp_path):
    assert evaluate_with_draft(tmp_path, "v_dose_value + 1", DOSES) == [10, None, None]
    assert evaluate_with_draft(tmp_path, "length(v_unit)", DOSES) == [2, 1, None]


def test_field_of_a_struct_loads_directly_from_several_row_groups(tmp_path):
    columns = {"id": range(3), "": [{"x": 7, "other": "a"}, None, {"x": 8, "other": "b"}]}
    path = write_parquet(tmp_path, columns, row_group_size=2)
    assert load_rows(path, INTEGER) == [7, None, 8]


def test_field_outside_its_declaration_is_located(tmp_path):
    with pytest.raises(LoadError, match="row 2, column 'v_dose': '999' is outside"):
        evaluate_field(tmp_path, "v_dose", INTEGER, pa.array([{"dose": 9}, {"dose": 999}]))


def test_timestamp_in_a_struct_has_the_date_of_its_zone(tmp_path):
    instant = datetime.datetime(2023, 12, 31, 15, tzinfo=datetime.UTC)
    values = pa.array([{"day": instant}], pa.struct({"day": pa.timestamp("s", "Asia/Tokyo")}))
    assert evaluate_field(tmp_path, "v_day - DATE '2023-12-31'", DATE, values) == [1]


@pytest.mark.parametrize("unit", ["s", "ms", "us", "ns"])
def test_duration_is_a_number_of_seconds(tmp_path, unit):
    durations = [datetime.timedelta(days) for days in (3, 0, -1)]
    values = pa.array([*durations, None], pa.duration(unit))
    assert evaluate_with_draft(tmp_path, "v_seconds / 86400", values) == [3, 0, -1, None]


def test_duration_in_a_struct_keeps_its_fraction(tmp_path):
    values = pa.array([{"wait": 1500}], pa.struct({"wait": pa.duration("ms")}))
    assert evaluate_field(tmp_path, "v_wait_seconds * 10", DECIMAL, values) == [15]


def test_map_and_nested_list_are_json_if_declared_as_text(tmp_path):
    assert evaluate_expression(tmp_path, "(v->>'b')::INT", TEXT, RESULTS) == [10, None, None]
    values = pa.array([[{"dose": 9}, {"dose": 10}]])
    assert evaluate_expression(tmp_path, "(v->1->>'dose')::INT", TEXT, values) == [10]


def test_drafted_map_stops_only_a_query_that_reads_it(tmp_path):
    assert evaluate_with_draft(tmp_path, "1", RESULTS) == [1, 1, 1]
    with pytest.raises(LoadError, match=r"t\.v is undecided: it has maps"):
        evaluate_with_draft(tmp_path, "length(v)", RESULTS)
