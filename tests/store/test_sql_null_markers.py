"""A marker of a missing value without a `--null` option is not counted as a value."""

import re
import shlex

import pytest

from stickystats.query.codes import COMMON_NULL_TOKENS
from stickystats.store.options import LoadError
from tests.store import test_sql_misreads
from tests.store.test_sql_misreads import create_table

load_query = test_sql_misreads.load_query

FLAG_QUERY = "SELECT id, coalesce({}, false)::INT AS x FROM t"


@pytest.mark.parametrize(
    ("value", "marker"), [("2023-05-01", "NULL"), ("2023-05-01", "."), ("sepsis", "NA")]
)
@pytest.mark.parametrize(
    "condition",
    [
        "v IS NOT NULL",
        "NOT upper(trim(v)) IS NULL",
        "v <> ''",
        "coalesce(v, 'alive') <> 'alive'",
        "count(v) OVER (PARTITION BY id) = 1",
        "nullif(v, '') IS NOT NULL",
        "coalesce(nullif(trim(v), ''), 'alive') <> 'alive'",
        "list_count([nullif(v, '')]) = 1",
        "coalesce(v, '') LIKE '_%'",
        "coalesce(v, 'alive', '') NOT LIKE 'a%'",
    ],
)
def test_undeclared_marker_is_not_present(load_query, condition, value, marker):
    sql, files = FLAG_QUERY.format(condition), create_table([value, marker])
    with pytest.raises(LoadError, match=f"pass --null '{marker}'.*--exact-spelling v"):
        load_query(sql, files)
    assert load_query(sql, files, null_tokens=(marker,)) == [10, 0]
    assert load_query(sql, files, exact_spelling_columns=("v",)) == [10, 10]


@pytest.mark.parametrize(
    ("condition", "values"),
    [
        ("v IS NOT NULL", ["None", "", "Public"]),
        ("v IS NOT NULL", ["Na", "", "K"]),
        ("v IS NOT NULL", ["-", "", "+"]),
        ("v IS NOT NULL", ["negative", "", "7.5"]),
        ("nullif(v, 'NULL') IS NOT NULL", ["2023-05-01", "NULL"]),
        ("v IS NOT NULL AND lower(v) <> 'null'", ["2023-05-01", "NULL"]),
        ("v NOT IN ('', 'NA')", ["2023-05-01", "NA"]),
        ("replace(v, 'NULL', '') <> ''", ["sepsis", "NULL"]),
        ("try_cast(v AS DATE) IS NOT NULL", ["2023-05-01", "NULL"]),
        ("v = 'sepsis'", ["sepsis", "NULL"]),
        ("try_cast(nullif(v, '') AS INT) > 5", ["7", "NULL", ""]),
        ("try_cast(nullif(trim(v), '') AS DATE) IS NOT NULL", ["2023-05-01", "NULL"]),
        ("coalesce(v, '') LIKE 'E11%'", ["E11.9", "NULL", ""]),
        ("coalesce(v, '') IN ('E11.9', 'I10')", ["E11.9", "NULL", ""]),
        ("coalesce(v, 'x') = '1-2'", ["1-2", "None", "3-4"]),
    ],
)
def test_value_or_handled_marker_needs_no_option(load_query, condition, values):
    assert load_query(FLAG_QUERY.format(condition), create_table(values))[:2] == [10, 0]


def test_declared_category_value_is_no_marker(load_query):
    sql, files = "SELECT id, coalesce(x, 'EU') AS x FROM t", {"t.csv": "id,x\n1,NA\n2,\n"}
    assert load_query(sql, files, 'type = "category", values = ["EU", "NA"]') == [1, 0]


def test_undeclared_marker_is_not_joined_with_itself(load_query):
    sql = "SELECT id, count(cost) AS x FROM t LEFT JOIN d USING (v) GROUP BY id"
    files = create_table(["71", "NULL"]) | {"d.csv": "v,cost\n71,5\n"}
    assert load_query(sql, files) == [10, 0]
    files["d.csv"] += "NULL,6\n"
    with pytest.raises(LoadError, match="would match with itself"):
        load_query(sql, files)
    assert load_query(sql, files, null_tokens=("NULL",)) == [10, 0]


