"""A site's restore charges nothing without a logged decision."""

import pytest

from stickystats.coordinator.state import commands
from stickystats.protocol.messages import Commit, Prepare
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import DATASET, PROBE_QUERIES
from tests.support.rollbacks import RestorableCoordinator
from tests.support.site_rollback import restore_site, roll_back_site, save_site

RESTORED_SITE, OTHER_SITE, LATE_SITE = SITE_NAMES


@pytest.mark.parametrize("is_attempt_lost", [False, True])
def test_lost_vote_on_an_undecided_attempt_is_repeated_or_free(is_attempt_lost):
    coordinator = RestorableCoordinator()
    site = coordinator.sites[RESTORED_SITE]
    backup, disks = save_site(site), coordinator.copy_disks()
    with coordinator.withhold_calls(Prepare, LATE_SITE):
        release_id = coordinator.request_release(PROBE_QUERIES[0])
        assert site.get_account() == ("0", "0.1")
        roll_back_site(site, backup)
        restore_site(coordinator, site)
        assert site.get_account() == ("0", "0")
    if is_attempt_lost:
        coordinator.boot_from_disks(disks, is_restore=True)
    with coordinator.withhold_calls(Commit, *SITE_NAMES):
        coordinator.settle_messages()
        assert site.get_account() == ("0", "0" if is_attempt_lost else "0.1")
    coordinator.settle_messages()
    assert (coordinator.read_document(release_id) is None) == is_attempt_lost


@pytest.mark.parametrize(("body_type", "expected_charge"), [(Prepare, "0"), (Commit, "0.1")])
def test_restored_and_dropped_last_site_pays_only_for_a_decision(body_type, expected_charge):
    coordinator = RestorableCoordinator()
    coordinator.change_roster(RESTORED_SITE)
    site = coordinator.sites[RESTORED_SITE]
    backup = save_site(site)
    coordinator.publish_snapshot(RESTORED_SITE, "s0")
    with coordinator.withhold_calls(body_type, RESTORED_SITE):
        coordinator.request_release(PROBE_QUERIES[0])
        roll_back_site(site, backup)
        coordinator.apply_command(commands.ProposeRoster(DATASET, (OTHER_SITE,)))
        coordinator.approve_offers(OTHER_SITE)
        assert coordinator.dataset.proposed_roster_id is None
    restore_site(coordinator, site)
    assert site.get_account() == (expected_charge, "0")
    assert coordinator.get_coordinator_accounts() == coordinator.get_site_accounts()


def test_logged_decision_names_the_payer_of_a_restored_commit():
    coordinator = RestorableCoordinator()
    site = coordinator.sites[RESTORED_SITE]
    backup = save_site(site)
    with coordinator.withhold_calls(Commit, *SITE_NAMES):
        release_id = coordinator.request_release(PROBE_QUERIES[0])
        request = coordinator.machine.get_release(release_id)
        roll_back_site(site, backup)
        restore_site(coordinator, site)
        coordinator.boot_from_disks(coordinator.copy_disks(), is_restore=True)
        account = coordinator.machine.state.analysts[request.analyst].accounts[DATASET]
        assert account.charged == sum(request.costs.values())
