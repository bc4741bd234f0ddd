"""Decides whether a predicate implies a small condition, by a truth table of its columns."""

from collections import defaultdict
from itertools import islice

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
from stickystats.query.canonical.sets import Leaf
from stickystats.query.canonical.simplify import Simplifier
from stickystats.query.canonical.truth_table import MAX_LEAVES, find_constant
from stickystats.query.schema.model import Column, Schema


def fits_truth_table(predicate: Predicate) -> bool:
    return next(islice(iterate_leaves(predicate), MAX_LEAVES, None), None) is None


def implies_condition(premise: Predicate, condition: Predicate, schema: Schema) -> bool:
    """Return whether each row that matches `premise` matches `condition`; False if undecided.

    `condition` is canonical, and `premise` is a result of `project_predicate`. `schema` needs only
    the columns of `condition`.
    """
    if isinstance(premise, Constant) or isinstance(condition, Constant):
        return False
    simplifier = Simplifier(schema)
    negation = simplifier.negate_predicate(simplifier.index_categories(condition))
    counterexample = And((simplifier.index_categories(premise), negation))
    leaves_by_column: dict[str, list[Leaf]] = defaultdict(list)
    for leaf in dict.fromkeys(iterate_leaves(counterexample)):
        assert isinstance(leaf, Leaf)
        leaves_by_column[leaf.column].append(leaf)
    return find_constant(counterexample, leaves_by_column, schema) == FALSE


def project_predicate(node: Predicate, schema: Schema) -> Predicate:
    """Replace each leaf that `schema` cannot express by TRUE, which can only add rows."""
    if isinstance(node, Constant):
        return node
    if not isinstance(node, Compound):
        is_valid = schema.has_column(node.column) and _fits_column(
            node, schema.get_column(node.column)
        )
        return node if is_valid else TRUE
    terms = [project_predicate(term, schema) for term in node.terms]
    kept_terms = tuple(term for term in terms if term != TRUE)
    is_true = not kept_terms or (isinstance(node, Or) and TRUE in terms)
    return TRUE if is_true else type(node)(kept_terms)


def _fits_column(leaf: RangeSet | CategorySet | HasCode, column: Column) -> bool:
    if isinstance(leaf, HasCode):
        return column.type == "codes"
    if leaf.includes_null and not column.nullable:
        return False
    if isinstance(leaf, CategorySet):
        return column.type == "category" and column.value_indexes.keys() >= set(leaf.values)
    return (leaf.type, leaf.scale) == (column.type, column.scale) and all(
        column.minimum <= low and high <= column.maximum for low, high in leaf.ranges
    )
