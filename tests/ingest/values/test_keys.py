"""Keys have one format, or match a steward's pattern."""

import hashlib
import random
import re
import uuid
from decimal import Decimal

import pyarrow as pa
import pytest

from stickystats.ingest.load import validate_sources
from stickystats.ingest.values.key_formats import OTHER_FORMAT, suggest_pattern
from stickystats.store.options import LoadError, LoadOptions
from tests.support.loading import create_schema, write_csv, write_parquet

SCHEMA = create_schema('type = "boolean"')


def compute_digest(number):
    return hashlib.sha256(str(number).encode()).hexdigest()


def format_uuid(number):
    return str(uuid.UUID(compute_digest(number)[:32]))


KEY_FORMATS = {
    "integer": str,
    "signed": lambda number: str(number * (-1) ** number),
    "padded": "{:07}".format,
    "overflowing padding": "P{:02}".format,
    "prefixed": "MRN-{}".format,
    "site and serial": lambda number: f"{['BOS', 'NYC'][number % 2]}_{number % 12:02}_{number}",
    "year and serial": "2019/{:05}".format,
    "NHS number": lambda number: f"943 {number % 1000:03} {number:04}",
    "not ASCII": "患者{}".format,
    "letters": lambda number: "".join(chr(97 + int(digit)) for digit in f"{number:04}"),
    "UUID": format_uuid,
    "GUID": lambda number: f"{{{format_uuid(number).upper()}}}",
    "hash": compute_digest,
    "prefixed hash": lambda number: "PAT" + compute_digest(number)[:8],
}


def load_keys(directory, keys, **options):
    path = write_csv(directory, "id,x\n" + "".join(f'"{key}",yes\n' for key in keys))
    return validate_sources(SCHEMA, [path], LoadOptions(**options))


@pytest.mark.parametrize("format_name", KEY_FORMATS)
@pytest.mark.parametrize("row_count", [1, 2, 12, 1500])
def test_keys_of_one_format_load_as_they_are_written(tmp_path, format_name, row_count):
    keys = list(map(KEY_FORMATS[format_name], range(row_count)))
    report = load_keys(tmp_path, keys)
    assert report.row_count == row_count
    assert report.fingerprint == load_keys(tmp_path, keys, key_pattern=".+").fingerprint


@pytest.mark.parametrize("format_name", KEY_FORMATS)
def test_no_person_loads_under_two_spellings(tmp_path, format_name):
    conversions = [
        str.upper,
        str.lower,
        str.title,
        *(it.format for it in ["0{}", "+{}", "'{}", "b'{}'", "{{{}}}", "\ufeff{}", "ID{}"]),
        *(it.format for it in ["Patient/{}", "urn:uuid:{}", "HIVE:{}"]),
        lambda key: re.sub(r"[\W_]", "", key) if key[0] != "-" else key,
        lambda key: re.sub(r"(?<![0-9])0+(?=[0-9])", "", key),
    ]
    generator = random.Random(format_name)
    for convert_key in conversions:
        for row_count, repeat_count in [(1, 1), (30, 1), (30, 30), (1500, 1)]:
            keys = list(map(KEY_FORMATS[format_name], generator.sample(range(9999), row_count)))
            keys += map(convert_key, keys[:repeat_count])
            generator.shuffle(keys)
            with pytest.raises(LoadError, match=f"{OTHER_FORMAT}|is a reference|is repeated"):
                load_keys(tmp_path, keys)


@pytest.mark.parametrize(
    "key", ["Summe", "TOTAL", "60 patients", "N = 60", "7 Total", "FY2024", "10,000", "010000"]
)
def test_error_locates_the_key_of_another_format(tmp_path, key):
    message = f"source.csv, row 1 (line 2), column 'id': the key {key!r} {OTHER_FORMAT}"
    with pytest.raises(LoadError, match=re.escape(message) + ".*--key-pattern.*\n    1 value"):
        load_keys(tmp_path, [key, *range(10_000, 10_060)])


def test_padding_that_only_one_key_shows_is_found(tmp_path):
    assert load_keys(tmp_path, map("{:04}".format, range(999, 12_000))).row_count == 11_001


