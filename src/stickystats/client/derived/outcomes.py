"""Sums, incidence rates, stratified ratios and survival curves."""

import math
from dataclasses import replace

import numpy as np

from stickystats.client.axes import Grouping, Selection
from stickystats.client.columns import Column
from stickystats.client.derived.cells import (
    Cells,
    Groups,
    build_table,
    convert_units,
    convert_values,
    get_group_names,
)
from stickystats.client.tables import Table
from stickystats.privacy import derived, outcomes
from stickystats.privacy.intervals import Estimates, FloatArray
from stickystats.privacy.outcomes import Incidence
from stickystats.query.statistics.model import EdgesAxis

SITE_STRATUM = "site"
# A mean releases no spread of the times, on which a rate's sampling error otherwise depends.
RATE_ASSUMPTION = "a constant hazard or a rare outcome"
MAX_NULL_TIME_MARGINS = 4.0  # An empty cell's Laplace noise exceeds this in 3 of a million draws.

AxisCells = tuple[str, Selection]


class OutcomeAnalysis(Cells):
    def get_sums(self, grouping: Grouping) -> Table:
        name, weights = self._get_sum_weights("sum")
        groups = self.sum_groups(grouping)
        sums = groups.sums[:, 0] @ weights / groups.noise.sensitivity
        margin = groups.noise.get_radius(1) * np.linalg.norm(weights)
        return build_table(f"sum of {name}", groups, Estimates(sums, sums - margin, sums + margin))

    def get_rates(
        self, event: AxisCells, per: float, sampling_error: bool, grouping: Grouping
    ) -> Table:
        if not 0 < per < math.inf:
            raise ValueError(f"{per=} must be a positive number")
        name, _ = self._get_sum_weights("rate")
        groups, incidence = self._sum_incidence(event, True, grouping)
        rates = outcomes.estimate_rates(incidence, sampling_error).multiply(per)
        title = f"rate of {self._describe_cells(event)}, per {per:,.10g} {name}"
        table = build_table(title, groups, rates, sampling_error)
        return replace(table, sampling_assumption=RATE_ASSUMPTION * sampling_error)

    def get_ratio(
        self,
        axis_name: str,
        selections: tuple[Selection, Selection],
        proportion: AxisCells | None,
        rate: AxisCells | None,
        strata: list[str],
        is_standardized: bool,
        sampling_error: bool,
        grouping: Grouping,
    ) -> Table:
        event = proportion if rate is None else rate
        if event is None or (proportion is not None and rate is not None):
            raise ValueError("this ratio needs exactly one of `proportion` and `rate`")
        if is_standardized and not strata:
            raise ValueError("a standardized ratio needs `strata`")
        subject = f"{'rate of' if rate else 'proportion with'} {self._describe_cells(event)}"
        has_site_strata = SITE_STRATUM in strata and SITE_STRATUM not in self.axis_names
        if has_site_strata and (self.statistic.pooled or grouping.get("per_site")):
            raise ValueError("`strata` cannot include 'site' with pooled output or with `per_site`")
        axis_strata = [name for name in strata if not (has_site_strata and name == SITE_STRATUM)]
        stratified: Grouping = {**grouping, "by": [*get_group_names(grouping), *axis_strata]}
        if has_site_strata:
            stratified["per_site"] = True
        names = self.describe_contrast(axis_name, selections, event[0], stratified)

        def sum_group(cells: Selection) -> tuple[Groups, Incidence]:
            only = {**grouping.get("only", {}), axis_name: cells}
            groups, incidence = self._sum_incidence(event, bool(rate), {**stratified, "only": only})
            if has_site_strata:
                groups = groups._replace(axes=[*groups.axes, *groups.site_axes], site_axes=[])
            return _split_groups(groups, incidence, len(get_group_names(grouping)))

        (groups, first), (_, second) = map(sum_group, selections)
        estimates, omitted_shares = outcomes.estimate_stratified_ratios(
            first, second, rate is None, is_standardized, sampling_error
        )
        table = build_table(f"ratio in {subject}; {names}", groups, estimates, sampling_error)
        if rate and sampling_error:
            table = replace(table, sampling_assumption=RATE_ASSUMPTION)
        if not strata:
            return table
        method = "standardized" if is_standardized else "Mantel-Haenszel"
        title = f"{method} {table.title}; adjusted for {', '.join(strata)}"
        omitted = Column("omitted_share", convert_values(omitted_shares, is_integer=False))
        return replace(table, title=title, values=[*table.values, omitted])

    def get_survival(
        self,
        axis_name: str,
        event: AxisCells,
        min_time: float,
        max_time: float,
        censors_first: bool,
        sampling_error: bool,
        grouping: Grouping,
    ) -> Table:
        axis = self.statistic.axes[self.get_axis_index(axis_name)]
        if not isinstance(axis, EdgesAxis) or axis.type == "date" or len(axis.edges) < 3:
            raise ValueError(
                f"survival needs a numeric axis with 3 or more edges, not {axis_name!r}"
            )
        if axis_name in grouping.get("only", {}):
            raise ValueError(
                f"`only` cannot restrict {axis_name!r}, the time of the survival curve"
            )
        if not axis.edges[-1] > max_time * 10**axis.scale:
            raise ValueError(
                f"the last edge of {axis_name!r} is {convert_units(axis, axis.edges[-1])}, so rows "
                f"with a longer time were not counted; request a last edge above {max_time=:g}, or "
                "pass a lower max_time if no row can exceed it"
            )
        if not axis.edges[0] / 10**axis.scale <= min_time:
            raise ValueError(
                f"the first edge of {axis_name!r} is {convert_units(axis, axis.edges[0])}, so rows "
                f"with a shorter time were not counted; request a first edge at {min_time=:g}, or "
                "pass a higher min_time if no row can be below it"
            )
        if axis.has_null_cell:
            self._check_null_times(axis_name, grouping)
        title = f"survival without {self._describe_cells(event)}"
        by = get_group_names(grouping)
        groups, (events, exits, noise) = _split_groups(
            *self._sum_incidence(event, False, {**grouping, "by": [*by, axis_name]}), len(by)
        )
        times = [convert_units(axis, edge) for edge in axis.edges[:-1]]
        incidence = Incidence(events[:, : len(times)], exits[:, : len(times)], noise)
        widths = np.diff(np.array(axis.edges[:-1], dtype=object)).astype(np.float64)
        estimates, at_risk = outcomes.estimate_survival(
            incidence, sampling_error, widths, censors_first
        )
        groups = groups._replace(inner=Column(axis_name, times))
        table = build_table(title, groups, estimates, sampling_error)
        counts = convert_values(groups.flatten(np.rint(at_risk)), is_integer=True)
        values = [*table.values, Column("at_risk", counts)]
        return replace(table, values=values, time_label_index=len(by))

    def _check_null_times(self, axis_name: str, grouping: Grouping) -> None:
        groups = self.sum_groups({"only": {**grouping.get("only", {}), axis_name: None}})
        counts, noise = derived.convert_to_counts(groups.sums, groups.noise)
        if counts.item() > MAX_NULL_TIME_MARGINS * noise.get_radius(1) + 0.5:
            raise ValueError(
                f"{axis_name!r} is null in about {counts.item():,.0f} rows, which a life table "
                "cannot use; define it as the end of follow-up for rows without the event, or "
                f"exclude those rows with `{axis_name} IS NOT NULL`"
            )

    def _get_sum_weights(self, table_kind: str) -> tuple[str, FloatArray]:
        """Return the measured column, and the weights of a cell's integers that sum its values."""
        measure, kind = self.statistic.measure, self.statistic.kind
        if measure is None:
            raise ValueError(
                f"a {table_kind} needs a statistic of kind 'mean' or 'variance', not {kind!r}"
            )
        lower, upper = measure.lower / 10**measure.scale, measure.upper / 10**measure.scale
        weights = [upper, lower] if kind == "mean" else [(lower + upper) / 2, upper, lower]
        return measure.column, np.array(weights)

    def _describe_cells(self, event: AxisCells) -> str:
        return f"{event[0]}: {self.join_labels(event[0], self.resolve_pair(event))}"

    def _sum_incidence(
        self, event: AxisCells, is_rate: bool, grouping: Grouping
    ) -> tuple[Groups, Incidence]:
        """Return each group's rows in the cells `event`, and its summed values or all its rows."""
        groups = self.sum_groups(grouping, event[0])
        is_event = self.get_cell_mask(event[0], self.resolve_pair(event), grouping)
        weights = np.ones((2, *groups.sums.shape[1:]))
        weights[0, ~is_event] = 0.0
        if is_rate:
            weights[1] = self._get_sum_weights("rate")[1]
        weights = weights.reshape(2, -1)
        events, bases = weights @ groups.sums.reshape(len(groups.sums), -1).T
        noise, sensitivity = groups.noise.get_radius(1) ** 2, groups.noise.sensitivity
        covariance = noise * weights @ weights.T
        return groups, Incidence(events / sensitivity, bases / sensitivity, covariance)


def _split_groups(
    groups: Groups, incidence: Incidence, outer_axis_count: int
) -> tuple[Groups, Incidence]:
    """Move the axes after the first `outer_axis_count` to a second dimension of `incidence`."""
    axes = groups.axes[:outer_axis_count]
    outer_count = math.prod(len(axis.values) for axis in axes)
    site_count = math.prod(len(axis.values) for axis in groups.site_axes)
    sums, events, bases = (
        array.reshape(outer_count, -1, site_count, *array.shape[1:])
        .swapaxes(1, 2)
        .reshape(outer_count * site_count, -1, *array.shape[2:])
        for array in (groups.sums, incidence.events, incidence.bases)
    )
    return groups._replace(axes=axes, sums=sums), Incidence(events, bases, incidence.noise)
