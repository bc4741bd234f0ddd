"""A comparison with a marker exempts only the values from which it removes that marker."""

import pytest

from stickystats.store.options import LoadError
from tests.store import test_sql_misreads
from tests.store.test_sql_misreads import create_table
from tests.store.test_sql_null_markers import FLAG_QUERY, ROW_COUNT_QUERY

load_query = test_sql_misreads.load_query

FILES = {
    "t.csv": "id,v,w\n1,North,a\n1,NULL,\n",
    "wards.csv": "ward,floor\nNorth,3\nNULL,5\n",
    "p.csv": "id,sex\n1,f\n",
}


@pytest.mark.parametrize(
    "subquery",
    [
        "FROM t WHERE v <> 'ICU' AND v <> 'NULL'",
        "FROM t WHERE NOT (v = 'NULL' OR v IS NULL OR v = 'ICU')",
        "FROM t WHERE v NOT IN ['NULL', 'ICU'] AND len(v) > 1",
        "FROM t WHERE v NOT ILIKE 'null' AND v IS NOT NULL",
        "FROM t WHERE coalesce(v, 'NULL') <> 'NULL'",
        "FROM t WHERE coalesce(trim(v), '') NOT IN ('', 'NULL')",
        "FROM t WHERE nullif(nullif(trim(v), ''), 'NULL') IS NOT NULL",
        "FROM t WHERE nullif(nullif(v, 'NULL'), '') IS NOT NULL",
        "FROM t WHERE CASE WHEN v IS NULL OR v = 'NULL' THEN 0 ELSE len(v) END > 0",
        "FROM t WHERE CASE WHEN v IS NULL THEN 0 WHEN v = 'NULL' THEN 0 ELSE len(v) END > 0",
        "FROM t WHERE CASE v WHEN '' THEN NULL WHEN 'NULL' THEN NULL ELSE v END IS NOT NULL",
        "FROM t WHERE CASE WHEN 'NULL' <> v THEN v END IS NOT NULL",
        "FROM t WHERE list_unique(list_filter([v], lambda it: it <> 'NULL')) > 0",
        "FROM (FROM t WHERE v IS NULL OR v <> 'NULL') WHERE v IS NOT NULL",
        "FROM (SELECT *, len(v) AS n FROM t) WHERE v <> 'NULL' AND n > 0",
        "WITH a AS MATERIALIZED (SELECT id, nullif(v, 'NULL') AS v FROM t) FROM a WHERE v <> 'ICU'",
        "SELECT id FROM t GROUP BY id HAVING count(DISTINCT v) FILTER (v <> 'NULL') = 1",
        "SELECT DISTINCT id FROM t QUALIFY count(v) FILTER (v <> 'NULL') OVER () = 1",
        "FROM t JOIN wards ON v = ward WHERE v <> 'NULL'",
        "FROM t JOIN wards ON v = ward JOIN p USING (id) WHERE ward <> 'NULL'",
        "FROM t JOIN wards ON v = ward AND ward <> 'NULL'",
        "FROM t LEFT JOIN wards ON v = ward AND v <> 'NULL' WHERE floor IS NOT NULL",
        "FROM t JOIN wards ON nullif(v, 'NULL') = ward",
        "FROM t, wards WHERE v = ward AND v <> 'NULL'",
        "FROM t WHERE v IN (SELECT ward FROM wards) AND v <> 'NULL'",
        "FROM t WHERE v IN (SELECT v FROM t WHERE v <> 'NULL')",
        "FROM t WHERE EXISTS (FROM wards WHERE ward = v AND ward <> 'NULL')",
        "FROM t, unnest(string_split(nullif(v, 'NULL'), ';')) AS u(part) WHERE part <> 'ICU'",
        "FROM t WHERE NOT (nullif(v, 'NULL') IS NULL OR v = 'ICU' OR len(v) < 2)",
        "FROM p WHERE (SELECT count(v) FROM t WHERE t.id = p.id AND v <> 'NULL') = 1",
    ],
)
def test_removed_marker_needs_no_option(load_query, subquery):
    assert load_query(ROW_COUNT_QUERY.format(subquery), FILES) == [10]


