"""Budgets, quotas and policies at admission, with honest sites on an in-memory log."""

import pytest
from msgspec.structs import replace

from stickystats.coordinator.state.archive import Saved
from stickystats.coordinator.state.commands import (
    CreateAnalyst,
    ProposeRoster,
    SetDefaultQuota,
)
from stickystats.privacy.amounts import format_amount
from stickystats.protocol.messages import Policy
from stickystats.site.state.commands import PinRoster
from tests.simulation import fixtures
from tests.simulation.direct import SITE_NAMES, HonestCoordinator
from tests.simulation.fixtures import DATASET, create_admit_command
from tests.support.policies import create_policy_command

ANALYST = "ada"
COUNT, SECOND_COUNT, THIRD_COUNT = fixtures.PROBE_QUERIES[:3]  # Each costs epsilon 0.1.


@pytest.fixture
def coordinator():
    return HonestCoordinator()


def create_analyst(coordinator, quota, has_default_quota=True):
    command = CreateAnalyst(ANALYST, bytes(32), False, quota, has_default_quota)
    assert coordinator.submit(command).refusal is None


def request_release(coordinator, query, **fields):
    """Return the refusal at admission, or None once the release is saved."""
    outcome = coordinator.submit(replace(create_admit_command(ANALYST, [query]), **fields))
    if outcome.refusal is None:
        for _ in range(4):
            coordinator.exchange_messages(500)
        assert isinstance(coordinator.application.machine.get_release(outcome.release_id), Saved)
    return outcome.refusal


def submit_to_site(coordinator, site, command):
    coordinator.sites[site].submit(command)
    coordinator.exchange_messages(1100)


def change_roster(coordinator, sites):
    machine = coordinator.application.machine
    coordinator.submit(ProposeRoster(DATASET, tuple(sites)))
    roster = machine.archive.get_roster(machine.state.datasets[DATASET].proposed_roster_id)
    for site in sites:
        submit_to_site(coordinator, site, PinRoster(DATASET, roster))
    assert machine.state.datasets[DATASET].proposed_roster_id is None


def get_charged_quota(coordinator):
    analyst = coordinator.application.machine.state.analysts[ANALYST]
    return format_amount(analyst.accounts[DATASET].charged)


def check_budgets(coordinator, expected_charges):
    accounts = coordinator.application.machine.state.datasets[DATASET].accounts
    for site, expected in zip(SITE_NAMES, expected_charges, strict=True):
        assert coordinator.sites[site].get_account() == (expected, "0")
        assert (format_amount(accounts[site].charged), accounts[site].reserved) == (expected, 0)


def test_quota_pays_once_while_the_sites_rotate_in_turn(coordinator):
    create_analyst(coordinator, {DATASET: "0.2"})
    assert request_release(coordinator, COUNT) is None
    for site in SITE_NAMES:
        submit_to_site(coordinator, site, fixtures.create_publish_command(site, "s1"))
        assert request_release(coordinator, COUNT) is None
        assert get_charged_quota(coordinator) == "0.2"
        coordinator.restart()
    check_budgets(coordinator, ["0.2"] * 3)

    submit_to_site(coordinator, "site-b", fixtures.create_publish_command("site-b", "s2"))
    assert request_release(coordinator, COUNT).code == "quota_exceeded"


def test_quota_does_not_pay_again_for_a_site_that_joins(coordinator):
    create_analyst(coordinator, {DATASET: "0.1"})
    change_roster(coordinator, SITE_NAMES[:2])
    assert request_release(coordinator, COUNT) is None
    check_budgets(coordinator, ["0.1", "0.1", "0"])

    change_roster(coordinator, SITE_NAMES)
    assert request_release(coordinator, COUNT) is None
    assert get_charged_quota(coordinator) == "0.1"
    check_budgets(coordinator, ["0.1"] * 3)
    assert request_release(coordinator, SECOND_COUNT).code == "quota_exceeded"


def test_default_quota_is_a_hundredth_of_the_smallest_budget_until_it_is_set(coordinator):
    create_analyst(coordinator, {})
    assert request_release(coordinator, COUNT) is None
    assert request_release(coordinator, SECOND_COUNT).code == "quota_exceeded"
    coordinator.submit(SetDefaultQuota(DATASET, "0.2"))
    assert request_release(coordinator, SECOND_COUNT) is None
    assert request_release(coordinator, THIRD_COUNT).code == "quota_exceeded"


@pytest.mark.parametrize(("quota", "has_default_quota"), [({DATASET: None}, True), ({}, False)])
def test_no_limit_is_explicit_or_inherited_from_an_earlier_version(
    coordinator, quota, has_default_quota
):
    create_analyst(coordinator, quota, has_default_quota)
    for query in (COUNT, SECOND_COUNT, THIRD_COUNT):
        assert request_release(coordinator, query) is None


@pytest.mark.parametrize(
    "policy",
    [
        Policy(is_paused=True),
        Policy(statistic_cap="0.05"),
        Policy(period_cap="0.05"),
        Policy(forbidden_columns=("age",)),
    ],
)
def test_request_that_breaks_a_policy_reaches_no_site(coordinator, policy):
    create_analyst(coordinator, {})
    submit_to_site(coordinator, "site-b", create_policy_command(DATASET, policy, ()))
    sequences = [site.application.machine.state.sequence for site in coordinator.sites.values()]
    refusal = request_release(coordinator, COUNT)
    assert (refusal.code, refusal.sites) == ("site_policy", ("site-b",))
    coordinator.exchange_messages(1000)
    assert [
        site.application.machine.state.sequence for site in coordinator.sites.values()
    ] == sequences

    command = create_policy_command(DATASET, Policy(), policy.forbidden_columns)
    submit_to_site(coordinator, "site-b", command)
    assert request_release(coordinator, COUNT) is None
