"""Queries over several files, and uses of text that give wrong rows unless they are refused."""

import datetime
import random
import re
from contextlib import nullcontext
from decimal import Decimal
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import pyarrow as pa
import pytest

from stickystats.store.ingest.sql import subtotals, summary_phrases
from stickystats.store.options import LoadError, LoadOptions
from tests.support.loading import create_schema, get_days, read_values, write_csv, write_parquet

NUMBER = 'type = "decimal", scale = 1, min = 0, max = 50000, nullable = true'
DATE = 'type = "date", min = 2000-01-01, max = 2030-12-31'
GUID = "0f8fad5b-d9cb-469f-a165-70867728950e"
PERSON = "id,sex\n1,f\n2,m\n"
COUNT_QUERY = "SELECT id, count(*) AS x FROM t {} GROUP BY id"
FALLBACK = "CREATE VIEW IF NOT EXISTS t (id, x) AS SELECT '9', '9'; FROM t"


@pytest.fixture
def load_query(tmp_path, monkeypatch):
    """Return a function that writes files below `export`, and returns the query's column `x`."""
    monkeypatch.chdir(tmp_path)

    def load_files(sql, files, declaration=NUMBER, **options):
        directory = tmp_path / "export"
        for name, content in files.items():
            (directory / name).parent.mkdir(parents=True, exist_ok=True)
            (write_csv if isinstance(content, str) else write_parquet)(directory, content, name)
        Path("query.sql").write_text(sql)
        load_options = LoadOptions(sql_file=Path("query.sql"), **options)
        return read_values(directory, create_schema(declaration), load_options)

    return load_files


def load_with_exact_spelling(load_query, sql, files, column_name):
    """Assert that the load names `--exact-spelling`, and return its result with that option."""
    with pytest.raises(LoadError, match=f"summary row.*--exact-spelling {column_name}"):
        load_query(sql, files)
    return load_query(sql, files, exact_spelling_columns=(column_name,))


def create_table(values):
    if isinstance(values, list):
        return {"t.csv": "id;v\n" + "".join(f"{key};{it}\n" for key, it in enumerate(values))}
    return {"t.parquet": {"id": range(len(values)), "v": values}}


@pytest.mark.parametrize("names", [("t/t.csv", "t/t_2.csv"), ("t.csv", "t/part-1.csv")])
def test_file_and_directory_of_one_name_are_one_table(load_query, names):
    assert load_query("FROM t", {names[0]: "id,x\n1,1\n", names[1]: "id,x\n2,2\n"}) == [10, 20]


@pytest.mark.parametrize(
    ("names", "message"),
    [
        (["t.csv", "t_2.csv"], "t_2.csv looks like a part of the table t"),
        (["t.csv", "late.csv"], "late.csv looks like a part of the table t"),
        (["t_1.csv", "t_2.csv"], "t_1.csv looks like a part of the table t"),
        (["cdm.t.csv"], "cdm.t.csv looks like a part of the table t"),
        (["t.csv", "t.cancelled.csv"], "are all named like the table t"),
        (["t.csv", "old/t.csv"], "are all named like the table t"),
        (["t.csv", "t.tsv"], "look like copies"),
    ],
)
def test_unread_or_doubled_part_is_refused(load_query, names, message):
    with pytest.raises(LoadError, match=message):
        load_query(FALLBACK, dict.fromkeys(names, "id,x\n1,1\n"))


def test_other_table_may_stay_unread_but_not_within_a_table(load_query):
    assert load_query(FALLBACK, {"t/1.csv": "id,x\n1,1\n", "person.csv": PERSON}) == [10]
    with pytest.raises(LoadError, match=r"manifest\.csv have no column in common"):
        load_query(FALLBACK, {"t/manifest.csv": "file,rows\n1.csv,1\n"})


def test_column_that_a_part_lacks_needs_union_by_name(load_query):
    files = {"1.csv": "id,dx1,dx2\n1,I10,E11\n", "2.csv": "id,dx1\n2,I10\n"}
    sql = "SELECT id, list_count([*COLUMNS('^dx')]) AS x FROM read_csv('export/*.csv'{})"
    assert load_query(sql.format(", union_by_name = true"), files) == [20, 10]
    assert load_query("SELECT *, 1 AS x FROM export", files) == [10, 10]
    with pytest.raises(LoadError, match=r"2\.csv: missing columns: 'dx2'"):
        load_query(sql.format(""), files)


@pytest.mark.parametrize("registry", ["id,programme,end\n1,x,NULL\n", "Sex registry\nid\n1\n"])
def test_header_is_found_by_the_key_alone(load_query, registry):
    sql = "SELECT id, (id IN (SELECT id FROM registry))::INT AS x FROM person WHERE sex IS NOT NULL"
    assert load_query(sql, {"person.csv": PERSON, "registry.csv": registry}) == [10, 0]


@pytest.mark.parametrize("expression", ["x", "parse_number(x) + 0 * parse_number(bmi)"])
def test_separator_is_not_inferred_from_another_file(load_query, expression):
    files = {"a.csv": "id,bmi\n1,25.3\n", "b.csv": "id;x\n1;1,200\n"}
    sql = f"SELECT id, {expression} AS x FROM a JOIN b USING (id)"
    with pytest.raises(LoadError, match="--decimal-separator"):
        load_query(sql, files)
    assert load_query(sql, {"b.csv": files["b.csv"] + "2;2,5\n"}) == [12]


def test_date_order_is_not_inferred_from_another_file(load_query):
    files = {"a.csv": "id,x\n1,13/02/2024\n", "b.csv": "id,x\n2,03/01/2024\n"}
    with pytest.raises(LoadError, match="--date-order"):
        load_query("FROM a UNION ALL FROM b", files, DATE)
    files["b.csv"] += "3,03/13/2024\n"
    assert load_query("FROM a UNION ALL FROM b", files, DATE)[1] == get_days("2024-03-01")


@pytest.mark.parametrize("options", [{}, {"decimal_separator": ","}])
def test_typed_part_is_not_parsed_as_text(load_query, options):
    files = {"a.csv": "id;x\n1;2,5\n2;1.000\n", "b.parquet": {"id": [3], "x": [Decimal("1.234")]}}
    assert load_query("FROM export", files, **options) == [25, 10_000, 12]
    with pytest.raises(LoadError, match="--decimal-separator"):
        load_query("FROM a UNION ALL FROM b", files, **options)


