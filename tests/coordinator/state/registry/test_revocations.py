"""Tokens, invitations and sites after a rollback of the coordinator."""

import pytest
from msgspec.structs import replace

from stickystats.consensus.recovery import OVERRIDE_TERM_INCREMENT
from stickystats.coordinator.state import commands
from stickystats.coordinator.state.model import Refused
from stickystats.protocol.keys import get_member, replace_roster_keys
from stickystats.protocol.roster import get_roster_id
from tests.simulation import fixtures
from tests.simulation.direct import ROSTER
from tests.simulation.fixtures import DATASET
from tests.support.rollbacks import RestorableCoordinator

MEMBER = fixtures.get_site_member("site-d")
INVITATION = commands.InviteSite("site-d", b"issuer", b"first", 1 << 60)
REDEMPTION = commands.RedeemInvitation(b"first", MEMBER, b"authority")


@pytest.fixture
def coordinator():
    coordinator = RestorableCoordinator()
    for name in ("ada", "bob"):
        coordinator.apply_command(commands.CreateAnalyst(name, name.encode()))
    coordinator.apply_command(INVITATION)
    return coordinator


def is_token_active(coordinator, token_hash):
    try:
        return bool(coordinator.machine.registry.analysts.check_token(token_hash, 0))
    except Refused:
        return False


@pytest.mark.parametrize("new_hash", [None, b"replacement"])
def test_sites_repeat_a_token_revocation_that_old_disks_lack(coordinator, new_hash):
    with coordinator.roll_back_on_exit(is_restore=False):
        coordinator.apply_command(commands.SetToken("ada", new_hash))
    assert not is_token_active(coordinator, b"ada")
    assert is_token_active(coordinator, b"bob")
    coordinator.apply_command(commands.SetToken("ada", b"latest"))
    assert is_token_active(coordinator, b"latest")
    assert not is_token_active(coordinator, b"ada")


@pytest.mark.parametrize(
    "command",
    [REDEMPTION, commands.InviteSite("site-d", b"", b"second", 1), commands.RemoveSite("site-d")],
)
def test_sites_repeat_the_end_of_an_invitation(coordinator, command):
    with coordinator.roll_back_on_exit(is_restore=False):
        coordinator.apply_command(command)
    assert "not the current one" in coordinator.submit(REDEMPTION).refusal.detail


def test_restore_revokes_unused_invitations(coordinator):
    with coordinator.roll_back_on_exit():
        pass
    assert coordinator.submit(REDEMPTION).refusal


def test_sites_repeat_a_removal_until_the_site_is_invited_again(coordinator):
    coordinator.apply_command(REDEMPTION)
    with coordinator.roll_back_on_exit():
        coordinator.apply_command(commands.RemoveSite("site-d"))
    assert not coordinator.machine.state.sites["site-d"].authority
    assert coordinator.submit(commands.UpdateSite(MEMBER, b"authority")).refusal
    coordinator.apply_command(commands.InviteSite("site-d", b"", b"second", 1 << 60))
    coordinator.apply_command(commands.RedeemInvitation(b"second", MEMBER, b"authority"))
    coordinator.restart()
    coordinator.settle_messages()
    assert coordinator.machine.state.sites["site-d"].authority


def test_sites_repeat_the_revocation_of_a_replaced_authority(coordinator):
    coordinator.apply_command(REDEMPTION)
    with coordinator.roll_back_on_exit():
        coordinator.apply_command(commands.UpdateSite(MEMBER, b"new authority"))
    assert not coordinator.machine.state.sites["site-d"].authority
    coordinator.apply_command(commands.UpdateSite(MEMBER, b"new authority"))
    assert coordinator.machine.state.sites["site-d"].authority == b"new authority"


def test_override_suspends_tokens_and_revokes_invitations_once(coordinator):
    administrator = fixtures.ADMINISTRATOR.encode()
    coordinator.term += OVERRIDE_TERM_INCREMENT
    coordinator.restart()
    assert coordinator.submit(REDEMPTION).refusal
    assert not is_token_active(coordinator, b"ada")
    assert not is_token_active(coordinator, administrator)
    assert coordinator.submit(commands.ConfirmOperatorToken(b"ada")).refusal
    coordinator.apply_command(commands.ConfirmOperatorToken(administrator))
    coordinator.term += 1
    coordinator.restart()
    coordinator.settle_messages()
    assert is_token_active(coordinator, administrator)


def test_override_that_raises_no_term_suspends_tokens_through_its_command(coordinator):
    coordinator.apply_command(commands.ConfirmSites((), override_id=b"random"))
    assert not is_token_active(coordinator, b"ada")
    assert coordinator.machine.state.rollback_id


def test_removed_site_joins_again_with_replaced_keys(coordinator):
    previous = fixtures.get_site_member("site-b")
    member = get_member("site-b", replace_roster_keys(fixtures.get_site_keys("site-b")))
    coordinator.apply_command(commands.RemoveSite("site-b", is_forced=True))
    coordinator.apply_command(commands.InviteSite("site-b", b"", b"again", 1 << 60))
    stranger = commands.RedeemInvitation(b"again", member, b"authority")
    assert "other keys" in coordinator.submit(stranger).refusal.detail
    coordinator.apply_command(
        commands.RedeemInvitation(b"again", member, b"authority", (previous,))
    )
    roster = coordinator.machine.archive.get_roster(coordinator.dataset.proposed_roster_id)
    assert member in roster.members


def test_repeated_update_activates_the_roster_that_is_already_approved(coordinator):
    member = get_member("site-b", replace_roster_keys(fixtures.get_site_keys("site-b")))
    members = tuple(member if item.name == member.name else item for item in ROSTER.members)
    roster_id = get_roster_id(replace(ROSTER, version=2, members=members))
    for site in coordinator.machine.state.sites.values():
        site.datasets[DATASET] = replace(site.datasets[DATASET], roster_ids=(roster_id,))
    coordinator.apply_command(commands.UpdateSite(member, b"authority"))
    assert coordinator.dataset.roster_id == roster_id
