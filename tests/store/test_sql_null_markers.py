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


@pytest.mark.xfail(strict=True, raises=LoadError, reason="a use does not separate its operands")
def test_marker_in_two_columns_of_one_side_of_a_join_needs_no_option(load_query):
    sql = "SELECT id, count(code) AS x FROM t LEFT JOIN d ON code IN (dx1, dx2) GROUP BY id"
    files = {"t.csv": "id,dx1,dx2\n1,I10,NULL\n2,NULL,NULL\n", "d.csv": "code,v\nI10,1\n"}
    assert load_query(sql, files) == [10, 0]


@pytest.mark.parametrize(
    "condition",
    [
        "coalesce(v, 'I10') = 'I10'",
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


@pytest.mark.xfail(strict=True, raises=LoadError, reason="only a digit excludes every marker")
def test_marker_beside_a_pattern_of_words_needs_no_option(load_query):
    sql = FLAG_QUERY.format("coalesce(v, '') LIKE 'sep%'")
    assert load_query(sql, create_table(["sepsis", "NULL"])) == [10, 0]


@pytest.mark.xfail(strict=True, raises=LoadError, reason="R writes NA for a missing value")
def test_sodium_in_upper_case_needs_no_option(load_query):
    sql = FLAG_QUERY.format("v IS NOT NULL")
    assert load_query(sql, create_table(["NA", "K", "CL"])) == [10, 10, 10]