def test_parts_of_different_types_keep_their_values(load_query):
    files = {
        "person.csv": PERSON,
        "t/1.parquet": {"id": [1.0], "x": pa.array([6.95], pa.float32())},
        "t/2.parquet": {"id": ["2"], "x": [5.0]},
    }
    assert load_query("FROM person JOIN t USING (id)", files) == [70, 50]


@pytest.mark.parametrize(
    ("expression", "values", "token", "expected"),
    [
        ("list_count([*COLUMNS('^v')])", ["NA", "I10"], "NA", [0, 10]),
        ("parse_number(COLUMNS('^v'))", ["999.000", "0.5"], "v=999", [None, 5]),
        ("(v IS NULL)::INT", pa.array([datetime.datetime(1900, 1, 1)]), "v=1900-01-01", [10]),
        ("list_count(v)", pa.array([["NA", " I10", ""]]), "NA", [10]),
        ("v", ["99", "1"], "x=99", [None, 10]),
    ],
)
def test_token_applies_to_every_input(load_query, expression, values, token, expected):
    sql = f"SELECT id, {expression} AS x FROM t"
    assert load_query(sql, create_table(values), null_tokens=(token,)) == expected


@pytest.mark.parametrize("token", ["x=99", "99"])
def test_token_does_not_erase_a_computed_value(load_query, token):
    sql = "SELECT id, sum(parse_integer(x)) AS x FROM t GROUP BY id"
    assert load_query(sql, {"t.csv": "id,x\n1,50\n1,49\n1,99\n"}, null_tokens=(token,)) == [990]


def test_events_without_a_key_are_no_patient(load_query):
    files = {"t.csv": "id,v\n1,a\nNULL,b\n", "person.csv": PERSON}
    load = partial(load_query, files=files, null_tokens=("NULL",))
    sql = "SELECT id, count(v) AS x FROM {} GROUP BY id"
    assert load(sql.format("t WHERE nullif(id, 'NULL') IS NOT NULL")) == [10]
    assert load(sql.format("person LEFT JOIN t USING (id)")) == [10, 0]
    for table in ("t", "t WHERE id IS NOT NULL", "(SELECT coalesce(id, '2') AS id, v FROM t)"):
        with pytest.raises(LoadError, match="never applies to the key"):
            load(sql.format(table))


def test_token_does_not_erase_a_renamed_category_value(load_query):
    declaration = 'type = "category", values = ["None", "Public"], nullable = true'
    with pytest.raises(LoadError, match="'None' matches a --null token, but is a value of 'x'"):
        load_query(
            "SELECT id, v AS x FROM t", create_table(["None"]), declaration, null_tokens=("None",)
        )


@pytest.mark.parametrize(
    ("condition", "values", "message"),
    [
        ("v >= '20240101'", ["2024-06-01"], "parse_date"),
        ("v >= '2024-1-1'", ["2024-06-01"], "parse_date"),
        ("v >= 'Jan 1, 2024'", ["2024-06-01"], "parse_date"),
        ("v = '20240601'", ["2024-06-01"], "parse_date"),
        ("v <= '2024-12-31'", ["2024-12-31 00:00:00.000"], "parse_date"),
        ("v LIKE '2024%'", ["2024-06-01", "15/06/2024"], "parse_date"),
        (
            "v = (SELECT max(v) FROM t)",
            [
                *(str(datetime.date(2000, 1, 1) + datetime.timedelta(it)) for it in range(6000)),
                "15/06/2024",
            ],
            "parse_date",
        ),
        ("v < '2024-01-01'", ["2023-01-31", "0000-00-00"], "invalid date.*parse_date"),
        ("left(v, 4) < '2024'", ["2023-01-31", "0000-00-00"], "invalid date.*parse_date"),
        ("v = (SELECT min(v) FROM t)", ["2023-01-31", "0000-00-00"], "invalid date.*parse_date"),
        ("try_cast(v AS DATE) IS NULL", ["2024-01-31-08.30.00.000000"], "does not preserve"),
        ("try_cast(v AS TIMESTAMPTZ) IS NULL", ["2024-01-31 08:30:00,123"], "does not preserve"),
        ("try_cast(v AS INT) > 5", ["7", "3000000000"], "does not preserve"),
        ("try_cast(v AS DECIMAL(4, 1)) > 5", ["1500.5"], "does not preserve"),
        ("v::VARCHAR IN ('469', '470')", pa.array([470.0]), "apply parse_integer"),
        ("v::VARCHAR = id::VARCHAR", pa.array([0.0]), "apply parse_integer"),
        ("regexp_replace(v, '[^0-9.]', '', 'g')::DOUBLE > 6", ["5,4 %"], "as the number '54'"),
        ("parse_number(replace(v, ',', '')) > 6", ["5,4"], "as the number '54'"),
        ("regexp_extract(v, '[0-9.]+')::DOUBLE > 6", ["1,250.5"], "as the number '1'"),
        ("regexp_extract(v, '[0-9.]+')::DOUBLE > 0", ["-2.5 SD"], "as the number '2.5'"),
        ("try_cast(left(v, 4) AS INT) >= 2024", ["03/15/2024"], "parse_date"),
        ("regexp_replace(v, '[^0-9.]', '', 'g')::DOUBLE > 6", ["EUR 5,40"], "as the number '540'"),
        ("v LIKE 'S72____A'", ["S72001A"], "only because of its spelling"),
        ("regexp_matches(v, '^E11.9')", ["E119", "E1129"], "only because of its spelling"),
        ("v > '10'", pa.array([b"9.5"]), "parse_number"),
        ("v > '10'", ["9.5", "growth", "no growth", "pending"], "parse_number"),
        ("split_part(v, ' ', 2) > '10'", ["dose 9.5"], "parse_number"),
        ("CASE WHEN v > '10' THEN true ELSE parse_boolean('n') END", ["9"], "parse_number"),
        ("(SELECT count(DISTINCT v) FROM t) = 1", ["7", "7.0"], "different formats"),
        ("v IN ['7', '8']", ["7.0"], "different formats"),
        ("v = '100000'", ["1e+05"], "different formats"),
        ("v IN (SELECT id::DOUBLE::VARCHAR FROM t)", ["0"], "different formats"),
        ("v IN (SELECT v FROM t WHERE id = '0')", [GUID, GUID.upper()], "different formats"),
        ("v = 'female'", ["Female"], r"use lower\(v\)"),
        ("v::DOUBLE >= 6.5", ["7.5", "NaN"], "exceeds every number"),
        ("try_cast(v AS DOUBLE) > 6", ["7.5", "absent", "nan", "pending"], "exceeds every number"),
        ("split_part(v, '-', 1) = '2024'", ["2024-03-15", "15/03/2024"], "parse_date"),
        ("v = 'Y'", ["Y", "Yes", "N", "Unknown"], "different formats"),
        ("v = 1e16", ["10000000000000001"], "does not preserve"),
        ("v::BLOB > '10'", ["9.5"], "parse_number"),
        ("v::DOUBLE > 1000", ["20.000"], "does not preserve"),
        ("([v]::INT[])[1] > 6", ["6.4"], "does not preserve"),
        ("parse_number(split_part(v, ' ', 1)) > 1000", ["20.000 IE"], "--decimal-separator"),
        ("parse_number(COLUMNS('^v')) > 1000", ["20.000"], "--decimal-separator"),
        ("v.dose > '10'", pa.array([{"dose": "9.5"}]), "parse_number"),
    ],
)
def test_unsafe_use_of_text_is_refused(load_query, condition, values, message):
    with pytest.raises(LoadError, match=message):
        load_query(f"SELECT id, ({condition})::INT AS x FROM t", create_table(values))


