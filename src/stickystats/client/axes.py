"""A released statistic's axes and encoded values, and the selection of cells on those axes."""

from collections.abc import Mapping, Sequence
from functools import cached_property
from typing import NotRequired, TypedDict

import msgspec

NO_CASE_LABEL = "otherwise"

Label = str | None
# A label; None for the null cell or the cell for no case; or an index on a cases axis.
Selector = str | bool | int | None
Selection = Selector | Sequence[Selector]


class Grouping(TypedDict):
    """`by` names the axes to keep; the others are summed. `only` restricts axes to some cells."""

    by: NotRequired[str | Sequence[str]]
    only: NotRequired[Mapping[str, Selection]]
    per_site: NotRequired[bool]


class ResultAxis(msgspec.Struct, frozen=True):
    """The labels of one axis. A `cases` axis has no column."""

    labels: list[Label]
    column: str | None = None

    @property
    def display_labels(self) -> list[Label]:
        return self.labels if self.column else [*self.labels[:-1], NO_CASE_LABEL]


class EncodedSite(msgspec.Struct, gc=False):
    values: msgspec.Raw
    sums: msgspec.Raw = msgspec.Raw(b"null")


class EncodedResult(msgspec.Struct, dict=True):
    """The sites' values are most of a document, and are decoded only when they are used."""

    definition: msgspec.Raw
    axes: list[ResultAxis]
    pooled: msgspec.Raw
    encoded_sites: msgspec.Raw = msgspec.field(default=msgspec.Raw(b"{}"), name="sites")
    sums: msgspec.Raw = msgspec.Raw(b"null")  # The totals of a mean or variance with pooled output.

    @cached_property
    def sites(self) -> dict[str, EncodedSite]:
        """Empty for pooled output."""
        return msgspec.json.decode(self.encoded_sites, type=dict[str, EncodedSite])
