"""The bodies of `/v1/analysts` and `/v1/me`."""

from datetime import datetime
from typing import Annotated, TypedDict

import msgspec

from stickystats.coordinator.api.bodies.fields import (
    Amount,
    QuotaTotal,
    Time,
    describe,
)
from stickystats.coordinator.state.registry.analysts import TokenState

Quota = Annotated[
    dict[str, QuotaTotal],
    describe('By dataset: an amount, "default" for the default quota, or null for no limit.'),
]


class NewToken(msgspec.Struct, forbid_unknown_fields=True, kw_only=True):
    expires_at: Annotated[datetime, msgspec.Meta(tz=True)] | None = None


class NewAnalyst(NewToken):
    name: str
    quota: Quota | None = None
    is_administrator: bool = False


class NewIdentity(msgspec.Struct, forbid_unknown_fields=True):
    subject: str


class Account(TypedDict):
    charged: Amount
    reserved: Amount


class QuotaAccount(Account):
    total: Amount | None
    is_default: bool


class Identity(TypedDict):
    issuer: str
    subject: str


class Analyst(TypedDict):
    name: str
    is_administrator: bool
    is_revoked: bool
    token_state: TokenState
    token_expires_at: Time | None
    identity: Identity | None
    quota: dict[str, QuotaAccount]


class Analysts(TypedDict):
    analysts: list[Analyst]


class Token(TypedDict):
    name: str
    token: str
