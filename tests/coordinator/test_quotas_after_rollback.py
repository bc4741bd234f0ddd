"""P4 across a rollback of the coordinator; see journal/bug-quota-exceeded-after-rollback.md."""

import pytest
from msgspec.structs import replace
from stickystats.coordinator.state.unrecovered_charges import merge_bounds

from stickystats.coordinator.api.lost_releases import find_unreconciled_accounts
from stickystats.coordinator.commit.coordinator import MAX_EVENT_BYTES
from stickystats.coordinator.recovery.suspension import record_rollback
from stickystats.coordinator.state import commands
from stickystats.coordinator.state.numbering import create_incarnation_entry
from stickystats.privacy.amounts import format_amount
from stickystats.protocol.messages import Refusal, encode
from tests.coordinator.test_unpublished_commits import refuse_attempt, report_attempt
from tests.simulation.fixtures import ADMINISTRATOR, DATASET, PROBE_QUERIES, create_admit_command
from tests.support.coordinator_log import POSITION, SITES, CoordinatorLog
from tests.support.rollbacks import RestorableCoordinator


def create_coordinator_with_lost_charge(quota, is_restore=True):
    """A rollback has lost ada's release, which cost 0.1 of her `quota`."""
    coordinator = RestorableCoordinator()
    coordinator.apply_command(commands.CreateAnalyst("ada", b"ada"))
    coordinator.apply_command(commands.SetQuota("ada", {DATASET: quota}))
    with coordinator.roll_back_on_exit(is_restore):
        coordinator.apply_command(create_admit_command("ada", PROBE_QUERIES[:1]))
    if not is_restore:  # The boot of the old disks, whose new attempt numbers skip the lost one.
        state = coordinator.machine.state
        coordinator.propose(encode(commands.RecordColdStart(b"id")))
        coordinator.flush()
        state.cold_start.skipped_ranges.append((0, state.last_attempt))
        coordinator.settle_messages()
    return coordinator


def request_count(coordinator, index, analyst="ada"):
    outcome = coordinator.submit(create_admit_command(analyst, [PROBE_QUERIES[index]]))
    coordinator.settle_messages()
    return outcome


def get_charged_quota(coordinator):
    quotas = coordinator.machine.admission.ledger.quotas
    return format_amount(quotas.get_account("ada", DATASET).charged)


@pytest.mark.parametrize("is_restore", [False, True])
def test_lost_quota_charge_cannot_be_spent_again_before_the_repair(is_restore):
    coordinator = create_coordinator_with_lost_charge("0.2", is_restore)
    coordinator.restart()
    assert coordinator.read_document(request_count(coordinator, 1).release_id)
    refusal = request_count(coordinator, 2).refusal
    assert refusal.code == "quota_exceeded" and "reconcile --repair" in refusal.detail
    assert coordinator.read_document(request_count(coordinator, 3, ADMINISTRATOR).release_id)
    assert coordinator.recover_history() == []
    assert get_charged_quota(coordinator) == "0.2"
    assert "repair" not in request_count(coordinator, 2).refusal.detail


def test_repair_frees_the_quota_of_an_analyst_who_lost_no_charge():
    coordinator = create_coordinator_with_lost_charge("0.1")
    coordinator.apply_command(commands.CreateAnalyst("ben", b"ben"))
    coordinator.apply_command(commands.SetQuota("ben", {DATASET: "0.1"}))
    assert request_count(coordinator, 1, "ben").refusal.code == "quota_exceeded"
    assert coordinator.recover_history() == []
    assert coordinator.read_document(request_count(coordinator, 1, "ben").release_id)


def test_status_that_a_publication_has_overtaken_does_not_hide_a_lost_charge():
    coordinator = create_coordinator_with_lost_charge("0.1")
    statuses = {site: coordinator.application.get_link(site).last_status for site in SITES}
    request_count(coordinator, 1, ADMINISTRATOR)
    for site, status in statuses.items():
        coordinator.receive(site, status)
    assert request_count(coordinator, 2).refusal.code == "quota_exceeded"


