"""Inputs that a plausible heuristic would misread. Each loads directly and through `--sql`."""

import datetime
import gzip
from decimal import Decimal
from functools import partial

import pyarrow as pa
import pytest

from stickystats.ingest.formats.parquet_source import ParquetSource
from stickystats.ingest.load import validate_sources
from stickystats.ingest.values import spelling
from stickystats.ingest.values.arrays import encode_dictionary
from stickystats.query.schema.model import parse_schema
from stickystats.store.options import LoadError, LoadOptions
from tests.support.loading import (
    create_schema,
    get_days,
    load_both_ways,
    load_column,
    load_rows,
    validate_csv,
    write_csv,
    write_parquet,
)

DATE = 'type = "date", min = 2000-01-01, max = 2035-12-31, nullable = true'
WIDE_DATE = DATE.replace("2000", "1900")
DOSE = 'type = "decimal", scale = 3, min = -10, max = 200000, nullable = true'
DAYS_OF_2024 = [datetime.date(2024, 1, 1) + datetime.timedelta(days) for days in range(366)]
CODES_SCHEMA = parse_schema(
    'dataset = "d"\nkey = "id"\n[columns]\n'
    'x = { type = "codes", pattern = ".+" }\ny = { type = "codes", pattern = ".+" }'
)


def format_rows(template, keys):
    return "".join(template.format(key) + "\n" for key in keys)


def test_iso_date_has_one_reading_in_every_year():
    for year in [*range(1, 130), 1753, 1900, 9999]:
        for date in (datetime.date(year, 1, 1), datetime.date(year, 11, 30)):
            for order in (None, "ymd"):
                assert spelling.parse_date(date.isoformat(), order) == {None: {date}}


@pytest.mark.parametrize(
    "values", [["0001-01-01"], ["0001-01-01T00:00:00"], pa.array([datetime.date(1, 1, 1)])]
)
def test_year_one_is_outside_the_bounds(tmp_path, values):
    with pytest.raises(LoadError, match="outside the declared range"):
        load_column(tmp_path, DATE, values)
    assert load_column(tmp_path, DATE, values, invalid="null") == [None]
    assert load_column(tmp_path, DATE, values, null_tokens=("x=0001-01-01",)) == [None]


@pytest.mark.parametrize(
    ("date_format", "value", "tokens"),
    [
        ("%d/%m/%y", "31/04/23", ()),
        ("%d.%m.%y", "00.05.23", ()),
        ("%y/%m/%d", "23/04/31", ()),
        ("%y/%m/%d", "09/09/99", ("x=09/09/99",)),
        ("%m/01/%Y", "13/01/2024", ()),
        ("%m/01/%Y", "31/12/9999", ()),
        ("%Y-%m-%d", "31/04/23", ()),
    ],
)
def test_one_invalid_date_proves_no_order(tmp_path, date_format, value, tokens):
    values = [date.strftime(date_format) for date in DAYS_OF_2024]
    with pytest.raises(LoadError, match="--date-order"):
        load_column(tmp_path, DATE, [*values, value], null_tokens=tokens, invalid="null")


def test_date_order_applies_to_a_named_month(tmp_path):
    assert load_column(tmp_path, DATE, ["24-Jan-15"], date_order="ymd") == [get_days("2024-01-15")]


def test_proof_after_many_ambiguous_values_counts(tmp_path):
    values = [f"{1 + index // 1000}.{index % 1000:03}" for index in range(6000)]
    assert load_column(tmp_path, DOSE, values + ["2,5"] * 300)[0] == 1_000_000


@pytest.mark.parametrize(("value", "stray"), [("1.250", "2,5"), ("1,250", "2.5"), ("1,250", "2,5")])
@pytest.mark.parametrize(("row_count", "stray_count"), [(2, 1), (100, 4)])
def test_stray_value_proves_no_separator(tmp_path, value, stray, row_count, stray_count):
    with pytest.raises(LoadError, match="--decimal-separator"):
        load_column(tmp_path, DOSE, [value] * row_count + [stray] * stray_count)


@pytest.mark.parametrize("value", ["1900-01-01 00:00:00.000", "01JAN1900:00:00:00", "1/1/1900"])
def test_date_token_matches_every_spelling_of_its_date(tmp_path, value):
    assert load_column(tmp_path, WIDE_DATE, [value], null_tokens=("1900-01-01",)) == [None]


def test_binary_string_is_text(tmp_path):
    values = pa.array([b"1,250"])
    assert load_column(tmp_path, DOSE, values, decimal_separator=",") == [1250]
    with pytest.raises(LoadError, match="--decimal-separator"):
        load_column(tmp_path, DOSE, values)


def test_mantissa_has_no_thousands_separator(tmp_path):
    assert load_column(tmp_path, DOSE, ["1.500E+02", "25,3"]) == [150_000, 25_300]


