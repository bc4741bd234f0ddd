"""A release's request and its document.

These types only describe them. `query.request` parses a request with exact decimals and specific
errors, and `protocol.document` renders a document's fixed bytes.
"""

from typing import Annotated, Any, Literal, NotRequired, TypedDict

import msgspec
from msgspec import Meta

from stickystats.coordinator.api.bodies.fields import (
    REFERENCE_TEMPLATE,
    Id,
    describe,
)
from stickystats.coordinator.server.derived_intervals import Interval
from stickystats.query import limits
from stickystats.query.statistics.model import Kind

Definition = Annotated[
    msgspec.Raw,
    Meta(
        description="The canonical form, which identifies the statistic.",
        extra_json_schema={"type": "object", "required": ["kind", "version"]},
    ),
]
_Decimal = float | str
_Sums = list[list[int]]


class _RequestFields(msgspec.Struct, forbid_unknown_fields=True):
    """A null field counts as absent."""


class CodeSet(_RequestFields):
    codes: list[str] | None = None
    descendants: list[str] | None = None
    mapped: "CodeSet | None" = None
    exclude: "CodeSet | None" = None
    allow_unknown: Annotated[bool | Literal["some"], describe("Not in a nested set.")] | None = None


class ColumnAxis(_RequestFields):
    column: str
    edges: Annotated[list[_Decimal], Meta(min_length=2)] | None = None
    values: Annotated[list[str], Meta(min_length=1, max_length=limits.MAX_AXIS_CODES)] | None = None


class CasesAxis(_RequestFields):
    cases: Annotated[list[str], Meta(min_length=1, max_length=limits.MAX_CASES)]


# msgspec has no union of structs without a tag.
_AXIS_SCHEMAS = [
    {"$ref": REFERENCE_TEMPLATE.format(name=item.__name__)} for item in (ColumnAxis, CasesAxis)
]
_Axis = Annotated[Any, Meta(extra_json_schema={"oneOf": _AXIS_SCHEMAS})]
_SavedName = Annotated[str, describe("The NAME[@VERSION] of a saved item.")]


class Statistic(_RequestFields):
    """Takes exactly one of `epsilon`, `rho` and `margin`."""

    kind: Kind
    where: Annotated[str, describe("A SQL boolean expression.")] | None = None
    by: Annotated[list[_Axis], Meta(max_length=limits.MAX_AXES)] | None = None
    column: str | None = None
    lower: _Decimal | None = None
    upper: _Decimal | None = None
    epsilon: _Decimal | None = None
    rho: _Decimal | None = None
    margin: Annotated[_Decimal | None, describe("The 95% half-width of a pooled cell.")] = None
    expected_count: Annotated[int, describe("Rows per pooled cell of a mean.")] | None = None


class ReleaseRequest(_RequestFields):
    """`saved_cohort` restricts every filter. Each expression in `define` may use earlier ones."""

    dataset: str
    statistics: Annotated[list[Statistic], Meta(min_length=1, max_length=limits.MAX_STATISTICS)]
    snapshot: Id | None = None
    purpose: Annotated[str, Meta(max_length=limits.MAX_PURPOSE_LENGTH)] | None = None
    output: Literal["sites", "pooled"] | None = None
    saved_cohort: _SavedName | None = None
    code_sets: dict[str, CodeSet | _SavedName] | None = None
    define: dict[str, str] | None = None


class DocumentSite(TypedDict):
    name: str
    snapshot: str
    as_of: str | None
    signature: NotRequired[Annotated[str, describe("Absent in the totals view.")]]


class SiteValues(TypedDict):
    values: list[float | None]
    sums: NotRequired[_Sums]


class ResultAxis(TypedDict):
    column: str | None
    labels: list[str | None]


class PooledCell(TypedDict):
    estimate: float | None
    low: float
    high: float
    mean: NotRequired[Interval]
    standard_deviation: NotRequired[Interval]


class Result(TypedDict):
    """`sites` is absent with pooled output, and in the totals view."""

    definition: Definition
    axes: list[ResultAxis]
    pooled: list[PooledCell]
    sites: NotRequired[dict[str, SiteValues]]
    sums: NotRequired[Annotated[_Sums, describe("Of a mean or variance with pooled output.")]]


class Document(TypedDict):
    format: int
    id: Id
    dataset: str
    snapshot: Id
    roster: Id
    sites: list[DocumentSite]
    statistics: list[Result]
    masked: NotRequired[
        Annotated[dict[str, str], describe("Pooled output: what each site signed.")]
    ]
