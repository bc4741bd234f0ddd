"""Validation of many definitions against one schema, as a site does for every release.

Statistics share most of their text: the terms of a cohort, and the axes, clamp and cost. So a
definition is split into its template (itself, with the filter FALSE) and the terms of its filter,
and each distinct part is validated once. Canonical parts in these positions form a canonical whole.
"""

from collections.abc import Callable
from typing import Generic, NamedTuple, TypeVar

import msgspec

from stickystats.query import limits
from stickystats.query.predicate import And, Predicate, iterate_leaves
from stickystats.query.predicate_codec import PredicateDecoder
from stickystats.query.schema import Schema
from stickystats.query.statistic import (
    Statistic,
    check_references,
    check_statistic,
    decode_statistic,
    get_columns,
)

# Two limits apply to sums over the parts. A pattern or a node takes more than 2 bytes, so a
# definition of this size is within both. A larger one is validated whole.
MAX_SPLIT_DEFINITION_BYTES = 2 * min(limits.MAX_CODE_PATTERNS, limits.MAX_PREDICATE_NODES)
MAX_CACHE_KEY_BYTES = 128 * 2**10  # The decoded parts take about 12 times as much.

Value = TypeVar("Value")


class ValidStatistic(NamedTuple):
    statistic: Statistic
    columns: frozenset[str]
    cell_count: int


class _Filter(NamedTuple):
    predicate: Predicate
    columns: frozenset[str]


class _WhereField(msgspec.Struct):
    where: msgspec.Raw = msgspec.Raw()


class _Conjunction(msgspec.Struct, rename={"terms": "and"}):
    terms: list[msgspec.Raw]


_decode_where_field = msgspec.json.Decoder(_WhereField).decode
_decode_conjunction = msgspec.json.Decoder(_Conjunction).decode


class _PartCache(dict[bytes, Value], Generic[Value]):
    """Computes a missing value, and is cleared when the keys exceed `MAX_CACHE_KEY_BYTES`."""

    def __init__(self, compute_value: Callable[[bytes], Value]) -> None:
        self._compute_value = compute_value
        self._size_bytes = 0

    def __missing__(self, key: bytes) -> Value:
        value = self._compute_value(key)
        self._size_bytes += len(key)
        if self._size_bytes > MAX_CACHE_KEY_BYTES:
            self.clear()
            self._size_bytes = len(key)
        self[key] = value
        return value


class DefinitionValidator:
    """Accepts exactly the definitions that `decode_statistic` and `check_statistic` accept."""

    def __init__(self, schema: Schema) -> None:
        self.schema = schema
        self._templates = _PartCache(self._validate_whole)
        self._terms = _PartCache(self._validate_term)
        self._last_filter: tuple[bytes, _Filter] | None = None

    def validate_definition(self, definition: bytes) -> ValidStatistic:
        """Raises InvalidRequest."""
        if len(definition) <= MAX_SPLIT_DEFINITION_BYTES:
            try:
                return self._validate_parts(definition)
            except (ValueError, RecursionError, msgspec.MsgspecError):
                pass  # The error must describe the definition, not a part.
        return self._validate_whole(definition)

    def _validate_whole(self, definition: bytes) -> ValidStatistic:
        statistic = decode_statistic(definition)
        check_statistic(statistic, self.schema)
        return ValidStatistic(statistic, frozenset(get_columns(statistic)), statistic.cell_count)

    def _validate_parts(self, definition: bytes) -> ValidStatistic:
        encoded = bytes(_decode_where_field(definition).where)
        if not encoded:
            return self._templates[definition]
        # In a valid template, this text can only be the field itself, in its canonical position.
        template, columns, cell_count = self._templates[
            definition.replace(b'"where":' + encoded, b'"where":false', 1)
        ]
        if self._last_filter is None or self._last_filter[0] != encoded:
            self._last_filter = (encoded, self._validate_filter(encoded))
        where, filter_columns = self._last_filter[1]
        statistic = Statistic(template.kind, template.cost, where, template.axes, template.measure)
        return ValidStatistic(statistic, columns | filter_columns, cell_count)

    def _validate_filter(self, encoded: bytes) -> _Filter:
        if not encoded.startswith(b'{"and":'):
            return self._validate_term(encoded, depth=1)
        terms = list(map(bytes, _decode_conjunction(encoded).terms))
        if len(terms) < 2 or b'{"and":[%b]}' % b",".join(terms) != encoded:
            raise ValueError("the conjunction is not canonical")
        predicates, columns = zip(*map(self._terms.__getitem__, terms), strict=True)
        return _Filter(And(predicates), frozenset().union(*columns))

    def _validate_term(self, encoded: bytes, depth: int = 2) -> _Filter:
        predicate = PredicateDecoder().decode_canonical_node(encoded, depth)
        leaves = list(iterate_leaves(predicate))
        check_references(leaves, self.schema)
        return _Filter(predicate, frozenset([leaf.column for leaf in leaves]))
