"""Queries that give wrong rows with no error, and unambiguous inputs that are refused."""

import datetime
from contextlib import suppress

import pytest

from stickystats.store.options import LoadError, LoadOptions
from tests.support.loading import create_schema, read_values, write_csv, write_parquet

SCHEMA = create_schema('type = "integer", min = 0, max = 1000, nullable = true')
SUM_QUERY = "SELECT id, sum(parse_integer(v)) AS x FROM t GROUP BY id"
COUNT_QUERY = "SELECT id, count(*) AS x FROM t GROUP BY id"
FLAG_QUERY = "SELECT id, coalesce({}, false)::INT AS x FROM t"

# Each case has a query, its files, the `--null` arguments and the expected column `x`.
MISREAD_CASES = {
    "month_names_in_polish": (
        "SELECT id, arg_max(v, period) AS x FROM t GROUP BY id",
        {"t.csv": "id,period,v\n1,sty 24,5\n1,lut 24,9\n"},
        (),
        [9],
    ),
    "columns_pattern_in_variable": (
        "SET VARIABLE pattern = '^Dx'; SELECT 1 AS id, len([*COLUMNS(getvariable('pattern'))]) "
        'AS x FROM t WHERE "Dx 1" IS NOT NULL',
        {"t.csv": "id,Dx 1,Dx 2\n1,7,8\n"},
        (),
        [2],
    ),
    "trailing_column_with_empty_header": (
        "SELECT id, count(*) AS x FROM (SELECT DISTINCT * FROM t) GROUP BY id",
        {"t.csv": "id,code,v,\n1,I10,5,1\n1,I10,5,2\n"},
        (),
        [2],
    ),
    "label_compared_in_unrelated_aggregate": (
        "SELECT id, sum(parse_integer(v)) AS x, max(ward = 'Total') AS y FROM t GROUP BY id",
        {"t.csv": "id,ward,v\n1,north,2\n1,south,7\n1,Total,9\n"},
        (),
        [9],
    ),
    "regexp_replace_misses_a_spelling": (
        FLAG_QUERY.format(r"regexp_replace(v, '^E11\.9$', 'diabetes') = 'diabetes'"),
        {"t.csv": "id,v\n1,E11.9\n2,E119\n"},
        (),
        [1, 1],
    ),
    "like_with_null_token": (
        FLAG_QUERY.format("v LIKE 'NA'"),
        {"t.csv": "id,v\n1,NA\n2,CL\n"},
        ("NA",),
        [1, 0],
    ),
    "alternative_with_conditional_operand": (
        FLAG_QUERY.format("v = 'E11.9' OR CASE WHEN ward = 'north' THEN v END = 'E119'"),
        {"t.csv": "id,ward,v\n1,north,E11.9\n2,south,E119\n"},
        (),
        [1, 1],
    ),
    "subtotal_of_one_and_two_equal_doses": (
        SUM_QUERY,
        {
            "t.csv": "id,period,v\n"
            + "".join(f"{it},am,10\n{it},pm,20\n{it},daily,30\n" for it in range(12))
        },
        (),
        [30] * 12,
    ),
    "subtotal_phrase_after_single_events": (
        SUM_QUERY,
        {"t.csv": "id,ward,v\n1,North,20\n1,North Total,20\n2,South,70\n2,South Total,70\n"},
        (),
        [20, 70],
    ),
    "join_of_padded_keys_with_three_prefixes": (
        "SELECT id, count(d.chart) AS x FROM t LEFT JOIN d USING (chart) GROUP BY id",
        {
            "t.csv": "id,chart\n1,A0123\n2,B0456\n3,C0789\n",
            "d.csv": "chart,v\nA123,1\nB456,1\nC789,1\n",
        },
        (),
        [1, 1, 1],
    ),
    "subtotal_with_a_count_in_a_text_column": (
        COUNT_QUERY,
        {"t.csv": "id,ward,code\n1,north,I10\n1,south,E11.9\n1,Patient Total,2\n"},
        (),
        [2],
    ),
    "total_whose_key_is_not_the_row_count": (
        "FROM t",
        {"t.csv": "ward,id,x\nnorth,1000,3\nnorth,2000,4\nClinic Total,150,7\n"},
        (),
        [3, 4],
    ),
}
REFUSED_CASES = {
    "unused_binary_field": (
        "SELECT id, v.a AS x FROM t",
        {"t.parquet": {"id": [1], "v": [{"a": 1, "b": b"\xff"}]}},
        (),
        [1],
    ),
    "unused_duration_field": (
        "SELECT id, v.a AS x FROM t",
        {"t.parquet": {"id": [1], "v": [{"a": 1, "b": datetime.timedelta(1)}]}},
        (),
        [1],
    ),
    "total_as_value_of_a_join_column": (
        "SELECT id, v AS x FROM t JOIN d USING (kind)",
        {
            "t.csv": "id,kind\n1,total\n2,partial\n3,total\n4,total\n5,partial\n",
            "d.csv": "kind,v,w\ntotal,1,1\npartial,2,2\n",
        },
        (),
        [1, 2, 1, 1, 2],
    ),
    "systolic_pressure_is_no_subtotal": (
        COUNT_QUERY,
        {"t.csv": "id,kind,v\n1,systolic,130\n1,diastolic,80\n1,pulse pressure,50\n"},
        (),
        [3],
    ),
    "named_part_with_unused_column": (
        COUNT_QUERY,
        {
            "t/january.csv": "id,code,v\n1,I10,5\n",
            "t/february.csv": "id,code,v,note\n1,I10,6,late\n",
        },
        (),
        [2],
    ),
    "distinct_rows_of_named_columns_beside_unnamed_index": (
        "SELECT DISTINCT * FROM (SELECT id, x FROM t)",
        {"t.csv": ",id,x\n0,1,5\n1,1,5\n"},
        (),
        [5],
    ),
}


def load_query(directory, sql, files, null_tokens):
    export_directory = directory / "export"
    for name, content in files.items():
        (export_directory / name).parent.mkdir(parents=True, exist_ok=True)
        (write_csv if isinstance(content, str) else write_parquet)(export_directory, content, name)
    (sql_file := directory / "query.sql").write_text(sql)
    options = LoadOptions(sql_file=sql_file, null_tokens=null_tokens)
    return read_values(export_directory, SCHEMA, options)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no check detects the ambiguity")
@pytest.mark.parametrize("name", MISREAD_CASES)
def test_ambiguous_input_is_refused_or_read_correctly(tmp_path, name):
    *arguments, expected = MISREAD_CASES[name]
    with suppress(LoadError):  # A refusal is also correct.
        assert load_query(tmp_path, *arguments) == expected


@pytest.mark.xfail(strict=True, raises=LoadError, reason="a check has a false positive")
@pytest.mark.parametrize("name", REFUSED_CASES)
def test_unambiguous_input_loads(tmp_path, name):
    *arguments, expected = REFUSED_CASES[name]
    assert load_query(tmp_path, *arguments) == expected
