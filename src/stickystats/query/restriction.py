"""Restricts a statistic to a schema version that has fewer category values.

Once `sex` has gained a value, `sex <> 'male'` has another canonical form. On a snapshot from before
that, it still selects the same rows. The form under that snapshot's schema identifies the draw
there, so the site returns the values that it has saved, and charges nothing more.

Only lineages of `CURRENT_FORM_VERSION` have restrictions.
"""

from collections.abc import Generator, Iterator, Sequence
from contextlib import suppress
from functools import lru_cache

from msgspec.structs import replace

from stickystats.query.errors import InvalidRequest
from stickystats.query.form_version import CURRENT_FORM_VERSION
from stickystats.query.identity import get_statistic_id
from stickystats.query.normal_form import Normalizer
from stickystats.query.predicate import CategorySet, Or, Predicate, iterate_leaves
from stickystats.query.schema import Schema, decode_schema
from stickystats.query.simplify import Simplifier
from stickystats.query.statistic import CasesAxis, Statistic
from stickystats.query.statistic_codec import decode_statistic, encode_statistic

# A costlier statistic keeps its own id. Changing a limit changes identities.
MAX_PREDICATE_STEPS = 20_000  # Per filter or case, which a site's event loop cannot interrupt.
MAX_STATISTIC_STEPS = 250_000
_STEPS_PER_JSON_OBJECT = 5  # Of decoding and encoding a definition. Those limits omit them.
_MAX_CACHED_IDS = 4096
_CATEGORY_TYPE = b'"type":"category"'  # A string cannot contain this, since its quotes are escaped.

# By predicate and non-null column: the restricted predicate or `None`, and its step count.
_Results = dict[tuple[Predicate, str | None], tuple[Predicate | None, int]]


class Restrictor:
    """Restricts statistics to `schema`. Not thread-safe."""

    def __init__(self, schema: Schema) -> None:
        self._schema = schema
        self._step_count = 0  # Of the current `advance_restriction`.
        self._restricted_ids: dict[bytes, bytes] = {}  # By statistic id, oldest first.
        self._task: Iterator[None] | None = None  # Of the one statistic that is partly restricted.
        self._last_results: _Results = {}  # The statistics of a request often share a filter.

    def get_restricted_id(self, definition: bytes) -> bytes:
        """Return the id of a statistic with the same cost, cells and values under `schema`."""
        statistic_id = get_statistic_id(definition)
        while (restricted_id := self.find_restricted_id(statistic_id)) is None:
            self.advance_restriction(definition)
        return restricted_id

    def find_restricted_id(self, statistic_id: bytes) -> bytes | None:
        return self._restricted_ids.get(statistic_id)

    def advance_restriction(self, definition: bytes) -> int:
        """Restrict at most one predicate, and return the step count.

        A statistic that an earlier call has started is finished before `definition` is started.
        """
        task, self._task = self._task or self._restrict_definition(definition), None
        self._step_count = 0
        with suppress(StopIteration):
            next(task)
            self._task = task
        return self._step_count

    def _restrict_definition(self, definition: bytes) -> Iterator[None]:
        """Yield between the predicates that it rewrites, and then cache the id."""
        statistic = yield from self._restrict_statistic(decode_statistic(definition))
        if len(self._restricted_ids) >= _MAX_CACHED_IDS:
            del self._restricted_ids[next(iter(self._restricted_ids))]
        restricted_id = get_statistic_id(encode_statistic(statistic))
        self._restricted_ids[get_statistic_id(definition)] = restricted_id
        self._step_count += _STEPS_PER_JSON_OBJECT * definition.count(b"{")

    def _restrict_statistic(self, statistic: Statistic) -> Generator[None, None, Statistic]:
        if statistic.pooled is not None:  # Its identity includes the network snapshot.
            return statistic
        where_key = (statistic.where, statistic.measure.column if statistic.measure else None)
        results: _Results = {}
        cached_results, self._last_results = self._last_results, results
        predicates, total_step_count = {}, 0
        for key in dict.fromkeys([where_key, *((case, None) for case in _list_cases(statistic))]):
            if self._step_count and key not in cached_results:
                yield
            results[key] = cached_results.get(key) or self._restrict_predicate(*key)
            predicate, step_count = results[key]
            total_step_count += step_count  # Also if cached, so that no id depends on the cache.
            if predicate is None or total_step_count > MAX_STATISTIC_STEPS:
                return statistic
            predicates[key] = predicate
        axes = tuple(
            CasesAxis(tuple(predicates[case, None] for case in axis.cases))
            if isinstance(axis, CasesAxis)
            else axis
            for axis in statistic.axes
        )
        return replace(statistic, where=predicates[where_key], axes=axes)

    def _restrict_predicate(
        self, predicate: Predicate, non_null_name: str | None
    ) -> tuple[Predicate | None, int]:
        simplifier = Simplifier(self._schema, MAX_PREDICATE_STEPS)
        normalizer = Normalizer(simplifier, CURRENT_FORM_VERSION)
        try:
            predicate = simplifier.simplify_predicate(simplifier.index_categories(predicate))
            predicate = normalizer.normalize_predicate(predicate, non_null_name)
            return Simplifier(self._schema).name_categories(predicate), simplifier.step_count
        except InvalidRequest:  # It exceeds the limit, or reads a column that `schema` lacks.
            return None, simplifier.step_count
        finally:
            self._step_count += simplifier.step_count


def has_category(definitions: Sequence[bytes]) -> bool:
    return any(_CATEGORY_TYPE in definition for definition in definitions)


def restrict_definitions(
    definitions: Sequence[bytes], schema: bytes, older_schemas: dict[bytes, bytes]
) -> dict[bytes, tuple[bytes, ...]]:
    """Return one restricted id per definition, for each of `older_schemas` that changes any.

    `definitions` are canonical under `schema`. The result has the keys of `older_schemas`.
    """
    statistic_ids, result = tuple(map(get_statistic_id, definitions)), {}
    tested_names = [_get_tested_categories(item) for item in definitions] if older_schemas else []
    for key, older_schema in older_schemas.items():
        restrictor = Restrictor(_decode_cached_schema(older_schema))
        extended_names = _get_extended_categories(older_schema, schema)
        restricted_ids = tuple(
            restrictor.get_restricted_id(definition) if names & extended_names else statistic_id
            for definition, statistic_id, names in zip(
                definitions, statistic_ids, tested_names, strict=True
            )
        )
        if restricted_ids != statistic_ids:
            result[key] = restricted_ids
    return result


_decode_cached_schema = lru_cache(maxsize=16)(decode_schema)


@lru_cache(maxsize=16)
def _get_extended_categories(older_schema: bytes, schema: bytes) -> frozenset[str]:
    values = {column.name: column.values for column in _decode_cached_schema(schema).columns}
    columns = _decode_cached_schema(older_schema).columns
    return frozenset(column.name for column in columns if column.values != values.get(column.name))


def _list_cases(statistic: Statistic) -> list[Predicate]:
    return [case for axis in statistic.axes if isinstance(axis, CasesAxis) for case in axis.cases]


def _get_tested_categories(definition: bytes) -> set[str]:
    statistic = decode_statistic(definition)
    leaves = iterate_leaves(Or((statistic.where, *_list_cases(statistic))))
    return {leaf.column for leaf in leaves if isinstance(leaf, CategorySet)}
