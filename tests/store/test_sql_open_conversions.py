"""Open wrong counts and unnecessary refusals of conversions and markers."""

from contextlib import suppress

import pytest

from stickystats.store.options import LoadError
from tests.store.test_sql_misreads import create_table
from tests.store.test_sql_open_issues import FLAG_QUERY, load_query


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the misread value is not detected")
@pytest.mark.parametrize(
    ("condition", "values", "expected"),
    [
        (
            "month(coalesce(try_strptime(v, '%m/%d/%Y'), try_strptime(v, '%d/%m/%Y'))) = 1",
            ["15/01/2024", "05/01/2024"],
            [1, 1],
        ),
        (
            "year(coalesce(try_strptime(v, '%m/%d/%Y %H:%M'), DATE '2099-01-01')) = 2024",
            ["01/15/2024", "01/15/2024 08:30"],
            [1, 1],
        ),
        ("parse_number(regexp_replace(v, '[^0-9]', '', 'g')) < 20", ["5-10", "<5"], [1, 1]),
        ("nullif(left(v, 3), 'NULL') IS NOT NULL", ["E119", "NULL"], [1, 0]),
        ("substr(v, 12, 2) = '08'", ["2024-01-05 8:30", "2024-01-05 08:30"], [1, 1]),
    ],
)
def test_conversion_is_refused_or_correct(tmp_path, condition, values, expected):
    with suppress(LoadError):
        assert (
            load_query(tmp_path, FLAG_QUERY.format(condition), create_table(values), ()) == expected
        )


MARKER_FILES = {"t.csv": "id,v\n1,North\n1,NULL\n", "p.csv": "id,sex\n1,f\n"}
COUNT_QUERY = "SELECT t.id, count(v) AS x FROM {} GROUP BY t.id"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="ON is traced as a filter")
@pytest.mark.parametrize("join_type", ["LEFT", "FULL"])
def test_outer_join_condition_does_not_remove_a_marker(tmp_path, join_type):
    sql = COUNT_QUERY.format(f"t {join_type} JOIN p ON t.id = p.id AND v <> 'NULL'")
    with suppress(LoadError):
        assert load_query(tmp_path, sql, MARKER_FILES, ()) == [1]


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="only Excel's default format is detected"
)
@pytest.mark.parametrize("text", ["1.23457e+11", "1.234568E+11"])
def test_rounded_identifier_is_refused(tmp_path, text):
    with pytest.raises(LoadError, match="rounded"):
        load_query(
            tmp_path,
            FLAG_QUERY.format("parse_integer(person_id) > 0"),
            {"t.csv": f"id,person_id\n1,{text}\n"},
            (),
        )


@pytest.mark.xfail(strict=True, raises=LoadError, reason="the marker's removal is not traced")
@pytest.mark.parametrize(
    ("prefix", "tables"),
    [
        ("CREATE TABLE u AS FROM t; UPDATE u SET v = NULL WHERE v = 'NULL';", "u AS t"),
        ("CREATE TABLE u AS FROM t; DELETE FROM u WHERE v = 'NULL';", "u AS t"),
        ("WITH u AS (FROM t WHERE v IS NOT NULL)", "u AS t WHERE v <> 'NULL'"),
        ("WITH u AS (UNPIVOT t ON v INTO NAME k VALUE v)", "u AS t WHERE v <> 'NULL'"),
        ("", "(SELECT *, v = 'NULL' AS missing FROM t) AS t WHERE NOT missing"),
        ("", "t WHERE v NOT IN (VALUES ('NULL'), ('NA'))"),
        ("", "t AS t(id, w), unnest([w, id]) AS u(v) WHERE v <> 'NULL'"),
    ],
)
def test_removed_marker_loads(tmp_path, prefix, tables):
    assert load_query(tmp_path, f"{prefix} {COUNT_QUERY.format(tables)}", MARKER_FILES, ()) == [1]


@pytest.mark.xfail(strict=True, raises=LoadError, reason="the check rejects a value with no effect")
@pytest.mark.parametrize(
    ("condition", "values"),
    [
        ("v IS NOT NULL AND year(parse_date(v)) > 1900", ["1950-01-01", "1900-01-01"]),
        ("nullif(split_part(v, ';', 1), 'NULL') IS NOT NULL", ["North", "NULL"]),
        ("right(v, 2) = 'PM'", ["12/15/2024 10:30:15 PM", "1/5/2024"]),
        ("year(strptime(nullif(v, '31-DEC-49'), '%d-%b-%y')) = 2024", ["15-JAN-24", "31-DEC-49"]),
        (
            "v NOT LIKE '%/%' AND parse_number(regexp_replace(v, '[^0-9.]', '', 'g')) > 7",
            ["7.5 %", "120/80"],
        ),
    ],
)
def test_unambiguous_condition_loads(tmp_path, condition, values):
    assert load_query(tmp_path, FLAG_QUERY.format(condition), create_table(values), ()) == [1, 0]


@pytest.mark.xfail(strict=True, raises=LoadError, reason="the CASE is not traced as a selection")
@pytest.mark.parametrize(
    "aggregate",
    [
        "sum(round(if(ward = 'North', v::DOUBLE, NULL)))",
        "(max(if(ward = 'North', 'Y', 'N')) = 'Y')::INT",
    ],
)
def test_aggregate_that_ignores_a_subtotal_loads(tmp_path, aggregate):
    sql = f"SELECT id, {aggregate} AS x, count(*) FILTER (ward <> 'Total') AS y FROM t GROUP BY id"
    assert load_query(
        tmp_path, sql, {"t.csv": "id,ward,v\n1,North,1\n1,South,7\n1,Total,8\n"}, ()
    ) == [1]
