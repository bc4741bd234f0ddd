"""A query sees typed values, and a value outside its declaration stops the load.

`load_column` and `validate_csv` also run every direct load's test through `--sql`.
"""

import datetime
import math
from decimal import Decimal
from functools import partial
from zoneinfo import ZoneInfo

import pyarrow as pa
import pytest

from stickystats.ingest.load import validate_sources
from stickystats.store.options import LoadError, LoadOptions
from tests.support.loading import (
    create_schema,
    get_days,
    load_both_ways,
    load_column,
    write_csv,
    write_parquet,
)
from tests.support.queries import (
    BOOLEAN,
    DATE,
    DECIMAL,
    ICD_10,
    IDENTIFIER,
    IGNORED,
    INTEGER,
    SEX,
    TEXT,
    TIMESTAMP,
    create_files,
    evaluate_expression,
    format_table,
    load_query,
)

TOKYO_NEW_YEAR = datetime.datetime(2024, 1, 1, tzinfo=ZoneInfo("Asia/Tokyo"))
CODES = 'type = "codes", system = "icd10"'


@pytest.mark.parametrize(
    ("declaration", "value", "expected_type"),
    [
        (IDENTIFIER, "7", "VARCHAR"),
        (TEXT, "7", "VARCHAR"),
        (BOOLEAN, "Y", "BOOLEAN"),
        (INTEGER, "7", "BIGINT"),
        (DECIMAL, "7", "DECIMAL(18,1)"),
        (DATE, "31JAN2024", "DATE"),
        (TIMESTAMP, "31JAN2024", "TIMESTAMP"),
        (SEX, "male", "VARCHAR"),
        (ICD_10, "I10", "VARCHAR"),
        (CODES, "I10", "VARCHAR[]"),
    ],
)
@pytest.mark.parametrize("row_count", [0, 1])
def test_declaration_decides_the_type(tmp_path, declaration, value, expected_type, row_count):
    sql = f"SELECT 1 AS id, typeof(any_value(v)) = '{expected_type}' AS x FROM t"
    inputs = format_table("t", id=IDENTIFIER, v=declaration)
    assert load_query(tmp_path, sql, create_files([value] * row_count), inputs, BOOLEAN) == [1]


@pytest.mark.parametrize(
    ("condition", "declaration", "values"),
    [
        ("v = max(v) OVER ()", DECIMAL, ["10.2", "9.5"]),
        ("v = 6", DECIMAL, ["6.0", "6.4"]),
        ("v = -5.4", DECIMAL, ["\N{MINUS SIGN}5,4", "54"]),
        ("v + 0.2 = 0.3", DECIMAL, pa.array([0.1, 0.2], pa.float32())),
        ("coalesce(v >= 6.5, false)", DECIMAL, pa.array([7.5, math.nan])),
        ("v::VARCHAR = '470'", INTEGER, pa.array([470.0, 47.0])),
        ("v = '100'", INTEGER, ["1.00e+02", "007"]),
        ("v", BOOLEAN, ["Checked", "N"]),
        ("v = max(v) OVER ()", DATE, ["01/02/2024", "13/01/2024"]),
        ("year(v) = 2024", DATE, ["15-MAR-24", "24-MAR-85"]),
        ("v <= '2024-12-31'", DATE, ["2024-12-31 08:00:00.000", "20250101"]),
        ("year(v) = 2024", DATE, pa.array([TOKYO_NEW_YEAR, TOKYO_NEW_YEAR.replace(year=2025)])),
        ("v = max(v) OVER ()", TIMESTAMP, ["3/13/2024 17:30", "3/13/2024 8:30"]),
        ("hour(v) = 13", TIMESTAMP, ["13-MAR-2024 01.05.00.000 PM", "13MAR2024:01:05:00"]),
        ("v = 'Female'", SEX, [" FEMALE", "male"]),
        ("v = 'E11.9'", ICD_10, ["e119", "E11.65"]),
        ("v LIKE 'E11.6%'", ICD_10, ["E1165", "E11.9"]),
        ("v BETWEEN 'E11.0' AND 'E11.9'", ICD_10, ["E115", "E12"]),
        ("v = '250.00'", 'type = "code", system = "icd9"', ["25000", "250.0"]),
        ("v = '201826'", 'type = "code", system = "omop"', pa.array([201826.0, 7.0])),
        ("v = ['E11.9', 'I10']", CODES, ["I10|e119|I10", ""]),
        ("len(v) = 1", CODES + ', null = ["NA"]', pa.array([["NA", " I10", ""], None])),
        ("v = '007'", TEXT, [" 007", "7"]),
        ("v IS NULL", TEXT + ", null = ['\\N']", ["\\N", "N"]),
        ("v IS NULL", DECIMAL + ", null = [99]", ["99.0", "9.9"]),
        ("v IS NULL", DATE + ', null = ["9999-12-31"]', ["9999-12-31 00:00:00", "2024-01-31"]),
        ("v IS NULL", TIMESTAMP + ', null = ["infinity"]', ["infinity", "2024-01-31"]),
        ("v IS NULL", ICD_10 + ', null = ["NULL"]', ["NULL", "I10"]),
        ("v IS NULL", IDENTIFIER + ', nullable = true, null = ["NULL"]', ["NULL", "7"]),
        ("v IS NULL", IDENTIFIER + ", nullable = true, null = [-1]", pa.array([-1.0, 7.0])),
    ],
)
def test_condition_reads_values_and_not_their_spelling(tmp_path, condition, declaration, values):
    assert evaluate_expression(tmp_path, condition, declaration, values, BOOLEAN) == [1, 0]


