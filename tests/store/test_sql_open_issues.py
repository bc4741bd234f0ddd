"""Ambiguous queries that must not give wrong rows, and similar ones that must load."""

import datetime
import re
from contextlib import suppress

import pytest

from stickystats.store.options import LoadError, LoadOptions
from tests.support.loading import create_schema, read_values, write_csv, write_parquet

SCHEMA = create_schema('type = "integer", min = 0, max = 1000, nullable = true')
SUM_QUERY = "SELECT id, sum(parse_integer(v)) AS x FROM t GROUP BY id"
COUNT_QUERY = "SELECT id, count(*) AS x FROM t GROUP BY id"
FLAG_QUERY = "SELECT id, coalesce({}, false)::INT AS x FROM t"

# Each case has a query, its files, the `--null` arguments and the expected column `x`.
MISREAD_CASES = {
    "month_names_in_polish": (
        "SELECT id, arg_max(v, period) AS x FROM t GROUP BY id",
        {"t.csv": "id,period,v\n1,sty 24,5\n1,lut 24,9\n"},
        (),
        [9],
    ),
    "columns_pattern_in_variable": (
        "SET VARIABLE pattern = '^Dx'; SELECT 1 AS id, len([*COLUMNS(getvariable('pattern'))]) "
        'AS x FROM t WHERE "Dx 1" IS NOT NULL',
        {"t.csv": "id,Dx 1,Dx 2\n1,7,8\n"},
        (),
        [2],
    ),
    "trailing_column_with_empty_header": (
        "SELECT id, count(*) AS x FROM (SELECT DISTINCT * FROM t) GROUP BY id",
        {"t.csv": "id,code,v,\n1,I10,5,1\n1,I10,5,2\n"},
        (),
        [2],
    ),
    "label_compared_in_unrelated_aggregate": (
        "SELECT id, sum(parse_integer(v)) AS x, max(ward = 'Total') AS y FROM t GROUP BY id",
        {"t.csv": "id,ward,v\n1,north,2\n1,south,7\n1,Total,9\n"},
        (),
        [9],
    ),
    "regexp_replace_misses_a_spelling": (
        FLAG_QUERY.format(r"regexp_replace(v, '^E11\.9$', 'diabetes') = 'diabetes'"),
        {"t.csv": "id,v\n1,E11.9\n2,E119\n"},
        (),
        [1, 1],
    ),
    "like_with_null_token": (
        FLAG_QUERY.format("v LIKE 'NA'"),
        {"t.csv": "id,v\n1,NA\n2,CL\n"},
        ("NA",),
        [1, 0],
    ),
    "alternative_with_conditional_operand": (
        FLAG_QUERY.format("v = 'E11.9' OR CASE WHEN ward = 'north' THEN v END = 'E119'"),
        {"t.csv": "id,ward,v\n1,north,E11.9\n2,south,E119\n"},
        (),
        [1, 1],
    ),
    "subtotal_of_one_and_two_equal_doses": (
        SUM_QUERY,
        {
            "t.csv": "id,period,v\n"
            + "".join(f"{it},am,10\n{it},pm,20\n{it},daily,30\n" for it in range(12))
        },
        (),
        [30] * 12,
    ),
    "subtotal_phrase_after_single_events": (
        SUM_QUERY,
        {"t.csv": "id,ward,v\n1,North,20\n1,North Total,20\n2,South,70\n2,South Total,70\n"},
        (),
        [20, 70],
    ),
    "join_of_padded_keys_with_three_prefixes": (
        "SELECT id, count(d.chart) AS x FROM t LEFT JOIN d USING (chart) GROUP BY id",
        {
            "t.csv": "id,chart\n1,A0123\n2,B0456\n3,C0789\n",
            "d.csv": "chart,v\nA123,1\nB456,1\nC789,1\n",
        },
        (),
        [1, 1, 1],
    ),
    "subtotal_with_a_count_in_a_text_column": (
        COUNT_QUERY,
        {"t.csv": "id,ward,code\n1,north,I10\n1,south,E11.9\n1,Patient Total,2\n"},
        (),
        [2],
    ),
    "total_whose_key_is_not_the_row_count": (
        "FROM t",
        {"t.csv": "ward,id,x\nnorth,1000,3\nnorth,2000,4\nClinic Total,150,7\n"},
        (),
        [3, 4],
    ),
    "month_names_without_a_year": (
        "SELECT id, arg_max(v, period) AS x FROM t GROUP BY id",
        {"t.csv": "id,period,v\n1,January,5\n1,February,9\n"},
        (),
        [9],
    ),
    "columns_pattern_in_macro": (
        "CREATE MACRO pattern() AS '^Dx'; SELECT 1 AS id, len([*COLUMNS(pattern())]) "
        'AS x FROM t WHERE "Dx 1" IS NOT NULL',
        {"t.csv": "id,Dx 1,Dx 2\n1,7,8\n"},
        (),
        [2],
    ),
    "replace_misses_a_spelling": (
        FLAG_QUERY.format("replace(v, 'E11.9', 'diabetes') = 'diabetes'"),
        {"t.csv": "id,v\n1,E11.9\n2,E119\n"},
        (),
        [1, 1],
    ),
    "count_beside_an_aggregate_that_excludes_the_label": (
        "SELECT id, count(*) AS x, max(v::INT) FILTER (ward <> 'Total') AS y FROM t GROUP BY id",
        {"t.csv": "id,ward,v\n1,north,2\n1,south,7\n1,Total,9\n"},
        (),
        [2],
    ),
    "outdated_subtotal_of_each_ward": (
        SUM_QUERY,
        {"t.csv": "id,ward,v\n1,North,20\n1,North,7\n1,North Total,24\n"},
        (),
        [27],
    ),
    "second_trailing_column_with_empty_header": (
        "SELECT id, count(*) AS x FROM (SELECT DISTINCT * FROM t) GROUP BY id",
        {"t.csv": "id,code,v,,\n1,I10,5,,1\n1,I10,5,,2\n"},
        (),
        [2],
    ),
    "unnamed_index_below_a_nested_star": (
        "SELECT id, count(*) AS x FROM (SELECT DISTINCT * FROM (SELECT 1 AS y, t.* FROM t)) "
        "GROUP BY id",
        {"t.csv": "#,id,v\n0,1,5\n1,1,5\n"},
        (),
        [2],
    ),
    "distinct_structs_that_differ_in_an_unused_field": (
        "SELECT id, count(DISTINCT v) AS x FROM t GROUP BY id",
        {"t.parquet": {"id": [1, 1], "v": [{"a": 1, "b": b"\xff"}, {"a": 1, "b": b"\xfe"}]}},
        (),
        [2],
    ),
    "selected_duration_field": (
        "SELECT id, (v['b'] > 7200)::INT AS x FROM t",
        {"t.parquet": {"id": [1], "v": [{"a": 1, "b": datetime.timedelta(hours=1)}]}},
        (),
        [0],
    ),
    "invalid_date_that_nullif_does_not_name": (
        FLAG_QUERY.format("nullif(v, '9999-12-31') < '2024-01-01'"),
        {"t.csv": "id,v\n1,2023-01-31\n2,0000-00-00\n"},
        (),
        [1, 0],
    ),
    "invalid_date_that_coalesce_restores": (
        FLAG_QUERY.format("coalesce(nullif(v, '0000-00-00'), v) < '2024-01-01'"),
        {"t.csv": "id,v\n1,2023-01-31\n2,0000-00-00\n"},
        (),
        [1, 0],
    ),
}
REFUSED_CASES = {
    "unused_binary_field": (
        "SELECT id, v.a AS x FROM t",
        {"t.parquet": {"id": [1], "v": [{"a": 1, "b": b"\xff"}]}},
        (),
        [1],
    ),
    "unused_duration_field": (
        "SELECT id, v.a AS x FROM t",
        {"t.parquet": {"id": [1], "v": [{"a": 1, "b": datetime.timedelta(1)}]}},
        (),
        [1],
    ),
    "total_as_value_of_a_join_column": (
        "SELECT id, v AS x FROM t JOIN d USING (kind)",
        {
            "t.csv": "id,kind\n1,total\n2,partial\n3,total\n4,total\n5,partial\n",
            "d.csv": "kind,v,w\ntotal,1,1\npartial,2,2\n",
        },
        (),
        [1, 2, 1, 1, 2],
    ),
    "named_part_with_unused_column": (
        COUNT_QUERY,
        {
            "t/january.csv": "id,code,v\n1,I10,5\n",
            "t/february.csv": "id,code,v,note\n1,I10,6,late\n",
        },
        (),
        [2],
    ),
    "distinct_rows_of_named_columns_beside_unnamed_index": (
        "SELECT DISTINCT * FROM (SELECT id, x FROM t)",
        {"t.csv": ",id,x\n0,1,5\n1,1,5\n"},
        (),
        [5],
    ),
}


