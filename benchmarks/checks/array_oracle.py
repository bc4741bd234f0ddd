"""True values of the benchmark's requests, in NumPy: fast enough to check every site's answers.

It shares only the row generator with the product, and understands only the conditions that
benchmarks.traffic writes. tests/benchmarks/test_array_oracle.py holds it exactly equal to DuckDB.
"""

import re
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Sequence
from functools import cache, partial, reduce
from itertools import islice
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from benchmarks.native_site import COLUMNS
from benchmarks.sources import Source
from stickystats.demo.codes import get_vocabulary
from stickystats.demo.synthetic import generate_batches
from tests.support import oracle
from tests.support.oracle import Json

BATCHES_PER_CHUNK = 4  # About a million rows, so that several masks fit the L2 cache.
_NULL = 0  # A column holds 1 for its lowest value, and so on.
_MAX_MASKED_CELL_COUNT = 16  # A histogram of one axis up to this is counted with a mask per cell.
_MAX_CACHED_MASKS = 1024
_MIN_CACHED_ROW_COUNT = 2000  # A code range with fewer rows is cheaper to scatter again.
_AND = re.compile(r" AND (?![\d'])")  # Not the AND of BETWEEN.
_LITERAL = r"(?:DATE )?'?([\d.-]+)'?"


class Criterion(NamedTuple):
    """Whether the column has a value, or a code, in any of the half-open `ranges`."""

    column: str
    ranges: tuple[tuple[int, int], ...]
    is_negated: bool = False


class Axis(NamedTuple):
    cell_count: int  # The cell with this index collects the rows outside the edges.
    column: str
    cells: np.ndarray  # By stored value.
    edges: tuple[int, ...]  # As stored values.


class Plan(NamedTuple):
    criteria: tuple[Criterion, ...]
    cases: tuple[Criterion, ...]
    axes: tuple[Axis, ...]
    column: str  # Of a mean.
    clamp_range: tuple[int, int]


@cache
def _get_sorted_codes(name: Any) -> list[str]:
    return sorted(get_vocabulary(name).codes)


@cache
def _get_stored_value(name: str, value: object) -> int:
    column = COLUMNS[name]
    if column["type"] in ("category", "boolean"):
        return 1 + column.get("values", [False, True]).index(value)
    minimum = oracle.convert_to_units(column, column["min"])
    return 1 + oracle.convert_to_units(column, value) - minimum


def _get_domain_size(name: str) -> int:
    column = COLUMNS[name]
    return 1 + _get_stored_value(name, column.get("max", column.get("values", [True])[-1]))


def parse_criterion(text: str) -> Criterion:
    if match := re.fullmatch(r"NOT (?:\((.*)\)|(.*))", text):
        criterion = parse_criterion(match[1] or match[2])
        return criterion._replace(is_negated=not criterion.is_negated)
    literals = re.findall(r"'([^']*)'", text)
    if match := re.fullmatch(r"has_code\((\w+)(, '[^']*')+\)", text):
        codes = _get_sorted_codes(match[1])
        bounds = [(code.rstrip("*"), code.replace("*", "\x7f")) for code in literals]
        ranges = [(bisect_left(codes, low), bisect_right(codes, high)) for low, high in bounds]
    elif match := re.fullmatch(rf"(\w+) (?:>= {_LITERAL}|BETWEEN {_LITERAL} AND {_LITERAL})", text):
        high = _get_stored_value(match[1], match[4]) + 1 if match[4] else _get_domain_size(match[1])
        ranges = [(max(_get_stored_value(match[1], match[2] or match[3]), 1), high)]
    elif match := re.fullmatch(r"(\w+)( = '\w+'| IN \('\w+'(, '\w+')*\))?", text):
        values = [_get_stored_value(match[1], value) for value in literals or [True]]
        ranges = [(value, value + 1) for value in values]
    else:
        raise ValueError(f"the criterion {text!r} has none of the forms of benchmarks.traffic")
    return Criterion(match[1], tuple(ranges))


@cache
def _create_axis(name: str, edges: tuple[object, ...], cell_count: int) -> Axis:
    size = _get_domain_size(name)
    stored_edges = [_get_stored_value(name, edge) for edge in edges] or range(_NULL + 1, size + 1)
    cells = np.searchsorted(stored_edges, np.arange(size), "right")
    cells = np.where((cells == 0) | (cells == len(stored_edges)), cell_count, cells - 1)
    cells[_NULL] = cell_count - 1 if COLUMNS[name].get("nullable") else cell_count
    return Axis(cell_count, name, cells, tuple(stored_edges))


