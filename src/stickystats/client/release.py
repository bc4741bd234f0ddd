"""A release document: its exact bytes, and typed access to its contents."""

import html
import os
from collections.abc import Callable, Sequence
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple, Self

import msgspec

from stickystats.client.arguments import read_flag
from stickystats.client.axes import EncodedResult
from stickystats.client.columns import Column, Value, make_unique
from stickystats.client.errors import (
    ConfigurationError,
    UnsupportedFormat,
    VerificationFailed,
    convert_document_errors,
)
from stickystats.client.names import RequestedStatistic, list_result_names
from stickystats.client.resources import Verification
from stickystats.client.result import Estimate, Result
from stickystats.client.statistics import Output
from stickystats.client.tables import Table
from stickystats.protocol.totals import extract_totals

if TYPE_CHECKING:
    import pandas
    from matplotlib.figure import Figure

MAX_DOCUMENT_FORMAT = POOLED_DOCUMENT_FORMAT = 2
_DOCUMENT_START = b'{"format":1,"id":'
# No JSON string contains these, since its quotes would be escaped.
_SITES_START, _POOLED_START = b'],"sites":{', b'"pooled":['


class Site(msgspec.Struct, frozen=True):
    name: str
    snapshot: str
    as_of: str | None
    signature: str | None = None  # The totals view has none.


class _Version(msgspec.Struct):
    format: int


class _Document(_Version):
    id: str
    dataset: str
    snapshot: str
    roster: str
    sites: list[Site]
    statistics: list[EncodedResult]


class _LabelKey(NamedTuple):
    """Distinguishes the sites and the cases axis from data columns with their names."""

    is_generated: bool
    name: str


class _DocumentSource:
    """Apart from `Release`, so that no reference cycle with its results retains a document."""

    def __init__(
        self, received: bytes, fields: _Document, fetch_document: Callable[[str], bytes] | None
    ) -> None:
        self._received = received
        self._fields = fields
        self._is_totals = any(site.signature is None for site in fields.sites)
        self._fetch_document = fetch_document

    @cached_property
    def full_view(self) -> tuple[bytes, _Document]:
        if not self._is_totals:
            return self._received, self._fields
        if self._fetch_document is None:
            raise UnsupportedFormat(
                "this is the totals view, without the sites' values and signatures; "
                f"get the whole release {self._fields.id} from a coordinator"
            )
        document = self._fetch_document(self._fields.id)
        if extract_totals(document) != self._received:
            raise VerificationFailed(f"release {self._fields.id} differs from its totals view")
        return document, _decode_document(document)

    def get_result_loader(self, index: int) -> Callable[[], EncodedResult] | None:
        return (lambda: self.full_view[1].statistics[index]) if self._is_totals else None