def load_query(directory, sql, files, null_tokens):
    export_directory = directory / "export"
    for name, content in files.items():
        (export_directory / name).parent.mkdir(parents=True, exist_ok=True)
        (write_csv if isinstance(content, str) else write_parquet)(export_directory, content, name)
    (sql_file := directory / "query.sql").write_text(sql)
    options = LoadOptions(sql_file=sql_file, null_tokens=null_tokens)
    return read_values(export_directory, SCHEMA, options)


@pytest.mark.parametrize("name", MISREAD_CASES)
def test_ambiguous_input_is_refused_or_read_correctly(tmp_path, name):
    *arguments, expected = MISREAD_CASES[name]
    with suppress(LoadError):  # A refusal is also correct.
        assert load_query(tmp_path, *arguments) == expected


@pytest.mark.parametrize("name", REFUSED_CASES)
def test_unambiguous_input_loads(tmp_path, name):
    *arguments, expected = REFUSED_CASES[name]
    assert load_query(tmp_path, *arguments) == expected


@pytest.mark.xfail(strict=True, raises=LoadError, reason="the rows equal a subtotal and its events")
def test_systolic_pressure_is_no_subtotal(tmp_path):
    files = {"t.csv": "id,kind,v\n1,systolic,130\n1,diastolic,80\n1,pulse pressure,50\n"}
    assert load_query(tmp_path, COUNT_QUERY, files, ()) == [3]


