"""Selects and sums the cells of one released statistic.

Every site adds independent noise to every integer. So each table is built from sums over sites
and cells, and its intervals follow from the number of noise terms in a sum.
"""

import datetime
from collections.abc import Sequence
from math import prod
from typing import Any, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from stickystats.client.axes import EncodedResult, Grouping, Selection
from stickystats.client.columns import Column, Value, expand_labels, format_label
from stickystats.client.errors import convert_document_errors
from stickystats.client.names import ResultNames
from stickystats.client.tables import INTERVAL_COLUMNS, Table
from stickystats.privacy.derived import Noise
from stickystats.privacy.intervals import Estimates, FloatArray
from stickystats.protocol.results import IntArray, decode_integers
from stickystats.query.schema.units import EPOCH
from stickystats.query.statistics.codec import decode_statistic
from stickystats.query.statistics.model import EdgesAxis


class Groups(NamedTuple):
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


class Cells:
    def __init__(self, encoded: EncodedResult, names: ResultNames) -> None:
        with convert_document_errors():
            statistic = decode_statistic(bytes(encoded.definition))
        measure = statistic.measure and replace(statistic.measure, column=names.column)
        self.statistic = replace(statistic, measure=measure)
        self._axes, self.axis_names = encoded.axes, names.axis_names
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

    def join_labels(self, axis_name: str, indexes: Sequence[int]) -> str:
        labels = self._axes[self.get_axis_index(axis_name)].display_labels
        return " or ".join(format_label(labels[index]) for index in indexes)

    def sum_groups(self, grouping: Grouping, inner_name: str | None = None) -> Groups:
        """Sum over the sites and all axes, except those in `grouping` and the inner axis."""
        if unknown_names := grouping.keys() - Grouping.__annotations__.keys():
            raise TypeError(f"unexpected keyword arguments: {', '.join(sorted(unknown_names))}")
        group_names = get_group_names(grouping)
        kept_names = [*group_names, *([] if inner_name is None else [inner_name])]
        if len(set(kept_names)) < len(kept_names):
            raise ValueError(f"an axis is used twice in {kept_names}")
        values = self._values
        for name in grouping.get("only", {}):
            indexes = self.get_selected_indexes(name, grouping)
            values = values.take(indexes, axis=1 + self.get_axis_index(name))

        axes, dimensions = [], [1 + self.get_axis_index(name) for name in kept_names]
        for name in group_names:
            labels = self._axes[self.get_axis_index(name)].display_labels
            indexes = self.get_selected_indexes(name, grouping)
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
        statistic = self.statistic
        term_count *= statistic.pooled.site_count if statistic.pooled else 1
        noise = Noise(statistic.noise_cost, statistic.sensitivity, term_count)
        return Groups(axes, site_axes, sums, noise)

    def get_axis_index(self, name: str) -> int:
        if name not in self.axis_names:
            raise ValueError(f"the statistic has no axis {name!r}; its axes are {self.axis_names}")
        return self.axis_names.index(name)

    def get_selected_indexes(self, name: str, grouping: Grouping) -> list[int]:
        only = grouping.get("only", {})
        if name not in only:
            return list(range(len(self._axes[self.get_axis_index(name)].labels)))
        if not (indexes := self.resolve_cells(name, only[name])):
            raise ValueError(f"`only` selects no cell of axis {name!r}")
        return indexes

    def resolve_cells(self, name: str, cells: Selection) -> list[int]:
        """Return the indexes of `cells`, each once: a repeated cell would repeat its noise."""
        axis = self._axes[self.get_axis_index(name)]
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
        is_single = isinstance(cells, str | int | np.generic | None)
        selectors: Any = [cells] if is_single else cells
        indexes = []
        for selector in selectors:
            key = str(selector).lower() if isinstance(selector, bool | np.bool_) else selector
            if key not in label_indexes:
                raise ValueError(
                    f"axis {name!r} has no cell {selector!r}; its labels start with {labels[:8]}"
                )
            indexes.append(label_indexes[key])
        return list(dict.fromkeys(indexes))

    def resolve_pair(self, pair: tuple[str, Selection]) -> list[int]:
        if isinstance(pair, str) or len(pair) != 2:
            raise ValueError(f"{pair!r} must be a pair of an axis and its cells")
        if not (indexes := self.resolve_cells(*pair)):
            raise ValueError(f"{pair!r} selects no cell")
        return indexes

    def get_cell_mask(
        self, axis_name: str, indexes: Sequence[int], grouping: Grouping
    ) -> NDArray[np.bool_]:
        """Return which of the cells that `grouping` selects on an axis are in `indexes`."""
        selected_indexes = self.get_selected_indexes(axis_name, grouping)
        if not set(indexes) <= set(selected_indexes):
            labels = self.join_labels(axis_name, indexes)
            raise ValueError(f"cells {labels!r} are outside the cells that `only` selects")
        return np.isin(selected_indexes, indexes)

    def describe_contrast(
        self,
        axis_name: str,
        selections: tuple[Selection, Selection],
        outcome_axis_name: str | None,
        grouping: Grouping,
    ) -> str:
        """Name two groups. They must be disjoint, since only then is their noise independent."""
        if axis_name in (*get_group_names(grouping), *grouping.get("only", {}), outcome_axis_name):
            raise ValueError(
                f"`by`, `only`, `strata` and the outcome cannot use the groups' {axis_name=}"
            )
        first, second = (self.resolve_cells(axis_name, cells) for cells in selections)
        if not (first and second) or set(first) & set(second):
            raise ValueError(f"the groups {selections!r} must be non-empty and share no cell")
        names = " against ".join(self.join_labels(axis_name, cells) for cells in (first, second))
        return f"{axis_name}: {names}"


def get_group_names(grouping: Grouping) -> list[str]:
    by = grouping.get("by", ())
    return [by] if isinstance(by, str) else list(by)


def _decode_counts(encoded: EncodedResult) -> IntArray:
    return np.array([cell["estimate"] for cell in msgspec.json.decode(encoded.pooled)], np.int64)


def build_table(
    title: str,
    groups: Groups,
    estimates: Estimates,
    includes_sampling_error: bool = False,
    is_additive: bool = False,
) -> Table:
    values = [
        Column(name, convert_values(groups.flatten(array), is_integer=is_additive))
        for name, array in zip(INTERVAL_COLUMNS, estimates, strict=True)
    ]
    return Table(title, groups.get_labels(), values, includes_sampling_error, is_additive)


def convert_values(array: FloatArray, is_integer: bool) -> list[Value]:
    is_undefined = np.isnan(array)
    numbers = np.where(is_undefined, 0, array)
    values: list[Value] = (numbers.astype(np.int64) if is_integer else numbers).tolist()
    for index in np.flatnonzero(is_undefined).tolist():
        values[index] = None
    return values


def convert_units(axis: EdgesAxis, units: int) -> Value:
    if axis.type == "date":
        return EPOCH + datetime.timedelta(days=units)
    return units if axis.type == "integer" else float(units / 10**axis.scale)
