"""Requests that a rebooted coordinator admits before their sites have reported."""

import pytest
from msgspec.structs import replace

from stickystats.coordinator.state import commands
from stickystats.coordinator.state.cold_start import INVALIDATED_REQUEST_MESSAGE
from stickystats.site.commit.planning import ENDED_REQUEST_REFUSAL
from tests.simulation.fixtures import PROBE_QUERIES, create_admit_command
from tests.support.rollbacks import RestorableCoordinator

ABSENT_SITE = "site-b"


@pytest.fixture
def coordinator():
    coordinator = RestorableCoordinator()
    for name in ("ada", "bob"):
        coordinator.apply_command(commands.CreateAnalyst(name, name.encode()))
    return coordinator


def apply_entry(coordinator, entry):
    coordinator.application._propose(entry)
    coordinator.settle_messages(ABSENT_SITE)


def admit_after_reboot(coordinator, *analysts):
    apply_entry(coordinator, commands.RecordColdStart(b"id"))
    for analyst in analysts:
        command = replace(create_admit_command(analyst, PROBE_QUERIES[:1]), is_provisional=True)
        release_id = coordinator.submit(command).release_id
    coordinator.restart()
    coordinator.settle_messages(ABSENT_SITE)
    assert coordinator.machine.get_release(release_id).attempt == 0
    return release_id


def assert_refused_at_no_cost(coordinator, release_id, detail=ENDED_REQUEST_REFUSAL.detail):
    coordinator.settle_messages()
    assert detail in coordinator.machine.get_release(release_id).refusal.detail
    assert set(coordinator.get_site_accounts().values()) == {(0, 0)}


def test_request_is_published_once_its_sites_have_reported(coordinator):
    release_id = admit_after_reboot(coordinator, "ada")
    coordinator.settle_messages()
    assert coordinator.read_document(release_id)


def test_confirmation_starts_the_attempt(coordinator):
    release_id = admit_after_reboot(coordinator, "ada")
    coordinator.submit(commands.ConfirmSites(()))
    assert coordinator.machine.get_release(release_id).attempt


@pytest.mark.parametrize("analysts", [["ada"], ["ada", "bob"]])
def test_lost_revocation_removes_the_requester(coordinator, analysts):
    with coordinator.roll_back_on_exit(is_restore=False, silent_site=ABSENT_SITE):
        other_sites = {
            name: coordinator.sites.pop(name) for name in coordinator.sites.keys() - {ABSENT_SITE}
        }
        coordinator.apply_command(commands.SetToken("ada", None))
        coordinator.sites |= other_sites
    release_id = admit_after_reboot(coordinator, *analysts)
    if "bob" not in analysts:
        return assert_refused_at_no_cost(coordinator, release_id, INVALIDATED_REQUEST_MESSAGE)
    coordinator.settle_messages()
    assert coordinator.read_document(release_id)
    get_account = coordinator.machine.admission.ledger.quotas.get_account
    assert [bool(get_account(name, "patients").charged) for name in analysts] == [False, True]


def test_lost_attempt_refuses_the_request(coordinator):
    lost_attempt = coordinator.machine.state.last_attempt + 1
    release_id = admit_after_reboot(coordinator, "ada")
    apply_entry(coordinator, commands.CheckSite(b"id", ABSENT_SITE, lost_attempt, ()))
    assert_refused_at_no_cost(coordinator, release_id)


def test_override_refuses_the_request(coordinator):
    release_id = admit_after_reboot(coordinator, "ada")
    coordinator.submit(commands.ConfirmSites((), b"override"))
    assert_refused_at_no_cost(coordinator, release_id)


@pytest.mark.parametrize("is_retired", [False, True])
@pytest.mark.parametrize("is_restore", [False, True])
def test_rollback_keeps_the_idempotency_key_of_a_saved_release(coordinator, is_restore, is_retired):
    apply_entry(coordinator, commands.RecordColdStart(b"id"))
    command = create_admit_command("ada", PROBE_QUERIES[:1], idempotency_key="key")
    release_id = coordinator.submit(replace(command, is_provisional=True)).release_id
    with coordinator.roll_back_on_exit(is_restore):
        coordinator.settle_messages()
        expected_document = coordinator.read_document(release_id)
        coordinator.publish_snapshot("site-a", "next", is_retired)
    assert is_retired or coordinator.read_document(release_id) == expected_document
    coordinator.recover_history()
    assert coordinator.apply_command(command).release_id == release_id
