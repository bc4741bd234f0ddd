"""Converts a request body to definitions, and decides whether an event loop may do that."""

from collections.abc import Sequence
from contextlib import suppress
from functools import partial

import msgspec
from msgspec.structs import asdict, replace

from stickystats.privacy.amounts import format_cost
from stickystats.query.errors import (
    ExpressionTooLong,
    InvalidRequest,
    TooLarge,
    UnmatchableCode,
    check_limit,
)
from stickystats.query.events.code_sets import SetWarning
from stickystats.query.events.vocabulary import (
    VocabularySource,
    VocabularyUnavailable,
    get_unavailable_vocabulary,
)
from stickystats.query.identity import get_statistic_id
from stickystats.query.limits import MAX_CANONICALIZATION_STEPS
from stickystats.query.request import (
    Pooling,
    ReleaseRequest,
    decode_request,
    define_request,
    read_expected_count,
)
from stickystats.query.schema.model import decode_cached_schema
from stickystats.query.statistics.axis_orders import list_axis_orders, reorder_axes
from stickystats.query.statistics.model import find_reads
from stickystats.runtime.memory import pause_garbage_collection
from stickystats.versions import get_required_version

# These limits keep the work on a front end's event loop under about 10 ms.
MAX_INLINE_BODY_BYTES = 32 << 10
MAX_INLINE_STEPS = 10_000
# These keep a job under about 0.1 s. It then need not wait for its analyst's costly jobs.
MAX_BOUNDED_STEPS = 50_000
MAX_BOUNDED_MARGIN_SITES = 1000  # The number of margins times the number of sites.

_encode_sorted = msgspec.json.Encoder(decimal_format="number", order="sorted").encode


class CanonicalRequest(msgspec.Struct, frozen=True):
    purpose: str
    definitions: tuple[bytes, ...]
    statistic_ids: tuple[bytes, ...]
    costs: tuple[str, ...]
    expected_counts: tuple[int | None, ...]
    value_count: int
    columns: tuple[str, ...]
    source: bytes  # A body with only the fields that the definitions depend on.
    has_margin: bool
    protocol_version: int  # The earliest that has every feature of the request.
    # Why a code pattern can match nobody. Such a request may only repeat an admitted release.
    spelling_error: str = ""
    # What is too long or too costly. Such a request may only repeat a saved release.
    size_error: str = ""
    # Per statistic; see `DefinedStatistic`. Neither field affects the definitions.
    axis_indexes: tuple[tuple[int, ...], ...] = ()
    set_warnings: tuple[SetWarning, ...] = ()
    order_columns: tuple[str, ...] = ()  # This and `columns` are as in `Reads`.
    exact_code_warnings: tuple[str, ...] = ()  # As in `DefinedRequest`.


def canonicalize_body(
    body: bytes,
    schema: bytes,
    pooling: Pooling,
    get_vocabulary: VocabularySource = get_unavailable_vocabulary,
) -> CanonicalRequest:
    with pause_garbage_collection():
        request = decode_request(body)
        arguments = (request, schema, pooling, get_vocabulary, MAX_CANONICALIZATION_STEPS)
        try:
            return _define_request(*arguments)
        except ExpressionTooLong as error:
            # A saved release's request is pinned, and its text can be longer than the original.
            if request.snapshot is not None:
                with suppress(InvalidRequest):
                    result = _define_request(*arguments, checks_text_size=False)
                    return replace(result, size_error=str(error))
            raise


def canonicalize_bounded(
    body: bytes,
    schema: bytes,
    pooling: Pooling,
    get_vocabulary: VocabularySource = get_unavailable_vocabulary,
) -> CanonicalRequest:
    """As `canonicalize_body`, for a small `body`. Raises `TooLarge` if it is costly."""
    request = decode_request(body)
    margin_work = _count_margins(request) * pooling.site_count
    check_limit("the number of margins times that of sites", margin_work, MAX_BOUNDED_MARGIN_SITES)
    return _define_request(request, schema, pooling, get_vocabulary, MAX_BOUNDED_STEPS)


