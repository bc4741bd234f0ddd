"""The first decided attempt pays for a shared draw, and no other attempt waits for it."""

import pytest

from stickystats.coordinator.state import commands
from stickystats.privacy.amounts import format_amount
from stickystats.protocol.messages import Commit, Prepare, Refusal
from stickystats.query.identity import get_statistic_id
from stickystats.site.state.audit import decode_audit_event
from tests.coordinator.recovery.test_epoch import LAST_SITE, drop_last_site
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import DATASET, PROBE_QUERIES, create_admit_command
from tests.support.coordinator_log import POSITION, SITES, CoordinatorLog
from tests.support.repair import get_quota_charges
from tests.support.rollbacks import RestorableCoordinator

SHARED, OTHER = PROBE_QUERIES[:2]
ANALYSTS = ("ada", "bob")


@pytest.fixture
def coordinator():
    coordinator = RestorableCoordinator()
    for name in ANALYSTS:
        coordinator.apply_command(commands.CreateAnalyst(name, name.encode()))
    return coordinator


@pytest.fixture
def log():
    log = CoordinatorLog()
    for name in ANALYSTS:
        log.create_analyst(name)
    return log


def list_quotas(coordinator, field="charged"):
    get_account = coordinator.machine.admission.ledger.quotas.get_account
    return [format_amount(getattr(get_account(name, DATASET), field)) for name in ANALYSTS]


def start_release(coordinator, analyst, *queries):
    release_id = coordinator.submit(create_admit_command(analyst, queries)).release_id
    coordinator.exchange_messages(500)
    return release_id


def decide_names(log, analyst, *names):
    request = log.requests[log.admit_names(names, analyst).release_id]
    votes = ((request.release_id, request.attempt, b"signatures"),)
    log.apply_entry(commands.RecordVotes(b"call", 1, {}, votes))
    log.restart_replica()
    return request.release_id


