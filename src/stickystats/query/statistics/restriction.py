"""Restricts a statistic to a schema version that has fewer category values.

Once `sex` has gained a value, `sex <> 'male'` has another canonical form. On a snapshot from before
that, it still selects the same rows. The form under that snapshot's schema identifies the draw
there, so the site returns the values that it has saved, and charges nothing more.

Only lineages of `CURRENT_FORM_VERSION` have restrictions. Those include the event forms if
`has_event_restrictions`.
"""

from collections.abc import Sequence
from functools import lru_cache

from msgspec.structs import replace

from stickystats.query.canonical.form_version import CURRENT_FORM_VERSION
from stickystats.query.canonical.normal_form import Normalizer
from stickystats.query.canonical.predicate import CategorySet, Or, Predicate, iterate_leaves
from stickystats.query.canonical.simplify import Simplifier
from stickystats.query.errors import InvalidRequest, TooLarge
from stickystats.query.events.nodes import is_derived_column
from stickystats.query.events.predicates import create_derived_schema
from stickystats.query.events.restriction import FormRestrictor
from stickystats.query.identity import get_statistic_id
from stickystats.query.limits import MAX_CANONICALIZATION_STEPS
from stickystats.query.schema.model import Schema, decode_cached_schema
from stickystats.query.statistics.codec import decode_statistic, encode_statistic
from stickystats.query.statistics.model import (
    Axis,
    CasesAxis,
    Statistic,
    get_columns,
    list_cases,
    list_derived_columns,
)

# Per request and schema. It is the higher limit, since a canonical form can exceed its source.
MAX_RESTRICTION_STEPS = 6 * MAX_CANONICALIZATION_STEPS
_CATEGORY_TYPE = b'"type":"category"'  # A string cannot contain this, since its quotes are escaped.
_CATEGORY_OPERATION = b'"op":"in_values"'


class Restrictor:
    """Restricts the statistics of one request to `schema`, under one limit on the total work."""

    def __init__(
        self,
        schema: Schema,
        max_step_count: int = MAX_RESTRICTION_STEPS,
        *,
        restricts_events: bool,
    ) -> None:
        self._forms = FormRestrictor(schema, max_step_count) if restricts_events else None
        self._schema = create_derived_schema(schema)
        self._simplifier = Simplifier(self._schema, max_step_count)
        self._simplifier.raise_step_limit(max_step_count)
        self._normalizer = Normalizer(self._simplifier, CURRENT_FORM_VERSION)
        self._results: dict[tuple[Predicate, str | None], Predicate] = {}
        self._reduced_nodes: dict[Predicate, Predicate] = {}

    def get_restricted_id(self, definition: bytes) -> bytes:
        """Return the id of a statistic with the same cost, cells and values under `schema`.

        Raises `TooLarge` beyond `max_step_count`, so no id depends on that limit.
        """
        statistic = decode_statistic(definition)
        # A pooled identity includes the network snapshot, and a site refuses an unknown column.
        if statistic.pooled or not self.has_columns(statistic):
            return get_statistic_id(definition)
        return get_statistic_id(encode_statistic(self.restrict_statistic(statistic)))

    def has_columns(self, statistic: Statistic) -> bool:
        return all(map(self._schema.has_column, get_columns(statistic)))

    def restrict_statistic(self, statistic: Statistic) -> Statistic:
        """The axes keep their order."""
        if self._forms is None or statistic.events is None:
            return self._restrict_conditions(statistic)
        try:
            self._forms.add_form(statistic.events)
            result = self._restrict_conditions(_restrict_derived_columns(statistic, self._forms))
            return replace(result, events=self._forms.build_form(list_derived_columns(result)))
        except TooLarge:
            raise
        except InvalidRequest:  # The schema lacks a table or a column, so the site refuses.
            return statistic

    def _restrict_conditions(self, statistic: Statistic) -> Statistic:
        measure = statistic.measure
        non_null_name = (
            measure.column if measure and not is_derived_column(measure.column) else None
        )
        where = self._restrict_predicate(statistic.where, non_null_name)
        return replace(statistic, where=where, axes=tuple(map(self._restrict_axis, statistic.axes)))

    def _restrict_axis(self, axis: Axis) -> Axis:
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


def _restrict_derived_columns(statistic: Statistic, forms: FormRestrictor) -> Statistic:
    axes = [
        CasesAxis(tuple(map(forms.restrict_predicate, axis.cases)))
        if isinstance(axis, CasesAxis)
        else replace(axis, column=forms.restrict_column(axis.column))
        for axis in statistic.axes
    ]
    if measure := statistic.measure:
        measure = replace(measure, column=forms.restrict_column(measure.column))
    where = forms.restrict_predicate(statistic.where)
    return replace(statistic, where=where, axes=tuple(axes), measure=measure)


def has_category_test(definitions: Sequence[bytes]) -> bool:
    """As `has_category`, and also within an event form."""
    return has_category(definitions) or any(_CATEGORY_OPERATION in item for item in definitions)


def has_category(definitions: Sequence[bytes]) -> bool:
    return any(_CATEGORY_TYPE in definition for definition in definitions)


def restrict_definitions(
    definitions: Sequence[bytes],
    schema: bytes,
    older_schemas: dict[bytes, bytes],
    max_step_count: int = MAX_RESTRICTION_STEPS,
    *,
    restricts_events: bool,
) -> dict[bytes, tuple[bytes, ...]]:
    """Return one restricted id per definition, for each of `older_schemas` that changes any.

    `definitions` are canonical under `schema`. The result has the keys of `older_schemas`.
    Raises `TooLarge` beyond `max_step_count` for one: an unrestricted id could be a second draw.
    """
    statistic_ids, result = tuple(map(get_statistic_id, definitions)), {}
    tested_names = [
        get_tested_categories(item, restricts_events) for item in definitions if older_schemas
    ]
    for key, older_schema in older_schemas.items():
        restrictor = Restrictor(
            decode_cached_schema(older_schema), max_step_count, restricts_events=restricts_events
        )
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
    """Return names as in `EventForm.inputs`."""
    values = _get_category_values(schema)
    older_items = _get_category_values(older_schema).items()
    return frozenset(name for name, older_values in older_items if older_values != values.get(name))


def _get_category_values(encoded_schema: bytes) -> dict[str, tuple[str, ...]]:
    schema = decode_cached_schema(encoded_schema)
    values = {column.name: column.values for column in schema.columns}
    for table in schema.tables:
        values |= {f"{table.name}.{column.name}": column.values for column in table.columns}
    return values


def get_tested_categories(definition: bytes, restricts_events: bool) -> set[str]:
    """With `restricts_events`, the result can have other inputs of the event form too."""
    statistic = decode_statistic(definition)
    leaves = iterate_leaves(Or((statistic.where, *list_cases(statistic))))
    names = {leaf.column for leaf in leaves if isinstance(leaf, CategorySet)}
    if restricts_events and statistic.events and _CATEGORY_OPERATION in statistic.events.graph:
        names.update(statistic.events.inputs)
    return names
