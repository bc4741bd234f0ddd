"""A predicate's truth table over independent variables, and the expression that it determines."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import reduce
from itertools import combinations, pairwise
from math import prod
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from stickystats.query.canonical.predicate import And, Compound, HasCode, Or, Predicate, RangeSet
from stickystats.query.canonical.sets import (
    Leaf,
    build_code_set,
    build_range_set,
    complement_leaf,
    contains_code,
    has_prefix,
    overlaps_range,
    unite_leaves,
)
from stickystats.query.schema.model import Column

# This limit and this order are part of the canonical form: changing one changes identities.
_MAX_CELLS = 4096
# Categories come last, so that a form rarely depends on the values that a schema gains later.
_TYPE_RANKS = {"integer": 0, "decimal": 0, "date": 0, "codes": 1, "boolean": 2, "category": 3}

Cells = NDArray[np.bool_]
_Matches = tuple[bool, ...]  # One entry per leaf of a column.


class Variable(NamedTuple):
    """Every row matches exactly one of `values`. Those of a code set are absent and present."""

    column: Column
    values: Sequence[Leaf]


class Expression(NamedTuple):
    """As `And` and `Or`, but its terms have no order, and their hash is computed once."""

    operator: type[And] | type[Or]
    terms: frozenset["Term"]


Term = Expression | Leaf
_IDENTITIES = {And: Expression(And, frozenset()), Or: Expression(Or, frozenset())}
_ABSORBERS = {And: _IDENTITIES[Or], Or: _IDENTITIES[And]}


def build_table(
    predicate: Predicate, column_leaves: Iterable[tuple[Column, Sequence[Leaf]]]
) -> tuple[list[Variable], Cells] | None:
    """Return one dimension per variable, in canonical order; None if the table is too large."""
    variables: list[Variable] = []
    matches_by_leaf: dict[Predicate, list[tuple[int, Sequence[bool]]]] = defaultdict(list)
    for column, leaves in column_leaves:
        split_column = _split_codes if column.type == "codes" else _split_ranges
        for values in split_column(column, leaves):
            for leaf, matches in zip(leaves, zip(*values, strict=True), strict=True):
                matches_by_leaf[leaf].append((len(variables), matches))
            variables.append(Variable(column, list(values.values())))
            if prod(len(variable.values) for variable in variables) > _MAX_CELLS:
                return None
    indexes = np.indices([len(variable.values) for variable in variables], sparse=True)

    def evaluate_node(node: Predicate) -> Cells:
        if isinstance(node, Compound):
            terms = list(map(evaluate_node, node.terms))
        else:
            terms = [np.array(matches)[indexes[axis]] for axis, matches in matches_by_leaf[node]]
        cells: Cells = reduce(np.logical_and if isinstance(node, And) else np.logical_or, terms)
        return ~cells if isinstance(node, HasCode) and node.negated else cells

    cells = _merge_code_variables(variables, evaluate_node(predicate))
    order = sorted(range(len(variables)), key=lambda axis: _get_sort_key(variables[axis]))
    return [variables[axis] for axis in order], cells.transpose(order)


def _split_ranges(column: Column, leaves: Sequence[Leaf]) -> Iterator[dict[_Matches, Leaf]]:
    range_sets = [leaf for leaf in leaves if isinstance(leaf, RangeSet)]
    points = {x for leaf in range_sets for low, high in leaf.ranges for x in (low, high + 1)}
    null_matches = tuple(leaf.includes_null for leaf in range_sets)
    groups: dict[_Matches, list[tuple[int, int]]] = {null_matches: []} if column.nullable else {}
    for start, stop in pairwise(sorted(points | {column.minimum, column.maximum + 1})):
        matches = tuple(overlaps_range(leaf, start, start) for leaf in range_sets)
        groups.setdefault(matches, []).append((start, stop - 1))
    yield {
        key: build_range_set(column, group, key == null_matches) for key, group in groups.items()
    }


def _split_codes(column: Column, leaves: Sequence[Leaf]) -> Iterator[dict[_Matches, Leaf]]:
    """A prefix's variable stands for its unlisted codes, so that the variables are independent.

    Its leaf matches the listed ones too, which changes no result: every leaf that has the prefix
    matches a row with one of those anyway.
    """
    code_sets = [leaf for leaf in leaves if isinstance(leaf, HasCode)]
    groups: dict[_Matches, tuple[list[str], list[str]]] = defaultdict(lambda: ([], []))
    for code in {code for leaf in code_sets for code in leaf.codes}:
        groups[tuple(contains_code(leaf, code) for leaf in code_sets)][0].append(code)
    for prefix in {prefix for leaf in code_sets for prefix in leaf.prefixes}:
        groups[tuple(has_prefix(leaf.prefixes, prefix) for leaf in code_sets)][1].append(prefix)
    for matches, patterns in groups.items():
        present = build_code_set(column.name, *patterns)
        yield {(False,) * len(code_sets): complement_leaf(column, present), matches: present}


def _merge_code_variables(variables: list[Variable], cells: Cells) -> Cells:
    """Unite, in place, the code sets of a column of which it only matters whether a row has any."""
    for first, second in combinations(range(len(variables)), 2):
        (column, first_values), (other_column, second_values) = variables[first], variables[second]
        if column.type == "codes" and column is other_column:
            (_, only_second), (only_first, both) = np.moveaxis(cells, (first, second), (0, 1))
            if only_first.tobytes() == only_second.tobytes() == both.tobytes():
                (present,) = unite_leaves(column, [first_values[1], second_values[1]])
                variables[first] = Variable(column, [complement_leaf(column, present), present])
                del variables[second]
                return _merge_code_variables(variables, np.moveaxis(cells, second, 0)[0])
    return cells


def _get_sort_key(variable: Variable) -> tuple[int, str, Sequence[Sequence[str]]]:
    leaf = variable.values[-1]
    patterns = (leaf.codes, leaf.prefixes) if isinstance(leaf, HasCode) else ()
    return _TYPE_RANKS[variable.column.type], leaf.column, patterns


def expand_table(
    variables: Sequence[Variable], cells: Cells, count_work: Callable[[Variable], None]
) -> Term:
    """Return the Shannon expansion, with the terms that all branches share factored out."""
    terms: dict[tuple[int, bytes], Term] = {}

    def expand_cells(part: Cells) -> Term:
        if part.all() or not part.any():
            return _IDENTITIES[And if part.any() else Or]
        if (key := (part.ndim, part.tobytes())) not in terms:
            variable = variables[-part.ndim]
            count_work(variable)
            masks = [int.from_bytes(branch.tobytes()) for branch in part]
            branches = dict(zip(masks, map(expand_cells, part), strict=True))
            terms[key] = _join_branches(branches, lambda mask: _build_guard(variable, masks, mask))
        return terms[key]

    return expand_cells(cells)


def _build_guard(variable: Variable, masks: Sequence[int], mask: int) -> Term:
    """Return the test for the values whose branch is true wherever the branch `mask` is."""
    pairs = zip(variable.values, masks, strict=True)
    values = [value for value, other in pairs if mask & other == mask]
    if len(values) == len(masks):
        return _IDENTITIES[And]
    return unite_leaves(variable.column, values)[0]


def _join_branches(branches: dict[int, Term], build_guard: Callable[[int], Term]) -> Term:
    for operator in (And, Or):
        operands = {
            mask: _get_operands(operator, term)
            for mask, term in branches.items()
            if term != _ABSORBERS[operator]
        }
        if operands and (common := reduce(frozenset.intersection, operands.values())):
            remainders = {mask: _join_terms(operator, operands[mask] - common) for mask in operands}
            remainder = _join_branches(branches | remainders, build_guard)
            return _join_terms(operator, [*common, remainder])
    guarded = [_join_terms(And, [build_guard(mask), term]) for mask, term in branches.items()]
    return _join_terms(Or, guarded)


def _get_operands(operator: type[And] | type[Or], term: Term) -> frozenset[Term]:
    if isinstance(term, Expression) and term.operator is operator:
        return term.terms
    return frozenset([term])


def _join_terms(operator: type[And] | type[Or], terms: Iterable[Term]) -> Term:
    operands = frozenset(operand for term in terms for operand in _get_operands(operator, term))
    if _ABSORBERS[operator] in operands:
        return _ABSORBERS[operator]
    return next(iter(operands)) if len(operands) == 1 else Expression(operator, operands)
