"""The checks that need all of a patient's events: overlapping periods, and `max_events`."""

from dataclasses import dataclass

import numpy as np

from stickystats.ingest.events.partitions import POSITION_FIELD
from stickystats.ingest.events.thinning import thin_events
from stickystats.query.schema.model import MAX_EVENTS, Schema
from stickystats.query.schema.units import format_units
from stickystats.store.build.output import Array

OVERLAPPING_PERIODS = "has overlapping observation periods"
TOO_MANY_EVENTS = "has too many events"


@dataclass(frozen=True)
class Violation:
    """The patients of one partition who fail one check."""

    kind: str
    patient_count: int
    position: int  # Of the first one, within the partition.
    detail: str  # About the first one, with the fix.


def find_overlaps(schema: Schema, records: dict[str, Array]) -> list[Violation]:
    """A period includes its end. `records` has one partition's sorted records per table."""
    if schema.observation_periods is None:
        return []
    periods, columns = records[schema.observation_periods], schema.get_period_columns()
    positions = periods[POSITION_FIELD]
    starts, ends = (
        np.add(periods[name], columns[f"period_{name}"].minimum, dtype=np.int64)
        for name in ("start", "end")
    )
    rows = np.flatnonzero((positions[1:] == positions[:-1]) & (starts[1:] <= ends[:-1]))
    if not len(rows):
        return []
    first, second = (
        " to ".join(format_units(int(days[row]), "date", 0) for days in (starts, ends))
        for row in (rows[0], rows[0] + 1)
    )
    detail = (
        f"{first} and {second} in the table {schema.observation_periods!r}; merge them, or start "
        "the second on a day after the first ends"
    )
    patients = np.unique(positions[rows])
    return [Violation(OVERLAPPING_PERIODS, len(patients), int(patients[0]), detail)]


def limit_events(
    schema: Schema, records: dict[str, Array], patient_count: int
) -> tuple[int, list[Violation]]:
    """Thin `records` in place if the schema allows it. Return the number of patients thinned."""
    if sum(map(len, records.values())) <= schema.max_events:
        return 0, []
    offsets = {
        name: np.append(0, np.cumsum(np.bincount(it[POSITION_FIELD], minlength=patient_count)))
        for name, it in records.items()
    }
    totals = np.diff(np.sum(list(offsets.values()), axis=0))
    positions = np.flatnonzero(totals > schema.max_events).tolist()
    subject, alternative = "events", ', declare excess_events = "thin"'
    if positions and schema.excess_events == "thin":
        subject, alternative = "observation periods and first or last events of a code", ""
        masks = {name: np.ones(len(it), np.bool_) for name, it in records.items()}
        for position in positions:
            rows = {name: slice(*it[position : position + 2]) for name, it in offsets.items()}
            kept = thin_events(schema, {name: records[name][rows[name]] for name in records})
            for name, mask in kept.items():
                masks[name][rows[name]] = mask
            totals[position] = sum(mask.sum() for mask in kept.values())
        records.update({name: records[name].compress(mask) for name, mask in masks.items()})
    if not (refused := np.flatnonzero(totals > schema.max_events).tolist()):
        return len(positions), []
    detail = (
        f"{totals[refused[0]]:,} {subject}, and the schema's max_events is {schema.max_events:,}; "
        f"export fewer{alternative}, or declare a higher max_events (at most {MAX_EVENTS:,})"
    )
    return 0, [Violation(TOO_MANY_EVENTS, len(refused), refused[0], detail)]