def create_plan(statistic: Json) -> Plan:
    name, by = statistic.get("column", ""), oracle.get_sorted_axes(COLUMNS, statistic)
    cases = tuple(parse_criterion(text) for axis in by for text in axis.get("cases", ()))
    if statistic["kind"] == "variance" or (cases and (name or len(by) > 1)):
        raise ValueError(f"the statistic {statistic} has none of the forms of benchmarks.traffic")
    axes = tuple(
        _create_axis(
            axis["column"], tuple(axis.get("edges", ())), oracle.count_axis_cells(COLUMNS, axis)
        )
        for axis in (() if cases else by)
    )
    lower, upper = (name and _get_stored_value(name, statistic[key]) for key in ("lower", "upper"))
    criteria = tuple(map(parse_criterion, _AND.split(statistic["where"])))
    return Plan(criteria, cases, axes, name, (lower or 0, upper or 0))


def _read_column(name: str, array: pa.Array) -> np.ndarray:
    column = COLUMNS[name]
    if column["type"] == "category":
        stored = np.array([_get_stored_value(name, text) for text in array.dictionary.to_pylist()])
        values = stored[array.indices.fill_null(0).to_numpy()]
    elif column["type"] == "boolean":
        values = 1 + array.fill_null(False).to_numpy(zero_copy_only=False)
    else:
        array = array.cast(pa.int32() if column["type"] == "date" else pa.float64())
        units = np.rint(array.fill_null(0).to_numpy() * 10 ** column.get("scale", 0))
        values = 1 + units - oracle.convert_to_units(column, column["min"])
    is_null = array.is_null().to_numpy(zero_copy_only=False)
    return np.where(is_null, _NULL, values).astype(np.min_scalar_type(_get_domain_size(name)))


def _read_codes(name: str, array: pa.Array) -> tuple[np.ndarray, np.ndarray]:
    """Return the row indexes in order of sorted code, and the offset at which each code starts."""
    codes, sorted_codes = array.flatten(), _get_sorted_codes(name)
    ranks = pc.index_in(codes.dictionary, pa.array(sorted_codes)).to_numpy().astype(np.uint16)
    code_ranks = ranks[codes.indices.to_numpy()]
    rows = array.value_parent_indices().to_numpy()[np.argsort(code_ranks, kind="stable")]
    return rows, np.append(0, np.bincount(code_ranks, minlength=len(sorted_codes)).cumsum())


