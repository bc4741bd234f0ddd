"""The totals view, through HTTP and the Python client."""

import pickle

import pytest
import zstandard

from stickystats import Client, Release
from stickystats.client.errors import ConfigurationError, UnsupportedFormat
from tests.support.api import build_count, check_problem
from tests.support.documents import remove_site_values
from tests.support.network import start_network

LARGE_HISTOGRAM = {
    "kind": "histogram",
    "by": [
        {"column": "age", "edges": list(range(101))},
        {"column": "bmi", "edges": list(range(15, 60))},
    ],
    "rho": "0.01",
}


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("totals")
    with start_network(directory, replica_count=1, coordinator_count=1) as network:
        network.publish_all()
        yield network


@pytest.mark.parametrize("statistic", [build_count(30, "0.01"), LARGE_HISTOGRAM])
def test_post_and_get_return_the_same_totals(network, statistic):
    body = {"dataset": "patients", "statistics": [statistic]}
    pending = network.call_api("POST", "/v1/releases?wait=0&view=totals", body)
    assert pending.status == 202
    totals = network.call_api("GET", location := pending.headers["Location"])
    assert totals.json() == remove_site_values(network.request_release([statistic]).json())
    assert network.call_api("POST", "/v1/releases?view=totals", body).body == totals.body
    compressed = network.call_api("GET", location, headers={"Accept-Encoding": "zstd"})
    assert zstandard.decompress(compressed.body) == totals.body


def test_unknown_view_is_refused_before_admission(network):
    budgets = network.get_coordinator_budgets()
    body = {"dataset": "patients", "statistics": [build_count(31, "0.01")]}
    check_problem(network.call_api("POST", "/v1/releases?view=total", body), 400, "invalid_request")
    assert network.get_coordinator_budgets() == budgets
    with pytest.raises(ConfigurationError, match="view must be full or totals"):
        Client.from_config(network.client_config_path, view="total")


def test_client_fetches_site_values_on_first_use(network, monkeypatch):
    fetched_ids, fetch_document = [], Client._fetch_document

    def record_fetch(client, release_id):
        fetched_ids.append(release_id)
        return fetch_document(client, release_id)

    monkeypatch.setattr(Client, "_fetch_document", record_fetch)
    with Client.from_config(network.client_config_path, view="totals") as client:
        release = client.mean("patients", "bmi", by=["sex"], rho="0.01")
        expected = Release(network.get_release(release.id).body)
        assert str(release.to_table()) == str(expected.to_table())
        assert not fetched_ids
        [result], [expected_result] = release.statistics, expected.statistics
        assert result.sites == expected_result.sites
        assert str(result.get_totals()) == str(expected_result.get_totals())
        assert release.verify()
        assert pickle.loads(pickle.dumps(release)) == expected
        assert fetched_ids == [release.id]
    loaded = Release(network.call_api("GET", f"/v1/releases/{release.id}?view=totals").body)
    assert loaded.statistics[0].pooled == result.pooled
    with pytest.raises(UnsupportedFormat, match="totals view"):
        loaded.to_table(include_sites=True)
