"""A repeat of a margin that was decided at a drop, after a restore and a repair."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from stickystats.coordinator.api.cheapest_forms import resolve_site_counts
from stickystats.coordinator.recovery import decisions
from stickystats.coordinator.state import commands
from stickystats.protocol.messages import Commit
from stickystats.query.errors import InvalidRequest
from tests.coordinator.recovery.test_repeats_after_drops import get_explicit_statistic
from tests.simulation import direct, fixtures
from tests.simulation.fixtures import DATASET, Table, create_roster
from tests.simulation.test_pooled import set_max_colluding
from tests.support.coordinator_log import build_admit_command
from tests.support.repair import create_pooled_coordinator, finish_repair
from tests.support.rollbacks import RestorableCoordinator
from tests.support.site_rollback import restore_site, roll_back_site, save_site

SITES = tuple(f"site-{letter}" for letter in "abcdefg")
DOWN_SITE = SITES[2]
BODY = {"dataset": DATASET, "statistics": [{"kind": "count", "where": "age >= 1", "margin": 50}]}


@pytest.fixture(autouse=True)
def patch_table_evaluation(monkeypatch):
    """`Table` evaluates only the simulator's own queries."""
    monkeypatch.setattr(
        Table, "evaluate", lambda _, statistics: [np.array([10], np.int64) for _ in statistics]
    )


def publish_during_drop(coordinator):
    """Decide `BODY`, drop all but two sites, and return the id of its free repeat."""
    with coordinator.withhold_calls(Commit, DOWN_SITE):
        pending_id = coordinator.apply_command(build_admit_command(coordinator, BODY)).release_id
        coordinator.change_roster(*SITES[:2])
    expected_accounts = coordinator.get_coordinator_accounts()
    release_id = coordinator.apply_command(build_admit_command(coordinator, BODY)).release_id
    assert release_id != pending_id and coordinator.read_document(release_id)
    assert coordinator.get_coordinator_accounts() == expected_accounts
    return release_id


def repeat_pinned_request(coordinator, network_id):
    body = BODY | {"snapshot": network_id.hex()}
    return coordinator.apply_command(build_admit_command(coordinator, body)).release_id


@pytest.mark.parametrize("is_roster_lost", [False, True])
def test_repeat_returns_the_recovered_release_after_a_drop_of_four_sites(
    is_roster_lost, monkeypatch
):
    monkeypatch.setattr(direct, "SITE_NAMES", SITES)
    monkeypatch.setattr(direct, "ROSTER", create_roster(SITES))
    coordinator = RestorableCoordinator("rho")
    if not is_roster_lost:
        coordinator.change_roster(*SITES[:6])
    with coordinator.roll_back_on_exit():
        if is_roster_lost:
            coordinator.change_roster(*SITES[:6])
        expected_id = publish_during_drop(coordinator)
        network_id = coordinator.dataset.network_snapshot_id
    expected_accounts = coordinator.get_site_accounts()
    coordinator.change_roster(*SITES[:2])
    assert repeat_pinned_request(coordinator, network_id) == expected_id
    assert coordinator.get_site_accounts() == expected_accounts


@pytest.mark.parametrize("repeats_drop", [False, True])
def test_repeat_finds_a_release_whose_commits_lack_its_site_count(repeats_drop, monkeypatch):
    """Neither a commit from before version 0.7.0 nor one from a site's restore has the contexts."""
    monkeypatch.setattr(direct, "SITE_NAMES", SITES)
    monkeypatch.setattr(direct, "ROSTER", create_roster(SITES))
    monkeypatch.setattr(decisions, "_record_inherited_contexts", lambda *_: None)
    coordinator = RestorableCoordinator("rho")
    with coordinator.roll_back_on_exit():
        coordinator.change_roster(*SITES[:6])
        expected_id = publish_during_drop(coordinator)
        network_id = coordinator.dataset.network_snapshot_id
    expected_accounts = coordinator.get_site_accounts()
    if repeats_drop:
        coordinator.change_roster(*SITES[:2])
    assert repeat_pinned_request(coordinator, network_id) == expected_id
    assert coordinator.get_site_accounts() == expected_accounts


def test_repeat_finds_a_release_whose_sites_were_all_restored():
    coordinator = RestorableCoordinator("rho")
    with coordinator.roll_back_on_exit():
        backups = [(site := coordinator.sites[name], save_site(site)) for name in SITES[:2]]
        expected_id = publish_during_drop(coordinator)
        for site, backup in backups:
            roll_back_site(site, backup)
            restore_site(coordinator, site)
    finish_repair(coordinator)
    expected_accounts = coordinator.get_site_accounts()
    coordinator.change_roster(*SITES[:2])
    release_id = coordinator.apply_command(build_admit_command(coordinator, BODY)).release_id
    assert (release_id, coordinator.get_site_accounts()) == (expected_id, expected_accounts)


