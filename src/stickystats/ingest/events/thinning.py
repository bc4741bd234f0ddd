"""Reducing one patient's events to `max_events`.

The fingerprint covers the result, so this rule is frozen: a change would prevent rebinding.
"""

from collections.abc import Mapping

import numpy as np

from stickystats.ingest.events.ordering import mark_group_starts
from stickystats.query.schema.model import Schema
from stickystats.store.build.output import Array


def thin_events(schema: Schema, records: Mapping[str, Array]) -> dict[str, Array]:
    """Return, per table, a mask of the sorted `records` to keep.

    Observation periods, and the first and last event of each value of each code column, are kept
    even if they exceed `max_events`. The rest are taken at even intervals from the sequence of all
    other events, in order of table name, code and event.
    """
    masks, candidates = {}, {}
    for table in sorted(schema.tables, key=lambda table: table.name):
        events = records[table.name]
        mask = masks[table.name] = np.full(len(events), table.name == schema.observation_periods)
        names = [column.name for column in table.columns if column.type == "code"]
        names.sort(key=lambda name: (name != "code", name))
        code_arrays = [events[name] for name in names] or [np.zeros(len(events), np.uint8)]
        orders = [np.argsort(codes, kind="stable") for codes in code_arrays]
        for codes, order in zip(code_arrays, orders, strict=True):
            is_first = mark_group_starts(codes.take(order))
            mask[order[is_first | np.roll(is_first, -1)]] = True
        candidates[table.name] = orders[0][~mask.take(orders[0])]
    free_count = schema.max_events - sum(int(mask.sum()) for mask in masks.values())
    if free_count > 0:
        is_kept = np.zeros(sum(map(len, candidates.values())), np.bool_)
        is_kept[(2 * np.arange(free_count) + 1) * len(is_kept) // (2 * free_count)] = True
        for name, indexes in candidates.items():
            masks[name][indexes], is_kept = is_kept[: len(indexes)], is_kept[len(indexes) :]
    return masks
