"""Analysts, their tokens and their quota settings in the coordinator's replicated state."""

import re
from typing import Literal

from stickystats.migrations.coordinator import commands
from stickystats.migrations.coordinator.commands import DEFAULT_QUOTA
from stickystats.migrations.coordinator.model import Analyst, CoordinatorState, QuotaLimit, Refused
from stickystats.privacy.amounts import parse_amount
from stickystats.protocol.analyst_names import get_name_key
from stickystats.protocol.times import format_time

ANALYST_NAME_PATTERN = re.compile(r"[^\x00-\x1f\x7f-\x9f]{1,100}")

TokenState = Literal["active", "revoked", "expired", "suspended"]


def get_token_state(analyst: Analyst, time_ms: int) -> TokenState:
    if analyst.token_hash is None:
        return "revoked"
    if analyst.token_expires_ms is not None and time_ms >= analyst.token_expires_ms:
        return "expired"
    return "suspended" if analyst.is_token_suspended else "active"


def parse_quota_limit(text: str | None) -> QuotaLimit:
    if text == DEFAULT_QUOTA:
        return DEFAULT_QUOTA
    return None if text is None else parse_amount(text)


class Analysts:
    """Commands raise `Refused` or `ValueError` before they change anything, or not at all."""

    def __init__(self, state: CoordinatorState) -> None:
        self._state = state
        self._names_by_token = {
            analyst.token_hash: name
            for name, analyst in state.analysts.items()
            if analyst.token_hash is not None
        }
        # Versions up to 0.7.0 could register several names with one key.
        self._names_by_key = {get_name_key(name): name for name in state.analysts}

    def find_equivalent_name(self, name: str) -> str | None:
        return self._names_by_key.get(get_name_key(name))

    def get_analyst(self, name: str) -> Analyst:
        if name not in self._state.analysts:
            raise Refused("not_found", f"there is no analyst {name!r}")
        return self._state.analysts[name]

    def check_token(self, token_hash: bytes, time_ms: int) -> str:
        """Return the name of the token's analyst. Raise `Refused` unless the token is active."""
        if (name := self._names_by_token.get(token_hash)) is None:
            return self._check_session(token_hash, time_ms)
        analyst = self._state.analysts[name]
        token_state = get_token_state(analyst, time_ms)
        if token_state == "active":
            return name
        if token_state == "expired":
            expiry = format_time(analyst.token_expires_ms or 0)
            detail = f"the bearer token expired at {expiry}; an administrator can replace it"
        else:
            detail = (
                "the bearer token is suspended, because the coordinator was restored from a "
                "backup or its quorum was overridden; an administrator must confirm or replace it"
            )
        if analyst.is_administrator:
            detail += ", or else the operator, with `stickystats cluster reset-token`"
        raise Refused("unauthenticated", detail)

    def _check_session(self, session_hash: bytes, time_ms: int) -> str:
        if (session := self._state.analyst_sessions.get(session_hash)) is None:
            suffix = ", or its session has ended" if self._state.rules_version >= 3 else ""
            raise Refused("unauthenticated", f"the bearer token is unknown or revoked{suffix}")
        if time_ms >= session.expires_ms:
            expiry = format_time(session.expires_ms)
            raise Refused("unauthenticated", f"the session expired at {expiry}")
        return session.analyst

    def list_session_hashes(self, name: str) -> list[bytes]:
        """Return the oldest first. Expired sessions stay until the next sign-in of any analyst."""
        return [key for key, item in self._state.analyst_sessions.items() if item.analyst == name]

    def close_sessions(self, name: str) -> None:
        for session_hash in self.list_session_hashes(name):
            del self._state.analyst_sessions[session_hash]

    def create_analyst(self, command: commands.CreateAnalyst) -> None:
        if not ANALYST_NAME_PATTERN.fullmatch(command.name):
            raise ValueError("an analyst's name has 1 to 100 characters, and no control character")
        if command.name in (".", "..") and self._state.rules_version >= 3:
            raise ValueError(f"{command.name!r} is not a valid name")  # No URL path can hold it.
        if (existing := self._state.analysts.get(command.name)) is not None:
            if existing.token_hash == command.token_hash:
                return
            raise ValueError(f"analyst {command.name!r} already exists")
        equivalent_name = self.find_equivalent_name(command.name)
        if equivalent_name is not None and self._state.rules_version >= 3:
            raise ValueError(
                f"analyst {equivalent_name!r} already exists, and {command.name!r} is another "
                "spelling of that name"
            )
        self._state.analysts[command.name] = Analyst(
            None,
            command.is_administrator,
            self._parse_quota(command.quota),
            has_default_quota=command.has_default_quota,
        )
        self._names_by_key[get_name_key(command.name)] = command.name
        self.set_token(
            commands.SetToken(command.name, command.token_hash, command.token_expires_ms)
        )

    def set_token(self, command: commands.SetToken) -> None:
        analyst = self.get_analyst(command.name)
        if command.token_hash is None and not any(
            other.is_administrator
            and get_token_state(other, self._state.time_ms) == "active"
            and other is not analyst
            for other in self._state.analysts.values()
        ):
            raise ValueError(
                f"{command.name!r} is the only administrator; replace the token instead"
            )
        self.clear_token(command.name)
        analyst.token_hash, analyst.token_expires_ms = command.token_hash, command.expires_ms
        analyst.is_token_suspended = False
        if command.token_hash is not None:
            self._names_by_token[command.token_hash] = command.name

    def clear_token(self, name: str) -> None:
        analyst = self._state.analysts[name]
        self._names_by_token.pop(analyst.token_hash or b"", None)
        if analyst.is_administrator and self._state.rules_version >= 3:
            analyst.promotion_id = analyst.promotion_id or analyst.token_hash or b""
        analyst.token_hash = None
        self.close_sessions(name)

    def confirm_operator_token(self, command: commands.ConfirmOperatorToken) -> None:
        name = self._names_by_token.get(command.token_hash)
        if name is None or not self._state.analysts[name].is_administrator:
            raise ValueError("the token is not an administrator's")
        self.confirm_token(commands.ConfirmToken(name))

    def confirm_token(self, command: commands.ConfirmToken) -> None:
        analyst = self.get_analyst(command.name)
        token_state = get_token_state(analyst, self._state.time_ms)
        if token_state in ("revoked", "expired"):
            raise ValueError(f"the token of {command.name!r} is {token_state}; replace it instead")
        analyst.is_token_suspended = False

    def set_quota(self, command: commands.SetQuota) -> None:
        analyst = self._get_limited_analyst(command.name, command.quota)
        self._replace_quota(analyst, self._parse_quota(command.quota))

    def update_quota(self, command: commands.UpdateQuota) -> None:
        analyst = self._get_limited_analyst(command.name, command.changes)
        self._replace_quota(analyst, analyst.quota | self._parse_quota(command.changes))

    def _replace_quota(self, analyst: Analyst, quota: dict[str, QuotaLimit]) -> None:
        analyst.quota = quota
        if self._state.rules_version:
            analyst.quota_version += 1

    def _get_limited_analyst(self, name: str, quota: commands.Quota) -> Analyst:
        """The API checks the role too, but the analyst can be created after that check."""
        analyst, has_limit = self.get_analyst(name), set(quota.values()) - {None}
        if analyst.is_administrator and has_limit and self._state.rules_version:
            raise ValueError("an administrator has no quota")
        return analyst

    def _parse_quota(self, quota: commands.Quota) -> dict[str, QuotaLimit]:
        for name in quota:
            if name not in self._state.datasets:
                raise ValueError(f"the quota names the unknown dataset {name[:100]!r}")
        return {name: parse_quota_limit(text) for name, text in quota.items()}
