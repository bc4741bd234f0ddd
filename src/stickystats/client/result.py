"""One released statistic: its values, and the tables that follow from them at no cost."""

import itertools
import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import replace
from functools import cached_property
from typing import TYPE_CHECKING, Any, NamedTuple, Unpack

import msgspec

from stickystats.client.arguments import read_flag
from stickystats.client.axes import EncodedResult, Grouping, Label, Selection
from stickystats.client.columns import Column, Value, expand_labels
from stickystats.client.names import ResultNames
from stickystats.client.tables import INTERVAL_COLUMNS, Table
from stickystats.query.canonical.predicate import format_predicate
from stickystats.query.canonical.predicate_codec import Node, PredicateDecoder

if TYPE_CHECKING:
    import pandas
    from matplotlib.figure import Figure

    from stickystats.client.derived.descriptive import Analysis
    from stickystats.client.derived.outcomes import OutcomeAnalysis

QUARTILES = (0.25, 0.5, 0.75)
MAX_FOLLOW_UP_DAYS = 50_000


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


class _Filter(msgspec.Struct):
    where: Node = True


_decode_values = msgspec.json.Decoder(list[int | float | None]).decode
_decode_sums = msgspec.json.Decoder(list[list[int]] | None).decode


class Result:
    """One released statistic. `pooled` and each site's `values` are row-major over `axes`.

    With pooled output, `sites` is empty. `legend` defines the names that were generated for
    defined values, if the release was read without its request. `code_names` has the vocabulary's
    names, by axis and code. `missing_sites` is as in `Release`. `axis_order` has the indexes of
    `axes` in the request's order, which tables follow.
    """

    def __init__(
        self,
        encoded: EncodedResult,
        names: ResultNames,
        load_with_sites: Callable[[], EncodedResult] | None = None,
        missing_sites: Sequence[str] = (),
    ) -> None:
        self.missing_sites = missing_sites
        self._load_with_sites = load_with_sites
        self._names = names
        self._encoded = msgspec.structs.replace(encoded, axes=names.axes)
        self.axes, self.axis_names, self.legend = names.axes, names.axis_names, names.legend
        self.axis_order = names.axis_order or range(len(names.axes))
        self.code_names: dict[str, dict[Value, str]] = {}

    def add_code_names(
        self, find_names: Callable[[bytes, int, list[str]], Mapping[str, str]]
    ) -> None:
        """Fill `code_names`. `find_names` gets the definition, an axis's index and its codes."""
        for index in self._names.code_axis_indexes:
            codes = list(filter(None, self.axes[index].labels))
            names = find_names(bytes(self._encoded.definition), index, codes)
            self.code_names[self.axis_names[index]] = {code: names[code] for code in names}

    @cached_property
    def definition(self) -> dict[str, Any]:
        return msgspec.json.decode(self._encoded.definition, type=dict[str, Any])

    @cached_property
    def pooled(self) -> list[Estimate]:
        """The document's cells. An interval that it clipped to one point spans the whole range."""
        cells = msgspec.json.decode(self._encoded.pooled, type=list[Estimate])
        if self.kind not in ("mean", "variance"):
            return cells
        low, high = (float(self.definition[name]) for name in ("lower", "upper"))
        if self.kind == "variance":
            low, high = 0.0, (high - low) ** 2 / 4
        return [
            Estimate(cell.estimate, low, high) if cell.low == cell.high else cell for cell in cells
        ]

    @cached_property
    def sites(self) -> dict[str, SiteValues]:
        return {
            name: SiteValues(_decode_values(site.values), _decode_sums(site.sums))
            for name, site in self._encoded_with_sites.sites.items()
        }

    @property
    def kind(self) -> str:
        return str(self.definition["kind"])

    @cached_property
    def where(self) -> str | None:
        """The canonical filter as SQL text, or `None` without a filter."""
        node = msgspec.json.decode(self._encoded.definition, type=_Filter).where
        if node is True:
            return None
        return self._names.where or format_predicate(PredicateDecoder().decode_predicate(node))

    @property
    def title(self) -> str:
        definition = self.definition
        subject = f" of {self._names.column}" if self._names.column else ""
        costs = [f"{unit} {definition[unit]}" for unit in ("epsilon", "rho") if unit in definition]
        output = ["pooled output"] if "pooled" in definition else []
        return ", ".join([self.kind + subject, *costs, *output])

    def iterate_cells(self) -> Iterator[Cell]:
        labels = itertools.product(*(axis.labels for axis in self.axes))
        for index, (cell_labels, pooled) in enumerate(zip(labels, self.pooled, strict=True)):
            yield Cell(index, cell_labels, pooled)

    def to_table(self, include_sites: bool = False) -> Table:
        """Return the pooled cells as released, and optionally one column of values per site."""
        values = [
            Column(name, [getattr(cell, name) for cell in self.pooled]) for name in INTERVAL_COLUMNS
        ]
        if read_flag("include_sites", include_sites):
            self._check_site_values()
            sites = self._encoded_with_sites.sites
            values += [Column(name, _decode_values(site.values)) for name, site in sites.items()]
        axes = [
            Column(name, axis.display_labels)
            for name, axis in zip(self.axis_names, self.axes, strict=True)
        ]
        if list(self.axis_order) != sorted(self.axis_order):
            indexes = self._list_cell_indexes()
            axes = [axes[index] for index in self.axis_order]
            values = [Column(name, [items[index] for index in indexes]) for name, items in values]
        is_additive = self.kind in ("count", "histogram")
        labels, subset = expand_labels(axes), self._describe_subset({})
        table = Table(self.title, labels, values, is_additive=is_additive, subset=subset)
        return replace(table, code_names=self.code_names, legend=self.legend)

    def to_site_table(self) -> Table:
        """Return one row per cell and site, each with the interval for that site's noise."""
        grouping: Grouping = {
            "by": [self.axis_names[index] for index in self.axis_order],
            "per_site": True,
        }
        if self.kind in ("mean", "variance"):
            return self._derive_table(self._analysis.get_moments, grouping, self.kind, False)
        return self.get_totals(**grouping)

    def to_pandas(self, per_site: bool = False) -> "pandas.DataFrame":
        return self.get_plot_table(read_flag("per_site", per_site)).to_pandas()

    def plot(self, per_site: bool | None = None) -> "Figure":
        """Plot the pooled cells, or a forest plot of the sites (the default without axes)."""
        return self.get_plot_table(per_site).plot()

    def get_plot_table(self, per_site: bool | None) -> Table:
        is_per_site = (
            not self.axes and bool(self._encoded_with_sites.sites) if per_site is None else per_site
        )
        return self.to_site_table() if read_flag("per_site", is_per_site) else self.to_table()

    def get_totals(self, **grouping: Unpack[Grouping]) -> Table:
        """Return row counts. For a mean or variance, they count the rows that have a value."""
        return self._derive_table(self._analysis.get_totals, grouping)

    def get_attrition(
        self,
        names: Sequence[str] | None = None,
        *,
        axis: str | None = None,
        **grouping: Unpack[Grouping],
    ) -> Table:
        """Return the rows that remain after each case, read as an exclusion criterion.

        `axis` is required if the statistic has several cases axes.
        """
        return self._derive_table(self._analysis.get_attrition, grouping, names, axis)

    def get_proportions(
        self,
        axis: str,
        cells: Selection = (),
        *,
        sampling_error: bool = False,
        **grouping: Unpack[Grouping],
    ) -> Table:
        """Return the share of `cells` (default: of each cell) of `axis`, within each group."""
        derive = self._analysis.get_proportions
        return self._derive_table(derive, grouping, axis, cells, sampling_error=sampling_error)

    def get_quantiles(
        self,
        axis: str,
        probabilities: Sequence[float] = QUARTILES,
        *,
        sampling_error: bool = False,
        **grouping: Unpack[Grouping],
    ) -> Table:
        """Return quantiles of the non-null values that lie within the edges of `axis`."""
        derive = self._analysis.get_quantiles
        return self._derive_table(
            derive, grouping, axis, probabilities, sampling_error=sampling_error
        )

    def get_means(self, *, sampling_error: bool = False, **grouping: Unpack[Grouping]) -> Table:
        """Return means of the clamped values, from a mean or a variance."""
        return self._derive_table(
            self._analysis.get_moments, grouping, "mean", sampling_error=sampling_error
        )

    def get_standard_deviations(
        self, *, sampling_error: bool = False, **grouping: Unpack[Grouping]
    ) -> Table:
        """Return standard deviations of the clamped values, from a variance."""
        derive = self._analysis.get_moments
        return self._derive_table(
            derive, grouping, "standard deviation", sampling_error=sampling_error
        )

    def get_difference(
        self,
        axis: str,
        first: Selection,
        second: Selection,
        *,
        proportion: tuple[str, Selection] | None = None,
        sampling_error: bool = False,
        **grouping: Unpack[Grouping],
    ) -> Table:
        """Return the count or mean of the `first` cells of `axis`, minus that of the `second`.

        With `proportion`, another axis and some of its cells, compare the share of those cells.
        """
        arguments = ("difference", axis, (first, second), proportion)
        return self._derive_table(
            self._analysis.compare_groups, grouping, *arguments, sampling_error=sampling_error
        )

    def get_ratio(
        self,
        axis: str,
        first: Selection,
        second: Selection,
        *,
        proportion: tuple[str, Selection] | None = None,
        rate: tuple[str, Selection] | None = None,
        strata: str | Sequence[str] | None = None,
        standardized: bool = False,
        sampling_error: bool = False,
        **grouping: Unpack[Grouping],
    ) -> Table:
        """As `get_difference`, but divide. If the divisor may be zero, there is at most a `low`.

        With `rate`, compare the rates of those cells, as in `get_rates`. With `strata`, which are
        axes or "site", adjust a ratio of proportions or rates by Mantel and Haenszel's weights,
        or if `standardized`, divide the first group's events by those that the second's predict.
        """
        groups = (axis, (first, second))
        if rate is None and strata is None and not read_flag("standardized", standardized):
            compare, arguments = self._analysis.compare_groups, ("ratio", *groups, proportion)
            return self._derive_table(compare, grouping, *arguments, sampling_error=sampling_error)
        strata = [strata] if isinstance(strata, str) else list(strata or ())
        return self._derive_table(
            self._outcomes.get_ratio,
            grouping,
            *(*groups, proportion, rate, strata),
            standardized=standardized,
            sampling_error=sampling_error,
        )

    def get_sums(self, **grouping: Unpack[Grouping]) -> Table:
        """Return sums of the clamped values, from a mean or a variance."""
        return self._derive_table(self._outcomes.get_sums, grouping)

    def get_rates(
        self,
        axis: str,
        cells: Selection,
        *,
        per: float = 1,
        sampling_error: bool = False,
        **grouping: Unpack[Grouping],
    ) -> Table:
        """Return incidence rates from a mean of the time at risk, by an `axis` for the outcome.

        A rate is the rows in `cells` per `per` units of the time that all rows sum to.
        """
        return self._derive_table(
            self._outcomes.get_rates, grouping, (axis, cells), per, sampling_error=sampling_error
        )

    def get_survival(
        self,
        axis: str,
        event: tuple[str, Selection],
        *,
        min_time: float = 0,
        max_time: float = MAX_FOLLOW_UP_DAYS,
        censors_first: bool = False,
        sampling_error: bool = False,
        **grouping: Unpack[Grouping],
    ) -> Table:
        """Return a life table. `axis` bins the time to the event or to the end of follow-up.

        `event` is another axis and its cells with the event; all other rows are censored. The last
        edge must exceed `max_time`, the longest possible time, since later rows are not counted.
        Likewise, the first must not exceed `min_time`. A censored row is at risk of the events at
        its own time, unless `censors_first`.
        """
        return self._derive_table(
            self._outcomes.get_survival,
            grouping,
            *(axis, event, min_time, max_time),
            censors_first=censors_first,
            sampling_error=sampling_error,
        )

    def _derive_table(
        self, derive: Callable[..., Table], grouping: Grouping, *arguments: object, **flags: bool
    ) -> Table:
        if grouping.get("by", ()) is None:
            del grouping["by"]
        if grouping.get("only", {}) is None:
            del grouping["only"]
        arguments += tuple(read_flag(name, value) for name, value in flags.items())
        if read_flag("per_site", grouping.get("per_site", False)):
            self._check_site_values()
        table = derive(*arguments, grouping)
        subset = self._describe_subset(grouping, *self._describe_edges())
        table = replace(table, subset=subset, code_names=self.code_names, legend=self.legend)
        if grouping.get("per_site"):
            return replace(table, pooled=derive(*arguments, {**grouping, "per_site": False}))
        return table

    def _list_cell_indexes(self) -> list[int]:
        """Return the indexes in `pooled`, row-major over the axes in the request's order."""
        sizes, indexes = [len(axis.labels) for axis in self.axes], [0]
        for axis_index in self.axis_order:
            stride = math.prod(sizes[axis_index + 1 :])
            offsets = range(0, stride * sizes[axis_index], stride)
            indexes = [index + offset for index in indexes for offset in offsets]
        return indexes

    def _check_site_values(self) -> None:
        if not self._encoded_with_sites.sites:
            raise ValueError("the release has pooled output, which holds no site's own values")

    def _describe_edges(self) -> Iterator[str]:
        """A derived table can lack the labels that show which rows an axis has left out."""
        for name, axis in zip(self.axis_names, self.definition.get("by", ()), strict=True):
            if edges := axis.get("edges"):
                yield f"without {name} outside [{edges[0]}, {edges[-1]})"
        for index in self._names.code_axis_indexes:
            yield f"without rows whose {self.axis_names[index]} is a code that the axis lacks"

    def _describe_subset(self, grouping: Grouping, *omissions: str) -> str:
        """The missing sites are first, since a heading is shortened at its end."""
        parts = [f"without {', '.join(self.missing_sites)}"] if self.missing_sites else []
        parts += omissions
        parts += [f"only {name}: {cells}" for name, cells in grouping.get("only", {}).items()]
        return "; ".join([*parts, f"where {self.where}"] if self.where else parts)

    @cached_property
    def _encoded_with_sites(self) -> EncodedResult:
        if self._load_with_sites is None or "pooled" in self.definition:
            return self._encoded
        return msgspec.structs.replace(self._load_with_sites(), axes=self.axes)

    @cached_property
    def _analysis(self) -> "Analysis":
        from stickystats.client.derived.descriptive import Analysis  # It imports NumPy.

        return Analysis(self._encoded_with_sites, self._names)

    @cached_property
    def _outcomes(self) -> "OutcomeAnalysis":
        from stickystats.client.derived.outcomes import OutcomeAnalysis

        return OutcomeAnalysis(self._encoded_with_sites, self._names)

    def __repr__(self) -> str:
        return repr(self.to_table())

    def _repr_html_(self) -> str:
        return self.to_table()._repr_html_()
