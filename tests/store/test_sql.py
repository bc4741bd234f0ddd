"""Queries. `load_column` and `validate_csv` also run every other test's file through `--sql`."""

import datetime
import re
from decimal import Decimal
from functools import partial
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from stickystats.store.ingest.load import validate_sources
from stickystats.store.options import LoadError, LoadOptions
from stickystats.store.source_files import SourceMonitor
from tests.support.loading import (
    create_schema,
    load_both_ways,
    load_column,
    read_values,
    write_csv,
    write_parquet,
)

DECIMAL = 'type = "decimal", scale = 1, min = 0, max = 5000, nullable = true'
DATE = 'type = "date", min = 1900-01-01, max = 2030-12-31, nullable = true'
DAYS = (datetime.date(2024, 3, 5) - datetime.date(1970, 1, 1)).days


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def create_options(sql, **options):
    Path("query.sql").write_text(sql)
    return LoadOptions(sql_file=Path("query.sql"), **options)


def evaluate_expression(expression, declaration, values, suffix="", **options):
    """Load `expression` over the column `Raw Value`, which has CSV fields or an Arrow array."""
    if isinstance(values, list):
        rows = "".join(f'{index},"{value}"\n' for index, value in enumerate(values))
        path = write_csv(Path.cwd(), "Export\n\nID,Raw Value\n" + rows)
    else:
        path = write_parquet(Path.cwd(), {"ID": range(len(values)), "Raw Value": values})
    options = create_options(f"SELECT id, {expression} AS x FROM source {suffix}", **options)
    return read_values(path, create_schema(declaration), options)


def test_no_type_is_guessed(tmp_path):
    assert load_column(tmp_path, DECIMAL, ["6"] * 30_000 + ["6.4"])[-1] == 64
    assert load_column(tmp_path, 'type = "category", values = ["Yes", "No"]', ["No"] * 3) == [1] * 3


@pytest.mark.parametrize(
    ("expression", "declaration", "values", "options", "expected"),
    [
        ("parse_number(raw_value)", DECIMAL, ["1,5", "1.234", "7", ""], {}, [15, 12340, 70, None]),
        ("parse_number(raw_value)", DECIMAL, ["1.234", "NA"], {"null_tokens": ("NA",)}, [12, None]),
        ("parse_number(raw_value)", DECIMAL, ["x", "1"], {"invalid": "null"}, [None, 10]),
        (
            "parse_number(raw_value)",
            DECIMAL,
            ["99.0", "1"],
            {"null_tokens": ("raw_value=99",)},
            [None, 10],
        ),
        (
            "parse_number(raw_value)",
            DECIMAL,
            pa.array([Decimal("1.234")]),
            {"decimal_separator": ","},
            [12],
        ),
        ('parse_integer("Raw Value") + 1', DECIMAL, ["7.0", "007", "1 234"], {}, [80, 80, 12350]),
        ("parse_boolean(raw_value)::INTEGER", DECIMAL, ["Checked", "N", ""], {}, [10, 0, None]),
        (
            "parse_date(raw_value)",
            DATE,
            ["05/03/2024", "15/03/2024", ""],
            {},
            [DAYS, DAYS + 10, None],
        ),
        (
            "parse_date(raw_value)",
            DATE,
            ["2024-03-05", "2024-03-05 00:00:00+01:00"],
            {},
            [DAYS] * 2,
        ),
        ("parse_date(raw_value)", DATE, pa.array([datetime.datetime(2024, 3, 5, 23)]), {}, [DAYS]),
        (
            "parse_date(raw_value, '1930-01-01', '2029-12-31')",
            DATE,
            ["05/03/24"],
            {"date_order": "dmy"},
            [DAYS],
        ),
    ],
)
def test_query_has_the_parsers_of_the_load(expression, declaration, values, options, expected):
    assert evaluate_expression(expression, declaration, values, **options) == expected


