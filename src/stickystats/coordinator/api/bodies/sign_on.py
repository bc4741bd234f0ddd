"""The bodies of `/v1/sign-on` and `/v1/sessions`."""

from typing import Annotated, TypedDict

import msgspec
from msgspec import Meta

from stickystats.coordinator.api.bodies.fields import (
    Time,
)
from stickystats.coordinator.state.sign_on_settings import Role

_CodeVerifier = Annotated[str, Meta(pattern=r"\A[A-Za-z0-9._~-]{43,128}\Z")]
_RedirectUri = Annotated[str, Meta(pattern=r"\Ahttps?://[!-~]{1,2000}\Z")]


class NewAuthorization(msgspec.Struct, forbid_unknown_fields=True):
    redirect_uri: _RedirectUri
    requires_login: bool = False


class CodeGrant(msgspec.Struct, forbid_unknown_fields=True, tag_field="flow", tag="code"):
    code: str
    code_verifier: _CodeVerifier
    redirect_uri: _RedirectUri
    issuer: str  # That sent `code`. A code of another issuer must not reach the provider.


class DeviceGrant(msgspec.Struct, forbid_unknown_fields=True, tag_field="flow", tag="device"):
    device_code: str
    code_verifier: _CodeVerifier


Grant = CodeGrant | DeviceGrant


class SignOn(TypedDict):
    is_enabled: bool
    issuer: str | None


class Authorization(TypedDict):
    url: str
    issuer: str
    requires_iss: bool  # The provider's redirect must then have the parameter `iss` (RFC 9207).
    state: str
    code_verifier: str


class DeviceAuthorization(TypedDict):
    device_code: str
    user_code: str
    verification_uri: str
    expires_in: int
    verification_uri_complete: str | None
    interval: int
    code_verifier: str


class Session(TypedDict):
    name: str
    role: Role
    token: str
    expires_at: Time
