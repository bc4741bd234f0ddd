"""The replicated settings of single sign-on."""

import msgspec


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
