"""A rollback of the coordinator starts a fenced epoch, and a plain reboot does not."""

from itertools import count

import pytest
from msgspec.structs import replace

from stickystats.consensus.recovery import OVERRIDE_TERM_INCREMENT
from stickystats.coordinator.recovery.epoch import EPOCH_REFUSAL
from stickystats.coordinator.state import commands
from stickystats.coordinator.state.admission.open_requests import SWEEP_STEP_REQUESTS
from stickystats.protocol import messages
from stickystats.protocol.messages import Commit, DecisionRecord, Prepare, Restriction
from stickystats.site.state import commands as site_commands
from tests.simulation.direct import SITE_NAMES, HonestSite, create_prepare
from tests.simulation.fixtures import DATASET, PROBE_QUERIES, create_admit_command
from tests.support.coordinator_log import CoordinatorLog
from tests.support.frozen_log import FrozenLog
from tests.support.repair import finish_repair, get_quota_charges
from tests.support.rollbacks import RestorableCoordinator
from tests.support.site_rollback import roll_back_site, save_site

*OTHER_SITES, LAST_SITE = SITE_NAMES
REQUEST = create_admit_command("ada", PROBE_QUERIES[:1], idempotency_key="key")
for_both_rollbacks = pytest.mark.parametrize("is_restore", [False, True])


@pytest.fixture
def coordinator():
    coordinator = RestorableCoordinator()
    coordinator.apply_command(commands.CreateAnalyst("ada", b"ada"))
    return coordinator


def assert_aborted_at_no_cost(coordinator, release_id):
    assert coordinator.machine.get_release(release_id).refusal == EPOCH_REFUSAL
    assert set(coordinator.get_site_accounts().values()) == {(0, 0)}
    assert set(coordinator.get_coordinator_accounts().values()) == {(0, 0)}
    account = coordinator.machine.admission.ledger.quotas.get_account("ada", DATASET)
    assert (account.charged, account.reserved) == (0, 0)


def create_status(site):
    return site.application.reporter.create_status(site.application.machine, site.now_ms)


def deliver_messages(coordinator, message_count):
    """Exchange messages until the coordinator has received `message_count` of them."""
    receive_message, counter = coordinator.application.receive, count()

    def drop_later_messages(peer, payload):
        if next(counter) < message_count:
            receive_message(peer, payload)

    with pytest.MonkeyPatch.context() as context:
        context.setattr(coordinator.application, "receive", drop_later_messages)
        coordinator.settle_messages()