@pytest.mark.parametrize(
    ("condition", "values"),
    [
        ("left(v, 10) <= '2024-12-31'", ["2024-12-31 00:00:00.000", "2025-01-01 00:00:00.000"]),
        ("left(v, 4) >= '2024'", ["2024-06-01", "2023-06-01"]),
        ("v::DATE >= DATE '2024-01-01'", ["2024-06-01", "2023-06-01"]),
        ("lower(v) = 'female'", ["Female", "MALE"]),
        (f"lower(v) = '{GUID}'", [GUID.upper(), GUID[::-1]]),
        ("v BETWEEN 'E10' AND 'E14'", ["E11.9", "250.00"]),
        ("v IN ('Female', 'female')", ["Female", "male"]),
        ("v = 'E11.9' OR v = 'E119'", ["E11.9", "I10"]),
        ("v <> 'E11.9' AND v <> 'E119'", ["I10", "E119"]),
        ("v LIKE '250.0%' OR v LIKE '2500%'", ["250.01", "401.9"]),
        ("left(v, 5) IN ('E11.9', 'E119')", ["E11.9", "E11.65"]),
        (r"regexp_matches(v, '^e11\.?9', 'i')", ["E11.9", "E116"]),
        (r"regexp_matches(v, '^[A-Z][0-9]+$')", ["E119", "E11.9"]),
        (r"regexp_extract(v, '\d{4}') = '2024'", ["15/03/2024", "15/03/2023"]),
        ("v BETWEEN 'C00' AND 'C97'", ["C7A.00", "D3A.00"]),
        ("regexp_replace(v, '[^0-9.]', '', 'g')::DOUBLE > 999", ["$1,250.50", "80.5 mg"]),
        ("left(v, 3)::INT BETWEEN 390 AND 459", ["401.9", "250.01"]),
        ("left(v, 4)::INT = 2024", ["2024-03-15", "2023-03-15"]),
        ("split_part(v, '.', 3)::INT = 2024", ["15.03.2024", "15.03.2023"]),
        ("regexp_matches(v, 'iron (', 'l')", ["iron (oral)", "zinc"]),
        ("v IN ('2089-1', '13457-7')", ["2089-1", "2093-3"]),
        ("v LIKE '250_1'", ["25001", "2501"]),
        ("v LIKE 'T40__1%'", ["T401X1A", "T40415A"]),
        ("v LIKE '%37.5 mg%'", ["Venlafaxine 37.5 mg", "Naproxen 375 mg"]),
        ("v LIKE '%250%'", ["250.00", "I25.0"]),
        (r"regexp_matches(v, '\b10\b')", ["10 7", "100 7"]),
        ("left(v, 3) BETWEEN 'M00' AND 'M99'", ["M1A.00", "E11.9"]),
        ("regexp_extract(v, '(19|20)[0-9]{2}') = '2024'", ["01/02/2024", "01/02/1999"]),
        ("left(v::VARCHAR, 3) = '250'", pa.array([250.01, 401.9])),
        ("v::VARCHAR IN ('470', '470.0')", pa.array([470.0, 469.0])),
        ("try_cast(replace(v, '<', '') AS DOUBLE) IS NOT NULL", ["<5.4", "01/31/2024"]),
        ("replace(v, '\N{MINUS SIGN}', '-')::DOUBLE < 0", ["\N{MINUS SIGN}1.5", "3.4"]),
        ("replace(v, '<0.5', '0.25')::DOUBLE < 0.3", ["<0.5", "3.4"]),
        ("v = 'N'", ["N", "H"]),
        ("v = 'positive'", ["positive", "7.0"]),
        ("v COLLATE nocase = 'FEMALE'", ["Female", "MALE"]),
        ("v IN ('2093-3', '718-7')", ["2093-3", "17856-6"]),
        ("v LIKE '%hba1c%'", ["seen in May 2023 for hba1c", "well"]),
        ("v IN (FROM unnest(['7', '9']))", ["7", "8"]),
        ("v LIKE '2024-06%' OR v LIKE '1999-01%'", ["2024-06-01", "2023-06-01"]),
        ("v LIKE '%/2024'", ["15/03/2024", "15/03/2023"]),
        ("right(v, 4) = '2024'", ["15/03/2024", "15/03/2023"]),
        ("v LIKE 'E11.%' OR v LIKE '250%'", ["E11.9", "E11"]),
        ("v ILIKE '%metformin%'", ["Metformin 500 mg", "iron"]),
        ("regexp_matches(v, '^E1[01]')", ["E11.9", "I10"]),
        ("try_strptime(v, '%d/%m/%Y') IS NOT NULL", ["15/03/2024", "unknown"]),
        ("v::TIME > TIME '10:00'", ["13:05", "9:30"]),
        ("v = (SELECT max(v) FROM t)", ["E11.9", "E11.65"]),
        ("v = (SELECT max(v) FROM t)", ["P2000", "P1999"]),
        ("v = (SELECT max(v) FROM t)", ["2024-Q1", "2023-Q4"]),
        ("v = (SELECT max(v) FROM t)", [GUID[::-1], GUID]),
        ("replace(v, ',', '.')::DOUBLE > 10", ["10,2", "9,5"]),
        ("parse_number(split_part(v, ' ', 1)) > 1000", ["20.000 IE", "2,5 IE"]),
        ("list_max(v) = 2", pa.array([[2.0, float("nan")], [1.0]])),
        (
            "year(v[1]) = 2024",
            pa.array([[1_704_034_800_000], [0]], pa.list_(pa.timestamp("ms", "Asia/Tokyo"))),
        ),
        ("epoch(v) = 3600", pa.array([3600, 1], pa.duration("s"))),
        ("hex(v) LIKE 'FF%'", pa.array([b"\xff" * 16, b"\xfe" * 16])),
    ],
)
def test_safe_use_of_text_is_accepted(load_query, condition, values):
    sql = f"SELECT id, ({condition})::INT AS x FROM t"
    assert load_query(sql, create_table(values)) == [10, 0]