class Release:
    """A saved release. `document` is the same for every analyst and every coordinator.

    `statistics` holds the results in the request's order. `fetch_roster` maps a roster id to the
    roster's JSON, for `verify`. `requested` supplies the names of defined values. If `document`
    is the totals view, `fetch_document` maps the release id to the whole document, on first use.
    """

    def __init__(
        self,
        document: bytes,
        fetch_roster: Callable[[str], bytes] | None = None,
        requested: Sequence[RequestedStatistic] = (),
        missing_sites: Sequence[str] = (),
        fetch_document: Callable[[str], bytes] | None = None,
    ) -> None:
        fields = _decode_document(document)
        self._source = _DocumentSource(document, fields, fetch_document)
        self.id = fields.id
        self.dataset = fields.dataset
        self.snapshot = fields.snapshot
        self.roster = fields.roster
        self.sites = fields.sites
        self.missing_sites = list(missing_sites)  # Temporarily dropped. Not in the document.
        self.warnings: list[str] = []  # About the request's codes. Not in the document.
        with convert_document_errors():
            result_names = list_result_names(fields.statistics, requested)
        self.statistics = [
            Result(result, names, self._source.get_result_loader(index), self.missing_sites)
            for index, (result, names) in enumerate(
                zip(fields.statistics, result_names, strict=True)
            )
        ]
        self._requested = requested
        self.output: Output = "pooled" if fields.format == POOLED_DOCUMENT_FORMAT else "sites"
        self._fetch_roster = fetch_roster

    @property
    def document(self) -> bytes:
        return self._source.full_view[0]

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Self:
        return cls(Path(path).read_bytes())

    def save(self, path: str | os.PathLike[str]) -> None:
        """Write the document's exact bytes, which verification needs."""
        Path(path).write_bytes(self.document)

    def save_roster(self, path: str | os.PathLike[str]) -> None:
        """Write the coordinator's copy of this release's roster, for offline verification."""
        Path(path).write_bytes(self._get_coordinator_roster())

    def verify(
        self, roster: str | os.PathLike[str] | bytes | None = None, *, roster_id: str | None = None
    ) -> Verification:
        """Check every site's signature and every derived value, or raise `VerificationFailed`.

        `roster` is a saved roster (its path or bytes); by default the coordinator supplies it.
        A coordinator could forge a roster together with a document, so only a `roster_id` from a
        site's steward shows that the keys are the sites' own.
        """
        from stickystats.client.verification import verify_release  # It imports NumPy.

        if roster is None:
            roster = self._get_coordinator_roster()
        elif not isinstance(roster, bytes):
            roster = Path(roster).read_bytes()
        return verify_release(self.document, roster, roster_id)

    @property
    def pooled(self) -> Estimate:
        """The pooled value of a release that has one statistic with one cell."""
        cell_count = sum(len(result.pooled) for result in self.statistics)
        if cell_count != 1:
            raise ValueError(f"the release has {cell_count} cells; use statistics[index].pooled")
        return self.statistics[0].pooled[0]

    def to_table(self, include_sites: bool = False) -> Table:
        """Return one row per statistic and cell. An axis that a statistic lacks is left empty."""
        return self._join_tables([result.to_table(include_sites) for result in self.statistics])

    def to_pandas(self, per_site: bool = False) -> "pandas.DataFrame":
        """Return one row per statistic and cell, or with `per_site` per cell and site."""
        per_site = read_flag("per_site", per_site)
        tables = [
            result.to_site_table() if per_site else result.to_table() for result in self.statistics
        ]
        return self._join_tables(tables).to_pandas()

    def plot(self, per_site: bool | None = None) -> "Figure":
        """Return a figure with one panel per statistic; see `Result.plot`."""
        from stickystats.client.plots import plot_tables

        return plot_tables([result.get_plot_table(per_site) for result in self.statistics])

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Release) and other.document == self.document

    def __hash__(self) -> int:
        return hash(self.id)

    def __reduce__(self) -> tuple[Any, ...]:
        """Pickle the document and names: `fetch_roster` refers to the client and its token."""
        return type(self), (self.document, None, self._requested, self.missing_sites)

    def __repr__(self) -> str:
        return f"<{self._describe_release()}>"

    def _repr_html_(self) -> str:
        tables = "".join(result._repr_html_() for result in self.statistics)
        return f"<div><p>{html.escape(self._describe_release())}</p>{tables}</div>"

    def _describe_release(self) -> str:
        return (
            f"Release {self.id[:12]} of {self.dataset!r}: {len(self.statistics)} "
            f"statistics from {len(self.sites)} sites"
        ) + (f", without {', '.join(self.missing_sites)}" if self.missing_sites else "")

    def _get_coordinator_roster(self) -> bytes:
        if self._fetch_roster is None:
            raise ConfigurationError(
                "this release has no client to fetch its roster; pass a saved roster to verify()"
            )
        return self._fetch_roster(self.roster)

    def _join_tables(self, tables: list[Table]) -> Table:
        label_columns = list(map(_get_label_columns, self.statistics, tables))
        indexes: list[Value] = []
        kinds: list[Value] = []
        labels: dict[_LabelKey, list[Value]] = {key: [] for own in label_columns for key in own}
        keys = sorted(labels)  # Data columns come first, and keep their names.
        names = dict(zip(keys, make_unique([key.name for key in keys]), strict=True))
        values: list[list[Value]] = [[] for _ in tables[0].values]
        for index, (result, table) in enumerate(zip(self.statistics, tables, strict=True)):
            indexes += [index] * len(table)
            kinds += [result.kind] * len(table)
            for key, column in labels.items():
                column += label_columns[index].get(key) or [""] * len(table)
            for column, (_, own_values) in zip(values, table.values, strict=True):
                column += own_values
        return Table(
            self._describe_release(),
            [
                Column("statistic", indexes),
                Column("kind", kinds),
                *(Column(names[key], column) for key, column in labels.items()),
            ],
            [
                Column(own.name, column)
                for own, column in zip(tables[0].values, values, strict=True)
            ],
            legend=list(
                dict.fromkeys(line for result in self.statistics for line in result.legend)
            ),
        )


def _get_label_columns(result: Result, table: Table) -> dict[_LabelKey, Sequence[Value]]:
    keys = [
        _LabelKey(axis.column is None, axis.column or name.rstrip("_"))
        for axis, name in zip(result.axes, result.axis_names, strict=True)
    ]
    keys = [keys[index] for index in result.axis_order]
    keys += [_LabelKey(True, column.name) for column in table.labels[len(keys) :]]
    return {key: column.values for key, column in zip(keys, table.labels, strict=True)}


def _split_document(document: bytes) -> tuple[bytes, dict[bytes, msgspec.Raw]]:
    """Return the JSON with a placeholder for each result's `sites` and `pooled`, and their text.

    A byte search passes over the numbers 10 times faster than the JSON decoder skips them.
    """
    if not document.startswith(_DOCUMENT_START):  # Such as a copy with sorted keys.
        return document, {}
    view, offset = memoryview(document), 0
    parts: list[bytes] = []
    values: dict[bytes, msgspec.Raw] = {}
    while (sites_index := document.find(_SITES_START, offset)) >= 0:
        if (pooled_index := document.find(_POOLED_START, sites_index)) < 0:
            break
        for start, stop in (
            (sites_index + len(_SITES_START) - 1, pooled_index - 1),
            (pooled_index + len(_POOLED_START) - 1, document.index(b"]", pooled_index) + 1),
        ):
            values[placeholder := b"%d" % start] = msgspec.Raw(view[start:stop])
            parts += (document[offset:start], placeholder)
            offset = stop
    return b"".join([*parts, document[offset:]]), values


def _decode_document(document: bytes) -> _Document:
    with convert_document_errors():
        outline, values = _split_document(document)
        try:
            fields = msgspec.json.decode(outline, type=_Document)
        except msgspec.ValidationError:
            _check_version(msgspec.json.decode(document, type=_Version))
            raise
    _check_version(fields)
    for result in fields.statistics if values else ():
        result.encoded_sites = values.get(bytes(result.encoded_sites), result.encoded_sites)
        result.pooled = values.get(bytes(result.pooled), result.pooled)
    return fields


def _check_version(fields: _Version) -> None:
    if fields.format > MAX_DOCUMENT_FORMAT:
        raise UnsupportedFormat(
            f"the document has format {fields.format} and this client reads formats up to "
            f"{MAX_DOCUMENT_FORMAT}; upgrade stickystats"
        )
