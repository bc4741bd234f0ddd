"""A repair changes no roster. It lists the lost changes for the operator."""

import pytest

from stickystats.coordinator.recovery.repair.status import list_repair_problems
from stickystats.coordinator.state.commands import ProposeRoster
from stickystats.coordinator.state.model import CoordinatorState
from stickystats.protocol.messages import Commit
from stickystats.protocol.repair_messages import RepairReport
from stickystats.protocol.state_format import decode_state, encode_state
from tests.coordinator.state.registry.test_schemas import create_schema, extend_schema
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import ADMINISTRATOR, DATASET, PROBE_QUERIES, create_admit_command
from tests.support.repair import (
    admit_count,
    assert_recovered,
    create_pooled_coordinator,
    finish_repair,
    publish_documents,
    request_repair,
)
from tests.support.rollbacks import RestorableCoordinator

FIRST, SECOND = PROBE_QUERIES[:2]


@pytest.fixture
def coordinator():
    return RestorableCoordinator()


def list_status_problems(coordinator):
    return list(list_repair_problems(coordinator.machine, None))


def test_lost_drop_is_listed_until_the_operator_repeats_it(coordinator):
    roster_id = coordinator.dataset.roster_id
    with coordinator.roll_back_on_exit():
        coordinator.change_roster(*SITE_NAMES[:2])
        documents = publish_documents(coordinator, [FIRST])
        network_id = coordinator.dataset.network_snapshot_id
    assert_recovered(coordinator, documents)
    assert coordinator.dataset.roster_id == roster_id
    [notice], [problem] = request_repair(coordinator).notices, list_status_problems(coordinator)
    assert f"`network roster --dataset {DATASET} --drop site-c`" in notice
    assert "has lost a roster change" in problem
    coordinator.apply_command(ProposeRoster(DATASET, SITE_NAMES[:2]))  # It needs no new approval.
    assert coordinator.dataset.network_snapshot_id == network_id
    assert request_repair(coordinator) == RepairReport((), ()) and not list_status_problems(
        coordinator
    )
    assert publish_documents(coordinator, [FIRST]) == documents


@pytest.mark.parametrize("is_restore", [False, True])
@pytest.mark.parametrize("sites", [SITE_NAMES[:2], SITE_NAMES])
def test_lost_drop_closes_the_gate_although_the_previous_roster_is_pinned(
    coordinator, sites, is_restore
):
    roster_id = coordinator.dataset.roster_id
    with (
        coordinator.roll_back_on_exit(is_restore=is_restore),
        pytest.MonkeyPatch.context() as patch,
    ):
        # As while a request on the previous roster is open.
        patch.setattr(coordinator.machine, "get_oldest_roster_versions", dict)
        coordinator.change_roster(*SITE_NAMES[:2])
    finish_repair(coordinator)
    assert all(roster_id in site.dataset.roster_versions for site in coordinator.sites.values())
    refusal = coordinator.submit(create_admit_command(ADMINISTRATOR, [FIRST])).refusal
    assert refusal.code == "unavailable"
    assert "--drop site-c" in refusal.detail and "--withdraw" in refusal.detail
    assert list_status_problems(coordinator) == [refusal.detail]
    coordinator.apply_command(ProposeRoster(DATASET, sites))
    assert not list_status_problems(coordinator)
    publish_documents(coordinator, [FIRST])
    assert coordinator.sites["site-c"].dataset.charged == (
        coordinator.sites["site-a"].dataset.charged if "site-c" in sites else 0
    )


def get_admission_refusal(coordinator):
    return coordinator.submit(create_admit_command(ADMINISTRATOR, [FIRST])).refusal


def restore_without_added_site(coordinator, disks):
    coordinator.boot_from_disks(disks, True, "site-c", is_cold_start=False)
    finish_repair(coordinator, "site-c")


def replace_site_with_open_request(coordinator):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(coordinator.machine, "get_oldest_roster_versions", dict)
        coordinator.change_roster("site-a", "site-c")