class Chunk:
    """Some of a site's rows. A mask has one bit per row; padding rows are null in every column."""

    def __init__(self, batches: Sequence[pa.RecordBatch]) -> None:
        table = pa.Table.from_batches(batches)
        self._size = -(-table.num_rows // 64) * 64
        self._columns, self._codes = {}, {}
        for name, column in COLUMNS.items():
            array = table[name].combine_chunks()
            if column["type"] == "codes":
                self._codes[name] = _read_codes(name, array)
            else:
                values = _read_column(name, array)
                self._columns[name] = np.pad(values, (0, self._size - len(values)))
        self._all_rows = _pack_flags(np.arange(self._size) < table.num_rows)
        self._masks: dict[object, np.ndarray] = {}

    def evaluate_release(self, plans: Sequence[Plan]) -> np.ndarray:
        """Return the statistics' true values, concatenated."""
        results = []
        criteria, rows = None, None
        for plan in plans:
            if plan.criteria != criteria:
                criteria, rows = plan.criteria, None
                mask = reduce(np.bitwise_and, map(self._evaluate_criterion, criteria))
            cell_counts = [axis.cell_count for axis in plan.axes]
            if plan.column or len(cell_counts) > 1 or sum(cell_counts) > _MAX_MASKED_CELL_COUNT:
                rows = np.flatnonzero(_unpack_flags(mask)) if rows is None else rows
                results.append(self._aggregate_rows(plan, rows))
            elif plan.axes:
                results.append(self._count_cells(plan.axes[0], mask))
            else:
                results.append(self._count_cases(plan.cases, mask))
        return np.concatenate(results)

    def _count_cases(self, cases: Sequence[Criterion], mask: np.ndarray) -> np.ndarray:
        """Count each row under its first true case, or in the last cell."""
        remaining_counts = [_count_bits(mask)]
        for case in cases:
            mask = mask & ~self._evaluate_criterion(case)
            remaining_counts.append(_count_bits(mask))
        return -np.diff([*remaining_counts, 0])

    def _count_cells(self, axis: Axis, mask: np.ndarray) -> np.ndarray:
        counts = [_count_bits(mask & self._find_from(axis.column, edge)) for edge in axis.edges]
        if len(counts) > axis.cell_count:
            return -np.diff(counts)
        null_count = _count_bits(mask & ~self._find_from(axis.column, _NULL + 1))
        return np.append(-np.diff(counts), null_count)

    def _aggregate_rows(self, plan: Plan, rows: np.ndarray) -> np.ndarray:
        shape = [axis.cell_count + 1 for axis in plan.axes]
        cells = None
        for axis in plan.axes:
            indexes = axis.cells.take(self._columns[axis.column].take(rows))
            cells = indexes if cells is None else cells * (axis.cell_count + 1) + indexes
        if plan.column:
            # The column's values are one more axis, which the clamped sums then contract.
            shape.append(size := _get_domain_size(plan.column))
            indexes = self._columns[plan.column].take(rows)
            cells = indexes if cells is None else cells * size + indexes
        counts = np.bincount(cells, minlength=np.prod(shape)).reshape(shape)
        counts = counts[(slice(-1),) * len(plan.axes)]
        if plan.column:
            lower, upper = plan.clamp_range
            clamped = np.clip(np.arange(1, size), lower, upper)
            counts = counts[..., 1:] @ np.stack([clamped - lower, upper - clamped], axis=1)
        return counts.ravel()

    def _evaluate_criterion(self, criterion: Criterion) -> np.ndarray:
        name, ranges, is_negated = criterion
        if name in self._codes:
            mask = self._find_codes(name, ranges)
            return self._all_rows & ~mask if is_negated else mask
        masks = [self._find_from(name, low) & ~self._find_from(name, high) for low, high in ranges]
        mask = reduce(np.bitwise_or, masks)
        # As in SQL, a null value satisfies neither a comparison nor its negation.
        return self._find_from(name, _NULL + 1) & ~mask if is_negated else mask

    def _find_from(self, name: str, minimum: int) -> np.ndarray:
        return self._get_mask((name, minimum), lambda: _pack_flags(self._columns[name] >= minimum))

    def _find_codes(self, name: str, ranges: Sequence[tuple[int, int]]) -> np.ndarray:
        rows, offsets = self._codes[name]
        masks, short_lists = [], []
        for low, high in ranges:
            matches = rows[offsets[low] : offsets[high]]
            if len(matches) < _MIN_CACHED_ROW_COUNT:
                short_lists.append(matches)
            else:
                masks.append(self._get_mask((name, low, high), partial(self._pack_rows, matches)))
        if short_lists:
            masks.append(self._pack_rows(np.concatenate(short_lists)))
        return reduce(np.bitwise_or, masks)

    def _pack_rows(self, rows: np.ndarray) -> np.ndarray:
        flags = np.zeros(self._size, np.bool_)
        flags[rows] = True
        return _pack_flags(flags)

    def _get_mask(self, key: object, create_mask: Callable[[], np.ndarray]) -> np.ndarray:
        """Keep the most recently used masks."""
        mask = self._masks.pop(key, None)
        mask = self._masks[key] = create_mask() if mask is None else mask
        if len(self._masks) > _MAX_CACHED_MASKS:
            del self._masks[next(iter(self._masks))]
        return mask


def _count_bits(mask: np.ndarray) -> int:
    return int(np.bitwise_count(mask).sum(dtype=np.uint32))


def _pack_flags(flags: np.ndarray) -> np.ndarray:
    return np.packbits(flags).view(np.uint64)


def _unpack_flags(mask: np.ndarray) -> np.ndarray:
    return np.unpackbits(mask.view(np.uint8)).view(np.bool_)


def evaluate_requests(source: Source, requests: Sequence[Json]) -> list[np.ndarray]:
    """Return each request's true values at `source`, in document order, as one flat array."""
    plans = [list(map(create_plan, request["statistics"])) for request in requests]
    totals: list[Any] = [0] * len(plans)
    batches = generate_batches(source.site_index, source.row_count, source.seed)
    while chunk_batches := list(islice(batches, BATCHES_PER_CHUNK)):
        chunk = Chunk(chunk_batches)
        for index, release_plans in enumerate(plans):
            totals[index] += chunk.evaluate_release(release_plans)
    return totals
