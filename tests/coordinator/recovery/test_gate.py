"""While the coordinator's state may be outdated, a call gets `unavailable` and changes nothing."""

import pytest

from stickystats.coordinator.commit.refusals import combine_refusals
from stickystats.coordinator.state import commands
from stickystats.coordinator.state.registry.overview import describe_network
from stickystats.protocol.messages import REPLACED_ROSTER_REFUSAL, Prepare, Refusal
from tests.coordinator.recovery.repair.test_releases import SECOND_SCHEMA
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import (
    ADMINISTRATOR,
    DATASET,
    LINEAGES,
    PROBE_QUERIES,
    SECOND_DATASET,
    create_admit_command,
    create_publish_command,
)
from tests.support.repair import (
    assert_recovered,
    create_analysts,
    finish_repair,
    publish_documents,
    request_as,
)
from tests.support.rollbacks import RestorableCoordinator

FIRST, SECOND = PROBE_QUERIES[:2]
ABSENT_SITE = SITE_NAMES[2]


@pytest.fixture
def coordinator():
    return RestorableCoordinator()


def add_pending_request(coordinator, analyst=ADMINISTRATOR):
    with coordinator.withhold_calls(Prepare, ABSENT_SITE):
        return request_as(coordinator, analyst, FIRST)


@pytest.mark.parametrize("is_restore", [False, True])
def test_new_request_binds_no_key_to_a_stale_snapshot(coordinator, is_restore):
    [saved_id] = publish_documents(coordinator, [SECOND])
    command = create_admit_command(ADMINISTRATOR, [FIRST], idempotency_key="key")
    with coordinator.roll_back_on_exit(is_restore, ABSENT_SITE, is_cold_start=True):
        members = {name: coordinator.sites.pop(name) for name in SITE_NAMES[:2]}
        coordinator.publish_snapshot(ABSENT_SITE, "next")
        network_id = coordinator.dataset.network_snapshot_id
        coordinator.sites |= members
    refusal = coordinator.submit(command).refusal
    assert refusal.code == "unavailable" and ABSENT_SITE in refusal.detail
    assert coordinator.admit_request(SECOND).release_id == saved_id
    finish_repair(coordinator)
    saved = coordinator.machine.get_release(coordinator.apply_command(command).release_id)
    entry = coordinator.machine.archive.get_catalogue_entry(saved.number)
    assert entry.network_snapshot_id == network_id


def test_request_uses_the_current_snapshot_although_no_site_reveals_a_rollback(coordinator):
    """Both sides return to disks on which the site has published, but not reported, a snapshot."""
    disks, epoch = coordinator.copy_disks(), coordinator.machine.state.epoch
    coordinator.sites[ABSENT_SITE].submit(create_publish_command(ABSENT_SITE, "next", False))
    coordinator.boot_from_disks(disks, silent_site=ABSENT_SITE)
    command = create_admit_command(ADMINISTRATOR, [FIRST], idempotency_key="key")
    coordinator.submit(command)
    finish_repair(coordinator)
    release_id = coordinator.apply_command(command).release_id  # The client's repeat.
    archive = coordinator.machine.archive
    entry = archive.get_catalogue_entry(archive.get_release(release_id).number)
    assert coordinator.machine.state.epoch == epoch
    assert archive.get_network(entry.network_snapshot_id).snapshots_by_site[ABSENT_SITE] == "next"


def test_withdrawn_first_roster_closes_no_gate_after_a_repair(coordinator):
    coordinator.boot_from_disks(coordinator.copy_disks(), is_restore=True)
    finish_repair(coordinator)
    coordinator.apply_command(commands.CreateDataset(bytes(32), SECOND_SCHEMA, "rho", ()))
    coordinator.apply_command(commands.ProposeRoster(SECOND_DATASET, SITE_NAMES))
    coordinator.approve_offers(SITE_NAMES[0])
    assert coordinator.machine.registry.get_view(SITE_NAMES[0], SECOND_DATASET).roster_ids
    coordinator.apply_command(commands.ChangeRoster(SECOND_DATASET, (), (), True))
    assert coordinator.machine.state.datasets[SECOND_DATASET].proposed_roster_id is None
    refusal = coordinator.submit(commands.CancelRelease(ADMINISTRATOR, bytes(32))).refusal
    assert refusal.code == "not_found"