@pytest.mark.parametrize("expression", ["count(v) OVER (PARTITION BY id)", "v"])
def test_recommended_option_for_a_backslash_works_in_a_shell(load_query, expression):
    sql, files = f"SELECT id, {expression} AS x FROM t", create_table(["1", r"\N"])
    with pytest.raises(LoadError) as error:
        load_query(sql, files)
    _, token = shlex.split(re.search("--null '.*?'", str(error.value))[0])
    assert load_query(sql, files, null_tokens=(token,))[0] == 10


def test_marker_in_two_columns_of_one_side_of_a_join_needs_no_option(load_query):
    sql = "SELECT id, count(code) AS x FROM t LEFT JOIN d ON code IN (dx1, dx2) GROUP BY id"
    files = {"t.csv": "id,dx1,dx2\n1,I10,NULL\n2,NULL,NULL\n", "d.csv": "code,v\nI10,1\n"}
    assert load_query(sql, files) == [10, 0]


@pytest.mark.parametrize(
    "condition",
    [
        "coalesce(v, 'I10') = 'I10'",
        "coalesce(v, 'Septic') ILIKE 'sep%'",
        "coalesce(v, '') LIKE 'N_L%'",
        "coalesce(v, 'none known') IN ('sepsis', 'none known')",
        "coalesce(v, '') IN ('', 'I10')",
        "coalesce(v, 'I' || id) LIKE 'I1%'",
        "coalesce(v, 'I10', '') LIKE 'I1%'",
        "coalesce(nullif(v || v, ''), 'alive') = 'alive'",
    ],
)
def test_marker_that_hides_a_matching_default_is_refused(load_query, condition):
    with pytest.raises(LoadError, match="count as present"):
        load_query(FLAG_QUERY.format(condition), create_table(["sepsis", "NULL"]))


@pytest.mark.parametrize(
    "name", ["prefix", "starts_with", "contains", "max", "count", "aggregate", "arg_max", "min_by"]
)
def test_column_with_the_name_of_a_function_is_no_call(load_query, name):
    sql = f"CREATE TABLE u (id TEXT, {name} TEXT); INSERT INTO u FROM t; "
    assert load_query(sql + "SELECT id, 1 AS x FROM u", create_table(["a"])) == [10]


def test_no_marker_matches_a_constant_with_a_nonzero_digit():
    assert not re.search("[1-9]", "".join(COMMON_NULL_TOKENS))


@pytest.mark.xfail(strict=True, raises=LoadError, reason="the grouping check ignores the filter")
def test_grouping_after_a_filter_that_excludes_the_marker_needs_no_option(load_query):
    sql = ROW_COUNT_QUERY.format("SELECT DISTINCT id, v FROM t WHERE v LIKE 'E11%'")
    assert load_query(sql, {"t.csv": "id,v\n1,E11\n1,E11\n1,NA\n1,\n"}) == [10]


def test_marker_beside_a_pattern_of_words_needs_no_option(load_query):
    sql = FLAG_QUERY.format("coalesce(v, '') LIKE 'sep%'")
    assert load_query(sql, create_table(["sepsis", "NULL"])) == [10, 0]


@pytest.mark.xfail(strict=True, raises=LoadError, reason="R writes NA for a missing value")
def test_sodium_in_upper_case_needs_no_option(load_query):
    sql = FLAG_QUERY.format("v IS NOT NULL")
    assert load_query(sql, create_table(["NA", "K", "CL"])) == [10, 10, 10]


ROW_COUNT_QUERY = "SELECT id, count(*) AS x FROM ({}) GROUP BY id"