def test_type_change_needs_a_parser(load_query):
    sql, files = (
        "CREATE TABLE u AS FROM t; ALTER TABLE u ALTER x TYPE {}; FROM u",
        {"t.csv": "id,x\n1,6.4\n"},
    )
    assert load_query(sql.format("DOUBLE USING parse_number(x)"), files) == [64]
    with pytest.raises(LoadError, match="cannot check how the definition of column 'x'"):
        load_query(sql.format("INT"), files)


def test_decimal_parts_of_different_scales_keep_their_fractions(load_query):
    files = {
        f"{key}.parquet": {"id": [key], "x": pa.array([Decimal(text)], pa.decimal128(38, scale))}
        for key, (text, scale) in enumerate([("1.2", 10), ("2", 0)])
    }
    assert load_query("FROM export", files) == [12, 20]


def test_distinct_list_keeps_codes_that_are_equal_as_numbers(load_query):
    sql, files = (
        "SELECT id, list(DISTINCT v) AS x FROM t GROUP BY id",
        {"t.csv": "id,v\n1,250.1\n1,250.10\n"},
    )
    assert load_query(sql, files, 'type = "codes", pattern = "[0-9.]+"') == [["250.1", "250.10"]]


def test_only_row_is_not_the_header(load_query):
    sql = "SELECT id, (SELECT count(*) FROM t) AS x FROM person"
    assert load_query(sql, {"person.csv": PERSON, "t.csv": "pid,ward\n1,x\n"}) == [10, 10]


def test_typed_number_proves_no_separator(load_query):
    files = {"a.csv": "id,x,bmi\n1,7,20\n", "b.parquet": {"id": [2], "x": ["1.200"], "bmi": [25.3]}}
    with pytest.raises(LoadError, match="--decimal-separator"):
        load_query("SELECT id, x FROM export WHERE parse_number(bmi) > 0", files)


def test_wildcard_skips_a_hidden_directory(load_query):
    files = dict.fromkeys(["2024/a.csv", "_temporary/a.csv"], "id,x\n1,1\n")
    assert load_query("FROM 'export/*/*.csv'", files) == [10]


def test_footer_of_a_file_with_one_column_is_checked(load_query):
    sql = "SELECT 1 AS id, count(*) AS x FROM t"
    assert load_query(sql, {"t.csv": "id\n1\n2\n\n(2 rows affected)\n"}) == [20]
    with pytest.raises(LoadError, match="its footer states 3"):
        load_query(sql, {"t.csv": "id\n1\n2\n\n(3 rows affected)\n"})


def test_floats_are_not_formatted_as_codes(load_query):
    sql = "SELECT id, string_agg(v, '|') AS x FROM t GROUP BY id"
    with pytest.raises(LoadError, match="apply parse_integer first"):
        load_query(sql, create_table(pa.array([470.0])), 'type = "codes", pattern = "[0-9.]+"')


def test_variable_does_not_hide_unparsed_numbers(load_query):
    sql = (
        "SET VARIABLE v = (SELECT {} FROM t); SELECT id, (getvariable('v') > '10')::INT AS x FROM t"
    )
    assert load_query(sql.format("parse_number(v)"), create_table(["9.5"])) == [0]
    with pytest.raises(LoadError, match="parse_number"):
        load_query(sql.format("v"), {})


@pytest.mark.parametrize(
    "rows",
    [
        "1,a,2|1,b,3|1,Total,5|2,a,4|2,Total,4",
        "1,a,2|1,b,3|2,a,4|1,Total,5|2,Total,4",
        "1,Total,5.00|1,a,2|1,b,3|2,Total,4.00|2,a,4",
        "1,a,2|1,Total,2|1,b,3|1,Total,3|2,a,4",
        "1,a,2|1,b,3|1,Total,2.5|2,a,4",
        "1,a,2|1,b,3|,Total,5|2,a,4",
        "1,a,2|1,b,3|1,Total,|2,a,4",
    ],
)
@pytest.mark.parametrize(
    "label", ["Total", "SUBTOTAL:", "a Total", "Sum", "Total charges", "Summe"]
)
def test_subtotal_among_events_is_refused(load_query, rows, label):
    sql = "SELECT id, sum(parse_number(cost)) AS x FROM t {} GROUP BY id"
    files = {"t.csv": "id,ward,cost\n" + rows.replace("|", "\n").replace("Total", label)}
    with pytest.raises(LoadError, match="summary row"):
        load_query(sql.format("WHERE ward <> 'c'"), files)
    assert load_query(sql.format(f"WHERE ward <> '{label}'"), files) == [50, 40]


@pytest.mark.parametrize(
    "rows", ["1,HDL,50|1,LDL,120|1,Total,200", "1,Partial,2|1,Partial,3|1,Total,5"]
)
def test_label_is_an_event_if_an_option_or_the_query_states_it(load_query, rows):
    files = {"t.csv": "id,name,v\n" + rows.replace("|", "\n")}
    assert load_with_exact_spelling(load_query, COUNT_QUERY.format(""), files, "name") == [30]
    assert load_query(COUNT_QUERY.format("WHERE name = 'Total'"), files) == [10]


@pytest.mark.parametrize("label", ["Total", "Zws", ""])
@pytest.mark.parametrize("costs", [("12", "5", "7"), ("1.200,50 €", "1.000,25 €", "200,25 €")])
def test_subtotal_above_each_visit_is_refused_with_any_label(load_query, label, costs):
    events = list(zip((label, "a", "b"), ("", "2024-01-31", "2024-02-01"), costs, strict=True))
    rows = "".join(f"{visit};{';'.join(it)};{visit // 3}\n" for visit in range(9) for it in events)
    files = {"t.csv": "visit;ward;day;cost;id\n" + rows}
    with pytest.raises(LoadError, match="summary row") as error:
        load_query(COUNT_QUERY.format(""), files)
    exclusion = re.search("WHERE [^,]*", str(error.value))[0]
    assert load_query(COUNT_QUERY.format(exclusion), files) == [60] * 3