@pytest.mark.parametrize(
    ("expression", "values", "options", "message"),
    [
        ("parse_number(raw_value)", ["1,234"], {"invalid": "null"}, "'1,234' is ambiguous"),
        ("parse_integer(raw_value)", ["1.000"], {}, "'1.000' is ambiguous"),
        ("parse_integer(raw_value)", ["6.4"], {}, "'6.4' is not an integer"),
        ("parse_date(raw_value)", ["05/03/2024"], {}, "--date-order"),
        ("parse_date(raw_value)", ["05/03/24"], {"date_order": "dmy"}, "ambiguous century"),
        ("raw_value", ["99"], {"null_tokens": ("99",)}, r"line 4.*--null COLUMN=99"),
        ("raw_value + 1", ["1"], {}, "convert it with parse_integer"),
    ],
)
def test_query_never_guesses(expression, values, options, message):
    with pytest.raises(LoadError, match=message):
        evaluate_expression(expression, DECIMAL, values, **options)


@pytest.mark.parametrize("values", [["9.5", "10.2"], ["13/01/2024", "01/02/2024"]])
@pytest.mark.parametrize(
    ("expression", "suffix"),
    [
        ("max(raw_value)", "GROUP BY id"),
        ("arg_max(1, source.raw_value)", "GROUP BY id"),
        ("first(1 ORDER BY raw_value DESC)", "GROUP BY id"),
        ("row_number() OVER (ORDER BY raw_value)", ""),
        ("min(raw_value) OVER ()", ""),
        ("1", "WHERE raw_value >= '2'"),
        ("1", "WHERE raw_value BETWEEN '1' AND '2'"),
        ("max(trim(raw_value))", "GROUP BY id"),
        ("max(concat(raw_value))", "GROUP BY id"),
        ("max(nullif(raw_value, 'x'))", "GROUP BY id"),
        ("max(CASE WHEN id <> 'x' THEN raw_value END)", "GROUP BY id"),
        ("parse_number(max(raw_value))", "GROUP BY id"),
        ("max(COLUMNS('raw.*'))", "GROUP BY id"),
        ("max({'v': raw_value}).v", "GROUP BY id"),
        ("list_max(list(raw_value))", "GROUP BY id"),
        ("list_sort(list(raw_value))[1]", "GROUP BY id"),
        ("list_filter([raw_value], lambda v: v > '2')[1]", ""),
        ("(SELECT max(v) FROM (SELECT raw_value AS v FROM source))", ""),
        ("(SELECT max(id) FROM (SELECT raw_value AS id FROM source))", ""),
        ("(SELECT max(v) FROM source AS t(k, v) WHERE k = id)", ""),
        ("(WITH t(k, v) AS (FROM source UNION ALL FROM source) SELECT max(v) FROM t)", ""),
        ("raw_value", "ORDER BY raw_value LIMIT 1"),
        ("1", "SEMI JOIN source AS t(k, v) ON raw_value < v"),
    ],
)
def test_numbers_and_dates_are_not_ordered_as_text(values, expression, suffix):
    with pytest.raises(LoadError, match=r"compares or sorts it.*use parse_"):
        evaluate_expression(expression, DECIMAL, values, suffix)


@pytest.mark.parametrize("kind", ["VIEW", "TABLE"])
def test_text_order_is_found_in_earlier_statements(tmp_path, kind):
    path = write_csv(tmp_path, "id,v\n1,9\n1,10\n")
    sql = f"CREATE {kind} t AS SELECT parse_integer(id) AS id, max(v) AS x FROM source GROUP BY 1;"
    with pytest.raises(LoadError, match="compares or sorts it"):
        validate_sources(create_schema(DECIMAL), [path], create_options(sql + "FROM t"))


