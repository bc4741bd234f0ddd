"""The replicated settings of single sign-on."""

from typing import Literal

import msgspec

Role = Literal["analyst", "administrator"]


class SignOnSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    settings_id: bytes  # Random and secret, since the revocation id of the settings is its hash.
    issuer: str
    client_id: str
    client_secret: str | None = None
    authority: str | None = None  # The provider's certificate authority, PEM.
    scope: str
    name_claim: str
    groups_claim: str
    analyst_groups: tuple[str, ...]
    administrator_groups: tuple[str, ...]
    session_duration_ms: int
    creates_accounts: bool = True

    def get_public_fields(self) -> dict[str, object]:
        omitted_names = ("settings_id", "client_secret", "authority")
        fields = msgspec.structs.asdict(self)
        return {name: value for name, value in fields.items() if name not in omitted_names}

    def select_role(self, groups: list[str]) -> Role | None:
        if set(groups).intersection(self.administrator_groups):
            return "administrator"
        return "analyst" if set(groups).intersection(self.analyst_groups) else None
