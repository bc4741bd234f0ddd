"""What a search of the catalogue matches: words, and filters in any equivalent spelling."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from hashlib import blake2b

import msgspec
from msgspec.structs import replace

from stickystats.coordinator.server.event_conditions import (
    decode_derived_nodes,
    hash_event_conditions,
)
from stickystats.query.canonical.implication import (
    fits_truth_table,
    implies_condition,
    project_predicate,
)
from stickystats.query.canonical.normal_form import Normalizer
from stickystats.query.canonical.predicate import (
    TRUE,
    And,
    Or,
    Predicate,
    format_predicate,
    iterate_leaves,
)
from stickystats.query.canonical.predicate_codec import PredicateDecoder, encode_where
from stickystats.query.errors import InvalidRequest
from stickystats.query.events.compiler import Compiler
from stickystats.query.events.graph import Graph
from stickystats.query.events.nodes import Node
from stickystats.query.limits import MAX_CANONICALIZATION_STEPS
from stickystats.query.schema.model import Schema, decode_schema
from stickystats.query.scopes import ColumnScope, EventScope, Scope
from stickystats.query.statistics.model import Statistic

# A truth table's work is `_TABLE_WORK` plus the encoded size of its two predicates.
_TABLE_WORK = 256
MAX_TABLE_WORK = 2 << 20  # Per entry. A scan of the index also ends once it has done this much.


class _SavedFilter(msgspec.Struct, frozen=True, array_like=True):
    digests: frozenset[bytes]  # Of each condition that the filter joins with AND.
    disjunctions: tuple[bytes, ...]  # The JSON of those conditions that are small ORs.
    conjunction: bytes  # The JSON of the whole filter if it is a small AND with an OR, or empty.
    measured_column: str | None  # Of a mean or variance, whose filter assumes that it is not null.


class SearchEntry(msgspec.Struct, frozen=True, array_like=True):
    """A release's case-folded descriptions, and its distinct filters."""

    text: str
    filters: frozenset[_SavedFilter]


class _Condition(msgspec.Struct, frozen=True, eq=False):
    digest: bytes
    event_digests: frozenset[bytes]  # Unless empty, these together are equivalent to `digest`.
    predicate: Predicate
    schema: Schema  # With only the columns of `predicate`.
    table_work: int | None  # None if `predicate` is too large for a truth table.


class SchemaVersion(msgspec.Struct, frozen=True):
    dataset: str
    number: int

    def includes_version(self, other: "SchemaVersion") -> bool:
        """Return whether this schema allows every row that `other` allows."""
        return self.dataset == other.dataset and self.number >= other.number


class SearchedFilter(msgspec.Struct, frozen=True):
    """With `measured_column`, it applies only to the means and variances of that column."""

    conditions: tuple[_Condition, ...]
    measured_column: str | None
    version: SchemaVersion  # `conditions` omits what holds for every row of this schema.


class Search(msgspec.Struct, frozen=True):
    """A release matches if it has all `words`, and one of its filters includes one of `filters`.

    `words` are case-folded. `filters` holds the canonical forms of one filter, or is empty.
    """

    words: tuple[str, ...] = ()
    filters: tuple[SearchedFilter, ...] = ()

    def __bool__(self) -> bool:
        return bool(self.words or self.filters)

    def matches_entry(self, entry: SearchEntry, version: SchemaVersion | None = None) -> bool:
        return EntryMatcher(self).matches_entry(entry, version)


class EntryMatcher:
    """Matches a series of entries. It builds each truth table once, and counts that work."""

    def __init__(self, search: Search) -> None:
        self._search = search
        self._implications: dict[tuple[bytes, _Condition], bool] = {}
        self.table_work = self._work_limit = 0

    def matches_entry(self, entry: SearchEntry, version: SchemaVersion | None) -> bool:
        """`version` is the oldest schema that the entry can have, or None for any schema."""
        words, filters = self._search.words, self._search.filters
        self._work_limit = self.table_work + MAX_TABLE_WORK
        return all(word in entry.text for word in words) and (
            not filters
            or any(
                self._includes_filter(own, item)
                for item in filters
                if version is None or item.version.includes_version(version)
                for own in entry.filters
            )
        )

    def _includes_filter(self, saved: _SavedFilter, searched: SearchedFilter) -> bool:
        """The normal form merges related conditions into one OR, which then implies each."""
        if searched.measured_column not in (None, saved.measured_column):
            return False
        for condition in searched.conditions:
            if condition.digest in saved.digests:
                continue
            if condition.event_digests and condition.event_digests <= saved.digests:
                continue
            premises = saved.disjunctions
            if saved.conjunction and isinstance(condition.predicate, Or):
                premises += (saved.conjunction,)  # A part of the OR can be factored out.
            if not (premises and any(self._implies_condition(it, condition) for it in premises)):
                return False
        return True

    def _implies_condition(self, encoded_premise: bytes, condition: _Condition) -> bool:
        if (key := (encoded_premise, condition)) not in self._implications:
            if condition.table_work is None or self.table_work >= self._work_limit:
                return False
            premise = PredicateDecoder().decode_canonical_node(encoded_premise, 1)
            premise = project_predicate(premise, condition.schema)
            condition_work = _TABLE_WORK if premise == TRUE else condition.table_work
            self.table_work += condition_work + len(encoded_premise)
            result = implies_condition(premise, condition.predicate, condition.schema)
            self._implications[key] = result
        return self._implications[key]


