"""Writes a body that repeats a saved release. It runs in a worker."""

from collections.abc import Callable, Sequence
from contextlib import suppress

import msgspec

from stickystats.coordinator.server.canonicalization import canonicalize_body
from stickystats.coordinator.state.archive import CatalogueEntry
from stickystats.query.canonical.form_version import ORIGINAL_FORM_VERSION
from stickystats.query.errors import InvalidRequest, TooLarge
from stickystats.query.events.vocabulary import VocabularySource, get_unavailable_vocabulary
from stickystats.query.limits import MAX_BODY_BYTES
from stickystats.query.request import Pooling
from stickystats.query.request_format import format_statistic
from stickystats.query.schema.model import decode_cached_schema
from stickystats.query.statistics.axis_orders import reorder_axes
from stickystats.query.statistics.codec import decode_statistic
from stickystats.query.statistics.model import Statistic
from stickystats.query.statistics.naming import name_statistics


def format_first_request(jobs: Sequence[Callable[[], bytes]]) -> bytes:
    """Return the body of the first of these calls of `format_request` that can write one."""
    for job in jobs[:-1]:
        with suppress(TooLarge):
            return job()
    return jobs[-1]()


def format_request(
    entry: CatalogueEntry,
    schemas: Sequence[bytes],
    source: bytes,
    form_version: int = ORIGINAL_FORM_VERSION,
    get_vocabulary: VocabularySource = get_unavailable_vocabulary,
) -> bytes:
    """Return a body whose definitions are those of `entry`, or raise `TooLarge`.

    The release was canonicalized under one of `schemas`. `source` is a body that was admitted for
    it, or empty.
    """
    statistics = list(map(decode_statistic, entry.definitions))
    fields: dict[str, object] = {
        "dataset": entry.dataset,
        "snapshot": entry.network_snapshot_id.hex(),
        **({"output": "pooled"} if statistics[0].pooled else {}),
    }
    pooling = Pooling(statistics[0].cost.unit, 1, statistics[0].pooled, form_version)
    cause = "its canonical form differs"
    for schema in schemas:
        try:
            body = _render_body(fields, statistics, schema)
            result = canonicalize_body(body, schema, pooling, get_vocabulary)
        except InvalidRequest as error:
            cause = str(error)
            continue
        # The body has the axes in their saved order.
        pairs = zip(entry.definitions, result.axis_indexes, strict=True)
        if tuple([reorder_axes(*pair) for pair in pairs]) == result.definitions:
            return body
    if source:
        source_fields = msgspec.json.decode(source, type=dict[str, msgspec.Raw])
        names = [name for name in ("code_sets", "define", "statistics") if name in source_fields]
        body = msgspec.json.encode(fields | {name: source_fields[name] for name in names})
        if len(body) <= MAX_BODY_BYTES:
            return body
    raise TooLarge(
        f"no equivalent request can be written: {cause}; read the release by its id, or send the "
        "original request"
    )


def _render_body(
    fields: dict[str, object], statistics: list[Statistic], encoded_schema: bytes
) -> bytes:
    """Return a readable body, or a terse one if that exceeds `MAX_BODY_BYTES`."""
    schema = decode_cached_schema(encoded_schema)
    named, code_sets, definitions = name_statistics(statistics, schema)
    event_fields = {"code_sets": code_sets, "define": definitions} if definitions else {}
    for is_terse in (False, True):
        items = [format_statistic(statistic, schema, is_terse) for statistic in named]
        body = msgspec.json.encode(fields | event_fields | {"statistics": items})
        if len(body) <= MAX_BODY_BYTES:
            break
    return body
