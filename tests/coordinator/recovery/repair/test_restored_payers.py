"""A charge that only a restored site reports costs the quota that had paid for it."""

import pytest
from msgspec.structs import replace

from stickystats.protocol.messages import Commit
from stickystats.protocol.repair_messages import ReadCommits
from stickystats.query.identity import get_statistic_id
from tests.coordinator.recovery.repair.test_lying_site import change_answers
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import PROBE_QUERIES, create_admit_command
from tests.support.repair import create_analysts, finish_repair, get_quota_charges, request_as
from tests.support.rollbacks import RestorableCoordinator
from tests.support.site_rollback import restore_site, roll_back_site, save_site

FIRST, SECOND = PROBE_QUERIES[:2]  # Each costs epsilon 0.1.
RESTORED_SITE = "site-a"


@pytest.fixture
def coordinator():
    coordinator = RestorableCoordinator()
    create_analysts(coordinator, "1", "ada", "ben")
    return coordinator


def restore_backup(coordinator, backup):
    site = coordinator.sites[RESTORED_SITE]
    roll_back_site(site, backup)
    restore_site(coordinator, site)


def drop_and_repair(coordinator, disks):
    """Restore the coordinator from `disks`, and drop every site but the restored one."""
    coordinator.sites = {RESTORED_SITE: coordinator.sites[RESTORED_SITE]}
    coordinator.boot_from_disks(disks, is_restore=True, is_cold_start=False)
    finish_repair(coordinator)
    coordinator.change_roster(RESTORED_SITE)
    finish_repair(coordinator)
    assert coordinator.dataset.is_open and coordinator.dataset.accounts[RESTORED_SITE].charged


def repair_from_restored_site(coordinator, disks):
    drop_and_repair(coordinator, disks)
    site_account = coordinator.dataset.accounts[RESTORED_SITE]
    assert site_account.charged == coordinator.sites[RESTORED_SITE].dataset.charged


@pytest.mark.parametrize("restore_count", [1, 2])
@pytest.mark.parametrize("is_first_release_in_backup", [False, True])
def test_published_releases_keep_their_payers(
    coordinator, is_first_release_in_backup, restore_count
):
    site, disks = coordinator.sites[RESTORED_SITE], coordinator.copy_disks()
    backup = save_site(site)
    request_as(coordinator, "ada", FIRST)
    backup = save_site(site) if is_first_release_in_backup else backup
    request_as(coordinator, "ben", FIRST, SECOND)
    for _ in range(restore_count):  # The second restore reads entries that a repair has copied.
        restore_backup(coordinator, backup)
        repair_from_restored_site(coordinator, disks)
        assert get_quota_charges(coordinator, "ada", "ben") == ["0.1", "0.1"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no party has the network snapshot")
def test_release_of_a_lost_roster_keeps_its_payer(coordinator):
    backup, disks = save_site(coordinator.sites[RESTORED_SITE]), coordinator.copy_disks()
    coordinator.change_roster(RESTORED_SITE)
    request_as(coordinator, "ada", FIRST)
    restore_backup(coordinator, backup)
    coordinator.boot_from_disks(disks, is_restore=True)
    finish_repair(coordinator)
    assert get_quota_charges(coordinator, "ada") == ["0.1"]


@pytest.mark.parametrize("is_vote_in_backup", [False, True])
def test_open_decision_keeps_its_payer(coordinator, is_vote_in_backup):
    site, disks = coordinator.sites[RESTORED_SITE], coordinator.copy_disks()
    backup = save_site(site)
    with coordinator.withhold_calls(Commit, *SITE_NAMES) as calls:
        request_as(coordinator, "ada", FIRST)
        backup = save_site(site) if is_vote_in_backup else backup
        site.receive(next(call for recipient, call in calls if recipient is site))
        coordinator.settle_messages()
        restore_backup(coordinator, backup)
        assert site.get_account() == ("0.1", "0")
        repair_from_restored_site(coordinator, disks)
    assert get_quota_charges(coordinator, "ada") == ["0.1"]


def test_first_decided_attempt_pays_although_only_the_other_is_published(coordinator):
    site, disks = coordinator.sites[RESTORED_SITE], coordinator.copy_disks()
    backup = save_site(site)
    with coordinator.withhold_calls(Commit, *SITE_NAMES) as calls:
        request_as(coordinator, "ada", FIRST)
        first_call_ids = {call.call_id for _, call in calls}
        release_id = coordinator.submit(create_admit_command("ben", [FIRST, SECOND])).release_id
        finish_repair(coordinator)
        for recipient, call in list(calls):
            if call.call_id not in first_call_ids:
                recipient.receive(call)
        coordinator.settle_messages()
        assert coordinator.read_document(release_id) and coordinator.machine.state.requests
        restore_backup(coordinator, backup)
        repair_from_restored_site(coordinator, disks)
    assert get_quota_charges(coordinator, "ada", "ben") == ["0.1", "0.1"]


@pytest.mark.parametrize("field", ["analyst", "cost"])
def test_changed_payer_or_cost_charges_no_quota(coordinator, monkeypatch, field):
    def change_record(record):
        if field == "analyst":
            return replace(record, analyst="ben", decision=replace(record.decision, payer="ben"))
        costlier_definition = FIRST.definition.replace(b'"0.1"', b'"0.5"')
        assert costlier_definition != FIRST.definition
        restricted_ids = (get_statistic_id(FIRST.definition),)
        return replace(record, definitions=(costlier_definition,), restricted_ids=restricted_ids)

    backup, disks = save_site(coordinator.sites[RESTORED_SITE]), coordinator.copy_disks()
    request_as(coordinator, "ada", FIRST)
    restore_backup(coordinator, backup)
    change_answers(
        monkeypatch, RESTORED_SITE, ReadCommits, lambda records, _: [*map(change_record, records)]
    )
    drop_and_repair(coordinator, disks)
    assert get_quota_charges(coordinator, "ada", "ben") == ["0", "0"]
