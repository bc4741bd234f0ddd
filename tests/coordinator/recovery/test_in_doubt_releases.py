"""A release that is open at a site's restore, and is published from the site's earlier reply."""

import pytest
from msgspec.structs import replace

from stickystats.coordinator.state.commands import ProposeRoster
from stickystats.protocol import messages
from stickystats.steward.reconciliation import compare_ledgers
from stickystats.steward.restore import RestorePlan
from tests.simulation.direct import COORDINATOR_PEER
from tests.simulation.fixtures import ADMINISTRATOR, DATASET, PROBE_QUERIES, create_admit_command
from tests.site.test_site_restore import list_audit_records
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


def test_floor_of_a_prepare_records_the_release_after_a_restart(coordinator):
    restore_site(coordinator, coordinator.site)
    coordinator.site.restart()
    coordinator.site.application.set_connected(COORDINATOR_PEER, True)
    coordinator.site.application._responder.abort_closed_attempts = lambda floors: None
    coordinator.publish_release()
    assert coordinator.site.dataset.in_doubt_draws
    coordinator.request_release(SECOND)
    assert coordinator.list_release_records() == [(ADMINISTRATOR, "study 7", "0.1")]
    assert coordinator.site.get_account() == ("0.2", "0")


def test_second_restore_leaves_one_audit_record(coordinator):
    restore_site(coordinator, coordinator.site)
    coordinator.publish_release()
    restore_site(coordinator, coordinator.site)
    assert len(coordinator.list_release_records()) == 1
    assert coordinator.site.get_account() == ("0.1", "0")


@pytest.mark.parametrize("dropped_site", [RESTORED_SITE, LATE_SITE])
def test_superseded_release_has_no_audit_record(coordinator, dropped_site):
    restore_site(coordinator, coordinator.site)
    sites = tuple(name for name in coordinator.sites if name != dropped_site)
    coordinator.apply_command(ProposeRoster(DATASET, sites))
    coordinator.approve_offers(*sites)
    coordinator.is_reply_discarded = False
    assert coordinator.read_document(coordinator.request_release(SECOND))
    assert not coordinator.site.dataset.in_doubt_draws
    assert coordinator.list_release_records() == []
