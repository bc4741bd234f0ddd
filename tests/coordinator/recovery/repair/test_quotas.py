"""A repair gives every analyst the quota charges of the lost entries, before any new request."""

import json

import pytest
from msgspec.structs import replace

from stickystats.coordinator.recovery.positions import LogPositions
from stickystats.coordinator.recovery.repair import commits
from stickystats.protocol.messages import Commit, Prepare, decode_body
from stickystats.site.state.ledger import Ledger
from tests.coordinator.recovery.test_dropped_sites import (
    DROPPED_SITE,
    REMAINING_SITES,
    reboot_coordinator,
)
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import (
    ADMINISTRATOR,
    DATASET,
    POOLED_QUERIES,
    PROBE_QUERIES,
    create_admit_command,
)
from tests.support.coordinator_log import build_admit_command
from tests.support.repair import (
    admit_count,
    assert_recovered,
    commit_without_document,
    create_analysts,
    create_pooled_coordinator,
    finish_repair,
    get_quota_charges,
    request_as,
    request_repair,
)
from tests.support.rollbacks import RestorableCoordinator
from tests.support.site_rollback import restore_site, roll_back_site, save_site

FIRST, SECOND, THIRD = PROBE_QUERIES[:3]  # Each costs epsilon 0.1.
POOLED_COUNTS = [query for query in POOLED_QUERIES if query.statistic.kind == "count"]


@pytest.fixture
def coordinator():
    coordinator = RestorableCoordinator()
    create_analysts(coordinator, "0.2", "ada", "ben")
    return coordinator


def omit_decisions(monkeypatch):
    """Have the sites record their commits as version 0.6.0 did."""
    commit = Ledger.commit

    def commit_without_decision(ledger, dataset, entry):
        commit(ledger, dataset, replace(entry, decision=None))

    monkeypatch.setattr(Ledger, "commit", commit_without_decision)


def get_refusal_code(coordinator, analyst, query):
    refusal = coordinator.submit(create_admit_command(analyst, [query])).refusal
    return refusal and refusal.code


@pytest.mark.parametrize("is_restore", [False, True])
def test_lost_charge_counts_only_against_its_own_analyst(coordinator, is_restore):
    with coordinator.roll_back_on_exit(is_restore, silent_site="site-c"):
        request_as(coordinator, "ada", FIRST, SECOND)
    assert get_refusal_code(coordinator, "ada", THIRD) == "unavailable"
    for _ in range(100):
        coordinator.exchange_messages(100)
        assert get_refusal_code(coordinator, "ada", THIRD) in ("unavailable", "quota_exceeded")
    assert get_refusal_code(coordinator, "ada", THIRD) == "quota_exceeded"
    assert coordinator.read_document(request_as(coordinator, "ben", *PROBE_QUERIES[2:4]))


@pytest.mark.parametrize("has_decisions", [False, True])
@pytest.mark.parametrize("is_site_added", [False, True])
@pytest.mark.parametrize("is_clock_reversed", [False, True])
def test_free_repeat_stays_free(
    coordinator, monkeypatch, has_decisions, is_site_added, is_clock_reversed
):
    """One of the two releases needs a site that connects late."""
    monkeypatch.setattr(commits, "WINDOW_RELEASE_COUNT", 1)
    if not has_decisions:
        omit_decisions(monkeypatch)
    first_roster, second_roster = (SITE_NAMES, SITE_NAMES[:2])[:: -1 if is_site_added else 1]
    coordinator.change_roster(*first_roster)
    with coordinator.roll_back_on_exit(silent_site="site-c"):
        with monkeypatch.context() as patch:
            for site in coordinator.sites.values() if is_clock_reversed else ():
                patch.setattr(site.application._responder, "_get_time_ms", lambda: 1000)
            release_ids = [request_as(coordinator, "ada", FIRST)]
        coordinator.change_roster(*second_roster)
        release_ids.append(request_as(coordinator, "ben", FIRST, SECOND))
        documents = {item: coordinator.read_document(item) for item in release_ids}
        expected = get_quota_charges(coordinator, "ada", "ben")
    finish_repair(coordinator, "site-c")
    assert coordinator.dataset.is_open == is_site_added
    if is_site_added:  # Without a decision, site-c is charged only once it reports.
        charges = get_quota_charges(coordinator, "ada", "ben")
        assert charges == ["0.1", "0.2" if has_decisions else "0.1"]
    assert_recovered(coordinator, documents)
    assert get_quota_charges(coordinator, "ada", "ben") == expected


