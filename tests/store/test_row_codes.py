"""The limit on one row's codes, which bounds that row's effect on a scan's duration."""

import json
from unittest import mock

import pytest

from stickystats.cluster.network import OperatorClient
from stickystats.query.schema import InvalidSchema, decode_schema, encode_schema, parse_schema
from stickystats.store.ingest import codes
from stickystats.store.ingest.draft.schema import draft_schema
from stickystats.store.ingest.load import validate_sources
from stickystats.store.options import LoadError
from tests.support.loading import write_parquet
from tests.support.network import run_command, start_network, wait_until

CODES = [f"C{index}" for index in range(2000)]


def format_schema(declaration=""):
    columns = 'x = { type = "codes" }\ny = { type = "codes" }'
    return f'dataset = "test"\nkey = "id"\n{declaration}\n[columns]\n{columns}'


def create_schema(declaration=""):
    return parse_schema(format_schema(declaration))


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


def test_draft_keeps_the_columns_and_the_limit_and_warns(source):
    draft = draft_schema([source], key="id")
    schema = parse_schema(draft.text)
    assert schema.max_row_codes == 2000 and [column.name for column in schema.columns] == ["x", "y"]
    assert "more than 2,000 codes" in draft.warnings[0]


def test_default_limit_is_not_encoded():
    assert b"max_row_codes" not in encode_schema(create_schema("max_row_codes = 2000"))


@pytest.mark.parametrize("limit", [0, 100_001])
def test_limit_outside_its_range_is_invalid(limit):
    with pytest.raises(InvalidSchema, match="max_row_codes must be 1 to 100000"):
        create_schema(f"max_row_codes = {limit}")


def test_site_with_an_older_snapshot_rebuilds_it_and_approves_a_higher_limit(tmp_path):
    source = write_parquet(tmp_path, {"id": [1], "x": [CODES], "y": [CODES]})
    (schema_path := tmp_path / "schema.toml").write_text(format_schema())
    with start_network(tmp_path, 1, schema_path=schema_path) as network:
        site_directory = network.directory / "site-01"
        with mock.patch.object(codes, "find_oversized_rows", return_value=[]):  # As in 0.4.0.
            network.publish("site-01", "s1", source)
        network.publish("site-01", "s1", source)
        with pytest.raises(LoadError, match="max_row_codes is 2,000"):
            network.publish("site-01", "s2", source)
        operator = OperatorClient(network.directory / "coordinator")
        operator.extend_schema(create_schema("max_row_codes = 4000"))
        command = ("site", "offers", site_directory)
        (offer,) = wait_until(lambda: json.loads(run_command(*command, "--json").stdout)["offers"])
        assert "WEAKER PRIVACY: max_row_codes is 4,000" in run_command(*command).stdout
        run_command("site", "approve", site_directory, offer["digest"])
        network.publish("site-01", "s2", source)
