from types import SimpleNamespace

import pytest

from stickystats.coordinator.server.health import CoordinatorHealth
from stickystats.coordinator.state.commands import ProposeRoster
from stickystats.protocol.messages import Commit, Status
from stickystats.site.state.commands import PinRoster
from tests.simulation.direct import HonestCoordinator
from tests.simulation.fixtures import DATASET, PROBE_QUERIES

DROPPED_SITE = "site-c"


@pytest.fixture
def coordinator():
    return HonestCoordinator()


def create_health(coordinator):
    host = SimpleNamespace(
        application=coordinator.application, group=coordinator, wake=lambda: None
    )
    return CoordinatorHealth(host, None)


def list_problems(coordinator):
    health = create_health(coordinator)
    list(health.list_problems())
    coordinator.flush()  # Completes the read barrier.
    return list(health.list_problems())


def report_charged_total(coordinator, amount):
    coordinator.receive(DROPPED_SITE, Status(1, True, 0, None, charged={DATASET: amount}))


def test_charge_that_awaits_settlement_is_not_reported_as_missing(coordinator):
    machine, site = coordinator.application.machine, coordinator.sites[DROPPED_SITE]
    request = machine.get_release(coordinator.admit_request(PROBE_QUERIES[0]).release_id)
    coordinator.exchange_messages(500, silent_site="site-a")
    site.send_calls(Commit(DATASET, (request.attempt,)))
    charged, _ = site.get_account()
    assert charged != "0"

    coordinator.submit(ProposeRoster(DATASET, ("site-a", "site-b")))
    roster = machine.archive.get_roster(machine.state.datasets[DATASET].proposed_roster_id)
    for name in roster.site_names:
        coordinator.sites[name].submit(PinRoster(DATASET, roster))
    coordinator.exchange_messages(1000, silent_site=DROPPED_SITE)
    report_charged_total(coordinator, charged)
    account = machine.state.datasets[DATASET].accounts[DROPPED_SITE]
    assert (account.charged, account.reserved) == (0, 0)
    assert list_problems(coordinator) == []

    coordinator.exchange_messages(1000)
    account = machine.state.datasets[DATASET].accounts[DROPPED_SITE]
    assert account.charged == site.dataset.charged
    assert list_problems(coordinator) == []

    report_charged_total(coordinator, "9")
    (problem,) = list_problems(coordinator)
    assert f"lacks charges that {DROPPED_SITE} has made" in problem


def test_deposed_leader_reports_no_rollback(coordinator):
    health = create_health(coordinator)
    report_charged_total(coordinator, str(PROBE_QUERIES[0].epsilon))
    assert list(health.list_problems()) == list(health.list_problems()) == []

    coordinator.admit_request(PROBE_QUERIES[0])  # Its successor's entry arrives.
    assert list(health.list_problems()) == []
