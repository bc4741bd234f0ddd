"""`site restore` returns the steward's latest value of each setting."""

import pytest
from msgspec.structs import replace

from stickystats.protocol.messages import Policy
from stickystats.site.state.commands import SetBudget, UpdatePolicy
from stickystats.site.state.model import INITIAL_POLICY
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import DATASET
from tests.support.rollbacks import RestorableCoordinator
from tests.support.site_rollback import restore_site, roll_back_site, save_site

STRICT_SETTINGS = {
    "is_paused": True,
    "statistic_cap": "1",
    "period_cap": "2",
    "forbidden_columns": ("age", "smoker"),
    "blocked_analysts": ("eve",),
    "requires_purpose": True,
    "requires_source": True,
}
LOOSE_SETTINGS = {
    "is_paused": False,
    "statistic_cap": "",
    "period_cap": "3",
    "period_days": 7,
    "allowed_columns": ("SMOKER",),
    "unblocked_analysts": ("eve",),
    "requires_purpose": False,
    "requires_source": False,
    "pooled_max_colluding": 1,
}


@pytest.fixture
def coordinator():
    return RestorableCoordinator("rho")


@pytest.fixture
def site(coordinator):
    return coordinator.sites[SITE_NAMES[0]]


def update_policy(coordinator, site, **settings):
    site.submit(UpdatePolicy(DATASET, **settings))
    coordinator.settle_messages()
    return site.dataset.policy


def set_clock(site, time_ms):
    site.application._get_time_ms = lambda: time_ms


@pytest.mark.parametrize("lost_time_ms", [0, 2000])
@pytest.mark.parametrize("is_loosened", [False, True])
def test_lost_change_returns_whatever_the_clock(coordinator, site, is_loosened, lost_time_ms):
    first, second = (STRICT_SETTINGS, LOOSE_SETTINGS)[:: 1 if is_loosened else -1]
    set_clock(site, 1000)
    update_policy(coordinator, site, **first)
    backup = save_site(site)
    set_clock(site, lost_time_ms)
    expected = update_policy(coordinator, site, **second)
    for _ in range(2):
        roll_back_site(site, backup)
        changes = restore_site(coordinator, site)
        assert site.dataset.policy == expected
        line = f"change the policy's is_paused from {is_loosened} to {not is_loosened}"
        assert f"{DATASET}: {line}" in changes


def test_change_after_the_rollback_replaces_only_its_own_setting(coordinator, site):
    backup = save_site(site)
    site.submit(SetBudget(DATASET, "rho", "1"))
    lost = update_policy(coordinator, site, **STRICT_SETTINGS)
    roll_back_site(site, backup)
    site.submit(SetBudget(DATASET, "rho", "7"))
    site.submit(UpdatePolicy(DATASET, is_paused=False, allowed_columns=("age",)))
    changes = restore_site(coordinator, site)
    assert site.dataset.policy == replace(lost, is_paused=False, forbidden_columns=("smoker",))
    assert site.dataset.get_budget()["total"] == "7"
    assert f"{DATASET}: keep the total at '7'; the coordinator's copy has '1'" in changes


@pytest.mark.parametrize("is_repeat_lost", [False, True])
def test_pooled_setting_that_was_repeated_after_a_drop_stays(coordinator, site, is_repeat_lost):
    update_policy(coordinator, site, pooled_max_colluding=1)
    coordinator.change_roster(*SITE_NAMES[:2])
    backup = save_site(site)
    update_policy(coordinator, site, pooled_max_colluding=1 if is_repeat_lost else None)
    roll_back_site(site, backup)
    update_policy(coordinator, site, pooled_max_colluding=None if is_repeat_lost else 1)
    restore_site(coordinator, site)
    roster_id = coordinator.dataset.roster_id
    expected = replace(INITIAL_POLICY, pooled_max_colluding=1, pooled_roster_id=roster_id)
    assert site.dataset.policy == expected


