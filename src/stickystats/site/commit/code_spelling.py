"""Refuses a code that only a newer schema than the snapshot's makes unambiguous.

The result depends on the schemas and the request, and never on rows.
"""

import re
from collections import defaultdict
from functools import lru_cache, partial
from hashlib import sha256

import msgspec

from stickystats.protocol.messages import Refusal, ReleaseRequest
from stickystats.protocol.schema_transfer import find_schema, get_schema_digest
from stickystats.query.code_patterns import find_ambiguous_pattern
from stickystats.query.errors import check_limit
from stickystats.query.predicate import HasCode
from stickystats.query.schema import Column, decode_schema
from stickystats.query.sets import count_items
from stickystats.query.statistic import Statistic, iterate_references
from stickystats.site.commit.checks import CheckRunner
from stickystats.site.commit.requests import get_snapshot_schema
from stickystats.site.state.model import Dataset

MAX_INLINE_PATTERNS = 16
_ICD_PATTERN = re.compile(r"(?:[A-Za-z]\d[\dABab][\w.]{0,5}|\d{3,5}|\d{2,3}\.\d{0,2})\*?")


def check_code_spelling(
    checks: CheckRunner,
    dataset: Dataset,
    snapshot: str,
    request: ReleaseRequest,
    statistics: list[Statistic],
) -> Refusal | None:
    """`statistics` are those of `request` that add a charge. Raises `ValidationPostponed`."""
    schema = get_snapshot_schema(dataset, snapshot)
    if request.schema_digest in (b"", get_schema_digest(schema)):
        return None
    columns = _get_code_columns(schema)
    # If the steward has not approved the request's schema, any pattern may differ.
    if request_schema := find_schema(dataset.schemas, request.schema_digest):
        columns -= _get_code_columns(request_schema)
    names = {column.name for column in columns}
    leaves = dict.fromkeys(
        leaf
        for statistic in (statistics if names else ())
        for leaf in iterate_references(statistic)
        if isinstance(leaf, HasCode) and leaf.column in names
    )
    if not leaves:
        return None
    digest = sha256(get_schema_digest(schema) + msgspec.msgpack.encode(list(leaves))).digest()
    check = partial(_check_leaves, schema, snapshot, list(leaves))
    return checks.run_check(check, digest, request, statistics)


def _check_leaves(
    schema: bytes, snapshot: str, leaves: list[HasCode], is_inline: bool
) -> Refusal | None:
    if is_inline:
        check_limit("the number of patterns", sum(map(count_items, leaves)), MAX_INLINE_PATTERNS)
    listed: dict[str, set[str]] = defaultdict(set)
    for leaf in leaves:
        listed[leaf.column].update(leaf.codes, (f"{it}*" for it in leaf.prefixes))
    columns = {column.name: column for column in _get_code_columns(schema)}
    for name, texts in sorted(listed.items()):
        patterns = set(filter(_ICD_PATTERN.fullmatch, texts))
        if pattern := find_ambiguous_pattern(columns[name], patterns, texts):
            return Refusal(
                "site_policy",
                f"snapshot {snapshot!r} has an older schema, under which column {name!r} may have "
                f"another spelling of {pattern!r}; the steward must approve the latest schema, "
                "and publish under a new snapshot id",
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
