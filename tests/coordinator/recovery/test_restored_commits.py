"""A site's restore charges and records a release that is decided, and has no document yet."""

import pytest
from msgspec.structs import replace

from stickystats.protocol import messages
from stickystats.steward.reconciliation import compare_ledgers
from stickystats.steward.restore import RestorePlan
from tests.simulation.direct import COORDINATOR_PEER, SITE_NAMES
from tests.simulation.fixtures import ADMINISTRATOR, PROBE_QUERIES, create_admit_command
from tests.site.test_site_restore import list_audit_records
from tests.support.repair import finish_repair
from tests.support.rollbacks import RestorableCoordinator
from tests.support.site_rollback import DirectStewardClient, restore_site, roll_back_site, save_site

RESTORED_SITE, LATE_SITE = "site-a", "site-c"
FIRST, SECOND = PROBE_QUERIES[:2]  # Each costs epsilon 0.1.


class CommittingCoordinator(RestorableCoordinator):
    def roll_back_commit(self, is_vote_in_backup):
        """Discard commit replies of `LATE_SITE`, and roll back the commit of `RESTORED_SITE`."""
        self.site, self.is_reply_discarded = self.sites[RESTORED_SITE], True
        self.backup = save_site(self.site)
        receive_answer = self.application.driver.receive_answer

        def filter_answer(link, call_id, answer):
            is_commit = isinstance(answer, messages.Committed)
            if self.is_reply_discarded and link.name == LATE_SITE and is_commit:
                return
            if self.is_reply_discarded and is_vote_in_backup and isinstance(answer, messages.Votes):
                self.backup = self.site.application.serialize(), dict(self.site.records)
            receive_answer(link, call_id, answer)

        self.application.driver.receive_answer = filter_answer
        command = replace(create_admit_command(ADMINISTRATOR, [FIRST]), purpose="study 7")
        self.release_id = self.apply_command(command).release_id
        assert self.site.get_account() == ("0.1", "0")
        roll_back_site(self.site, self.backup)
        assert self.site.get_account() == ("0", "0.1" if is_vote_in_backup else "0")
        self.settle_messages()

    def publish_release(self):
        self.is_reply_discarded = False
        self.settle_messages()
        document = self.read_document(self.release_id)
        assert document
        return document

    def list_release_records(self):
        records = list_audit_records(self.site, "release")
        return [
            (record["analyst"], record["purpose"], record["cost"])
            for record in records
            if record["release"] == self.release_id.hex()
        ]


@pytest.fixture(params=[False, True], ids=["vote lost", "vote in backup"])
def coordinator(request):
    coordinator = CommittingCoordinator()
    coordinator.roll_back_commit(request.param)
    return coordinator


@pytest.mark.parametrize("is_vote_in_backup", [False, True])
def test_repair_recovers_the_published_release(is_vote_in_backup):
    coordinator = CommittingCoordinator()
    with coordinator.roll_back_on_exit():
        coordinator.roll_back_commit(is_vote_in_backup)
        restore_site(coordinator, coordinator.site)
        document = coordinator.publish_release()
    assert coordinator.recover_history("site-b") == []
    assert coordinator.read_document(coordinator.release_id) == document
    assert coordinator.site.get_account() == ("0.1", "0")


@pytest.mark.parametrize("is_published_during_restore", [False, True])
def test_published_release_has_one_audit_record(coordinator, is_published_during_restore):
    client = DirectStewardClient(coordinator, coordinator.site, None)
    with compare_ledgers(client) as comparison:
        plan = RestorePlan(comparison)
        if is_published_during_restore:
            coordinator.publish_release()
        plan.apply(client)
    coordinator.publish_release()
    assert coordinator.list_release_records() == [(ADMINISTRATOR, "study 7", "0.1")]
    assert list_audit_records(coordinator.site, "abort") == []
    assert coordinator.site.get_account() == ("0.1", "0")
    assert restore_site(coordinator, coordinator.site) == []


def test_restore_records_the_release_before_its_publication(coordinator):
    restore_site(coordinator, coordinator.site)
    coordinator.site.restart()
    coordinator.site.application.set_connected(COORDINATOR_PEER, True)
    assert coordinator.list_release_records() == [(ADMINISTRATOR, "study 7", "0.1")]
    assert coordinator.site.get_account() == ("0.1", "0")
    coordinator.publish_release()
    coordinator.request_release(SECOND)
    assert coordinator.list_release_records() == [(ADMINISTRATOR, "study 7", "0.1")]
    coordinator.assert_charged_everywhere("0.2")


def test_second_restore_leaves_one_audit_record(coordinator):
    restore_site(coordinator, coordinator.site)
    coordinator.publish_release()
    restore_site(coordinator, coordinator.site)
    assert len(coordinator.list_release_records()) == 1
    assert coordinator.site.get_account() == ("0.1", "0")


@pytest.mark.parametrize("is_restored_first", [False, True])
@pytest.mark.parametrize("dropped_site", [RESTORED_SITE, LATE_SITE])
def test_release_that_a_drop_closes_has_one_audit_record(
    coordinator, dropped_site, is_restored_first
):
    if is_restored_first or dropped_site != RESTORED_SITE:
        restore_site(coordinator, coordinator.site, None if is_restored_first else LATE_SITE)
    coordinator.drop_site(dropped_site)
    assert coordinator.get_unpublished_refusal(coordinator.release_id) == "roster_changed"
    restore_site(coordinator, coordinator.site)
    finish_repair(coordinator)
    assert coordinator.read_document(coordinator.release_id)
    assert coordinator.list_release_records() == [(ADMINISTRATOR, "study 7", "0.1")]
    coordinator.assert_charged_everywhere("0.1")


def lose_decision_of_restored_site(uncommitted_sites, monkeypatch):
    coordinator = CommittingCoordinator()
    site = coordinator.site = coordinator.sites[RESTORED_SITE]
    backup = save_site(site)
    responder_type = type(site.application._responder)
    start_call = responder_type._start_call

    def discard_commit(responder, pending, *arguments):
        is_commit = isinstance(pending.body, messages.Commit)
        if not (is_commit and responder._machine.name in uncommitted_sites):
            start_call(responder, pending, *arguments)

    monkeypatch.setattr(responder_type, "_start_call", discard_commit)
    with coordinator.roll_back_on_exit():
        coordinator.release_id = coordinator.request_release(FIRST)
        roll_back_site(site, backup)
        coordinator.settle_messages()
        restore_site(coordinator, site)
        assert coordinator.read_document(coordinator.release_id) is None
    monkeypatch.undo()
    coordinator.recover_history("site-b")
    return coordinator


@pytest.mark.parametrize(
    "uncommitted_sites", [(RESTORED_SITE,), (RESTORED_SITE, LATE_SITE), SITE_NAMES]
)
def test_lost_decision_of_a_restored_site_is_published_and_charged_once(
    uncommitted_sites, monkeypatch
):
    coordinator = lose_decision_of_restored_site(uncommitted_sites, monkeypatch)
    assert len(coordinator.list_release_records()) == 1
    assert coordinator.read_document(coordinator.release_id)
    assert coordinator.request_release(FIRST) == coordinator.release_id
    coordinator.assert_charged_everywhere("0.1")