def test_margin_stays_free_through_five_separate_drops(monkeypatch):
    monkeypatch.setattr(direct, "SITE_NAMES", SITES)
    monkeypatch.setattr(direct, "ROSTER", create_roster(SITES))
    coordinator = RestorableCoordinator("rho")
    body = BODY | {"statistics": [{"kind": "count", "margin": 200}]}
    coordinator.apply_command(build_admit_command(coordinator, body))
    expected_accounts = coordinator.get_site_accounts()
    for site_count in range(6, 1, -1):
        coordinator.change_roster(*SITES[:site_count])
    coordinator.apply_command(build_admit_command(coordinator, body))
    assert coordinator.get_site_accounts() == expected_accounts


def test_bisection_parses_few_of_many_site_counts():
    counts, parsed_counts = list(range(1000, 0, -1)), []

    async def parse_body(site_count):
        parsed_counts.append(site_count)
        if site_count > 990:
            raise InvalidRequest("the margin is too small")
        return SimpleNamespace(canonical=SimpleNamespace(costs=site_count // 300))

    forms = asyncio.run(resolve_site_counts(counts, parse_body))
    assert [(count, form.canonical.costs) for count, form in forms.items()] == [
        (count, count // 300) for count in counts[10:]
    ]
    assert len(parsed_counts) < 60


def test_repeat_ignores_a_recovered_release_with_the_cost_for_the_smaller_roster():
    coordinator = RestorableCoordinator("rho")
    with coordinator.roll_back_on_exit():
        expected_id = publish_during_drop(coordinator)
        network_id = coordinator.dataset.network_snapshot_id
        other = RestorableCoordinator("rho")
        other.change_roster(*SITES[:2])
        statistic = get_explicit_statistic(build_admit_command(other, BODY))
        body = BODY | {"statistics": [statistic | {"kind": "count", "where": "age >= 1"}]}
        coordinator.apply_command(build_admit_command(coordinator, body))
        assert repeat_pinned_request(coordinator, network_id) == expected_id
    coordinator.change_roster(*SITES[:2])
    assert repeat_pinned_request(coordinator, network_id) == expected_id


def test_pooled_margin_keeps_its_first_release_through_a_repair():
    coordinator, body = create_pooled_coordinator(), BODY | {"output": "pooled"}

    def request_release(max_colluding, statistic):
        set_max_colluding(coordinator.sites["site-a"], max_colluding)
        coordinator.settle_messages()
        command = build_admit_command(coordinator, body | {"statistics": [statistic]})
        return coordinator.apply_command(command).release_id

    [margin], [cost] = BODY["statistics"], build_admit_command(coordinator, body).costs
    with coordinator.roll_back_on_exit():
        request_release(0, margin | {"where": "age >= 2"})
        expected_id = request_release(1, margin)
        explicit = {"kind": "count", "where": margin["where"], "rho": cost.removeprefix("rho=")}
        assert request_release(0, explicit) != expected_id
        assert request_release(0, margin) == expected_id
    finish_repair(coordinator)
    assert request_release(0, margin) == expected_id


def test_margin_stays_free_after_a_rollback_loses_an_addition_and_its_drop(monkeypatch):
    coordinator, new_site = RestorableCoordinator("rho"), SITES[3]
    monkeypatch.setattr(fixtures, "create_join_commands", lambda *_: ())
    coordinator.apply_command(commands.RegisterSite(fixtures.get_site_member(new_site), b"ca"))
    coordinator.sites[new_site] = direct.HonestSite(new_site)
    coordinator.sites[new_site].application.set_connected(direct.COORDINATOR_PEER, True)
    with coordinator.roll_back_on_exit():
        coordinator.apply_command(commands.ProposeRoster(DATASET, SITES[:4]))
        coordinator.approve_offers()
        coordinator.publish_snapshot(new_site, "s0")
        coordinator.apply_command(build_admit_command(coordinator, BODY))
        assert coordinator.get_site_accounts()[new_site, DATASET][0] > 0
        coordinator.change_roster(*SITES[:3])
    finish_repair(coordinator)
    coordinator.approve_offers()
    expected_accounts = coordinator.get_site_accounts()
    release_id = coordinator.apply_command(build_admit_command(coordinator, BODY)).release_id
    assert coordinator.read_document(release_id)
    assert coordinator.get_site_accounts() == expected_accounts