@pytest.mark.parametrize("is_proposed", [False, True])
def test_lost_replacement_closes_the_gate_before_the_added_site_reports(coordinator, is_proposed):
    coordinator.change_roster(*SITE_NAMES[:2])
    if is_proposed:
        coordinator.apply_command(ProposeRoster(DATASET, ("site-a", "site-c")))
    disks = coordinator.copy_disks()
    replace_site_with_open_request(coordinator)
    restore_without_added_site(coordinator, disks)
    assert "--withdraw" in get_admission_refusal(coordinator).detail
    finish_repair(coordinator)
    assert coordinator.machine.admission.gate.is_open(DATASET) == is_proposed
    coordinator.change_roster("site-a", "site-c")
    publish_documents(coordinator, [FIRST])
    assert coordinator.sites["site-b"].dataset.charged == 0


def test_lost_replacement_closes_the_gate_although_the_added_site_is_unknown(coordinator):
    coordinator.change_roster(*SITE_NAMES[:2])
    encoded, records = coordinator.copy_disks()
    state = decode_state(encoded, CoordinatorState)
    del state.sites["site-c"]  # As if it had joined after the backup.
    replace_site_with_open_request(coordinator)
    del coordinator.sites["site-c"]
    restore_without_added_site(coordinator, (encode_state(state), records))
    detail = get_admission_refusal(coordinator).detail
    assert "network repair" in detail and "--withdraw" in detail
    [notice] = request_repair(coordinator).notices
    assert "--add site-c --drop site-b" in notice
    coordinator.apply_command(ProposeRoster(DATASET, SITE_NAMES[:2]))
    publish_documents(coordinator, [FIRST])


def test_gate_opens_when_the_added_site_reports_without_an_approval(coordinator):
    coordinator.change_roster(*SITE_NAMES[:2])
    coordinator.apply_command(ProposeRoster(DATASET, ("site-a", "site-c")))
    coordinator.approve_offers("site-a")
    restore_without_added_site(coordinator, coordinator.copy_disks())
    detail = get_admission_refusal(coordinator).detail
    assert "site-c must connect" in detail and detail in list_status_problems(coordinator)
    finish_repair(coordinator)
    publish_documents(coordinator, [FIRST])


def restore_after_withdrawal(coordinator):
    coordinator.change_roster(*SITE_NAMES[:2])
    coordinator.apply_command(ProposeRoster(DATASET, SITE_NAMES))
    coordinator.approve_offers("site-a", "site-b")
    [approval] = coordinator.list_approvals("site-c")
    coordinator.apply_command(ProposeRoster(DATASET, SITE_NAMES[:2]))
    coordinator.sites["site-c"].submit(approval.create_command(None))
    coordinator.settle_messages()
    coordinator.boot_from_disks(coordinator.copy_disks(), is_restore=True)
    finish_repair(coordinator)


def test_gate_in_the_backup_does_not_hide_a_later_lost_drop(coordinator):
    def change_pinned_roster(*sites):
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(coordinator.machine, "get_oldest_roster_versions", dict)
            coordinator.change_roster(*sites)

    with coordinator.roll_back_on_exit():
        change_pinned_roster("site-a", "site-b")
    finish_repair(coordinator)
    with coordinator.roll_back_on_exit():
        change_pinned_roster("site-a", "site-b")
        change_pinned_roster("site-a")
    finish_repair(coordinator)
    assert "--drop site-b" in get_admission_refusal(coordinator).detail


def test_repair_names_the_withdrawal_that_opens_the_gate(coordinator):
    restore_after_withdrawal(coordinator)
    [notice] = request_repair(coordinator).notices
    assert f"`network roster --dataset {DATASET} --withdraw`" in notice
    coordinator.apply_command(ProposeRoster(DATASET, SITE_NAMES[:2]))
    finish_repair(coordinator)
    publish_documents(coordinator, [FIRST])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="lost entries can have activated it")