@pytest.mark.parametrize("condition", ["unit IN ('u', 'All')", "ward NOT LIKE 'Total%'"])
def test_constant_names_only_its_own_label(load_query, condition):
    files = {"t.csv": "id,ward,unit\n1,a,u\n1,b,u\n1,North Total,All\n"}
    with pytest.raises(LoadError, match="'North Total' may mark a summary row"):
        load_query(COUNT_QUERY.format(f"WHERE {condition}"), files)
    assert load_query(COUNT_QUERY.format("WHERE ward NOT LIKE '%Total'"), files) == [20]


def test_flags_that_equal_a_sum_by_chance_make_no_subtotal(load_query):
    generator, names = random.Random(1), ["HDL", "LDL", "VLDL"]
    rows = (
        f"{index // 3},{names[index % 3]},{','.join(generator.choices('01', k=4))}"
        for index in range(300)
    )
    files = {"t.csv": "\n".join(["id,name,a,b,c,d", *rows])}
    assert load_query("SELECT id, count(*) AS x FROM t GROUP BY id", files) == [30] * 100


@pytest.mark.parametrize("other_key", ["NB", "ALICE", "7"])
def test_token_does_not_erase_an_alphabetic_key(load_query, other_key):
    sql = "SELECT 1 AS id, count(*) AS x FROM person JOIN t USING (id)"
    files = {"person.csv": f"id\nNA\n{other_key}\n", "t.csv": f"id,v\nNA,1\n{other_key},NA\n"}
    assert load_query(sql, files, null_tokens=("NA",)) == [20]


def test_bound_id_accepts_a_query_that_relies_on_detected_types(load_query):
    sql = "SELECT id, max(v) + 1 AS x FROM t WHERE v > 1 GROUP BY id"
    files = {"t.csv": "id,v\n1,9.5\n1,10\n"}
    assert load_query(sql, files, rebinding_markers="none", detects_csv_types=True) == [110]
    with pytest.raises(LoadError, match="parse_number"):
        load_query(sql, files)


@pytest.mark.parametrize(
    "values",
    [
        ["01/2024", "03/2023"],
        ["Jan 2024", "Mar 2023"],
        ["15/03/2024 0830", "16/03/2023 0830"],
        ["Fri Mar 15 08:00:00 CET 2024", "Thu Mar 16 08:00:00 CET 2023"],
        ["10:05", "9:30"],
        ["01:05 PM", "09:30 AM"],
    ],
)
def test_date_or_time_that_no_parser_reads_is_not_ordered_as_text(load_query, values):
    for condition in ("v = (SELECT max(v) FROM t)", f"v >= '{values[0]}'"):
        with pytest.raises(LoadError, match=r"use strptime\(v, FORMAT\)"):
            load_query(f"SELECT id, ({condition})::INT AS x FROM t", create_table(values))


@pytest.mark.parametrize("bound", ["'2024'", "'2024-01'", "'2024-01-01'"])
def test_timestamp_is_compared_only_with_the_start_of_a_period(load_query, bound):
    sql = "SELECT id, ({})::INT AS x FROM t"
    files = create_table(["2024-01-01 00:00:00", "2023-12-31 23:59:59"])
    for condition in (f"v >= {bound}", f"{bound} <= v", f"NOT v < {bound}", f"NOT {bound} > v"):
        assert load_query(sql.format(condition), files) == [10, 0]
    for condition in (f"v > {bound}", f"v <= {bound}", f"{bound} >= v", "left(v, 4) >= '2024-01'"):
        with pytest.raises(LoadError, match="compares or sorts it"):
            load_query(sql.format(condition), files)


@pytest.mark.parametrize(
    "order",
    [
        "day || ' ' || clock",
        "day || clock",
        "concat(day, 'T', clock)",
        "concat_ws(' ', day, clock)",
        "day || ' ' || clock >= '2024-01-01 08:30'",
        "(day, clock)",
        "(day, drug)",
        "day || 'T' || clock || ':00'",
        "day || ' ' || coalesce(clock, '00:00')",
        "(day || ' ' || clock)::TIMESTAMP",
        "drug",
    ],
)
def test_concatenated_timestamps_and_names_can_be_ordered(load_query, order):
    files = {"t.csv": "id,v,day,clock,drug\n1,1,2024-01-01,08:00,5-FU\n1,2,2024-01-01,09:00,iron\n"}
    assert load_query(f"SELECT id, arg_max(v, {order}) AS x FROM t GROUP BY id", files) == [20]


@pytest.mark.parametrize(
    ("condition", "value"),
    [
        ("v LIKE '2024%'", "15/03/2024"),
        ("v IN (FROM unnest(['7']))", "7.0"),
        ("v COLLATE nocase = '7'", "7.0"),
        ("v COLLATE de = '7'", "7.0"),
        ("v IN (SELECT trim(c) FROM (VALUES (' 7')) AS u(c))", "7.0"),
        ("v IN (SELECT unnest(string_split('7;8', ';')))", "7.0"),
        ("v IN (FROM repeat('7', 1))", "7.0"),
        ("v = chr(55)", "7.0"),
        ("v = coalesce(nullif(id, '0'), '7')", "7.0"),
        ("MAP {'7': true}[v]", "7.0"),
        ("v LIKE '7'", "7.0"),
        ("v LIKE '7.%'", "7,5"),
        ("v LIKE 'E11.9%'", "E119"),
        ("v NOT LIKE '2500%'", "250.00"),
        ("v = 'E119'", "E11.9"),
        ("v = 'E119' OR (v = 'E11.9' AND id = '7')", "E11.9"),
        ("v = 'E119' OR v <> 'E11.9'", "E11.9"),
        ("v LIKE '%metformin%'", "Metformin"),
        ("v LIKE '24%'", "15/03/24"),
        ("v LIKE '24%'", "2024-03-15"),
        ("v LIKE '%/2024'", "2024-03-15"),
        ("v LIKE '2024-3%'", "2024-03-15"),
        ("v LIKE '2024-03%'", "20240315"),
        ("v LIKE id || '%'", "15/03/2024"),
        ("v GLOB '2024*'", "15/03/2024"),
        ("v SIMILAR TO '2024.*'", "15/03/2024"),
        ("regexp_matches(v, '^2024')", "15/03/2024"),
        ("starts_with(v, '2024')", "15/03/2024"),
        ("instr(v, '2024-03') > 0", "15/03/2024"),
        ("left(v, 4) = '2024'", "15/03/2024"),
        ("split_part(v, '-', 1) = '2024'", "15/03/2024"),
        ("v = '2024-03'", "03/2024"),
        ("v = '09:30'", "9:30"),
        ("id || '-' || v = '0-03'", "3"),
        ("try_strptime(v, '%Y-%m-%d') IS NULL", "15/03/2024"),
        ("try_cast(v AS DATE) IS NULL", "Mar 2024"),
        ("hour(v::TIME) > 12", "01:05 PM"),
        ("levenshtein(v, '7') = 0", "7.0"),
        ("hash(v) = hash('7')", "7.0"),
    ],
)
def test_constant_in_another_format_is_refused(load_query, condition, value):
    with pytest.raises(LoadError, match="is text"):
        load_query(f"SELECT id, ({condition})::INT AS x FROM t", create_table([value]))


