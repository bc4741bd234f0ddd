"""A query reads each input's files, columns and values as a direct load does, or is refused."""

import datetime
import math
from zoneinfo import ZoneInfo

import pyarrow as pa
import pytest

from stickystats.store.options import LoadError, LoadOptions
from tests.store import test_sql_misreads
from tests.support.loading import create_schema, get_days, load_column, read_values, write_csv

load_query = test_sql_misreads.load_query

INTEGER = 'type = "integer", min = 0, max = 1000, nullable = true'
DATE = 'type = "date", min = 1930-01-01, max = 2029-12-31, nullable = true'
CODES = 'type = "codes", pattern = "[0-9]+"'
FLAG = 'type = "boolean", nullable = true'
BERLIN = ZoneInfo("Europe/Berlin")


def create_parts(*arrays):
    return {f"t/{key}.parquet": {"id": [key], "v": array} for key, array in enumerate(arrays)}


@pytest.mark.parametrize(
    "files",
    [
        {"t.csv": "id,x,old\n1,5,\n2,,99\n"},
        {"t.parquet": {"id": [1, 2], "x": [5.0, None], "old": [None, 99.0]}},
    ],
)
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT id, coalesce(x, old) AS x FROM t",
        "SELECT id, max(coalesce(parse_integer(x), parse_integer(old))) AS x FROM t GROUP BY id",
        "SELECT id, x FROM t WHERE id = 1 UNION ALL SELECT id, old FROM t WHERE id = 2",
    ],
)
def test_token_from_an_input_of_another_name_is_refused(load_query, sql, files):
    with pytest.raises(LoadError, match="also pass --null 'old=99"):
        load_query(sql, files, INTEGER, null_tokens=("x=99",))
    assert load_query(sql, files, INTEGER, null_tokens=("x=99", "old=99")) == [5, None]


@pytest.mark.parametrize(
    ("expression", "expected"),
    [("CASE WHEN parse_integer(age) > 17 THEN x END", 1), ("x::INT * age::INT", 99)],
)
def test_token_in_a_condition_or_a_factor_is_a_value(load_query, expression, expected):
    sql, files = f"SELECT id, {expression} AS x FROM t", {"t.csv": "id,x,age\n1,1,99\n"}
    assert load_query(sql, files, INTEGER, null_tokens=("x=99",)) == [expected]


@pytest.mark.parametrize(
    ("other", "expected"),
    [([math.nan], None), (pa.array([None], pa.int32()), None), ([""], None), ([[201826.0]], 1)],
)
def test_list_stays_a_list_beside_a_part_of_another_type(load_query, other, expected):
    files = create_parts([[201826, 4329847]], other)
    assert load_query("SELECT id, len(v) AS x FROM t", files, INTEGER) == [2, expected]


def test_part_without_values_does_not_decide_the_type(load_query):
    files = create_parts([10], pa.array([None], pa.bool_()))
    assert load_query("SELECT id, max(v) AS x FROM t GROUP BY id", files, INTEGER) == [10, None]


def test_list_beside_text_can_only_be_selected(load_query):
    files = create_parts([["1", "2"]], ["3|4"])
    assert load_query("SELECT id, v AS x FROM t", files, CODES) == [["1", "2"], ["3", "4"]]
    with pytest.raises(LoadError, match="is a list, but not in every file"):
        load_query("SELECT id, len(v) AS x FROM t", files, INTEGER)


def test_inferred_date_order_does_not_move_the_year_beside_a_month_name(load_query):
    rows = "".join(f"{key},{key}/03/15\n" for key in range(80, 90))
    files = {"t/1.csv": "id,x\n1,13-Feb-24\n2,01-Jan-00\n", "t/2.csv": "id,x\n" + rows}
    actual = load_query("FROM t", files, DATE, null_tokens=("x=2013-02-24",))
    assert actual[:3] == list(map(get_days, ["2024-02-13", "2000-01-01", "1980-03-15"]))


@pytest.mark.parametrize("values", ["Y Yes N U", "1 TRUE 0 9", "Y 1 N 99", "Y Yes N R"])
def test_two_spellings_of_a_flag_are_refused_beside_an_unknown_value(load_query, values):
    sql = f"SELECT id, v = '{values[0]}' AS x FROM t"
    with pytest.raises(LoadError, match="different formats"):
        load_query(sql, test_sql_misreads.create_table(values.split()), FLAG)


