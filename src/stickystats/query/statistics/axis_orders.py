"""The orders that a statistic's `cases` axes have under each schema version.

They are sorted by their encoding, which a new category value can change. A restriction keeps the
order, so a site finds its saved draw only if the request has the order in which it was drawn.
"""

from collections.abc import Sequence
from contextlib import suppress

from msgspec.structs import replace

from stickystats.query.canonical.predicate import TRUE
from stickystats.query.canonical.predicate_codec import encode_where
from stickystats.query.errors import TooLarge
from stickystats.query.schema.model import decode_cached_schema
from stickystats.query.statistics.codec import decode_statistic, encode_statistic
from stickystats.query.statistics.model import Axis, CasesAxis
from stickystats.query.statistics.restriction import (
    Restrictor,
    get_extended_categories,
    get_tested_categories,
    has_category_test,
)

AxisOrder = tuple[int, ...]  # The index in the canonical statistic of each axis.


def get_axis_key(axis: Axis) -> tuple[bool, str, list[bytes]]:
    if isinstance(axis, CasesAxis):
        return True, "", list(map(encode_where, axis.cases))
    return False, axis.column, []


def has_several_cases_axes(definition: bytes) -> bool:
    return definition.count(b'{"cases":') > 1


def has_variable_order(definition: bytes) -> bool:
    """A quick test, which is true for every definition with another order in an earlier version."""
    return has_several_cases_axes(definition) and has_category_test([definition])


def list_axis_orders(
    definitions: Sequence[bytes], schemas: Sequence[bytes], restricts_events: bool
) -> list[list[AxisOrder]]:
    """Return, per version in `schemas`, the order of each of `definitions`.

    `definitions` are canonical under the last version. Axes that a version cannot tell apart, or
    evaluate, have their order under the next. So no later extension changes the first order.
    """
    statistics = list(map(decode_statistic, definitions))
    tested_names = [
        get_tested_categories(item, restricts_events) if has_variable_order(item) else set()
        for item in definitions
    ]
    results = [[tuple(range(len(statistic.axes))) for statistic in statistics]]
    for schema, next_schema in zip(schemas[-2::-1], schemas[:0:-1], strict=True):
        restrictor = Restrictor(decode_cached_schema(schema), restricts_events=restricts_events)
        orders = list(results[-1])
        extended_names = get_extended_categories(schema, next_schema)
        for index, statistic in enumerate(statistics):
            if tested_names[index] & extended_names and restrictor.has_columns(statistic):
                axes_only = replace(statistic, where=TRUE)
                with suppress(TooLarge):  # No draw has a restriction that exceeds the limit.
                    keys = list(map(get_axis_key, restrictor.restrict_statistic(axes_only).axes))
                    orders[index] = tuple(sorted(orders[index], key=keys.__getitem__))
        results.append(orders)
    return results[::-1]


def reorder_axes(definition: bytes, order: AxisOrder) -> bytes:
    statistic = decode_statistic(definition)
    return encode_statistic(replace(statistic, axes=tuple([statistic.axes[it] for it in order])))
