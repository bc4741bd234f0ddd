"""The encoding of a statistic as a definition, which is canonical JSON."""

from functools import lru_cache

import msgspec

from stickystats.privacy.amounts import Cost, format_amount, parse_amount
from stickystats.query import limits
from stickystats.query.canonical.predicate import FALSE, TRUE, Predicate
from stickystats.query.canonical.predicate_codec import (
    NOT_CANONICAL,
    Node,
    PredicateDecoder,
    Scale,
    check_ascending,
    decode_scale,
    encode_predicate,
    encode_scale,
    encode_where,
)
from stickystats.query.errors import InvalidRequest, TooLarge, check_limit, quote_input
from stickystats.query.events.form import EventForm
from stickystats.query.schema.units import BOOLEAN_VALUES, ColumnType, parse_unit_list, parse_units
from stickystats.query.statistics.model import (
    COST_DECIMAL_PLACES,
    Axis,
    CasesAxis,
    EdgesAxis,
    Kind,
    Measure,
    Statistic,
    ValuesAxis,
    check_invariants,
    format_clamp,
    format_edges,
)
from stickystats.query.statistics.pooled import PooledMechanism

DEFINITION_VERSION = 1


class _AxisFields(msgspec.Struct, omit_defaults=True):
    column: str | None = None
    type: ColumnType | None = None
    scale: Scale | None = None
    values: tuple[str, ...] | None = None
    edges: list[str] | None = None
    null: bool = False
    cases: list[Node] | None = None


class _EventFields(msgspec.Struct):
    inputs: tuple[str, ...]
    graph: msgspec.Raw
    types: tuple[str, ...]


_NO_WHERE = msgspec.Raw()
_EVENTS_KEY = b',"events":{'  # A string cannot contain this, since its quotes would be escaped.


class _Definition(msgspec.Struct, omit_defaults=True, kw_only=True):
    pooled: PooledMechanism | None = None
    kind: Kind
    column: str | None = None
    type: ColumnType | None = None
    scale: Scale | None = None
    lower: str | None = None
    upper: str | None = None
    where: msgspec.Raw = _NO_WHERE  # An encoded `Node`; empty for TRUE.
    by: tuple[_AxisFields, ...] = ()
    events: _EventFields | None = None
    epsilon: str | None = None
    rho: str | None = None
    version: int


class _VersionField(msgspec.Struct):
    version: int


_DECODER = msgspec.json.Decoder(_Definition)


def encode_statistic(statistic: Statistic) -> bytes:
    """Return the definition: the JSON that identifies the statistic and appears in documents."""
    return encode_with_filter(statistic, encode_where(statistic.where))


def encode_with_filter(statistic: Statistic, where: bytes | msgspec.Raw) -> bytes:
    """Return the definition of `statistic` with the encoded `where` in place of its own."""
    fields = _Definition(
        pooled=statistic.pooled,
        kind=statistic.kind,
        where=msgspec.Raw(where) if where else _NO_WHERE,
        by=tuple(map(_encode_axis, statistic.axes)),
        version=DEFINITION_VERSION,
    )
    if measure := statistic.measure:
        fields.column, fields.type = measure.column, measure.type
        fields.scale = encode_scale(measure.type, measure.scale)
        fields.lower, fields.upper = format_clamp(measure)
    if form := statistic.events:
        fields.events = _EventFields(form.inputs, msgspec.Raw(form.graph), form.types)
    setattr(fields, statistic.cost.unit, format_amount(statistic.cost.amount))
    return msgspec.json.encode(fields)


def has_events(definition: bytes) -> bool:
    return _EVENTS_KEY in definition


def decode_statistic(definition: bytes) -> Statistic:
    """Decode untrusted bytes. Raises InvalidRequest unless they are a valid definition.

    The contents of `events` need a schema, so only `bind_statistics` checks them.
    """
    check_limit("the definition's size in bytes", len(definition), limits.MAX_DEFINITION_BYTES)
    try:
        fields = _decode_fields(definition)
        statistic = _build_statistic(fields)
    except InvalidRequest:
        raise
    except RecursionError:
        raise TooLarge("the definition is nested too deeply") from None
    except (ValueError, msgspec.MsgspecError) as error:
        raise InvalidRequest(f"invalid definition: {error}") from None
    check_invariants(statistic)
    if encode_with_filter(statistic, fields.where) != definition:
        raise InvalidRequest(NOT_CANONICAL)
    return statistic


