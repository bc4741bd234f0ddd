"""Restricts a statistic to a schema version that has fewer category values.

Once `sex` has gained a value, `sex <> 'male'` has another canonical form. On a snapshot from before
that, it still selects the same rows. The form under that snapshot's schema identifies the draw
there, so the site returns the values that it has saved, and charges nothing more.

An event form has no restriction, since an extension does not change it.

Only lineages of `CURRENT_FORM_VERSION` have restrictions.
"""

from collections.abc import Sequence
from functools import lru_cache

from msgspec.structs import replace

from stickystats.query.canonical.form_version import CURRENT_FORM_VERSION
from stickystats.query.canonical.normal_form import Normalizer
from stickystats.query.canonical.predicate import CategorySet, Or, Predicate, iterate_leaves
from stickystats.query.canonical.simplify import Simplifier
from stickystats.query.errors import TooLarge
from stickystats.query.events.nodes import is_derived_column
from stickystats.query.events.predicates import create_derived_schema
from stickystats.query.identity import get_statistic_id
from stickystats.query.limits import MAX_CANONICALIZATION_STEPS
from stickystats.query.schema.model import Schema, decode_cached_schema
from stickystats.query.statistics.codec import decode_statistic, encode_statistic
from stickystats.query.statistics.model import Axis, CasesAxis, Statistic, get_columns, list_cases

# Per request and schema. It is the higher limit, since a canonical form can exceed its source.
MAX_RESTRICTION_STEPS = 6 * MAX_CANONICALIZATION_STEPS
_CATEGORY_TYPE = b'"type":"category"'  # A string cannot contain this, since its quotes are escaped.


class Restrictor:
    """Restricts the statistics of one request to `schema`, under one limit on the total work."""

    def __init__(self, schema: Schema, max_step_count: int = MAX_RESTRICTION_STEPS) -> None:
        self._schema = create_derived_schema(schema)
        self._simplifier = Simplifier(self._schema, max_step_count)
        self._simplifier.raise_step_limit(max_step_count)
        self._normalizer = Normalizer(self._simplifier, CURRENT_FORM_VERSION)
        self._results: dict[tuple[Predicate, str | None], Predicate] = {}
        self._reduced_nodes: dict[Predicate, Predicate] = {}

    @property
    def step_count(self) -> int:
        return self._simplifier.step_count

    def get_restricted_id(self, definition: bytes) -> bytes:
        """Return the id of a statistic with the same cost, cells and values under `schema`.

        Raises `TooLarge` beyond `max_step_count`, so no id depends on that limit.
        """
        statistic = decode_statistic(definition)
        # A pooled identity includes the network snapshot, and a site refuses an unknown column.
        if statistic.pooled or not self.has_columns(statistic):
            return get_statistic_id(definition)
        measure = statistic.measure
        non_null_name = (
            measure.column if measure and not is_derived_column(measure.column) else None
        )
        where = self._restrict_predicate(statistic.where, non_null_name)
        axes = tuple(map(self.restrict_axis, statistic.axes))
        return get_statistic_id(encode_statistic(replace(statistic, where=where, axes=axes)))

    def has_columns(self, statistic: Statistic) -> bool:
        return all(map(self._schema.has_column, get_columns(statistic)))

    def restrict_axis(self, axis: Axis) -> Axis:
        if isinstance(axis, CasesAxis):
            return CasesAxis(tuple(map(self._restrict_predicate, axis.cases)))
        return axis

    def _restrict_predicate(self, source: Predicate, non_null_name: str | None = None) -> Predicate:
        if (key := (source, non_null_name)) not in self._results:
            predicate = self._simplifier.index_categories(source)
            predicate = self._simplifier.simplify_predicate(predicate, self._reduced_nodes)
            predicate = self._normalizer.normalize_predicate(predicate, non_null_name)
            self._results[key] = Simplifier(self._schema).name_categories(predicate)
        return self._results[key]


def has_category(definitions: Sequence[bytes]) -> bool:
    return any(_CATEGORY_TYPE in definition for definition in definitions)


def restrict_definitions(
    definitions: Sequence[bytes],
    schema: bytes,
    older_schemas: dict[bytes, bytes],
    max_step_count: int = MAX_RESTRICTION_STEPS,
) -> dict[bytes, tuple[bytes, ...]]:
    """Return one restricted id per definition, for each of `older_schemas` that changes any.

    `definitions` are canonical under `schema`. The result has the keys of `older_schemas`.
    Raises `TooLarge` beyond `max_step_count` for one: an unrestricted id could be a second draw.
    """
    statistic_ids, result = tuple(map(get_statistic_id, definitions)), {}
    tested_names = [get_tested_categories(item) for item in definitions] if older_schemas else []
    for key, older_schema in older_schemas.items():
        restrictor = Restrictor(decode_cached_schema(older_schema), max_step_count)
        extended_names = get_extended_categories(older_schema, schema)
        try:
            restricted_ids = tuple(
                restrictor.get_restricted_id(definition) if names & extended_names else statistic_id
                for definition, statistic_id, names in zip(
                    definitions, statistic_ids, tested_names, strict=True
                )
            )
        except TooLarge:
            raise TooLarge(
                "rewriting the request's conditions for one of the sites' older schemas takes more "
                f"than {max_step_count:,} steps; split or simplify the request"
            ) from None
        if restricted_ids != statistic_ids:
            result[key] = restricted_ids
    return result


@lru_cache(maxsize=16)
def get_extended_categories(older_schema: bytes, schema: bytes) -> frozenset[str]:
    values = {column.name: column.values for column in decode_cached_schema(schema).columns}
    columns = decode_cached_schema(older_schema).columns
    return frozenset(column.name for column in columns if column.values != values.get(column.name))


def get_tested_categories(definition: bytes) -> set[str]:
    statistic = decode_statistic(definition)
    leaves = iterate_leaves(Or((statistic.where, *list_cases(statistic))))
    return {leaf.column for leaf in leaves if isinstance(leaf, CategorySet)}
