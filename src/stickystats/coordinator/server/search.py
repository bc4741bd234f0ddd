"""What a search of the catalogue matches: words, and filters in any equivalent spelling."""

from collections.abc import Iterable, Sequence
from hashlib import blake2b
from itertools import islice, product, starmap

import msgspec
from msgspec.structs import replace

from stickystats.query.errors import InvalidRequest
from stickystats.query.predicate import (
    And,
    CategorySet,
    HasCode,
    Or,
    Predicate,
    RangeSet,
    format_predicate,
)
from stickystats.query.request import Pooling, ReleaseRequest, canonicalize_request
from stickystats.query.schema import decode_schema
from stickystats.query.sets import build_code_set, contains_code, has_prefix
from stickystats.query.statistic import Statistic

Conjuncts = frozenset[bytes]  # The digest of each condition that a filter joins with AND.

# These bound the work on one filter. The normal form rewrites only small expressions.
_MAX_ALTERNATIVES = 16
_MAX_IMPLIED_CODE_SETS = 16


class SearchEntry(msgspec.Struct, frozen=True, array_like=True):
    """A release's case-folded descriptions, and its distinct filters."""

    text: str
    filters: frozenset[Conjuncts]


class Search(msgspec.Struct, frozen=True):
    """A release matches if it has all `words`, and one of its filters includes one of `filters`.

    `words` are case-folded. `filters` holds one canonical form per schema, or is empty.
    """

    words: tuple[str, ...] = ()
    filters: tuple[Conjuncts, ...] = ()

    def __bool__(self) -> bool:
        return bool(self.words or self.filters)

    def matches_entry(self, entry: SearchEntry) -> bool:
        return all(word in entry.text for word in self.words) and (
            not self.filters or any(item <= own for item in self.filters for own in entry.filters)
        )


def create_search_entry(
    statistics: Iterable[Statistic], descriptions: Iterable[str]
) -> SearchEntry:
    filters = map(_add_implied_conjuncts, {statistic.where for statistic in statistics})
    return SearchEntry("\n".join(descriptions).casefold(), frozenset(map(_hash_conjuncts, filters)))


def _add_implied_conjuncts(where: Predicate) -> And:
    """The normal form can move an AND-ed condition into every alternative of an OR."""
    terms = where.terms if isinstance(where, And) else (where,)
    implied: list[Predicate] = []
    for term in terms:
        if isinstance(term, Or):
            implied += _find_implied_sets(term).values()
            implied += _find_implied_code_sets(term)
    return And((*terms, *implied))


def _find_implied_code_sets(node: Predicate) -> list[HasCode]:
    """Return conditions on codes that hold for every row that `node` matches."""
    if isinstance(node, And):
        return [leaf for term in node.terms for leaf in _find_implied_code_sets(term)]
    if isinstance(node, Or) and len(node.terms) <= _MAX_ALTERNATIVES:
        implied, *branches = map(_find_implied_code_sets, node.terms)
        for leaves in branches:
            unions = filter(None, starmap(_unite_code_sets, product(implied, leaves)))
            implied = list(dict.fromkeys(islice(unions, _MAX_IMPLIED_CODE_SETS)))
        return implied
    return [node] if isinstance(node, HasCode) else []


def _unite_code_sets(first: HasCode, second: HasCode) -> HasCode | None:
    """Return one condition that each of `first` and `second` implies, if there is one."""
    if (first.column, first.negated) != (second.column, second.negated):
        return None
    codes, prefixes = [*first.codes, *second.codes], [*first.prefixes, *second.prefixes]
    for leaf in (first, second) if first.negated else ():  # Only what both exclude is excluded.
        codes = [code for code in codes if contains_code(leaf, code)]
        prefixes = [prefix for prefix in prefixes if has_prefix(leaf.prefixes, prefix)]
    return replace(build_code_set(first.column, codes, prefixes), negated=first.negated)


def _find_implied_sets(node: Predicate) -> dict[str, RangeSet | CategorySet]:
    """Return, by column, a set that contains the value of every row that `node` matches."""
    if isinstance(node, And):
        terms = sorted(node.terms, key=lambda term: not isinstance(term, Or))  # A leaf overrides.
        return {name: leaf for term in terms for name, leaf in _find_implied_sets(term).items()}
    if isinstance(node, Or):
        branches = list(map(_find_implied_sets, node.terms))
        names = set(branches[0]).intersection(*branches)
        return {name: _unite_sets([branch[name] for branch in branches]) for name in names}
    return {node.column: node} if isinstance(node, RangeSet | CategorySet) else {}


def _unite_sets(leaves: Sequence[RangeSet | CategorySet]) -> RangeSet | CategorySet:
    """Unlike `sets.unite_leaves`, this needs no schema, and takes categories by name."""
    union = replace(leaves[0], includes_null=any(leaf.includes_null for leaf in leaves))
    if isinstance(union, CategorySet):
        values = {x for leaf in leaves if isinstance(leaf, CategorySet) for x in leaf.values}
        return replace(union, values=tuple(sorted(values)))
    ranges: list[tuple[int, int]] = []
    for low, high in sorted(
        x for leaf in leaves if isinstance(leaf, RangeSet) for x in leaf.ranges
    ):
        if ranges and low <= ranges[-1][1] + 1:
            ranges[-1] = (ranges[-1][0], max(ranges[-1][1], high))
        else:
            ranges.append((low, high))
    return replace(union, ranges=tuple(ranges))


def _hash_conjuncts(where: Predicate) -> Conjuncts:
    texts = map(format_predicate, where.terms if isinstance(where, And) else [where])
    return frozenset(blake2b(text.encode(), digest_size=8).digest() for text in texts)


def canonicalize_filter(where: str, schemas: Sequence[tuple[bytes, int]]) -> tuple[Conjuncts, ...]:
    """Return `Search.filters`, given each schema with the form version of its lineage.

    Raises InvalidRequest unless `where` is valid in some schema.
    """
    filters, errors = [], []
    for encoded_schema, form_version in schemas:
        schema, pooling = decode_schema(encoded_schema), Pooling("epsilon", 1, None, form_version)
        fields = {"kind": "count", "where": where, "epsilon": 1}
        try:
            (statistic,) = canonicalize_request(
                ReleaseRequest(dataset=schema.dataset, statistics=[fields]), schema, pooling
            )
        except InvalidRequest as error:
            errors.append(str(error).removeprefix("statistics[0]: "))
        else:
            filters.append(_hash_conjuncts(statistic.where))
    if not filters:
        raise InvalidRequest(errors[0] if errors else "where: the network has no dataset")
    return tuple(filters)
