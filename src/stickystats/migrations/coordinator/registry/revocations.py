"""Keeps revoked tokens, roles, sign-on settings, invitations and sites out after a rollback.

Each credential has an id. The coordinator sends the ids of the revoked ones to every site, which
logs them, and reports any that the coordinator later omits. An id is a hash over a secret that the
coordinator holds, so a site learns nothing from it, and cannot derive that of a live credential.
"""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from stickystats.migrations.coordinator import commands
from stickystats.migrations.coordinator.model import Analyst, CoordinatorState
from stickystats.migrations.coordinator.registry.analysts import Analysts
from stickystats.migrations.coordinator.registry.sign_on import demote_analyst, disable_sign_on
from stickystats.migrations.coordinator.registry.sites import await_invited_site, remove_site
from stickystats.migrations.protocol.messages import MAX_REVOCATION_IDS, REVOCATION_ID_BYTES
from stickystats.query.identity import hash_fields

_PEM_END = b"-----END CERTIFICATE-----"


@contextmanager
def track_revocations(state: CoordinatorState, command: commands.Command) -> Iterator[None]:
    """Record the credentials that `command`, which the body applies, revokes."""
    analysts: Iterable[str] = ()
    sites: Iterable[str] = ()
    match command:
        case commands.SetToken() | commands.LinkIdentity():
            analysts = [command.name] if command.name in state.analysts else []
        case commands.InviteSite() | commands.RemoveSite():
            sites = [command.site]
        case commands.RedeemInvitation() | commands.UpdateSite():
            sites = [command.member.name]
        case commands.RecordLostRevocations():
            analysts, sites = state.analysts, state.sites | state.invitations
    previous_ids = _list_ids(state, analysts, sites)
    can_demote = isinstance(command, commands.SignOnCommand | commands.RecordLostRevocations)
    role_ids = _list_role_ids(state) if can_demote else {}
    yield
    live_ids = set(_list_ids(state, analysts, sites))
    revoked_ids = [item for item in previous_ids if item not in live_ids]
    revoked_ids += [
        it for name, it in role_ids.items() if not state.analysts[name].is_administrator
    ]
    if revoked_ids and state.rules_version >= 1:
        state.revocation_ids += revoked_ids
        del state.revocation_ids[:-MAX_REVOCATION_IDS]
        state.offer_version += 1


def repeat_revocations(state: CoordinatorState, analysts: Analysts, ids: Iterable[bytes]) -> None:
    lost_ids = set(ids).difference(state.revocation_ids)
    if lost_ids.intersection(_list_settings_ids(state)):
        disable_sign_on(state)
    for name, role_id in _list_role_ids(state).items():
        if role_id in lost_ids:
            demote_analyst(state, state.analysts[name])
            if state.analysts[name].is_administrator:  # The lost entries had another one.
                analysts.clear_token(name)
                state.analysts[name].promotion_id = b""  # Or the id would revoke its next token.
    for name in state.analysts:
        if lost_ids.intersection(_list_analyst_ids(state.analysts[name])):
            analysts.clear_token(name)
    for name, invitation in list(state.invitations.items()):
        if not invitation.is_used and _get_site_id(state, name, b"invitation") in lost_ids:
            del state.invitations[name]
            if state.rules_version >= 3:  # Using an invitation revokes it too.
                await_invited_site(state, name)
    for name, site in state.sites.items():
        certificates = _split_certificates(site.authority)
        retained = [pem for pem in certificates if _get_site_id(state, name, pem) not in lost_ids]
        if certificates and _get_site_id(state, name, b"membership") in lost_ids:
            remove_site(state, commands.RemoveSite(name), ())
        elif retained != certificates:
            site.authority = b"".join(b"%b\n%b\n" % (pem, _PEM_END) for pem in retained)
            site.is_authority_lost = not retained


def assign_role_secrets(state: CoordinatorState) -> None:
    """Give a role id to each administrator whose token was revoked before `rules_version` 3."""
    token_hashes = [item.token_hash for item in state.analysts.values() if item.token_hash]
    for name, analyst in state.analysts.items():
        if analyst.is_administrator and analyst.token_hash is None:
            analyst.promotion_id = hash_fields("role", name.encode(), *token_hashes)


def _list_ids(
    state: CoordinatorState, analysts: Iterable[str], sites: Iterable[str]
) -> list[bytes]:
    ids = _list_settings_ids(state)
    for name in analysts:
        ids += _list_analyst_ids(state.analysts[name])
    for name in sites:
        if name in state.invitations and not state.invitations[name].is_used:
            ids.append(_get_site_id(state, name, b"invitation"))
        if name in state.sites and (authority := state.sites[name].authority):
            subjects = (b"membership", *_split_certificates(authority))
            ids += [_get_site_id(state, name, subject) for subject in subjects]
    return ids


def _list_settings_ids(state: CoordinatorState) -> list[bytes]:
    if state.sign_on is None:
        return []
    return [hash_fields("revoked sign-on", state.sign_on.settings_id)[:REVOCATION_ID_BYTES]]


def _list_analyst_ids(analyst: Analyst) -> list[bytes]:
    if analyst.token_hash is None:
        return []
    ids = [hash_fields("revoked token", analyst.token_hash)]
    if (identity := analyst.identity) is not None:
        ids.append(hash_fields("revoked identity", analyst.token_hash, identity.link_id))
    return [item[:REVOCATION_ID_BYTES] for item in ids]


def _list_role_ids(state: CoordinatorState) -> dict[str, bytes]:
    """Return each administrator's id, also without a token or an identity, which can be lost."""
    return {
        name: hash_fields("revoked role", secret)[:REVOCATION_ID_BYTES]
        for name, analyst in state.analysts.items()
        if analyst.is_administrator and state.rules_version >= 3
        if (secret := analyst.promotion_id or analyst.token_hash)
    }


def _get_site_id(state: CoordinatorState, name: str, subject: bytes) -> bytes:
    """A site that joins again has another invitation, and so other ids."""
    secret = state.invitations[name].certificate_hash if name in state.invitations else b""
    return hash_fields("revoked site", name.encode(), secret, subject)[:REVOCATION_ID_BYTES]


def _split_certificates(authority: bytes) -> list[bytes]:
    return [part.strip() for part in authority.split(_PEM_END) if part.strip()]