def decode_without_filter(definition: bytes) -> Statistic:
    """Decode a definition that is known to be valid, with TRUE in place of its `where`."""
    fields = _DECODER.decode(definition)
    fields.where = _NO_WHERE
    return _build_statistic(fields)


# The statistics of a release mostly share one filter.
@lru_cache(maxsize=1)
def _decode_where(encoded: bytes) -> tuple[Predicate, int]:
    """Return the predicate and its number of nodes."""
    if encoded in (b"", b"false"):
        return FALSE if encoded else TRUE, 0
    if encoded == b"true":
        raise InvalidRequest(NOT_CANONICAL)
    decoder = PredicateDecoder()
    return decoder.decode_canonical_node(encoded, depth=1), decoder.node_count


def _decode_fields(definition: bytes) -> _Definition:
    try:
        fields = _DECODER.decode(definition)
    except msgspec.ValidationError:
        _check_version(msgspec.json.decode(definition, type=_VersionField).version)
        raise
    _check_version(fields.version)
    return fields


def _check_version(version: int) -> None:
    if version != DEFINITION_VERSION:
        raise InvalidRequest(
            f"the definition has version {quote_input(version)}, and this version of stickystats "
            f"reads version {DEFINITION_VERSION}"
        )


def _build_statistic(fields: _Definition) -> Statistic:
    amount = fields.epsilon or fields.rho or ""
    if len(amount.partition(".")[2]) > COST_DECIMAL_PLACES:
        raise ValueError(f"the cost has more than {COST_DECIMAL_PLACES} decimal places")
    cost = Cost("epsilon" if fields.epsilon else "rho", parse_amount(amount))
    measure = None
    if fields.column and fields.type and fields.lower and fields.upper:
        scale = decode_scale(fields.type, fields.scale)
        lower, upper = (parse_units(x, fields.type, scale) for x in (fields.lower, fields.upper))
        measure = Measure(fields.column, fields.type, scale, lower, upper)
    if len(fields.by) > limits.MAX_AXES:
        raise ValueError(f"`by` takes up to {limits.MAX_AXES} axes")
    where, node_count = _decode_where(bytes(fields.where))
    decoder = PredicateDecoder(node_count)
    axes = tuple([_decode_axis(axis, decoder) for axis in fields.by])
    events = fields.events
    form = EventForm(events.inputs, bytes(events.graph), events.types) if events else None
    return Statistic(fields.kind, cost, where, axes, measure, fields.pooled, form)


def _encode_axis(axis: Axis) -> _AxisFields:
    if isinstance(axis, CasesAxis):
        return _AxisFields(cases=[encode_predicate(case) for case in axis.cases])
    if isinstance(axis, ValuesAxis):
        return _AxisFields(axis.column, axis.type, values=axis.values, null=axis.has_null_cell)
    scale = encode_scale(axis.type, axis.scale)
    return _AxisFields(
        axis.column, axis.type, scale, edges=format_edges(axis), null=axis.has_null_cell
    )


def _decode_axis(fields: _AxisFields, decoder: PredicateDecoder) -> Axis:
    if fields.cases:
        check_limit("the number of cases", len(fields.cases), limits.MAX_CASES)
        return CasesAxis(tuple([decoder.decode_predicate(case) for case in fields.cases]))
    if fields.column and fields.type == "boolean":
        return ValuesAxis(fields.column, "boolean", BOOLEAN_VALUES, fields.null)
    if fields.column and fields.type in ("category", "code") and fields.values:
        if fields.type == "code":
            check_limit("the number of an axis's codes", len(fields.values), limits.MAX_AXIS_CODES)
        if len(set(fields.values)) < len(fields.values):
            raise ValueError("an axis has duplicate values")
        return ValuesAxis(fields.column, fields.type, fields.values, fields.null)
    texts = fields.edges or []
    if fields.column and fields.type in ("integer", "decimal", "date") and len(texts) > 1:
        check_limit("the cell count", len(texts) - 1, limits.MAX_CELLS)
        scale = decode_scale(fields.type, fields.scale)
        edges = parse_unit_list(texts, fields.type, scale)
        check_ascending(edges, "edges")
        return EdgesAxis(fields.column, fields.type, scale, edges, fields.null)
    raise ValueError("an axis needs values, at least two edges, or cases")
