"""`any_value` cannot prefer a marker to a value if its table has one row per group."""

import pytest

from stickystats.store.options import LoadError
from tests.store.test_sql_open_issues import load_query

FILES = {"person.csv": "id,v\n1,7\n2,NULL\n", "visits.csv": "id,code\n1,I10\n2,I10\n2,E11\n"}


def test_any_value_of_one_row_accepts_a_marker(tmp_path):
    sql = "SELECT id, try_cast(any_value(v) AS INT) AS x "
    sql += "FROM person LEFT JOIN visits USING (id) GROUP BY id"
    assert load_query(tmp_path, sql, FILES, ()) == [7, None]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT a.id, any_value(b.v) AS x FROM person AS a, person AS b GROUP BY a.id",
        "WITH p AS (FROM person) SELECT a.id, any_value(b.v) AS x FROM p a, p b GROUP BY a.id",
        "SELECT visits.id, any_value(v) AS x FROM person, visits GROUP BY visits.id",
        "SELECT id, any_value(v) AS x FROM person GROUP BY ROLLUP (id)",
    ],
)
def test_group_with_several_rows_is_refused(tmp_path, sql):
    with pytest.raises(LoadError, match="pass --null 'NULL'"):
        load_query(tmp_path, sql, FILES, ())