def test_format_is_common_to_all_files(tmp_path):
    columns = {"id": [7, 8], "x": [True, True]}
    paths = [write_parquet(tmp_path, columns), write_csv(tmp_path, "id,x\n007,no")]
    with pytest.raises(LoadError, match=f"source.csv, row 1.*'007' {OTHER_FORMAT}"):
        validate_sources(SCHEMA, paths)


@pytest.mark.parametrize(
    "keys", [["99999", "1e+05", "100001"], ["1.0E7", "1.1E7"], ["1.23457E+11", "1.23458E+11"]]
)
def test_key_with_an_exponent_is_refused(tmp_path, keys):
    with pytest.raises(LoadError, match="has an exponent"):
        load_keys(tmp_path, keys)


@pytest.mark.parametrize("data_type", [pa.float64(), pa.decimal128(38, 10), pa.uint8()])
def test_type_of_a_numeric_key_is_no_part_of_its_spelling(tmp_path, data_type):
    keys = pa.array([Decimal(0), Decimal(10)]).cast(data_type)
    report = validate_sources(SCHEMA, [write_parquet(tmp_path, {"id": keys, "x": [True, True]})])
    assert report.fingerprint == load_keys(tmp_path, [" 0 ", "10.0"]).fingerprint


@pytest.mark.parametrize("format_id", [str, format_uuid, lambda it: f"e{'aB.'[it % 3] * it}3"])
@pytest.mark.parametrize(
    "templates",
    [
        ["Patient/{}"],
        ["urn:uuid:{}"],
        ["{}", "Patient/{}", "urn:uuid:{}"],
        ["{}"] * 29 + ["https://example.org/fhir/Patient/{}/_history/2"],
    ],
)
def test_references_load_with_the_pattern_that_the_error_gives(tmp_path, format_id, templates):
    ids = list(map(format_id, range(30)))
    keys = [templates[index % len(templates)].format(key) for index, key in enumerate(ids)]
    with pytest.raises(LoadError, match="is a reference") as error_info:
        load_keys(tmp_path, keys)
    pattern = re.search("--key-pattern '(.*)'", str(error_info.value))[1]
    expected = load_keys(tmp_path, ids, key_pattern=".+").fingerprint
    assert load_keys(tmp_path, keys, key_pattern=pattern).fingerprint == expected
    with pytest.raises(LoadError, match="is repeated"):
        load_keys(tmp_path, [*keys, ids[-1]], key_pattern=pattern)
    with pytest.raises(LoadError, match=r"row 31.*does not match the pattern"):
        load_keys(tmp_path, [*keys, "Group/77"], key_pattern=pattern)
    assert suggest_pattern(pa.array(ids)) is None


def test_pattern_matches_whole_keys_and_only_its_named_group_extracts(tmp_path):
    pattern = "(case|control)_[0-9]|[0-9]"
    assert load_keys(tmp_path, ["case_1", "case_2", "1"], key_pattern=pattern).row_count == 3
    with pytest.raises(LoadError, match="'case_12' does not match"):
        load_keys(tmp_path, ["case_12"], key_pattern=pattern)


@pytest.mark.parametrize(
    ("key", "pattern", "message"),
    [
        ("7", "[0-9", "not a valid RE2 expression"),
        ("7", "7)|(8", "not a valid RE2 expression"),
        ("7", "()" * 9 + "(?P<key>7)", "too many groups"),
        ("7", "7|P(?P<key>8)", "'7' leaves the group 'key' empty"),
        ("a" * 1001, None, "more than 1,000 bytes"),
    ],
)
def test_unusable_pattern_or_key_is_refused(tmp_path, key, pattern, message):
    with pytest.raises(LoadError, match=message):
        load_keys(tmp_path, [key], key_pattern=pattern)


def test_bound_snapshot_is_checked_only_by_its_fingerprint(tmp_path):
    keys = ["7", "007", "Total"]
    expected = load_keys(tmp_path, keys, key_pattern=".+", exact_spelling_columns=("id",))
    assert load_keys(tmp_path, keys, is_rebinding=True).fingerprint == expected.fingerprint
