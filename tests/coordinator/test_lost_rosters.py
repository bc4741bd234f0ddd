"""A request is pending in the coordinator's backup, and the restore loses a roster change."""

import pytest

from stickystats.coordinator.recovery.suspension import record_rollback
from stickystats.coordinator.state import commands
from stickystats.coordinator.state.drops.redirects import follow_analyst
from stickystats.site.state.commands import UpdatePolicy
from tests.coordinator.test_inherited_releases import UpgradedLog
from tests.coordinator.test_recovery import create_second_dataset
from tests.coordinator.test_schemas import create_schema, extend_schema
from tests.simulation.fixtures import ADMINISTRATOR, PROBE_QUERIES
from tests.simulation.test_pooled import set_max_colluding
from tests.support.coordinator_log import DATASET, SITES, build_admit_command
from tests.support.rollbacks import RestorableCoordinator

parametrize_output = pytest.mark.parametrize("output", ["sites", "pooled"])


@pytest.fixture
def coordinator():
    coordinator = RestorableCoordinator("rho")
    for site in coordinator.sites.values():
        set_max_colluding(site, 0)
    coordinator.settle_messages()
    return coordinator


def admit_count(coordinator, output):
    cost = {"rho": "0.005"} if output == "pooled" else {"epsilon": "0.1"}
    statistic = {"kind": "count", "where": "age >= 1"} | cost
    body = {"dataset": DATASET, "output": output, "statistics": [statistic]}
    return coordinator.submit(build_admit_command(coordinator, body, key="key")).release_id


def read_final_document(coordinator, release_id):
    release_id = follow_analyst(coordinator.machine.archive, release_id, ADMINISTRATOR)
    return coordinator.read_document(release_id)


def recover_requests(coordinator, site=SITES[0]):
    assert coordinator.recover_history(site) == []
    assert not coordinator.machine.state.requests


@parametrize_output
@pytest.mark.parametrize("outcome", ["superseded", "published", "refused"])
@pytest.mark.parametrize("change", ["rotation", "retirement", "threshold", "drop", "return"])
def test_repair_gives_the_request_its_lost_outcome(coordinator, output, outcome, change):
    old_id = admit_count(coordinator, output)
    with coordinator.roll_back_on_exit():
        coordinator.sites[SITES[0]].submit(UpdatePolicy(DATASET, is_paused=outcome == "refused"))
        coordinator.settle_messages(SITES[2] if outcome == "superseded" else None)
        coordinator.sites[SITES[0]].submit(UpdatePolicy(DATASET, is_paused=False))
        dropped_site = coordinator.sites.pop(SITES[2])
        coordinator.change_roster(*SITES[:2])
        coordinator.settle_messages()
        coordinator.publish_snapshot(SITES[0], "next", change == "retirement")
        if change == "threshold":
            set_max_colluding(coordinator.sites[SITES[0]], 1)
        elif change == "drop":
            coordinator.change_roster(SITES[0])
        coordinator.sites[SITES[2]] = dropped_site
        if change == "return":
            coordinator.change_roster(*SITES)
        expected_document = read_final_document(coordinator, old_id)
        assert bool(expected_document) == (outcome != "refused")
        expected_accounts = coordinator.get_site_accounts()
    request = coordinator.machine.state.requests[old_id]
    assert coordinator.application.get_waiting_sites(request)[:2] == list(SITES[:2])
    recover_requests(coordinator, SITES[2] if change == "return" else SITES[0])
    assert read_final_document(coordinator, old_id) == expected_document
    if expected_document:
        assert coordinator.read_document(admit_count(coordinator, output)) == expected_document
    assert coordinator.get_site_accounts() == expected_accounts
    assert coordinator.get_coordinator_accounts() == expected_accounts


@pytest.mark.parametrize("is_upgraded_first", [False, True])
def test_recovery_rebinds_only_the_keys_that_were_not_used_again(is_upgraded_first):
    log = UpgradedLog()
    if is_upgraded_first:
        log.start_incarnation()
    [old_id] = {log.admit_count({"rho": 1}, key=key).release_id for key in ("unused", "reused")}
    old = log.requests[old_id]
    record_rollback(log.machine.state)
    log.start_incarnation()
    log.refuse_release(old_id)
    log.rotate_snapshot(SITES[0], "s1")
    new_id = log.admit_count({"rho": 1}, key="reused").release_id
    fields = (old.network_snapshot_id, old.definitions, ("1",), old.analyst, b"x")
    log.submit_command(commands.RecoverReleases({}, (commands.RecoveredRelease(*fields),)))
    assert log.admit_count({"rho": 1}, key="unused").release_id == old_id != new_id
    assert log.admit_count({"rho": 1}, key="reused").release_id == new_id


