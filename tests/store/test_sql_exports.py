"""Queries over the keys, codes and headers that pandas, R and REDCap write."""

from contextlib import suppress

import pytest

from stickystats.query.schema import parse_schema
from stickystats.store.ingest.load import validate_sources
from stickystats.store.options import LoadError, LoadOptions
from tests.support.loading import create_schema, read_values, write_csv

SCHEMA = create_schema('type = "integer", min = 0, max = 1000, nullable = true')
JOIN_QUERY = "SELECT id, count(ward) AS x FROM p LEFT JOIN t ON p.subject = {} GROUP BY id"
RANGE_QUERY = "SELECT id, ({})::INT AS x FROM t"
DISTINCT_QUERY = "SELECT id, count(*) AS x FROM (SELECT DISTINCT * FROM t) {} GROUP BY id"
UNION_QUERY = DISTINCT_QUERY.replace("FROM t) {}", "FROM (FROM a UNION ALL BY NAME FROM b))")
REDCAP_HEADER = "id,Complete?,dose,Complete?\n"
REDCAP_EXPORT = REDCAP_HEADER + "1,Complete,5,Complete\n" * 2 + "1,Complete,5,Incomplete\n"


@pytest.fixture
def load_query(tmp_path):
    def load_tables(sql, null_tokens=(), **tables):
        directory = tmp_path / "export"
        directory.mkdir(exist_ok=True)
        for name, content in tables.items():
            (directory / name).parent.mkdir(exist_ok=True)
            write_csv(directory, content, f"{name}.csv")
        (tmp_path / "query.sql").write_text(sql)
        options = LoadOptions(sql_file=tmp_path / "query.sql", null_tokens=null_tokens)
        return read_values(directory, SCHEMA, options)

    return load_tables


def format_table(header, values):
    return header + "\n" + "".join(f"{index},{it}\n" for index, it in enumerate(values))


def join_keys(load_query, person_keys, event_keys, expression="t.subject"):
    return load_query(
        JOIN_QUERY.format(expression),
        p=format_table("id,subject", person_keys),
        t=format_table("ward,subject", event_keys),
    )


@pytest.mark.parametrize(
    ("key", "spelling", "message"),
    [
        ("Z123", "b'Z123'", "Python bytes"),
        ("Z123", "b'Z123  '", "Python bytes"),
        ("0123", "b'123'", "Python bytes"),
        ("105000000", "1.05e+08", "may have rounded"),
        ("100000", "1e+05", "different formats"),
        ("123456789012345678", "1.2345678901234568E17", "may have rounded"),
        ("105000001", "1.05e+08", "may have rounded"),
        ("123456789012345678", "1.2345678901234568e+17", "may have rounded"),
    ],
)
def test_join_with_a_reformatted_key_is_refused(load_query, key, spelling, message):
    with pytest.raises(LoadError, match=message):
        join_keys(load_query, [key, "17"], [spelling, "17"])


def test_join_of_keys_in_one_format_loads(load_query):
    assert join_keys(load_query, ["b'Z1'", "b'Z2'"], ["b'Z1'"]) == [1, 0]
    assert join_keys(load_query, ["Z1", "Z2"], ["b'Z1'"], "t.subject[3:-2]") == [1, 0]
    # R uses an exponent only where it is exact and shorter.
    keys = ["1.05e+08", "105000001"]
    assert join_keys(load_query, keys, keys) == [1, 1]
    assert join_keys(load_query, keys, ["105000001", "105000002"]) == [0, 1]


def test_constant_that_misses_python_bytes_is_refused(load_query):
    with pytest.raises(LoadError, match="Python bytes"):
        load_query(RANGE_QUERY.format("sex = 'F'"), t=format_table("id,sex", ["b'F'", "b'M'"]))


def test_direct_load_refuses_a_key_that_is_repeated_as_python_bytes(tmp_path):
    path = write_csv(tmp_path, "id,x\n123,1\nb'123',1\n", "t.csv")
    with pytest.raises(LoadError, match="differ only in spelling"):
        read_values(path, SCHEMA, LoadOptions())


