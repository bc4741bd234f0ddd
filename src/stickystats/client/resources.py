"""The API's responses other than release documents."""

from decimal import Decimal
from typing import Any

import msgspec


class Pending(msgspec.Struct, frozen=True):
    """A durable request that has not finished, and the sites that have yet to answer."""

    id: str
    waiting_for: tuple[str, ...]


class Budget(msgspec.Struct, frozen=True):
    unit: str
    total: Decimal
    charged: Decimal
    reserved: Decimal


class DatasetSite(msgspec.Struct, frozen=True):
    name: str
    snapshot: str | None
    budget: Budget


class Dataset(msgspec.Struct, frozen=True):
    """`snapshot` is `None` until every site has published."""

    name: str
    schema: dict[str, Any]
    snapshot: str | None
    roster: str
    sites: list[DatasetSite]


class Quota(msgspec.Struct, frozen=True):
    """An analyst's limit and use in one dataset. `total` is `None` without a limit."""

    total: Decimal | None
    charged: Decimal
    reserved: Decimal


class Analyst(msgspec.Struct, frozen=True):
    name: str
    is_administrator: bool
    is_revoked: bool
    quota: dict[str, Quota]


class Credentials(msgspec.Struct, frozen=True):
    """The server stores only a hash of `token`, so it cannot be read again."""

    name: str
    token: str
