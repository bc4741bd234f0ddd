"""Releases that a rollback of the coordinator lost, after the network had changed."""

import json

import pytest

from stickystats.query.schema.model import parse_schema
from tests.support import ages
from tests.support.network import run_command, wait_until
from tests.support.organisations import approve_all, get_operator, list_approvals
from tests.support.recovery import roll_back_group, save_group, start_ages_network

ARM_SCHEMA_TEXT = """
dataset = "people"
key = "id"

[columns.arm]
type = "category"
values = ["a", "b"]
"""


@pytest.fixture
def network(create_network, tmp_path):
    return start_ages_network(create_network, tmp_path, coordinator_count=1, replica_count=1)


def request_document(network, statistic):
    """Return (statistic, network snapshot id, document)."""
    response = network.request_release([statistic])
    assert response.status == 200, response.body
    return statistic, response.json()["snapshot"], response.body


def assert_identical(network, statistic, snapshot, document):
    assert network.request_release([statistic], snapshot=snapshot).body == document


def wait_for_documents(network, releases):
    def is_recovered(document):
        return network.get_release(json.loads(document)["id"]).body == document

    wait_until(lambda: all(is_recovered(document) for _, _, document in releases))


def approve_offers(network):
    for site in network.sites:
        approve_all(network.directory / site)


def change_roster(network, added_sites, dropped_sites):
    operator = get_operator(network)
    operator.change_roster(network.dataset, added_sites, dropped_sites)
    wait_until(
        lambda: approve_offers(network) or not operator.get_dataset(network.dataset).proposed_roster
    )


def test_releases_between_rotations_are_identical_after_a_repair(network):
    disks = save_group(network, "coordinator")
    statistic = ages.create_new_count()
    releases = [request_document(network, statistic)]
    for site, snapshot in [("site-01", "s2"), ("site-02", "s2"), ("site-01", "s3")]:
        ages.publish_rows(network, site, snapshot, 30 + len(releases))
        releases.append(request_document(network, statistic))
    budgets = ages.get_settled_budgets(network)

    roll_back_group(network, disks)
    wait_for_documents(network, releases)
    for release in releases:
        assert_identical(network, *release)
    assert ages.get_settled_budgets(network) == budgets


def test_releases_of_each_roster_are_identical(network):
    disks = save_group(network, "coordinator")
    changes, releases = [([], ["site-02"]), (["site-02"], [])], []
    for index, change in enumerate(changes):
        change_roster(network, *change)
        releases.append(request_document(network, ages.create_new_count()))
        ages.publish_rows(network, "site-01", f"t{index}", 30 + index)
    budgets = ages.get_settled_budgets(network)

    roll_back_group(network, disks)
    wait_for_documents(network, releases)
    for release in releases:
        assert_identical(network, *release)
    assert ages.get_settled_budgets(network) == budgets


def test_lost_schema_version_is_recovered(create_network, tmp_path):
    (schema_path := tmp_path / "people.schema.toml").write_text(ARM_SCHEMA_TEXT)
    (source := tmp_path / "rows.csv").write_text("id,arm\n1,a\n2,b\n3,c\n")
    options = {"coordinator_count": 1, "replica_count": 1, "budget": ages.BUDGET}
    network = create_network(site_count=1, schema_path=schema_path, **options)
    disks = save_group(network, "coordinator")
    schema = parse_schema(ARM_SCHEMA_TEXT.replace('"b"', '"b", "c"'))
    get_operator(network).extend_schema(schema)
    wait_until(lambda: list_approvals(network.directory / "site-01"))
    approve_offers(network)
    statistic, releases = {**ages.create_new_count(), "where": "arm <> 'a'"}, []
    for snapshot in ("s1", "s2"):
        network.publish("site-01", snapshot, source)
        releases.append(request_document(network, statistic))

    roll_back_group(network, disks)
    wait_for_documents(network, releases)
    assert ages.get_counts(network.request_release([statistic])) == {"site-01": ("s2", 2)}
    for release in releases:
        assert_identical(network, *release)


def test_repair_names_an_absent_site_and_continues_when_it_connects(network):
    disks, directory = save_group(network, "coordinator"), network.directory / "coordinator"
    releases = [request_document(network, ages.create_new_count()) for _ in range(5)]
    budgets = ages.get_settled_budgets(network)
    network.kill_node("site-02-r1")
    roll_back_group(network, disks)
    result = run_command("network", "repair", directory, check=False)
    assert result.returncode == 1
    assert "site-02 must be connected and serving" in result.stdout
    for _, _, document in releases:
        response = network.get_release(json.loads(document)["id"], 0)
        assert response.status == 503 and "site-02" in response.json()["detail"]
    run_command("cluster", "reconcile", network.directory / "site-01")
    assert network.request_release([ages.create_new_count()], 0).status == 503
    network.start_node("site-02-r1")
    wait_for_documents(network, releases)
    run_command("network", "repair", directory)
    assert ages.get_settled_budgets(network) == budgets
