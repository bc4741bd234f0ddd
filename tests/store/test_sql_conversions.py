"""Conversions, offsets and aggregates that misread one value of a column are refused."""

import pytest

from stickystats.store.options import LoadError
from tests.store import test_sql_misreads
from tests.store.test_sql_misreads import create_table
from tests.store.test_sql_null_markers import FLAG_QUERY

load_query = test_sql_misreads.load_query

CLEANED_NUMBER = "parse_number(regexp_replace(v, '[^0-9.]', '', 'g')) < 20"
UNPADDED_DATES = ["1/5/2024 10:30", "12/15/2024 10:30"]
MIXED_DATES = ["01/15/2024", "01/15/2024 08:30"]


@pytest.mark.parametrize(
    ("condition", "values", "message"),
    [
        ("year(strptime(v, '%m/%d/%Y %H:%M')) > 0", ["1/15/24 8:30"], "century"),
        ("year(strptime(v, '%d-%b-%y')) > 0", ["15-JAN-55"], "century"),
        ("year(strptime(v, ['%m/%d/%Y', '%d/%m/%Y'])) > 0", ["05/01/2024"], "different dates"),
        ("year(try_strptime(v, '%m/%d/%Y %H:%M')) > 0", MIXED_DATES, "returns NULL"),
        ("year(try_strptime(v, '%m/%d/%Y')) > 0", MIXED_DATES, "returns NULL"),
        ("substr(v, 7, 4) = '2024'", UNPADDED_DATES, "fixed offset"),
        ("count(DISTINCT left(v, 10)) OVER () = 2", UNPADDED_DATES, "fixed offset"),
        (CLEANED_NUMBER, ["5e-04", "<5"], "as the number '504'"),
        (CLEANED_NUMBER, ["5-10", "<5"], "as the number '510'"),
    ],
)
def test_misread_value_is_refused(load_query, condition, values, message):
    with pytest.raises(LoadError, match=message):
        load_query(FLAG_QUERY.format(condition), create_table(values))


@pytest.mark.parametrize(
    ("condition", "values"),
    [
        ("year(strptime(v, ['%m/%d/%y', '%m/%d/%Y'])) = 2024", ["1/15/24", "1/15/2024"]),
        ("year(strptime(v, '%Y-%m-%d')) > 0", ["0001-01-01", "9999-12-31"]),
        ("year(strptime(as_text(v), '%d-%b-%y')) = 2055", ["15-JAN-55"]),
        ("year(try_strptime(v, '%Y-%m-%dT%H:%M%z')) = 2024", ["2024-01-15T08:30+01"]),
        ("hour(try_strptime(v, '%H:%M:%S')) = 8", ["8:30:00"]),
        ("year(try_strptime(v, ['%m/%d/%Y %H:%M', '%m/%d/%Y'])) = 2024", MIXED_DATES),
        (
            "year(coalesce(try_strptime(v, '%m/%d/%Y %H:%M'), try_strptime(v, '%m/%d/%Y'))) > 0",
            MIXED_DATES,
        ),
        ("right(v, 4) = '2024'", ["1/5/2024", "12/15/2024"]),
        ("right(v, 5) = '10:30'", UNPADDED_DATES),
        ("substr(v, 7, 4) = '2024'", MIXED_DATES),
        (CLEANED_NUMBER, ["7.5 mg", "<5"]),
    ],
)
def test_correct_conversion_loads(load_query, condition, values):
    assert load_query(FLAG_QUERY.format(condition), create_table(values)) == [10] * len(values)


@pytest.mark.parametrize("text", ["1.23457E+11", "1.2345678901234568e+18", "9007199254740994.0"])
def test_rounded_identifier_is_not_parsed(load_query, text):
    sql = FLAG_QUERY.format("parse_integer(person_id) > 0")
    with pytest.raises(LoadError, match="may have rounded it"):
        load_query(sql, {"t.csv": f"id,person_id\n1,{text}\n"})
    assert load_query(sql, {"t.csv": "id,person_id\n1,1e+05\n2,7.0\n"}) == [10, 10]


@pytest.mark.parametrize("aggregate", ["arg_max(v, n::INT)", "any_value(v ORDER BY n::INT DESC)"])
def test_aggregate_that_skips_null_does_not_select_a_marker(load_query, aggregate):
    sql = f"SELECT id, try_cast({aggregate} AS INT) AS x FROM t GROUP BY id"
    files = {"t.csv": "id,n,v\n1,1,7\n1,2,NULL\n"}
    with pytest.raises(LoadError, match="pass --null 'NULL'"):
        load_query(sql, files)
    assert load_query(sql, files, null_tokens=("NULL",)) == [70]


@pytest.mark.parametrize(
    "clause",
    [
        "JOIN (VALUES ('NA')) AS tests(name) USING (name)",
        "WHERE regexp_matches(name, '^(NA|SODIUM)$')",
        "WHERE name LIKE 'NA%'",
    ],
)
def test_null_token_does_not_erase_a_matched_word(load_query, clause):
    sql, files = f"SELECT id, v AS x FROM t {clause}", {"t.csv": "id,name,v\n1,NA,140\n2,K,NA\n"}
    with pytest.raises(LoadError, match="reaches it as NULL"):
        load_query(sql, files, null_tokens=("NA",))
    assert load_query(sql, files, null_tokens=("v=NA",), exact_spelling_columns=("name",)) == [1400]
