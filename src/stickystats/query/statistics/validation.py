"""Validation of many definitions against one schema, as a site does for every release.

Statistics share most of their text: the terms of a cohort, the axes and clamp, and the cost. So a
definition is split into its cost, the terms of its filter and its template (itself, with the filter
FALSE and a fixed cost), and each distinct part is validated, and its scan work computed, once.
Canonical parts in these positions form a canonical whole, whose noise scale remains to be checked.
"""

from collections.abc import Callable, Sequence
from typing import Generic, TypeVar

import msgspec

from stickystats.privacy.amounts import Cost
from stickystats.privacy.noise import check_noise_scale
from stickystats.query import limits
from stickystats.query.canonical.predicate import (
    FALSE,
    TRUE,
    And,
    Predicate,
    count_nodes,
    iterate_leaves,
)
from stickystats.query.canonical.predicate_codec import PredicateDecoder, encode_conjunction
from stickystats.query.errors import InvalidRequest
from stickystats.query.schema.model import Schema
from stickystats.query.statistics.codec import DEFINITION_VERSION, decode_statistic, has_events
from stickystats.query.statistics.model import (
    Statistic,
    check_references,
    check_statistic,
    get_columns,
    list_cases,
)
from stickystats.query.statistics.work import (
    check_work_limit,
    get_aggregation_work,
    get_filter_work,
)

# Two limits apply to sums over the parts. A definition has fewer patterns, and fewer nodes, than
# commas. With more commas than this, its filter is validated whole, once per release.
MAX_SPLIT_COMMA_COUNT = min(limits.MAX_CODE_PATTERNS, limits.MAX_PREDICATE_NODES)
MAX_SPLIT_DEFINITION_BYTES = 32 * 2**10
MAX_CACHE_KEY_BYTES = 128 * 2**10  # The decoded parts take about 12 times as much.
_VERSION_FIELD = b'"version":%d}' % DEFINITION_VERSION
_NO_COLUMNS: frozenset[str] = frozenset()

Value = TypeVar("Value")


class ValidStatistic(msgspec.Struct, gc=False):
    statistic: Statistic
    columns: frozenset[str]  # Outside `statistic.events`; see `find_reads`.
    cell_count: int
    aggregation_work: int
    filter_work: int


class _Filter(msgspec.Struct, gc=False):
    predicate: Predicate
    columns: frozenset[str]
    work: int


_NO_FILTER = _Filter(TRUE, _NO_COLUMNS, 0)
_FALSE_FILTER = _Filter(FALSE, _NO_COLUMNS, 0)
_LargeFilters = dict[bytes, tuple[_Filter, int]]  # With the number of nodes.


