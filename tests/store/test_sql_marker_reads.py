"""An expression may read an undeclared marker only if NULL would have the same effect."""

import pytest

from stickystats.store.options import LoadError
from tests.store import test_sql_misreads
from tests.store.test_sql_misreads import COUNT_QUERY, create_table
from tests.store.test_sql_null_markers import FLAG_QUERY

load_query = test_sql_misreads.load_query

FILES = create_table(["N18.5", "NULL"])
UNSAFE_CONDITIONS = [
    "v IS DISTINCT FROM NULL",
    "len(trim(v)) > 0",
    "v LIKE 'N%'",
    "v BETWEEN 'A00' AND 'R99'",
    "v <> 'I10'",
    "v NOT IN ('I10', 'I11')",
    "v NOT LIKE 'E%'",
    "(v = 'I10') = false",
    "left(v, 1) = 'N'",
    "list_unique([v]) = 1",
]


@pytest.mark.parametrize(
    "sql",
    [
        *map(FLAG_QUERY.format, UNSAFE_CONDITIONS),
        "SELECT id, count(DISTINCT left(v, 3)) AS x FROM t GROUP BY id",
        "SELECT t.id, count(u.id) AS x FROM t LEFT JOIN t AS u USING (v) GROUP BY t.id",
        "SELECT id, row_number() OVER (ORDER BY v DESC) % 2 AS x FROM t",
    ],
)
def test_marker_is_not_read_as_a_value(load_query, sql):
    with pytest.raises(LoadError, match="pass --null 'NULL'"):
        load_query(sql, FILES)
    assert load_query(sql, FILES, null_tokens=("NULL",)) == [10, 0]


@pytest.mark.parametrize(
    "condition", ["v LIKE 'N18%' OR v = 'I10'", "v BETWEEN 'N17' AND 'N19'", "left(v, 3) = 'N18'"]
)
def test_filter_that_rejects_the_marker_needs_no_option(load_query, condition):
    assert load_query(COUNT_QUERY.format(f"WHERE {condition}"), FILES) == [10]
    sql = f"SELECT id, count(*) FILTER ({condition}) AS x FROM t GROUP BY id"
    assert load_query(sql, FILES) == [10, 0]


@pytest.mark.parametrize(
    "condition",
    [
        "'{1}' = {0}",
        "'{1}' IN ({0}, w)",
        "{0} IN ['{1}', 'I10']",
        "list_contains(['{1}', 'I10'], {0})",
        "{0} GLOB '{1}*'",
        "{0} LIKE '{1}%' ESCAPE '!'",
    ],
)
def test_constant_test_is_refused_only_if_the_marker_satisfies_it(load_query, condition):
    files = {"t.csv": "id,v,w\n1,N18.5,I11\n2,NULL,I12\n"}
    sql = COUNT_QUERY.format(f"WHERE {condition}")
    assert load_query(sql.format("v", "N18.5"), files) == [10]
    with pytest.raises(LoadError, match="pass --null 'NULL'"):
        load_query(sql.format("left(v, 1)", "N"), files)
    with pytest.raises(LoadError, match="pass --null 'NULL'"):
        load_query(COUNT_QUERY.format(f"WHERE NOT ({condition.format('v', 'I10')})"), files)