@pytest.mark.parametrize(
    ("values", "suffix", "message"),
    [
        (["1.0", "0.0"], "SEMI JOIN source AS t(k, v) ON id = v", "different formats"),
        (["0001", "0072"], "WHERE id IN (SELECT raw_value FROM source)", "different formats"),
        (["7", "7.0"], "QUALIFY count(*) OVER (PARTITION BY raw_value) = 2", "different formats"),
        (["1.50", "2"], "WHERE raw_value = '1.5'", "different formats"),
        (["True", "False"], "WHERE raw_value IN ('true', 'x')", "different formats"),
        (["15/03/2024"], "WHERE raw_value = '2024-03-15'", "different formats"),
        (["6.4", "6"], "WHERE raw_value = 6", "does not preserve the value '6.4'"),
        (["15/03/24"], "WHERE year(raw_value::DATE) = 2024", "does not preserve"),
    ],
)
def test_numbers_and_dates_are_not_matched_or_cast_as_text(values, suffix, message):
    with pytest.raises(LoadError, match=message):
        evaluate_expression("1", DECIMAL, values, suffix)


@pytest.mark.parametrize(
    ("values", "suffix"),
    [
        (["1", "7"], "SEMI JOIN source AS t(k, v) ON id = v"),
        (["1.0", "7.0"], "SEMI JOIN source AS t(k, v) ON id = k AND parse_number(v) > 2"),
        (["1.0", "7.0"], "WHERE EXISTS (FROM source AS t(k, v) WHERE k = id AND v = '7.0')"),
        (["6", "10"], "WHERE raw_value = 6"),
        (["250.0", "250.00"], "WHERE as_text(raw_value) = '250.00'"),
        (["2024-03-15", "2023-12-01"], "WHERE raw_value > '2024-01-01'"),
        (["E11", "I10"], "WHERE raw_value BETWEEN 'E10' AND 'E14'"),
    ],
)
def test_text_operation_with_the_right_result_is_accepted(values, suffix):
    assert evaluate_expression("1", DECIMAL, values, suffix) == [10]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT id, max(v) AS x FROM memory.main.source GROUP BY id",
        "CREATE TABLE t (id TEXT, w TEXT); INSERT INTO t FROM source; "
        "SELECT id, max(w) AS x FROM t GROUP BY id",
        "CREATE OR REPLACE VIEW source AS SELECT v AS w, id FROM 'source.csv'; "
        "SELECT id, max(w) AS x FROM source GROUP BY id",
        "BEGIN; CREATE TABLE t AS SELECT 1 AS n, * FROM source; ALTER TABLE t DROP n; COMMIT; "
        "SELECT id, max(v) AS x FROM t GROUP BY id",
        "SELECT DISTINCT ON (id) id, max(v) OVER () AS x FROM source ORDER BY id",
        "SELECT id, max(w) AS x FROM source, unnest([v]) AS t(w) GROUP BY id",
        "PIVOT (SELECT *, 'x' AS name FROM source) ON name IN ('x') USING max(v) GROUP BY id",
    ],
)
def test_no_form_of_statement_skips_the_text_check(tmp_path, sql):
    path = write_csv(tmp_path, "id,v\n1,9\n1,10\n")
    with pytest.raises(LoadError, match="compares"):
        validate_sources(create_schema(DECIMAL), [path], create_options(sql))
    parsed_sql = re.sub(r"max\((\w)\)", r"max(parse_number(\1))", sql)
    assert read_values(path, create_schema(DECIMAL), create_options(parsed_sql)) == [100]


def test_parsed_values_and_the_result_can_be_ordered():
    values = ["9.5", "10.2"]
    assert evaluate_expression("max(parse_number(raw_value)) OVER ()", DECIMAL, values) == [102] * 2
    assert evaluate_expression("max(as_text(raw_value)) OVER ()", DECIMAL, values) == [95] * 2
    assert evaluate_expression("raw_value", DECIMAL, values, "ORDER BY raw_value") == [95, 102]


