"""A decided release that a drop closes costs its payer's quota, also at the dropped site."""

import pytest

from tests.coordinator.recovery.repair.test_restored_sites import CREATE_ANALYST, FIRST
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import DATASET, create_admit_command
from tests.support.coordinator_log import SITES, CoordinatorLog
from tests.support.rollbacks import RestorableCoordinator


def test_requests_that_differ_only_at_the_dropped_site_keep_their_payers():
    log = CoordinatorLog()
    for name in ("ada", "ben"):
        log.create_analyst(name, "1")
        log.rotate_snapshot(SITES[2], name)
        log.decide_release(log.admit_count({"rho": 1}, name).release_id)
    log.change_roster(SITES[:2])
    log.finish_roster_change()
    log.restart_replica()
    for name, expected_sites in (("ada", SITES), ("ben", SITES[2:])):
        total = log.machine.admission.ledger.quotas.get_total(name, DATASET)
        charges = log.machine.archive.get_quota_charges(name, DATASET)
        assert [charges.get(site, 0) for site in SITES] == [
            total if site in expected_sites else 0 for site in SITES
        ]


def test_commit_of_a_dropped_site_counts_towards_the_quota_after_its_return():
    log = CoordinatorLog()
    log.create_analyst("ada", "1")
    log.decide_release(log.admit_count({"rho": 1}, "ada").release_id)
    log.change_roster(SITES[:2])
    log.finish_roster_change()
    log.change_roster(SITES)
    log.finish_roster_change()
    assert log.admit_count({"rho": 1}, "ada").refusal is None  # Every draw is charged.
    log.rotate_snapshot(SITES[2], "s1")
    refusal = log.admit_count({"rho": 1}, "ada").refusal
    assert refusal is not None and refusal.code == "quota_exceeded"


def test_repair_recovers_the_quota_charge_at_a_dropped_site():
    coordinator = RestorableCoordinator()
    coordinator.apply_command(CREATE_ANALYST)
    dropped_name, *remaining_names = SITE_NAMES
    site = coordinator.sites[dropped_name]

    def get_quota_charge():
        return coordinator.machine.archive.get_quota_charges("ada", DATASET).get(dropped_name, 0)

    with coordinator.roll_back_on_exit():
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(coordinator.application, "finish_assembly", lambda *arguments: None)
            coordinator.apply_command(create_admit_command("ada", [FIRST]))
        coordinator.change_roster(*remaining_names)
        assert get_quota_charge() == site.dataset.charged > 0
    assert get_quota_charge() == site.dataset.charged
