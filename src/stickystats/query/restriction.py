"""Restricts a statistic to a schema version that has fewer category values.

Once `sex` has gained a value, `sex <> 'male'` has another canonical form. On a snapshot from before
that, it still selects the same rows. The form under that snapshot's schema identifies the draw
there, so the site returns the values that it has saved, and charges nothing more.
"""

from collections.abc import Sequence
from functools import lru_cache

from msgspec.structs import replace

from stickystats.query.errors import InvalidRequest
from stickystats.query.identity import get_statistic_id
from stickystats.query.normal_form import Normalizer
from stickystats.query.predicate import CategorySet, Or, Predicate, iterate_leaves
from stickystats.query.schema import Schema, decode_schema
from stickystats.query.simplify import Simplifier
from stickystats.query.statistic import CasesAxis, Statistic
from stickystats.query.statistic_codec import decode_statistic, encode_statistic

# A costlier statistic keeps its own id, since sites do this work on their event loop. Changing the
# limit changes identities.
MAX_RESTRICTION_STEPS = 20_000
_MAX_CACHED_IDS = 4096
_CATEGORY_TYPE = b'"type":"category"'  # A string cannot contain this, since its quotes are escaped.


class Restrictor:
    """Restricts statistics to `schema`. Not thread-safe."""

    def __init__(self, schema: Schema, form_version: int) -> None:
        self.schema = schema
        self.step_count = 0  # Of all calls. A cached result adds none.
        self._form_version = form_version
        self._restricted_ids: dict[bytes, bytes] = {}  # By statistic id, oldest first.

    def get_restricted_id(self, definition: bytes) -> bytes:
        """Return the id of a statistic with the same cost, cells and values under `schema`."""
        statistic_id = get_statistic_id(definition)
        if statistic_id not in self._restricted_ids:
            if len(self._restricted_ids) >= _MAX_CACHED_IDS:
                del self._restricted_ids[next(iter(self._restricted_ids))]
            simplifier = Simplifier(self.schema, MAX_RESTRICTION_STEPS)
            try:
                statistic = self._restrict_statistic(decode_statistic(definition), simplifier)
                self._restricted_ids[statistic_id] = get_statistic_id(encode_statistic(statistic))
            except InvalidRequest:  # It exceeds the limit, or reads a column that `schema` lacks.
                self._restricted_ids[statistic_id] = statistic_id
            self.step_count += simplifier.step_count
        return self._restricted_ids[statistic_id]

    def _restrict_statistic(self, statistic: Statistic, simplifier: Simplifier) -> Statistic:
        if statistic.pooled is not None:  # Its identity includes the network snapshot.
            return statistic
        normalizer = Normalizer(simplifier, self._form_version)

        def restrict_predicate(predicate: Predicate, non_null_name: str | None = None) -> Predicate:
            predicate = simplifier.simplify_predicate(simplifier.index_categories(predicate))
            predicate = normalizer.normalize_predicate(predicate, non_null_name)
            return Simplifier(self.schema).name_categories(predicate)

        axes = tuple(
            CasesAxis(tuple(map(restrict_predicate, axis.cases)))
            if isinstance(axis, CasesAxis)
            else axis
            for axis in statistic.axes
        )
        measured_name = statistic.measure.column if statistic.measure else None
        where = restrict_predicate(statistic.where, measured_name)
        return replace(statistic, where=where, axes=axes)


def has_category(definitions: Sequence[bytes]) -> bool:
    return any(_CATEGORY_TYPE in definition for definition in definitions)


def restrict_definitions(
    definitions: Sequence[bytes],
    schema: bytes,
    older_schemas: dict[bytes, bytes],
    form_version: int,
) -> dict[bytes, tuple[bytes, ...]]:
    """Return one restricted id per definition, for each of `older_schemas` that changes any.

    `definitions` are canonical under `schema`. The result has the keys of `older_schemas`.
    """
    statistic_ids, result = tuple(map(get_statistic_id, definitions)), {}
    tested_names = [_get_tested_categories(item) for item in definitions] if older_schemas else []
    for key, older_schema in older_schemas.items():
        restrictor = Restrictor(_decode_cached_schema(older_schema), form_version)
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


def _get_tested_categories(definition: bytes) -> set[str]:
    statistic = decode_statistic(definition)
    cases = [case for axis in statistic.axes if isinstance(axis, CasesAxis) for case in axis.cases]
    leaves = iterate_leaves(Or((statistic.where, *cases)))
    return {leaf.column for leaf in leaves if isinstance(leaf, CategorySet)}