def test_roster_that_was_withdrawn_before_the_backup_leaves_the_gate_open(coordinator):
    restore_after_withdrawal(coordinator)
    assert get_admission_refusal(coordinator) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no epoch awaits the added site")
def test_lost_addition_closes_the_gate_although_the_added_site_reports_late(coordinator):
    coordinator.change_roster(*SITE_NAMES[:2])
    disks = coordinator.copy_disks()
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(coordinator.machine, "get_oldest_roster_versions", dict)
        coordinator.change_roster(*SITE_NAMES)
    coordinator.boot_from_disks(disks, True, "site-c", is_cold_start=False)
    finish_repair(coordinator, "site-c")
    finish_repair(coordinator)
    assert not coordinator.machine.admission.gate.is_open(DATASET)


@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_approval_without_an_activation_is_only_a_notice(coordinator, is_withdrawn):
    with coordinator.roll_back_on_exit():
        coordinator.apply_command(ProposeRoster(DATASET, SITE_NAMES[:2]))
        coordinator.approve_offers("site-a")
        roster_id = coordinator.dataset.proposed_roster_id
        if is_withdrawn:
            coordinator.apply_command(ProposeRoster(DATASET, SITE_NAMES))
    report = request_repair(coordinator, "site-a")
    [notice] = report.notices
    assert not report.problems
    assert "--drop site-c" in notice and not list_status_problems(coordinator)
    assert coordinator.machine.archive.find_roster(roster_id)  # For that site's own restore.
    assert roster_id not in (coordinator.dataset.roster_id, coordinator.dataset.proposed_roster_id)
    publish_documents(coordinator, [FIRST])


def test_replacement_of_every_site_is_listed_although_the_backup_has_its_withdrawal(coordinator):
    coordinator.change_roster("site-a")
    coordinator.apply_command(ProposeRoster(DATASET, SITE_NAMES[1:]))
    coordinator.approve_offers("site-b")
    coordinator.change_roster("site-a")
    with coordinator.roll_back_on_exit():
        coordinator.change_roster(*SITE_NAMES[1:])
        documents = publish_documents(coordinator, [FIRST])
    assert_recovered(coordinator, documents)
    [notice] = request_repair(coordinator).notices
    assert "--add site-b --add site-c --drop site-a" in notice


def test_second_restore_activates_no_roster_that_the_first_one_lost(coordinator):
    coordinator.change_roster("site-a")
    roster_id = coordinator.dataset.roster_id
    with coordinator.roll_back_on_exit():
        with coordinator.roll_back_on_exit():
            coordinator.change_roster(*SITE_NAMES[1:])
            documents = publish_documents(coordinator, [FIRST])
        coordinator.apply_command(ProposeRoster(DATASET, SITE_NAMES[:2]))
        coordinator.change_roster("site-a")
    assert_recovered(coordinator, documents)
    assert coordinator.dataset.roster_id == roster_id


@pytest.mark.parametrize("output", ["sites", "pooled"])
@pytest.mark.parametrize("remaining_sites", [SITE_NAMES[:2], SITE_NAMES])
def test_pending_request_gets_its_lost_document_and_keeps_its_key(output, remaining_sites):
    coordinator = create_pooled_coordinator()
    release_id = admit_count(coordinator, output)
    with coordinator.roll_back_on_exit():
        coordinator.settle_messages()
        document = coordinator.read_document(release_id)
        assert document
        coordinator.change_roster(*remaining_sites)
        coordinator.publish_snapshot("site-a", "next", retire_previous=True)
    assert_recovered(coordinator, {release_id: document})
    assert admit_count(coordinator, output) == release_id


