"""Accounts and sessions of single sign-on in the coordinator's replicated state.

The API validates the provider's claims and logs the result, so applying an entry needs no provider.
Every account has a token, although nobody knows that of an account which a sign-in created. So the
revocation and the suspension of tokens, and their repair after a rollback, also govern sign-in.
"""

import re
import shlex

from stickystats.coordinator.state import commands
from stickystats.coordinator.state.model import (
    Analyst,
    AnalystSession,
    CoordinatorState,
    Identity,
    Refused,
)
from stickystats.coordinator.state.registry.analysts import Analysts
from stickystats.coordinator.state.sign_on_settings import SignOnSettings

MAX_SESSIONS_PER_ANALYST = 64  # Each console tab has its own.
MAX_SUBJECT_LENGTH = 255


def get_settings(state: CoordinatorState) -> SignOnSettings:
    """Raise `Refused` unless single sign-on is enabled."""
    if state.sign_on is None:
        detail = "single sign-on is not enabled; the operator can run `stickystats sign-on enable`"
        raise Refused("not_found", detail)
    return state.sign_on


def disable_sign_on(state: CoordinatorState) -> None:
    state.sign_on = None
    state.analyst_sessions.clear()


def _check_subject(subject: str) -> None:
    if not 0 < len(subject) <= MAX_SUBJECT_LENGTH or re.search(r"[\x00-\x1f\x7f-\x9f]", subject):
        raise ValueError(f"a subject has 1 to {MAX_SUBJECT_LENGTH} printable characters")


