"""During an epoch, a quota's charges and reservations together stay within its total."""

import pytest

from stickystats.coordinator.state.commands import CancelRelease
from stickystats.privacy.amounts import format_amount
from stickystats.protocol.messages import Commit, Prepare
from tests.coordinator.recovery.test_gate import ABSENT_SITE, FIRST, SECOND, add_pending_request
from tests.simulation.fixtures import DATASET
from tests.support.repair import create_analysts, finish_repair, request_as
from tests.support.rollbacks import RestorableCoordinator


@pytest.fixture
def coordinator():
    coordinator = RestorableCoordinator()
    create_analysts(coordinator, "0.1", "ada")  # Each query costs 0.1.
    return coordinator


def get_quota(coordinator):
    quotas = coordinator.machine.admission.ledger.quotas
    charged = quotas.get_account("ada", DATASET).charged
    return format_amount(charged), format_amount(quotas.get_pending_amount("ada", DATASET))


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_repaired_charges_do_not_add_to_an_outdated_reservation(coordinator, is_cancelled):
    release_id = add_pending_request(coordinator, "ada")
    with coordinator.roll_back_on_exit(silent_site=ABSENT_SITE):
        if is_cancelled:
            with coordinator.withhold_calls(Prepare, ABSENT_SITE):
                coordinator.apply_command(CancelRelease("ada", release_id))
            release_id = request_as(coordinator, "ada", SECOND)
        finish_repair(coordinator)
        assert coordinator.read_document(release_id)
    finish_repair(coordinator, ABSENT_SITE)
    assert not coordinator.dataset.is_open and get_quota(coordinator) == ("0", "0.1")
    finish_repair(coordinator)
    assert get_quota(coordinator) == ("0.1", "0")
    assert coordinator.read_document(release_id)


def test_decided_request_is_charged_once_through_an_epoch(coordinator):
    with coordinator.withhold_calls(Commit, *coordinator.sites):
        release_id = request_as(coordinator, "ada", FIRST)
        coordinator.boot_from_disks(coordinator.copy_disks(), is_restore=True)
        finish_repair(coordinator)
        assert coordinator.dataset.is_open and get_quota(coordinator) == ("0.1", "0")
    finish_repair(coordinator)
    assert coordinator.read_document(release_id) and get_quota(coordinator) == ("0.1", "0")
