"""Refuses a code that only a newer schema than the snapshot's makes unambiguous.

The result depends on the schemas and the request, and never on rows.
"""

import re
from collections import defaultdict
from functools import lru_cache

from stickystats.protocol.messages import Prepare, Refusal, ReleaseRequest
from stickystats.protocol.schema_transfer import get_schema_digest
from stickystats.query.code_patterns import find_ambiguous_pattern
from stickystats.query.limits import MAX_CODE_PATTERNS
from stickystats.query.predicate import HasCode
from stickystats.query.schema import Column, decode_schema
from stickystats.query.statistic import Statistic, iterate_references
from stickystats.site.state.model import Dataset

MAX_CHECKED_PATTERNS = MAX_CODE_PATTERNS  # Per request, since the check runs on the event loop.
_ICD_PATTERN = re.compile(r"(?:[A-Za-z]\d[\dABab][\w.]{0,5}|\d{4,5}|\d{2,3}\.\d{0,2})\*?")


def check_code_spelling(
    dataset: Dataset,
    snapshot: str,
    call: Prepare,
    request: ReleaseRequest,
    statistics: list[Statistic],
) -> Refusal | None:
    """A pattern that declares `E119` does not describe a snapshot that was loaded before it."""
    schema = dataset.schemas[dataset.snapshots[snapshot].schema_version - 1]
    if request.schema_version <= call.schema_versions.get(get_schema_digest(schema), 0):
        return None
    columns = _get_code_columns(schema)
    # If the steward has not approved the request's schema, any pattern may differ.
    for other in dataset.schemas:
        if call.schema_versions.get(get_schema_digest(other)) == request.schema_version:
            columns -= _get_code_columns(other)
    listed: dict[str, set[str]] = defaultdict(set)
    for statistic in statistics if columns else ():
        for leaf in iterate_references(statistic):
            if isinstance(leaf, HasCode):
                listed[leaf.column].update(leaf.codes, (f"{it}*" for it in leaf.prefixes))
    pattern_count = 0
    for column in sorted(columns, key=lambda it: it.name):
        patterns = set(filter(_ICD_PATTERN.fullmatch, listed[column.name]))
        if (pattern_count := pattern_count + len(patterns)) > MAX_CHECKED_PATTERNS:
            subject = f"the request's codes (over {MAX_CHECKED_PATTERNS:,} are not checked)"
        elif pattern := find_ambiguous_pattern(column, patterns, listed[column.name]):
            subject = repr(pattern)
        else:
            continue
        return Refusal(
            "site_policy",
            f"snapshot {snapshot!r} has an older schema, under which column {column.name!r} may "
            f"have another spelling of {subject}; the steward must approve the latest schema, and "
            "publish under a new snapshot id",
        )
    return None


@lru_cache(maxsize=16)
def _get_code_columns(schema: bytes) -> frozenset[Column]:
    """Return the columns in which the point or the case distinguishes two codes."""
    return frozenset(
        it
        for it in decode_schema(schema).columns
        if it.type == "codes" and not (it.ignore_case and "." in it.ignore_characters)
    )
