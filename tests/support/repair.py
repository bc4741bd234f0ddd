"""Scenarios and assertions for repairs of a `RestorableCoordinator`."""

import pytest

from stickystats.coordinator.state import commands
from stickystats.privacy.amounts import format_amount
from tests.simulation.fixtures import DATASET, create_admit_command
from tests.simulation.test_pooled import set_max_colluding
from tests.support.coordinator_log import build_admit_command
from tests.support.rollbacks import RestorableCoordinator


def publish_documents(coordinator, queries, dataset=DATASET):
    release_ids = [coordinator.request_release(query, dataset) for query in queries]
    documents = {item: coordinator.read_document(item) for item in release_ids}
    assert all(documents.values())
    return documents


def finish_repair(coordinator, silent_site=None):
    """Advance the clocks past every timeout of a repair."""
    for _ in range(15):
        coordinator.settle_messages(silent_site)


def request_repair(coordinator, site="", silent_site=None):
    """Return the report for the steward of `site`, or for the operator if it is empty."""
    request_id = int(coordinator.now_ms)
    for _ in range(200):
        if report := coordinator.application.repairs.poll_request(
            site, request_id, coordinator.now_ms
        ):
            return report
        coordinator.exchange_messages(500, silent_site)
    raise AssertionError("the repair did not finish in 200 polls")


def assert_recovered(coordinator, documents):
    """Assert that the repair needs no command, and charges no site again."""
    charges = {key: charged for key, (charged, _) in coordinator.get_site_accounts().items()}
    finish_repair(coordinator)
    assert {item: coordinator.read_document(item) for item in documents} == documents
    expected = {key: (charged, 0) for key, charged in charges.items()}
    assert coordinator.get_coordinator_accounts() == coordinator.get_site_accounts() == expected
    assert request_repair(coordinator).problems == ()


def create_analysts(coordinator, quota, *names):
    for name in names:
        command = commands.CreateAnalyst(name, name.encode(), quota={DATASET: quota})
        coordinator.apply_command(command)


def request_as(coordinator, analyst, *queries):
    return coordinator.apply_command(create_admit_command(analyst, queries)).release_id


def get_quota_charges(coordinator, *names):
    get_account = coordinator.machine.admission.ledger.quotas.get_account
    return [format_amount(get_account(name, DATASET).charged) for name in names]


def admit_count(coordinator, output):
    cost = {"rho": "0.005"} if output == "pooled" else {"epsilon": "0.1"}
    statistic = {"kind": "count", "where": "age >= 1"} | cost
    body = {"dataset": DATASET, "output": output, "statistics": [statistic]}
    return coordinator.submit(build_admit_command(coordinator, body, key="key")).release_id


def commit_without_document(coordinator, action):
    """Run `action` while every site can commit, and nothing is published. Return its result."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(coordinator.application, "finish_assembly", lambda *arguments: None)
        result = action()
        coordinator.settle_messages()
    return result


def create_pooled_coordinator():
    coordinator = RestorableCoordinator("rho")
    for site in coordinator.sites.values():
        set_max_colluding(site, 0)
    coordinator.settle_messages()
    return coordinator
