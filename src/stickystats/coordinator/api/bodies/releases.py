"""The bodies of estimates, of the catalogue and of the list of pending releases."""

from collections.abc import Sequence
from typing import Annotated, Literal, NotRequired, TypedDict

from stickystats.coordinator.api.bodies.documents import Definition
from stickystats.coordinator.api.bodies.fields import (
    Amount,
    Date,
    Id,
    describe,
)
from stickystats.coordinator.api.bodies.outcomes import EarlierRelease
from stickystats.coordinator.server.derived_intervals import Interval
from stickystats.coordinator.server.precise_answers import PreciseAnswer
from stickystats.coordinator.server.summaries import Summary
from stickystats.privacy.amounts import Unit
from stickystats.query.statistics.warnings import StatisticWarning

Intervals = Annotated[dict[str, list[Interval]], describe("By quantity, one per row of `sums`.")]


class StatisticCost(TypedDict, total=False):
    epsilon: Amount
    rho: Amount


class StatisticEstimate(StatisticCost):
    definition: Definition
    description: str
    axis_indexes: Annotated[
        Sequence[int], describe("The index in the request's `by` of each axis of `definition`.")
    ]
    cell_count: int
    cost: Amount
    is_charged: Annotated[bool, describe("Whether it is paid for already.")]
    margin: float | None
    site_margin: float | None
    warnings: list[StatisticWarning]


class Refusal(TypedDict):
    code: str
    detail: str
    sites: Sequence[str]


class Estimate(TypedDict):
    """`more_precise` is a saved, free answer to the same statistics, with no larger margin."""

    id: Id
    snapshot: Id
    saved: bool
    earlier: EarlierRelease | None
    unit: Unit
    cost: Annotated[Amount, describe("The amount still to pay, in `unit`.")]
    statistics: list[StatisticEstimate]
    refusals: list[Refusal]
    more_precise: PreciseAnswer | None


class CatalogueMatch(TypedDict):
    number: int
    id: Id
    dataset: str
    snapshot: Id
    statistics: list[Summary]


class CatalogueRelease(CatalogueMatch):
    cost: Amount
    date: Date | None


class CataloguePage(TypedDict):
    releases: list[CatalogueRelease]
    next: Annotated[int | None, describe("The `before` of the next page, if any.")]


class PendingRelease(TypedDict):
    id: Id
    dataset: str
    analyst: str
    state: Literal["waiting", "reserved"]
    statistic_count: int
    cost: Amount
    down_sites: list[str]
    statistics: NotRequired[list[Summary]]


class PendingReleases(TypedDict):
    count: int
    releases: list[PendingRelease]