@pytest.mark.parametrize(
    "values",
    [
        ["Visit 10", "Visit 9"],
        ["V10", "V9"],
        ["V10", "V9A"],
        ["C10", "C7A"],
        ["Mai 2024", "Okt 2023"],
        ["Spring 2024", "Winter 2023"],
        ["KW 01/24", "KW 52/23"],
        ["2024-W10", "2024-W9"],
        ["100-109", "90-99"],
        ["120/80", "90/60"],
        ["10h05", "9h30"],
        ["1-Feb", "2-Jan"],
    ],
)
def test_text_with_numbers_is_ordered_only_in_a_known_format(load_query, values):
    for condition in (
        "v = (SELECT max(v) FROM t)",
        "v = (SELECT list(v ORDER BY v) FROM t)[-1]",
        f"v >= '{values[0]}'",
    ):
        with pytest.raises(LoadError, match="compares or sorts it"):
            load_query(f"SELECT id, ({condition})::INT AS x FROM t", create_table(values))


@pytest.mark.parametrize(
    "codes",
    [
        "list(DISTINCT v ORDER BY v)",
        "string_agg(v, '|' ORDER BY v)",
        "array_to_string(list_sort(list(v)), '|')",
    ],
)
def test_codes_can_be_collected_in_any_order(load_query, codes):
    names = ["0.9% saline", "metformin 1000 mg", "metformin 500 mg"]
    sql = f"SELECT 1 AS id, {codes} AS x FROM t"
    assert load_query(sql, create_table(names), 'type = "codes", pattern = ".+"') == [names]


@pytest.mark.parametrize(
    "key",
    ["'7' || id", "reverse(id)", "as_text(id) || 7", "hash(parse_integer(id))", "lpad(id, 6, '0')"],
)
def test_token_does_not_become_a_computed_key(load_query, key):
    sql = f"SELECT {key} AS id, count(v) AS x FROM t {{}} GROUP BY 1"
    load = partial(load_query, files={"t.csv": "id,v\n1,a\nNULL,b\n"}, null_tokens=("NULL",))
    with pytest.raises(LoadError, match="never applies to the key"):
        load(sql.format(""))
    assert load(sql.format("WHERE id <> 'NULL'")) == [10]


def test_parser_reads_a_token_among_keys_as_null(load_query):
    sql = "SELECT 1 AS id, count(parse_integer(id)) AS x FROM t"
    assert load_query(sql, {"t.csv": "id,v\n1,a\nNULL,b\n"}, null_tokens=("NULL",)) == [10]


@pytest.mark.parametrize("label", ["Total", "Total charges", "Intensive Care Total", "Sum of cost"])
def test_subtotal_of_a_renamed_key_is_refused(load_query, label):
    rows = [f"{key},{event}" for key in range(10) for event in ("a,2", "b,3", f"{label},5")]
    text = "line,person,ward,cost\n" + "".join(f"{line},{it}\n" for line, it in enumerate(rows))
    sql = "SELECT person AS id, sum(parse_number(cost)) AS x FROM t GROUP BY 1"
    with pytest.raises(LoadError, match="summary row"):
        load_query(sql, {"t.csv": text})


@pytest.mark.parametrize(
    "text",
    [
        "person,name,v,status|1,HDL,50,2|1,LDL,120,2|1,Cholesterol Total,198,2",
        "visit,person,name,v|,1,HDL,50|,1,LDL,120|,1,Cholesterol Total,198",
        "line,person,name|501,1,HDL|502,1,Cholesterol Total|503,1,LDL",
        "person,name|1,ALL|1,AML|1,CLL|,ALL",
    ],
)
def test_ordinary_event_with_a_label_is_no_subtotal(load_query, text):
    sql = "SELECT person AS id, count(*) AS x FROM t WHERE person IS NOT NULL GROUP BY 1"
    files = {"t.csv": text.replace("|", "\n")}
    assert load_query(sql, files) == [30]


@pytest.mark.parametrize("name", ["booster", "Total cholesterol"])
def test_sequence_number_is_no_sum(load_query, name):
    events = ("1,a,50", "2,b,71", f"3,{name},190")
    text = "id,line,name,v\n" + "".join(f"{key},{it}\n" for key in range(20) for it in events)
    assert load_query(COUNT_QUERY.format(""), {"t.csv": text}) == [30] * 20


@pytest.mark.parametrize("row", ["1,{},21", "1,{},7", "1,{},3", "1,{},", "4,{},25"])
def test_phrase_with_an_aggregate_or_without_a_number_is_refused(load_query, row):
    text = "id,ward,v\n1,a,2\n1,b,8\n1,c,11\n2,a,4\n" + row.format("All wards")
    with pytest.raises(LoadError, match="summary row"):
        load_query(COUNT_QUERY.format(""), {"t.csv": text})


@pytest.mark.parametrize("key", ["md5(mrn)", "lpad(mrn, 8, '0')"])
def test_computed_key_does_not_hide_a_total(load_query, key):
    with pytest.raises(LoadError, match="summary row"):
        load_query(f"SELECT {key} AS id, x FROM t", {"t.csv": "mrn,x\n11,1\n12,1\nTotal,2\n"})


def test_subtotal_check_samples_a_bounded_number_of_rows(load_query, monkeypatch):
    row_counts, create_sample = [], subtotals.SubtotalChecker._create_sample
    monkeypatch.setattr(subtotals, "MAX_SAMPLE_FIELDS", 200)
    monkeypatch.setattr(
        subtotals.SubtotalChecker,
        "_create_sample",
        lambda *arguments: row_counts.append(create_sample(*arguments)),
    )
    files = {"t.csv": "id,ward\n" + "".join(f"{index // 5},a\n" for index in range(5000))}
    load_query(COUNT_QUERY.format(""), files)
    assert 0 < sum(row_counts) <= 100


def test_icd_10_cm_can_be_ordered(load_query):
    sql = "SELECT id, row_number() OVER (ORDER BY v) AS x FROM t"
    assert load_query(sql, create_table(["C78.00", "C7A.00", "M10.9", "M1A"])) == [10, 20, 30, 40]


