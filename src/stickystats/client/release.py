"""A release document: its exact bytes, and typed access to its contents."""

import itertools
from collections.abc import Iterator
from functools import cached_property
from typing import Any, NamedTuple

import msgspec

from stickystats.client.errors import UnsupportedFormat

DOCUMENT_FORMAT = 1

Label = str | bool | int | float | None


class Site(msgspec.Struct, frozen=True):
    name: str
    snapshot: str
    as_of: str | None
    signature: str


class ResultAxis(msgspec.Struct, frozen=True):
    """The labels of one axis. A `cases` axis has no column."""

    labels: list[Label]
    column: str | None = None

    @property
    def name(self) -> str:
        return self.column or "case"


class Estimate(msgspec.Struct, frozen=True, gc=False):
    """A pooled value and the 95% interval for its noise; `None` where it is undefined."""

    estimate: int | float | None
    low: int | float | None
    high: int | float | None


class SiteValues(msgspec.Struct, frozen=True):
    values: list[int | float | None]
    sums: list[list[int]] | None = None


class Cell(NamedTuple):
    cell_index: int
    labels: tuple[Label, ...]
    pooled: Estimate


class Result(msgspec.Struct, frozen=True):
    """One released statistic. `pooled` and each site's `values` are row-major over `axes`."""

    definition: dict[str, Any]
    axes: list[ResultAxis]
    sites: dict[str, SiteValues]
    pooled: list[Estimate]

    @property
    def kind(self) -> str:
        return str(self.definition["kind"])

    def iterate_cells(self) -> Iterator[Cell]:
        labels = itertools.product(*(axis.labels for axis in self.axes))
        for index, (cell_labels, pooled) in enumerate(zip(labels, self.pooled, strict=True)):
            yield Cell(index, cell_labels, pooled)


class _Version(msgspec.Struct):
    format: int


class _Document(msgspec.Struct):
    id: str
    dataset: str
    snapshot: str
    roster: str
    sites: list[Site]
    statistics: list[msgspec.Raw]


class Release:
    """A saved release. `document` is the same for every analyst and every coordinator."""

    def __init__(self, document: bytes) -> None:
        try:
            version = msgspec.json.decode(document, type=_Version).format
            if version > DOCUMENT_FORMAT:
                raise UnsupportedFormat(
                    f"the document has format {version} and this client reads format "
                    f"{DOCUMENT_FORMAT}; upgrade stickystats"
                )
            fields = msgspec.json.decode(document, type=_Document)
        except msgspec.DecodeError as error:
            raise UnsupportedFormat(f"not a release document: {error}") from None
        self.document = document
        self.id = fields.id
        self.dataset = fields.dataset
        self.snapshot = fields.snapshot
        self.roster = fields.roster
        self.sites = fields.sites
        self._encoded_statistics = fields.statistics

    @cached_property
    def statistics(self) -> list[Result]:
        """The results, in the request's order. Decoded on first use."""
        return [msgspec.json.decode(encoded, type=Result) for encoded in self._encoded_statistics]

    @property
    def pooled(self) -> Estimate:
        """The pooled value of a release that has one statistic with one cell."""
        cell_count = sum(len(result.pooled) for result in self.statistics)
        if cell_count != 1:
            raise ValueError(f"the release has {cell_count} cells; use statistics[index].pooled")
        return self.statistics[0].pooled[0]

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Release) and other.document == self.document

    def __hash__(self) -> int:
        return hash(self.id)

    def __repr__(self) -> str:
        return (
            f"<Release {self.id[:12]} of {self.dataset!r}: {len(self._encoded_statistics)} "
            f"statistics from {len(self.sites)} sites>"
        )
