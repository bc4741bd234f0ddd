"""Summing the selected rows into a statistic's cells, one block of rows at a time."""

import numpy as np
import numpy.typing as npt

from stickystats.query.schema import Column
from stickystats.query.statistic import CasesAxis, EdgesAxis, Measure, Statistic, ValuesAxis
from stickystats.store.encoding import get_null_ordinal
from stickystats.store.selection import Bitmap, Selector, unpack_block

MAX_LOOKUP_ORDINAL = 1 << 16

Int64Array = npt.NDArray[np.int64]


def compute_values(selector: Selector, statistic: Statistic) -> Int64Array:
    """Return the statistic's true values, laid out as [cell][value]."""
    remaining = selector.select_rows(statistic.where)
    last_axis = statistic.axes[-1] if statistic.axes else None
    if not isinstance(last_axis, CasesAxis):
        return _sum_rows(selector, statistic, remaining, [], 1)
    is_plain_count = len(statistic.axes) == 1 and statistic.measure is None
    counts = []
    # Bit i of a row's case index is in case_bits[i], so memory is logarithmic in the case count.
    case_bits = [np.zeros_like(remaining) for _ in range(len(last_axis.cases).bit_length())]
    cohort = remaining
    for index, case in enumerate([*last_axis.cases, None]):
        matches = remaining if case is None else remaining & selector.select_rows(case)
        remaining = remaining ^ matches
        counts.append(_count_rows(matches))
        for bit, bitmap in enumerate(case_bits):
            if index >> bit & 1:
                bitmap |= matches
    if is_plain_count:
        return np.array(counts, np.int64)
    return _sum_rows(selector, statistic, cohort, case_bits, last_axis.cell_count)


def _count_rows(bitmap: Bitmap) -> int:
    return int(np.bitwise_count(bitmap).sum(dtype=np.int64))


def _sum_rows(
    selector: Selector,
    statistic: Statistic,
    cohort: Bitmap,
    case_bits: list[Bitmap],
    case_count: int,
) -> Int64Array:
    if not statistic.axes and statistic.measure is None:
        return np.array([_count_rows(cohort)], np.int64)
    cell_count = statistic.cell_count
    # Rows that are not counted go to one extra cell.
    sums = np.zeros((statistic.values_per_cell, cell_count + 1), np.int64)
    for rows in selector.iterate_blocks():
        is_selected = unpack_block(cohort, rows)
        cells = np.zeros(np.count_nonzero(is_selected), np.int64)
        for axis in statistic.axes:
            if not isinstance(axis, CasesAxis):
                ordinals = selector.gather_ordinals(statistic.where, axis.column, rows)
                column = selector.schema.get_column(axis.column)
                cells *= axis.cell_count
                cells += _get_axis_cells(axis, column, ordinals, cell_count)
        cells *= case_count
        for bit, bitmap in enumerate(case_bits):
            cells += unpack_block(bitmap, rows).compress(is_selected).astype(np.int64) << bit
        np.minimum(cells, cell_count, out=cells)
        if (measure := statistic.measure) is None:
            sums[0] += np.bincount(cells, minlength=cell_count + 1)
            continue
        ordinals = selector.gather_ordinals(statistic.where, measure.column, rows)
        terms = _get_terms(statistic, measure, selector.schema.get_column(measure.column), ordinals)
        for total, term in zip(sums, terms, strict=True):
            np.add.at(total, cells, term)
    return sums[:, :cell_count].T.ravel()


def _get_axis_cells(
    axis: ValuesAxis | EdgesAxis,
    column: Column,
    ordinals: npt.NDArray[np.unsignedinteger],
    uncounted: int,
) -> Int64Array:
    """Return each row's cell on `axis`, or `uncounted` if it has none."""
    null_ordinal = get_null_ordinal(column)
    uses_lookup = null_ordinal <= MAX_LOOKUP_ORDINAL
    values = np.arange(null_ordinal + 1) if uses_lookup else ordinals.astype(np.int64)
    if isinstance(axis, ValuesAxis):
        cells = values
    else:
        cells = np.array(axis.edges, np.int64).searchsorted(values + column.minimum, "right") - 1
    value_cell_count = axis.cell_count - axis.has_null_cell
    cells = np.where((cells >= 0) & (cells < value_cell_count), cells, uncounted)
    cells[values == null_ordinal] = value_cell_count if axis.has_null_cell else uncounted
    return cells.take(ordinals) if uses_lookup else cells


def _get_terms(
    statistic: Statistic,
    measure: Measure,
    column: Column,
    ordinals: npt.NDArray[np.unsignedinteger],
) -> list[Int64Array]:
    """Return what each row adds to each of its cell's values; a null adds nothing."""
    width = measure.upper - measure.lower
    is_present = ordinals != get_null_ordinal(column)
    offsets = np.clip(ordinals.astype(np.int64) + (column.minimum - measure.lower), 0, width)
    a, b = offsets * is_present, (width - offsets) * is_present
    return [2 * a * b, a * a, b * b] if statistic.kind == "variance" else [a, b]
