from types import SimpleNamespace

import pytest

from stickystats.coordinator.server.health import CoordinatorHealth
from stickystats.coordinator.state.commands import ProposeRoster
from stickystats.protocol.messages import Commit, Status
from stickystats.site.state.commands import PinRoster
from tests.simulation.fixtures import DATASET, PROBE_QUERIES
from tests.support.rollbacks import RestorableCoordinator

DROPPED_SITE = "site-c"


@pytest.fixture
def coordinator():
    return RestorableCoordinator()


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


def test_charge_of_a_dropped_site_is_not_reported_as_missing(coordinator):
    machine, site = coordinator.application.machine, coordinator.sites[DROPPED_SITE]
    with coordinator.withhold_calls(Commit, "site-a"):
        coordinator.admit_request(PROBE_QUERIES[0])
        coordinator.settle_messages()
    charged, _ = site.get_account()
    assert charged != "0"

    coordinator.submit(ProposeRoster(DATASET, ("site-a", "site-b")))
    roster = machine.archive.get_roster(machine.state.datasets[DATASET].proposed_roster_id)
    for name in roster.site_names:
        coordinator.sites[name].submit(PinRoster(DATASET, roster))
    coordinator.exchange_messages(1000, silent_site=DROPPED_SITE)
    report_charged_total(coordinator, charged)
    account = machine.state.datasets[DATASET].accounts[DROPPED_SITE]
    assert (account.charged, account.reserved) == (site.dataset.charged, 0)
    assert list_problems(coordinator) == []

    report_charged_total(coordinator, "9")
    (problem,) = list_problems(coordinator)
    assert f"lacks charges that {DROPPED_SITE} has made" in problem


def test_deposed_leader_reports_no_rollback(coordinator):
    health = create_health(coordinator)
    report_charged_total(coordinator, str(PROBE_QUERIES[0].epsilon))
    assert list(health.list_problems()) == list(health.list_problems()) == []

    # Its successor's entries arrive.
    machine, release_id = (
        coordinator.machine,
        coordinator.admit_request(PROBE_QUERIES[0]).release_id,
    )
    machine.admission.decisions.decide_request(machine.get_release(release_id))
    assert list(health.list_problems()) == []
