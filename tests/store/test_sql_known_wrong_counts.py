"""Queries that count a null marker or a subtotal. Each must be refused or give the right rows."""

from contextlib import suppress
from typing import NamedTuple

import pytest

from stickystats.store.options import LoadError
from tests.store import test_sql_misreads
from tests.store.test_sql_misreads import create_table

load_query = test_sql_misreads.load_query

INTEGER = 'type = "integer", min = 0, max = 1000, nullable = true'
SUBTOTAL_ROW = "1,Total,9\n"
SUBTOTAL_FILES = {"t.csv": f"id,ward,v\n1,North,2\n1,South,7\n{SUBTOTAL_ROW}"}
PRESENCE_QUERY = "SELECT id, (v IS NOT NULL)::INT AS x FROM t"
AGGREGATE_QUERY = "SELECT id, {} AS x, sum(v::INT) FILTER (ward <> 'Total') AS y FROM t GROUP BY id"


class Case(NamedTuple):
    sql: str
    files: dict[str, str]
    expected: list[int]
    null_tokens: tuple[str, ...] = ()  # Only the control test passes these.


CASES = {
    "marker_compared_in_another_expression": Case(
        "SELECT id, coalesce(v <> 'N', false)::INT AS x, nullif(v, 'NULL') AS y FROM t",
        create_table(["Y", "NULL"]),
        [1, 0],
        ("NULL",),
    ),
    "marker_in_join_of_word_columns": Case(
        "SELECT id, count(floor) AS x FROM t LEFT JOIN wards ON v = ward GROUP BY id",
        create_table(["North", "NULL"]) | {"wards.csv": "ward,floor\nNorth,3\nNULL,5\n"},
        [1, 0],
        ("NULL",),
    ),
    "sentinel_date": Case(
        PRESENCE_QUERY, create_table(["2023-05-17", "1900-01-01"]), [1, 0], ("v=1900-01-01",)
    ),
    "zero_date_without_separators": Case(
        PRESENCE_QUERY, create_table(["20230517", "00000000"]), [1, 0], ("v=00000000",)
    ),
    "subtotal_in_case_else": Case(
        AGGREGATE_QUERY.format("sum(CASE WHEN ward = 'North' THEN 0 ELSE 1 END)"),
        SUBTOTAL_FILES,
        [1],
    ),
    "subtotal_in_denominator": Case(
        AGGREGATE_QUERY.format("round(100 * avg((ward = 'North')::INT))"), SUBTOTAL_FILES, [50]
    ),
    "subtotal_in_disjunction": Case(
        AGGREGATE_QUERY.format("count(*) FILTER (ward = 'North' OR v::INT > 8)"),
        SUBTOTAL_FILES,
        [1],
    ),
    "subtotal_in_max_of_text": Case(
        AGGREGATE_QUERY.format("(max(ward) = 'South')::INT"), SUBTOTAL_FILES, [1]
    ),
    "subtotal_in_min": Case(AGGREGATE_QUERY.format("min(10 - v::INT)"), SUBTOTAL_FILES, [3]),
    "subtotal_in_first": Case(
        AGGREGATE_QUERY.format("first(v::INT ORDER BY v::INT DESC)"), SUBTOTAL_FILES, [7]
    ),
    "subtotal_in_bool_or": Case(
        AGGREGATE_QUERY.format("bool_or(v::INT > 8)::INT"), SUBTOTAL_FILES, [0]
    ),
    "subtotal_in_ranking": Case(
        "SELECT id, v::INT AS x, y FROM t JOIN "
        "(SELECT id, sum(v::INT) AS y FROM t WHERE ward <> 'Total' GROUP BY id) USING (id) "
        "QUALIFY row_number() OVER (PARTITION BY id ORDER BY v::INT DESC) = 1",
        SUBTOTAL_FILES,
        [7],
    ),
}


@pytest.mark.parametrize("case", CASES.values(), ids=CASES)
def test_query_is_refused_or_correct(load_query, case):
    with suppress(LoadError):
        assert load_query(case.sql, case.files, INTEGER) == case.expected


@pytest.mark.parametrize("case", CASES.values(), ids=CASES)
def test_query_is_correct_with_null_tokens_and_without_subtotals(load_query, case):
    files = {name: text.replace(SUBTOTAL_ROW, "") for name, text in case.files.items()}
    assert load_query(case.sql, files, INTEGER, null_tokens=case.null_tokens) == case.expected
