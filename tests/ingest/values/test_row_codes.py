"""The limit on one row's codes, which bounds that row's effect on a scan's duration."""

import json
from unittest import mock

import pytest

from stickystats.cluster.network import OperatorClient
from stickystats.ingest import table
from stickystats.ingest.draft.schema import draft_schema
from stickystats.ingest.load import validate_sources
from stickystats.ingest.values import codes
from stickystats.query.schema.model import InvalidSchema, decode_schema, encode_schema, parse_schema
from stickystats.store.options import LoadError
from tests.support.loading import write_parquet
from tests.support.network import run_command, start_network, wait_until

CODES = [f"CODE{index}" for index in range(2000)]


def format_schema(declaration=""):
    columns = 'x = { type = "codes", pattern = ".+" }\ny = { type = "codes", pattern = ".+" }'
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


@pytest.fixture(params=[["A1", "A2"], ["A" * 32 + "1"]], ids=["two codes", "one long code"])
def unique_source(request, tmp_path):
    """Row 3 has 251 unique codes: 1 in x and 250 in y. Row 1 has some of the latter, but in x."""
    columns = {
        "id": [1, 2, 3],
        "x": [CODES[:250], [], ["B1"]],
        "y": [[], CODES[248:1000], CODES[:1000] + request.param],
    }
    return write_parquet(tmp_path, columns)


def test_row_with_too_many_unique_codes_is_refused(unique_source):
    expected = r"row 3, column 'y': .* 251 codes that no other .* is 250 .* max_row_codes = 2008"
    with pytest.raises(LoadError, match=expected):
        validate_sources(create_schema(), [unique_source])


def test_schema_can_allow_more_unique_codes(unique_source):
    with pytest.raises(LoadError, match="the limit is 250"):
        validate_sources(create_schema("max_row_codes = 2007"), [unique_source])
    assert validate_sources(create_schema("max_row_codes = 2008"), [unique_source]).row_count == 3


def test_unique_code_limit_is_per_row(tmp_path):
    rows = [CODES[:250], CODES[250:500]]
    source = write_parquet(tmp_path, {"id": [1, 2], "x": rows, "y": [["A1"]] * 2})
    assert validate_sources(create_schema(), [source]).row_count == 2


def test_code_is_shared_across_sources_but_not_by_repetition_in_a_row(tmp_path):
    sources = [tmp_path / "first.csv", tmp_path / "second.csv"]
    for key, path in enumerate(sources):
        path.write_text(f"id,x,y\n{key},{'|'.join(CODES * 2)},\n")
    assert validate_sources(create_schema(), sources).row_count == 2
    with pytest.raises(LoadError, match="2,000 codes that no other row has"):
        validate_sources(create_schema(), sources[:1])


def test_draft_keeps_a_column_with_too_many_unique_codes_and_warns(tmp_path):
    source = write_parquet(tmp_path, {"id": [1, 2], "x": [CODES, CODES[251:]]})
    draft = draft_schema([source], key="id")
    assert [column.name for column in parse_schema(draft.text).columns] == ["x"]
    assert "more than 250 in one column that no other row has" in draft.warnings[0]


def test_default_limit_is_not_encoded():
    assert b"max_row_codes" not in encode_schema(create_schema("max_row_codes = 2000"))


@pytest.mark.parametrize("limit", [0, 100_001])
def test_limit_outside_its_range_is_invalid(limit):
    with pytest.raises(InvalidSchema, match="max_row_codes must be 1 to 100000"):
        create_schema(f"max_row_codes = {limit}")


def test_site_with_an_older_snapshot_rebuilds_it_and_approves_a_higher_limit(tmp_path):
    source = write_parquet(tmp_path, {"id": [1, 2], "x": [CODES] * 2, "y": [CODES, CODES[500:]]})
    (schema_path := tmp_path / "schema.toml").write_text(format_schema())
    with start_network(tmp_path, 1, schema_path=schema_path) as network:
        site_directory = network.directory / "site-01"
        with (  # As in 0.4.0.
            mock.patch.object(codes, "find_oversized_rows", return_value=[]),
            mock.patch.object(table, "_find_unique_code_problems", return_value=[]),
        ):
            network.publish("site-01", "s1", source)
        network.publish("site-01", "s1", source)
        with pytest.raises(LoadError, match=r"(?s)max_row_codes is 2,000.*the limit is 250"):
            network.publish("site-01", "s2", source)
        operator = OperatorClient(network.directory / "coordinator")
        operator.extend_schema(create_schema("max_row_codes = 4000"))
        command = ("site", "offers", site_directory)
        (offer,) = wait_until(lambda: json.loads(run_command(*command, "--json").stdout)["offers"])
        assert "WEAKER PRIVACY: max_row_codes is 4,000" in run_command(*command).stdout
        run_command("site", "approve", site_directory, offer["digest"])
        network.publish("site-01", "s2", source)
