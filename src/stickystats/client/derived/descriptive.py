"""Totals, attrition, proportions, quantiles, moments, and the contrasts of two groups."""

from collections.abc import Sequence
from dataclasses import replace
from math import ceil, isnan

import numpy as np

from stickystats.client.axes import Grouping, Selection
from stickystats.client.columns import Column, Value
from stickystats.client.derived.cells import Cells, build_table, convert_units, convert_values
from stickystats.client.tables import INTERVAL_COLUMNS, Table
from stickystats.privacy import contrasts, derived
from stickystats.privacy.intervals import Estimates
from stickystats.query.statistics.model import CasesAxis, EdgesAxis

ALL_ROWS_LABEL = "all rows"


class Analysis(Cells):
    def get_totals(self, grouping: Grouping) -> Table:
        groups = self.sum_groups(grouping)
        counts = derived.estimate_counts(groups.sums[:, 0], groups.noise)
        measure = self.statistic.measure
        title = f"rows with a value of {measure.column}" if measure else "rows"
        return build_table(title, groups, counts, is_additive=True)

    def get_attrition(
        self, names: Sequence[str] | None, axis_name: str | None, grouping: Grouping
    ) -> Table:
        pairs = zip(self.axis_names, self.statistic.axes, strict=True)
        if not (candidates := [name for name, axis in pairs if isinstance(axis, CasesAxis)]):
            raise ValueError("an attrition table needs a statistic with a cases axis")
        if axis_name is None and len(candidates) == 1:
            axis_name = candidates[0]
        if axis_name not in candidates:
            raise ValueError(f"`axis` must name one of the cases axes {candidates}")
        if axis_name in grouping.get("only", {}):
            raise ValueError("`only` cannot restrict the cases axis of an attrition table")
        cases = self._axes[self.get_axis_index(axis_name)].labels[:-1]
        if names is not None and (
            isinstance(names, str | set | frozenset) or len(names) != len(cases)
        ):
            raise ValueError(f"names must be a list of {len(cases)} names, one per case")
        groups = self.sum_groups(grouping, axis_name)
        steps = derived.estimate_remaining_counts(groups.sums.swapaxes(0, 1), groups.noise)
        excluded = [
            np.insert(array, 0, np.nan, axis=1)
            for array in derived.estimate_counts(groups.sums[:, :-1], groups.noise)
        ]
        groups = groups._replace(inner=Column("step", [ALL_ROWS_LABEL, *(names or cases)]))
        title = "rows that remain after each exclusion; a step keeps rows whose case is null"
        table = build_table(
            title, groups, Estimates(*(array.T for array in steps)), is_additive=True
        )
        excluded_columns = [
            Column(name, convert_values(groups.flatten(array), is_integer=True))
            for name, array in zip(
                ("excluded", "excluded_low", "excluded_high"), excluded, strict=True
            )
        ]
        return replace(table, values=[*table.values, *excluded_columns])

    def get_proportions(
        self, axis_name: str, cells: Selection, sampling_error: bool, grouping: Grouping
    ) -> Table:
        groups = self.sum_groups(grouping, axis_name)
        counts, noise = derived.convert_to_counts(groups.sums, groups.noise)
        indexes = self.get_selected_indexes(axis_name, grouping)
        labels = self._axes[self.get_axis_index(axis_name)].display_labels
        if part_indexes := self.resolve_cells(axis_name, cells):
            is_part = self.get_cell_mask(axis_name, part_indexes, grouping)
            parts = counts[:, is_part].sum(axis=1, keepdims=True)
            title = f"proportion with {axis_name}: {self.join_labels(axis_name, part_indexes)}"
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
        return build_table(title, groups, estimates, sampling_error)

    def get_quantiles(
        self,
        axis_name: str,
        probabilities: Sequence[float],
        sampling_error: bool,
        grouping: Grouping,
    ) -> Table:
        axis = self.statistic.axes[self.get_axis_index(axis_name)]
        if not isinstance(axis, EdgesAxis):
            raise ValueError(f"quantiles need an axis with edges, and {axis_name!r} has none")
        if axis_name in grouping.get("only", {}):
            raise ValueError(f"`only` cannot restrict {axis_name!r}, the axis of the quantiles")
        if len(probabilities) == 0 or not all(0 < value < 1 for value in probabilities):
            raise ValueError(f"probabilities={probabilities!r} must lie strictly between 0 and 1")
        groups = self.sum_groups(grouping, axis_name)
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
        measure, kind = self.statistic.measure, self.statistic.kind
        if measure is None or (moment != "mean" and kind != "variance"):
            needed = "'mean' or 'variance'" if moment == "mean" else "'variance'"
            raise ValueError(f"a {moment} needs a statistic of kind {needed}, not {kind!r}")
        groups = self.sum_groups(grouping)
        sums, width = groups.sums[:, 0], measure.upper - measure.lower
        if kind == "mean":
            units = derived.estimate_means(sums, groups.noise, sampling_error)
        else:
            means, deviations = derived.estimate_moments(sums, groups.noise, width, sampling_error)
            units = means if moment == "mean" else deviations
        origin = measure.lower if moment == "mean" else 0
        power = 2 if moment == "variance" else 1
        estimates = Estimates(*(((array + origin) / 10**measure.scale) ** power for array in units))
        return build_table(f"{moment} of {measure.column}", groups, estimates, sampling_error)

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
        if proportion is not None:
            self.resolve_pair(proportion)
        outcome_axis_name = proportion[0] if proportion else None
        names = self.describe_contrast(axis_name, selections, outcome_axis_name, grouping)
        only = grouping.get("only", {})
        (table, first_operand), (_, second_operand) = (
            self._measure_group(
                proportion, sampling_error, {**grouping, "only": {**only, axis_name: cells}}
            )
            for cells in selections
        )
        combine = contrasts.divide_operands if contrast == "ratio" else contrasts.subtract_operands
        estimates = combine(first_operand, second_operand)
        values = [
            Column(name, convert_values(array, is_integer=False))
            for name, array in zip(INTERVAL_COLUMNS, estimates, strict=True)
        ]
        title = f"{contrast} in {table.title}; {names}"
        return Table(title, table.labels, values, sampling_error)

    def _measure_group(
        self, proportion: tuple[str, Selection] | None, sampling_error: bool, grouping: Grouping
    ) -> tuple[Table, contrasts.Operand]:
        """Return the proportions, means or counts on one side of a difference or ratio."""
        groups = self.sum_groups(grouping, proportion[0] if proportion else None)
        counts, count_noise = derived.convert_to_counts(groups.sums, groups.noise)
        totals, measure = counts.sum(axis=1), self.statistic.measure
        if proportion:
            table = self.get_proportions(*proportion, sampling_error, grouping)
            part_size = len(self.resolve_cells(*proportion))
            weights = [0.0, 1.0]
            radii = list(map(count_noise.get_radius, (counts.shape[1] - part_size, part_size)))
        elif measure:
            table = self.get_moments("mean", sampling_error, grouping)
            # A mean's two sums weigh the clamps. A variance's third sum weighs their midpoint.
            clamp = measure.lower / 10**measure.scale, measure.upper / 10**measure.scale
            weights = np.linspace(*clamp, self.statistic.values_per_cell).tolist()
            radii = [groups.noise.get_radius(1)] * len(weights)
        else:
            estimates = derived.estimate_count_operands(totals, count_noise, sampling_error)
            return self.get_totals(grouping), contrasts.Operand(estimates, minimum=0.0)
        estimates = _read_estimates(table)
        margins = derived.get_ratio_margins(estimates.estimate, totals, weights, radii)
        return table, contrasts.Operand(estimates, margins, weights[0], weights[-1])


def _read_estimates(table: Table) -> Estimates:
    return Estimates(*(np.array(table[name], dtype=np.float64) for name in INTERVAL_COLUMNS))


def _convert_positions(axis: EdgesAxis, estimate: float, low: float, high: float) -> list[Value]:
    """Return the column's values at a quantile's positions. Edges can exceed a float's 53 bits."""
    edges = axis.edges
    lowest, highest = edges[int(low)], edges[int(high)] - 1
    bounds = [convert_units(axis, lowest), convert_units(axis, highest)]
    if isnan(estimate):
        return [None, *bounds]
    index = min(int(estimate), len(edges) - 2)
    units = edges[index] + ceil((estimate - index) * (edges[index + 1] - edges[index])) - 1
    return [convert_units(axis, min(max(units, lowest), highest)), *bounds]