def test_pooled_setting_returns_with_its_replaced_roster(coordinator, site):
    backup = save_site(site)
    coordinator.change_roster(*SITE_NAMES[:2])
    expected = update_policy(coordinator, site, pooled_max_colluding=0)
    coordinator.change_roster(*SITE_NAMES)
    roll_back_site(site, backup)
    restore_site(coordinator, site)
    assert site.dataset.policy == expected
    assert len(site.application.machine.get_roster(expected.pooled_roster_id).members) == 2


def test_settings_that_the_coordinator_changed_loosen_nothing(coordinator, site):
    expected = update_policy(coordinator, site, **STRICT_SETTINGS)
    backup = save_site(site)
    policy = update_policy(coordinator, site, **LOOSE_SETTINGS)
    views = coordinator.machine.state.sites[site.name].datasets
    views[DATASET] = replace(views[DATASET], policy=replace(policy, pooled_max_colluding=0))
    roll_back_site(site, backup)
    restore_site(coordinator, site)
    assert site.dataset.policy == expected


def test_coordinator_that_was_rolled_back_too_loosens_nothing(coordinator, site):
    expected = update_policy(coordinator, site, **STRICT_SETTINGS)
    backup = save_site(site)
    update_policy(coordinator, site, **LOOSE_SETTINGS)
    with coordinator.roll_back_on_exit():
        update_policy(coordinator, site, **STRICT_SETTINGS)
        roll_back_site(site, backup)
    restore_site(coordinator, site)
    assert site.dataset.policy == expected


def test_unreported_change_in_an_old_backup_does_not_replace_a_later_one(coordinator, site):
    first_backup = save_site(site)
    site.submit(UpdatePolicy(DATASET, statistic_cap="5"))
    second_backup = save_site(site)
    roll_back_site(site, first_backup)
    set_clock(site, 60_000)
    expected = update_policy(coordinator, site, statistic_cap="1")
    roll_back_site(site, second_backup)
    restore_site(coordinator, site)
    assert site.dataset.policy == expected


def test_changes_by_an_earlier_version_give_the_stricter_value(coordinator, site, monkeypatch):
    """Versions up to 0.6.0 recorded no change ids."""
    monkeypatch.setattr(
        "stickystats.site.state.steward.administration.record_changes", lambda *_: 0
    )
    update_policy(coordinator, site, statistic_cap="1")
    backup = save_site(site)
    update_policy(coordinator, site, statistic_cap="2", is_paused=True)
    roll_back_site(site, backup)
    restore_site(coordinator, site)
    assert site.dataset.policy == replace(INITIAL_POLICY, is_paused=True, statistic_cap="1")


@pytest.mark.parametrize("change", [None, False])
@pytest.mark.parametrize("has_backup", [False, True])
def test_source_stays_required_for_a_dataset_from_before_0_9_0(
    coordinator, site, has_backup, change
):
    """Without a backup, the site creates the dataset again, with the initial policy."""
    initial_backup = save_site(site)
    site.dataset.policy = Policy()
    backup = save_site(site) if has_backup else initial_backup
    update_policy(coordinator, site, statistic_cap="1", requires_source=change)
    roll_back_site(site, backup)
    restore_site(coordinator, site)
    assert site.dataset.policy == Policy(statistic_cap="1", requires_source=change is None)


def test_coordinator_can_present_a_withdrawn_setting(coordinator, site):
    """A stated limit: the site has lost its only record of the withdrawal."""
    backup = save_site(site)
    withdrawn = update_policy(coordinator, site, pooled_max_colluding=1)
    views = coordinator.machine.state.sites[site.name].datasets
    update_policy(coordinator, site, pooled_max_colluding="none")
    coordinator.machine.state.sites[site.name].datasets = views
    roll_back_site(site, backup)
    changes = restore_site(coordinator, site)
    assert f"{DATASET}: change the policy's pooled_max_colluding from None to 1" in changes
    assert site.dataset.policy == withdrawn
