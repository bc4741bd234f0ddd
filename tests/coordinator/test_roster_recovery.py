"""Rosters that a restore has lost, and that no release has used."""

from msgspec.structs import replace

from stickystats.coordinator.state import commands
from tests.simulation.fixtures import DATASET
from tests.support.rollbacks import RestorableCoordinator


def test_repair_reports_an_absent_member_and_can_be_repeated():
    coordinator = RestorableCoordinator()
    coordinator.change_roster("site-a", "site-b")
    with coordinator.roll_back_on_exit(silent_site="site-c"):
        coordinator.change_roster("site-a", "site-b", "site-c")
        expected_id = coordinator.dataset.roster_id
    [problem] = coordinator.recover_history(silent_site="site-c")
    assert "site-c must be connected" in problem
    coordinator.settle_messages()
    assert not coordinator.recover_history()
    assert coordinator.dataset.roster_id == expected_id


def test_new_keys_do_not_keep_a_lost_drop_from_being_recovered():
    coordinator = RestorableCoordinator()
    with coordinator.roll_back_on_exit():
        coordinator.change_roster("site-a", "site-b")
        expected_id = coordinator.dataset.roster_id
    site = coordinator.machine.state.sites["site-a"]
    member = replace(site.member, signing_key=bytes(range(32)))
    command = commands.UpdateSite(member=member, authority=site.authority)
    coordinator.apply_command(command)
    assert not coordinator.recover_history()
    assert coordinator.dataset.roster_id == expected_id


def test_repair_recovers_an_approved_roster_without_proposing_it():
    coordinator = RestorableCoordinator()
    with coordinator.roll_back_on_exit():
        coordinator.apply_command(commands.ProposeRoster(DATASET, ("site-a", "site-b")))
        coordinator.approve_offers("site-a")
        roster_id = coordinator.dataset.proposed_roster_id
    [problem] = coordinator.recover_history()
    assert "site-a has no record of its activation" in problem
    assert not coordinator.recover_history()
    assert coordinator.machine.archive.find_roster(roster_id) is not None
    assert roster_id not in (coordinator.dataset.roster_id, coordinator.dataset.proposed_roster_id)