class TestDetection:
    def test_reboot_at_any_step_of_a_release_is_no_rollback(self):
        committed_and_open_count = 0
        for message_count in range(100):
            coordinator = RestorableCoordinator()
            release_id = coordinator.admit_request(PROBE_QUERIES[0]).release_id
            deliver_messages(coordinator, message_count)
            is_published = bool(coordinator.read_document(release_id))
            is_committed = coordinator.sites["site-a"].dataset.charged > 0
            committed_and_open_count += is_committed and not is_published
            coordinator.boot_from_disks(coordinator.copy_disks())
            state = coordinator.machine.state
            assert (state.epoch, state.cold_start) == (0, None)
            assert coordinator.read_document(release_id)
            if is_published:
                break
        assert is_published and committed_and_open_count

    @pytest.mark.parametrize("is_confirmed", [False, True])
    def test_request_after_a_reboot_waits_for_reports(self, coordinator, is_confirmed):
        coordinator.boot_from_disks(coordinator.copy_disks(), silent_site=LAST_SITE)
        if is_confirmed:
            coordinator.submit(commands.ConfirmSites(()))
        assert bool(coordinator.submit(REQUEST).release_id) == is_confirmed
        coordinator.settle_messages()
        assert coordinator.read_document(coordinator.apply_command(REQUEST).release_id)

    @pytest.mark.parametrize("is_confirmed", [False, True])
    def test_longer_new_log_hides_no_lost_entry(self, coordinator, is_confirmed):
        disks = coordinator.copy_disks()
        other_sites = {name: coordinator.sites.pop(name) for name in OTHER_SITES}
        coordinator.apply_command(commands.SetQuota("ada", {DATASET: "1"}))
        coordinator.sites |= other_sites
        coordinator.boot_from_disks(disks, silent_site=LAST_SITE)
        if is_confirmed:
            coordinator.submit(commands.ConfirmSites(()))
        release_id = coordinator.submit(REQUEST).release_id
        lost_position = coordinator.sites[LAST_SITE].application.machine.state.log_position
        state = coordinator.machine.state
        assert state.epoch == 0 and state.log_sequence > lost_position.sequence
        coordinator.settle_messages()
        assert state.epoch == 1 and bool(release_id) == is_confirmed
        if is_confirmed:
            assert_aborted_at_no_cost(coordinator, release_id)

    def test_token_whose_revocation_was_lost_spends_nothing(self, coordinator):
        disks = coordinator.copy_disks()
        other_sites = {name: coordinator.sites.pop(name) for name in OTHER_SITES}
        coordinator.apply_command(commands.SetToken("ada", None))
        coordinator.sites |= other_sites
        coordinator.boot_from_disks(disks, silent_site=LAST_SITE)
        assert coordinator.submit(REQUEST).refusal.code == "unavailable"
        coordinator.settle_messages()
        assert set(coordinator.get_site_accounts().values()) == {(0, 0)}
        assert coordinator.machine.state.analysts["ada"].token_hash is None

    @for_both_rollbacks
    def test_each_rollback_to_the_same_disks_gets_a_higher_epoch(self, coordinator, is_restore):
        disks = coordinator.copy_disks()
        for expected_epoch in (1, 2, 3):
            assert coordinator.read_document(coordinator.request_release(PROBE_QUERIES[0]))
            coordinator.boot_from_disks(disks, is_restore)
            positions = [create_status(site).log_position for site in coordinator.sites.values()]
            assert {position.epoch for position in positions} == {expected_epoch}

    def test_override_starts_an_epoch(self, coordinator):
        release_id = coordinator.submit(REQUEST).release_id
        coordinator.term += OVERRIDE_TERM_INCREMENT
        coordinator.boot_from_disks(coordinator.copy_disks(), is_cold_start=False)
        assert_aborted_at_no_cost(coordinator, release_id)

    @pytest.mark.parametrize("changes", [{"sequence": 10**9}, {"chain_hash": b"x", "epoch": 9}])
    def test_forged_position_starts_no_epoch(self, coordinator, changes):
        status = create_status(coordinator.sites[LAST_SITE])
        position = replace(status.log_position, **changes)
        coordinator.receive(LAST_SITE, replace(status, log_position=position))
        coordinator.flush()
        assert coordinator.machine.state.epoch == 0
        signed_position = coordinator.application.signer.sign_position(position)
        coordinator.receive(LAST_SITE, replace(status, log_position=signed_position))
        coordinator.flush()
        assert coordinator.machine.state.epoch == position.epoch + 1

    def test_limit_old_disks_in_every_group_look_like_a_reboot(self, coordinator):
        disks = coordinator.copy_disks()
        backups = [(site, save_site(site)) for site in coordinator.sites.values()]
        assert coordinator.read_document(coordinator.request_release(PROBE_QUERIES[0]))
        for site, backup in backups:
            roll_back_site(site, backup)
        coordinator.boot_from_disks(disks)
        assert coordinator.machine.state.epoch == 0
        assert set(coordinator.get_site_accounts().values()) == {(0, 0)}

    def test_deposed_leaders_entry_starts_no_epoch(self, coordinator):
        position = create_status(coordinator.sites[LAST_SITE]).log_position
        coordinator.restart()
        coordinator.propose(messages.encode(commands.StartEpoch(position)))
        coordinator.flush()
        assert coordinator.machine.state.epoch == 0