@pytest.mark.parametrize(
    "subquery",
    [
        "SELECT id, nullif(v, 'NULL') FROM t WHERE v IS NOT NULL",
        "FROM t WHERE (w IS NULL OR v <> 'NULL') AND v <> 'ICU'",
        "FROM t WHERE (id = '1' OR v <> 'NULL') AND v <> 'ICU'",
        "FROM t WHERE w IS DISTINCT FROM 'NULL' AND v <> 'ICU'",
        "FROM t WHERE CASE WHEN v <> 'ICU' THEN true WHEN v <> 'NULL' THEN false END",
        "FROM t JOIN t AS u USING (id) WHERE u.v <> 'NULL' AND t.v <> 'ICU'",
        "FROM t WHERE v <> 'ICU' AND id IN (SELECT id FROM t WHERE v <> 'NULL')",
        "SELECT id FROM t GROUP BY id HAVING count(v) = count(*) FILTER (v <> 'NULL')",
        "FROM t, unnest(string_split(v, ';')) AS u(part) WHERE part <> 'ICU'",
        "FROM t JOIN wards ON v = ward",
        "FROM t, wards WHERE lower(v) = lower(ward)",
        "FROM t WHERE v IN (SELECT ward FROM wards)",
        "FROM t WHERE EXISTS (FROM wards WHERE ward = v)",
        "FROM t JOIN (VALUES ('N')) AS chapters(letter) ON left(v, 1) = letter",
    ],
)
def test_retained_marker_is_refused(load_query, subquery):
    sql = ROW_COUNT_QUERY.format(subquery)
    with pytest.raises(LoadError, match="pass --null 'NULL'"):
        load_query(sql, FILES)
    assert load_query(sql, FILES, null_tokens=("NULL",)) == [10]


def test_joined_word_is_a_value_with_exact_spelling(load_query):
    sql = ROW_COUNT_QUERY.format("FROM t JOIN wards ON v = ward")
    assert load_query(sql, FILES, exact_spelling_columns=("v",)) == [20]


@pytest.mark.parametrize(
    "statement",
    ["INSERT INTO u VALUES ('1', NULL, 'c')", "UPDATE u SET v = NULL WHERE w = 'a'"],
)
def test_grouping_does_not_separate_a_marker_from_a_written_null(load_query, statement):
    sql = f"CREATE TABLE u AS FROM t; {statement}; "
    sql += ROW_COUNT_QUERY.format("SELECT DISTINCT id, v FROM u")
    files = {"t.csv": "id,v,w\n1,NA,a\n1,NA,b\n"}
    with pytest.raises(LoadError, match="distinguish from NULL"):
        load_query(sql, files)
    assert load_query(sql, files, null_tokens=("NA",)) == [10]


@pytest.mark.parametrize(
    ("value", "sentinel"),
    [
        ("2023-05-17", "1900-01-01"),
        ("2023-05-17 08:30:00.000", "1900-01-01 00:00:00.000"),
        ("5/17/2023", "1/1/1900"),
        ("17MAY2023", "01JAN1900"),
    ],
)
def test_sentinel_date_is_not_present(load_query, value, sentinel):
    sql, files = FLAG_QUERY.format("v IS NOT NULL"), create_table([value, sentinel])
    with pytest.raises(LoadError, match=f"pass --null 'v={sentinel}'"):
        load_query(sql, files)
    assert load_query(sql, files, null_tokens=(f"v={sentinel}",)) == [10, 0]
    assert load_query(sql, files, exact_spelling_columns=("v",)) == [10, 10]
    for condition in (f"nullif(v, '{sentinel}') IS NOT NULL", "year(parse_date(v)) > 2000"):
        assert load_query(FLAG_QUERY.format(condition), files) == [10, 0]
