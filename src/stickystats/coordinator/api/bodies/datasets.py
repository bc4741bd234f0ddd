"""The bodies of `/v1/datasets`, `/v1/rosters` and `/v1/sites`."""

from typing import Annotated, NotRequired, TypedDict

import msgspec

from stickystats.coordinator.api.bodies.analysts import Account
from stickystats.coordinator.api.bodies.fields import (
    Amount,
    Id,
    QuotaTotal,
    describe,
    refer_to,
)
from stickystats.privacy.amounts import Unit
from stickystats.privacy.default_margin import MAX_DEFAULT_MARGIN, DefaultMargin
from stickystats.query.schema.columns import ColumnFields
from stickystats.query.schema.model import SchemaFields
from stickystats.query.schema.units import ColumnType


class NewDefaultQuota(msgspec.Struct, forbid_unknown_fields=True):
    total: QuotaTotal


class NewDefaultMargin(msgspec.Struct, forbid_unknown_fields=True):
    """A null `margin` makes it automatic."""

    margin: Annotated[int, msgspec.Meta(ge=1, le=MAX_DEFAULT_MARGIN)] | None


class DefaultQuota(TypedDict):
    total: Amount | None
    is_automatic: Annotated[bool, describe("Whether it is 1% of the smallest site budget.")]


class Column(ColumnFields, forbid_unknown_fields=False):
    type: ColumnType
    min: float | str | None = None
    max: float | str | None = None


class DatasetSchema(SchemaFields, forbid_unknown_fields=False):
    columns: dict[str, Column]
    events: dict[str, dict[str, Column]] = {}  # noqa: RUF012


class Budget(Account):
    unit: Unit
    total: Amount


class ApproximateBudget(TypedDict):
    delta: float
    total_epsilon: float
    charged_epsilon: float


class Policy(TypedDict):
    is_paused: bool
    statistic_cap: Amount | None
    period_cap: Amount | None
    period_days: int
    forbidden_columns: list[str]
    blocked_analysts: list[str]
    requires_purpose: bool
    pooled_max_colluding: int | None
    pooled_roster_id: Id | None
    max_dropped_sites: int
    approved_roster_id: Id | None
    requires_source: bool


class DatasetSite(TypedDict):
    name: str
    state: str
    snapshot: str | None
    as_of: str | None
    version: str | None
    protocol_version: int
    is_drifted: bool
    budget: Budget
    policy: Policy | None
    pooled_max_colluding: int | None
    approximate: NotRequired[ApproximateBudget]


class Dataset(TypedDict):
    name: str
    unit: Unit
    schema: Annotated[msgspec.Raw, refer_to("DatasetSchema")]
    snapshot: Id | None
    unavailable_reason: str | None
    roster: Id
    pooled_max_colluding: int | None
    default_quota: DefaultQuota
    default_margin: DefaultMargin
    sites: list[DatasetSite]


class Datasets(TypedDict):
    datasets: list[Dataset]


class Member(TypedDict):
    name: str
    signing_key: Id
    exchange_key: Id


class Roster(TypedDict):
    format: int
    id: Id
    dataset: str
    lineage: str
    version: int
    members: list[Member]


class Site(TypedDict):
    name: str
    is_up: bool


class Sites(TypedDict):
    sites: list[Site]