@pytest.mark.xfail(strict=True, raises=LoadError, reason="a code may have lost its leading zero")
@pytest.mark.parametrize("prefix", ["substr(v, 1, 3)", "left(v, 3)", "upper(v[1:3])"])
@pytest.mark.parametrize(
    "codes",
    [
        ["49121", "5059", "4019", "0389", "506"],
        ["491.21", "505", "V58.61", "E849.0", "038.9"],
        ["49121", "496", "J449", "M1A00X0", "042"],
    ],
)
def test_range_of_code_prefixes_loads(load_query, prefix, codes):
    sql = RANGE_QUERY.format(f"{prefix} BETWEEN '490' AND '505'")
    assert load_query(sql, t=format_table("id,v", codes)) == [1, 1, 0, 0, 0]


@pytest.mark.xfail(strict=True, raises=LoadError, reason="a code may have lost its leading zero")
def test_range_of_subcategories_loads_beside_lettered_codes(load_query):
    sql = RANGE_QUERY.format("substr(v, 1, 4) BETWEEN '4254' AND '4259'")
    codes = ["42541", "4259", "4253", "486", "V5861", "0389"]
    assert load_query(sql, t=format_table("id,v", codes)) == [1, 1, 0, 0, 0, 0]


@pytest.mark.parametrize(
    ("condition", "values"),
    [
        ("left(v, 3) BETWEEN '490' AND '505'", ["49121", "50", "042"]),
        ("left(v, 3) BETWEEN '490' AND '505'", ["491.21", "50.1", "042"]),
        ("left(v, 3) BETWEEN '42' AND '505'", ["49121", "042"]),
        ("left(v, 3) >= '490'", ["49121", "pending", "042"]),
        ("left(v, 4) BETWEEN '4254' AND '4259'", ["425.4", "V5861", "042"]),
        ("left(v, 4) >= '1000'", ["950", "12000", "042"]),
        ("left(v, 4) >= '2024'", ["15032024", "05032023"]),
        ("left(v, 4) >= '2024'", ["03152024", "12252023"]),
        ("left(v, 4) >= '2024'", ["240315", "091225"]),
        ("left(v, 3) >= '200'", ["080", "150", "1200"]),
    ],
)
def test_range_of_prefixes_in_another_format_is_refused(load_query, condition, values):
    with pytest.raises(LoadError, match="compares or sorts"):
        load_query(RANGE_QUERY.format(condition), t=format_table("id,v", values))


@pytest.mark.parametrize("other_codes", [["V5861"], ["0389"]])
def test_range_over_a_file_without_leading_zeros_is_refused(load_query, other_codes):
    """`4111` may be the infection 041.11, or the heart disease 411.1."""
    sql = RANGE_QUERY.format("left(v, 3) BETWEEN '410' AND '414'")
    tables = {"t/1": "id,v\n8,4111\n9,41401\n", "t/2": format_table("id,v", other_codes)}
    with pytest.raises(LoadError, match=r"compares or sorts.*as_text\(v\)"):
        load_query(sql, **tables)
    assert sum(load_query(sql.replace("(v,", "(as_text(v),"), **tables)) == 2


def test_range_over_a_file_that_lost_only_some_leading_zeros_is_refused(load_query):
    sql = RANGE_QUERY.format("left(v, 3) BETWEEN '410' AND '414'")
    with pytest.raises(LoadError, match=r"compares or sorts.*as_text\(v\)"):
        load_query(sql, t=format_table("id,v", ["04111", "4111", "0389", "389"]))


def test_distinct_rows_include_each_column_of_a_repeated_header(load_query):
    assert load_query(DISTINCT_QUERY.format(""), t=REDCAP_EXPORT) == [2]
    assert load_query(DISTINCT_QUERY.format(""), t=REDCAP_EXPORT + REDCAP_EXPORT) == [2]


def test_alias_list_counts_each_column_of_a_repeated_header(load_query):
    sql = "SELECT id, d AS x FROM t AS u(id, a, b, c, d)"
    assert load_query(sql, t="id,Complete?,p,Complete?,q,r\n1,Yes,4,No,5,6\n") == [5]


@pytest.mark.parametrize(
    "condition", ["WHERE \"Complete?\" = 'Complete'", "WHERE COLUMNS('(?i)^complete.?$') <> 'x'"]
)
def test_selecting_a_repeated_header_is_refused(load_query, condition):
    with pytest.raises(LoadError, match="appears more than once"):
        load_query(DISTINCT_QUERY.format(condition), t=REDCAP_EXPORT)