@pytest.mark.parametrize(
    "table", ["'./part-*'", "read_csv(['part-1.csv', 'part-2.parquet'], all_varchar = true)"]
)
def test_csv_and_parquet_parts_form_one_table(tmp_path, table):
    schema = create_schema('type = "codes"')
    paths = [
        write_csv(tmp_path, "X;ID\n250.00|b;1\n", "part-1.csv"),
        write_parquet(tmp_path, {"id": [2], "x": [["a", None, "b"]]}, "part-2.parquet"),
    ]
    expected = validate_sources(schema, paths).fingerprint
    assert validate_sources(schema, [], create_options(f"FROM {table}")).fingerprint == expected


def test_directory_of_several_tables_can_share_its_name_with_an_alias(tmp_path):
    schema, directory = create_schema(DECIMAL), tmp_path / "export"
    directory.mkdir()
    pq.write_table(pa.table({"id": [1, 2]}), directory / "person.parquet")
    pq.write_table(pa.table({"x": [3]}), directory / "weight.parquet")
    options = create_options("WITH export AS (FROM person, weight) SELECT id, x FROM export")
    assert validate_sources(schema, [directory], options).row_count == 2
    for table in ("Export", "'export/*.parquet'", "read_parquet('export/*')"):
        with pytest.raises(LoadError, match="have no column in common"):
            validate_sources(schema, [directory], create_options(f"SELECT id, x FROM {table}"))


def test_directory_is_a_table(tmp_path):
    schema = create_schema(DECIMAL)
    table = pa.table({"id": [1, 2], "x": [3, 4]})
    pq.write_to_dataset(table, tmp_path / "export.parquet", partition_cols=["x"])
    expected = validate_sources(schema, [tmp_path]).fingerprint
    for path in (tmp_path, Path("export.parquet")):
        assert (
            validate_sources(schema, [path], create_options("FROM export")).fingerprint == expected
        )


@pytest.mark.parametrize(
    "keys",
    [
        pa.array([2**64 - 1, 1], pa.uint64()),
        pa.array([b"a", b"b"]),
        pa.array([b"a" * 16, b"b" * 16], pa.uuid()),
        pa.array([Decimal(10**30), Decimal(1)]),
        pa.array([" a", "b"], pa.large_string()),
    ],
)
def test_every_parquet_type_passes_through_a_query(tmp_path, keys):
    types = [pa.null(), pa.duration("s"), pa.time32("ms"), pa.struct({"a": pa.int8()})]
    columns = {f"unused_{index}": pa.nulls(2, data_type) for index, data_type in enumerate(types)}
    path = write_parquet(tmp_path, {"id": keys, "x": [0.15, 1.0], **columns})
    report = load_both_ways(partial(validate_sources, create_schema(DECIMAL), [path]), path)
    assert report.row_count == 2


def test_column_that_one_part_lacks_is_not_filled_with_null(tmp_path):
    write_csv(tmp_path, "id,x\n1,1\n", "part-1.csv")
    write_csv(tmp_path, "id,y\n2,1\n", "part-2.csv")
    with pytest.raises(LoadError, match="missing columns: 'x'"):
        validate_sources(create_schema(DECIMAL), [], create_options("FROM 'part-*.csv'"))


def test_options_of_the_duckdb_reader_are_refused(tmp_path):
    write_csv(tmp_path, "id,x\n1,1\n")
    options = create_options("FROM read_csv('source.csv', dateformat = '%d/%m/%y')")
    with pytest.raises(LoadError, match="replace any option of read_csv"):
        validate_sources(create_schema(DECIMAL), [], options)


def test_new_file_that_matches_a_pattern_is_drift(tmp_path, monkeypatch):
    write_csv(tmp_path, "id,x\n1,1\n", "part-1.csv")
    report = validate_sources(create_schema(DECIMAL), [], create_options("FROM 'part-*.csv'"))
    monkeypatch.chdir("/")
    monitor = SourceMonitor(report.source_files)
    write_csv(tmp_path, "id,x\n2,1\n", "other.csv")
    assert monitor.check() is False
    write_csv(tmp_path, "id,x\n2,1\n", "part-2.csv")
    assert monitor.check() is True
