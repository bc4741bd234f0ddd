"""Invitations and site registrations in the coordinator's replicated state.

Every function raises `ValueError` before it changes anything, or not at all.
"""

import re
from collections.abc import Sequence

from stickystats.migrations.coordinator import commands
from stickystats.migrations.coordinator.model import CoordinatorState, Invitation, Site
from stickystats.migrations.protocol.messages import COORDINATOR_GROUP
from stickystats.protocol.keys import check_exchange_key
from stickystats.protocol.roster import Member, check_members
from stickystats.protocol.times import format_time

SITE_NAME_PATTERN = re.compile(r"[a-z0-9][a-z0-9-]{0,47}")


def check_site_name(name: str) -> None:
    if not SITE_NAME_PATTERN.fullmatch(name) or name == COORDINATOR_GROUP:
        raise ValueError(
            f"site name {name[:100]!r} must be 1 to 48 lower-case letters, digits or hyphens, "
            f"and not {COORDINATOR_GROUP!r}"
        )


def register_site(
    state: CoordinatorState,
    member: Member,
    authority: bytes,
    previous_members: Sequence[Member] = (),
) -> None:
    check_site_name(member.name)
    site = state.sites.get(member.name)
    # Charges and ledger positions are kept by name, so a name with any needs the same ledger.
    is_other_site = site is not None and site.member not in (member, *previous_members)
    if site is not None and is_other_site and (site.authority or site.event_number):
        raise ValueError(
            f"site {member.name} is already registered with other keys; join from its original "
            "directory, or under a new name"
        )
    if site is None and state.epoch:
        state.outdated_sites.append(member.name)  # A rollback can have lost an earlier join.
    site = state.sites.setdefault(member.name, Site(member, authority))
    site.member, site.authority, site.is_authority_lost = member, authority, False


def invite_site(state: CoordinatorState, command: commands.InviteSite) -> None:
    check_site_name(command.site)
    previous = state.invitations.get(command.site)
    if previous is not None and previous.certificate_hash == command.certificate_hash:
        return
    # Public keys are no proof of identity, so the holder could replace a live site's authority.
    if command.site in state.sites and state.sites[command.site].authority:
        raise ValueError(f"site {command.site} has already joined; remove it before inviting it")
    state.invitations[command.site] = Invitation(
        command.authority, command.certificate_hash, command.expires_ms
    )


def redeem_invitation(state: CoordinatorState, command: commands.RedeemInvitation) -> None:
    name = command.member.name
    invitation = state.invitations.get(name)
    if invitation is None or invitation.certificate_hash != command.certificate_hash:
        raise ValueError(f"the invitation is not the current one of site {name[:100]!r}")
    if invitation.is_used:
        site = state.sites[name]
        if (site.member, site.authority) == (command.member, command.authority):
            return
        raise ValueError(
            f"the invitation of {name} was already used with other keys; if that was not done by "
            "this site, tell the operator"
        )
    if state.time_ms >= invitation.expires_ms:
        expiry = format_time(invitation.expires_ms)
        raise ValueError(f"the invitation of {name} expired at {expiry}; ask for a new one")
    check_members([*(site.member for site in state.sites.values()), command.member])
    check_exchange_key(command.member)
    register_site(state, command.member, command.authority, command.previous_members)
    invitation.is_used, invitation.is_recorded_by_site = True, command.is_recorded_by_site


def update_site(state: CoordinatorState, command: commands.UpdateSite) -> None:
    member = command.member
    site = state.sites.get(member.name)
    if site is None or is_removed(site):
        raise ValueError(f"site {member.name[:100]!r} has not joined, or was removed; invite it")
    check_members([*(other.member for other in state.sites.values()), member])
    check_exchange_key(member)
    site.member, site.authority, site.is_authority_lost = member, command.authority, False


def remove_site(
    state: CoordinatorState, command: commands.RemoveSite, dataset_names: Sequence[str]
) -> None:
    """`dataset_names` are those whose active or proposed roster lists the site."""
    if dataset_names and not command.is_forced:
        raise ValueError(
            f"site {command.site} is in a roster of {', '.join(dataset_names)}; drop it and wait "
            "for the new roster to be active, or pass --force, which delays releases until then"
        )
    state.invitations.pop(command.site, None)
    if (site := state.sites.get(command.site)) is not None:
        site.authority, site.is_authority_lost = b"", False


def await_invited_sites(state: CoordinatorState, lost_since_ms: int) -> None:
    """Lost entries can have used any invitation that had not expired at `lost_since_ms`."""
    for name, invitation in state.invitations.items():
        if not invitation.is_used and invitation.expires_ms > lost_since_ms:
            await_invited_site(state, name)


def await_invited_site(state: CoordinatorState, name: str) -> None:
    """Make an unknown release id wait for a site that can have joined a lost dataset."""
    if (site := state.sites.get(name)) is None:
        state.awaited_sites = sorted({*state.awaited_sites, name})
    elif not site.authority:  # It was invited again after its removal.
        site.is_authority_lost = True


def is_removed(site: Site) -> bool:
    return not site.authority and not site.is_authority_lost
