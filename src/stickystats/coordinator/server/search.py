"""What a search of the catalogue matches: words, and filters in any equivalent spelling."""

from collections.abc import Iterable, Sequence
from hashlib import blake2b

import msgspec

from stickystats.query.errors import InvalidRequest
from stickystats.query.predicate import And, Predicate, format_predicate
from stickystats.query.request import Pooling, ReleaseRequest, canonicalize_request
from stickystats.query.schema import decode_schema
from stickystats.query.statistic import Statistic

Conjuncts = frozenset[bytes]  # The digest of each condition that a filter joins with AND.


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
    filters = {statistic.where for statistic in statistics}
    return SearchEntry("\n".join(descriptions).casefold(), frozenset(map(_hash_conjuncts, filters)))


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
