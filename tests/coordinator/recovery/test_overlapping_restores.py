"""A site's rollback or restore overlaps the coordinator's epoch."""

from functools import partial

import pytest

from stickystats.coordinator.commit import history
from stickystats.coordinator.recovery.repair.run import QUERY_TIMEOUT_MS
from stickystats.coordinator.recovery.repair.scheduler import RepairScheduler
from stickystats.coordinator.state.commands import ExtendSchema, ProposeRoster
from stickystats.protocol.messages import Abort, Commit, HistoryQuery, NotPrepared, encode
from stickystats.protocol.repair_messages import ListCommits, ReadCommits, decode_query
from stickystats.query.schema.model import encode_schema
from stickystats.site.commit.participant import Participant
from stickystats.site.state.commands import (
    AccountForLostTime,
    RecordColdStart,
    RecordRestore,
    SetBudget,
)
from stickystats.steward.reconciliation import HistoryChanged, compare_ledgers
from stickystats.steward.restore import RestorePlan
from tests.coordinator.state.registry.test_schemas import create_schema
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import ADMINISTRATOR, DATASET, PROBE_QUERIES, SCHEMAS
from tests.support.repair import (
    assert_recovered,
    create_analysts,
    finish_repair,
    get_quota_charges,
    publish_documents,
    request_as,
)
from tests.support.rollbacks import RestorableCoordinator
from tests.support.site_rollback import (
    DirectStewardClient,
    restore_site,
    roll_back_site,
    save_site,
    submit_refused_command,
)

FIRST, SECOND = PROBE_QUERIES[:2]  # Each costs epsilon 0.1.
SITE, SLOW_SITE = "site-a", "site-c"


@pytest.mark.parametrize("entry", [RecordColdStart(0), RecordRestore(0, "restored", 1)])
def test_acknowledgement_for_an_earlier_leader_ends_no_check(entry):
    coordinator = RestorableCoordinator()
    site = coordinator.sites[SITE]
    coordinator.settle_messages()
    backup, delayed_acknowledgement = save_site(site), site.application.reporter.acknowledgement
    with coordinator.roll_back_on_exit():
        coordinator.request_release(FIRST)
        roll_back_site(site, backup)
        site.application.set_leadership(True)  # The test harness repeats the first nonce.
        site.propose(encode(entry))
        site.flush()
        site.receive(delayed_acknowledgement)
        site.flush()
    assert site.dataset.has_unaccounted_time


def test_history_page_of_the_lost_log_does_not_undo_the_epoch(monkeypatch):
    coordinator = RestorableCoordinator()
    site, messages, pages = coordinator.sites[SITE], [], []
    with coordinator.roll_back_on_exit(), monkeypatch.context() as patch:
        patch.setattr(site.application, "receive", lambda *message: messages.append(message))
        site.application.query_history(HistoryQuery(1, "view", 0), pages.append)
        coordinator.exchange_messages()
    assert messages
    for message in messages:
        site.application.receive(*message)
    site.flush()
    rollback_id = site.application.machine.state.coordinator_rollback_id
    assert rollback_id == coordinator.machine.state.rollback_id and not pages


def test_restore_that_was_planned_before_an_epoch_reports_its_decision():
    coordinator = RestorableCoordinator()
    site = coordinator.sites[SITE]
    backup = save_site(site)
    with coordinator.withhold_calls(Commit, SLOW_SITE):
        disks = coordinator.copy_disks()
        coordinator.request_release(FIRST)
        roll_back_site(site, backup)
        coordinator.settle_messages()
        with compare_ledgers(client := DirectStewardClient(coordinator, site, None)) as comparison:
            plan = RestorePlan(comparison)
            coordinator.boot_from_disks(disks, is_restore=True)
            plan.apply(client)
    assert site.get_account() == ("0.1", "0")  # A later charge could follow the site's repair.
    finish_repair(coordinator)
    assert coordinator.get_coordinator_accounts() == coordinator.get_site_accounts()


@pytest.fixture
def lost_catalogue(monkeypatch):
    """A coordinator that was rolled back after a restoring site had read its open decisions."""
    coordinator = RestorableCoordinator()
    create_analysts(coordinator, "1", "ada", "ben")
    site = coordinator.sites[SITE]
    backup, disks = save_site(site), coordinator.copy_disks()
    request_as(coordinator, "ada", FIRST)
    with coordinator.withhold_calls(Commit, SLOW_SITE):
        request_as(coordinator, "ben", FIRST, SECOND)
        roll_back_site(site, backup)
        coordinator.settle_messages()
        client = DirectStewardClient(coordinator, site, None)
        call_leader = client.call_leader

        def roll_back_before_catalogue(request):
            if getattr(request, "section", None) == "catalogue":
                monkeypatch.undo()
                coordinator.boot_from_disks(disks, is_restore=True)
            return call_leader(request)

        monkeypatch.setattr(client, "call_leader", roll_back_before_catalogue)
        with pytest.raises(HistoryChanged), compare_ledgers(client):
            pass
        assert site.get_account() == ("0", "0")
        restore_site(coordinator, site)
    for _ in range(3):
        finish_repair(coordinator)
    return coordinator