def test_union_by_name_refuses_two_names_for_one_column(load_query):
    files = {"1.csv": "id,Last Dose\n1,1\n", "2.csv": "id,LAST_DOSE\n2,2\n"}
    sql = "SELECT id, {}, last_dose AS x FROM read_csv('export/*.csv', union_by_name = true)"
    assert load_query(sql.format("last_dose"), files, INTEGER) == [1, 2]
    with pytest.raises(LoadError, match="use one spelling"):
        load_query(sql.format('"Last Dose" AS last_dose'), files, INTEGER)


@pytest.mark.parametrize(
    "selection",
    ["COLUMNS('^Dx')", "COLUMNS('^dx')", "COLUMNS(lambda c: c LIKE 'Dx%')", "* LIKE 'Dx%'"],
)
def test_pattern_that_misses_a_renamed_column_is_refused(load_query, selection):
    files = {"t.csv": "id,Dx 1,Dx 2\n1,7,8\n"}
    sql = 'SELECT 1 AS id, [*COLUMNS(*)] AS x FROM (SELECT {} FROM t WHERE "Dx 1" IS NOT NULL)'
    assert load_query(sql.format("COLUMNS('(?i)^dx')"), files, CODES) == [["7", "8"]]
    with pytest.raises(LoadError, match="misses it"):
        load_query(sql.format(selection), files, CODES)


@pytest.mark.parametrize("expression", ["[parse_integer(v)]", "[v::BIGINT]", "v"])
@pytest.mark.parametrize("codes", [pa.array([40163925.0], pa.float32()), [3.9732311000001104e16]])
def test_rounded_floating_point_code_is_refused(load_query, expression, codes):
    with pytest.raises(LoadError, match="may have lost digits"):
        load_query(f"SELECT id, {expression} AS x FROM t", create_parts(codes, [7]), CODES)


@pytest.mark.parametrize("path", ["v", "v[1]", "v['a']"])
@pytest.mark.parametrize(
    "condition",
    ["{}.result > 6.5", "parse_date({}.taken) >= DATE '2024-01-01'", "{}.abnormal IS NOT NULL"],
)
def test_nested_fields_are_cleaned(load_query, condition, path):
    midnight = datetime.datetime(2024, 1, 1, tzinfo=BERLIN)
    structs = pa.array(
        [
            {"result": 7.0, "taken": midnight, "abnormal": "H"},
            {"result": math.nan, "taken": midnight.replace(year=2023), "abnormal": "NULL"},
            None,
        ]
    )
    arrays = {
        "v": structs,
        "v[1]": pa.ListArray.from_arrays(range(4), structs),
        "v['a']": pa.MapArray.from_arrays(range(4), ["a"] * 3, structs),
    }
    sql = f"SELECT id, coalesce({condition.format(path)}, false) AS x FROM t"
    files = {"t.parquet": {"id": range(3), "v": arrays[path]}}
    assert load_query(sql, files, FLAG, null_tokens=("NULL",)) == [1, 0, 0]


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("rejected.csv", "id,reason\n1,late\n"),
        ("rejected.csv", "id\n1\n"),
        ("rejected.csv", "id,code,dose,reason\n1,I10,5,late\n"),
        ("part-2.csv", "id,reason\n1,late\n"),
    ],
)
def test_file_with_other_columns_is_not_a_part(load_query, name, text):
    files = {"t/part-1.csv": "id,code,dose\n1,I10,5\n", f"t/{name}": text}
    sql = "SELECT id, count(*) AS x FROM {} GROUP BY id"
    with pytest.raises(LoadError, match=f"{name} both belong to the table t"):
        load_query(sql.format("t"), files, INTEGER)
    union = "read_csv('export/t/*.csv', union_by_name = true)"
    assert load_query(sql.format(union), files, INTEGER) == [2]


def test_query_distinguishes_headers_by_their_symbols(load_query):
    files = {"t.csv": "id,Neut #,Neut %\n1,9,9\n"}
    sql = 'SELECT id, "Neut #" AS x FROM t'
    assert load_query(sql, files, INTEGER, null_tokens=("Neut %=9",)) == [9]
    with pytest.raises(LoadError, match="Neut #"):
        load_query(sql, {"t.csv": "id,Neut %\n1,60\n"}, INTEGER)