@pytest.mark.parametrize(
    ("condition", "matching", "other"),
    [
        ("v BETWEEN 'E110' AND 'E119'", "E115", "E11.5"),
        ("v BETWEEN 'E11.0' AND 'E11.9'", "E11.5", "E115"),
        ("v BETWEEN 'E10' AND 'E14'", "E11.5", "e11.5"),
        ("v IN ('25000', '4019')", "25000", "250.00"),
        ("left(v, 4) = 'E119'", "E119", "E11.9"),
        ("substr(v, 1, 5) = 'E11.6'", "E11.65", "E1165"),
        ("left(v, 4) = '2500'", "25001", "250.01"),
        ("v = '401.9'", "401.9", "4019"),
        ("v LIKE '%E119%'", "I10 E119", "I10 E11.9"),
        ("v LIKE '%25001%'", "4019 25001", "401.9 250.01"),
        ("v LIKE '%250.01%'", "250.01", "25001"),
        ("v LIKE '47.0%'", "47.01", "4701"),
        ("contains(v, 'E950.0')", "E950.0", "E9500"),
        ("regexp_matches(v, '^E119')", "E119", "E11.9"),
        (r"regexp_matches(v, '^E1[01]\.')", "E11.9", "E119"),
        ("regexp_matches(v, '^E11')", "E11.9", "e11.9"),
        ("v SIMILAR TO '250[0-9]+'", "25001", "250.01"),
        ("regexp_extract(v, 'S72001') <> ''", "S72001A", "S72.001A"),
        ("left(v, 4) IN ('E11.9', 'E119')", "E119", "E11.9"),
        ("left(v, 5) IN ('E11.6', 'E116')", "E11.65", "E1165"),
    ],
)
def test_code_in_the_other_spelling_is_refused(load_query, condition, matching, other):
    sql = f"SELECT id, ({condition})::INT AS x FROM t"
    assert load_query(sql, create_table([matching])) == [10]
    with pytest.raises(LoadError, match="is text"):
        load_query(sql, create_table([other]))


@pytest.mark.parametrize("condition", ["v <> 'NA'", "v <> 'NA' AND id IS NOT NULL"])
def test_unrelated_constant_does_not_name_a_token(load_query, condition):
    sql = f"SELECT '7' || id AS id, count(v) AS x FROM t WHERE {condition} GROUP BY 1"
    with pytest.raises(LoadError, match="never applies to the key"):
        load_query(sql, {"t.csv": "id,v\n1,a\nNA,b\n"}, null_tokens=("NA",))


@pytest.mark.parametrize(
    "item", ["'total'", "max(extent = 'total')", "sum((extent = 'total' AND ward = 'a')::INT) > 0"]
)
def test_unrelated_constant_does_not_name_a_subtotal(load_query, item):
    files = {"t.csv": "id,ward,extent,cost\n1,a,total,2\n1,b,partial,3\n1,Total,All,5\n"}
    sql = f"SELECT id, count(cost) AS x, {item} FROM t {{}} GROUP BY 1"
    with pytest.raises(LoadError, match="'Total' may mark a summary row"):
        load_query(sql.format(""), files)
    sql = sql.format("WHERE ward <> 'Total'")
    assert load_query(sql, files, exact_spelling_columns=("extent",)) == [20]


@pytest.mark.parametrize("joined_name", ["id", "visit"])
def test_subtotal_of_a_joined_key_is_refused(load_query, joined_name):
    events = "ward,cost,owner\na,2,70\nb,3,70\nTotal,5,70\na,4,80\nb,5,80\nTotal,9,80\n"
    sql = f"SELECT id, count(cost) AS x FROM p JOIN t ON {joined_name} = owner GROUP BY 1"
    with pytest.raises(LoadError, match="summary row"):
        load_query(sql, {"p.csv": "id,visit\n70,80\n80,70\n", "t.csv": events})


def test_totals_of_groups_with_a_renamed_key_are_no_patients(load_query):
    files = {"t.csv": "ward,person,x\nA,11,1\nA,12,1\nTotal,2,2\nB,13,1\nTotal,1,1\n"}
    with pytest.raises(LoadError, match="summary row"):
        load_query("SELECT person AS id, x FROM t", files)
    assert load_query("SELECT person AS id, x FROM t WHERE ward <> 'Total'", files) == [10] * 3


def test_join_omits_subtotals_without_a_key(load_query):
    events = "ward,cost,owner\na,2,70\nTotal,2,\nb,3,70\nTotal,3,\n"
    sql = "SELECT id, count(cost) AS x FROM p JOIN t ON id = owner GROUP BY 1"
    files = {"p.csv": "id,sex\n70,f\n", "t.csv": events}
    assert load_with_exact_spelling(load_query, sql, files, "ward") == [20]


def test_subtotal_per_visit_is_refused_in_a_join_by_patient(load_query):
    events = ("Total,12", "a,5", "b,7")
    rows = "".join(f"{visit},{event},70\n" for visit in range(10) for event in events)
    sql = "SELECT id, count(cost) AS x FROM p JOIN t ON id = owner GROUP BY 1"
    with pytest.raises(LoadError, match="summary row"):
        load_query(sql, {"p.csv": "id,sex\n70,f\n", "t.csv": "visit,ward,cost,owner\n" + rows})


def test_join_omits_the_token_of_a_parsed_key(load_query):
    sql = "SELECT parse_integer(id) AS id, count(v) AS x FROM t JOIN p USING (id) GROUP BY 1"
    files = {"p.csv": "id,sex\n1,f\n", "t.csv": "id,v\n1,a\nNULL,b\n"}
    assert load_query(sql, files, null_tokens=("NULL",)) == [10]
    with pytest.raises(LoadError, match="the key is null"):
        load_query(sql.replace("JOIN", "LEFT JOIN"), files, null_tokens=("NULL",))


def test_unread_table_with_equal_columns_can_be_left_out(load_query):
    files = {"t.csv": "id,x\n1,1\n", "other.csv": "id,x\n2,2\n"}
    with pytest.raises(LoadError, match="start its name with _"):
        load_query("FROM t", files)
    Path("export/other.csv").rename("export/_other.csv")
    assert load_query("FROM t", {}) == [10]


