"""Releases that a rollback of the coordinator lost, after the network had changed."""

import json

import pytest

from stickystats.query.schema import parse_schema
from stickystats.site.server.history_server import ReadHistory
from stickystats.steward import restore
from stickystats.steward.client import StewardClient
from stickystats.steward.reconciliation import compare_ledgers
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


def repair_coordinator(network, expected_exit_code=0):
    result = run_command("cluster", "reconcile", network.directory, "--repair", check=False)
    assert result.returncode == expected_exit_code, result.stdout + result.stderr
    return result.stdout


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
    assert network.request_release([statistic], snapshot=releases[1][1]).status == 404
    repair_coordinator(network)
    for release in releases:
        assert_identical(network, *release)
    assert ages.get_settled_budgets(network) == budgets


def test_releases_of_each_roster_are_identical_once_its_change_is_repeated(network):
    """With old disks the coordinator knows of no rollback, so one site's word is not enough."""
    disks = save_group(network, "coordinator")
    changes, releases = [([], ["site-02"]), (["site-02"], [])], []
    for index, change in enumerate(changes):
        change_roster(network, *change)
        releases.append(request_document(network, ages.create_new_count()))
        ages.publish_rows(network, "site-01", f"t{index}", 30 + index)
    budgets = ages.get_settled_budgets(network)

    roll_back_group(network, disks)
    output = repair_coordinator(network, expected_exit_code=1)
    assert "1 committed releases are not recovered: the operator must repeat the change" in output
    assert_identical(network, *releases[1])
    statistic, snapshot, document = releases[0]
    assert network.get_release(json.loads(document)["id"]).status == 404
    response = network.request_release([statistic], snapshot=snapshot)
    assert (response.status, response.json()["code"]) == (409, "snapshot_retired")
    change_roster(network, *changes[0])
    assert_identical(network, *releases[0])
    change_roster(network, *changes[1])
    assert_identical(network, *releases[1])
    repair_coordinator(network)
    assert ages.get_settled_budgets(network) == budgets


def test_snapshot_of_a_lost_schema_version_is_unused_until_it_is_repeated(create_network, tmp_path):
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
    output = repair_coordinator(network, expected_exit_code=1)
    response = network.request_release([statistic])
    assert (response.status, response.json().get("sites")) == (503, ["site-01"]), response.body
    assert "reconcile --repair" in response.json()["detail"]
    assert "2 committed releases are not recovered" in output
    get_operator(network).extend_schema(schema)
    assert ages.get_counts(network.request_release([statistic])) == {"site-01": ("s2", 2)}
    assert "not recovered" not in repair_coordinator(network)
    for release in releases:
        assert_identical(network, *release)


def test_repair_reports_many_releases_in_one_query(network, monkeypatch):
    disks = save_group(network, "coordinator")
    for _ in range(5):
        ages.request_new_counts(network)
    roll_back_group(network, disks)
    monkeypatch.setattr(restore, "CHARGES_PER_COMMAND", 3)
    with StewardClient(network.directory / "site-01") as client, compare_ledgers(client) as result:
        requests, call_leader = [], client.call_leader
        client.call_leader = lambda request: requests.append(request) or call_leader(request)
        restore.repair_coordinator(client, result)
    reports = [request.missing for request in requests if isinstance(request, ReadHistory)]
    assert [len(report.definitions) for report in reports] == [3, 2]
    assert network.get_coordinator_budgets()["site-01"] == network.get_budget("site-01")