class TestOutcomes:
    @for_both_rollbacks
    def test_undecided_attempt_is_aborted_and_keeps_its_key(self, coordinator, is_restore):
        release_id = coordinator.submit(REQUEST).release_id
        disks = coordinator.copy_disks()
        with coordinator.withhold_calls(Commit, *SITE_NAMES):
            coordinator.publish_snapshot(LAST_SITE, "next")
        assert all(reserved for _, reserved in coordinator.get_site_accounts().values())
        coordinator.boot_from_disks(disks, is_restore)
        assert_aborted_at_no_cost(coordinator, release_id)
        assert coordinator.apply_command(REQUEST).release_id == release_id
        reference = RestorableCoordinator()
        expected_document = reference.read_document(reference.request_release(PROBE_QUERIES[0]))
        assert coordinator.read_document(release_id) == expected_document

    def test_final_refusal_of_the_retry_releases_the_key(self, coordinator):
        release_id = coordinator.submit(REQUEST).release_id
        coordinator.boot_from_disks(coordinator.copy_disks(), is_restore=True)
        coordinator.submit(REQUEST)
        number = coordinator.machine.state.last_attempt
        refusals = {number: messages.Refusal("data_drift", "")}
        coordinator.answer_call(LAST_SITE, number, messages.Votes(refusals))
        coordinator.publish_snapshot(LAST_SITE, "next")
        assert coordinator.apply_command(REQUEST).release_id != release_id

    def test_same_call_is_admitted_again_after_the_abort(self, coordinator):
        outcomes, call = [], commands.Call(b"call")
        coordinator.application.submit(REQUEST, outcomes.append, call)
        coordinator.flush()
        coordinator.boot_from_disks(coordinator.copy_disks(), is_restore=True)
        assert_aborted_at_no_cost(coordinator, outcomes[0].release_id)
        coordinator.application.submit(REQUEST, outcomes.append, call)
        coordinator.settle_messages()
        assert coordinator.read_document(outcomes[1].release_id)

    @for_both_rollbacks
    @pytest.mark.parametrize(
        ("is_decision_logged", "committed_count"),
        [(True, 0), (True, 1), (False, 1), (False, 2)],
    )
    def test_logged_or_reported_decision_is_published(
        self, coordinator, is_restore, is_decision_logged, committed_count
    ):
        release_id = coordinator.submit(REQUEST).release_id
        disks = coordinator.copy_disks()
        with coordinator.withhold_calls(Commit, *SITE_NAMES[committed_count:]):
            coordinator.settle_messages()
            disks = coordinator.copy_disks() if is_decision_logged else disks
            coordinator.publish_snapshot(LAST_SITE, "next", retire_previous=True)
        coordinator.boot_from_disks(disks, is_restore)
        finish_repair(coordinator)
        assert coordinator.machine.state.epoch == 1 and coordinator.read_document(release_id)
        [(charged, reserved)] = set(coordinator.get_site_accounts().values())
        assert coordinator.get_coordinator_accounts() == coordinator.get_site_accounts()
        account = coordinator.machine.admission.ledger.quotas.get_account("ada", DATASET)
        assert (account.charged, account.reserved, reserved) == (charged, 0, 0)

    @pytest.mark.parametrize("has_other_signature", [False, True])
    def test_forged_decision_finishes_no_attempt(self, coordinator, has_other_signature):
        site = coordinator.sites[OTHER_SITES[0]]
        other_id = coordinator.request_release(PROBE_QUERIES[1])
        decision = site.application.machine.ledger.find_commit(other_id).decision
        with coordinator.withhold_calls(Prepare, LAST_SITE):
            release_id = coordinator.apply_command(REQUEST).release_id
        attempt = coordinator.machine.state.last_attempt
        signature = decision.signature if has_other_signature else b""
        decision = replace(
            decision, attempt=attempt, release_id=release_id, payer="ada", signature=signature
        )
        site.send_calls(Commit(DATASET, (attempt,), decisions={attempt: decision}))
        coordinator.boot_from_disks(coordinator.copy_disks(), is_restore=True)
        finish_repair(coordinator)
        assert coordinator.machine.get_release(release_id).refusal == EPOCH_REFUSAL
        accounts = [item.get_account() for item in coordinator.sites.values()]
        assert accounts == [("0.2", "0"), ("0.1", "0"), ("0.1", "0")]
        assert coordinator.get_coordinator_accounts() == coordinator.get_site_accounts()
        assert get_quota_charges(coordinator, "ada") == ["0"]

    def test_reported_decision_is_unpublished_until_its_dropped_site_connects(self, coordinator):
        release_id = coordinator.submit(REQUEST).release_id
        disks = coordinator.copy_disks()
        with coordinator.withhold_calls(Commit, *SITE_NAMES[1:]):
            coordinator.settle_messages()
        coordinator.boot_from_disks(disks, True, LAST_SITE, is_cold_start=False)
        coordinator.drop_site(LAST_SITE)
        assert coordinator.get_unpublished_refusal(release_id) == "unavailable"
        finish_repair(coordinator)
        assert coordinator.read_document(release_id)
        coordinator.assert_charged_everywhere("0.1")
        assert get_quota_charges(coordinator, "ada") == ["0.1"]

    def test_decided_attempt_that_a_lost_drop_closed_is_published(self, coordinator):
        with coordinator.withhold_calls(Commit, LAST_SITE):
            release_id = coordinator.apply_command(REQUEST).release_id
            disks = coordinator.copy_disks()
            coordinator.drop_site(LAST_SITE)
        assert coordinator.read_document(coordinator.request_release(PROBE_QUERIES[1]))
        coordinator.boot_from_disks(disks)
        finish_repair(coordinator)
        assert coordinator.read_document(release_id)
        assert coordinator.get_coordinator_accounts() == coordinator.get_site_accounts()
        assert not any(reserved for _, reserved in coordinator.get_coordinator_accounts().values())

    def test_site_refunds_a_lost_attempt_only_once_the_dataset_opens(self, coordinator):
        with coordinator.withhold_calls(Prepare, LAST_SITE):
            coordinator.apply_command(REQUEST)  # Holds the floor below the lost attempt.
            disks = coordinator.copy_disks()
            coordinator.request_release(PROBE_QUERIES[1])
        site = coordinator.sites[OTHER_SITES[0]]
        assert site.get_account() == ("0", "0.2")
        coordinator.boot_from_disks(disks, silent_site=LAST_SITE)
        assert site.get_account() == ("0", "0.2")  # The silent site can have a decision.
        finish_repair(coordinator)
        coordinator.assert_charged_everywhere("0")

    def test_pooled_retry_keeps_its_snapshot_after_a_change_of_t(self):
        log = CoordinatorLog()
        first = log.requests[log.admit_count({"rho": 1}, key="key", output="pooled").release_id]
        log.refuse_release(first.release_id, EPOCH_REFUSAL)
        log.update_policy(LAST_SITE, pooled_max_colluding=1)
        log.rotate_snapshot(LAST_SITE, "next")
        retry = log.requests[log.admit_count({"rho": 1}, key="key", output="pooled").release_id]
        assert retry.network_snapshot_id == first.network_snapshot_id
        assert (
            log.admit_count({"rho": 2}, key="key", output="pooled").refusal.code
            == "idempotency_conflict"
        )

    def test_large_decision_does_not_grow_a_sites_checkpoint(self):
        site, prepare = HonestSite(LAST_SITE), create_prepare(1, PROBE_QUERIES[:1])
        restrictions = (Restriction(("site-x",), (bytes(32),) * 10),) * 1000
        decision = DecisionRecord(0, 1, 1, prepare.release_id, bytes(32), restrictions, "ada")
        site.send_calls(prepare)
        site.send_calls(Commit(DATASET, (1,), decisions={1: decision}))
        assert site.get_account() == ("0.1", "0") and len(site.application.serialize()) < 100_000