@pytest.mark.parametrize("is_pending_at_backup", [False, True])
def test_first_decided_attempt_pays_although_the_other_committed_first(
    coordinator, is_pending_at_backup
):
    disks = coordinator.copy_disks()
    with coordinator.withhold_calls(Commit, *SITE_NAMES) as calls:
        request_as(coordinator, "ada", FIRST)
        calls.clear()
        release_id = coordinator.submit(create_admit_command("ben", [FIRST, SECOND])).release_id
        disks = coordinator.copy_disks() if is_pending_at_backup else disks
        finish_repair(coordinator)
    unique_calls = {(site.name, call.call_id): (site, call) for site, call in calls}
    for _, (site, call) in sorted(unique_calls.items(), reverse=True):
        site.receive(call)
        site.flush()
    coordinator.boot_from_disks(disks, is_restore=True)
    finish_repair(coordinator)
    assert coordinator.read_document(release_id)
    assert get_quota_charges(coordinator, "ada", "ben") == ["0.1", "0.1"]


def test_analyst_who_is_created_again_keeps_the_charges(coordinator):
    with coordinator.roll_back_on_exit():
        create_analysts(coordinator, "0.1", "eve")
        request_as(coordinator, "eve", FIRST)
    create_analysts(coordinator, "0.1", "eve", "eve")  # A client repeats it after a leader change.
    assert get_refusal_code(coordinator, "eve", SECOND) == "quota_exceeded"
    assert get_quota_charges(coordinator, "eve") == ["0.1"]


def test_repeat_after_a_drop_and_the_late_document_cost_quota_once(coordinator):
    with coordinator.roll_back_on_exit(silent_site="site-c"):
        release_id = request_as(coordinator, "ada", FIRST, SECOND)
        document = coordinator.read_document(release_id)
    dropped_site = coordinator.sites.pop("site-c")
    finish_repair(coordinator)
    coordinator.change_roster(*SITE_NAMES[:2])
    assert coordinator.read_document(request_as(coordinator, "ada", FIRST, SECOND))
    assert get_refusal_code(coordinator, "ada", THIRD) == "quota_exceeded"
    coordinator.sites["site-c"] = dropped_site
    assert_recovered(coordinator, {release_id: document})
    assert get_quota_charges(coordinator, "ada") == ["0.2"]


@pytest.mark.parametrize("is_site_silent", [False, True])
def test_pooled_release_that_a_lost_drop_closed_costs_its_quota_once(is_site_silent):
    coordinator = create_pooled_coordinator()
    disks = coordinator.copy_disks()
    with coordinator.withhold_calls(Commit, DROPPED_SITE):
        release_id = admit_count(coordinator, "pooled")
        coordinator.settle_messages()
        coordinator.drop_site(DROPPED_SITE)
    for _ in range(2):
        coordinator.boot_from_disks(disks, True, DROPPED_SITE if is_site_silent else None)
        if is_site_silent:
            finish_repair(coordinator, DROPPED_SITE)
        finish_repair(coordinator)
        assert coordinator.read_document(release_id)
        coordinator.assert_charged_everywhere("0.005")
        assert get_quota_charges(coordinator, ADMINISTRATOR) == ["0.005"]


def admit_pooled_counts(coordinator, analyst, count):
    statistics = [json.loads(query.source) for query in POOLED_COUNTS[:count]]
    body = {"dataset": DATASET, "output": "pooled", "statistics": statistics}
    return coordinator.submit(build_admit_command(coordinator, body, analyst)).release_id


def deliver_without_replies(calls):
    for site, call in calls:
        site.receive(call)
        site.take_replies()


@pytest.mark.parametrize("payer", ["ada", "ben"])
def test_shared_draw_of_an_unpublished_and_a_published_release_keeps_its_payer(payer):
    """Ada's release is admitted first, and shares a draw with ben's. `payer` is decided first."""
    coordinator = create_pooled_coordinator()
    create_analysts(coordinator, "1", "ada", "ben")
    expected = ["0.01", "0"] if payer == "ada" else ["0.005", "0.005"]
    delayed_sites = [DROPPED_SITE] if payer == "ben" else []
    with coordinator.roll_back_on_exit(), coordinator.withhold_calls(Commit, DROPPED_SITE) as calls:
        with coordinator.withhold_calls(Prepare, *delayed_sites) as prepares:
            admit_pooled_counts(coordinator, "ada", 2)
            coordinator.settle_messages()
            deliver_without_replies(calls)
            published_id = admit_pooled_counts(coordinator, "ben", 1)
            attempt = coordinator.machine.get_release(published_id).attempt
            for withheld_calls in (prepares, calls):
                coordinator.settle_messages()
                for site, call in withheld_calls:
                    if decode_body(call.body).attempts == (attempt,):
                        site.receive(call)
        coordinator.settle_messages()
        document = coordinator.read_document(published_id)
        deliver_without_replies(calls)
        coordinator.drop_site(DROPPED_SITE)
        lost_charges = get_quota_charges(coordinator, "ada", "ben")
    assert document and lost_charges == expected
    assert_recovered(coordinator, {published_id: document})
    assert get_quota_charges(coordinator, "ada", "ben") == expected


