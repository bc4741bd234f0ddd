"""The limit on one row's codes, which bounds that row's effect on a scan's duration."""

import pytest

from stickystats.query.schema import InvalidSchema, decode_schema, encode_schema, parse_schema
from stickystats.store.ingest.draft.schema import draft_schema
from stickystats.store.ingest.load import validate_sources
from stickystats.store.options import LoadError
from tests.support.loading import write_parquet

CODES = [f"C{index}" for index in range(2000)]


def create_schema(declaration=""):
    columns = 'x = { type = "codes" }\ny = { type = "codes" }'
    return parse_schema(f'dataset = "test"\nkey = "id"\n{declaration}\n[columns]\n{columns}')


@pytest.fixture(params=[["A1", "A2"], ["A" * 32 + "1"]], ids=["two codes", "one long code"])
def source(request, tmp_path):
    columns = {"id": [1, 2], "x": [CODES[1:]] * 2, "y": [["A" * 31 + "1"], request.param]}
    return write_parquet(tmp_path, columns)


def test_row_with_too_many_codes_in_all_columns_is_refused(source):
    with pytest.raises(LoadError, match=r"row 2, column 'x': .* 2,001 .* max_row_codes is 2,000"):
        validate_sources(create_schema(), [source])


def test_schema_can_allow_more_codes(source):
    schema = decode_schema(encode_schema(create_schema("max_row_codes = 2001")))
    assert validate_sources(schema, [source]).row_count == 2


def test_draft_keeps_the_columns_and_declares_the_limit(source):
    schema = parse_schema(draft_schema([source], key="id").text)
    assert schema.max_row_codes > 2000 and [column.name for column in schema.columns] == ["x", "y"]


def test_default_limit_is_not_encoded():
    assert b"max_row_codes" not in encode_schema(create_schema("max_row_codes = 2000"))


@pytest.mark.parametrize("limit", [0, 100_001])
def test_limit_outside_its_range_is_invalid(limit):
    with pytest.raises(InvalidSchema, match="max_row_codes must be 1 to 100000"):
        create_schema(f"max_row_codes = {limit}")
