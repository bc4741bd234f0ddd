"""A repair charges each draw to the analyst who committed it first."""

import pytest

from stickystats.coordinator.state import commands
from stickystats.site.commit.recovery import HistoryReader
from tests.coordinator.test_successive_restores import FIRST, SECOND, report_charges
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import DATASET, create_admit_command
from tests.support.rollbacks import RestorableCoordinator


def get_quota_charges(coordinator):
    get_account = coordinator.machine.admission.ledger.quotas.get_account
    return {name: get_account(name, DATASET).charged for name in ("ada", "bob")}


@pytest.mark.parametrize("is_site_added", [False, True])
def test_free_repeat_costs_no_quota_if_it_is_recovered_without_its_original(is_site_added):
    """The original needs a site that is down, or predates the site that repairs first."""
    coordinator, rosters = RestorableCoordinator(), [SITE_NAMES, SITE_NAMES[:2]]
    first_roster, second_roster = reversed(rosters) if is_site_added else rosters
    for name in ("ada", "bob"):
        coordinator.apply_command(commands.CreateAnalyst(name, name.encode()))
    coordinator.change_roster(*first_roster)
    with coordinator.roll_back_on_exit():
        coordinator.apply_command(create_admit_command("ada", [FIRST]))
        coordinator.change_roster(*second_roster)
        outcome = coordinator.apply_command(create_admit_command("bob", [FIRST, SECOND]))
        expected_charges = get_quota_charges(coordinator)
    for name in reversed(second_roster):
        coordinator.recover_history(name, silent_site=None if is_site_added else SITE_NAMES[2])
        report_charges(coordinator, coordinator.sites[name])
    assert coordinator.read_document(outcome.release_id)
    assert get_quota_charges(coordinator) == expected_charges
    for name in second_roster:
        assert coordinator.dataset.accounts[name].charged == coordinator.sites[name].dataset.charged


def test_free_repeat_costs_no_quota_if_a_site_cannot_seal_its_original(monkeypatch):
    coordinator, read_values = RestorableCoordinator(), HistoryReader._read_values
    for name in ("ada", "bob"):
        coordinator.apply_command(commands.CreateAnalyst(name, name.encode()))
    with coordinator.roll_back_on_exit():
        coordinator.apply_command(create_admit_command("ada", [FIRST, SECOND]))
        outcome = coordinator.apply_command(create_admit_command("bob", [FIRST]))

    def read_single_statistic(reader, release):
        return read_values(reader, release) if len(release.statistic_ids) == 1 else None

    monkeypatch.setattr(HistoryReader, "_read_values", read_single_statistic)
    assert coordinator.recover_history() and coordinator.read_document(outcome.release_id)
    expected_charge = coordinator.dataset.accounts[SITE_NAMES[0]].charged
    assert get_quota_charges(coordinator) == {"ada": expected_charge, "bob": 0}
