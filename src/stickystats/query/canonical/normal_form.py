"""Gives small equivalent filters one form, however they are written. Frozen by golden vectors.

`simplify.py` finds a unique form only where the conditions are independent. Here each group of
related conditions is replaced by an expression that depends on its truth table alone.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import islice

from msgspec.structs import replace

from stickystats.query.canonical.decision_table import (
    Expression,
    Term,
    Variable,
    build_table,
    expand_table,
)
from stickystats.query.canonical.form_version import ORIGINAL_FORM_VERSION
from stickystats.query.canonical.predicate import (
    Compound,
    HasCode,
    Predicate,
    RangeSet,
    iterate_leaves,
)
from stickystats.query.canonical.sets import Leaf, build_code_set, count_items
from stickystats.query.canonical.simplify import Simplifier
from stickystats.query.schema.model import Column

# A group or a result above these limits keeps its simplified form. Changing one changes identities.
_MAX_LEAVES = 48
_MAX_CODE_PATTERNS = 2000
# A whole filter may have `_MAX_ITEMS` ranges and patterns, or `_MAX_ADDED_ITEMS` more than it had.
_MAX_ITEMS = 2000
_MAX_ADDED_ITEMS = 100
_STEPS_PER_BRANCH = 16


class Normalizer:
    """Normalizes the predicates of one request, under the simplifier's limit on the total work."""

    def __init__(self, simplifier: Simplifier, form_version: int) -> None:
        self._form_version = form_version
        self._simplifier = simplifier
        self._results: dict[tuple[Predicate, str | None], Predicate] = {}
        self._reduced_nodes: dict[Predicate, Predicate] = {}

    def normalize_predicate(self, predicate: Predicate, non_null_name: str | None) -> Predicate:
        """`predicate` is simplified. Rows with a null in column `non_null_name` do not matter."""
        while non_null_name is not None:
            column = self._simplifier.schema.get_column(non_null_name)
            previous, predicate = predicate, self._simplifier.assume_not_null(predicate, column)
            # A pass can merge two leaves into `IS NOT NULL`, which the next pass removes.
            if predicate == previous or self._form_version == ORIGINAL_FORM_VERSION:
                break
        if self._form_version == ORIGINAL_FORM_VERSION:
            return predicate
        result = self._normalize_node(predicate, non_null_name)
        if result == predicate:
            return predicate
        step_count = self._simplifier.step_count
        result = self._simplifier.simplify_predicate(result, self._reduced_nodes)
        # As in `_add_steps`, this work is not proportional to the text.
        self._simplifier.raise_step_limit(self._simplifier.step_count - step_count)
        return predicate if _exceeds_filter_limits(result, predicate) else result

    def _normalize_node(self, node: Predicate, non_null_name: str | None) -> Predicate:
        if (result := self._results.get((node, non_null_name))) is None:
            result = self._results[node, non_null_name] = self._rebuild_node(node, non_null_name)
        return result

    def _rebuild_node(self, node: Predicate, non_null_name: str | None) -> Predicate:
        leaves_by_column: dict[str, list[Leaf]] = defaultdict(list)
        for leaf in iterate_leaves(node):
            assert isinstance(leaf, Leaf)
            leaves_by_column[leaf.column].append(leaf)
        if not any(_needs_table(leaves, non_null_name) for leaves in leaves_by_column.values()):
            return node
        if isinstance(node, Compound) and len(groups := _group_terms(node.terms)) > 1:
            parts = [type(node)(tuple(group)) if group[1:] else group[0] for group in groups]
            terms = [self._normalize_node(part, non_null_name) for part in parts]
            return node if terms == parts else type(node)(tuple(terms))
        if sum(map(len, leaves_by_column.values())) > _MAX_LEAVES:
            return node
        column_leaves: list[tuple[Column, Sequence[Leaf]]] = []
        for name, leaves in leaves_by_column.items():
            self._add_steps(len(leaves) * sum(map(count_items, leaves)))
            column = self._simplifier.schema.get_column(name)
            column = replace(column, nullable=False) if name == non_null_name else column
            column_leaves.append((column, list(dict.fromkeys(leaves))))
        if (table := build_table(node, column_leaves)) is None:
            return node
        term = expand_table(*table, self._count_expansion)
        return _convert_term(term) if _is_within_limits(term) else node

    def _count_expansion(self, variable: Variable) -> None:
        item_count = sum(map(count_items, variable.values))
        self._add_steps(len(variable.values) * (_STEPS_PER_BRANCH + item_count))

    def _add_steps(self, step_count: int) -> None:
        self._simplifier.raise_step_limit(step_count)  # A table is not proportional to its text.
        self._simplifier.add_steps(step_count)


def _needs_table(leaves: Sequence[Leaf], non_null_name: str | None) -> bool:
    """Return whether the `leaves` of one column are related, or match a null that cannot occur."""
    first = leaves[0]
    if isinstance(first, RangeSet):
        return len(leaves) > 1 or (first.includes_null and first.column == non_null_name)
    if len(leaves) == 1:
        return False
    code_sets = [leaf for leaf in leaves if isinstance(leaf, HasCode)]
    codes = [code for leaf in code_sets for code in leaf.codes]
    prefixes = [prefix for leaf in code_sets for prefix in leaf.prefixes]
    return count_items(build_code_set(first.column, codes, prefixes)) < len(codes) + len(prefixes)


def _group_terms(terms: Sequence[Predicate]) -> list[list[Predicate]]:
    """Return the smallest groups of `terms` that share no column, by union-find."""
    parents: dict[str, str] = {}

    def find_root(name: str) -> str:
        while (parent := parents.setdefault(name, name)) != name:
            parents[name], name = parents[parent], parent
        return name

    term_names = [[leaf.column for leaf in iterate_leaves(term)] for term in terms]
    for first, *others in term_names:
        for name in others:
            parents[find_root(name)] = find_root(first)
    groups = defaultdict(list)
    for term, names in zip(terms, term_names, strict=True):
        groups[find_root(names[0])].append(term)
    return list(groups.values())


def _iterate_term_leaves(term: Term) -> Iterator[Leaf]:
    if isinstance(term, Expression):
        for operand in term.terms:
            yield from _iterate_term_leaves(operand)
    else:
        yield term


def _is_within_limits(term: Term) -> bool:
    leaves = list(islice(_iterate_term_leaves(term), _MAX_LEAVES + 1))
    pattern_count = sum(count_items(leaf) for leaf in leaves if isinstance(leaf, HasCode))
    return len(leaves) <= _MAX_LEAVES and pattern_count <= _MAX_CODE_PATTERNS


def _exceeds_filter_limits(result: Predicate, source: Predicate) -> bool:
    """An expansion repeats leaves, so groups within their own limits can exceed a filter's."""
    (item_count, pattern_count), (source_item_count, _) = map(_measure_filter, (result, source))
    max_item_count = max(_MAX_ITEMS, source_item_count + _MAX_ADDED_ITEMS)
    return pattern_count > _MAX_CODE_PATTERNS or item_count > max_item_count


def _measure_filter(predicate: Predicate) -> tuple[int, int]:
    """Return the number of ranges and code patterns, and that of code patterns alone."""
    leaves = [leaf for leaf in iterate_leaves(predicate) if isinstance(leaf, Leaf)]
    code_sets = [leaf for leaf in leaves if isinstance(leaf, HasCode)]
    return sum(map(count_items, leaves)), sum(map(count_items, code_sets))


def _convert_term(term: Term) -> Predicate:
    if isinstance(term, Expression):
        return term.operator(tuple(map(_convert_term, term.terms)))
    return term