DIRTY_DATES = "unknown NULL . infinity -infinity 0000-00-00 0001-01-01 1900-01-01 9999-12-31 45322"
DIRTY_VALUES = [
    (DATE, "2024-01-31", [*DIRTY_DATES.split(), "2023-02-30", "03/2024", "Okt 23", "05/03/2024"]),
    (TIMESTAMP, "2024-01-31 08:30", [*DIRTY_DATES.split(), "2024-01-31 25:61", "9:30"]),
    (DECIMAL, "5", ["999", "NaN", "inf", "\\N", "<5", "5-10", "120/80", "5,4 %", "1,234", "$9"]),
    (INTEGER, "5", ["6.4", "8888", "1.23457E+11", "Total", "b'7'"]),
    (BOOLEAN, "Y", ["U", "9", "Unknown"]),
    (SEX, "Male", ["F", "NA", "Subtotal"]),
    (ICD_10, "I10", ["NA", "250.00", "E11.9|I10", "E11.9 Diabetes", "E10-E14"]),
    (CODES, "I10", ["I10|metformin", "E11,I10"]),
    (IDENTIFIER, "100000", ["", "NULL", "Total", "1e+05", "0100000", "b'7'", "Patient/7"]),
    ('type = "text"', "a", [""]),
    ('type = "code", system = "icd10"', "I10", [""]),
]


@pytest.mark.parametrize(
    ("declaration", "clean_value", "dirty_value"),
    [(fields, clean, dirty) for fields, clean, values in DIRTY_VALUES for dirty in values],
)
def test_value_outside_its_declaration_is_located(tmp_path, declaration, clean_value, dirty_value):
    values = [clean_value, clean_value, dirty_value]
    with pytest.raises(LoadError, match=r"t\.csv, row 3 \(line 4\), column 'v': "):
        evaluate_expression(tmp_path, "v IS NOT NULL", declaration, values, BOOLEAN)


@pytest.mark.parametrize(
    ("declaration", "values", "message"),
    [
        ('type = "code", system = "omop"', pa.array([40163925.0], pa.float32()), "lost digits"),
        (INTEGER, pa.array([3600], pa.duration("s")), "found 'v.seconds'"),
        (TEXT, pa.array([{"dose": "9.5"}]), "found 'v.dose'"),
        (INTEGER, pa.array([[{"dose": 9}]]), "cannot read values of type list"),
        (TEXT, pa.array([[("a", 1), ("a", 2)]], pa.map_(pa.string(), pa.int8())), "as JSON"),
    ],
)
def test_unusable_parquet_type_is_refused(tmp_path, declaration, values, message):
    with pytest.raises(LoadError, match=message):
        evaluate_expression(tmp_path, "1", declaration, values)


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
def test_every_parquet_key_passes_through_a_query(tmp_path, keys):
    types = [pa.null(), pa.duration("s"), pa.time32("ms"), pa.struct({"a": pa.int8()})]
    columns = {f"unused_{index}": pa.nulls(2, data_type) for index, data_type in enumerate(types)}
    path = write_parquet(tmp_path, {"id": keys, "x": [0.15, 1.0], **columns})
    report = load_both_ways(partial(validate_sources, create_schema(DECIMAL), [path]), path)
    assert report.row_count == 2


@pytest.mark.parametrize("zone", ["Europe/Berlin", "Australia/Sydney", "UTC"])
def test_timestamp_after_2037_has_the_date_of_its_zone(tmp_path, zone):
    times = [
        datetime.datetime(year, month, 1, hour, 30, tzinfo=ZoneInfo(zone))
        for year in (2024, 2038, 2099, 9999)
        for month in (1, 7)
        for hour in (0, 23)
    ]
    declaration = 'type = "date", min = 2000-01-01, max = 9999-12-31, nullable = true'
    expected = [get_days(str(time.date())) for time in times]
    assert load_column(tmp_path, declaration, pa.array([*times, None])) == [*expected, None]


def test_widest_decimal_is_exact(tmp_path):
    declaration = 'type = "decimal", scale = 2, min = -1e16, max = 1e16'
    values = ["-10000000000000000", "9999999999999999.99"]
    assert load_column(tmp_path, declaration, values) == [-(10**18), 10**18 - 1]


def test_each_file_proves_its_own_date_order(tmp_path):
    files = {"a.csv": "id,x\n1,13/02/2024\n", "b.csv": "id,x\n2,03/01/2024\n"}
    load_files = partial(load_query, tmp_path, "FROM a UNION ALL FROM b", files, result=DATE)
    with pytest.raises(LoadError, match=r"b\.csv.*--date-order"):
        load_files()
    files["b.csv"] += "3,03/13/2024\n"
    assert load_files()[1] == get_days("2024-03-01")


