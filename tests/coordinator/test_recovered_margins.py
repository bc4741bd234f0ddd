"""A pinned repeat of a margin that was pending at a drop, after a restore and a repair."""

import numpy as np
import pytest

from stickystats.coordinator.state.commands import ProposeRoster
from tests.coordinator.test_inherited_releases import get_explicit_statistic
from tests.simulation import direct
from tests.simulation.fixtures import DATASET, Table, create_roster
from tests.support.coordinator_log import build_admit_command
from tests.support.rollbacks import RestorableCoordinator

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
    """Admit `BODY` while `DOWN_SITE` is down, drop all but two sites, and return the final id."""
    for _ in range(2):
        coordinator.settle_messages(DOWN_SITE)
    pending_id = coordinator.submit(build_admit_command(coordinator, BODY)).release_id
    coordinator.submit(ProposeRoster(DATASET, SITES[:2]))
    coordinator.settle_messages(DOWN_SITE)
    for name in SITES[:2]:
        [approval] = coordinator.list_approvals(name)
        coordinator.sites[name].submit(approval.create_command(None))
    coordinator.settle_messages(DOWN_SITE)
    release_id = coordinator.machine.get_release(pending_id).release_id
    assert coordinator.read_document(release_id)
    return release_id


def repeat_pinned_request(coordinator):
    body = BODY | {"snapshot": coordinator.dataset.network_snapshot_id.hex()}
    return coordinator.apply_command(build_admit_command(coordinator, body)).release_id


@pytest.mark.parametrize(
    "roster_state",
    [
        "in the backup",
        "voted under",
        pytest.param(
            "unknown",
            marks=pytest.mark.xfail(strict=True, reason="the repair guesses a lost roster's size"),
        ),
    ],
)
def test_repeat_returns_the_recovered_release_after_a_drop_of_four_sites(roster_state, monkeypatch):
    monkeypatch.setattr(direct, "SITE_NAMES", SITES)
    monkeypatch.setattr(direct, "ROSTER", create_roster(SITES))
    coordinator = RestorableCoordinator("rho")
    if roster_state == "in the backup":
        coordinator.change_roster(*SITES[:6])
    with coordinator.roll_back_on_exit():
        if roster_state != "in the backup":
            coordinator.change_roster(*SITES[:6])
        if roster_state == "voted under":
            body = BODY | {"statistics": [{"kind": "count", "where": "age >= 3", "rho": "0.005"}]}
            coordinator.apply_command(build_admit_command(coordinator, body))
        expected_id = publish_during_drop(coordinator)
    expected_accounts = coordinator.get_site_accounts()
    assert coordinator.recover_history() == []
    assert repeat_pinned_request(coordinator) == expected_id
    assert coordinator.get_site_accounts() == expected_accounts


@pytest.mark.xfail(strict=True, reason="no site records the context of a release's margin")
def test_repeat_ignores_a_recovered_release_with_the_cost_for_the_smaller_roster():
    coordinator = RestorableCoordinator("rho")
    with coordinator.roll_back_on_exit():
        expected_id = publish_during_drop(coordinator)
        other = RestorableCoordinator("rho")
        other.change_roster(*SITES[:2])
        statistic = get_explicit_statistic(build_admit_command(other, BODY))
        body = BODY | {"statistics": [statistic | {"kind": "count", "where": "age >= 1"}]}
        coordinator.apply_command(build_admit_command(coordinator, body))
        assert repeat_pinned_request(coordinator) == expected_id
    assert coordinator.recover_history() == []
    assert repeat_pinned_request(coordinator) == expected_id