@pytest.mark.parametrize(
    ("value", "options"), [("-9.9", {"null_tokens": ("x=-9.9",)}), ("-99.9", {"invalid": "null"})]
)
def test_token_or_invalid_number_proves_no_separator(tmp_path, value, options):
    with pytest.raises(LoadError, match="--decimal-separator"):
        load_rows(write_csv(tmp_path, f"id;x\n1;1,250\n2;{value}\n"), DOSE, **options)


def test_token_is_read_with_the_separator_of_its_file(tmp_path):
    path = write_csv(tmp_path, "id;x\n1;9.999\n2;9,999\n3;2,5\n4;2,5\n")
    assert load_rows(path, DOSE, null_tokens=("x=9.999",)) == [None, 9999, 2500, 2500]


@pytest.mark.parametrize("is_dictionary", [False, True])
@pytest.mark.parametrize("is_int96", [False, True])
def test_timestamp_has_the_date_of_its_zone(tmp_path, is_dictionary, is_int96):
    array = pa.array([1_704_034_800], pa.timestamp("s", "Asia/Tokyo"))
    columns = {"id": [0], "x": array.dictionary_encode() if is_dictionary else array}
    path = write_parquet(tmp_path, columns, use_deprecated_int96_timestamps=is_int96)
    assert load_rows(path, DATE) == [get_days("2024-01-01")]


@pytest.mark.parametrize("is_dictionary", [False, True])
def test_duration_is_not_its_raw_count(tmp_path, is_dictionary):
    array = pa.array([3600], pa.duration("s"))
    with pytest.raises(LoadError, match=r"missing columns: 'x' \(found 'x\.seconds'\)"):
        load_column(tmp_path, DOSE, array.dictionary_encode() if is_dictionary else array)


@pytest.mark.parametrize(
    "declaration", ['type = "boolean"', 'type = "category", values = ["0", "1"]']
)
def test_decimal_with_a_scale_is_a_boolean_or_a_category(tmp_path, declaration):
    values = pa.array([Decimal(0), Decimal(1)], pa.decimal128(38, 10))
    assert load_column(tmp_path, declaration, values) == [0, 1]


def test_gzip_suffix_ignores_case_and_truncation_is_named(tmp_path):
    path = tmp_path / "EXPORT.CSV.GZ"
    load = partial(validate_sources, create_schema(DOSE), [path])
    content = gzip.compress(("id,x\n" + format_rows("{},1", range(50_000))).encode())
    path.write_bytes(content)
    assert load_both_ways(load, path).row_count == 50_000
    for size in (40, len(content) - 100):
        path.write_bytes(content[:size])
        with pytest.raises(LoadError, match=r"EXPORT\.CSV\.GZ is not a readable CSV file"):
            load_both_ways(load, path)


@pytest.mark.parametrize("prefix", ["", "MRN"])
@pytest.mark.parametrize(
    ("first_header", "first_template", "second_header", "second_template"),
    [
        ("id,x,y", "{},E11,A1", "id,y,x", "{},A1,E11"),
        ("id,x,y", "{},E11,A1", "Y,X,ID", "A1,E11,{}"),
        ("id,x,y", "{},E11,A1", "id,z,w", "{},B1,B2"),
        ("id,x,y", "{},E11,A1", "id,x,y,ward", "{},E11,A1,north"),
        ("id;x;y", "{};E11;A1", "id,x,y", "{},E11,A1"),
        ("", "{},E11,A1", "\nid,x,y", "{},E11,A1"),
    ],
)
def test_second_export_neither_drops_nor_swaps_rows(
    tmp_path, prefix, first_header, first_template, second_header, second_template
):
    keys = [f"{prefix}{index}" for index in range(200)]
    text = f"{first_header}\n{format_rows(first_template, keys[:20])}"
    text += f"{second_header}\n{format_rows(second_template, keys[20:])}"
    with pytest.raises(LoadError, match=r"line \d+.*header"):
        validate_csv(tmp_path, text, CODES_SCHEMA, invalid="null")


def test_repeated_header_ignores_case_and_names_can_be_values(tmp_path):
    text = "id,x,y\nP1,x,y\nID,X,Y\nP2,y,x\n"
    assert validate_csv(tmp_path, text, CODES_SCHEMA).row_count == 2


def test_date_order_applies_to_the_token_of_a_typed_date(tmp_path):
    values, tokens = pa.array([datetime.date(1900, 1, 2)]), ("x=02/01/1900",)
    assert load_column(tmp_path, WIDE_DATE, values, null_tokens=tokens, date_order="dmy") == [None]


@pytest.mark.parametrize("title", ["Report 2024,2024-01-01", "Rows:,1", "id,Dose in mg"])
def test_title_as_wide_as_the_header_is_skipped(tmp_path, title):
    assert load_rows(write_csv(tmp_path, f"{title}\nid,x\n7,2\n"), DOSE) == [2000]


