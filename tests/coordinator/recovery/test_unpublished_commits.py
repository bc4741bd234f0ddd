"""A dropped site's commit of a superseded attempt costs its payer's quota."""

import pytest

from stickystats.coordinator.state import commands
from tests.coordinator.recovery.repair.test_restored_sites import CREATE_ANALYST, FIRST
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import DATASET, create_admit_command
from tests.support.coordinator_log import POSITION, SITES, CoordinatorLog
from tests.support.rollbacks import RestorableCoordinator


def settle_attempt(log, request):
    log.decide_release(request.release_id)
    log.change_roster(SITES[:2])
    for site in SITES:
        log.apply_entry(commands.SettleAttempts(site, POSITION, {request.attempt: True}))
    log.finish_sweeps()
    log.publish_release(log.get_final_release(request.release_id).release_id)


def test_commit_of_a_merged_request_costs_the_quota_of_its_last_payer():
    log = CoordinatorLog()
    for name in ("ada", "ben"):
        log.create_analyst(name, "1")
        log.rotate_snapshot(SITES[2], name)
        log.decide_release(log.admit_count({"rho": 1}, name).release_id)
    log.change_roster(SITES[:2])  # Merges the requests, and refunds the reservation of ben.
    log.finish_roster_change()
    log.publish_release(log.admit_count({"rho": 1, "where": "age > 1"}, "ben").release_id)
    log.change_roster(SITES[:1])
    log.restart_replica()
    outcomes = dict.fromkeys(log.machine.state.sites[SITES[1]].unsettled_attempts, True)
    log.apply_entry(commands.SettleAttempts(SITES[1], POSITION, outcomes))
    quotas = log.machine.admission.ledger.quotas
    for name in ("ada", "ben"):
        assert quotas.get_account(name, DATASET).charged == quotas.get_total(name, DATASET)


def test_commit_of_a_dropped_site_counts_towards_the_quota_after_its_return():
    log = CoordinatorLog()
    log.create_analyst("ada", "1")
    settle_attempt(log, log.requests[log.admit_count({"rho": 1}, "ada").release_id])
    log.change_roster(SITES)
    log.finish_roster_change()
    log.publish_release(log.admit_count({"rho": 1}, "ada").release_id)  # Every draw is charged.
    log.rotate_snapshot(SITES[2], "s1")
    refusal = log.admit_count({"rho": 1}, "ada").refusal
    assert refusal is not None and refusal.code == "quota_exceeded"


def test_repair_recovers_the_quota_charge_of_a_settled_commit():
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
