"""The API's responses other than release documents."""

from datetime import datetime
from decimal import Decimal
from typing import Any

import msgspec

from stickystats.privacy.default_margin import DefaultMargin


class Pending(msgspec.Struct, frozen=True):
    """A durable request that has not finished, and the sites that have yet to answer."""

    id: str
    waiting_for: tuple[str, ...]
    reasons: dict[str, str] = {}  # By site, or "coordinator": its state, such as "disk_full".


class ApproximateBudget(msgspec.Struct, frozen=True):
    """A budget in rho, stated as (epsilon, delta)."""

    delta: float
    total_epsilon: float
    charged_epsilon: float


class Budget(msgspec.Struct, frozen=True):
    unit: str
    total: Decimal
    charged: Decimal
    reserved: Decimal


class DatasetSite(msgspec.Struct, frozen=True):
    name: str
    snapshot: str | None
    budget: Budget
    approximate: ApproximateBudget | None = None
    policy: dict[str, Any] | None = None
    state: str | None = None  # "serving", or why the site answers no new request.
    version: str | None = None
    as_of: str | None = None


class DefaultQuota(msgspec.Struct, frozen=True):
    """`total` is `None` without a limit. If automatic, it is 1% of the smallest site budget."""

    total: Decimal | None
    is_automatic: bool


class Dataset(msgspec.Struct, frozen=True):
    """`snapshot` is `None` until every site has published."""

    name: str
    schema: dict[str, Any]
    snapshot: str | None
    roster: str
    sites: list[DatasetSite]
    default_quota: DefaultQuota | None = None
    pooled_max_colluding: int | None = None  # `None` until every site allows pooled output.
    default_margin: DefaultMargin | None = None


class EstimateWarning(msgspec.Struct, frozen=True):
    """A likely mistake in a valid statistic."""

    code: str
    detail: str


class StatisticEstimate(msgspec.Struct, frozen=True, omit_defaults=True):
    """`cost` is in the budget's unit. A margin is the half-width of the 95% noise interval."""

    definition: dict[str, Any]
    description: str
    cost: Decimal | None
    is_charged: bool
    margin: int | float | None
    site_margin: int | float | None
    cell_count: int
    warnings: list[EstimateWarning]
    epsilon: Decimal | None = None
    rho: Decimal | None = None


class Refusal(msgspec.Struct, frozen=True):
    code: str
    detail: str
    sites: tuple[str, ...] = ()


class EarlierRelease(msgspec.Struct, frozen=True):
    """The saved answer to the same request on another snapshot. Reading it is free."""

    id: str
    snapshot: str


class PreciseRelease(msgspec.Struct, frozen=True):
    """A saved answer to the same statistics, with no larger margin. Reading it is free."""

    id: str
    margins: list[int | float | None]  # As `StatisticEstimate.margin`, one per statistic.


class ReleaseEstimate(msgspec.Struct, frozen=True):
    """What a request would cost now: `cost` is the amount of `unit` that is still to pay."""

    id: str
    snapshot: str
    saved: bool
    unit: str
    cost: Decimal
    statistics: list[StatisticEstimate]
    refusals: list[Refusal]
    earlier: EarlierRelease | None = None
    more_precise: PreciseRelease | None = None


class CatalogueStatistic(msgspec.Struct, frozen=True):
    kind: str
    description: str
    title: str = ""


class CatalogueEntry(msgspec.Struct, frozen=True):
    """A saved release. `Client.get_release(id)` reads it at no cost."""

    number: int
    id: str
    dataset: str
    snapshot: str
    statistics: list[CatalogueStatistic]
    cost: Decimal | None = None  # Of all of its statistics, in the unit of the budgets.
    date: str | None = None  # YYYY-MM-DD, in UTC.


class CataloguePage(msgspec.Struct, frozen=True):
    releases: list[CatalogueEntry]
    next: int | None


class Verification(msgspec.Struct, frozen=True):
    """A successful verification. `is_roster_confirmed`: the caller gave the roster's id."""

    roster_id: str
    site_names: tuple[str, ...]
    is_roster_confirmed: bool

    def __str__(self) -> str:
        summary = (
            f"The signatures of all {len(self.site_names)} sites match roster {self.roster_id}."
        )
        if self.is_roster_confirmed:
            return summary
        return (
            f"{summary}\nThe roster is not confirmed: a coordinator could forge it together with "
            "the document. Compare its id with one from a site's steward."
        )


class Quota(msgspec.Struct, frozen=True):
    """An analyst's limit and use in one dataset. `total` is `None` without a limit."""

    total: Decimal | None
    charged: Decimal
    reserved: Decimal
    is_default: bool = False


class Identity(msgspec.Struct, frozen=True):
    """The user of an identity provider who signs in as an analyst."""

    issuer: str
    subject: str


class Analyst(msgspec.Struct, frozen=True):
    """`token_state` is "active", "revoked", "expired" or, after a restore, "suspended"."""

    name: str
    is_administrator: bool
    is_revoked: bool
    quota: dict[str, Quota]
    token_state: str = "active"
    token_expires_at: datetime | None = None
    identity: Identity | None = None


class Credentials(msgspec.Struct, frozen=True):
    """The server stores only a hash of `token`, so it cannot be read again."""

    name: str
    token: str