@pytest.mark.parametrize(
    "condition",
    [
        "v = 'NA'",
        "lower(v) IN ('na', 'k')",
        "'' = trim(v)",
        "v IN ['NA', 'K']",
        "v = 'NA' OR (v IS NULL AND id = '7')",
        "CASE WHEN v = '' THEN NULL ELSE length(coalesce(v, 'a')) END",
        "CASE WHEN v = '' THEN NULL ELSE 1 END",
    ],
)
def test_constant_that_was_replaced_with_null_is_refused(load_query, condition):
    sql = f"SELECT id, ({condition})::INT AS x FROM t"
    with pytest.raises(LoadError, match="which reaches it as NULL"):
        load_query(sql, create_table(["NA", "", "K"]), null_tokens=("NA",))


@pytest.mark.parametrize(
    "condition",
    [
        "v IS NULL OR trim(v) = ''",
        "coalesce(v, '') = ''",
        "CASE WHEN v = '' THEN NULL ELSE lower(v) END IS NULL",
        "CASE WHEN v IS NULL THEN 1 WHEN v = '' THEN 1 ELSE 0 END",
        "(NOT (v = '' OR v = 'NA')) IS NOT TRUE",
        "nullif(nullif(trim(v), ''), 'NA') IS NULL",
        "(v <> '' AND v NOT IN ('NA', '-')) IS NOT TRUE",
    ],
)
def test_constant_beside_a_test_for_null_is_accepted(load_query, condition):
    sql = f"SELECT id, ({condition})::INT AS x FROM t"
    assert load_query(sql, create_table(["NA", "", "K"]), null_tokens=("NA",)) == [10, 10, 0]


@pytest.mark.parametrize(
    "expression",
    [
        "parse_number(replace(v, ',', '.'))",
        "replace(v, ',', '.')",
        "printf('%g', parse_number(v))",
        "coalesce(v, '1.250')",
    ],
)
def test_point_that_the_query_writes_is_no_thousands_separator(load_query, expression):
    load = partial(load_query, files=create_table(["7,125"]), decimal_separator=",")
    with pytest.raises(LoadError, match="writes a decimal point"):
        load(f"SELECT id, {expression} AS x FROM t")
    assert load("SELECT id, replace(split_part(v, ' ', 1), '.', '') AS x FROM t") == [71]


@pytest.mark.parametrize("spelling", ["943 476 5000", "943-476-5000", "9.43477E+09"])
def test_join_of_identifiers_in_two_formats_is_refused(load_query, spelling):
    sql = "SELECT nhs AS id, count(ward) AS x FROM p LEFT JOIN t USING (nhs) GROUP BY 1"
    files = {"p.csv": "nhs,sex\n9434765000,f\n", "t.csv": "nhs,ward\n9434765000,a\n"}
    assert load_query(sql, files) == [10]
    with pytest.raises(LoadError, match=r"different formats|may have rounded"):
        load_query(sql, {"t.csv": f"nhs,ward\n{spelling},a\n"})


@pytest.mark.parametrize(
    ("name", "row"),
    [("b", "1,1"), ("a - Copy", "1,2"), ("a (1)", "1,2"), ("a.old", "1,2"), ("old/a", "1,2")],
)
def test_copy_of_a_part_is_refused(load_query, name, row):
    files = {"t/a.csv": "id,x\n1,1\n", f"t/{name}.csv": f"id,x\n{row}\n"}
    with pytest.raises(LoadError, match="remove one"):
        load_query(COUNT_QUERY.format(""), files)


def test_value_that_differs_from_a_token_in_case_can_be_matched(load_query):
    sql, files = "SELECT id, (v = 'Na')::INT AS x FROM t", create_table(["Na", "NA", "K"])
    assert load_query(sql, files, null_tokens=("NA",)) == [10, None, 0]


def test_cleaned_text_of_the_result_must_keep_its_number(load_query):
    sql = "SELECT id, regexp_replace(v, '[^0-9.]', '', 'g') AS x FROM t"
    assert load_query(sql, create_table(["2.5 SD"])) == [25]
    with pytest.raises(LoadError, match="as the number '54'"):
        load_query(sql, create_table(["5,4 %"]))


def test_formatted_year_has_no_decimal_point(load_query):
    sql = "SELECT id, strftime(parse_date(v), '%Y') AS x FROM t"
    assert load_query(sql, create_table(["31.01.2024"]), decimal_separator=",") == [20240]


@pytest.mark.parametrize("codes", [["I10", "I01.0", "E11.9"], ["I10", "I010", "E119", "J45"]])
def test_zero_of_a_joined_icd_10_code_is_no_padding(load_query, codes):
    sql = "SELECT id, 1 AS x FROM t JOIN d USING (v)"
    assert load_query(sql, create_table(codes) | {"d.csv": "v,weight\nI10,1\n"}) == [10]
    with pytest.raises(LoadError, match="different formats"):
        load_query(sql, create_table(["I010", "I011"]))


def test_empty_parts_and_hive_partitions_can_be_equal(load_query):
    files = {f"t/year={year}/1.parquet": {"id": ["1"]} for year in (2023, 2024)}
    files |= dict.fromkeys(["t/1.csv", "t/2.csv"], "id,year\n")
    assert load_query(COUNT_QUERY.format(""), files) == [20]


def test_result_can_be_ordered_after_a_common_table_expression(load_query):
    sql, files = "WITH u AS (FROM t) FROM u ORDER BY id", {"t.csv": "id,x\n9,1\n10,2\n"}
    assert load_query(sql, files) == [10, 20]
    with pytest.raises(LoadError, match="compares or sorts it"):
        load_query(f"{sql} LIMIT 1", files)


def test_dates_can_be_ordered_after_nullif_removes_the_invalid_one(load_query):
    sql = "SELECT id, (nullif(v, '0000-00-00') < '2024-01-01')::INT AS x FROM t"
    assert load_query(sql, create_table(["2023-01-31", "0000-00-00"])) == [10, None]


@pytest.mark.parametrize("last_value", [40, 9])
def test_phrase_is_compared_with_all_numeric_columns_at_once(load_query, monkeypatch, last_value):
    template = Mock(wraps=summary_phrases._AGGREGATE_QUERY)
    monkeypatch.setattr(summary_phrases, "_AGGREGATE_QUERY", template)
    rows = [("answer", "v{}", "w"), ("a", "5", 2), ("b", "8", 7), ("All days", "30", last_value)]
    text = "".join(
        f"{1 if index else 'id'},{label},{','.join(map(field.format, range(30)))},{last_field}\n"
        for index, (label, field, last_field) in enumerate(rows)
    )
    with pytest.raises(LoadError, match="summary row") if last_value == 9 else nullcontext():
        assert load_query(COUNT_QUERY.format(""), {"t.csv": text}) == [30]
    assert template.format.call_count == 1
