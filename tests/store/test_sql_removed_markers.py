"""A marker that cannot affect the result needs no `--null` option."""

import pytest

from tests.store.test_sql_misreads import create_table
from tests.store.test_sql_open_issues import FLAG_QUERY, load_query


@pytest.mark.parametrize(
    "condition",
    [
        "CASE WHEN v IS NULL OR v = '' THEN false WHEN v = 'NULL' THEN false ELSE true END",
        "CASE WHEN v IN ('', '.') THEN false WHEN v = 'NULL' THEN false ELSE true END",
        "nullif(regexp_replace(v, ' +', ' ', 'g'), 'NULL') IS NOT NULL",
        "nullif(substr(v, 1, 10), 'NULL') IS NOT NULL",
    ],
)
def test_removed_marker_loads(tmp_path, condition):
    assert load_query(
        tmp_path, FLAG_QUERY.format(condition), create_table(["North", "NULL"]), ()
    ) == [1, 0]


def test_numeric_filter_removes_markers_before_arg_max(tmp_path):
    sql = "SELECT id, arg_max(v, n::INT) AS x FROM t "
    sql += "WHERE try_cast(v AS INT) IS NOT NULL GROUP BY id"
    assert load_query(tmp_path, sql, {"t.csv": "id,n,v\n1,1,7\n1,2,NULL\n"}, ()) == [7]


def test_parsed_sentinel_date_needs_no_option_after_nullif(tmp_path):
    sql = FLAG_QUERY.format("year(parse_date(nullif(v, ''))) > 1940")
    assert load_query(tmp_path, sql, create_table(["1950-01-01", "1900-01-01"]), ()) == [1, 0]
