"""The columns that an OMOP export gives by a visit's id, resolved for one partition of patients.

A visit belongs to one patient, so no step needs the visits of all patients in memory.
"""

from collections.abc import Mapping

import numpy as np

from stickystats.ingest.events.checks import Violation
from stickystats.ingest.events.ordering import mark_group_starts, sort_rows, split_words
from stickystats.ingest.events.partitions import POSITION_FIELD
from stickystats.ingest.values.ids import NULL_ID
from stickystats.store.build.output import Array

VISIT_TABLE = "visit_occurrence"
ID_FIELD = "#visit_id"  # As int64. A source has it instead of RANK_COLUMN and CODE_COLUMN.
# Only the visits have it: the ordinal of their `code` in the vocabulary of CODE_COLUMN.
CODE_FIELD = "#visit_code"
# As int64, 1 for a visit whose events get a null CODE_COLUMN. Only a rebinding has it.
UNCODED_FIELD = "#is_uncoded"
RANK_COLUMN, CODE_COLUMN = "visit", "visit_code"
REPEATED_VISIT = f"has a visit_occurrence_id in several rows of the table {VISIT_TABLE}"
TOO_MANY_VISITS = "has too many visits"


def resolve_visits(
    tables: Mapping[str, dict[str, Array]], null_ordinals: Mapping[str, Mapping[str, int]]
) -> list[Violation]:
    """Replace each ID_FIELD in `tables` by the columns that `null_ordinals` has for its table.

    A rank counts the patient's lower ids, also those that name no visit, as Circe compares them.
    """
    tables = {name: columns for name, columns in tables.items() if ID_FIELD in columns}
    if not tables:
        return []
    positions = np.concatenate([columns[POSITION_FIELD] for columns in tables.values()])
    ids = np.concatenate([columns.pop(ID_FIELD) for columns in tables.values()])
    numbers, visit_rows = _number_visits(positions, ids)
    visit_positions = positions.take(visit_rows)
    ranks = np.arange(len(visit_rows)) - visit_positions.searchsorted(visit_positions)
    stops = np.cumsum([len(columns[POSITION_FIELD]) for columns in tables.values()])
    numbers_by_table = dict(zip(tables, np.split(numbers, stops[:-1]), strict=True))
    violations: dict[str, Violation] = {}  # By kind.
    if names := [name for name in tables if CODE_FIELD in tables[name]]:
        visit_numbers = np.concatenate([numbers_by_table[name] for name in names])
        visit_codes = np.concatenate([tables[name].pop(CODE_FIELD) for name in names])
        counts = np.bincount(visit_numbers, minlength=len(ranks) + 1)[:-1]
        if len(repeated := np.flatnonzero(counts > 1)):
            detail = f"{ids[visit_rows[repeated[0]]]}; export each visit once"
            violations[REPEATED_VISIT] = _build_violation(
                REPEATED_VISIT, visit_positions[repeated], detail
            )
    for name, columns in tables.items():
        for column_name, null in null_ordinals.get(name, {}).items():
            ordinals = np.full(len(ranks) + 1, null, np.min_scalar_type(null))
            if column_name == CODE_COLUMN:
                ordinals[visit_numbers] = visit_codes
                ordinals[-1] = null
            elif ranks.max(initial=0) < null:
                ordinals[:-1] = ranks
            else:
                detail = f"the column {name}.{column_name} can rank {null:,}; raise its max"
                excess = _build_violation(TOO_MANY_VISITS, visit_positions[ranks >= null], detail)
                violations.setdefault(TOO_MANY_VISITS, excess)
            columns[column_name] = ordinals.take(numbers_by_table[name])
    return list(violations.values())


def _number_visits(positions: Array, ids: Array) -> tuple[Array, Array]:
    """Number the distinct pairs in ascending order, and give null ids the next number.

    Return each row's number, and one row of each pair.
    """
    rows = np.flatnonzero(ids != NULL_ID)
    offsets = ids.take(rows)
    offsets -= offsets.min(initial=-NULL_ID - 1)
    keys = [positions.take(rows), *split_words(offsets.view(np.uint64))]
    del offsets
    rows = rows.take(sort_rows(keys, len(rows)))
    is_first = mark_group_starts(positions.take(rows)) | mark_group_starts(ids.take(rows))
    numbers = np.full(len(ids), np.count_nonzero(is_first))
    numbers.put(rows, np.cumsum(is_first) - 1)
    return numbers, rows.compress(is_first)


def _build_violation(kind: str, positions: Array, detail: str) -> Violation:
    return Violation(kind, len(np.unique(positions)), int(positions[0]), detail)
