"""Every site commits a release, the coordinator reboots, and a drop ends it before its document.

The disks are current, so none of the limits of a rollback applies.
"""

import json
from contextlib import contextmanager
from decimal import Decimal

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


def request_count(coordinator, output, min_age=1, key="key"):
    cost = {"rho": QUOTA} if output == "pooled" else {"epsilon": "0.1"}
    statistic = {"kind": "count", "where": f"age >= {min_age}"} | cost
    body = {"dataset": DATASET, "output": output, "statistics": [statistic]}
    command = build_admit_command(coordinator, body, "ada", key)
    return coordinator.apply_command(command).release_id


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
    if output == "pooled":
        roster_id = coordinator.dataset.proposed_roster_id
        coordinator.apply_command(commands.AbandonReleases(DATASET, roster_id, (release_id,)))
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


def test_late_document_of_an_abandoned_release_overspends_no_quota():
    with drop_site_after_reboot("pooled") as (coordinator, release_id):
        assert get_quota_charges(coordinator, "ada") == ["0"]
        assert coordinator.read_document(request_count(coordinator, "pooled", 3, "other key"))
    assert coordinator.read_document(release_id)
    assert Decimal(*get_quota_charges(coordinator, "ada")) <= Decimal(QUOTA)


def test_late_document_and_its_successor_have_the_same_values():
    with drop_site_after_reboot("sites") as (coordinator, release_id):
        successor_id = coordinator.machine.get_release(release_id).release_id
        successor = coordinator.read_document(successor_id)
    assert coordinator.read_document(successor_id) == successor
    values = get_site_values(coordinator.read_document(release_id))
    assert values.pop(DROPPED_SITE) and values == get_site_values(successor)
