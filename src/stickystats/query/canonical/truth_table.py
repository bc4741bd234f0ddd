"""Detects a small tautology or contradiction by evaluating it on every distinguishable row."""

from collections.abc import Sequence
from functools import reduce
from operator import and_, or_

from stickystats.query.canonical.predicate import (
    And,
    Compound,
    Constant,
    HasCode,
    Predicate,
    RangeSet,
)
from stickystats.query.canonical.sets import Leaf, contains_code, has_prefix, overlaps_range
from stickystats.query.schema.model import Column, Schema

# These two limits are part of the canonical form: changing one changes identities.
MAX_LEAVES = 48
_MAX_TABLE_BITS = 1 << 16


def find_constant(
    predicate: Predicate, leaves_by_column: dict[str, list[Leaf]], schema: Schema
) -> Constant | None:
    """Return the constant that `predicate` equals; None if there is none or the table is too large.

    A truth table is an int with one bit per combination of the columns' outcomes.
    """
    tables: dict[Predicate, int] = {}
    bit_count = 1
    for name, leaves in leaves_by_column.items():
        outcomes = _get_outcomes(schema.get_column(name), leaves)
        if outcomes is None or bit_count * len(outcomes) > _MAX_TABLE_BITS:
            return None
        shifts = range(0, bit_count * len(outcomes), bit_count)
        for known_leaf, table in tables.items():
            tables[known_leaf] = sum(table << shift for shift in shifts)
        block = (1 << bit_count) - 1
        for index, leaf in enumerate(leaves):
            tables[leaf] = sum(
                block << shift
                for shift, outcome in zip(shifts, outcomes, strict=True)
                if outcome >> index & 1
            )
        bit_count *= len(outcomes)
    true_count = _evaluate_table(predicate, tables).bit_count()
    return Constant(true_count > 0) if true_count in (0, bit_count) else None


def _evaluate_table(node: Predicate, tables: dict[Predicate, int]) -> int:
    if isinstance(node, Compound):
        term_tables = [_evaluate_table(term, tables) for term in node.terms]
        table: int = reduce(and_ if isinstance(node, And) else or_, term_tables)
        return table
    return tables[node]


def _get_outcomes(column: Column, leaves: Sequence[Leaf]) -> list[int] | None:
    """Return every subset of `leaves` that one row can match, as a bit mask; None if too many."""
    if range_sets := [leaf for leaf in leaves if isinstance(leaf, RangeSet)]:
        points = {x for leaf in range_sets for low, high in leaf.ranges for x in (low, high + 1)}
        outcomes = {
            _pack_bits([overlaps_range(leaf, point, point) for leaf in range_sets])
            for point in (points | {column.minimum}) - {column.maximum + 1}
        }
        if column.nullable:
            outcomes.add(_pack_bits([leaf.includes_null for leaf in range_sets]))
        return list(outcomes)
    code_sets = [leaf for leaf in leaves if isinstance(leaf, HasCode)]
    # A row has any subset of the listed codes and of the unlisted codes under each prefix.
    masks = {
        _pack_bits([contains_code(leaf, code) for leaf in code_sets])
        for code in {code for leaf in code_sets for code in leaf.codes}
    } | {
        _pack_bits([has_prefix(leaf.prefixes, prefix) for leaf in code_sets])
        for prefix in {prefix for leaf in code_sets for prefix in leaf.prefixes}
    }
    if len(masks) > 8:
        return None
    outcomes = {0}
    for mask in masks:
        outcomes |= {outcome | mask for outcome in outcomes}
    negation_mask = _pack_bits([leaf.negated for leaf in code_sets])
    return [outcome ^ negation_mask for outcome in outcomes]


def _pack_bits(bits: Sequence[bool]) -> int:
    return sum([bit << index for index, bit in enumerate(bits)])
