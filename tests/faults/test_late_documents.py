"""Every site commits a release, the coordinator reboots, and a drop ends it before its document.

The disks are current, so none of the limits of a rollback applies.
"""

import json
from contextlib import contextmanager

from stickystats.coordinator.state import commands
from stickystats.protocol.document import expand_document
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import DATASET
from tests.support.coordinator_log import build_admit_command
from tests.support.repair import (
    commit_without_document,
    create_analysts,
    create_pooled_coordinator,
    finish_repair,
    get_quota_charges,
)

QUOTA = "0.005"  # The cost of one count.
DROPPED_SITE = SITE_NAMES[2]


def build_count_command(coordinator, output, min_age, key):
    cost = {"rho": QUOTA} if output == "pooled" else {"epsilon": "0.1"}
    statistic = {"kind": "count", "where": f"age >= {min_age}"} | cost
    body = {"dataset": DATASET, "output": output, "statistics": [statistic]}
    return build_admit_command(coordinator, body, "ada", key)


def request_count(coordinator, output, key="key"):
    return coordinator.apply_command(build_count_command(coordinator, output, 1, key)).release_id


def get_site_values(stored_document):
    return json.loads(expand_document(stored_document))["statistics"][0]["sites"]


@contextmanager
def drop_site_after_reboot(output):
    """Yield the coordinator and the id of the ended release. The site returns on exit."""
    coordinator = create_pooled_coordinator()
    create_analysts(coordinator, QUOTA, "ada")
    release_id = commit_without_document(coordinator, lambda: request_count(coordinator, output))
    coordinator.boot_from_disks(coordinator.copy_disks(), silent_site=DROPPED_SITE)
    dropped_site = coordinator.sites.pop(DROPPED_SITE)
    coordinator.apply_command(commands.ConfirmSites(()))
    coordinator.apply_command(commands.ProposeRoster(DATASET, SITE_NAMES[:2]))
    coordinator.approve_offers()
    finish_repair(coordinator)
    assert coordinator.read_document(release_id) is None
    yield coordinator, release_id
    coordinator.sites[DROPPED_SITE] = dropped_site
    finish_repair(coordinator)


def test_late_document_charges_no_site_and_no_quota_again():
    with drop_site_after_reboot("sites") as (coordinator, release_id):
        accounts = coordinator.get_site_accounts()
    assert coordinator.read_document(release_id)
    assert accounts.items() <= coordinator.get_site_accounts().items()
    assert coordinator.get_coordinator_accounts() == coordinator.get_site_accounts()
    assert get_quota_charges(coordinator, "ada") == [QUOTA]


def test_late_document_of_a_pooled_release_overspends_no_quota():
    with drop_site_after_reboot("pooled") as (coordinator, release_id):
        assert get_quota_charges(coordinator, "ada") == [QUOTA]
        command = build_count_command(coordinator, "pooled", 3, "other key")
        assert coordinator.submit(command).refusal.code == "quota_exceeded"
    assert coordinator.read_document(release_id)
    assert get_quota_charges(coordinator, "ada") == [QUOTA]


def test_late_document_and_the_release_of_the_remaining_sites_have_the_same_values():
    with drop_site_after_reboot("sites") as (coordinator, release_id):
        retry_id = request_count(coordinator, "sites", key="other key")
        retry = coordinator.read_document(retry_id)
    assert coordinator.read_document(retry_id) == retry
    values = get_site_values(coordinator.read_document(release_id))
    assert values.pop(DROPPED_SITE) and values == get_site_values(retry)
    assert get_quota_charges(coordinator, "ada") == [QUOTA]
