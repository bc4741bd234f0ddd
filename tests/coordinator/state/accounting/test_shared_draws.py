"""The first decided attempt pays for a shared draw, and no other attempt waits for it."""

import pytest

from stickystats.coordinator.state import commands
from stickystats.privacy.amounts import format_amount
from stickystats.protocol.messages import Commit, Prepare
from stickystats.site.state.audit import decode_audit_event
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import DATASET, PROBE_QUERIES, create_admit_command
from tests.support.coordinator_log import SITES, CoordinatorLog
from tests.support.rollbacks import RestorableCoordinator

SHARED, OTHER = PROBE_QUERIES[:2]
LAST_SITE = SITE_NAMES[-1]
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
    log.decide_release(release_id := log.admit_names(names, analyst).release_id)
    log.restart_replica()
    return release_id


def test_second_release_is_published_first_and_pays_nothing(coordinator, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(coordinator.application, "finish_assembly", lambda *arguments: None)
        first_id = start_release(coordinator, "ada", SHARED, OTHER)
    assert coordinator.read_document(start_release(coordinator, "bob", SHARED))
    assert not coordinator.read_document(first_id)
    assert (list_quotas(coordinator), list_quotas(coordinator, "reserved")) == (
        ["0.2", "0"],
        ["0", "0"],
    )
    *_, (_, _, encoded) = coordinator.sites[LAST_SITE].application.machine.audit.scan()
    decision = decode_audit_event(encoded).decision
    assert (decision.payer, decision.decision_number) == ("bob", 2)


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
        coordinator.drop_site(LAST_SITE)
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


@pytest.mark.parametrize(("is_decided", "expected"), [(False, ["0", "1"]), (True, ["2", "0"])])
def test_refusal_frees_a_shared_draw_only_before_the_decision(log, is_decided, expected):
    first_id = log.admit_names(["shared", "other"], "ada").release_id
    if is_decided:
        log.decide_release(first_id)
    second_id = decide_names(log, "bob", "shared")
    log.refuse_release(first_id)
    log.publish_release(second_id)
    assert (list_quotas(log), list_quotas(log, "reserved")) == (expected, ["0", "0"])


def test_drop_changes_no_payer(log):
    decide_names(log, "ada", "shared", "other")
    decide_names(log, "bob", "shared", "own")
    log.change_roster(SITES[:2])
    log.finish_roster_change()
    assert (list_quotas(log), list_quotas(log, "reserved")) == (["2", "1"], ["0", "0"])


@pytest.mark.parametrize("second_analyst", ANALYSTS)
@pytest.mark.parametrize("is_admitted_first", [False, True])
def test_retry_after_a_drop_keeps_the_first_decided_payer(log, is_admitted_first, second_analyst):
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
    assert not log.requests
    log.publish_release(log.admit_names(["shared", "own"], "eve").release_id)
    log.publish_release(log.admit_names(["shared"], second_analyst).release_id)
    charges = [log.machine.archive.get_quota_charges(name, DATASET) for name in (*ANALYSTS, "eve")]
    amounts = [[format_amount(item.get(site, 0)) for site in SITES] for item in charges]
    assert amounts == [
        ["1", "1", "2" if second_analyst == "ada" else "1"],
        ["0", "0", "0" if second_analyst == "ada" else "1"],
        ["1", "1", "1"],
    ]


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


def test_aborted_release_pays_for_no_draw_that_only_another_release_committed(coordinator):
    abort_release_whose_draw_a_lost_release_committed(coordinator)
    assert list_quotas(coordinator) == ["0", "0.1"]


def test_pooled_releases_that_a_drop_closes_pay_for_a_shared_draw_once(log):
    for count, analyst in enumerate(ANALYSTS, 1):
        statistics = [{"kind": "count", "rho": rho} for rho in (1, 2)][:count]
        outcome = log.admit_count({}, analyst, output="pooled", statistics=statistics)
        log.decide_release(outcome.release_id)
    log.change_roster(SITES[:2])
    log.finish_roster_change()
    assert not log.requests
    assert [format_amount(log.dataset.accounts[site].charged) for site in SITES] == ["3"] * 3
    assert list_quotas(log) == ["1", "2"]