def create_search_entry(
    statistics: Sequence[Statistic], descriptions: Iterable[str]
) -> SearchEntry:
    pairs = {(item.where, item.measure.column if item.measure else None) for item in statistics}
    derived_nodes = decode_derived_nodes(statistics)
    filters = frozenset(_create_saved_filter(*pair, derived_nodes) for pair in pairs)
    return SearchEntry("\n".join(descriptions).casefold(), filters)


def _create_saved_filter(
    where: Predicate, measured_column: str | None, derived_nodes: Mapping[str, Node]
) -> _SavedFilter:
    terms = _list_conjuncts(where)
    disjunctions = [term for term in terms if isinstance(term, Or) and fits_truth_table(term)]
    digests = frozenset(map(_hash_condition, terms))
    if derived_nodes:
        digests = digests.union(*[hash_event_conditions(term, derived_nodes) for term in terms])
    needs_conjunction = disjunctions and isinstance(where, And) and fits_truth_table(where)
    conjunction = encode_where(where) if needs_conjunction else b""
    encoded_disjunctions = tuple(map(encode_where, disjunctions))
    return _SavedFilter(digests, encoded_disjunctions, conjunction, measured_column)


def _list_conjuncts(where: Predicate) -> tuple[Predicate, ...]:
    return where.terms if isinstance(where, And) else (where,)


def _hash_condition(condition: Predicate) -> bytes:
    return blake2b(format_predicate(condition).encode(), digest_size=8).digest()


def _create_condition(term: Predicate, scope: Scope, measured_column: str | None) -> _Condition:
    schema = scope.simplifier.schema
    columns = tuple(
        replace(column, nullable=column.nullable and column.name != measured_column)
        for column in map(schema.get_column, {leaf.column for leaf in iterate_leaves(term)})
    )
    table_work = _TABLE_WORK + len(encode_where(term)) if fits_truth_table(term) else None
    projected_schema = Schema(schema.dataset, schema.key, columns)
    event_digests = hash_event_conditions(term, scope.derived_nodes)
    return _Condition(_hash_condition(term), event_digests, term, projected_schema, table_work)


def _build_predicate(where: str, schema: Schema) -> tuple[Predicate, Scope]:
    """As in a request, but releases keep their codes, so none is validated."""
    scope: Scope = ColumnScope(schema, None, MAX_CANONICALIZATION_STEPS, validates_codes=False)
    try:
        scope.parse_condition(where)
        return scope.build_predicate(where), scope
    except InvalidRequest:
        if not schema.tables:
            raise
    scope = EventScope(Compiler(Graph(schema, None), {}, {}, validates_codes=False))
    return scope.build_predicate(where), scope


def _iterate_forms(
    where: str, schema: Schema, form_version: int, version: SchemaVersion
) -> Iterator[SearchedFilter]:
    """Yield the form of `where` in a count, and in a mean of each nullable column that it tests."""
    predicate, scope = _build_predicate(where, schema)
    simplifier = scope.simplifier
    schema = simplifier.schema  # It also has the derived columns.
    normalizer = Normalizer(simplifier, form_version)
    columns = map(schema.get_column, {leaf.column for leaf in iterate_leaves(predicate)})
    names = [item.name for item in columns if item.nullable and item.type in ("integer", "decimal")]
    for name in (None, *names):
        form = simplifier.name_categories(normalizer.normalize_predicate(predicate, name))
        terms = () if name and form == TRUE else _list_conjuncts(form)
        conditions = tuple(_create_condition(term, scope, name) for term in terms)
        yield SearchedFilter(conditions, name, version)


def canonicalize_filter(
    where: str, schemas: Sequence[tuple[bytes, int]]
) -> tuple[SearchedFilter, ...]:
    """Return `Search.filters`, given each schema with the form version of its lineage.

    `schemas` has every version of each of its datasets, newest first. Raises InvalidRequest unless
    `where` is valid in some schema.
    """
    filters: list[SearchedFilter] = []
    errors = []
    pairs = [(decode_schema(encoded), form_version) for encoded, form_version in schemas]
    remaining_counts = Counter(schema.dataset for schema, _ in pairs)
    for schema, form_version in pairs:
        version = SchemaVersion(schema.dataset, remaining_counts[schema.dataset])
        remaining_counts[schema.dataset] -= 1
        try:
            filters.extend(_iterate_forms(where, schema, form_version, version))
        except InvalidRequest as error:
            errors.append(error)
    if not filters:
        raise InvalidRequest(f"where: {errors[0] if errors else 'the network has no dataset'}")
    return tuple(filters)