def lose_second_dataset(coordinator, sites):
    """Return its documents. ABSENT_SITE is down, and in no roster that the coordinator knows."""
    coordinator.change_roster(*SITE_NAMES[:2])
    with coordinator.roll_back_on_exit(silent_site=ABSENT_SITE):
        lineage = LINEAGES[SECOND_DATASET]
        coordinator.apply_command(commands.CreateDataset(lineage, SECOND_SCHEMA, "rho", sites))
        coordinator.approve_offers()
        for site in sites:
            coordinator.publish_snapshot(site, "s0", dataset=SECOND_DATASET)
        documents = publish_documents(coordinator, [FIRST], SECOND_DATASET)
    finish_repair(coordinator, ABSENT_SITE)
    return documents


@pytest.mark.parametrize("sites", [SITE_NAMES, (ABSENT_SITE,)])
def test_unknown_release_waits_for_a_site_of_a_lost_dataset(coordinator, sites):
    documents = lose_second_dataset(coordinator, sites)
    assert coordinator.machine.admission.gate.is_open(DATASET)
    refusal = coordinator.submit(commands.CancelRelease(ADMINISTRATOR, *documents)).refusal
    assert refusal.code == "unavailable" and ABSENT_SITE in refusal.detail
    assert refusal.detail in coordinator.application.repairs.list_problems()
    assert_recovered(coordinator, documents)
    assert not coordinator.application.repairs.list_problems()
    refusal = coordinator.submit(commands.CancelRelease(ADMINISTRATOR, bytes(32))).refusal
    assert refusal.code == "not_found"
    command = create_admit_command(ADMINISTRATOR, [SECOND], dataset=SECOND_DATASET)
    assert "`stickystats network repair` lists" in coordinator.submit(command).refusal.detail


@pytest.mark.parametrize("is_site_known", [True, False])
def test_unknown_release_waits_for_no_removed_site(coordinator, is_site_known):
    documents = lose_second_dataset(coordinator, SITE_NAMES)
    state = coordinator.machine.state
    if not is_site_known:  # As if it had joined after the backup.
        del state.sites[ABSENT_SITE]
        state.outdated_sites.remove(ABSENT_SITE)
    assert coordinator.machine.admission.gate.list_reporting_sites() == [ABSENT_SITE]
    assert coordinator.submit(commands.RemoveSite(ABSENT_SITE)).refusal is None
    refusal = coordinator.submit(commands.CancelRelease(ADMINISTRATOR, *documents)).refusal
    assert refusal.code == "not_found"


@pytest.mark.parametrize("is_expired", [False, True])
def test_unknown_release_waits_for_a_site_that_the_backup_had_only_invited(coordinator, is_expired):
    expires_ms = 0 if is_expired else 2**60
    coordinator.apply_command(commands.InviteSite("site-x", b"authority", b"hash", expires_ms))
    coordinator.boot_from_disks(coordinator.copy_disks(), is_restore=True)
    finish_repair(coordinator)
    publish_documents(coordinator, [FIRST])
    command = commands.CancelRelease(ADMINISTRATOR, bytes(32))
    if not is_expired:
        refusal = coordinator.submit(command).refusal
        assert refusal.code == "unavailable" and "site-x" in refusal.detail
        assert describe_network(coordinator.machine, bool).sites[-1].name == "site-x"
        coordinator.apply_command(commands.RemoveSite("site-x"))
    assert coordinator.submit(command).refusal.code == "not_found"


@pytest.mark.parametrize("is_restore", [False, True])
@pytest.mark.parametrize("site", ["site-x", ABSENT_SITE])
def test_unknown_release_waits_for_an_invited_site_after_any_rollback(
    coordinator, site, is_restore
):
    coordinator.change_roster(*SITE_NAMES[:2])
    coordinator.apply_command(commands.RemoveSite(ABSENT_SITE))
    del coordinator.sites[ABSENT_SITE]
    coordinator.apply_command(commands.InviteSite(site, b"authority", b"hash", 2**60))
    with coordinator.roll_back_on_exit(is_restore, is_cold_start=True):
        publish_documents(coordinator, [FIRST])
    finish_repair(coordinator)
    command = commands.CancelRelease(ADMINISTRATOR, bytes(32))
    refusal = coordinator.submit(command).refusal
    assert refusal.code == "unavailable" and site in refusal.detail
    assert refusal.sites == (site,)  # So a waiting client sends its request again.
    states = {item.name: item.state for item in describe_network(coordinator.machine, bool).sites}
    assert states[site] == ("disconnected" if is_restore else "invited")
    coordinator.apply_command(commands.RemoveSite(site))
    assert coordinator.submit(command).refusal.code == "not_found"