def test_unread_part_with_a_repeated_header_is_refused(load_query):
    with pytest.raises(LoadError, match="looks like a part"):
        load_query(DISTINCT_QUERY.format(""), t=REDCAP_EXPORT, late=REDCAP_HEADER + "2,a,5,b\n")


@pytest.mark.parametrize(
    ("sql", "names"),
    [
        (DISTINCT_QUERY.format(""), ("t/1", "t/2")),
        (UNION_QUERY, ("a", "b")),
        (UNION_QUERY.replace("BY NAME", "BY /* forms */ NAME"), ("a", "b")),
        (UNION_QUERY.replace("BY NAME", "BY -- forms\nNAME"), ("a", "b")),
    ],
)
def test_repeated_header_is_not_matched_across_column_orders(load_query, sql, names):
    contents = ["id,p,Done?,q,Done?\n1,4,Yes,5,No\n", "id,q,Done?,p,Done?\n1,5,No,4,Yes\n"]
    with pytest.raises(LoadError, match="appears more than once"):
        load_query(sql, **dict(zip(names, contents, strict=True)))


@pytest.mark.parametrize("token", ["Unverified", "-99", "01/02/1900"])
def test_null_option_applies_to_each_column_of_a_repeated_header(load_query, token):
    tables = {"t/1": REDCAP_HEADER + "1,,5,\n", "t/2": REDCAP_HEADER + f"1,{token},5,{token}\n"}
    assert load_query(DISTINCT_QUERY.format(""), **tables) == [2]
    assert load_query(DISTINCT_QUERY.format(""), (f"Complete?={token}",), **tables) == [1]


@pytest.mark.parametrize(
    "sql",
    [
        RANGE_QUERY.format("dose_1 = 'high'"),
        RANGE_QUERY.format("\"dose.1\" = 'high'"),
        RANGE_QUERY.format("struct_extract(t, 'dose_1') = 'high'"),
    ],
)
def test_selecting_a_repeated_header_by_its_number_is_refused(load_query, sql):
    """DuckDB names the second column `dose_1`, and pandas `dose.1`."""
    sql = sql.replace("FROM t", "FROM (SELECT DISTINCT * FROM t) AS t")
    with pytest.raises(LoadError, match="header appears more than once"):
        load_query(sql, t="id,dose,dose\n1,low,high\n")


def test_schema_column_is_not_read_from_a_numbered_header(tmp_path):
    schema = parse_schema('dataset = "d"\nkey = "id"\ncolumns.x_1 = { type = "boolean" }\n')
    (sql_file := tmp_path / "query.sql").write_text("SELECT DISTINCT * FROM t")
    path = write_csv(tmp_path, "id,x,x\n1,true,false\n", "t.csv")
    with pytest.raises(LoadError, match="header appears more than once"):
        validate_sources(schema, [path], LoadOptions(sql_file=sql_file))


def test_alias_list_that_has_the_repeated_header_counts_each_column(load_query):
    sql = "SELECT id, weight AS x FROM t AS u(id, dose, second_dose, weight)"
    assert load_query(sql, t="id,dose,dose,weight,height\n1,5,9,70,180\n") == [70]


# Each selects the fourth column of `t` as `x`.
INDEX_QUERIES = [
    "SELECT id, x FROM t AS u(id, dose, b, x)",
    "SELECT id, x FROM main.t u(id, dose, b, x)",
    "SELECT id, x FROM (SELECT * FROM (SELECT * FROM t)) AS u(id, dose, b, x)",
    "SELECT id, x FROM (SELECT DISTINCT ON (id) * REPLACE (1 AS id) FROM t) AS u(id, dose, b, x)",
    "SELECT id, x FROM (SELECT t.* FROM t WHERE (true)) AS u(id, dose, b, x)",
    "WITH u(id, dose, b, x) AS NOT MATERIALIZED (SELECT t.* FROM t) SELECT id, x FROM u",
    "WITH p AS (FROM t), q AS (SELECT * FROM p) SELECT id, x FROM q AS u(id, dose, b, x)",
    "CREATE VIEW u(id, dose, b, x) AS FROM t; SELECT id, x FROM u",
    "CREATE TABLE p AS FROM t; SELECT id, x FROM p AS u(id, dose, b, x)",
    "CREATE MACRO p() AS TABLE FROM t; SELECT id, x FROM p() AS u(id, dose, b, x)",
    "SELECT id, x FROM t AS u(id, a, b, x) NATURAL JOIN (SELECT '1' AS id)",
    "SELECT id, COLUMNS('^x$') FROM t AS u(id, a, b, x)",
    "SELECT id, #4 AS x, 0 AS dose FROM t",
]


