"""A confirmed cancellation survives a rollback of the coordinator, because a member logs it."""

import pytest
from msgspec.structs import replace

from stickystats.coordinator.state import commands
from stickystats.coordinator.state.admission.refusals import select_refusal
from stickystats.protocol.messages import Abort, Commit, Prepare
from tests.coordinator.recovery.test_gate import ABSENT_SITE, FIRST, SECOND, add_pending_request
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import ADMINISTRATOR, DATASET, create_admit_command
from tests.support.repair import (
    commit_without_document,
    create_analysts,
    finish_repair,
    get_quota_charges,
    request_as,
    request_repair,
)
from tests.support.rollbacks import RestorableCoordinator

CALL = commands.Call(bytes(16))


@pytest.fixture
def coordinator():
    coordinator = RestorableCoordinator()
    create_analysts(coordinator, "1", "ada", "ben")
    return coordinator


def submit_call(coordinator, query, call=None):
    outcomes, command = [], create_admit_command("ada", [query], idempotency_key="key")
    coordinator.application.submit(command, outcomes.append, call)
    coordinator.flush()
    coordinator.settle_messages()
    return outcomes[0]


def cancel_release(coordinator, analyst, release_id):
    with coordinator.withhold_calls(Prepare, ABSENT_SITE):
        coordinator.apply_command(commands.CancelRelease(analyst, release_id))


def assert_cancellation_refused(coordinator, release_id):
    refusal = coordinator.submit(commands.CancelRelease("ada", release_id)).refusal
    assert refusal.code == "already_decided"


def get_refusal_code(coordinator, release_id, analyst):
    return select_refusal(coordinator.machine.get_release(release_id), analyst, False).code


def repair_and_drop_absent_site(coordinator):
    finish_repair(coordinator, ABSENT_SITE)
    coordinator.drop_site(ABSENT_SITE)
    finish_repair(coordinator, ABSENT_SITE)


def test_confirmed_cancellation_is_not_retryable_after_a_rollback(coordinator):
    release_id = add_pending_request(coordinator)
    with coordinator.roll_back_on_exit():
        cancel_release(coordinator, ADMINISTRATOR, release_id)
    finish_repair(coordinator)
    assert coordinator.machine.get_release(release_id).refusal.code == "cancelled"


@pytest.mark.parametrize("is_restore", [False, True])
@pytest.mark.parametrize("is_request_lost", [False, True])
@pytest.mark.parametrize("canceller", ["ada", ADMINISTRATOR])
def test_lost_cancellation_stops_polls_and_copies_and_frees_the_key(
    coordinator, canceller, is_request_lost, is_restore
):
    disks = coordinator.copy_disks()
    with coordinator.withhold_calls(Prepare, ABSENT_SITE):
        release_id = submit_call(coordinator, FIRST, CALL).release_id
    disks = disks if is_request_lost else coordinator.copy_disks()
    cancel_release(coordinator, canceller, release_id)
    for _ in range(2):
        coordinator.boot_from_disks(disks, is_restore)
        finish_repair(coordinator)
        assert get_refusal_code(coordinator, release_id, "ada") == "cancelled"
        copy = replace(CALL, copy_number=1)
        assert submit_call(coordinator, FIRST, copy).refusal.code == "cancelled"
        assert set(coordinator.get_site_accounts().values()) == {(0, 0)}
        assert coordinator.get_coordinator_accounts() == coordinator.get_site_accounts()
    assert coordinator.read_document(submit_call(coordinator, SECOND).release_id)
    assert coordinator.read_document(request_as(coordinator, "ada", FIRST))


@pytest.mark.parametrize("is_request_lost", [False, True])
@pytest.mark.parametrize(("canceller", "other_analyst"), [("ada", "ben"), ("ben", "ada")])
def test_other_requester_can_retry(coordinator, canceller, other_analyst, is_request_lost):
    disks = coordinator.copy_disks()
    release_id = add_pending_request(coordinator, "ada")
    add_pending_request(coordinator, "ben")
    disks = disks if is_request_lost else coordinator.copy_disks()
    cancel_release(coordinator, canceller, release_id)
    coordinator.boot_from_disks(disks, is_restore=True)
    finish_repair(coordinator)
    assert get_refusal_code(coordinator, release_id, canceller) == "cancelled"
    assert get_refusal_code(coordinator, release_id, other_analyst) == "unavailable"
    request_as(coordinator, other_analyst, FIRST)
    assert get_quota_charges(coordinator, canceller, other_analyst) == ["0", "0.1"]


