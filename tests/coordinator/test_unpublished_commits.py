"""A repair charges quota for a lost commit only if the coordinator had not aborted it."""

import pytest
from msgspec.structs import replace

from stickystats.coordinator.state import commands
from stickystats.coordinator.state.rollback import record_rollback
from tests.coordinator.test_successive_restores import CREATE_ANALYST, FIRST, report_charges
from tests.simulation.attempt_calls import Abort, Commit
from tests.simulation.direct import create_prepare
from tests.simulation.fixtures import DATASET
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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the settlement charges the draw without an analyst"
)
def test_recovered_release_costs_quota_although_a_drop_has_settled_its_attempt():
    log = CoordinatorLog()
    log.create_analyst("ada", "5")
    old = log.requests[log.admit_count({"rho": 1}, "ada", output="pooled").release_id]
    record_rollback(log.machine.state)  # The lost entries have published `old`.
    log.change_roster(SITES[:2])
    for site in SITES:
        log.apply_entry(commands.SettleAttempts(site, POSITION, {old.attempt: True}))
    log.finish_sweeps()
    log.publish_release(log.get_final_release(old.release_id).release_id)
    fields = (old.network_snapshot_id, old.definitions, ("1",), "ada", b"x")
    log.submit_command(commands.RecoverReleases({}, (commands.RecoveredRelease(*fields),)))
    account = log.machine.admission.ledger.quotas.get_account("ada", old.dataset)
    assert account.charged == log.dataset.accounts[SITES[0]].charged