def canonicalize_inline(body: bytes, schema: bytes, pooling: Pooling) -> CanonicalRequest | None:
    """Return None if `body` is too costly for an event loop. Raises `InvalidRequest`."""
    if len(body) > MAX_INLINE_BODY_BYTES:
        return None
    request = decode_request(body)
    # Resolving a margin in epsilon takes about 0.1 ms per site, so it never runs on the loop.
    if _count_margins(request):
        return None
    try:
        return _define_request(
            request, schema, pooling, get_unavailable_vocabulary, MAX_INLINE_STEPS
        )
    except (TooLarge, VocabularyUnavailable):
        return None


def list_reordered_requests(
    request: CanonicalRequest,
    schemas: Sequence[bytes],
    later_schemas: Sequence[bytes],
    pooling: Pooling,
    get_vocabulary: VocabularySource,
    restricts_events: bool,
) -> list[CanonicalRequest]:
    """Return `request` in each distinct order: of `list_axis_orders`, then of `later_schemas`."""
    results, all_orders = [], list_axis_orders(request.definitions, schemas, restricts_events)
    for schema in later_schemas:
        with suppress(InvalidRequest):  # Then that version has no draw of the request.
            later = canonicalize_body(request.source, schema, pooling, get_vocabulary)
            pairs = zip(request.axis_indexes, later.axis_indexes, strict=True)
            all_orders.append([tuple(map(own.index, other)) for own, other in pairs])
    for orders in dict.fromkeys(map(tuple, all_orders)):
        definitions = tuple(map(reorder_axes, request.definitions, orders))
        axis_indexes = tuple(
            tuple([indexes[index] for index in order])
            for indexes, order in zip(request.axis_indexes, orders, strict=True)
        )
        ids = tuple(map(get_statistic_id, definitions))
        results.append(
            replace(request, definitions=definitions, statistic_ids=ids, axis_indexes=axis_indexes)
        )
    return results


def _encode_source(request: ReleaseRequest) -> bytes:
    """Its digest is stored, so a request without events keeps the bytes of earlier versions."""
    fields = asdict(request) | {"snapshot": None, "purpose": ""}
    if request.code_sets or request.define:
        fields["define"] = msgspec.Raw(msgspec.json.encode(request.define))  # Its order matters.
    else:
        del fields["code_sets"], fields["define"]
    return _encode_sorted(fields)


def _count_margins(request: ReleaseRequest) -> int:
    return sum([fields.get("margin") is not None for fields in request.statistics])


def _define_request(
    request: ReleaseRequest,
    encoded_schema: bytes,
    pooling: Pooling,
    get_vocabulary: VocabularySource,
    max_step_count: int,
    checks_text_size: bool = True,
) -> CanonicalRequest:
    schema = decode_cached_schema(encoded_schema)
    run_definition = partial(
        define_request,
        *(request, schema, pooling, max_step_count),
        checks_text_size=checks_text_size,
        vocabulary=get_vocabulary(schema.vocabulary),
    )
    try:
        result, spelling_error = run_definition(), ""
    except UnmatchableCode as error:
        try:
            result, spelling_error = run_definition(validates_codes=False), str(error)
        except InvalidRequest as other_error:
            # Under the full limit, the request may turn out to repeat an admitted release.
            if isinstance(other_error, TooLarge) and max_step_count < MAX_CANONICALIZATION_STEPS:
                raise
            raise error from None
    statistics, definitions, axis_indexes, _ = zip(*result.statistics, strict=True)
    reads = find_reads(statistics, schema)
    return CanonicalRequest(
        request.purpose,
        definitions,
        tuple(map(get_statistic_id, definitions)),
        tuple([format_cost(statistic.cost) for statistic in statistics]),
        tuple(map(read_expected_count, request.statistics)),
        sum([statistic.word_count for statistic in statistics]),
        tuple(sorted(reads.columns)),
        _encode_source(request),
        _count_margins(request) > 0,
        get_required_version([statistic.kind for statistic in statistics]),
        spelling_error,
        result.cost_error,
        axis_indexes=axis_indexes,
        set_warnings=tuple(result.set_warnings),
        order_columns=tuple(sorted(reads.order_columns)),
        exact_code_warnings=tuple(result.exact_code_warnings),
    )