def test_headers_with_other_symbols_are_not_one_column(load_query, tmp_path):
    schema = create_schema(INTEGER)
    with pytest.raises(LoadError, match="symbols differ"):
        load_query("FROM t", {"t/1.csv": "id,X #\n1,4\n", "t/2.csv": "id,X %\n2,60\n"}, INTEGER)
    with pytest.raises(LoadError, match="symbols differ"):
        read_values(tmp_path / "export", schema, LoadOptions())
    path = write_csv(tmp_path, "id,X #\n1,4\nid,X %\n2,60\n")
    with pytest.raises(LoadError, match="is a header that differs"):
        read_values(path, schema, LoadOptions())


@pytest.mark.parametrize("header", ["", "#"])
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT id, x FROM t AS renamed(line, id, x)",
        "SELECT id, x FROM 'export/t.csv' renamed(line, id, x)",
        "SELECT id, x FROM read_csv('export/t.csv') renamed(line, id, x)",
        "WITH renamed(line, id, x) AS (SELECT * FROM t) FROM renamed",
        "FROM (FROM t) renamed(line, id, x)",
        "SELECT #2 AS id, #3 AS x FROM t",
        "SELECT mrn AS id, count(*) AS x FROM (SELECT DISTINCT * FROM t) GROUP BY 1",
        "SELECT mrn AS id, count(*) AS x FROM (FROM t UNION SELECT * FROM t) GROUP BY 1",
    ],
)
def test_unnamed_column_is_not_dropped_from_a_positional_use(load_query, sql, header):
    files = {"t.csv": f"{header},mrn,a,b\n0,1,2,3\n"}
    with pytest.raises(LoadError, match="cannot read column 1"):
        load_query(sql, files, INTEGER)
    assert load_query("SELECT mrn AS id, a AS x FROM t WHERE (true)", files, INTEGER) == [2]


def test_union_all_ignores_an_unnamed_index(load_query):
    files = {"a.csv": ",id,x\n0,1,3\n", "b.csv": ",id,x\n0,2,4\n"}
    assert load_query("FROM a UNION ALL FROM b", files, INTEGER) == [3, 4]


@pytest.mark.parametrize("zone", [BERLIN, ZoneInfo("Australia/Sydney"), datetime.UTC])
def test_timestamp_after_2037_has_the_date_of_its_zone(tmp_path, zone):
    times = [
        datetime.datetime(year, month, 1, hour, 30, tzinfo=zone)
        for year in (2024, 2038, 2099, 9999)
        for month in (1, 7)
        for hour in (0, 23)
    ]
    declaration = 'type = "date", min = 2000-01-01, max = 9999-12-31, nullable = true'
    expected = [get_days(str(it.date())) for it in times]
    assert load_column(tmp_path, declaration, pa.array([*times, None])) == [*expected, None]


@pytest.mark.parametrize(
    "times", [("8:00", "08:00"), ("08:00", "08:00:00"), ("2024-01-31 8:00", "2024-01-31 08:00")]
)
def test_join_of_two_spellings_of_a_time_is_refused(load_query, times):
    files = {"t.csv": f"id,clock\n1,{times[0]}\n", "slots.csv": f"clock,x\n{times[1]},5\n"}
    with pytest.raises(LoadError, match=r"different formats.*use (strptime|parse_date)"):
        load_query("FROM t LEFT JOIN slots USING (clock)", files, INTEGER)


@pytest.mark.parametrize(
    "values", [["Okt 23", "Mai 24"], ["USD 1,200", "USD 900"], ["EUR 1.200", "EUR 900"]]
)
def test_order_of_amounts_and_translated_months_is_refused(load_query, values):
    sql = "SELECT id, v = max(v) OVER () AS x FROM t"
    with pytest.raises(LoadError, match="compares or sorts it"):
        load_query(sql, test_sql_misreads.create_table(values), FLAG)


@pytest.mark.parametrize(
    ("template", "time_format"),
    [
        ("3/13/2024 {}:30", "%m/%d/%Y %H:%M"),
        ("2024-03-13 {:02}:30:00+00", "%Y-%m-%d %H:%M:%S%z"),
        ("13MAR2024:{:02}:30:00", "%d%b%Y:%H:%M:%S"),
    ],
)
def test_advice_for_timestamps_keeps_the_time_of_day(load_query, template, time_format):
    files = {"t.csv": f"id,taken,v\n1,{template.format(8)},250\n1,{template.format(17)},100\n"}
    sql = "SELECT id, arg_max(v, {}) AS x FROM t GROUP BY id"
    with pytest.raises(LoadError, match=r"; use strptime\(taken, FORMAT\)"):
        load_query(sql.format("taken"), files, INTEGER)
    assert load_query(sql.format(f"strptime(taken, '{time_format}')"), files, INTEGER) == [100]
