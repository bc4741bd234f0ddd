"""Open bugs after a rollback of a site and of the coordinator; see `journal/rollback-limits.md`."""

import pytest

from stickystats.protocol.messages import Abort, Commit
from stickystats.site.state.commands import AccountForLostTime, RecordColdStart, SetBudget
from stickystats.steward.reconciliation import compare_ledgers
from stickystats.steward.restore import RestorePlan
from tests.coordinator.recovery.test_outdated_views import SITE, apply_entry
from tests.simulation.fixtures import ADMINISTRATOR, DATASET, PROBE_QUERIES
from tests.support.repair import finish_repair, publish_documents, request_as
from tests.support.rollbacks import RestorableCoordinator
from tests.support.site_rollback import (
    DirectStewardClient,
    restore_site,
    roll_back_site,
    run_network,
    save_site,
)

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="an open bug")


@pytest.fixture
def coordinator():
    return RestorableCoordinator()


def test_release_that_both_lost_is_committed_again_on_the_proof_of_its_decision(coordinator):
    site = coordinator.sites[SITE]
    backup = save_site(site)
    with coordinator.roll_back_on_exit():
        documents = publish_documents(coordinator, PROBE_QUERIES[:1])
        roll_back_site(site, backup)
        apply_entry(site, RecordColdStart(0))
    finish_repair(coordinator)
    restore_site(coordinator, site)
    site.submit(AccountForLostTime(DATASET, "epsilon", "0"))
    finish_repair(coordinator)
    assert {item: coordinator.read_document(item) for item in documents} == documents


def test_site_that_the_coordinator_had_repaired_needs_no_account(coordinator):
    site = coordinator.sites[SITE]
    backup = save_site(site)
    with coordinator.roll_back_on_exit():
        publish_documents(coordinator, PROBE_QUERIES[:1])
    finish_repair(coordinator)
    roll_back_site(site, backup)
    restore_site(coordinator, site)
    assert (site.get_account(), site.dataset.has_unaccounted_time) == (("0.1", "0"), False)


def test_site_that_has_copied_the_whole_history_needs_no_account(coordinator):
    site = coordinator.sites[SITE]
    backup = save_site(site)
    publish_documents(coordinator, PROBE_QUERIES[:1])
    roll_back_site(site, backup)
    run_network(coordinator)
    client = DirectStewardClient(coordinator, site, None)
    with coordinator.roll_back_on_exit(), compare_ledgers(client) as comparison:
        RestorePlan(comparison, site.application.unconfirmed_events).apply(client)
    finish_repair(coordinator)
    assert (site.get_account(), site.dataset.has_unaccounted_time) == (("0.1", "0"), False)


def test_restored_charge_of_a_forgotten_attempt_is_reported_to_the_coordinator(coordinator):
    """A cheating coordinator had aborted the decided attempt at the site, which then forgot it."""
    site = coordinator.sites[SITE]
    with coordinator.withhold_calls(Commit, SITE):
        release_id = request_as(coordinator, ADMINISTRATOR, PROBE_QUERIES[0])
        number = coordinator.machine.state.requests[release_id].attempt
        disks = coordinator.copy_disks()
        site.send_calls(Abort(DATASET, (number,)), Abort(DATASET, (number + 1,), floor=number + 1))
    backup = save_site(site)
    coordinator.boot_from_disks(disks, True, "site-c", is_cold_start=False)
    site.submit(SetBudget(DATASET, "epsilon", "5"))  # Its position reveals the site's rollback.
    finish_repair(coordinator, "site-c")
    roll_back_site(site, backup)
    restore_site(coordinator, site, "site-c")
    site.submit(AccountForLostTime(DATASET, "epsilon", "0"))
    finish_repair(coordinator)
    assert coordinator.get_coordinator_accounts() == coordinator.get_site_accounts()