@pytest.mark.parametrize(
    ("condition", "values"),
    [
        ("v = (SELECT max(v) FROM t)", "Ward 23|Ward 14"),
        ("v = (SELECT max(v) FROM t)", "Metformin 500|Lisinopril 10"),
        ("v = (SELECT max(v) FROM t)", "ICU12|CCU14"),
        ("v = (SELECT max(v) FROM t)", "Zoe|April"),
        ("v = (SELECT max(v) FROM t)", "May|"),
        ("v LIKE 'N%'", "NB|NA"),
        ("v NOT LIKE 'NA'", "CL|NA"),
        ("NOT (v LIKE 'NA')", "CL|NA"),
        ("v IS NULL OR v LIKE 'NA'", "NA|CL"),
        ("v ILIKE 'na'", "Na|CL"),
        ("upper(t.v) = 'E11.9' OR 'E119' = upper(v) OR upper(v) IN ('I10')", "E119|J45"),
        ("v = 'I10' OR v IN ('E11.9', 'J45') OR t.v = 'E119'", "E119|J44"),
        (r"regexp_replace(v, '\.', '') LIKE 'E119'", "E11.9|I10"),
        (r"regexp_replace(v, '^E119$', 'E11.9') = 'E11.9'", "E11.9|I10"),
        (r"regexp_replace(v, '^(E11)(\d)', '\1.\2') = 'E11.9'", "E11.9|I10"),
        (r"regexp_replace(v, '^E11\.?9$', 'diabetes') = 'diabetes'", "E119|I10"),
        ("regexp_replace(v, '^ICD10:', '') = 'E11.9'", "ICD10:E11.9|I10"),
        ("replace(v, ' 00:00:00.000', '') = '2024-01-31'", "2024-01-31 00:00:00.000|2024-01-30"),
        ("replace(v, '1900-01-01', '') <> ''", "2024-01-31|1900-01-01"),
        ("replace(v, '999', '') <> ''", "99.9|999"),
        ("replace(v, '>100', '101')::DOUBLE > 50", ">100|10.0"),
        ("replace(v, '/100 ml', '')::DOUBLE > 50", "70/100 ml|10.0"),
        ("replace(v, '/100ml', '')::DOUBLE > 50", "70/100ml|10.0"),
        ("nullif(nullif(v, '0000-00-00'), '9999-99-99') < '2024'", "2023-01-31|0000-00-00"),
        ("left(nullif(v, '0000-00-00'), 4) < '2024'", "2023-01-31|0000-00-00"),
        ("v = (SELECT min(nullif(v, '0000-00-00')) FROM t)", "2023-01-31|0000-00-00"),
        ("nullif(v, '1900-01-01') IS NULL OR v = ''", "1900-01-01|2023-01-31"),
    ],
)
def test_ordinary_condition_loads(tmp_path, condition, values):
    files = {"t.csv": "id,v\n1,{}\n2,{}\n".format(*values.split("|"))}
    assert load_query(tmp_path, FLAG_QUERY.format(condition), files, ("NA",)) == [1, 0]


