"""Drift, rebinding, copies, erasure and extensions with event tables, on real processes."""

import json

import pytest

from stickystats.cluster.network import OperatorClient
from stickystats.query.schema.model import parse_schema
from tests.support import ages
from tests.support.events.exports import DATE, SCHEMA_TEXT, TEXTS, publish_export
from tests.support.network import run_command, start_network, wait_until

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


def test_copied_store_answers_event_requests(cluster, tmp_path):
    texts = {"labs": OTHER_LABS}
    publish_export(cluster, "site-01", "copy", tmp_path, texts, "--retire-previous")
    for name in cluster.get_names("site-01"):  # Afterwards, every store is a copy from a peer.
        cluster.wipe_node(name)
        cluster.start_all()
        wait_until(lambda name=name: ages.list_stores(cluster, name))
    assert count_patients(cluster) == 3


def test_extension_is_refused_until_every_snapshot_has_it(cluster, tmp_path):
    """It changes the schema, so it is the last test."""
    publish_export(cluster, "site-01", "old", tmp_path / "old")
    additions = f'was_urgent = {{ type = "boolean" }}\n[events.visits]\nstart = {{ {DATE} }}\n'
    operator = OperatorClient(cluster.directory / "coordinator")
    operator.extend_schema(parse_schema(SCHEMA_TEXT + additions))
    texts = {
        "labs": "id,start,code,value,was_urgent\n1,2020-01-15,A1,1,true\n2,2020-01-15,A1,1,false\n",
        "visits": "id,start\n3,2020-01-01\n",
    }
    conditions = ["exists(visits)", "exists(labs l WHERE l.was_urgent)"]
    for site in cluster.sites:
        command = ("site", "offers", cluster.directory / site, "--json")
        (offer,) = wait_until(lambda it=command: json.loads(run_command(*it).stdout)["offers"])
        names = [column["name"] for column in offer["schema"]["columns"]]
        assert names == ["labs.was_urgent", "visits.start"]
        run_command("site", "approve", cluster.directory / site, offer["digest"])
    publish_export(cluster, "site-01", "new", tmp_path / "first", texts)
    budgets = ages.get_settled_budgets(cluster)
    for where in conditions:
        ages.assert_refused(request_count(cluster, where), "site_policy", ["site-02"])
    assert ages.get_settled_budgets(cluster) == budgets
    assert count_patients(cluster) == 2
    publish_export(cluster, "site-02", "new", tmp_path / "second", texts)
    assert [count_patients(cluster, where) for where in conditions] == [1, 1]