@pytest.mark.parametrize("sql", INDEX_QUERIES)
@pytest.mark.parametrize("headers", ["dose,dose", "Dose,dose", "Last Dose,Last-Dose"])
def test_column_index_counts_headers_that_share_a_name(load_query, sql, headers):
    assert load_query(sql, t=f"id,{headers},weight,height\n1,5,9,70,180\n") == [70]


@pytest.mark.parametrize(
    "sql", [*INDEX_QUERIES, "SELECT id, x FROM (SELECT unnest(q) FROM (FROM t) q) u(id, a, b, x)"]
)
def test_column_index_after_an_unnamed_column_is_refused(load_query, sql):
    with pytest.raises(LoadError, match="has no letter or digit"):
        load_query(sql, t="id,#,dose,weight,height\n1,5,9,70,180\n")


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT * FROM t, unnest(['a']) AS u(code) ORDER BY lower(id)",
        "WITH m(a, b) AS (VALUES (1, 2)) SELECT * FROM t, m",
        "WITH m(id, x) AS (SELECT id, 5 * count(*) FROM t GROUP BY id) FROM m",
        "WITH m(id, x, y) AS (SELECT id, x, 2 * 3 FROM t) FROM m",
        "FROM (SELECT id, x FROM t) AS u(id, x)",
        "WITH m(id, x) AS (SELECT id, x FROM (SELECT *, row_number() OVER () FROM t)) FROM m",
        "WITH m(id, x) AS (SELECT 1, 5 WHERE EXISTS (SELECT * FROM t)) FROM m",
        "WITH m(id, x) AS (SELECT id, 4 + count(t) FROM t GROUP BY id) FROM m",
        "WITH m(id, x) AS (SELECT id, parse_integer(x) * parse_integer(id) FROM t) FROM m",
        "FROM t WHERE t BETWEEN lower(t) AND 'z'",
    ],
)
def test_alias_list_of_another_relation_loads_beside_an_unnamed_column(load_query, sql):
    assert load_query(sql, t=",id,x,t\n0,1,5,a\n") == [5]


def test_alias_list_counts_a_repeated_header_in_files_with_different_columns(load_query):
    header = "id,dose,dose,weight,height"
    tables = {"t/1": f"{header}\n1,5,9,70,180\n", "t/2": f"{header},note\n2,5,9,60,170,a\n"}
    assert load_query("SELECT id, x FROM t AS u(id, a, b, x)", **tables) == [70, 60]


@pytest.mark.parametrize("header", [",dose", "dose,dose"])
@pytest.mark.parametrize(
    "template", ["{}", "SELECT id, x FROM ({})", "CREATE TABLE u AS {}; FROM u"]
)
def test_union_all_ignores_unused_columns_without_a_unique_header(load_query, header, template):
    tables = {name: f"{header},id,x\n0,5,{key},70\n" for key, name in enumerate("ab", 1)}
    assert load_query(template.format("FROM a UNION ALL FROM b"), **tables) == [70, 70]


def test_union_all_accepts_files_that_repeat_a_header_at_different_indexes(load_query):
    tables = {
        "a/1": "id,note,note,x\n1,a,b,70\n",
        "a/2": "id,x,note,note\n2,50,a,b\n",
        "b": "id,note,note,x\n3,a,b,60\n",
    }
    assert load_query("FROM a UNION ALL FROM b", **tables) == [70, 50, 60]


def test_union_all_counts_each_column_of_a_repeated_header(load_query):
    tables = {
        "a": "id,dose,dose,weight,note\n1,5,9,70,a\n",
        "b": "id,note,dose,weight,note\n2,b,9,60,c\n",
    }
    sql = "SELECT id, weight AS x FROM (FROM a UNION ALL FROM b)"
    with suppress(LoadError):  # A refusal is also correct.
        assert load_query(sql, **tables) == [70, 60]


