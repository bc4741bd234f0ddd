"""A repair charges quota for a lost commit unless the coordinator aborted it without a payer."""

import pytest
from msgspec.structs import replace

from stickystats.coordinator.recovery.suspension import record_rollback
from stickystats.coordinator.state import commands
from stickystats.protocol.messages import Refusal
from tests.coordinator.test_successive_restores import CREATE_ANALYST, FIRST, report_charges
from tests.simulation.attempt_calls import Abort, Commit
from tests.simulation.direct import SITE_NAMES, create_prepare
from tests.simulation.fixtures import DATASET, create_admit_command
from tests.site.test_site_restore import list_audit_records
from tests.support.coordinator_log import POSITION, SITES, CoordinatorLog
from tests.support.rollbacks import RestorableCoordinator


@pytest.mark.parametrize("is_aborted", [False, True])
def test_commit_that_a_drop_superseded_costs_no_quota_after_a_repair(is_aborted):
    coordinator = RestorableCoordinator()
    coordinator.apply_command(CREATE_ANALYST)
    site, attempt = coordinator.sites["site-a"], coordinator.machine.state.last_attempt + 1
    calls = [replace(create_prepare(attempt, [FIRST]), analyst="ada"), Commit(DATASET, attempt)]
    for call in calls + [Abort(DATASET, attempt)] * 2 * is_aborted:
        site.send_calls(call)
    report_charges(coordinator, site)
    assert coordinator.dataset.accounts[site.name].charged == site.dataset.charged > 0
    account = coordinator.machine.admission.ledger.quotas.get_account("ada", DATASET)
    assert account.charged == (0 if is_aborted else site.dataset.charged)
    assert len(list_audit_records(site, "unpublished")) == is_aborted


def settle_attempt(log, request):
    log.change_roster(SITES[:2])
    for site in SITES:
        log.apply_entry(commands.SettleAttempts(site, POSITION, {request.attempt: True}))
    log.finish_sweeps()
    log.publish_release(log.get_final_release(request.release_id).release_id)


def refuse_attempt(log, request):
    refusal = Refusal("site_policy", "")
    log.apply_entry(commands.Refuse(request.release_id, request.attempt, {}, refusal, SITES))


def report_attempt(log, request):
    log.refuse_release(request.release_id, Refusal("site_policy", ""))
    network = log.machine.archive.get_network(request.network_snapshot_id)
    for site, snapshot in network.snapshots_by_site.items():
        fields = (request.dataset, snapshot, request.definitions, ("1",), POSITION)
        log.submit_command(commands.RecordSiteCharges(site, *fields))


@pytest.mark.parametrize("output", ["pooled", "sites"])
@pytest.mark.parametrize("end_attempt", [settle_attempt, refuse_attempt, report_attempt])
@pytest.mark.parametrize("is_restore", [False, True])
def test_recovered_release_costs_quota_once_although_its_attempt_has_ended(
    end_attempt, output, is_restore
):
    log = CoordinatorLog()
    log.create_analyst("ada", "5")
    old = log.requests[log.admit_count({"rho": 1}, "ada", output=output).release_id]
    if is_restore:  # Otherwise the disks are old. The lost entries have published `old`.
        record_rollback(log.machine.state)
        log.start_incarnation()
    else:
        log.apply_entry(commands.RecordColdStart(b"id"))
        for site in list(log.machine.state.sites):
            log.apply_entry(commands.CheckSite(b"id", site, 0, ()))
    end_attempt(log, old)
    for count in (1, 2):  # The second release has the same draw.
        fields = (old.network_snapshot_id, old.definitions * count, ("1",) * count, "ada", b"x")
        log.submit_command(commands.RecoverReleases({}, (commands.RecoveredRelease(*fields),)))
        account = log.machine.admission.ledger.quotas.get_account("ada", old.dataset)
        assert account.charged == log.dataset.accounts[SITES[0]].charged


def test_readmission_without_a_rollback_costs_only_the_reserved_quota():
    log = CoordinatorLog()
    log.create_analyst("ada", "1")
    old = log.requests[log.admit_count({"rho": 1}, "ada").release_id]
    fields = (old.release_id, old.attempt, {}, Refusal("site_policy", ""), SITES)
    account = log.machine.admission.ledger.quotas.get_account("ada", old.dataset)
    reserved = account.reserved
    log.apply_entry(commands.Readmit(*fields, requires_charged_draws=True))
    assert account.charged + account.reserved == reserved
    log.publish_release(old.release_id)
    assert account.charged == reserved


def test_recovered_repeat_of_a_republished_release_stays_free():
    log = CoordinatorLog()
    for name in ("ada", "ben"):
        log.create_analyst(name, "5")
    old = log.requests[log.admit_count({"rho": 1}, "ada").release_id]
    record_rollback(log.machine.state)  # The lost entries have published `old`, and then a repeat.
    log.start_incarnation()
    fields = (old.release_id, old.attempt, {}, Refusal("site_policy", ""), SITES[:1])
    log.apply_entry(commands.Readmit(*fields, requires_charged_draws=True))
    log.publish_release(old.release_id)
    fields = (old.network_snapshot_id, old.definitions * 2, ("1", "1"), "ben", b"x")
    log.submit_command(commands.RecoverReleases({}, (commands.RecoveredRelease(*fields),)))
    quotas = log.machine.admission.ledger.quotas
    charges = [quotas.get_account(name, old.dataset).charged for name in ("ada", "ben")]
    assert charges == [log.dataset.accounts[SITES[0]].charged, 0]


def test_readmitted_request_pays_for_the_charges_of_its_earlier_attempt():
    log = CoordinatorLog()
    log.create_analyst("ada", "5")
    old = log.requests[log.admit_count({"rho": 1}, "ada").release_id]
    log.apply_entry(
        commands.Readmit(old.release_id, old.attempt, {}, Refusal("site_policy", ""), SITES)
    )
    log.finish_sweeps()
    log.publish_release(old.release_id)
    account = log.machine.admission.ledger.quotas.get_account("ada", old.dataset)
    assert account.charged == log.dataset.accounts[SITES[0]].charged


def test_commit_of_a_merged_request_costs_the_quota_of_its_last_payer():
    log = CoordinatorLog()
    for name in ("ada", "ben"):
        log.create_analyst(name, "1")
        log.rotate_snapshot(SITES[2], name)
        log.admit_count({"rho": 1}, name)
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
    report_charges(coordinator, site)
    assert get_quota_charge() == site.dataset.charged