class SignOn:
    """Commands raise `Refused` or `ValueError` before they change anything, or not at all."""

    def __init__(self, state: CoordinatorState, analysts: Analysts) -> None:
        self._state = state
        self._analysts = analysts
        self._names_by_identity = {
            (analyst.identity.issuer, analyst.identity.subject): name
            for name, analyst in state.analysts.items()
            if analyst.identity is not None
        }

    def find_name(self, issuer: str, subject: str) -> str | None:
        return self._names_by_identity.get((issuer, subject))

    def apply_command(self, command: commands.SignOnCommand) -> None:
        match command:
            case commands.ConfigureSignOn():
                disable_sign_on(self._state)
                self._state.sign_on = command.settings
            case commands.LinkIdentity():
                self._link_identity(command.name, command.subject, command.link_id)
            case commands.OpenSession():
                self._open_session(command)
            case commands.CloseSession():
                self._state.analyst_sessions.pop(command.session_hash, None)
            case commands.RemoveRole():
                issuer = self._check_settings(command.settings_id).issuer
                name = self.find_name(issuer, command.subject)
                if name is not None and self._set_role(name, False, command.issued_ms):
                    self._analysts.close_sessions(name)

    def _check_settings(self, settings_id: bytes) -> SignOnSettings:
        if (settings := get_settings(self._state)).settings_id != settings_id:
            raise Refused("unauthenticated", "the sign-on settings have changed; sign in again")
        return settings

    def _link_identity(self, name: str, subject: str, link_id: bytes) -> None:
        analyst, issuer = self._analysts.get_analyst(name), get_settings(self._state).issuer
        _check_subject(subject)
        if (previous_name := self.find_name(issuer, subject)) == name:
            return
        if previous_name is not None:
            if self._state.analysts[previous_name].token_hash is not None:
                raise ValueError(
                    f"subject {subject!r} belongs to analyst {previous_name!r}; "
                    "revoke that analyst's token first"
                )
            self._unlink_identity(previous_name)
        self._unlink_identity(name)
        analyst.identity = Identity(issuer, subject, link_id)
        self._names_by_identity[issuer, subject] = name

    def _unlink_identity(self, name: str) -> None:
        analyst = self._state.analysts[name]
        if analyst.identity is not None:
            del self._names_by_identity[analyst.identity.issuer, analyst.identity.subject]
            analyst.identity = None
            self._analysts.close_sessions(name)

    def _open_session(self, command: commands.OpenSession) -> None:
        settings = self._check_settings(command.settings_id)
        name = self.find_name(settings.issuer, command.subject)
        name = name or self._create_account(settings, command)
        analyst = self._state.analysts[name]
        if analyst.token_hash is None:
            raise Refused("forbidden", f"an administrator has revoked the access of {name!r}")
        if analyst.is_token_suspended:
            raise Refused(
                "forbidden",
                f"the account {name!r} is suspended, because the coordinator was restored from a "
                "backup or its quorum was overridden; an administrator must confirm it",
            )
        was_administrator = analyst.is_administrator
        if not self._set_role(name, command.is_administrator, command.issued_ms):
            raise Refused("unauthenticated", f"{name!r} has a later sign-in; sign in again")
        if analyst.is_administrator and not was_administrator:
            analyst.promotion_id = command.session_hash
        if analyst.is_administrator and not command.is_administrator:
            # The last administrator has kept its role, which a session would give to this user.
            return self._analysts.close_sessions(name)
        sessions = self._state.analyst_sessions
        for key in [key for key, item in sessions.items() if item.expires_ms <= command.opened_ms]:
            del sessions[key]
        expires_ms = command.opened_ms + settings.session_duration_ms
        sessions[command.session_hash] = AnalystSession(name, expires_ms)
        for key in self._analysts.list_session_hashes(name)[:-MAX_SESSIONS_PER_ANALYST]:
            del sessions[key]

    def _create_account(self, settings: SignOnSettings, command: commands.OpenSession) -> str:
        _check_subject(command.subject)
        arguments = ["--"] * command.subject.startswith("-") + ["NAME", command.subject]
        advice = f"an administrator can run `stickystats analyst link {shlex.join(arguments)}`"
        if command.name is None:
            detail = f"the identity provider sent no `{settings.name_claim}`, or an unverified one"
            raise Refused("forbidden", f"{detail}; {advice}")
        if not settings.creates_accounts:
            raise Refused("forbidden", f"{command.name!r} has no account; {advice}")
        if self._analysts.find_equivalent_name(command.name) is not None:
            raise Refused("forbidden", f"another account has the name {command.name!r}; {advice}")
        if self._state.cold_start is not None:  # Lost entries can have created and revoked it.
            detail = "the coordinator has rebooted, and creates accounts once its sites report"
            raise Refused("forbidden", detail)
        self._analysts.create_analyst(
            commands.CreateAnalyst(command.name, command.initial_token_hash, has_default_quota=True)
        )
        self._link_identity(command.name, command.subject, b"")
        return command.name

    def _set_role(self, name: str, is_administrator: bool, issued_ms: int) -> bool:
        """Return False, and change nothing, if a later ID token has already set the role."""
        analyst = self._state.analysts[name]
        assert analyst.identity is not None
        if issued_ms < analyst.identity.issued_ms:
            return False
        analyst.identity.issued_ms = issued_ms
        if not is_administrator:
            demote_analyst(self._state, analyst)
        elif not analyst.is_administrator:
            _switch_role(analyst)
        return True


def demote_analyst(state: CoordinatorState, analyst: Analyst) -> None:
    """The last administrator keeps its role.

    A revoked or suspended one counts, because `cluster reset-token` can reactivate it.
    """
    others = (other for other in state.analysts.values() if other is not analyst)
    if analyst.is_administrator and any(other.is_administrator for other in others):
        _switch_role(analyst)


def _switch_role(analyst: Analyst) -> None:
    """An administrator has no quota. The charges stay, and a demotion restores the limits."""
    if analyst.is_administrator:
        analyst.quota, analyst.has_default_quota = analyst.quota_before_promotion or ({}, True)
        analyst.quota_before_promotion = None
    else:
        analyst.quota_before_promotion = (analyst.quota, analyst.has_default_quota)
        analyst.quota, analyst.has_default_quota = {}, False
    analyst.is_administrator = not analyst.is_administrator
    analyst.quota_version += 1