@pytest.mark.parametrize("row", ["100,,,", "north,100,2,E11", ",100,2"])
def test_row_of_another_layout_is_no_title(tmp_path, row):
    with pytest.raises(LoadError, match="line 1: this line above the header looks like a row"):
        validate_csv(tmp_path, f"{row}\nid,x\n", create_schema(DOSE))


@pytest.mark.parametrize(("tail", "message"), [('"E1', "not closed"), ("\0" * 50, "bytes are not")])
def test_truncated_file_is_refused(tmp_path, tail, message):
    text = "id,x,note\n" + format_rows("{},1,a", range(200)) + "200,1," + tail
    with pytest.raises(LoadError, match=f"line 202.*{message}"):
        validate_csv(tmp_path, text, create_schema(DOSE))


def test_batch_converts_only_its_own_values_of_a_shared_dictionary():
    texts, _ = encode_dictionary(pa.array(map(str, range(1000))).dictionary_encode()[:2])
    assert texts == ["0", "1", ""]


def test_batches_of_distinct_text_hold_no_copies_of_a_dictionary(tmp_path):
    texts = pa.array([f"{index:040}" for index in range(200_000)])
    source = ParquetSource(
        write_parquet(tmp_path, {"x": texts}),
        None,
        LoadOptions(memory_limit_bytes=256 << 20, threads=4),
    )
    sizes = [batch.table.get_total_buffer_size() for batch in source.read_batches(["x"])]
    assert len(sizes) > 2
    assert sum(sizes) < 1.5 * texts.nbytes


@pytest.mark.parametrize(
    "title",
    [
        "Period,2024-01-01,2024-12-31,,",
        "From,2024-01-01,To,2024-12-31",
        "Generated,2024-01-31,08:30",
        "Diabetes registry,,,,31/01/2024",
        "31/01/2024,Patient export,,",
        ",,2024-01-31,,",
        "Rows: ,1,User:,kim",
        "Diabetes registry,,,Page,1",
        "Hospital,St Mary,Site,12",
        "Diabetes registry,,,2024",
        "Report 12,Ward,4B,2024-01-31",
    ],
)
def test_title_with_dates_or_labelled_numbers_is_skipped(tmp_path, title):
    assert load_rows(write_csv(tmp_path, f"{title}\nid,x\n7,2\n"), DOSE) == [2000]


def test_first_field_can_equal_the_name_of_its_column(tmp_path):
    text = "smoker,id,x\nnever,P1,5\nsmoker,P2,\n"
    assert validate_csv(tmp_path, text, create_schema(DOSE)).row_count == 2


@pytest.mark.parametrize("line", ["ICU 3,3", "Q1-report,2024", "Ward A,2.5"])
def test_line_that_fits_the_columns_is_a_title_only_above_a_wider_header(tmp_path, line):
    with pytest.raises(LoadError, match=r"line 1: .* if it is a title, delete it"):
        load_rows(write_csv(tmp_path, f"{line}\nid,x\n7,2\n"), DOSE)
    assert load_rows(write_csv(tmp_path, f"{line}\nid,x,sex\n7,2,f\n"), DOSE) == [2000]


def test_line_with_a_date_among_numbers_is_a_title(tmp_path):
    text = "Period,2024-01-01,2024-12-31\nid,x,day\n7,2,2024-01-15\n"
    assert load_rows(write_csv(tmp_path, text), DOSE) == [2000]


def test_padded_title_can_have_a_date_above_a_column_of_dates(tmp_path):
    text = "Exported on,2024-01-31,,\nid,birth,x,sex\n7,1980-01-01,2,f\n"
    assert load_rows(write_csv(tmp_path, text), DOSE) == [2000]


def test_unused_parquet_columns_can_share_a_name(tmp_path):
    table = pa.table([[1], [1], ["a"], ["b"]], names=["id", "x", "note", "note"])
    assert load_rows(write_parquet(tmp_path, table), DOSE) == [1000]


@pytest.mark.parametrize("key", ["1001-ICU", "0f8fad5b-d9cb-469f-a165-708677289abe"])
def test_row_with_letters_in_its_key_is_no_caption(tmp_path, key):
    with pytest.raises(LoadError, match="looks like a row"):
        validate_csv(tmp_path, f"{key},45\nid,x\n1,4\n2,4\n", create_schema(DOSE))


def test_one_proof_does_not_make_the_default_separator_ambiguous(tmp_path):
    assert load_column(tmp_path, DOSE, ["1.015", "1.025", "1.02"]) == [1015, 1025, 1020]


def test_row_without_numbers_can_have_the_name_of_the_key(tmp_path):
    text = "id,state,x,asthma\nP1,ID,,asthma\nP2,WA,,\n"
    assert validate_csv(tmp_path, text, create_schema(DOSE)).row_count == 2


def test_second_header_can_start_with_a_name_like_a_key(tmp_path):
    with pytest.raises(LoadError, match="is a header that differs"):
        validate_csv(tmp_path, "id,q1,x\nP1,7,1\nP99,ID,x\n8,P2,1\n", create_schema(DOSE))