def test_published_document_returns_after_a_later_drop(coordinator):
    with coordinator.withhold_calls(Commit, *SITE_NAMES):
        release_id = coordinator.request_release(FIRST)
    with coordinator.roll_back_on_exit(silent_site="site-c"):
        finish_repair(coordinator)
        document = coordinator.read_document(release_id)
        assert document
    dropped_site = coordinator.sites.pop("site-c")
    finish_repair(coordinator)
    [problem] = list_status_problems(coordinator)
    assert "is closed" in problem and "site-c" in problem
    coordinator.change_roster(*SITE_NAMES[:2])
    assert coordinator.get_unpublished_refusal(release_id) == "unavailable"
    coordinator.sites["site-c"] = dropped_site
    assert_recovered(coordinator, {release_id: document})


@pytest.mark.parametrize("is_retired", [False, True])
@pytest.mark.parametrize("is_restore", [False, True])
def test_rollback_keeps_the_idempotency_key_of_a_saved_release(coordinator, is_restore, is_retired):
    command = create_admit_command(ADMINISTRATOR, PROBE_QUERIES[:1], idempotency_key="key")
    release_id = coordinator.submit(command).release_id
    with coordinator.roll_back_on_exit(is_restore, is_cold_start=True):
        coordinator.settle_messages()
        expected_document = coordinator.read_document(release_id)
        coordinator.publish_snapshot("site-a", "next", is_retired)
    assert_recovered(coordinator, {release_id: expected_document})
    assert coordinator.apply_command(command).release_id == release_id


def test_recovered_release_keeps_the_schema_of_a_dropped_site(coordinator):
    with coordinator.roll_back_on_exit():
        extend_schema(coordinator, create_schema("ab"))
        coordinator.approve_offers("site-c")
        coordinator.publish_snapshot("site-c", "next")
        with coordinator.withhold_calls(Commit, "site-c"):
            admit_count(coordinator, "sites")
            coordinator.settle_messages()
            coordinator.apply_command(ProposeRoster(DATASET, SITE_NAMES[:2]))
            coordinator.approve_offers()
        release_id = coordinator.request_release(FIRST)
        network_id = coordinator.dataset.network_snapshot_id
        assert coordinator.machine.archive.get_network(network_id).record.schema_version == 2
        document = coordinator.read_document(release_id)
        assert document
    finish_repair(coordinator)
    assert coordinator.machine.archive.get_network(network_id).record.schema_version == 2
    assert coordinator.read_document(release_id) == document


def test_repeated_drop_gets_its_roster_despite_a_pending_return(coordinator):
    with coordinator.roll_back_on_exit():
        coordinator.change_roster(*SITE_NAMES[:2])
        expected_id = coordinator.dataset.roster_id
        coordinator.apply_command(ProposeRoster(DATASET, SITE_NAMES))
        coordinator.approve_offers(*SITE_NAMES[:2])
    finish_repair(coordinator)
    coordinator.change_roster(*SITE_NAMES[:2])
    assert coordinator.dataset.roster_id == expected_id


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any other approval discards it")
def test_restore_keeps_a_proposal_that_replaced_an_approved_one(coordinator):
    coordinator.apply_command(ProposeRoster(DATASET, SITE_NAMES[:2]))
    coordinator.approve_offers("site-a")
    coordinator.apply_command(ProposeRoster(DATASET, SITE_NAMES[1:]))
    coordinator.boot_from_disks(coordinator.copy_disks(), is_restore=True)
    finish_repair(coordinator)
    assert coordinator.dataset.proposed_roster_id


def test_pinned_repeat_waits_for_the_repair_of_a_dropped_site(coordinator):
    command = create_admit_command(ADMINISTRATOR, [FIRST], coordinator.dataset.network_snapshot_id)
    with coordinator.roll_back_on_exit(silent_site="site-c"):
        release_id = coordinator.apply_command(command).release_id
    settle_messages = coordinator.settle_messages
    coordinator.settle_messages = lambda _=None: settle_messages("site-c")
    coordinator.change_roster(*SITE_NAMES[:2])
    finish_repair(coordinator)
    assert coordinator.submit(command).release_id == release_id
    assert coordinator.get_unpublished_refusal(release_id) == "unavailable"