@pytest.mark.parametrize("options", [{}, {"decimal_separator": ","}])
def test_typed_part_is_not_parsed_as_text(tmp_path, options):
    files = {"a.csv": "id;x\n1;2,5\n2;1,000\n", "b.parquet": {"id": [3.0], "x": [Decimal("1.234")]}}
    assert load_query(tmp_path, "FROM export", files, result=DECIMAL, **options) == [25, 10, 12]


def test_point_that_the_query_writes_is_no_thousands_separator(tmp_path):
    with pytest.raises(LoadError, match=r"'7\.125' is ambiguous"):
        evaluate_expression(
            tmp_path, "replace(v, ',', '.')", TEXT, ["7,125"], DECIMAL, decimal_separator=","
        )


@pytest.mark.parametrize("token", ["x=99", "99"])
def test_token_does_not_erase_a_computed_value(tmp_path, token):
    sql, files = "SELECT id, sum(x) AS x FROM t GROUP BY id", {"t.csv": "id,x\n1,50\n1,49\n1,99\n"}
    assert load_query(tmp_path, sql, files, null_tokens=(token,)) == [99]


def test_token_can_name_a_column_that_only_the_result_has(tmp_path):
    assert evaluate_expression(tmp_path, "v", INTEGER, ["99"], null_tokens=("x=99",)) == [None]


@pytest.mark.parametrize("declaration", [INTEGER, TEXT])
def test_declared_token_applies_only_to_its_table(tmp_path, declaration):
    files = {"a.csv": "id,v\n1,99\n", "b.csv": "id,v\n1,99\n"}
    sql = "SELECT id, coalesce(a.v, 0) + b.v::INTEGER AS x FROM a JOIN b USING (id)"
    inputs = format_table("a", id=IDENTIFIER, v=INTEGER + ", null = [99]")
    inputs += format_table("b", id=IDENTIFIER, v=declaration)
    assert load_query(tmp_path, sql, files, inputs) == [99]
    with pytest.raises(LoadError, match=r"b\.csv.*both a valid value and a --null token"):
        load_query(tmp_path, sql, files, inputs, null_tokens=("99",))


def test_report_counts_the_replaced_values_of_inputs(tmp_path):
    rare = 'type = "category", values = ["a", "other"], rare_value = "other"'
    inputs = format_table("t", id=IDENTIFIER, v=INTEGER, w=rare)
    options = LoadOptions(
        sql_file=write_csv(tmp_path, "SELECT id, v AS x FROM t WHERE w = 'other'", "query.sql"),
        inputs_file=write_csv(tmp_path, inputs, "inputs.toml"),
        invalid="null",
    )
    path = write_csv(tmp_path, "id,v,w\n1,999,a\n2,7,b\n3,-2,c\n", "t.csv")
    report = validate_sources(create_schema(INTEGER), [path], options)
    assert (report.invalid_counts, report.rare_counts) == ({"t.v": 1}, {"t.w": 2})
    assert report.profiles == {"x": "-2 to 7"}


@pytest.mark.parametrize("label", ["Total", " subtotal", "TOTAL"])
@pytest.mark.parametrize("header", ["ward", ""])
@pytest.mark.parametrize(
    "inputs", [None, format_table("t", id=IDENTIFIER, ward=IGNORED, x=INTEGER)]
)
def test_summary_label_in_an_ignored_field_is_refused(tmp_path, inputs, header, label):
    files = {"t.csv": f"{header},id,x\na,1,2\nb,1,3\n{label},1,5\n"}
    with pytest.raises(LoadError, match=f"row 3 .*column '{header}'.*summary row"):
        load_query(tmp_path, "SELECT id, sum(x) AS x FROM t GROUP BY id", files, inputs)


@pytest.mark.parametrize(
    ("label", "declaration"),
    [
        ("Total", TEXT),
        ("Total", 'type = "category", values = ["HDL", "Total"]'),
        ("Total cholesterol", IGNORED),
        ("Cholesterol Total", IGNORED),
        ("All of the time", IGNORED),
    ],
)
def test_declared_label_or_ignored_phrase_is_a_value(tmp_path, label, declaration):
    files = {"t.csv": f"id,name,x\n1,HDL,2\n1,HDL,3\n1,{label},5\n"}
    inputs = format_table("t", id=IDENTIFIER, name=declaration, x=INTEGER)
    assert load_query(tmp_path, "SELECT id, sum(x) AS x FROM t GROUP BY id", files, inputs) == [10]


@pytest.mark.parametrize(
    "statement", ["SET TimeZone = 'Asia/Tokyo'", "SET TIME ZONE 'Asia/Tokyo'", "RESET TimeZone"]
)
def test_query_cannot_change_the_time_zone(tmp_path, statement):
    sql, files = "SELECT id, hour(to_timestamp(0)) AS x FROM t", create_files(["1"])
    assert load_query(tmp_path, sql, files) == [0]
    with pytest.raises(LoadError, match="configuration has been locked"):
        load_query(tmp_path, f"{statement}; {sql}", files)