@parametrize_output
def test_recovered_replacement_needs_no_transitional_roster(coordinator, output):
    coordinator.change_roster(*SITES[:2])
    old_id = admit_count(coordinator, output)
    with coordinator.roll_back_on_exit():
        dropped_site = coordinator.sites.pop(SITES[1])
        coordinator.change_roster(SITES[0], SITES[2])
        coordinator.settle_messages()
        coordinator.sites[SITES[1]] = dropped_site
        assert (expected_document := read_final_document(coordinator, old_id))
        expected_roster_id = coordinator.dataset.roster_id
    recover_requests(coordinator)
    assert coordinator.dataset.roster_id == expected_roster_id
    assert read_final_document(coordinator, old_id) == expected_document


def test_roster_is_recovered_from_a_backup_of_old_disks(coordinator):
    with coordinator.roll_back_on_exit(is_restore=False):
        coordinator.change_roster(*SITES[:2])
        expected_roster_id = coordinator.dataset.roster_id
    with coordinator.roll_back_on_exit():
        pass
    recover_requests(coordinator)
    assert coordinator.dataset.roster_id == expected_roster_id


def replace_all_sites(coordinator):
    """Replace the roster of `SITES[0]` by one of the other sites, and publish a release on it."""
    coordinator.change_roster(*SITES[1:])
    assert coordinator.read_document(coordinator.request_release(PROBE_QUERIES[0]))


def restore_current_state(coordinator):
    with coordinator.roll_back_on_exit():
        pass


def get_roster_ids(coordinator):
    return {name: item.roster_id for name, item in coordinator.machine.state.datasets.items()}


@pytest.mark.parametrize("is_restore", [False, True])
@pytest.mark.parametrize("apply_change", [replace_all_sites, create_second_dataset])
def test_disjoint_roster_is_recovered_from_a_backup_with_newer_views(
    coordinator, is_restore, apply_change
):
    coordinator.change_roster(SITES[0])
    with coordinator.roll_back_on_exit(is_restore, is_cold_start=not is_restore):
        apply_change(coordinator)
        expected_roster_ids = get_roster_ids(coordinator)
    restore_current_state(coordinator)
    for site in SITES:
        recover_requests(coordinator, site)
    assert get_roster_ids(coordinator) == expected_roster_ids


@pytest.mark.parametrize("is_restore", [False, True])
def test_roster_change_between_two_rollbacks_overrides_the_lost_roster(coordinator, is_restore):
    coordinator.change_roster(SITES[0])
    expected_roster_ids = get_roster_ids(coordinator)
    with coordinator.roll_back_on_exit(is_restore, is_cold_start=not is_restore):
        replace_all_sites(coordinator)
    coordinator.change_roster(SITES[0])
    restore_current_state(coordinator)
    for site in SITES:
        recover_requests(coordinator, site)
    assert get_roster_ids(coordinator) == expected_roster_ids


def lose_conflicting_rosters(coordinator, silent_site=None):
    """Lose one roster in each of two restores, and return the ids with the later roster."""
    coordinator.change_roster(SITES[0])
    for site in SITES[1:]:
        with coordinator.roll_back_on_exit(silent_site=silent_site):
            coordinator.change_roster(site)
            coordinator.request_release(PROBE_QUERIES[0])
            roster_ids = get_roster_ids(coordinator)
    return roster_ids


def test_repair_reports_conflicting_lost_rosters(coordinator):
    lose_conflicting_rosters(coordinator, silent_site=SITES[2])
    coordinator.recover_history(SITES[1], silent_site=SITES[2])
    coordinator.settle_messages()
    [problem] = coordinator.recover_history(SITES[2])
    assert f"with {SITES[2]} is not recovered" in problem


def test_later_one_of_conflicting_lost_rosters_is_recovered(coordinator):
    expected_roster_ids = lose_conflicting_rosters(coordinator)
    for site in SITES:
        coordinator.recover_history(site)
    assert get_roster_ids(coordinator) == expected_roster_ids