@pytest.mark.parametrize("is_expired_in_copy", [False, True])
def test_expired_invitation_is_awaited_only_if_lost_entries_can_have_used_it(
    coordinator, is_expired_in_copy
):
    expires_ms = 60_000
    coordinator.apply_command(commands.InviteSite("site-x", b"authority", b"hash", expires_ms))
    disks = coordinator.copy_disks()
    coordinator.unix_time_ms = expires_ms + 1
    publish_documents(coordinator, [FIRST])
    disks = coordinator.copy_disks() if is_expired_in_copy else disks
    publish_documents(coordinator, [SECOND])
    coordinator.boot_from_disks(disks)
    finish_repair(coordinator)
    assert coordinator.machine.state.epoch
    refusal = coordinator.submit(commands.CancelRelease(ADMINISTRATOR, bytes(32))).refusal
    assert refusal.code == ("not_found" if is_expired_in_copy else "unavailable")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no party names the later site")
def test_release_of_a_site_that_was_invited_after_the_backup_is_not_denied(coordinator):
    documents = lose_second_dataset(coordinator, (ABSENT_SITE,))
    state = coordinator.machine.state
    del state.sites[ABSENT_SITE]  # As if it had been invited after the backup.
    state.outdated_sites.remove(ABSENT_SITE)
    refusal = coordinator.submit(commands.CancelRelease(ADMINISTRATOR, *documents)).refusal
    assert refusal.code != "not_found"


def test_request_after_a_lost_drop_names_the_change_to_repeat(coordinator):
    with coordinator.roll_back_on_exit():
        coordinator.change_roster(*SITE_NAMES[:2])
    finish_repair(coordinator)
    refusal = coordinator.admit_request(FIRST).refusal
    assert refusal.code == "unavailable"
    assert f"`network roster --dataset {DATASET} --drop site-c`" in refusal.detail
    coordinator.apply_command(commands.ProposeRoster(DATASET, SITE_NAMES[:2]))
    publish_documents(coordinator, [FIRST])


def test_replaced_roster_at_a_site_is_retryable():
    refusals = {"site-a": REPLACED_ROSTER_REFUSAL, "site-b": Refusal("budget_exceeded", "")}
    assert combine_refusals(refusals).code == "unavailable"


@pytest.mark.parametrize("is_known", [False, True])
def test_cancellation_has_no_effect_until_the_sites_have_reported(coordinator, is_known):
    release_id = add_pending_request(coordinator)
    coordinator.boot_from_disks(coordinator.copy_disks(), silent_site=ABSENT_SITE)
    command = commands.CancelRelease(ADMINISTRATOR, release_id if is_known else bytes(32))
    assert coordinator.submit(command).refusal.code == "unavailable"
    finish_repair(coordinator)
    assert coordinator.read_document(release_id)


@pytest.mark.parametrize("is_restore", [False, True])
def test_repeated_cancellation_needs_no_site_that_has_reported(coordinator, is_restore):
    create_analysts(coordinator, "1", "ada")
    release_id = add_pending_request(coordinator, "ada")
    command = commands.CancelRelease("ada", release_id)
    coordinator.boot_from_disks(coordinator.copy_disks(), is_restore, ABSENT_SITE)
    finish_repair(coordinator, ABSENT_SITE)
    assert coordinator.submit(command).refusal.code == "unavailable"
    finish_repair(coordinator, SITE_NAMES[0])
    assert coordinator.submit(command).refusal is None
    assert coordinator.machine.get_visible_release(release_id).refusal.code == "cancelled"
    account = coordinator.machine.admission.ledger.quotas.get_account("ada", DATASET)
    assert (account.charged, account.reserved) == (0, 0)


@pytest.mark.parametrize("canceller", ["ada", "ben", ADMINISTRATOR])
def test_cancellation_after_an_epoch_frees_the_key_and_stops_a_late_copy(coordinator, canceller):
    def submit_call(queries, call):
        outcomes, command = [], create_admit_command("ada", queries, idempotency_key="key")
        coordinator.application.submit(command, outcomes.append, call)
        coordinator.flush()
        return outcomes[0]

    create_analysts(coordinator, "1", "ada", "ben")
    release_id = submit_call([FIRST], commands.Call(bytes(16), 0)).release_id
    coordinator.boot_from_disks(coordinator.copy_disks(), is_restore=True)
    finish_repair(coordinator)
    coordinator.apply_command(commands.CancelRelease(canceller, release_id))
    assert submit_call([FIRST], commands.Call(bytes(16), 1)).release_id == release_id
    finish_repair(coordinator)
    is_cancelled = canceller != "ben"
    assert (coordinator.read_document(release_id) is None) == is_cancelled
    assert (submit_call([SECOND], None).refusal is None) == is_cancelled


