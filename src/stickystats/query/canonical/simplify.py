"""Rewrites a two-valued predicate to its canonical form. The result is frozen by golden vectors.

Pass 1 is structural: flatten, fold constants, merge the sets on one column, remove duplicates and
sort. Pass 2 depends only on the result of pass 1. Bottom-up, and to a fixed point at each node, it
replaces conditions that their siblings decide, factors out common terms, and folds small
tautologies and contradictions. Every rewrite removes a leaf, so it terminates.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import islice
from typing import Any

from stickystats.query import limits
from stickystats.query.canonical.predicate import (
    FALSE,
    TRUE,
    And,
    CategorySet,
    Compound,
    Constant,
    HasCode,
    Or,
    Predicate,
    RangeSet,
    iterate_leaves,
)
from stickystats.query.canonical.sets import (
    Leaf,
    are_disjoint,
    are_independent_code_sets,
    build_range_set,
    complement_leaf,
    count_items,
    covers_patterns,
    intersect_leaves,
    unite_leaves,
)
from stickystats.query.canonical.truth_table import MAX_LEAVES, find_constant
from stickystats.query.errors import TooLarge
from stickystats.query.schema.model import Column, Schema

_LEAF_TYPES = frozenset((RangeSet, HasCode))
_Operator = type[And] | type[Or]
_Cache = dict[Predicate, Predicate] | None
# Leaves that are known to be true, by column.
_Facts = dict[str, list[Leaf]]

# Each leaf is compared with each fact on its column, so a column with more facts contributes
# none. This limit is part of the canonical form.
_MAX_FACTS_PER_COLUMN = 32
# Up to this many leaves are compared in pairs without counting steps.
_MAX_PAIRWISE_LEAVES = 4
# The cost of visiting a node, relative to visiting one of its ranges or code patterns.
_STEPS_PER_NODE = 4
_NAMES_PER_STEP = 4


class Simplifier:
    """Simplifies the predicates of one request, under one limit on the total work."""

    def __init__(
        self, schema: Schema, max_step_count: int = limits.MAX_CANONICALIZATION_STEPS
    ) -> None:
        self.schema = schema
        self.step_count = 0
        self._max_step_count = max_step_count
        self._step_limit = min(limits.BASE_CANONICALIZATION_STEPS, max_step_count)
        self._conjunctions: dict[tuple[Leaf, ...], tuple[Predicate, ...]] = {}

    def raise_step_limit(self, step_count: int) -> None:
        self._step_limit = min(self._step_limit + step_count, self._max_step_count)

    def add_steps(self, step_count: int) -> None:
        self.step_count += step_count
        if self.step_count > self._step_limit:
            raise TooLarge(
                "the request's conditions are too complex: canonicalizing them takes more than "
                f"{self._step_limit:,} steps; split or simplify the request"
            )

    def simplify_predicate(self, predicate: Predicate, cache: _Cache = None) -> Predicate:
        """With a `cache`, a subtree that an earlier call had takes no steps in pass 2."""
        if isinstance(predicate, And) and _LEAF_TYPES.issuperset(map(type, predicate.terms)):
            return self._simplify_by_column(predicate)
        return self._reduce_tree(self._merge_tree(predicate), cache)

    def assume_not_null(self, predicate: Predicate, column: Column) -> Predicate:
        """Simplify a canonical predicate further, for the rows in which `column` is not null."""
        fact = build_range_set(column, [(column.minimum, column.maximum)])
        return self._apply_facts(predicate, {column.name: [fact]})

    def negate_predicate(self, node: Predicate) -> Predicate:
        """Return the predicate that matches exactly the rows that `node` does not."""
        if isinstance(node, Compound):
            return _get_dual(type(node))(tuple(map(self.negate_predicate, node.terms)))
        if isinstance(node, Constant):
            return Constant(not node.value)
        assert not isinstance(node, CategorySet)
        return self._complement_leaf(node)

    def name_categories(self, node: Predicate) -> Predicate:
        """Replace category indexes with names. This is the last step of canonicalization."""
        if isinstance(node, Compound):
            return type(node)(tuple(map(self.name_categories, node.terms)))
        if not (isinstance(node, RangeSet) and node.type == "category"):
            return node
        values = self.schema.get_column(node.column).values
        names = [name for low, high in node.ranges for name in values[low : high + 1]]
        step_count = sum(map(len, names))
        self.raise_step_limit(step_count)  # This work depends on the schema, not on the request.
        self.add_steps(step_count)
        return CategorySet(node.column, tuple(sorted(names)), node.includes_null)

    def index_categories(self, node: Predicate) -> Predicate:
        """The inverse of `name_categories`. It omits the names that the schema lacks."""
        self.add_steps(1)
        if isinstance(node, Compound):
            return type(node)(tuple(map(self.index_categories, node.terms)))
        if not isinstance(node, CategorySet):
            return node
        column = self.schema.get_column(node.column)
        self.add_steps(len(node.values) // _NAMES_PER_STEP)
        indexes = map(column.value_indexes.get, node.values)
        ranges = [(index, index) for index in indexes if index is not None]
        return build_range_set(column, ranges, node.includes_null)

    def _simplify_by_column(self, node: And) -> Predicate:
        """In a conjunction of leaves, no rule relates two columns, and terms sort by column."""
        terms: list[Predicate] = []
        for _, leaves in sorted(_group_leaves(node.terms).items()):
            key = tuple(leaves)
            if len(key) > 1:  # For hashing: a short comparison can stand for thousands of ranges.
                self.add_steps(sum(map(count_items, key)))
            if (column_terms := self._conjunctions.get(key)) is None:
                column_terms = self._conjunctions[key] = self._simplify_column(key)
            if column_terms and column_terms[0] is FALSE:
                return FALSE
            terms += column_terms
        if len(terms) < 2:
            return terms[0] if terms else TRUE
        return And(tuple(terms))

    def _simplify_column(self, leaves: tuple[Leaf, ...]) -> tuple[Predicate, ...]:
        """Return the terms of the conjunction of `leaves`: none for TRUE, and FALSE as itself."""
        if len(leaves) == 1:
            result = self._fold_leaf(leaves[0])
        elif len(leaves) <= _MAX_PAIRWISE_LEAVES and are_independent_code_sets(leaves):
            return tuple(sorted(leaves, key=self._get_sort_key))
        else:
            result = self._reduce_node(self._merge_tree(And(leaves)))
        if isinstance(result, Constant):
            return () if result.value else (FALSE,)
        return _get_operands(And, result)

    def _merge_tree(self, node: Predicate) -> Predicate:
        if isinstance(node, Compound):
            return self._merge_terms(type(node), list(map(self._merge_tree, node.terms)))
        return self._fold_leaf(node)

    def _reduce_tree(self, node: Predicate, cache: _Cache) -> Predicate:
        if not isinstance(node, Compound):
            return node
        if cache and (cached := cache.get(node)) is not None:
            return cached
        terms = tuple([self._reduce_tree(term, cache) for term in node.terms])
        result = self._reduce_node(
            node if terms == node.terms else self._merge_terms(type(node), terms)
        )
        if cache is not None:
            cache[node] = result
        return result

    def _fold_leaf(self, node: Predicate) -> Predicate:
        if not isinstance(node, RangeSet):
            return node
        if not node.ranges and not node.includes_null:
            return FALSE
        column = self.schema.get_column(node.column)
        has_all_values = node.ranges == ((column.minimum, column.maximum),)
        return TRUE if has_all_values and node.includes_null == column.nullable else node

    def _complement_leaf(self, leaf: Leaf) -> Leaf:
        self.add_steps(_STEPS_PER_NODE + count_items(leaf))
        return complement_leaf(self.schema.get_column(leaf.column), leaf)

    def _merge_terms(self, operator: _Operator, terms: Iterable[Predicate]) -> Predicate:
        """Apply pass 1 to one node, whose `terms` are already merged."""
        identity, absorbing = (TRUE, FALSE) if operator is And else (FALSE, TRUE)
        flat_terms: list[Predicate] = []
        for term in terms:
            flat_terms += term.terms if isinstance(term, operator) else (term,)
        self.add_steps(_STEPS_PER_NODE * len(flat_terms))
        merged: set[Predicate] = set()
        leaves_by_column: _Facts = {}
        for term in flat_terms:
            if isinstance(term, Leaf):
                leaves_by_column.setdefault(term.column, []).append(term)
            else:
                merged.add(term)
        for name, leaves in leaves_by_column.items():
            merged.update(self._merge_leaves(operator, name, leaves) if leaves[1:] else leaves)
        merged.discard(identity)
        if absorbing in merged:
            return absorbing
        if len(merged) < 2:
            return merged.pop() if merged else identity
        return operator(tuple(sorted(merged, key=self._get_sort_key)))

    def _merge_leaves(self, operator: _Operator, name: str, leaves: list[Leaf]) -> list[Predicate]:
        self.add_steps(sum(map(count_items, leaves)))
        column = self.schema.get_column(name)
        if operator is Or:
            return list(map(self._fold_leaf, unite_leaves(column, leaves)))
        return list(map(self._fold_leaf, intersect_leaves(column, leaves)))

    def _get_sort_key(self, node: Predicate) -> tuple[Any, ...]:
        if isinstance(node, RangeSet):
            return (0, node.column, node.ranges, node.includes_null)
        if isinstance(node, HasCode):
            return (0, node.column, node.negated, node.codes, node.prefixes)
        assert isinstance(node, Compound)
        self.add_steps(len(node.terms))
        return (1, *map(self._get_sort_key, node.terms))

    def _reduce_node(self, node: Predicate) -> Predicate:
        """Apply pass 2 to one merged node, whose terms are already reduced."""
        while isinstance(node, Compound):
            terms = self._apply_siblings(node)
            if terms == node.terms:
                terms = self._factor_terms(node)
            if terms == node.terms:
                return self._fold_by_truth_table(node)
            node = self._merge_terms(type(node), terms)
        return node

    def _apply_siblings(self, node: Compound) -> tuple[Predicate, ...]:
        """A term matters only if its sibling leaves are all true (AND) or all false (OR)."""
        siblings = _group_leaves(node.terms)
        if len(siblings) == len(node.terms):
            return node.terms
        is_conjunction = isinstance(node, And)
        facts = {
            name: leaves if is_conjunction else list(map(self._complement_leaf, leaves))
            for name, leaves in siblings.items()
            if len(leaves) <= _MAX_FACTS_PER_COLUMN
        }
        terms = []
        for term in node.terms:
            if not isinstance(term, Leaf):
                term = self._apply_facts(term, facts)
            elif term.column in facts:
                other_facts = list(facts[term.column])
                del other_facts[siblings[term.column].index(term)]
                term = self._decide_leaf(term, other_facts)
            terms.append(term)
        return tuple(terms)

    def _apply_facts(self, node: Predicate, facts: _Facts) -> Predicate:
        if isinstance(node, Leaf):
            return self._decide_leaf(node, facts.get(node.column, ()))
        if not isinstance(node, Compound):
            return node
        self.add_steps(_STEPS_PER_NODE * len(node.terms))
        terms = tuple([self._apply_facts(term, facts) for term in node.terms])
        if terms == node.terms:
            return node
        return self._reduce_node(self._merge_terms(type(node), terms))

    def _decide_leaf(self, leaf: Leaf, facts: Sequence[Leaf]) -> Predicate:
        if isinstance(leaf, HasCode):
            return self._decide_code_set(leaf, facts)
        for fact in facts:
            if are_disjoint(fact, leaf):
                return FALSE
            if are_disjoint(fact, self._complement_leaf(leaf)):
                return TRUE
        return leaf

    def _decide_code_set(self, leaf: HasCode, facts: Sequence[Leaf]) -> Predicate:
        item_count = count_items(leaf)
        for fact in facts:
            assert isinstance(fact, HasCode)
            if covers_patterns(fact, leaf) if fact.negated else covers_patterns(leaf, fact):
                return Constant(fact.negated == leaf.negated)
            fact_step_count = 0 if fact.negated else min(count_items(fact), 8 * item_count)
            self.add_steps(_STEPS_PER_NODE + item_count + fact_step_count)
        return leaf

    def _factor_terms(self, node: Compound) -> tuple[Predicate, ...]:
        """Rewrite (A AND B) OR (A AND C) as A AND (B OR C), and its dual."""
        operator, dual = type(node), _get_dual(type(node))
        nested = [term for term in node.terms if isinstance(term, Compound)]
        if len(nested) < 2:
            return node.terms
        common = set(nested[0].terms).intersection(*(term.terms for term in nested[1:]))
        if not common:
            return node.terms
        remainders = [
            self._build_node(dual, [inner for inner in term.terms if inner not in common])
            for term in nested
        ]
        factored = self._build_node(dual, [*common, self._build_node(operator, remainders)])
        return (*(term for term in node.terms if isinstance(term, Leaf)), factored)

    def _build_node(self, operator: _Operator, terms: Sequence[Predicate]) -> Predicate:
        return self._reduce_node(self._merge_terms(operator, terms))

    def _fold_by_truth_table(self, node: Compound) -> Predicate:
        if isinstance(node.terms[-1], Leaf):  # Nested terms sort last.
            return node
        leaves = list(islice(iterate_leaves(node), MAX_LEAVES + 1))
        leaves_by_column = _group_leaves(leaves)
        if len(leaves) > MAX_LEAVES or not _has_opposing_leaves(leaves_by_column):
            return node
        for group in leaves_by_column.values():
            self.add_steps(len(group) * (64 + sum(map(count_items, group))))
        return find_constant(node, leaves_by_column, self.schema) or node


def _get_dual(operator: _Operator) -> _Operator:
    return Or if operator is And else And


def _get_operands(operator: _Operator, term: Predicate) -> tuple[Predicate, ...]:
    return term.terms if isinstance(term, operator) else (term,)


def _group_leaves(terms: Iterable[Predicate]) -> dict[str, list[Leaf]]:
    leaves_by_column = defaultdict(list)
    for term in terms:
        if isinstance(term, Leaf):
            leaves_by_column[term.column].append(term)
    return leaves_by_column


def _has_opposing_leaves(leaves_by_column: dict[str, list[Leaf]]) -> bool:
    """A predicate can be constant only if some column has two leaves that can disagree."""
    return any(
        len({leaf.negated if isinstance(leaf, HasCode) else leaf for leaf in leaves}) > 1
        for leaves in leaves_by_column.values()
    )
