"""Fixed wrong counts and open unnecessary refusals of conversions and markers."""

from contextlib import suppress

import pytest

from stickystats.store.options import LoadError
from tests.store.test_sql_misreads import create_table
from tests.store.test_sql_open_issues import FLAG_QUERY, load_query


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
        ("nullif(substr(v, 1, 3), 'NULL') IS NOT NULL", ["E119", "NULL"], [1, 0]),
        ("nullif(regexp_replace(v, '^.', ''), 'NULL') IS NOT NULL", ["E119", "NULL"], [1, 0]),
        ("left(v, 3) <> 'NULL'", ["E119", "NULL"], [1, 0]),
        ("substr(v, 12, 2) = '08'", ["2024-01-05 8:30", "2024-01-05 08:30"], [1, 1]),
    ],
)
def test_conversion_is_refused_or_correct(tmp_path, condition, values, expected):
    with suppress(LoadError):
        assert (
            load_query(tmp_path, FLAG_QUERY.format(condition), create_table(values), ()) == expected
        )


DIGITS = "parse_number(regexp_replace(v, '[^0-9]', '', 'g'))"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the text may be an identifier")
@pytest.mark.parametrize("values", [["10-20", "20-30"], ["120/80", "95"]])
def test_concatenated_digits_are_refused_or_correct(tmp_path, values):
    sql = FLAG_QUERY.format(f"{DIGITS} < 200")
    with suppress(LoadError):
        assert load_query(tmp_path, sql, create_table(values), ()) == [1, 1]


@pytest.mark.parametrize(
    ("condition", "values"),
    [
        ("nullif(replace(v, chr(13), ''), 'NULL') IS NOT NULL", ["North", "NULL"]),
        ("nullif(regexp_replace(v, '[^A-Z0-9]', '', 'g'), 'NULL') IS NOT NULL", ["E11.9", "NULL"]),
        ("nullif(lower(regexp_replace(v, '[^A-Z]', '')), 'null') IS NOT NULL", ["ICU", "NULL"]),
        ("left(nullif(v, 'NULL'), 3) IS NOT NULL", ["E119", "NULL"]),
        ("v <> 'NULL' AND left(v, 3) <> 'I10'", ["E119", "NULL"]),
        (
            "year(coalesce(try_strptime(v, '%m/%d/%Y'), DATE '2099-01-01')) = 2024",
            ["01/15/2024", "01/15/2023"],
        ),
        (
            "year(coalesce(try_strptime(v, '%m/%d/%Y %H:%M'), parse_date(v))) = 2024",
            ["01/15/2024", "01/15/2023 08:30"],
        ),
        (f"{DIGITS} = 12345", ["12-345", "12-346"]),
        (f"{DIGITS} = 12345", ["12345", "12345-6789"]),
        ("left(v, 10) = '2024-01-05'", ["2024-01-05 8:30", "2024-01-06 10:30"]),
        ("right(v, 2) = '30'", ["2024-01-05 8:30", "2024-01-05 10:45"]),
    ],
)
def test_correct_conversion_loads(tmp_path, condition, values):
    assert load_query(tmp_path, FLAG_QUERY.format(condition), create_table(values), ()) == [1, 0]


@pytest.mark.parametrize("other", ["123457000001", "1.23457000001e+11"])
def test_exact_identifier_with_an_exponent_loads(tmp_path, other):
    sql = FLAG_QUERY.format("parse_integer(person_id) = 123457000000")
    files = {"t.csv": f"id,person_id\n1,1.23457e+11\n2,{other}\n"}
    assert load_query(tmp_path, sql, files, ()) == [1, 0]


MARKER_FILES = {"t.csv": "id,v\n1,North\n1,NULL\n", "p.csv": "id,sex\n1,f\n"}
COUNT_QUERY = "SELECT t.id, count(v) AS x FROM {} GROUP BY t.id"


@pytest.mark.parametrize("join", ["t LEFT JOIN p", "t FULL JOIN p", "p RIGHT JOIN t"])
def test_outer_join_condition_does_not_remove_a_marker(tmp_path, join):
    sql = COUNT_QUERY.format(f"{join} ON t.id = p.id AND v <> 'NULL'")
    with suppress(LoadError):
        assert load_query(tmp_path, sql, MARKER_FILES, ()) == [1]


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
        ("", "t LEFT JOIN p ON t.id = p.id AND v <> 'NULL' WHERE sex IS NOT NULL"),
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


@pytest.mark.xfail(strict=True, raises=LoadError, reason="the check rejects a correct conversion")
@pytest.mark.parametrize(
    ("condition", "values"),
    [
        ("nullif(substr(v, strpos(v, ':') + 1), 'NULL') IS NOT NULL", ["ICD:E11", "NULL"]),
        ("left(v, 3) NOT IN ('NUL', 'NULL')", ["E11.9", "NULL"]),
        (
            "year(left(v, 19)::TIMESTAMP) = 2024",
            ["2024-01-05 8:30:00.000", "2023-01-05 10:30:00.000"],
        ),
        (
            "year(coalesce(try_strptime(v, '%Y-%m-%d %H:%M:%S.%n')::DATE, "
            "try_strptime(v, '%Y-%m-%d')::DATE)) = 2024",
            ["2024-01-05 12:00:00.1234567", "9999-12-31"],
        ),
    ],
)
def test_correct_substring_or_nanosecond_format_loads(tmp_path, condition, values):
    assert load_query(tmp_path, FLAG_QUERY.format(condition), create_table(values), ()) == [1, 0]


@pytest.mark.xfail(strict=True, raises=LoadError, reason="a parsed key is not traced as unique")
def test_any_value_grouped_by_a_parsed_unique_key_loads(tmp_path):
    sql = "SELECT parse_integer(id) AS id, if(any_value(v) = 'Y', 1, 0) AS x FROM t GROUP BY 1"
    assert load_query(tmp_path, sql, create_table(["Y", "NULL"]), ()) == [1, 0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a CASE's condition is not checked")
def test_case_that_selects_the_wrong_year_format_is_refused_or_correct(tmp_path):
    sql = FLAG_QUERY.format(
        "year(if(len(v) > 7, strptime(v, '%m/%d/%Y'), strptime(v, '%m/%d/%y'))) = 2024"
    )
    with suppress(LoadError):
        assert load_query(tmp_path, sql, create_table(["12/15/24", "1/5/2024"]), ()) == [1, 1]