class TestFence:
    @pytest.mark.parametrize("is_dropped", [False, True])
    def test_dataset_is_closed_until_each_member_reports_or_is_dropped(
        self, coordinator, is_dropped
    ):
        coordinator.boot_from_disks(coordinator.copy_disks(), True, LAST_SITE, is_cold_start=False)
        coordinator.restart()
        refusal = coordinator.submit(REQUEST).refusal
        assert refusal.code == "unavailable" and LAST_SITE in refusal.detail
        assert (
            coordinator.submit(replace(REQUEST, network_snapshot_id=bytes(32))).refusal == refusal
        )
        if is_dropped:
            coordinator.drop_site(LAST_SITE)
        else:
            coordinator.settle_messages()
        assert coordinator.submit(REQUEST).refusal is None

    @for_both_rollbacks
    @pytest.mark.parametrize("body_type", [Prepare, Commit])
    def test_site_ignores_a_delayed_call_of_the_lost_log(self, coordinator, is_restore, body_type):
        release_id = coordinator.submit(REQUEST).release_id
        disks = coordinator.copy_disks()
        with coordinator.withhold_calls(body_type, *SITE_NAMES) as calls:
            coordinator.publish_snapshot(LAST_SITE, "next")
        coordinator.boot_from_disks(disks, is_restore, LAST_SITE)
        site, call = next(item for item in calls if item[0].name != LAST_SITE)
        expected_account = site.get_account()
        site.receive(call)
        assert site.take_replies() == [] and site.get_account() == expected_account
        coordinator.settle_messages()
        assert_aborted_at_no_cost(coordinator, release_id)

    def test_entry_that_is_logged_after_the_fence_has_no_effect(self, coordinator):
        site = coordinator.sites[OTHER_SITES[0]]
        with coordinator.withhold_calls(Prepare, LAST_SITE):
            coordinator.apply_command(REQUEST)
        commit = site_commands.CommitAttempt(0, DATASET, coordinator.machine.state.last_attempt)
        entry = site_commands.AttemptBatch(0, b"call", (commit,), create_status(site).log_position)
        coordinator.boot_from_disks(coordinator.copy_disks(), True, LAST_SITE)
        site.propose(messages.encode(entry))
        site.flush()
        assert site.dataset.attempts[commit.attempt].state == "prepared"