def test_revocation_takes_effect_once_the_sites_have_reported(coordinator):
    create_analysts(coordinator, "1", "ada")
    release_id = add_pending_request(coordinator, "ada")
    coordinator.boot_from_disks(coordinator.copy_disks(), silent_site=ABSENT_SITE)
    assert coordinator.submit(commands.SetToken("ada", None)).refusal is None
    with coordinator.withhold_calls(Prepare, ABSENT_SITE):
        finish_repair(coordinator)
    assert coordinator.machine.get_visible_release(release_id).refusal.code == "cancelled"


@pytest.mark.parametrize("is_restore", [False, True])
def test_revocation_waits_only_in_the_closed_dataset(coordinator, is_restore):
    create_analysts(coordinator, "1", "ada")
    members = SITE_NAMES[:2]
    coordinator.apply_command(commands.CreateDataset(bytes(32), SECOND_SCHEMA, "rho", members))
    coordinator.approve_offers(*members)
    for site in members:
        coordinator.publish_snapshot(site, "s0", dataset=SECOND_DATASET)
    paused_id = add_pending_request(coordinator, "ada")
    coordinator.boot_from_disks(coordinator.copy_disks(), is_restore, ABSENT_SITE)
    finish_repair(coordinator, ABSENT_SITE)
    assert coordinator.submit(commands.ConfirmToken(ADMINISTRATOR)).refusal is None
    old_command, new_command = (
        create_admit_command("ada", [query], dataset=SECOND_DATASET) for query in (FIRST, SECOND)
    )
    old_id = coordinator.submit(old_command).release_id
    for token_hash in (None, b"replacement"):
        assert coordinator.submit(commands.SetToken("ada", token_hash)).refusal is None
    assert coordinator.machine.get_visible_release(old_id).refusal.code == "cancelled"
    outcome = coordinator.submit(new_command)
    assert outcome.refusal is None
    assert coordinator.machine.get_visible_release(paused_id).active_requesters
    with coordinator.withhold_calls(Prepare, *SITE_NAMES):
        finish_repair(coordinator)
    finish_repair(coordinator)
    assert coordinator.machine.get_release(paused_id).refusal.code == "cancelled"
    assert coordinator.read_document(outcome.release_id)


def test_site_confirms_a_cancellation_before_its_next_routine_status(coordinator):
    release_id = add_pending_request(coordinator)
    disks, application = coordinator.copy_disks(), coordinator.application
    with coordinator.withhold_calls(Prepare, ABSENT_SITE):
        application.submit(commands.CancelRelease(ADMINISTRATOR, release_id), lambda _: None)
        log_sequence = coordinator.machine.state.log_sequence + 1
        assert not application.is_sequence_logged(SITE_NAMES, log_sequence)
        for elapsed_ms in (0, 200):
            coordinator.exchange_messages(elapsed_ms, ABSENT_SITE)
    assert application.is_sequence_logged(SITE_NAMES, log_sequence)
    coordinator.boot_from_disks(disks)
    finish_repair(coordinator)
    assert coordinator.machine.get_release(release_id).refusal.code == "cancelled"
    assert set(coordinator.get_site_accounts().values()) == {(0, 0)}


def test_only_a_member_confirms_a_repeated_cancellation(coordinator):
    members = list(SITE_NAMES[1:])
    coordinator.change_roster(*members)
    coordinator.apply_command(commands.CreateDataset(bytes(32), SECOND_SCHEMA, "rho", SITE_NAMES))
    coordinator.approve_offers()
    for site in SITE_NAMES:
        coordinator.publish_snapshot(site, "s0", dataset=SECOND_DATASET)
    release_id = add_pending_request(coordinator)
    with coordinator.withhold_calls(Prepare, ABSENT_SITE):
        coordinator.apply_command(commands.CancelRelease(ADMINISTRATOR, release_id))
    assert coordinator.machine.get_release(release_id).refusal.code == "cancelled"
    assert coordinator.machine.admission.cancellations.list_confirming_sites(release_id) == members