@pytest.mark.parametrize(
    ("items", "rows", "expected"),
    [
        ("count(*) AS x, max(v::INT) FILTER (name = 'Total')", "HDL,50|LDL,120|Total,200", 3),
        (
            "max(v::INT) FILTER (name = 'Total') AS x, count(*) FILTER (name = 'HDL')",
            "HDL,3|LDL,7|Total,10",
            10,
        ),
        pytest.param(
            "max(v::INT) FILTER (name = 'Total') AS x, min(name)",
            "HDL,3|LDL,7|Total,10",
            10,
            marks=pytest.mark.xfail(strict=True, raises=LoadError, reason="it equals a subtotal"),
        ),
        ("count(*) AS x", "Protein,1|Sodium,140|Potassium,4|Protein Total,70", 4),
        ("count(*) AS x", "Mood,often|Sleep,never|Total score,5", 3),
        ("sum(v::INT) AS x", "first,1|second,2|booster,3", 6),
        ("count(*) AS x", "first,10|second,20|booster,30", 3),
    ],
)
def test_ordinary_events_are_no_subtotals(tmp_path, items, rows, expected):
    text = "id,name,v\n" + "".join(f"{key},{it}\n" for key in range(12) for it in rows.split("|"))
    sql = f"SELECT id, {items} FROM t GROUP BY id"
    assert load_query(tmp_path, sql, {"t.csv": text}, ()) == [expected] * 12


@pytest.mark.parametrize(
    ("sql", "text"),
    [
        ("SELECT DISTINCT * FROM t", "id,x,\n1,5,\n1,5, \n"),
        ("SELECT DISTINCT * FROM t", "id,x,\n--,--,--\n1,5,\nid,x,\n1,5,\n"),
        ("WITH u AS (SELECT t.id, max(t.x::INT) AS x FROM t GROUP BY 1) SELECT DISTINCT * FROM u",
         ",id,x\n0,1,5\n1,1,5\n"),
        ("SET VARIABLE p = '(?i)^dx'; SELECT id, COLUMNS(getvariable('p')) AS x FROM t",
         "id,Dx 1\n1,5\n"),
    ],
)  # fmt: skip
def test_ordinary_selection_of_columns_loads(tmp_path, sql, text):
    assert load_query(tmp_path, sql, {"t.csv": text}, ()) == [5]


def test_codes_can_be_joined_with_a_vocabulary_that_has_similar_ones(tmp_path):
    files = {
        "t.csv": "id,code\n1,I10\n2,A010\n3,E119\n",
        "d.csv": "code,v\n" + "".join(f"{it},1\n" for it in ("I10", "I010", "A010", "A10", "J010")),
    }
    sql = "SELECT id, count(v) AS x FROM t LEFT JOIN d USING (code) GROUP BY id"
    assert load_query(tmp_path, sql, files, ()) == [1, 1, 0]


def test_direct_load_refuses_a_total_with_a_shorter_key(tmp_path):
    path = write_csv(tmp_path, "ward,id,x\nnorth,1000,3\nnorth,2000,4\nClinic Total,150,7\n")
    with pytest.raises(LoadError, match="summary row"):
        read_values(path, SCHEMA, LoadOptions())


def create_visits(comment, commented_key_count):
    """The third score of each of 30 patients is the sum of the first two."""
    rows = (
        f"{key},{score},{comment * (score == 5 and key < commented_key_count)}\n"
        for key in range(30)
        for score in (1, 4, 5)
    )
    return {"t.csv": "id,score,comment\n" + "".join(rows)}


@pytest.mark.parametrize(
    "comment",
    [
        "Had a total knee replacement in March",
        "s/p total hip arthroplasty",
        pytest.param(
            "Total knee replacement",
            marks=pytest.mark.xfail(strict=True, raises=LoadError, reason="it starts like a label"),
        ),
    ],
)
def test_rare_comment_that_has_a_sum_by_chance_is_no_label(tmp_path, comment):
    assert load_query(tmp_path, COUNT_QUERY, create_visits(comment, 1), ()) == [3] * 30


@pytest.mark.parametrize(
    ("label", "key_count"), [("Patient total of all visits", 1), ("The total across visits", 10)]
)
def test_long_label_with_sums_is_refused(tmp_path, label, key_count):
    with pytest.raises(LoadError, match="summary row"):
        load_query(tmp_path, COUNT_QUERY, create_visits(label, key_count), ())


