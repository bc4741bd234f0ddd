"""Finds filters that would miss the ICD codes of a store from before version 0.6.0.

Those versions loaded E119 into a column in which a filter for E11.9 is valid.
"""

import hashlib
from collections.abc import Callable, Iterator, Sequence

from stickystats.privacy.amounts import Cost, parse_amount
from stickystats.privacy.noise import sample_noise
from stickystats.query.canonical.predicate import HasCode
from stickystats.query.canonical.sets import build_code_set, contains_code, has_prefix
from stickystats.query.schema.code_systems import CODE_SYSTEMS, CodeSystem
from stickystats.query.schema.model import Schema
from stickystats.query.statistics.model import Statistic, iterate_code_lists

# The result is observable, so the threshold has Laplace noise: epsilon 0.1, or a scale of 10 rows.
_THRESHOLD_COST = Cost("epsilon", parse_amount("0.1"))
_MEAN_THRESHOLD_ROWS = 50  # A column without ICD codes exceeds the threshold for 0.3% of keys.


def sample_threshold(
    noise_key: bytes, fingerprint: bytes, column_name: str, system_name: str
) -> int:
    """The result is equal on every replica and in every request, so it cannot be averaged."""
    draw_id = hashlib.sha256(f"undotted threshold/{system_name}/{column_name}".encode()).digest()
    noise = sample_noise(noise_key, draw_id, fingerprint, _THRESHOLD_COST, 1, 1)
    return _MEAN_THRESHOLD_ROWS + int(noise[0])


def iterate_undotted_systems(
    column_name: str,
    codes: list[str],
    get_threshold: Callable[[str], int],
    count_rows: Callable[[HasCode], int],
) -> Iterator[CodeSystem]:
    """Yield each system whose `codes` more rows have without their point than with it."""
    codes = [code for code in codes if not CODE_SYSTEMS["atc"].normalize(code)]  # Such as N02A.
    for system_name, system in CODE_SYSTEMS.items():
        if not system.has_point:
            continue
        members = {code for code in codes if "." in (system.normalize(code) or "")}
        dotted = build_code_set(column_name, [code for code in members if "." in code], ())
        undotted = build_code_set(column_name, members.difference(dotted.codes), ())
        if count_rows(undotted) - count_rows(dotted) > get_threshold(system_name):
            yield system


def misses_codes(
    statistics: Sequence[Statistic],
    schema: Schema,
    list_undotted_systems: Callable[[str], list[CodeSystem]],
) -> bool:
    """Return whether a has_code lists a code only with the point that its column's rows lack."""
    return any(
        system.normalize(text, is_prefix=True)
        for statistic in statistics
        for column, leaf in iterate_code_lists(statistic, schema)
        if column.type == "codes"
        for system in list_undotted_systems(leaf.column)
        for text in _iterate_unpaired_patterns(leaf)
    )


def _iterate_unpaired_patterns(leaf: HasCode) -> Iterator[str]:
    """Yield the patterns with a point whose spelling without it `leaf` does not match."""
    yield from (code for code in leaf.codes if not contains_code(leaf, code.replace(".", "")))
    yield from (
        text for text in leaf.prefixes if not has_prefix(leaf.prefixes, text.replace(".", ""))
    )