def test_release_that_was_requested_again_and_published_is_recovered(coordinator):
    release_id = add_pending_request(coordinator, "ada")
    with coordinator.roll_back_on_exit():
        cancel_release(coordinator, "ada", release_id)
        document = coordinator.read_document(request_as(coordinator, "ben", FIRST))
    finish_repair(coordinator)
    assert document and coordinator.read_document(release_id) == document
    assert get_quota_charges(coordinator, "ada", "ben") == ["0", "0.1"]


@pytest.mark.parametrize("is_site_removed", [False, True])
@pytest.mark.parametrize("saved_step_count", [0, 1, 2])
def test_earlier_refusal_does_not_hide_a_lost_publication(
    coordinator, saved_step_count, is_site_removed
):
    disks = [coordinator.copy_disks()]
    release_id = add_pending_request(coordinator, "ada")
    disks.append(coordinator.copy_disks())
    cancel_release(coordinator, "ada", release_id)
    disks.append(coordinator.copy_disks())
    document = coordinator.read_document(request_as(coordinator, "ada", FIRST))
    coordinator.boot_from_disks(disks[saved_step_count], True, ABSENT_SITE, is_cold_start=False)
    repair_and_drop_absent_site(coordinator)
    coordinator.machine.admission.gate.check_dataset(DATASET)
    assert get_quota_charges(coordinator, "ada") == ["0.1"]
    refusal = coordinator.submit(commands.CancelRelease("ada", release_id)).refusal
    assert refusal.code == "already_decided"
    assert coordinator.get_unpublished_refusal(release_id) == "unavailable"
    if is_site_removed:
        assert coordinator.submit(commands.RemoveSite(ABSENT_SITE)).refusal is None
        coordinator.machine.admission.gate.check_unknown_release()
        assert coordinator.get_unpublished_refusal(release_id) == "roster_changed"
    else:
        finish_repair(coordinator)
        assert document and coordinator.read_document(release_id) == document


def add_keyed_request(coordinator, is_aborted):
    with coordinator.withhold_calls(Prepare, ABSENT_SITE):
        release_id = submit_call(coordinator, FIRST).release_id
    if is_aborted:
        coordinator.boot_from_disks(coordinator.copy_disks(), is_restore=True)
        finish_repair(coordinator)
    return release_id


def cancel_and_publish(coordinator, release_id):
    cancel_release(coordinator, "ada", release_id)
    assert submit_call(coordinator, FIRST).release_id == release_id
    assert coordinator.read_document(release_id)


@pytest.mark.parametrize("is_aborted", [False, True])
def test_key_that_was_cancelled_and_sent_again_is_charged_once(coordinator, is_aborted):
    release_id = add_keyed_request(coordinator, is_aborted)
    with coordinator.roll_back_on_exit():
        cancel_and_publish(coordinator, release_id)
    finish_repair(coordinator)
    coordinator.publish_snapshot(ABSENT_SITE, "next")
    assert submit_call(coordinator, FIRST).release_id == release_id
    assert get_quota_charges(coordinator, "ada") == ["0.1"]


@pytest.mark.parametrize("absence", ["late", "dropped_and_late", "dropped"])
@pytest.mark.parametrize("is_aborted", [False, True])
def test_key_that_was_sent_again_stays_bound_while_a_site_is_absent(
    coordinator, is_aborted, absence
):
    release_id = add_keyed_request(coordinator, is_aborted)
    disks = coordinator.copy_disks()
    cancel_and_publish(coordinator, release_id)
    coordinator.boot_from_disks(disks, True, ABSENT_SITE, is_cold_start=False)
    if absence == "late":
        finish_repair(coordinator, ABSENT_SITE)
    else:
        repair_and_drop_absent_site(coordinator)
    if absence == "dropped":
        del coordinator.sites[ABSENT_SITE]
    finish_repair(coordinator)
    coordinator.publish_snapshot(SITE_NAMES[0], "next")
    outcome = submit_call(coordinator, FIRST)
    assert get_quota_charges(coordinator, "ada") == ["0.1"]
    assert outcome.release_id == release_id
    assert (coordinator.read_document(release_id) is None) == (absence == "dropped")