PIVOT_QUERY = "SELECT id, max(v::INT) FILTER (name {}) + count(*) {} AS x FROM t GROUP BY id"
LIPID_FILES = {"t.csv": "id,name,v,low\n1,HDL,50,40\n1,Glucose,90,70\n1,Total cholesterol,210,\n"}


@pytest.mark.parametrize("condition", ["= 'Total cholesterol'", "ILIKE 'total%'"])
def test_recommended_exclusion_keeps_the_selected_value(tmp_path, condition):
    with pytest.raises(LoadError, match="every other aggregate") as error:
        load_query(tmp_path, PIVOT_QUERY.format(condition, ""), LIPID_FILES, ())
    clause = re.search(r"FILTER \(.*?\)", str(error.value))[0]
    assert load_query(tmp_path, PIVOT_QUERY.format(condition, clause), LIPID_FILES, ()) == [212]


def test_label_that_the_query_does_not_name_is_excluded_from_all_aggregates(tmp_path):
    with pytest.raises(LoadError, match="exclude it with WHERE"):
        load_query(tmp_path, PIVOT_QUERY.format("= 'HDL'", ""), LIPID_FILES, ())


@pytest.mark.xfail(strict=True, raises=LoadError, reason="its rows lack a number, as a total's do")
def test_selected_phrase_can_be_counted_with_the_other_rows(tmp_path):
    sql = PIVOT_QUERY.format("= 'Total cholesterol'", "")
    assert load_query(tmp_path, sql, LIPID_FILES, ()) == [213]


MAXIMUM_QUERY = FLAG_QUERY.format("v = (SELECT max(v) FROM t)")


def test_site_codes_can_be_ordered_with_as_text(tmp_path):
    sql = FLAG_QUERY.format("v = (SELECT max(as_text(v)) FROM t)")
    assert load_query(tmp_path, sql, {"t.csv": "id,v\n1,NYC-02\n2,BOS-01\n"}, ()) == [1, 0]


@pytest.mark.xfail(strict=True, raises=LoadError, reason="they have the format of `LUT-02`")
def test_site_codes_can_be_ordered(tmp_path):
    files = {"t.csv": "id,v\n1,NYC-02\n2,BOS-01\n3,BOS-03\n4,BOS-01\n"}
    assert load_query(tmp_path, MAXIMUM_QUERY, files, ()) == [1, 0, 0, 0]


@pytest.mark.xfail(strict=True, raises=LoadError, reason="they have the format of `STY-01`")
def test_codes_that_are_numbered_per_site_can_be_ordered(tmp_path):
    files = {"t.csv": "id,v\n1,NYC-01\n2,BOS-01\n3,BOS-02\n"}
    assert load_query(tmp_path, MAXIMUM_QUERY, files, ()) == [1, 0, 0]


@pytest.mark.parametrize(
    "months", ["STY-01 LUT-01", "STY-23 LUT-24", "STY-01 LUT-85", "JAN-01 FEB-02", "OKT-01 DEZ-02"]
)
def test_months_in_the_format_of_site_codes_are_not_ordered(tmp_path, months):
    files = {"t.csv": "id,v\n1,{}\n2,{}\n".format(*months.split())}
    with pytest.raises(LoadError, match="compares or sorts"):
        load_query(tmp_path, MAXIMUM_QUERY, files, ())


def test_replaced_missing_value_code_is_no_spelling_of_a_number(tmp_path):
    sql = FLAG_QUERY.format("replace(v, '8888', '') <> ''")
    assert load_query(tmp_path, sql, {"t.csv": "id,v\n1,88.88\n2,8888\n"}, ()) == [1, 0]


