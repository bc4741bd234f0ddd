"""Excluding a subtotal from one aggregate does not permit another one to count it."""

from unittest.mock import patch

import pytest

from stickystats.store.ingest.sql.aggregated_scans import Scan
from stickystats.store.options import LoadError
from tests.store import test_sql_misreads

load_query = test_sql_misreads.load_query

FILES = {"t.csv": "id,ward,v\n1,North,2\n1,South,7\n1,Total,9\n"}
COST_QUERY = "SELECT id, sum(v::INT) AS y FROM t WHERE ward <> 'Total' GROUP BY id"


@pytest.mark.parametrize(
    "sql",
    [
        f"WITH a AS ({COST_QUERY}), b AS (SELECT id, count(*) AS x FROM t WHERE {{}} GROUP BY id) "
        "FROM a JOIN b USING (id)",
        f"CREATE TABLE a AS {COST_QUERY}; CREATE TABLE b AS FROM t WHERE {{}}; "
        "SELECT id, count(*) AS x FROM a JOIN b USING (id) GROUP BY id",
        "WITH a AS MATERIALIZED (FROM t WHERE {}) SELECT id, count(DISTINCT ward) AS x, "
        "sum(v::INT) FILTER (ward <> 'Total') AS y FROM a GROUP BY id",
        "SELECT id, count(*) FILTER ({}) AS x, sum(v::INT) FILTER (ward <> 'Total') AS y "
        "FROM t GROUP BY id",
    ],
)
def test_each_aggregate_must_exclude_the_subtotal(load_query, sql):
    for condition in ("true", "ward <> 'ICU'", "ward NOT IN ('ICU', 'ER')"):
        with pytest.raises(LoadError, match="'Total' may mark a summary row"):
            load_query(sql.format(condition), FILES)
    for condition in ("ward <> 'Total'", "ward IN ('North', 'South')"):
        assert load_query(sql.format(condition), FILES) == [20]


@pytest.mark.parametrize("window", ["row_number() OVER w = 1", "lag(v::INT) OVER w IS NULL"])
def test_window_partitioned_by_the_label_may_precede_the_filter(load_query, window):
    rows = f"FROM t WINDOW w AS (PARTITION BY {{}} ORDER BY v::INT DESC) QUALIFY {window}"
    sql = f"SELECT id, count(*) AS x FROM ({rows}) WHERE ward <> 'Total' GROUP BY id"
    assert load_query(sql.format("id, ward"), FILES) == [20]
    with pytest.raises(LoadError, match="'Total' may mark a summary row"):
        load_query(sql.format("id"), FILES)
    sql = f"SELECT id, count(*) AS x, count_if(ward <> 'Total') AS y FROM ({rows}) GROUP BY id"
    with pytest.raises(LoadError, match="'Total' may mark a summary row"):
        load_query(sql.format("id, ward"), FILES)


def test_scan_count_is_linear_in_the_statement_count(load_query):
    statement_count = 12
    sql = "CREATE TABLE a0 AS FROM t WHERE ward <> 'Total';"
    for index in range(statement_count):
        sql += (
            f"CREATE TABLE a{index + 1} AS FROM a{index} "
            f"JOIN (SELECT DISTINCT id FROM a{index} WHERE ward <> 'W{index}') USING (id);"
        )
    sql += f"SELECT id, count(*) AS x FROM a{statement_count} GROUP BY id"
    with patch.object(Scan, "add_uses", autospec=True, side_effect=Scan.add_uses) as add_uses:
        assert load_query(sql, FILES) == [20]
    assert add_uses.call_count < 50 * statement_count


@pytest.mark.parametrize("aggregate", ["any_value(sex)", "min(age::INT)", "bool_or(sex = 'f')"])
def test_selecting_aggregate_of_another_table_needs_no_filter(load_query, aggregate):
    files = FILES | {"p.csv": "id,sex,age\n1,f,40\n"}
    sql = (
        "SELECT id, count(*) FILTER (ward <> 'Total') AS x, {} AS y "
        "FROM p JOIN t USING (id) GROUP BY id"
    )
    assert load_query(sql.format(aggregate), files) == [20]
    for dependent in ("first(sex ORDER BY v::INT)", f"{aggregate} FILTER (v::INT > 8)"):
        with pytest.raises(LoadError, match="'Total' may mark a summary row"):
            load_query(sql.format(dependent), files)


@pytest.mark.parametrize(
    "aggregate",
    [
        "sum(CASE WHEN ward = 'North' THEN v::INT ELSE 0 END)",
        "avg(CASE ward WHEN 'North' THEN v::INT WHEN 'ICU' THEN 1 END)",
        "avg(parse_number(if(ward LIKE 'N%', v, NULL)))",
        "sum(v::INT * (ward = 'North')::INT)",
        "count_if(ward = 'North' OR ward = 'South' AND v::INT > 5)",
        "2 * bool_or(coalesce(ward = 'North', false))::INT",
        "2 * (max(ward) FILTER (ward <> 'Total') = 'South')::INT",
    ],
)
def test_aggregate_that_selects_other_values_needs_no_filter(load_query, aggregate):
    sql = f"SELECT id, {aggregate} AS x, count(*) FILTER (ward <> 'Total') AS y FROM t GROUP BY id"
    assert load_query(sql, FILES) == [20]
