"""Post-processing of one released statistic. It needs no network and costs no budget.

Every site adds independent noise to every integer. So each table is built from sums over sites
and cells, and its intervals follow from the number of noise terms in a sum.
"""

import datetime
from collections.abc import Sequence
from dataclasses import replace
from math import ceil, isnan, prod
from typing import Any, NamedTuple

import msgspec
import numpy as np

from stickystats.client.axes import EncodedResult, Grouping, Selection
from stickystats.client.columns import Column, Value, expand_labels, format_label
from stickystats.client.tables import INTERVAL_COLUMNS, Table
from stickystats.privacy import contrasts, derived
from stickystats.privacy.derived import Noise
from stickystats.privacy.intervals import Estimates, FloatArray
from stickystats.protocol.results import IntArray, decode_integers
from stickystats.query.schema.units import EPOCH
from stickystats.query.statistics.codec import decode_statistic
from stickystats.query.statistics.model import CasesAxis, EdgesAxis

ALL_ROWS_LABEL = "all rows"


class _Groups(NamedTuple):
    """`sums` has shape (groups, cells of the inner axis, values per cell).

    Groups are row-major over `axes` and then `site_axes`, which holds one axis or none. `inner`
    labels the estimates within a group, if there are several.
    """

    axes: list[Column]
    site_axes: list[Column]
    sums: FloatArray
    noise: Noise
    inner: Column | None = None

    def get_labels(self) -> list[Column]:
        """Sites come last, so that the rows to compare are adjacent."""
        return expand_labels([*self.axes, *([self.inner] if self.inner else []), *self.site_axes])

    def flatten(self, estimates: FloatArray) -> FloatArray:
        """Return an array of shape (groups, ...) in the order of `get_labels`."""
        site_count = prod(len(axis.values) for axis in self.site_axes)
        return (
            estimates.reshape(len(self.sums) // site_count, site_count, -1).swapaxes(1, 2).ravel()
        )


class Analysis:
    def __init__(self, encoded: EncodedResult, axis_names: Sequence[str]) -> None:
        self._statistic = statistic = decode_statistic(bytes(encoded.definition))
        self._axes, self._axis_names = encoded.axes, list(axis_names)
        self._site_names = list(encoded.sites)
        rows = [
            decode_integers(site.sums if statistic.measure else site.values)
            for site in encoded.sites.values()
        ]
        if statistic.pooled:
            rows = [decode_integers(encoded.sums) if statistic.measure else _decode_counts(encoded)]
        self._values = np.array(rows, dtype=np.float64).reshape(
            -1, *(axis.cell_count for axis in statistic.axes), statistic.values_per_cell
        )

    def get_totals(self, grouping: Grouping) -> Table:
        groups = self._sum_groups(grouping)
        counts = derived.estimate_counts(groups.sums[:, 0], groups.noise)
        measure = self._statistic.measure
        title = f"rows with a value of {measure.column}" if measure else "rows"
        return _build_table(title, groups, counts, is_additive=True)

    def get_attrition(self, names: Sequence[str] | None, grouping: Grouping) -> Table:
        if not (self._axes and isinstance(self._statistic.axes[-1], CasesAxis)):
            raise ValueError("an attrition table needs a statistic with a cases axis")
        if self._axis_names[-1] in grouping.get("only", {}):
            raise ValueError("`only` cannot restrict the cases axis of an attrition table")
        cases = self._axes[-1].labels[:-1]
        if names is not None and (
            isinstance(names, str | set | frozenset) or len(names) != len(cases)
        ):
            raise ValueError(f"names must be a list of {len(cases)} names, one per case")
        groups = self._sum_groups(grouping, self._axis_names[-1])
        steps = derived.estimate_remaining_counts(groups.sums.swapaxes(0, 1), groups.noise)
        excluded = [
            np.insert(array, 0, np.nan, axis=1)
            for array in derived.estimate_counts(groups.sums[:, :-1], groups.noise)
        ]
        groups = groups._replace(inner=Column("step", [ALL_ROWS_LABEL, *(names or cases)]))
        title = "rows that remain after each exclusion"
        table = _build_table(
            title, groups, Estimates(*(array.T for array in steps)), is_additive=True
        )
        excluded_columns = [
            Column(name, _convert_values(groups.flatten(array), is_integer=True))
            for name, array in zip(
                ("excluded", "excluded_low", "excluded_high"), excluded, strict=True
            )
        ]
        return replace(table, values=[*table.values, *excluded_columns])

    def get_proportions(
        self, axis_name: str, cells: Selection, sampling_error: bool, grouping: Grouping
    ) -> Table:
        groups = self._sum_groups(grouping, axis_name)
        counts, noise = derived.convert_to_counts(groups.sums, groups.noise)
        indexes = self._get_selected_indexes(axis_name, grouping)
        labels = self._axes[self._get_axis_index(axis_name)].display_labels
        if part_indexes := self._resolve_cells(axis_name, cells):
            if not set(part_indexes) <= set(indexes):
                raise ValueError(f"cells={cells!r} are outside the cells that `only` selects")
            parts = counts[:, np.isin(indexes, part_indexes)].sum(axis=1, keepdims=True)
            title = f"proportion with {axis_name}: {self._join_labels(axis_name, part_indexes)}"
        else:
            parts, title = counts, f"proportion by {axis_name}"
            groups = groups._replace(inner=Column(axis_name, [labels[index] for index in indexes]))
        part_size = len(part_indexes) or 1
        estimates = derived.estimate_proportions(
            parts,
            counts.sum(axis=1, keepdims=True),
            noise.get_radius(part_size),
            noise.get_radius(len(indexes) - part_size),
            sampling_error,
        )
        return _build_table(title, groups, estimates, sampling_error)

    def get_quantiles(
        self,
        axis_name: str,
        probabilities: Sequence[float],
        sampling_error: bool,
        grouping: Grouping,
    ) -> Table:
        axis = self._statistic.axes[self._get_axis_index(axis_name)]
        if not isinstance(axis, EdgesAxis):
            raise ValueError(f"quantiles need an axis with edges, and {axis_name!r} has none")
        if axis_name in grouping.get("only", {}):
            raise ValueError(f"`only` cannot restrict {axis_name!r}, the axis of the quantiles")
        if len(probabilities) == 0 or not all(0 < value < 1 for value in probabilities):
            raise ValueError(f"probabilities={probabilities!r} must lie strictly between 0 and 1")
        groups = self._sum_groups(grouping, axis_name)
        counts, noise = derived.convert_to_counts(
            groups.sums[:, : len(axis.edges) - 1], groups.noise
        )
        positions = derived.estimate_quantiles(counts, probabilities, noise, sampling_error)
        rows = zip(*(groups.flatten(array).tolist() for array in positions), strict=True)
        columns = zip(*(_convert_positions(axis, *row) for row in rows), strict=True)
        values = list(map(Column, INTERVAL_COLUMNS, map(list, columns)))
        groups = groups._replace(inner=Column("quantile", list(map(float, probabilities))))
        return Table(f"quantiles of {axis_name}", groups.get_labels(), values, sampling_error)

    def get_moments(self, moment: str, sampling_error: bool, grouping: Grouping) -> Table:
        """`moment` is "mean", "variance" or "standard deviation"."""
        measure, kind = self._statistic.measure, self._statistic.kind
        if measure is None or (moment != "mean" and kind != "variance"):
            needed = "'mean' or 'variance'" if moment == "mean" else "'variance'"
            raise ValueError(f"a {moment} needs a statistic of kind {needed}, not {kind!r}")
        groups = self._sum_groups(grouping)
        sums, width = groups.sums[:, 0], measure.upper - measure.lower
        if kind == "mean":
            units = derived.estimate_means(sums, groups.noise, sampling_error)
        else:
            means, deviations = derived.estimate_moments(sums, groups.noise, width, sampling_error)
            units = means if moment == "mean" else deviations
        origin = measure.lower if moment == "mean" else 0
        power = 2 if moment == "variance" else 1
        estimates = Estimates(*(((array + origin) / 10**measure.scale) ** power for array in units))
        return _build_table(f"{moment} of {measure.column}", groups, estimates, sampling_error)

    def compare_groups(
        self,
        contrast: str,
        axis_name: str,
        selections: tuple[Selection, Selection],
        proportion: tuple[str, Selection] | None,
        sampling_error: bool,
        grouping: Grouping,
    ) -> Table:
        """`contrast` is "difference" or "ratio". Disjoint cells have independent noise."""
        if proportion is not None and (isinstance(proportion, str) or len(proportion) != 2):
            raise ValueError(f"{proportion=} must be a pair of an axis and its cells")
        by, only = grouping.get("by", ()), grouping.get("only", {})
        other_names = [*([by] if isinstance(by, str) else by), *only, *(proportion or ())[:1]]
        if axis_name in other_names:
            raise ValueError(f"`by`, `only` and `proportion` cannot use the groups' {axis_name=}")
        first, second = (self._resolve_cells(axis_name, cells) for cells in selections)
        if not (first and second) or set(first) & set(second):
            raise ValueError(f"the groups {selections!r} must be non-empty and share no cell")
        if proportion and not self._resolve_cells(*proportion):
            raise ValueError(f"{proportion=} selects no cell")

        (table, first_operand), (_, second_operand) = (
            self._measure_group(
                proportion, sampling_error, {**grouping, "only": {**only, axis_name: cells}}
            )
            for cells in selections
        )
        combine = contrasts.divide_operands if contrast == "ratio" else contrasts.subtract_operands
        estimates = combine(first_operand, second_operand)
        values = [
            Column(name, _convert_values(array, is_integer=False))
            for name, array in zip(INTERVAL_COLUMNS, estimates, strict=True)
        ]
        names = " against ".join(self._join_labels(axis_name, cells) for cells in (first, second))
        title = f"{contrast} in {table.title}; {axis_name}: {names}"
        return Table(title, table.labels, values, sampling_error)

    def _measure_group(
        self, proportion: tuple[str, Selection] | None, sampling_error: bool, grouping: Grouping
    ) -> tuple[Table, contrasts.Operand]:
        """Return the proportions, means or counts on one side of a difference or ratio."""
        groups = self._sum_groups(grouping, proportion[0] if proportion else None)
        counts, count_noise = derived.convert_to_counts(groups.sums, groups.noise)
        totals, measure = counts.sum(axis=1), self._statistic.measure
        if proportion:
            table = self.get_proportions(*proportion, sampling_error, grouping)
            part_size = len(self._resolve_cells(*proportion))
            weights = [0.0, 1.0]
            radii = list(map(count_noise.get_radius, (counts.shape[1] - part_size, part_size)))
        elif measure:
            table = self.get_moments("mean", sampling_error, grouping)
            # A mean's two sums weigh the clamps. A variance's third sum weighs their midpoint.
            clamp = measure.lower / 10**measure.scale, measure.upper / 10**measure.scale
            weights = np.linspace(*clamp, self._statistic.values_per_cell).tolist()
            radii = [groups.noise.get_radius(1)] * len(weights)
        else:
            estimates = derived.estimate_count_operands(totals, count_noise, sampling_error)
            return self.get_totals(grouping), contrasts.Operand(estimates)
        estimates = _read_estimates(table)
        margins = derived.get_ratio_margins(estimates.estimate, totals, weights, radii)
        return table, contrasts.Operand(estimates, margins, weights[0], weights[-1])

    def _join_labels(self, axis_name: str, indexes: Sequence[int]) -> str:
        labels = self._axes[self._get_axis_index(axis_name)].display_labels
        return " or ".join(format_label(labels[index]) for index in indexes)

    def _sum_groups(self, grouping: Grouping, inner_name: str | None = None) -> _Groups:
        """Sum over the sites and all axes, except those in `grouping` and the inner axis."""
        if unknown_names := grouping.keys() - Grouping.__annotations__.keys():
            raise TypeError(f"unexpected keyword arguments: {', '.join(sorted(unknown_names))}")
        by = grouping.get("by", ())
        group_names = [by] if isinstance(by, str) else list(by)
        kept_names = [*group_names, *([] if inner_name is None else [inner_name])]
        if len(set(kept_names)) < len(kept_names):
            raise ValueError(f"an axis is used twice in {kept_names}")
        values = self._values
        for name in grouping.get("only", {}):
            indexes = self._get_selected_indexes(name, grouping)
            values = values.take(indexes, axis=1 + self._get_axis_index(name))

        axes, dimensions = [], [1 + self._get_axis_index(name) for name in kept_names]
        for name in group_names:
            labels = self._axes[self._get_axis_index(name)].display_labels
            indexes = self._get_selected_indexes(name, grouping)
            axes.append(Column(name, [labels[index] for index in indexes]))
        site_axes = [Column("site", self._site_names)] if grouping.get("per_site") else []
        if site_axes:
            dimensions.insert(len(group_names), 0)
        summed = [index for index in range(values.ndim - 1) if index not in dimensions]
        group_count = prod(len(axis.values) for axis in (*axes, *site_axes))
        term_count = prod(values.shape[index] for index in summed)
        value_count = values.shape[-1]
        values = values.transpose(*summed, *dimensions, -1)
        sums = values.sum(axis=tuple(range(len(summed)))).reshape(group_count, -1, value_count)
        statistic = self._statistic
        term_count *= statistic.pooled.site_count if statistic.pooled else 1
        noise = Noise(statistic.noise_cost, statistic.sensitivity, term_count)
        return _Groups(axes, site_axes, sums, noise)

    def _get_axis_index(self, name: str) -> int:
        if name not in self._axis_names:
            raise ValueError(f"the statistic has no axis {name!r}; its axes are {self._axis_names}")
        return self._axis_names.index(name)

    def _get_selected_indexes(self, name: str, grouping: Grouping) -> list[int]:
        only = grouping.get("only", {})
        if name not in only:
            return list(range(len(self._axes[self._get_axis_index(name)].labels)))
        if not (indexes := self._resolve_cells(name, only[name])):
            raise ValueError(f"`only` selects no cell of axis {name!r}")
        return indexes

    def _resolve_cells(self, name: str, cells: Selection) -> list[int]:
        """Return the indexes of `cells`, each once: a repeated cell would repeat its noise."""
        axis = self._axes[self._get_axis_index(name)]
        labels = axis.display_labels
        # Two cases can have the same label, and then only the first of them holds rows.
        label_indexes: dict[object, int] = {
            label: index for index, label in reversed(list(enumerate(labels)))
        }
        if axis.labels[-1] is None:
            label_indexes[None] = len(labels) - 1
        if axis.column is None:
            label_indexes.update({key: i for i in range(len(labels)) for key in (i, str(i))})
        if None in label_indexes:
            label_indexes.setdefault("null", label_indexes[None])
        is_single = isinstance(cells, str | int | None)
        selectors: Any = [cells] if is_single else cells
        indexes = []
        for selector in selectors:
            key = str(selector).lower() if isinstance(selector, bool) else selector
            if key not in label_indexes:
                raise ValueError(
                    f"axis {name!r} has no cell {selector!r}; its labels start with {labels[:8]}"
                )
            indexes.append(label_indexes[key])
        return list(dict.fromkeys(indexes))


def _decode_counts(encoded: EncodedResult) -> IntArray:
    return np.array([cell["estimate"] for cell in msgspec.json.decode(encoded.pooled)], np.int64)


def _read_estimates(table: Table) -> Estimates:
    return Estimates(*(np.array(table[name], dtype=np.float64) for name in INTERVAL_COLUMNS))


def _build_table(
    title: str,
    groups: _Groups,
    estimates: Estimates,
    includes_sampling_error: bool = False,
    is_additive: bool = False,
) -> Table:
    values = [
        Column(name, _convert_values(groups.flatten(array), is_integer=is_additive))
        for name, array in zip(INTERVAL_COLUMNS, estimates, strict=True)
    ]
    return Table(title, groups.get_labels(), values, includes_sampling_error, is_additive)


def _convert_values(array: FloatArray, is_integer: bool) -> list[Value]:
    is_undefined = np.isnan(array)
    numbers = np.where(is_undefined, 0, array)
    values: list[Value] = (numbers.astype(np.int64) if is_integer else numbers).tolist()
    for index in np.flatnonzero(is_undefined).tolist():
        values[index] = None
    return values


def _convert_positions(axis: EdgesAxis, estimate: float, low: float, high: float) -> list[Value]:
    """Return the column's values at a quantile's positions. Edges can exceed a float's 53 bits."""
    edges = axis.edges
    lowest, highest = edges[int(low)], edges[int(high)] - 1
    bounds = [_convert_units(axis, lowest), _convert_units(axis, highest)]
    if isnan(estimate):
        return [None, *bounds]
    index = min(int(estimate), len(edges) - 2)
    units = edges[index] + ceil((estimate - index) * (edges[index + 1] - edges[index])) - 1
    return [_convert_units(axis, min(max(units, lowest), highest)), *bounds]


def _convert_units(axis: EdgesAxis, units: int) -> Value:
    if axis.type == "date":
        return EPOCH + datetime.timedelta(days=units)
    return units if axis.type == "integer" else float(units / 10**axis.scale)
