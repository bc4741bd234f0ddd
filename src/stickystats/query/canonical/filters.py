"""Encodes the canonical predicates of one request, and each distinct conjunct only once."""

from typing import NamedTuple

from stickystats.query.canonical.predicate import TRUE, And, Predicate, count_nodes
from stickystats.query.canonical.predicate_codec import encode_conjunction, encode_where
from stickystats.query.canonical.simplify import Simplifier


class Filter(NamedTuple):
    predicate: Predicate  # With category names.
    encoded: bytes  # The `where` of a definition; empty for TRUE.
    node_count: int


NO_FILTER = Filter(TRUE, b"", 0)


class FilterEncoder:
    def __init__(self, simplifier: Simplifier) -> None:
        self._simplifier = simplifier
        self._filters: dict[Predicate, Filter] = {}

    def encode_filter(self, predicate: Predicate) -> Filter:
        """`predicate` is simplified, and its category leaves still hold indexes."""
        if (result := self._filters.get(predicate)) is None:
            result = self._filters[predicate] = self._encode_uncached_filter(predicate)
        return result

    def _encode_uncached_filter(self, predicate: Predicate) -> Filter:
        if isinstance(predicate, And):
            terms, encodings, node_counts = zip(
                *map(self.encode_filter, predicate.terms), strict=True
            )
            return Filter(And(terms), encode_conjunction(encodings), 1 + sum(node_counts))
        named = self._simplifier.name_categories(predicate)
        return Filter(named, encode_where(named), count_nodes([named]))
