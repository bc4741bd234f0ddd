"""Open bugs after a rollback of a site and of the coordinator; see `journal/rollback-limits.md`."""

import pytest

from stickystats.site.state.commands import AccountForLostTime, RecordColdStart
from stickystats.steward.reconciliation import compare_ledgers
from stickystats.steward.restore import RestorePlan
from tests.coordinator.recovery.test_outdated_views import SITE, apply_entry
from tests.simulation.fixtures import DATASET, PROBE_QUERIES
from tests.support.repair import finish_repair, publish_documents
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
