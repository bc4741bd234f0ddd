"""Times of day in `date` and `timestamp` columns, and dates that stand for no date."""

import datetime
import random
import re
import shlex

import duckdb
import pyarrow as pa
import pytest

from stickystats.ingest.values import spelling
from stickystats.ingest.values.parsing import Conventions
from stickystats.ingest.values.timestamps import TimestampNormalizer
from stickystats.store.options import LoadError, LoadOptions
from tests.support.loading import (
    create_schema,
    get_days,
    load_column,
    read_values,
    write_csv,
)

DATE = 'type = "date", min = 1950-01-01, max = 2035-12-31, nullable = true'
SCHEMA = create_schema(DATE)
TIME_FORMATS = [
    "%Y-%m-%d %H:%M:%S",
    " %Y-%m-%dT%H:%M:%S.%f+02:00 ",
    "%Y-%m-%dT%H:%M:%S.%f789Z",
    "%Y-%m-%d %H:%M:%S Europe/Berlin",
    "%Y-%m-%d-%H.%M.%S.%f",
    "%Y%m%d%H%M%S-0500",
    "%Y-%m-%d",
    "%d/%m/%Y %H:%M",
    "%d/%m/%Y, %I:%M:%S\u202f%p",
    "%d%b%Y:%H:%M:%S",
    "%d-%b-%Y %I.%M.%S.%f %p",
    "%b %d %Y  %-I:%M%p",
]


def create_timestamps(count):
    generator, start = random.Random(1), datetime.datetime(1969, 12, 1)
    offsets_us = (generator.randrange(60 * 86_400 * 10**6) for _ in range(count))
    return [start + datetime.timedelta(microseconds=offset) for offset in offsets_us]


def normalize_timestamps(array, remove_invalid=False):
    normalizer = TimestampNormalizer(
        SCHEMA.columns[0], Conventions(date_order="dmy"), remove_invalid
    )
    return normalizer.normalize_array(array)


def test_timestamps_in_mixed_formats_equal_those_of_strptime():
    pairs = [(f"{time:{it}}", it) for time in create_timestamps(200) for it in TIME_FORMATS]
    expected = [datetime.datetime.strptime(text, it.replace("%-", "%")) for text, it in pairs]
    texts = pa.array(["skipped", None, "", *(text for text, _ in pairs)])
    for array in (texts, texts.dictionary_encode(), texts.cast(pa.large_binary())):
        result = normalize_timestamps(array[1:])
        assert (result.array.to_pylist(), result.problems) == ([None, None, *expected], [])


@pytest.mark.parametrize("data_type", [*map(pa.timestamp, ["s", "ms", "us", "ns"]), pa.date32()])
def test_typed_timestamp_keeps_its_time(data_type):
    array = pa.array([None, *create_timestamps(50)]).cast(data_type, safe=False)
    assert normalize_timestamps(array).array == array.cast(pa.timestamp("us"))


@pytest.mark.parametrize("time", ["24:00", "10:60", "10:00:60", "13:00 AM"])
def test_invalid_time_is_no_timestamp(time):
    array = pa.array(["2024-01-31 10:00", f"2024-01-31 {time}"])
    (problem,) = normalize_timestamps(array).problems
    assert (problem.kind, problem.index) == ("has an invalid time of day", 1)
    assert normalize_timestamps(array, remove_invalid=True).array.null_count == 1


@pytest.mark.parametrize("time_format", TIME_FORMATS)
def test_date_column_is_parsed_once_per_date_and_pass(tmp_path, monkeypatch, time_format):
    parsed_texts, remove_time = [], spelling.remove_time
    monkeypatch.setattr(
        spelling, "remove_time", lambda text: parsed_texts.append(text) or remove_time(text)
    )
    times = create_timestamps(5000)
    rows = "".join(f"{key};{time:{time_format}}\n" for key, time in enumerate(times))
    days = read_values(write_csv(tmp_path, "id;x\n" + rows), SCHEMA, LoadOptions())
    assert days == [get_days(str(time.date())) for time in times]
    assert 0 < len(parsed_texts) <= 3 * len(set(days))


@pytest.mark.parametrize(
    ("value", "sql_type"),
    [
        *(
            (value, sql_type)
            for value in ["1900-01-01", "9999-12-31 23:59:59", "infinity", "-infinity"]
            for sql_type in ["VARCHAR", "DATE", "TIMESTAMP", "TIMESTAMPTZ"]
        ),
        ("0000-00-00 00:00:00", "VARCHAR"),
        ("unknown", "VARCHAR"),
    ],
)
def test_sentinel_outside_the_declaration_is_refused_with_its_fix(tmp_path, value, sql_type):
    path = tmp_path / "source.parquet"
    rows = f"(VALUES (1, '2024-01-31'), (2, '{value}')) AS t(id, x)"
    with duckdb.connect() as connection:
        connection.sql("SET TimeZone = 'UTC'")
        connection.sql(f"COPY (SELECT id, x::{sql_type} AS x FROM {rows}) TO '{path}'")
    with pytest.raises(LoadError, match=r"source\.parquet, row 2, column 'x'") as error_info:
        read_values(path, SCHEMA, LoadOptions())
    tokens = tuple(shlex.split(re.search("--null ('.*')", str(error_info.value))[1]))
    assert tokens[0].endswith(value.split()[0])
    days = read_values(path, SCHEMA, LoadOptions(null_tokens=tokens))
    assert days == [get_days("2024-01-31"), None]


def test_sentinel_within_the_declaration_is_a_date(tmp_path):
    days = load_column(tmp_path, DATE.replace("1950", "1900"), ["1900-01-01 00:00:00"])
    assert days == [get_days("1900-01-01")]


def test_token_can_include_its_time(tmp_path):
    token = "0000-00-00 00:00:00"
    assert load_column(tmp_path, DATE, [token], null_tokens=(f"x={token}",)) == [None]


def test_serial_number_is_refused_with_its_cause(tmp_path):
    with pytest.raises(LoadError, match="spreadsheet's serial number"):
        load_column(tmp_path, DATE, ["45154.85"])