@pytest.mark.parametrize("other_field", ["", "NULL"])
@pytest.mark.parametrize(
    "subquery",
    [
        "SELECT DISTINCT * FROM t",
        "SELECT DISTINCT ON (id, upper(v)) id FROM t",
        "SELECT DISTINCT id, nullif(v, 'NULL') FROM t",
        "SELECT id FROM t GROUP BY id, v",
        "FROM t UNION FROM t",
        "FROM t INTERSECT FROM t",
        "FROM t QUALIFY row_number() OVER (PARTITION BY id, v) = 1",
        "SELECT id, nullif(v, 'NA') FROM (SELECT DISTINCT * FROM t)",
    ],
)
def test_grouping_does_not_separate_missing_values(load_query, subquery, other_field):
    sql, files = ROW_COUNT_QUERY.format(subquery), {"t.csv": f"id,v\n1,NA\n1,{other_field}\n"}
    with pytest.raises(LoadError, match=r"distinguish from NULL.*--null 'NA'.*--exact-spelling v"):
        load_query(sql, files)
    assert load_query(sql, files, null_tokens=("NA", "NULL")) == [10]
    assert load_query(sql, files, exact_spelling_columns=("v",)) == [20]


@pytest.mark.parametrize(
    "subquery",
    [
        "FROM t UNION SELECT id, NULL FROM t",
        "FROM t UNION BY NAME SELECT id FROM t",
        "SELECT DISTINCT '1' AS id, v FROM range(2) LEFT JOIN t ON range = 0",
        "SELECT DISTINCT id, CASE WHEN range = 0 THEN v END FROM t, range(2)",
    ],
)
def test_grouping_does_not_separate_a_marker_from_an_added_null(load_query, subquery):
    sql, files = ROW_COUNT_QUERY.format(subquery), {"t.csv": "id,v\n1,NA\n"}
    with pytest.raises(LoadError, match="distinguish from NULL"):
        load_query(sql, files)
    assert load_query(sql, files, null_tokens=("NA",)) == [10]


@pytest.mark.parametrize(
    ("subquery", "fields"),
    [
        ("SELECT DISTINCT * FROM t", ["NA", "NA", "sepsis"]),
        ("SELECT DISTINCT id, nullif(v, 'NA') FROM t", ["NA", "", "sepsis"]),
        ("SELECT DISTINCT * FROM t WHERE v <> 'NA'", ["NA", "", "sepsis", "stroke"]),
    ],
)
def test_grouping_with_a_sole_or_handled_marker_needs_no_option(load_query, subquery, fields):
    files = {"t.csv": "id,v\n" + "".join(f"1,{it}\n" for it in fields)}
    assert load_query(ROW_COUNT_QUERY.format(subquery), files) == [20]


@pytest.mark.parametrize(
    "subquery",
    [
        "FROM range(1) LEFT JOIN (SELECT DISTINCT * FROM t) ON range = 0",
        "FROM range(1) LEFT JOIN (FROM t QUALIFY row_number() OVER (PARTITION BY v) = 1) ON true",
        "SELECT id, CASE WHEN id = '1' THEN v END FROM (SELECT DISTINCT * FROM t)",
    ],
)
def test_null_added_after_a_grouping_needs_no_option(load_query, subquery):
    files = {"t.csv": "id,v\n1,NA\n1,NA\n1,sepsis\n"}
    assert load_query(ROW_COUNT_QUERY.format(subquery), files) == [20]


@pytest.mark.parametrize(
    ("subquery", "expected_count"),
    [
        ("FROM t WHERE v IS NOT DISTINCT FROM note", 2),
        ("SELECT t.id FROM t JOIN t AS u ON t.v IS NOT DISTINCT FROM u.note", 4),
        ("SELECT t.id FROM t JOIN t AS u ON t.w IS NOT DISTINCT FROM u.w", 4),
        ("SELECT DISTINCT id, left(w, 1) FROM t", 1),
        ("SELECT DISTINCT id, lag(v) OVER () FROM t", 1),
        ("SELECT DISTINCT id, [v][range] FROM t, range(1, 3)", 1),
        ("SELECT DISTINCT id, v FROM t GROUP BY id, ROLLUP (v)", 1),
        ("SELECT DISTINCT *, nullif(w, 'NA') FROM t", 1),
    ],
)
def test_marker_is_not_distinct_from_null(load_query, subquery, expected_count):
    sql, files = ROW_COUNT_QUERY.format(subquery), {"t.csv": "id,v,w,note\n1,NA,,\n1,NA,NA,\n"}
    assert load_query(sql, files, null_tokens=("NA",)) == [10 * expected_count]
    with pytest.raises(LoadError, match="distinguish from NULL"):
        load_query(sql, files)