@pytest.mark.xfail(strict=True, raises=LoadError, reason="any alias list adds placeholder columns")
def test_repeated_header_can_be_excluded_from_group_by_all(load_query):
    sql = 'SELECT * EXCLUDE ("Complete?"), count(*) AS x FROM t, range(1) AS r(a) GROUP BY ALL'
    assert load_query(sql, t=REDCAP_EXPORT) == [3]


def test_preferred_spelling_of_a_header_keeps_its_index(load_query):
    sql = "SELECT id, x FROM t AS u(id, a, x)"
    assert load_query(sql, t="id,Dose,weight,dose\n1,5,70,9\n") == [70]
    assert load_query(sql.replace("a,", "a, b,"), t="id,Dose,weight,dose\n1,5,70,9\n") == [9]


@pytest.mark.parametrize(
    ("sql", "headers"),
    [
        ("SELECT id, x FROM t AS u(id, dose, x)", "dose,dose"),
        ("SELECT id, x FROM t AS u(id, dose, x)", "dose,Dose"),
        ("SELECT id, 1 AS x FROM t AS u(id, dose, b) WHERE b IS NULL", "dose,dose"),
        (DISTINCT_QUERY.format(""), "dose,Dose"),
    ],
)
def test_use_of_a_column_without_its_own_name_is_refused(load_query, sql, headers):
    with pytest.raises(LoadError, match=r"column 3, whose header .* appears more than once"):
        load_query(sql, t=f"id,{headers},weight\n1,5,9,70\n")


@pytest.mark.parametrize("clause", ["", ", range(1) AS r(a)"])
def test_repeated_header_can_be_excluded_from_distinct_rows(load_query, clause):
    sql = DISTINCT_QUERY.format(clause).replace("DISTINCT *", 'DISTINCT * EXCLUDE ("Complete?")')
    assert load_query(sql, t=REDCAP_EXPORT) == [1]


@pytest.mark.parametrize("header", [REDCAP_HEADER, "id,intake,dose,discharge\n"])
def test_rows_that_differ_only_in_an_undeclared_marker_are_not_distinct(load_query, header):
    sql, content = DISTINCT_QUERY.format(""), header + "1,,5,\n1,NA,5,NA\n"
    with pytest.raises(LoadError, match=r"distinguish from NULL.*pass --null 'NA'"):
        load_query(sql, t=content)
    assert load_query(sql, ("NA",), t=content) == [1]


@pytest.mark.parametrize("clause", ["ORDER BY name", "ORDER BY -- patient\nid"])
def test_alias_list_beside_an_unrelated_by_clause_counts_each_column(load_query, clause):
    sql = f"SELECT id, c AS x FROM t AS u(id, a, b, c) {clause}"
    with suppress(LoadError):  # A refusal is also correct.
        assert load_query(sql, t="id,dose,dose,weight,height,name\n1,5,9,70,180,a\n") == [70]


@pytest.mark.xfail(strict=True, raises=LoadError, reason="one number could denote two columns")
def test_distinct_rows_of_files_with_a_repeated_header_and_different_columns_load(load_query):
    tables = {"t/1": REDCAP_EXPORT, "t/2": "id,Complete?,dose,Complete?,note\n2,a,5,b,c\n"}
    assert load_query(DISTINCT_QUERY.format(""), **tables) == [2, 1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="4111 is also a valid code")
@pytest.mark.parametrize("condition", ["v = '4111'", "v LIKE '411%'"])
def test_code_that_lost_its_leading_zero_does_not_match_another_code(load_query, condition):
    """A spreadsheet has converted `04111` and `0389`."""
    table = format_table("id,v", ["4111", "389", "V5861"])
    with suppress(LoadError):  # A refusal is also correct.
        assert load_query(RANGE_QUERY.format(condition), t=table) == [0, 0, 0]


@pytest.mark.parametrize("condition", ["{} = '4111'", "{} LIKE '411%'", "left({}, 3) = '411'"])
def test_code_of_two_digits_reveals_lost_leading_zeros(load_query, condition):
    sql = RANGE_QUERY.format(condition)
    table = format_table("id,v", ["4111", "42", "V5861"])
    with pytest.raises(LoadError, match="may have lost leading zeros"):
        load_query(sql.format("v"), t=table)
    assert load_query(sql.format("as_text(v)"), t=table) == [1, 0, 0]
    assert load_query(sql.format("v"), t=table.replace("42", "042")) == [1, 0, 0]