@pytest.mark.parametrize("membership", ["dropped", "proposed"])
def test_site_that_is_down_at_a_backup_of_old_disks_overrides_no_roster(coordinator, membership):
    coordinator.change_roster(SITES[0])
    with coordinator.roll_back_on_exit(is_restore=False, silent_site=SITES[2], is_cold_start=True):
        if membership == "dropped":
            coordinator.change_roster(SITES[2])
            coordinator.request_release(PROBE_QUERIES[0])
        coordinator.change_roster(SITES[1])
        coordinator.request_release(PROBE_QUERIES[0])
        if membership == "proposed":
            coordinator.apply_command(commands.ProposeRoster(DATASET, SITES[1:]))
            coordinator.approve_offers(SITES[2])
        expected_roster_ids = get_roster_ids(coordinator)
    restore_current_state(coordinator)
    for site in SITES:
        coordinator.recover_history(site)
    assert get_roster_ids(coordinator) == expected_roster_ids


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both proposals have one roster id")
def test_disjoint_roster_is_recovered_if_the_backup_has_its_withdrawal(coordinator):
    coordinator.change_roster(SITES[0])
    coordinator.apply_command(commands.ProposeRoster(DATASET, SITES[1:]))
    coordinator.approve_offers(SITES[1])
    coordinator.change_roster(SITES[0])
    with coordinator.roll_back_on_exit():
        replace_all_sites(coordinator)
        expected_roster_ids = get_roster_ids(coordinator)
    for site in SITES:
        coordinator.recover_history(site)
    assert get_roster_ids(coordinator) == expected_roster_ids


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no site's view records a withdrawal")
def test_withdrawal_that_a_second_restore_loses_overrides_the_lost_roster(coordinator):
    coordinator.change_roster(SITES[0])
    with coordinator.roll_back_on_exit():
        replace_all_sites(coordinator)
    with coordinator.roll_back_on_exit():
        coordinator.apply_command(commands.ProposeRoster(DATASET, SITES[:2]))
        coordinator.change_roster(SITES[0])
        expected_roster_ids = get_roster_ids(coordinator)
    for site in SITES:
        coordinator.recover_history(site)
    assert get_roster_ids(coordinator) == expected_roster_ids


def test_recovered_release_can_have_the_schema_of_a_dropped_site(coordinator):
    extend_schema(coordinator, create_schema("ab"))
    coordinator.approve_offers(SITES[2])
    coordinator.publish_snapshot(SITES[2], "next")
    with coordinator.roll_back_on_exit():
        coordinator.change_roster(*SITES[:2])
        release_id = admit_count(coordinator, "sites")
        coordinator.settle_messages()
    recover_requests(coordinator)
    assert coordinator.machine.admission.is_inherited(release_id, (2, len(SITES)))


XFAIL = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the old roster stays pinned")


@parametrize_output
@pytest.mark.parametrize(
    "reconnection",
    ["never", *(pytest.param(item, marks=XFAIL) for item in ("before_restore", "after_restore"))],
)
def test_old_id_redirects_if_every_site_was_dropped(coordinator, output, reconnection):
    coordinator.change_roster(SITES[1])
    old_id = admit_count(coordinator, output)
    with coordinator.roll_back_on_exit():
        dropped_site = coordinator.sites.pop(SITES[1])
        coordinator.change_roster(SITES[0])
        coordinator.settle_messages()
        coordinator.publish_snapshot(SITES[0], "next")
        if reconnection != "never":
            coordinator.sites[SITES[1]] = dropped_site
        if reconnection == "before_restore":
            coordinator.settle_messages()
        expected_document = read_final_document(coordinator, old_id)
        expected_accounts = coordinator.get_site_accounts()
    recover_requests(coordinator)
    assert expected_document and read_final_document(coordinator, old_id) == expected_document
    assert coordinator.read_document(admit_count(coordinator, output)) == expected_document
    assert coordinator.get_site_accounts() == expected_accounts


@parametrize_output
def test_superseded_publication_is_recovered_after_another_restore(coordinator, output):
    release_id = admit_count(coordinator, output)
    with coordinator.roll_back_on_exit():
        coordinator.settle_messages()
        assert (expected_document := coordinator.read_document(release_id))
        coordinator.change_roster(*SITES[:2])
    coordinator.apply_command(commands.ProposeRoster(DATASET, SITES[:2]))
    for _ in range(3):
        coordinator.settle_messages()
    assert not coordinator.machine.state.requests
    with coordinator.roll_back_on_exit():
        pass
    recover_requests(coordinator)
    assert coordinator.read_document(release_id) == expected_document