def test_months_that_are_numbered_from_one_are_not_ordered_as_text(tmp_path):
    files = {"t.csv": "id,v\n1,sty-01\n2,lut-02\n"}
    with suppress(LoadError):  # A refusal is also correct.
        assert load_query(tmp_path, MAXIMUM_QUERY, files, ()) == [0, 1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the file equals one of weights")
def test_deleted_procedure_code_8888_matches_both_spellings(tmp_path):
    sql = FLAG_QUERY.format("replace(v, '8888', '') <> ''")
    with suppress(LoadError):  # A refusal is also correct.
        assert load_query(tmp_path, sql, {"t.csv": "id,v\n1,88.88\n2,8888\n"}, ()) == [0, 0]


def test_replaced_procedure_code_8888_matches_both_spellings(tmp_path):
    sql = FLAG_QUERY.format("replace(v, '8888', 'imaging') = 'imaging'")
    files = {"t.csv": "id,v\n1,88.88\n2,8888\n"}
    with suppress(LoadError):  # A refusal is also correct.
        assert load_query(tmp_path, sql, files, ()) == [1, 1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing identifies the summary row")
@pytest.mark.parametrize(
    ("content", "expected"),
    [
        ("id,v\n1001,2\n1002,3\n9999,5\n", [2, 3]),
        ("id,ward,v\n1,North,2\n1,South,3\n1,All wards,9\n", [5]),
    ],
    ids=["key_in_the_format_of_patients", "phrase_with_an_outdated_sum"],
)
def test_summary_row_without_a_known_label_is_no_record(tmp_path, content, expected):
    with suppress(LoadError):  # A refusal is also correct.
        assert load_query(tmp_path, SUM_QUERY, {"t.csv": content}, ()) == expected


@pytest.mark.parametrize("clause", ["DEFAULT 0", "CHECK (x >= 0)"])
def test_column_definition_with_a_constant_loads(tmp_path, clause):
    sql = f"CREATE TABLE u (id TEXT, x INT {clause}); INSERT INTO u SELECT id, 7 FROM t; FROM u"
    assert load_query(tmp_path, sql, {"t.csv": "id,v\n1,a\n"}, ()) == [7]


DEFAULT_TABLE = "CREATE TABLE u (id TEXT, w TEXT DEFAULT {}); "
MERGE_STATEMENT = "MERGE INTO u USING t ON u.id = t.id WHEN NOT MATCHED THEN INSERT "


@pytest.mark.parametrize(
    "statements",
    [
        DEFAULT_TABLE + "INSERT INTO u (id) SELECT id FROM t",
        DEFAULT_TABLE + "INSERT INTO u VALUES ('1', DEFAULT)",
        DEFAULT_TABLE + "INSERT INTO u SELECT id, NULL FROM t; UPDATE u SET w = DEFAULT",
        DEFAULT_TABLE + MERGE_STATEMENT + "(id) VALUES (t.id)",
        "CREATE TABLE u (id TEXT, w TEXT); " + MERGE_STATEMENT + "VALUES (t.id, {})",
        "CREATE TABLE u AS SELECT id FROM t; ALTER TABLE u ADD COLUMN w TEXT DEFAULT {}",
        "CREATE TABLE u (id TEXT, w TEXT); ALTER TABLE u ALTER w SET DEFAULT {}; "
        "INSERT INTO u (id) SELECT id FROM t",
    ],
)
def test_default_text_is_checked_like_other_constants(tmp_path, statements):
    sql = statements + "; SELECT t.id, count(w) AS x FROM t LEFT JOIN u ON v = w GROUP BY t.id"
    files = {"t.csv": "id,v\n1,7\n"}
    assert load_query(tmp_path, sql.format("'7'"), files, ()) == [1]
    # DuckDB cannot serialise the plan of an ADD COLUMN whose default is not a constant.
    for default in ("'7.0'", "('7' || '.0')", "7.0"):
        with pytest.raises(LoadError, match=r"different formats|computed text|MULTI"):
            load_query(tmp_path, sql.format(default), files, ())


@pytest.mark.parametrize(
    ("definition", "message"),
    [
        ("x INT DEFAULT 0 CHECK (x > 0)", "CHECK constraint failed"),
        ("x INT AS (v > '10')", "cannot check how the definition"),
    ],
)
def test_failed_check_and_generated_comparison_are_refused(tmp_path, definition, message):
    sql = f"CREATE TABLE u (id TEXT, v TEXT, {definition}); INSERT INTO u (id, v) FROM t; FROM u"
    with pytest.raises(LoadError, match=message):
        load_query(tmp_path, sql, {"t.csv": "id,v\n1,7\n"}, ())


@pytest.mark.xfail(strict=True, raises=LoadError, reason="the plan wraps the parser in a cast")
def test_generated_column_with_only_a_parser_loads(tmp_path):
    sql = "CREATE TABLE u (id TEXT, v TEXT, x AS (parse_integer(v))); INSERT INTO u FROM t; FROM u"
    assert load_query(tmp_path, sql, {"t.csv": "id,v\n1,7\n"}, ()) == [7]
