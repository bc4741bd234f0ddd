"""Drift, rebinding and erasure with event tables, on real processes."""

import pytest

from tests.support import ages
from tests.support.events.exports import SCHEMA_TEXT, TEXTS, publish_export
from tests.support.network import start_network

OTHER_LABS = TEXTS["labs"] + "3,2022-01-01,A1,5\n"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("events")
    (schema_path := directory / "schema.toml").write_text(SCHEMA_TEXT)
    with start_network(directory, 2, ages.BUDGET, schema_path) as network:
        publish_export(network, "site-02", "base", directory / "export")
        yield network


def request_count(network, where="exists(labs)"):
    return network.request_release([ages.create_new_count() | {"where": where}])


def count_patients(network, where="exists(labs)"):
    return ages.get_counts(request_count(network, where))["site-01"][1]


def test_changed_event_file_is_drift_and_only_equal_events_rebind(cluster, tmp_path):
    publish_export(cluster, "site-01", "drift", tmp_path)
    (tmp_path / "labs.csv").write_text(OTHER_LABS)
    ages.assert_refused(request_count(cluster, "age > 0"), "data_drift", ["site-01"])
    result = publish_export(
        cluster, "site-01", "drift", tmp_path, {"labs": OTHER_LABS}, check=False
    )
    assert result.returncode and "bound to other rows" in result.stderr
    header, *lines = TEXTS["labs"].splitlines()
    texts = {"labs": "\n".join([header, *reversed(lines)])}
    assert "Rebound" in publish_export(cluster, "site-01", "drift", tmp_path, texts).stdout
    assert count_patients(cluster, "age > 0") == 3


def test_retirement_erases_every_copy(cluster, tmp_path):
    publish_export(cluster, "site-01", "erased", tmp_path / "old", {"labs": OTHER_LABS})
    names = cluster.get_names("site-01")
    stores = [path for name in names for path in ages.list_stores(cluster, name)]
    publish_export(cluster, "site-01", "kept", tmp_path / "new", None, "--retire-previous")
    assert stores and not any(path.exists() for path in stores)
    assert not list((cluster.directory / "site-01").rglob(".load-*"))