def test_second_release_is_published_first_and_its_commit_names_the_payer(coordinator, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(coordinator.application, "finish_assembly", lambda *arguments: None)
        first_id = start_release(coordinator, "ada", SHARED, OTHER)
    assert coordinator.read_document(start_release(coordinator, "bob", SHARED))
    assert not coordinator.read_document(first_id)
    assert list_quotas(coordinator) == list_quotas(coordinator, "reserved") == ["0.1", "0"]
    *_, (_, _, encoded) = coordinator.sites[LAST_SITE].application.machine.audit.scan()
    decision = decode_audit_event(encoded).decision
    assert decision.payer == "bob"
    assert decision.get_payer(LAST_SITE, get_statistic_id(SHARED.definition)) == "ada"


@pytest.mark.parametrize("is_dropped", [False, True])
def test_releases_that_were_pending_at_the_backup_keep_their_payers(coordinator, is_dropped):
    with coordinator.withhold_calls(Prepare, LAST_SITE) as calls:
        start_release(coordinator, "ada", SHARED, OTHER)
        start_release(coordinator, "bob", SHARED)
        disks = coordinator.copy_disks()
        site, bobs_call = max(calls, key=lambda item: item[1].call_id)
        with coordinator.withhold_calls(Commit, LAST_SITE):
            site.receive(bobs_call)
            coordinator.settle_messages()
    with coordinator.withhold_calls(Commit, LAST_SITE):
        coordinator.settle_messages()
    coordinator.boot_from_disks(disks, True, LAST_SITE, is_cold_start=False)
    if is_dropped:
        drop_last_site(coordinator)
    coordinator.settle_messages()
    assert not coordinator.machine.state.requests
    assert list_quotas(coordinator) == ["0.1", "0.1"]


def test_each_site_has_its_own_payer_after_a_rotation(log):
    release_ids = [decide_names(log, "ada", "shared")]
    log.rotate_snapshot(SITES[0], "s1")
    release_ids += [decide_names(log, "bob", "shared"), decide_names(log, "ada", "shared", "other")]
    for release_id in reversed(release_ids):
        log.publish_release(release_id)
    charges = log.machine.archive.get_quota_charges("bob", DATASET)
    assert [format_amount(charges[site]) for site in SITES] == ["1", "0", "0"]
    assert (list_quotas(log), list_quotas(log, "reserved")) == (["2", "1"], ["0", "0"])


def test_refused_attempt_pays_for_no_later_release(log):
    first_id, second_id = (
        decide_names(log, "ada", "shared", "other"),
        decide_names(log, "bob", "shared"),
    )
    log.refuse_release(first_id)
    log.publish_release(second_id)
    assert list_quotas(log) == ["0", "1"]


def test_commit_of_an_undecided_attempt_costs_the_first_decided_payer(log):
    first_id = decide_names(log, "ada", "shared", "other")
    request = log.requests[log.admit_names(["shared", "own"], "bob").release_id]
    refusal = Refusal("unavailable", "")
    log.apply_entry(commands.Refuse(request.release_id, request.attempt, {}, refusal, SITES[:1]))
    log.restart_replica()
    assert list_quotas(log) == ["1", "1"]
    log.publish_release(first_id)
    assert (list_quotas(log), list_quotas(log, "reserved")) == (["2", "1"], ["0", "0"])


def test_dropped_sites_commit_costs_the_first_payer(log):
    decide_names(log, "ada", "shared", "other")
    number = log.machine.get_release(decide_names(log, "bob", "shared", "own")).attempt
    log.change_roster(SITES[:2])
    log.apply_entry(commands.SettleAttempts(SITES[2], POSITION, {number: True}))
    assert list_quotas(log) == ["1", "1"]


@pytest.mark.parametrize("second_analyst", ANALYSTS)
@pytest.mark.parametrize("is_admitted_first", [False, True])
def test_merged_successor_keeps_the_first_decided_payer(log, is_admitted_first, second_analyst):
    """Two requests differ only in the dropped site's snapshot, and a third shares their draw."""
    log.create_analyst("eve")
    analysts = ["ada", second_analyst][:: 1 if is_admitted_first else -1]
    release_ids = [log.admit_names(["shared"], analysts[0]).release_id]
    log.rotate_snapshot(SITES[2], "s1")
    release_ids.append(log.admit_names(["shared"], analysts[1]).release_id)
    for release_id in release_ids[:: 1 if is_admitted_first else -1]:
        log.decide_release(release_id)
    decide_names(log, "eve", "shared", "own")
    log.change_roster(SITES[:2])
    log.finish_sweeps()
    log.restart_replica()
    merged, third = sorted(log.requests.values(), key=lambda request: len(request.definitions))
    assert {item.analyst for item in merged.requesters} == set(analysts)
    log.publish_release(third.release_id)
    log.publish_release(merged.release_id)
    assert get_quota_charges(log, "ada", "bob", "eve") == ["1", "0", "1"]


def abort_release_whose_draw_a_lost_release_committed(coordinator):
    release_id = coordinator.submit(create_admit_command("ada", [SHARED, OTHER])).release_id
    disks = coordinator.copy_disks()
    with coordinator.withhold_calls(Commit, *SITE_NAMES) as calls:
        coordinator.settle_messages()
        start_release(coordinator, "bob", SHARED)
        last_call_id = max(call.call_id for _, call in calls)
        for site, call in calls:
            if call.call_id == last_call_id:
                site.receive(call)
        coordinator.settle_messages()
    coordinator.boot_from_disks(disks)
    coordinator.settle_messages()
    assert coordinator.machine.get_release(release_id).refusal.code == "unavailable"


def test_draw_that_a_lost_release_committed_costs_quota_once(coordinator):
    abort_release_whose_draw_a_lost_release_committed(coordinator)
    assert sorted(list_quotas(coordinator)) == ["0", "0.1"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first decision names the payer")
def test_aborted_release_pays_for_no_draw_that_only_another_release_committed(coordinator):
    abort_release_whose_draw_a_lost_release_committed(coordinator)
    assert list_quotas(coordinator) == ["0", "0.1"]


def test_abandoned_pooled_releases_cost_no_quota(log):
    requests = []
    for count, analyst in enumerate(ANALYSTS, 1):
        statistics = [{"kind": "count", "rho": rho} for rho in (1, 2)][:count]
        outcome = log.admit_count({}, analyst, output="pooled", statistics=statistics)
        requests.append(log.requests[outcome.release_id])
    votes = tuple((request.release_id, request.attempt, b"x") for request in requests)
    log.apply_entry(commands.RecordVotes(b"", 1, {}, votes))
    log.change_roster(SITES[:2])
    log.submit_command(
        commands.AbandonReleases(DATASET, log.dataset.proposed_roster_id, tuple(log.requests))
    )
    assert requests[1].votes.earlier_payers
    for request in reversed(requests):
        log.apply_entry(
            commands.Refuse(request.release_id, request.attempt, {}, request.withdrawal, SITES[:2])
        )
        log.apply_entry(commands.SettleAttempts(SITES[2], POSITION, {request.attempt: True}))
    assert all(log.dataset.accounts[site].charged for site in SITES)
    assert list_quotas(log) == ["0", "0"]