@pytest.mark.parametrize("silent_site", [None, ABSENT_SITE])
@pytest.mark.parametrize("is_aborted", [False, True])
def test_key_of_a_partly_committed_request_stays_bound(coordinator, is_aborted, silent_site):
    release_id = add_keyed_request(coordinator, is_aborted)
    disks = coordinator.copy_disks()
    cancel_release(coordinator, "ada", release_id)
    finish_repair(coordinator)
    with coordinator.withhold_calls(Commit, ABSENT_SITE):
        submit_call(coordinator, FIRST)
    coordinator.boot_from_disks(disks, True, silent_site, is_cold_start=False)
    if silent_site:
        repair_and_drop_absent_site(coordinator)
    finish_repair(coordinator)
    assert_cancellation_refused(coordinator, release_id)
    assert submit_call(coordinator, SECOND).refusal.code == "idempotency_conflict"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no site records idempotency keys")
@pytest.mark.parametrize("is_published", [False, True])
@pytest.mark.parametrize("analysts", [("ada", "ben"), ("ben", "ada")])
def test_key_stays_free_if_the_release_continued_for_another_requester(
    coordinator, analysts, is_published
):
    def submit_request(analyst, query):
        return coordinator.submit(create_admit_command(analyst, [query], idempotency_key="key"))

    with coordinator.withhold_calls(Prepare, ABSENT_SITE):
        [release_id] = {submit_request(analyst, FIRST).release_id for analyst in analysts}
        coordinator.settle_messages()
    with coordinator.roll_back_on_exit():
        cancel_release(coordinator, "ada", release_id)
        if is_published:
            finish_repair(coordinator)
        else:
            commit_without_document(coordinator, lambda: finish_repair(coordinator))
    finish_repair(coordinator)
    assert coordinator.read_document(release_id)
    assert submit_request("ada", SECOND).refusal is None
    assert submit_request("ben", SECOND).refusal.code == "idempotency_conflict"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no site records idempotency keys")
def test_key_stays_free_after_the_partial_commit_of_another_analyst(coordinator):
    release_id = add_keyed_request(coordinator, is_aborted=False)
    disks = coordinator.copy_disks()
    cancel_release(coordinator, "ada", release_id)
    finish_repair(coordinator)
    with coordinator.withhold_calls(Commit, ABSENT_SITE):
        request_as(coordinator, "ben", FIRST)
    coordinator.boot_from_disks(disks, True, ABSENT_SITE, is_cold_start=False)
    repair_and_drop_absent_site(coordinator)
    finish_repair(coordinator)
    assert submit_call(coordinator, SECOND).refusal is None


def test_cancellation_of_an_aborted_request_survives_a_second_rollback(coordinator):
    release_id = add_pending_request(coordinator, "ada")
    coordinator.boot_from_disks(coordinator.copy_disks(), is_restore=True)
    finish_repair(coordinator)
    with coordinator.roll_back_on_exit():
        cancel_release(coordinator, "ada", release_id)
    finish_repair(coordinator)
    assert get_refusal_code(coordinator, release_id, "ada") == "cancelled"


@pytest.mark.parametrize("is_forged", [False, True])
def test_site_cannot_replay_or_forge_a_cancellation(coordinator, is_forged):
    release_id = add_pending_request(coordinator, "ada")
    cancel_release(coordinator, "ada", release_id)
    add_pending_request(coordinator, "ada")
    cancellations = coordinator.sites[ABSENT_SITE].application.machine.state.cancellations[DATASET]
    [logged] = cancellations
    # Without the coordinator's last id, the site reports its whole list.
    cancellations[:] = [replace(logged, cancellation_id=bytes(16)) if is_forged else logged]
    coordinator.machine.state.cancellations.clear()
    coordinator.boot_from_disks(coordinator.copy_disks(), is_restore=True)
    finish_repair(coordinator)
    assert get_refusal_code(coordinator, release_id, "ada") == "unavailable"


def test_position_from_a_call_confirms_no_cancellation(coordinator):
    release_id = add_pending_request(coordinator, "ada")
    with pytest.MonkeyPatch.context() as patch:
        for site in coordinator.sites.values():
            patch.setattr(site.application.reporter, "take_cancellation_entry", lambda *_: None)
        cancel_release(coordinator, "ada", release_id)
        log_sequence = coordinator.machine.state.log_sequence
        assert coordinator.application.get_link(ABSENT_SITE).log_sequence == log_sequence
        assert not coordinator.application.is_sequence_logged(SITE_NAMES, log_sequence)
    finish_repair(coordinator)
    assert coordinator.application.is_sequence_logged(SITE_NAMES, log_sequence)


