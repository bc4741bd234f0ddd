"""A released statistic's axes and encoded values, and the selection of cells on those axes."""

from collections.abc import Mapping, Sequence
from functools import cached_property
from typing import NotRequired, TypedDict

import msgspec

from stickystats.client.columns import NULL_LABEL, make_unique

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
        """The label of the null or no-case cell gets `_` appended if a value has that label."""
        if self.column and (self.labels[-1] is not None or NULL_LABEL not in self.labels):
            return self.labels
        value_labels = self.labels[:-1]
        names = [*set(filter(None, value_labels)), NULL_LABEL if self.column else NO_CASE_LABEL]
        return [*value_labels, make_unique(names)[-1]]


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