@pytest.mark.parametrize("uncommitted_sites", [(), REMAINING_SITES])
@pytest.mark.parametrize("is_rebooted", [False, True])
def test_repair_from_a_dropped_site_does_not_charge_its_release_again(
    is_rebooted, uncommitted_sites
):
    coordinator = create_pooled_coordinator()
    with coordinator.withhold_calls(Commit, *uncommitted_sites):
        release_id = commit_without_document(
            coordinator, lambda: admit_count(coordinator, "pooled")
        )
        if is_rebooted:
            reboot_coordinator(coordinator, coordinator.copy_disks())
        coordinator.drop_site(DROPPED_SITE)
    assert request_repair(coordinator, DROPPED_SITE).problems == ()
    finish_repair(coordinator)
    assert coordinator.read_document(release_id)
    coordinator.assert_charged_everywhere("0.005")
    assert get_quota_charges(coordinator, ADMINISTRATOR) == ["0.005"]


@pytest.mark.parametrize("site_name", SITE_NAMES[:2])
def test_delayed_commit_of_a_release_that_a_drop_closed_is_charged_once(site_name):
    """The site returns to a state from before the drop, and receives the delayed commit."""
    coordinator = create_pooled_coordinator()
    with coordinator.withhold_calls(Commit, *SITE_NAMES[:2]) as calls:
        release_id = admit_count(coordinator, "pooled")
        coordinator.settle_messages()
        site, commit = next(item for item in calls if item[0].name == site_name)
        backup = save_site(site)
        coordinator.drop_site(DROPPED_SITE)
    finish_repair(coordinator)
    assert coordinator.read_document(release_id)
    roll_back_site(site, backup)
    site.receive(commit)
    site.flush()
    restore_site(coordinator, site)
    request_repair(coordinator)
    coordinator.assert_charged_everywhere("0.005")
    assert get_quota_charges(coordinator, ADMINISTRATOR) == ["0.005"]


def test_pending_release_leaves_no_quota_reserved(coordinator):
    release_id = commit_without_document(coordinator, lambda: request_as(coordinator, "ada", FIRST))
    with coordinator.roll_back_on_exit():
        coordinator.change_roster(*SITE_NAMES[:2])
    coordinator.change_roster(*SITE_NAMES[:2])
    assert coordinator.read_document(release_id)
    assert coordinator.read_document(request_as(coordinator, "ada", SECOND))
    assert get_quota_charges(coordinator, "ada") == ["0.2"]


def test_repair_does_not_charge_a_restored_sites_open_attempt_again(coordinator):
    backup = save_site(site := coordinator.sites["site-a"])
    with coordinator.withhold_calls(Commit, "site-c"):
        with coordinator.withhold_calls(Commit, site.name):
            release_id = request_as(coordinator, "ada", FIRST)
            roll_back_site(site, backup)
        restore_site(coordinator, site)
        assert site.dataset.charged and request_repair(coordinator).problems == ()
        assert coordinator.dataset.accounts[site.name].charged == site.dataset.charged
    finish_repair(coordinator)
    assert coordinator.read_document(release_id)
    assert get_quota_charges(coordinator, "ada") == ["0.1"]


def test_payer_of_a_partial_commit_stays_through_a_repeat_and_a_second_rollback(coordinator):
    disks = coordinator.copy_disks()
    with coordinator.withhold_calls(Commit, *SITE_NAMES[1:]):
        release_id = request_as(coordinator, "ada", FIRST)
    coordinator.boot_from_disks(disks, is_restore=True)
    finish_repair(coordinator)
    assert request_as(coordinator, "ben", FIRST) == release_id
    coordinator.boot_from_disks(disks, is_restore=True)
    finish_repair(coordinator)
    assert coordinator.read_document(release_id)
    coordinator.assert_charged_everywhere("0.1")
    assert get_quota_charges(coordinator, "ada", "ben") == ["0.1", "0"]


def test_repair_recovers_what_a_restore_by_version_050_lost(coordinator, monkeypatch):
    omit_decisions(monkeypatch)
    monkeypatch.setattr(LogPositions, "reveals_rollback", lambda *_: False)  # Sites had none.
    coordinator.machine.state.last_unrecorded_attempt = coordinator.machine.state.last_attempt
    with coordinator.roll_back_on_exit(is_restore=False):
        release_id = request_as(coordinator, "ada", FIRST)
        document = coordinator.read_document(release_id)
    assert coordinator.recover_history() == [] and not coordinator.machine.state.rollback_id
    assert coordinator.read_document(release_id) == document
    assert get_quota_charges(coordinator, "ada") == ["0.1"]