def test_no_entry_withdraws_more_than_one_step_of_a_backlog():
    log, request_count = CoordinatorLog(), 3 * SWEEP_STEP_REQUESTS
    for index in range(request_count):
        log.admit_names([str(index)])
    log.submit_command(commands.ConfirmSites((), b"override"))
    log.confirm_epoch()
    log.apply_entry(commands.ContinueSweeps())
    withdrawn = [request for request in log.requests.values() if request.withdrawal]
    assert len(withdrawn) == SWEEP_STEP_REQUESTS and not log.dataset.is_open
    log.finish_sweeps()
    assert log.dataset.is_open and all(request.withdrawal for request in log.requests.values())


@pytest.mark.parametrize("phase", ["no rollback", "reboot", "unreported", "reported"])
def test_upgrade_from_0_6_0_with_pending_requests(phase):
    log = FrozenLog(rules_version=1)
    decided, undecided = (log.requests[log.admit_names([name]).release_id] for name in "ab")
    log.decide_release(decided.release_id)
    is_rollback = phase in ("unreported", "reported")
    if phase == "reboot":
        log.apply_entry(commands.RecordColdStart(b"id"))
        assert not log.requests[log.admit_names(["provisional"]).release_id].attempt
    if is_rollback:
        log.submit_command(commands.ConfirmSites((), b"override"))
    if phase == "reported":
        log.start_incarnation(rules_version=1)
    rollback_id = log.machine.state.rollback_id
    log.start_incarnation()
    log.finish_sweeps()
    decided, undecided = (log.requests[item.release_id] for item in (decided, undecided))
    assert log.dataset.is_open and log.machine.state.rollback_id == rollback_id
    assert decided.is_decided and decided.withdrawal is None
    # No site can prove a commit of version 0.6.0, so an attempt from before its rollback continues.
    assert (undecided.is_decided, undecided.withdrawal) == (is_rollback, None)
    assert log.machine.state.epoch == is_rollback
    assert all(request.attempt for request in log.requests.values())


def test_site_that_loses_its_epoch_refunds_the_lost_attempts_again(coordinator):
    site = coordinator.sites[OTHER_SITES[0]]
    with coordinator.withhold_calls(Commit, LAST_SITE):
        coordinator.request_release(PROBE_QUERIES[1])  # It holds the floor.
        disks = coordinator.copy_disks()
        with coordinator.withhold_calls(Prepare, LAST_SITE):
            coordinator.apply_command(REQUEST)
        backup = save_site(site)
        assert site.dataset.reserved
        coordinator.boot_from_disks(disks, is_restore=True)
        roll_back_site(site, backup)
        coordinator.settle_messages()
        assert not site.dataset.reserved
