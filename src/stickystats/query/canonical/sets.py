"""Set algebra on leaves, the predicates that test one column.

Until a predicate is fully simplified, a category leaf is a RangeSet of value indexes, so every
leaf is a RangeSet or a HasCode.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Sequence
from functools import partial
from itertools import permutations, starmap
from operator import itemgetter

from stickystats.query.canonical.predicate import HasCode, RangeSet
from stickystats.query.schema.model import Column

Leaf = RangeSet | HasCode

_get_low = itemgetter(0)


def build_range_set(
    column: Column, ranges: Iterable[tuple[int, int]], includes_null: bool = False
) -> RangeSet:
    """Return the union of inclusive `ranges`, restricted to the column's domain."""
    merged: list[tuple[int, int]] = []
    minimum, maximum = column.minimum, column.maximum
    for low, high in sorted(ranges):
        low = low if low > minimum else minimum
        high = high if high < maximum else maximum
        if low > high:
            continue
        if not merged or low > merged[-1][1] + 1:
            merged.append((low, high))
        elif high > merged[-1][1]:
            merged[-1] = (merged[-1][0], high)
    includes_null = includes_null and column.nullable
    return RangeSet(column.name, column.type, column.scale, tuple(merged), includes_null)


def build_code_set(column_name: str, codes: Iterable[str], prefixes: Iterable[str]) -> HasCode:
    """Return has_code without duplicates, and without any pattern that is under a prefix."""
    kept_prefixes: list[str] = []
    for prefix in sorted(prefixes):
        if not (kept_prefixes and prefix.startswith(kept_prefixes[-1])):
            kept_prefixes.append(prefix)
    kept_codes = sorted(dict.fromkeys(codes))  # Unlike a set, this keeps sorted runs.
    if kept_prefixes:
        kept_codes = [code for code in kept_codes if not has_prefix(kept_prefixes, code)]
    return HasCode(column_name, tuple(kept_codes), tuple(kept_prefixes), False)


def has_prefix(prefixes: Sequence[str], text: str) -> bool:
    """Return whether `text` starts with one of the sorted, mutually exclusive `prefixes`."""
    index = bisect_right(prefixes, text)
    return index > 0 and text.startswith(prefixes[index - 1])


def contains_code(leaf: HasCode, code: str) -> bool:
    """Return whether a pattern of `leaf` matches `code`, whatever `negated` is."""
    index = bisect_left(leaf.codes, code)
    return leaf.codes[index : index + 1] == (code,) or has_prefix(leaf.prefixes, code)


def overlaps_range(leaf: RangeSet, low: int, high: int) -> bool:
    index = bisect_right(leaf.ranges, high, key=_get_low)
    return index > 0 and leaf.ranges[index - 1][1] >= low


def complement_values(column: Column, leaf: RangeSet, includes_null: bool) -> RangeSet:
    """Return the non-null values that `leaf` lacks, and null if `includes_null`."""
    gaps = []
    start = column.minimum
    for low, high in leaf.ranges:
        if low > start:
            gaps.append((start, low - 1))
        start = high + 1
    if start <= column.maximum:
        gaps.append((start, column.maximum))
    includes_null = includes_null and column.nullable
    return RangeSet(leaf.column, leaf.type, leaf.scale, tuple(gaps), includes_null)


def complement_leaf(column: Column, leaf: Leaf) -> Leaf:
    """Return the leaf that matches exactly the rows that `leaf` does not."""
    if isinstance(leaf, HasCode):
        return HasCode(leaf.column, leaf.codes, leaf.prefixes, not leaf.negated)
    return complement_values(column, leaf, not leaf.includes_null)


def unite_leaves(column: Column, leaves: Sequence[Leaf]) -> list[Leaf]:
    """Merge the terms of a disjunction on one column. Negated code sets cannot be merged."""
    if range_sets := [leaf for leaf in leaves if isinstance(leaf, RangeSet)]:
        ranges = [bounds for leaf in range_sets for bounds in leaf.ranges]
        return [build_range_set(column, ranges, any(leaf.includes_null for leaf in range_sets))]
    code_sets = [leaf for leaf in leaves if isinstance(leaf, HasCode)]
    united: list[Leaf] = [leaf for leaf in code_sets if leaf.negated]
    if positive := [leaf for leaf in code_sets if not leaf.negated]:
        codes = [code for leaf in positive for code in leaf.codes]
        prefixes = [prefix for leaf in positive for prefix in leaf.prefixes]
        united.append(build_code_set(column.name, codes, prefixes))
    return united


def intersect_leaves(column: Column, leaves: Sequence[Leaf]) -> Sequence[Leaf]:
    """Merge the terms of a conjunction on one column. Only negated code sets can be merged."""
    if column.type == "codes":
        if sum([isinstance(leaf, HasCode) and leaf.negated for leaf in leaves]) < 2:
            return leaves
    else:
        intervals = [
            leaf.ranges[0]
            for leaf in leaves
            if isinstance(leaf, RangeSet) and len(leaf.ranges) == 1 and not leaf.includes_null
        ]
        if len(intervals) == len(leaves):
            lows, highs = zip(*intervals, strict=True)
            return [build_range_set(column, [(max(lows), min(highs))])]
    united = unite_leaves(column, [complement_leaf(column, leaf) for leaf in leaves])
    return [complement_leaf(column, leaf) for leaf in united]


def are_disjoint(first: Leaf, second: Leaf) -> bool:
    """Return whether no row can match both of two range sets on one column."""
    assert isinstance(first, RangeSet) and isinstance(second, RangeSet)
    if first.includes_null and second.includes_null:
        return False
    return not any(overlaps_range(first, low, high) for low, high in second.ranges)


def are_independent_code_sets(leaves: Sequence[Leaf]) -> bool:
    """Return whether `leaves` are code sets that a conjunction neither merges nor decides."""
    code_sets = [leaf for leaf in leaves if isinstance(leaf, HasCode)]
    return (
        len(code_sets) == len(leaves)
        and sum([leaf.negated for leaf in code_sets]) < 2
        and not any(starmap(covers_patterns, permutations(code_sets, 2)))
    )


def covers_patterns(outer: HasCode, inner: HasCode) -> bool:
    """Return whether `outer` matches each code that `inner` matches, whatever `negated` is."""
    for prefix in inner.prefixes:
        if not has_prefix(outer.prefixes, prefix):
            return False
    return all(map(partial(contains_code, outer), inner.codes))


def count_items(leaf: Leaf) -> int:
    """Return the number of ranges or code patterns in `leaf`."""
    if isinstance(leaf, RangeSet):
        return len(leaf.ranges)
    return len(leaf.codes) + len(leaf.prefixes)