def test_restore_that_spans_a_rollback_is_repeated(lost_catalogue):
    assert lost_catalogue.get_coordinator_accounts() == lost_catalogue.get_site_accounts()
    assert get_quota_charges(lost_catalogue, "ada") == ["0.1"]
    assert get_quota_charges(lost_catalogue, "ben") == ["0.1"]


def test_restored_site_that_has_voted_again_reports_the_lost_decision():
    coordinator = RestorableCoordinator()
    site = coordinator.sites[SITE]
    backup = save_site(site)
    release_id = coordinator.admit_request(FIRST).release_id
    disks = coordinator.copy_disks()
    with coordinator.withhold_calls(Commit, *SITE_NAMES):
        finish_repair(coordinator)
        assert coordinator.machine.state.requests[release_id].is_decided
        roll_back_site(site, backup)
        restore_site(coordinator, site)
        # Its answer to the commit makes the leader prepare the attempt again.
        attempt = coordinator.machine.state.requests[release_id].attempt
        coordinator.answer_call(SITE, attempt, NotPrepared())
        finish_repair(coordinator)
        assert site.get_account() == ("0.1", "0")
    coordinator.boot_from_disks(disks, is_restore=True)
    finish_repair(coordinator)
    assert coordinator.read_document(release_id)
    assert {item.get_account() for item in coordinator.sites.values()} == {("0.1", "0")}


def test_restore_waits_for_a_repair_that_has_read_the_sites_lost_commits(monkeypatch):
    coordinator = RestorableCoordinator()
    site = coordinator.sites[SITE]
    backup, slow_site = save_site(site), coordinator.sites[SLOW_SITE].application

    def discard_commit_queries(peer, message, answer=slow_site._answer_recovery_query):
        if not isinstance(decode_query(message.body), ReadCommits):
            answer(peer, message)

    with monkeypatch.context() as patch:
        patch.setattr(slow_site, "_answer_recovery_query", discard_commit_queries)
        with coordinator.roll_back_on_exit():
            coordinator.request_release(FIRST)
        roll_back_site(site, backup)
        coordinator.settle_messages()
        pages = []
        site.application.query_history(HistoryQuery(1, "catalogue", 0), pages.append)
        coordinator.exchange_messages()
        assert not site.application.machine.is_serving and not pages
    for _ in range(3):
        finish_repair(coordinator)
    restore_site(coordinator, site)
    assert site.get_account() == ("0.1", "0")
    assert coordinator.get_coordinator_accounts() == coordinator.get_site_accounts()


def test_restore_at_a_closed_gate_charges_the_decisions_that_the_site_has_reported(monkeypatch):
    monkeypatch.setattr(history, "MAX_PAGE_ENTRIES", 1)
    coordinator = RestorableCoordinator()
    site = coordinator.sites[SITE]
    backup = save_site(site)
    with coordinator.roll_back_on_exit(silent_site=SLOW_SITE):
        documents = publish_documents(coordinator, [FIRST, SECOND])
    finish_repair(coordinator, SLOW_SITE)
    roll_back_site(site, backup)
    restore_site(coordinator, site, SLOW_SITE)
    assert not coordinator.dataset.is_open and site.get_account() == ("0.2", "0")
    assert_recovered(coordinator, documents)


def test_delayed_commit_during_a_repair_costs_its_quota_once(monkeypatch):
    coordinator = RestorableCoordinator()
    coordinator.change_roster(SITE)  # The quota counts the costliest site.
    create_analysts(coordinator, "1", "ada")
    site, list_queries = coordinator.sites[SITE], []
    backup = save_site(site)

    def commit_after_answer(peer, message, answer=Participant._answer_recovery_query):
        answer(site.application, peer, message)
        if isinstance(decode_query(message.body), ListCommits) and not list_queries:
            list_queries.append(message)
            site.receive(next(call for target, call in reversed(calls) if target is site))

    with coordinator.withhold_calls(Commit, *SITE_NAMES) as calls:
        request_as(coordinator, "ada", FIRST)
        roll_back_site(site, backup)
        coordinator.boot_from_disks(coordinator.copy_disks())
        restore_site(coordinator, site)
        finish_repair(coordinator)
        monkeypatch.setattr(site.application, "_answer_recovery_query", commit_after_answer)
        assert coordinator.recover_history(SITE) == []
        assert list_queries and site.get_account() == ("0.1", "0")
    finish_repair(coordinator)
    assert coordinator.get_coordinator_accounts() == coordinator.get_site_accounts()
    assert get_quota_charges(coordinator, "ada") == ["0.1"]


