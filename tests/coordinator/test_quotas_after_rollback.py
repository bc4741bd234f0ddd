"""P4 across a rollback of the coordinator; see journal/bug-quota-exceeded-after-rollback.md."""

import pytest

from stickystats.coordinator.state import commands
from stickystats.coordinator.state.rollback import record_rollback
from tests.simulation.fixtures import DATASET, PROBE_QUERIES, create_admit_command
from tests.support.coordinator_log import POSITION, SITES, CoordinatorLog
from tests.support.rollbacks import RestorableCoordinator

DEFERRAL_XFAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a deferred quota charge names no attempt"
)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="admission does not await the repair")
def test_lost_quota_charge_cannot_be_spent_again_before_the_repair():
    coordinator = RestorableCoordinator()
    coordinator.apply_command(commands.CreateAnalyst("ada", b"ada"))
    coordinator.apply_command(commands.SetQuota("ada", {DATASET: "0.1"}))
    with coordinator.roll_back_on_exit():
        coordinator.apply_command(create_admit_command("ada", PROBE_QUERIES[:1]))
    coordinator.submit(create_admit_command("ada", PROBE_QUERIES[1:2]))
    coordinator.settle_messages()
    coordinator.recover_history()
    quotas = coordinator.machine.admission.ledger.quotas
    assert quotas.get_account("ada", DATASET).charged == quotas.get_total("ada", DATASET)


@pytest.mark.parametrize("has_earlier_rollback", [False, pytest.param(True, marks=DEFERRAL_XFAIL)])
def test_free_release_stays_free_if_its_draw_was_charged_without_a_commit(has_earlier_rollback):
    log = CoordinatorLog()
    log.create_analyst("ada", "5")
    log.create_analyst("ben", "0")
    old = log.requests[log.admit_count({"rho": 1}, "ada").release_id]
    log.change_roster(SITES[:2])
    if has_earlier_rollback:
        record_rollback(log.machine.state)
    log.apply_entry(commands.SettleAttempts(SITES[2], POSITION, {old.attempt: True}))
    log.publish_release(log.get_final_release(old.release_id).release_id)
    record_rollback(log.machine.state)  # The lost entries add the site again, and ben repeats.
    log.start_incarnation()
    fields = (old.network_snapshot_id, old.definitions * 2, ("1", "1"), "ben", b"x")
    log.submit_command(commands.RecoverReleases({}, (commands.RecoveredRelease(*fields),)))
    assert log.machine.admission.ledger.quotas.get_account("ben", old.dataset).charged == 0