def test_oversized_report_of_charges_is_not_logged():
    coordinator, site = RestorableCoordinator(), SITES[0]
    coordinator.settle_messages()
    with coordinator.roll_back_on_exit(silent_site=site):
        status = coordinator.application.get_link(site).last_status
    state, amount = coordinator.machine.state, "9" * 30
    charged = {f"d{index:039}": amount for index in range(MAX_EVENT_BYTES // 70)}
    coordinator.receive(site, replace(status, rollback_id=state.rollback_id, charged=charged))
    coordinator.flush()
    assert len(coordinator.application.serialize()) < MAX_EVENT_BYTES
    coordinator.settle_messages()
    assert not state.outdated_sites


def test_commit_of_a_pending_release_does_not_count_against_another_quota():
    coordinator = RestorableCoordinator()
    coordinator.apply_command(commands.CreateAnalyst("ben", b"ben"))
    coordinator.apply_command(commands.SetQuota("ben", {DATASET: "0.1"}))
    coordinator.submit(create_admit_command(ADMINISTRATOR, PROBE_QUERIES[:1]))
    with coordinator.roll_back_on_exit(silent_site=SITES[-1]):
        coordinator.settle_messages()
    while coordinator.machine.state.outdated_sites:
        coordinator.exchange_messages(100)
    assert coordinator.read_document(request_count(coordinator, 1, "ben").release_id)


def test_reservation_of_a_pending_release_does_not_hide_a_lost_charge():
    coordinator = RestorableCoordinator()
    coordinator.apply_command(commands.CreateAnalyst("ada", b"ada"))
    coordinator.apply_command(commands.SetQuota("ada", {DATASET: "0.1"}))
    coordinator.submit(create_admit_command(ADMINISTRATOR, PROBE_QUERIES[:1]))
    with coordinator.roll_back_on_exit(silent_site=SITES[-1]):
        request_count(coordinator, 1)
    while coordinator.machine.state.outdated_sites:
        coordinator.exchange_messages(100)
    outcome = request_count(coordinator, 2)
    refusal = outcome.refusal or coordinator.machine.get_release(outcome.release_id).refusal
    assert refusal.code == "quota_exceeded"


def test_request_that_waits_in_the_backup_is_not_reserved_before_the_sites_report():
    log = CoordinatorLog()
    log.create_analyst("ada", "1")
    log.machine.state.datasets[DATASET].is_settling = True
    release_id = log.admit_count({"rho": 1}, "ada").release_id
    record_rollback(state := log.machine.state)
    term = state.incarnation_term
    log.apply_entry(create_incarnation_entry(term + 1, term, 0, b"nonce"))
    state.datasets[DATASET].is_settling = False
    for site in SITES:
        assert not log.requests[release_id].attempt
        charges = {DATASET: "0.5"} if site == SITES[-1] else {}
        log.apply_entry(commands.ConfirmView(state.rollback_id, site, 0, charges))
    assert log.machine.get_release(release_id).refusal.code == "quota_exceeded"


@pytest.mark.parametrize("has_earlier_rollback", [False, True])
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
    release = commands.RecoveredRelease(*fields, attempt=log.machine.state.last_attempt)
    log.submit_command(commands.RecoverReleases({}, (release,)))
    assert log.machine.admission.ledger.quotas.get_account("ben", old.dataset).charged == 0


def drop_attempt(log, request):
    log.change_roster(SITES[:2])
    for site in SITES:
        log.apply_entry(commands.SettleAttempts(site, POSITION, {request.attempt: True}))
    log.finish_sweeps()


LOST_REQUEST = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the log does not name the lost release's analyst"
)


@pytest.mark.parametrize("is_repeat", [False, pytest.param(True, marks=LOST_REQUEST)])
@pytest.mark.parametrize("end_attempt", [drop_attempt, refuse_attempt, report_attempt])
def test_recovery_of_an_ended_attempt_stays_within_the_quota(end_attempt, is_repeat):
    log = CoordinatorLog()
    log.create_analyst("ada", "1")
    if not is_repeat:
        log.admit_count({"rho": 1}, "ada", output="pooled")
    record_rollback(log.machine.state)  # The lost entries have published `old`.
    log.start_incarnation()
    old = log.requests[log.admit_count({"rho": 1}, "ada", output="pooled").release_id]
    end_attempt(log, old)
    log.admit_count({"rho": 0.5}, "ada")
    for release_id in [key for key, request in log.requests.items() if request.attempt]:
        log.publish_release(release_id)
    fields = (old.network_snapshot_id, old.definitions, ("1",), "ada", b"x")
    log.submit_command(commands.RecoverReleases({}, (commands.RecoveredRelease(*fields),)))
    quotas = log.machine.admission.ledger.quotas
    assert quotas.get_account("ada", DATASET).charged == quotas.get_total("ada", DATASET)
    log.submit_command(commands.SetQuota("ada", {DATASET: "1.5"}))
    assert log.admit_count({"rho": 0.5}, "ada").refusal is None


@pytest.mark.parametrize("has_lost_commit", [False, True])
def test_later_commit_of_another_analyst_does_not_consume_the_reopened_quota(has_lost_commit):
    log = CoordinatorLog()
    for name in ("ada", "ben"):
        log.create_analyst(name, "1")
    release_id = log.admit_count({"rho": 1}, "ada", output="pooled").release_id
    record_rollback(state := log.machine.state)
    log.start_incarnation()
    if has_lost_commit:
        state.unrecovered_charges = {site: {DATASET: 1} for site in SITES}
        log.submit_command(commands.SetQuota("ben", {DATASET: "2"}))
    log.refuse_release(release_id, Refusal("data_drift", ""))
    drop_attempt(log, log.requests[log.admit_count({"rho": 1}, "ben", output="pooled").release_id])
    assert (log.admit_count({"rho": 0.5}, "ada").refusal is not None) == has_lost_commit


def test_commits_in_progress_are_no_lost_charges_after_a_complete_repair():
    log = CoordinatorLog()
    state, site, amounts = log.machine.state, SITES[0], {DATASET: 1}
    state.unrecovered_charges, state.min_unrecovered_charges = {site: amounts}, {site: amounts}
    assert find_unreconciled_accounts(state) == {(site, DATASET)}
    assert merge_bounds(state, site, amounts, {}) == (amounts, amounts)
    log.submit_command(commands.FinishRecovery(site))
    assert not find_unreconciled_accounts(state)
    assert merge_bounds(state, site, amounts, {}) == (amounts, {})