@pytest.mark.parametrize("is_restore_waiting", [False, True])
def test_repair_waits_for_a_silent_member_only_while_no_restore_waits(is_restore_waiting):
    coordinator = RestorableCoordinator()
    site = coordinator.sites[SITE]
    backup = save_site(site)
    coordinator.request_release(FIRST)
    coordinator.application.repairs.poll_request("", 1, coordinator.now_ms)
    coordinator.exchange_messages(100, SLOW_SITE)
    if is_restore_waiting:
        roll_back_site(site, backup)
    for _ in range(int(QUERY_TIMEOUT_MS / 2000)):
        coordinator.exchange_messages(1000, SLOW_SITE)
    assert (coordinator.application.repairs.run is None) == is_restore_waiting


@pytest.mark.parametrize(
    "change", [ProposeRoster(DATASET, (SITE,)), ExtendSchema(encode_schema(SCHEMAS[DATASET][1]))]
)
def test_restore_does_not_resume_without_an_approval_that_a_second_rollback_lost(change):
    coordinator = RestorableCoordinator()
    site = coordinator.sites[SITE]
    older_backup = save_site(site)
    coordinator.apply_command(change)
    coordinator.approve_offers()
    newer_backup = save_site(site)
    coordinator.publish_snapshot(SITE, "s1")
    roll_back_site(site, newer_backup)
    coordinator.settle_messages()
    with compare_ledgers(client := DirectStewardClient(coordinator, site, None)) as comparison:
        plan = RestorePlan(comparison)
        roll_back_site(site, older_backup)
        coordinator.settle_messages()
        client.submit_command = partial(submit_refused_command, site)
        plan.apply(client)
    assert not site.application.machine.is_serving
    restore_site(coordinator, site)
    assert site.application.machine.is_serving and not coordinator.list_approvals(SITE)


def test_schema_that_both_sides_lost_can_be_added_again_for_the_drop_of_a_silent_site():
    coordinator = RestorableCoordinator()
    site = coordinator.sites[SITE]
    extension = ExtendSchema(encode_schema(SCHEMAS[DATASET][1]))
    backup, disks = save_site(site), coordinator.copy_disks()
    coordinator.apply_command(extension)
    coordinator.approve_offers(SITE)
    coordinator.publish_snapshot(SITE, "s1-v2")
    with pytest.MonkeyPatch.context() as patch:  # The site is rolled back before its repair.
        patch.setattr(RepairScheduler, "flush", lambda *arguments: [])
        coordinator.boot_from_disks(disks, True, SLOW_SITE, is_cold_start=False)
        roll_back_site(site, backup)
        restore_site(coordinator, site, SLOW_SITE)
    finish_repair(coordinator, SLOW_SITE)
    assert coordinator.submit(extension).refusal.code == "unavailable"
    coordinator.submit(ProposeRoster(DATASET, tuple(SITE_NAMES[:2])))
    other_extension = ExtendSchema(create_schema("a"))
    assert coordinator.submit(other_extension).refusal.code == "unavailable"
    assert coordinator.submit(extension).refusal is None
    for name in SITE_NAMES[:2]:
        coordinator.settle_messages(SLOW_SITE)
        for approval in coordinator.list_approvals(name):
            coordinator.sites[name].submit(approval.create_command(None))
    finish_repair(coordinator, SLOW_SITE)
    network = coordinator.machine.archive.get_network(coordinator.dataset.network_snapshot_id)
    assert network.snapshots_by_site == {SITE: "s1-v2", "site-b": "s0"}
    assert coordinator.machine.admission.gate.is_open(DATASET)


def test_restored_charge_of_a_forgotten_attempt_is_reported_to_the_coordinator():
    """A cheating coordinator had aborted the decided attempt at the site, which then forgot it."""
    coordinator = RestorableCoordinator()
    site = coordinator.sites[SITE]
    with coordinator.withhold_calls(Commit, SITE):
        release_id = request_as(coordinator, ADMINISTRATOR, FIRST)
        number = coordinator.machine.state.requests[release_id].attempt
        disks = coordinator.copy_disks()
        site.send_calls(Abort(DATASET, (number,)), Abort(DATASET, (number + 1,), floor=number + 1))
    backup = save_site(site)
    coordinator.boot_from_disks(disks, True, SLOW_SITE, is_cold_start=False)
    site.submit(SetBudget(DATASET, "epsilon", "5"))  # Its position reveals the site's rollback.
    finish_repair(coordinator, SLOW_SITE)
    roll_back_site(site, backup)
    restore_site(coordinator, site, SLOW_SITE)
    site.submit(AccountForLostTime(DATASET, "epsilon", "0"))
    finish_repair(coordinator)
    assert coordinator.get_coordinator_accounts() == coordinator.get_site_accounts()
