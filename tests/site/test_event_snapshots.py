"""Snapshots that lack an event table, on real processes."""

import pytest

from stickystats.client.errors import SitePolicy
from tests.support.events.exports import SCHEMA_TEXT, publish_export
from tests.support.network import start_network


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("events")
    (schema_path := directory / "schema.toml").write_text(SCHEMA_TEXT)
    with start_network(directory, 2, "rho=1000000", schema_path) as network:
        publish_export(network, "site-02", "base", directory / "export")
        yield network


def test_missing_table_is_refused_without_charge(cluster, tmp_path):
    arguments = {"labs": None}, "--missing-table=labs"
    assert "labs: missing" in publish_export(cluster, "site-01", "m1", tmp_path, *arguments).stdout
    draws = [[entry.draw for entry in cluster.get_ledger(site)] for site in cluster.sites]
    with (
        cluster.create_client() as client,
        pytest.raises(SitePolicy, match=r"site-01: snapshot m1 .* without the event table labs"),
    ):
        client.count("clinical", where="exists(labs)", rho="1")
    statistic = {"kind": "count", "where": "exists(labs)", "rho": "1"}
    body = {"dataset": "clinical", "statistics": [statistic]}
    assert b"without the event table labs" in cluster.call_api("POST", "/v1/estimates", body).body
    assert [[entry.draw for entry in cluster.get_ledger(site)] for site in cluster.sites] == draws
    assert cluster.request_release([{"kind": "count", "rho": "1"}]).status == 200

    publish_export(cluster, "site-01", "m2", tmp_path)
    assert b"without the event table" not in cluster.call_api("POST", "/v1/estimates", body).body
