"""Evaluating canonical predicates on a store, as bitmaps of one bit per row.

DuckDB evaluates each filter and code lookup. The results are combined as bitmaps, not joined, so
that memory depends on neither the cohort's size nor the number of code lists. The SQL holds only
generated names and integers.
"""

from bisect import bisect_left, bisect_right
from collections import OrderedDict
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import duckdb
import numpy as np
import numpy.typing as npt

from stickystats.query.predicate import (
    And,
    CategorySet,
    Constant,
    HasCode,
    Or,
    Predicate,
    RangeSet,
    iterate_leaves,
)
from stickystats.store.encoding import get_null_ordinal
from stickystats.store.layout import ROW_GROUP_ROWS, get_sql_names
from stickystats.store.manifest import Manifest

BLOCK_ROWS = 8 * ROW_GROUP_ROWS  # Whole DuckDB row groups, and whole bytes of a bitmap.
MAX_CACHE_BYTES = 32 << 20
MAX_SQL_RANGES = 32  # Per query: DuckDB compares a row with one range after another.

Bitmap = npt.NDArray[np.uint8]  # The most significant bit of byte 0 is row 0. Padding bits are 0.
Ordinals = npt.NDArray[np.unsignedinteger]
Ranges = list[tuple[int, int]]


class Selector:
    """Selects rows for one evaluation, and caches what its statistics share."""

    def __init__(
        self,
        connection: duckdb.DuckDBPyConnection,
        manifest: Manifest,
        vocabularies: dict[str, list[str]],
    ) -> None:
        self.schema = manifest.schema
        self._connection = connection
        self._row_count = manifest.row_count
        self._vocabularies = vocabularies
        self._sql_names = get_sql_names(manifest.schema)
        self._all_rows: Bitmap = np.full(-(-self._row_count // 8), 0xFF, np.uint8)
        self._all_rows[-1:] <<= -self._row_count % 8
        self._cache: OrderedDict[Predicate, Bitmap] = OrderedDict()
        self._gathered: dict[tuple[Predicate, str, range], Ordinals] = {}
        self._gathered_bytes = 0

    def select_rows(self, predicate: Predicate) -> Bitmap:
        """The result is shared: callers must not modify it."""
        bitmap = self._cache.pop(predicate, None)
        if bitmap is None:
            bitmap = self._evaluate_predicate(predicate)
        self._cache[predicate] = bitmap
        if len(self._cache) > max(2, MAX_CACHE_BYTES // (1 + len(bitmap))):
            self._cache.popitem(last=False)
        return bitmap

    def iterate_blocks(self) -> Iterator[range]:
        for start in range(0, self._row_count, BLOCK_ROWS):
            yield range(start, min(start + BLOCK_ROWS, self._row_count))

    def gather_ordinals(self, cohort: Predicate, column_name: str, rows: range) -> Ordinals:
        """Return a column's ordinals for those of `rows` that are in `cohort`."""
        key = (cohort, column_name, rows)
        ordinals = self._gathered.get(key)
        if ordinals is None:
            is_selected = unpack_block(self.select_rows(cohort), rows)
            ordinals = self._read_ordinals(column_name, rows).compress(is_selected)
            if self._gathered_bytes + ordinals.nbytes <= MAX_CACHE_BYTES:
                self._gathered[key] = ordinals
                self._gathered_bytes += ordinals.nbytes
        return ordinals

    def _read_ordinals(self, column_name: str, rows: range) -> Ordinals:
        name = self._sql_names[column_name]
        result: Any = self._connection.execute(
            f"SELECT {name} FROM store.patients WHERE row_id >= {rows.start:d} "
            f"AND row_id < {rows.stop:d}"
        ).fetchnumpy()
        return np.asarray(result[name])

    def _evaluate_predicate(self, predicate: Predicate) -> Bitmap:
        if isinstance(predicate, Constant) or self._row_count == 0:
            return self._all_rows if predicate == Constant(True) else np.zeros_like(self._all_rows)
        if isinstance(predicate, HasCode):
            bitmap = self._select_codes(predicate)
            return bitmap ^ self._all_rows if predicate.negated else bitmap
        if self._fits_one_query(predicate):
            return self._query_bitmap("patients", self._format_condition(predicate))
        if isinstance(predicate, RangeSet | CategorySet):
            return self._search_ranges(predicate)
        terms: Sequence[Predicate] = predicate.terms
        filters = type(predicate)(tuple(filter(self._fits_one_query, terms)))
        if len(filters.terms) > 1 and self._fits_one_query(filters):
            terms = [filters, *(term for term in terms if not self._fits_one_query(term))]
        combine = np.bitwise_and if isinstance(predicate, And) else np.bitwise_or
        bitmap = self.select_rows(terms[0]).copy()
        for term in terms[1:]:
            combine(bitmap, self.select_rows(term), out=bitmap)
        return bitmap

    def _query_bitmap(self, table: str, condition: str) -> Bitmap:
        ((data,),) = self._connection.execute(
            f"SELECT bitstring_agg(row_id, 0, {8 * len(self._all_rows) - 1})::BLOB "
            f"FROM store.{table} WHERE {condition}"
        ).fetchall()
        return np.zeros_like(self._all_rows) if data is None else np.frombuffer(data, np.uint8)

    def _fits_one_query(self, predicate: Predicate) -> bool:
        range_count = 0
        for leaf in iterate_leaves(predicate):
            if isinstance(leaf, HasCode):
                return False
            range_count += max(1, len(self._get_ordinal_ranges(leaf)))
        return range_count <= MAX_SQL_RANGES

    def _get_ordinal_ranges(self, leaf: RangeSet | CategorySet) -> Ranges:
        column = self.schema.get_column(leaf.column)
        if isinstance(leaf, RangeSet):
            ranges = [(low - column.minimum, high - column.minimum) for low, high in leaf.ranges]
        else:
            indexes = map(column.value_indexes.get, leaf.values)
            ranges = [(index, index) for index in indexes if index is not None]
        if leaf.includes_null:
            ranges.append((get_null_ordinal(column), get_null_ordinal(column)))
        return _merge_ranges(ranges)

    def _format_condition(self, predicate: Predicate) -> str:
        if isinstance(predicate, And | Or):
            operator = " AND " if isinstance(predicate, And) else " OR "
            return f"({operator.join(map(self._format_condition, predicate.terms))})"
        if isinstance(predicate, Constant):
            return str(predicate.value)
        assert not isinstance(predicate, HasCode)
        name = self._sql_names[predicate.column]
        ranges = self._get_ordinal_ranges(predicate)
        return f"({' OR '.join(_format_range(name, *bounds) for bounds in ranges) or 'FALSE'})"

    def _search_ranges(self, leaf: RangeSet | CategorySet) -> Bitmap:
        """Evaluate a long list by binary search: a value is in a range after an odd bound count."""
        bounds = (np.array(self._get_ordinal_ranges(leaf)) + np.array([0, 1])).ravel()
        # NumPy would compare uint64 with int64 in floating point.
        blocks = (
            self._read_ordinals(leaf.column, rows).astype(np.int64)
            for rows in self.iterate_blocks()
        )
        return np.concatenate([np.packbits(bounds.searchsorted(x, "right") & 1) for x in blocks])

    def _select_codes(self, leaf: HasCode) -> Bitmap:
        vocabulary = self._vocabularies[leaf.column]
        ranges = _merge_ranges(
            [(bisect_left(vocabulary, c), bisect_right(vocabulary, c) - 1) for c in leaf.codes]
            + [_find_prefix_range(vocabulary, prefix) for prefix in leaf.prefixes]
        )
        # A query for one range reads only its row groups. Many short ranges share one scan.
        min_length = 1 if len(ranges) <= MAX_SQL_RANGES else 256
        conditions = [
            _format_range("code_id", low, high)
            for low, high in ranges
            if high - low + 1 >= min_length
        ]
        ids = [
            code_id
            for low, high in ranges
            if high - low + 1 < min_length
            for code_id in range(low, high + 1)
        ]
        if ids:
            conditions.append(f"code_id IN (SELECT unnest('{ids}'::INTEGER[]))")
        bitmap = np.zeros_like(self._all_rows)
        for condition in conditions:
            bitmap |= self._query_bitmap(self._sql_names[leaf.column], condition)
        return bitmap


def unpack_block(bitmap: Bitmap, rows: range) -> npt.NDArray[np.bool_]:
    return np.unpackbits(bitmap[rows.start // 8 :], count=len(rows)).view(np.bool_)


def _format_range(sql_name: str, low: int, high: int) -> str:
    return f"{sql_name} BETWEEN {low:d} AND {high:d}"


def _find_prefix_range(vocabulary: list[str], prefix: str) -> tuple[int, int]:
    stop = bisect_right(vocabulary, prefix, key=lambda code: code[: len(prefix)])
    return bisect_left(vocabulary, prefix), stop - 1


def _merge_ranges(ranges: Iterable[tuple[int, int]]) -> Ranges:
    """Sort inclusive ranges, drop the empty ones and join those that touch."""
    merged: Ranges = []
    for low, high in sorted(ranges):
        if low > high:
            continue
        if merged and low <= merged[-1][1] + 1:
            merged[-1] = (merged[-1][0], max(high, merged[-1][1]))
        else:
            merged.append((low, high))
    return merged