class _Conjunction(msgspec.Struct, rename={"terms": "and"}):
    terms: list[msgspec.Raw]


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
    """Accepts exactly the definitions that `decode_statistic` and `check_statistic` accept.

    A definition with events is only decoded. `bind_statistics` checks its schema and its work.
    """

    def __init__(self, schema: Schema) -> None:
        self.schema = schema
        self._costs = _PartCache(_validate_cost)
        self._templates = _PartCache(self._validate_template)
        self._terms = _PartCache(self._validate_term)
        self._last_filter = (b"false", _FALSE_FILTER)

    def validate_release(self, definitions: Sequence[bytes]) -> list[ValidStatistic]:
        """Also checks the limits on the release as a whole. Raises InvalidRequest."""
        if not 1 <= len(definitions) <= limits.MAX_STATISTICS:
            raise InvalidRequest(f"a release has 1 to {limits.MAX_STATISTICS} statistics")
        if sum(map(len, definitions)) > (max_bytes := limits.MAX_REQUEST_DEFINITION_BYTES):
            raise InvalidRequest(f"definitions exceed {max_bytes} bytes in all")
        results, filter_works, cell_count, work = [], {}, 0, 0
        large_filters: _LargeFilters = {}
        for definition in definitions:
            results.append(result := self.validate_definition(definition, large_filters))
            cell_count += result.cell_count
            work += result.aggregation_work
            filter_works[result.statistic.where] = result.filter_work
        if cell_count > limits.MAX_CELLS:
            raise InvalidRequest(f"a release has at most {limits.MAX_CELLS} cells")
        check_work_limit(work + sum(filter_works.values()))
        return results

    def validate_definition(
        self, definition: bytes, large_filters: _LargeFilters | None = None
    ) -> ValidStatistic:
        """The definitions of one release share `large_filters`. Raises InvalidRequest."""
        if has_events(definition):
            statistic = decode_statistic(definition)
            columns = frozenset(get_columns(statistic))
            return ValidStatistic(statistic, columns, statistic.cell_count, 0, 0)
        if len(definition) <= limits.MAX_DEFINITION_BYTES:
            try:
                return self._validate_parts(
                    definition, {} if large_filters is None else large_filters
                )
            except (ValueError, RecursionError, msgspec.MsgspecError):
                pass  # The error must describe the definition, not a part.
        return self._validate_whole(definition)

    def _validate_whole(self, definition: bytes) -> ValidStatistic:
        statistic = decode_statistic(definition)
        check_statistic(statistic, self.schema)
        return ValidStatistic(
            statistic,
            frozenset(get_columns(statistic)),
            statistic.cell_count,
            get_aggregation_work(statistic, self.schema),
            get_filter_work(statistic.where, self.schema),
        )

    def _validate_parts(self, definition: bytes, large_filters: _LargeFilters) -> ValidStatistic:
        body, cost_field, version_field = definition.rsplit(b",", 2)
        if version_field != _VERSION_FIELD:
            raise ValueError("the version is not the last field")
        # In a valid template, these separators can only be the top-level keys.
        head, has_filter, rest = body.partition(b',"where":')
        if has_filter:
            encoded, axes_key, axes = rest.partition(b',"by":')
            template = self._templates[b'%b,"where":false%b%b' % (head, axes_key, axes)]
            if _is_large(definition) and encoded != b"false":
                where = self._validate_large_filter(encoded, template.statistic, large_filters)
            else:
                last_filter = self._last_filter
                if last_filter[0] != encoded:
                    last_filter = self._last_filter = (encoded, self._validate_filter(encoded))
                where = last_filter[1]
        else:
            template, where = self._templates[body], _NO_FILTER
        cost, shape = self._costs[cost_field], template.statistic
        statistic = Statistic(
            shape.kind, cost, where.predicate, shape.axes, shape.measure, shape.pooled
        )
        if shape.measure or shape.pooled:
            check_noise_scale(statistic.noise_cost, shape.sensitivity)
        columns = where.columns | template.columns if template.columns else where.columns
        return ValidStatistic(
            statistic, columns, template.cell_count, template.aggregation_work, where.work
        )

    def _validate_template(self, body: bytes) -> ValidStatistic:
        """With rho=1, the noise scale of every valid clamp is valid."""
        return self._validate_whole(b'%b,"rho":"1",%b' % (body, _VERSION_FIELD))

    def _validate_large_filter(
        self, encoded: bytes, shape: Statistic, large_filters: _LargeFilters
    ) -> _Filter:
        if encoded not in large_filters:
            where = self._validate_term(encoded, depth=1)
            large_filters[encoded] = (where, count_nodes([where.predicate]))
        where, node_count = large_filters[encoded]
        if node_count + count_nodes(list_cases(shape)) > limits.MAX_PREDICATE_NODES:
            raise ValueError("the filter and the cases have too many conditions")
        return where

    def _validate_filter(self, encoded: bytes) -> _Filter:
        if not encoded.startswith(b'{"and":'):
            return self._validate_term(encoded, depth=1)
        encodings = _decode_conjunction(encoded).terms
        if len(encodings) < 2 or encode_conjunction(encodings) != encoded:
            raise ValueError("the conjunction is not canonical")
        predicates, columns, work = [], _NO_COLUMNS, 0
        for encoding in encodings:
            term = self._terms[bytes(encoding)]
            predicates.append(term.predicate)
            columns |= term.columns
            work += term.work
        return _Filter(And(tuple(predicates)), columns, work)

    def _validate_term(self, encoded: bytes, depth: int = 2) -> _Filter:
        predicate = PredicateDecoder().decode_canonical_node(encoded, depth)
        leaves = list(iterate_leaves(predicate))
        check_references(leaves, self.schema)
        columns = frozenset([leaf.column for leaf in leaves])
        return _Filter(predicate, columns, get_filter_work(predicate, self.schema))


def _is_large(definition: bytes) -> bool:
    return len(definition) > MAX_SPLIT_COMMA_COUNT and (
        len(definition) > MAX_SPLIT_DEFINITION_BYTES
        or definition.count(b",") > MAX_SPLIT_COMMA_COUNT
    )


def _validate_cost(cost_field: bytes) -> Cost:
    """`cost_field` has no comma, so the count that it completes has no other field."""
    return decode_statistic(b'{"kind":"count",%b,%b' % (cost_field, _VERSION_FIELD)).cost