def cancel_and_commit_partly(coordinator):
    """Return the id, and the disks from before the request, and around the cancellation."""
    disks = [coordinator.copy_disks()]
    with coordinator.withhold_calls(Prepare, ABSENT_SITE):
        release_id = submit_call(coordinator, FIRST).release_id
    disks.append(coordinator.copy_disks())
    with coordinator.withhold_calls(Abort, ABSENT_SITE):
        cancel_release(coordinator, "ada", release_id)
        disks.append(coordinator.copy_disks())
    finish_repair(coordinator)
    disks.append(coordinator.copy_disks())
    with coordinator.withhold_calls(Commit, ABSENT_SITE):
        assert submit_call(coordinator, FIRST).release_id == release_id
    return release_id, disks


@pytest.mark.parametrize("silent_site", [None, ABSENT_SITE])
@pytest.mark.parametrize("saved_step_count", range(4))
def test_request_that_was_sent_again_and_partly_committed_is_published(
    coordinator, saved_step_count, silent_site
):
    release_id, disks = cancel_and_commit_partly(coordinator)
    coordinator.boot_from_disks(disks[saved_step_count], True, silent_site, is_cold_start=False)
    finish_repair(coordinator, silent_site)
    finish_repair(coordinator)
    assert coordinator.read_document(release_id)
    assert submit_call(coordinator, FIRST).release_id == release_id
    coordinator.assert_charged_everywhere("0.1")
    assert get_quota_charges(coordinator, "ada") == ["0.1"]


def test_key_of_a_partly_committed_request_keeps_its_snapshot(coordinator):
    release_id, disks = cancel_and_commit_partly(coordinator)
    coordinator.boot_from_disks(disks[1], is_restore=True)
    finish_repair(coordinator)
    coordinator.publish_snapshot(SITE_NAMES[0], "next")
    assert submit_call(coordinator, FIRST).release_id == release_id
    assert get_quota_charges(coordinator, "ada") == ["0.1"]


@pytest.mark.parametrize("saved_step_count", range(4))
def test_recovered_cancellation_never_undoes_a_later_decision(coordinator, saved_step_count):
    release_id, disks = cancel_and_commit_partly(coordinator)
    documents = set()
    for silent_site in (None, None, ABSENT_SITE):
        coordinator.boot_from_disks(disks[saved_step_count], True, silent_site)
        finish_repair(coordinator, silent_site)
        finish_repair(coordinator)
        assert_cancellation_refused(coordinator, release_id)
        assert request_repair(coordinator).problems == ()
        documents.add(coordinator.read_document(release_id))
        coordinator.assert_charged_everywhere("0.1")
        assert get_quota_charges(coordinator, "ada") == ["0.1"]
    assert len(documents) == 1 and all(documents)


def test_partial_commit_of_another_payer_costs_the_canceller_nothing(coordinator):
    release_id = add_pending_request(coordinator, "ada")
    with coordinator.roll_back_on_exit():
        cancel_release(coordinator, "ada", release_id)
        finish_repair(coordinator)
        with coordinator.withhold_calls(Commit, ABSENT_SITE):
            request_as(coordinator, "ben", FIRST)
    finish_repair(coordinator)
    assert coordinator.read_document(release_id)
    assert get_quota_charges(coordinator, "ada", "ben") == ["0", "0.1"]
    coordinator.assert_charged_everywhere("0.1")


def test_partial_commit_is_published_although_the_sites_report_in_turn(coordinator):
    release_id, disks = cancel_and_commit_partly(coordinator)
    coordinator.boot_from_disks(disks[1], True, ABSENT_SITE, is_cold_start=False)
    finish_repair(coordinator, ABSENT_SITE)
    committing_sites = {name: coordinator.sites.pop(name) for name in SITE_NAMES[:2]}
    finish_repair(coordinator)
    coordinator.sites |= committing_sites
    finish_repair(coordinator)
    assert coordinator.read_document(release_id)
    coordinator.assert_charged_everywhere("0.1")
