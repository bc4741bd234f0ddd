"""Decodes a release request, and canonicalizes its statistics against a schema."""

from collections.abc import Iterator
from decimal import Decimal
from fractions import Fraction
from itertools import islice
from typing import Any, NamedTuple, get_args

import msgspec

from stickystats.privacy.amounts import AMOUNT_SCALE, Cost, Unit, parse_amount
from stickystats.query.canonical.filters import NO_FILTER, FilterEncoder
from stickystats.query.canonical.form_version import ORIGINAL_FORM_VERSION
from stickystats.query.canonical.normal_form import Normalizer
from stickystats.query.canonical.predicate import TRUE, Predicate, count_nodes
from stickystats.query.errors import (
    ExpressionTooLong,
    InvalidRequest,
    TooCostly,
    TooLarge,
    UnmatchableCode,
    call_at,
    check_limit,
    prefix_error,
    quote_input,
    read_object,
    suggest_name,
)
from stickystats.query.events.code_sets import SetWarning
from stickystats.query.events.compiler import Compiler
from stickystats.query.events.graph import Graph
from stickystats.query.events.nodes import is_derived_column
from stickystats.query.events.vocabulary import Vocabulary
from stickystats.query.limits import (
    MAX_BODY_BYTES,
    MAX_CANONICALIZATION_STEPS,
    MAX_CELLS,
    MAX_DEFINITION_BYTES,
    MAX_EXPECTED_COUNT,
    MAX_PREDICATE_DEPTH,
    MAX_PREDICATE_NODES,
    MAX_PURPOSE_LENGTH,
    MAX_REQUEST_DEFINITION_BYTES,
    MAX_STATISTICS,
)
from stickystats.query.request_axes import build_axes, build_measure
from stickystats.query.schema.model import Schema
from stickystats.query.scopes import ColumnScope, EventScope, Scope
from stickystats.query.statistics.axis_orders import get_axis_key
from stickystats.query.statistics.binding import bind_statistics
from stickystats.query.statistics.codec import decode_statistic, encode_with_filter
from stickystats.query.statistics.exact_codes import list_exact_code_warnings
from stickystats.query.statistics.margins import resolve_cost
from stickystats.query.statistics.model import (
    COST_DECIMAL_PLACES,
    Axis,
    CasesAxis,
    Kind,
    Measure,
    Statistic,
    check_invariants,
)
from stickystats.query.statistics.pooled import PooledMechanism
from stickystats.query.statistics.work import check_scan_work
from stickystats.query.syntax.tokens import check_where_size

_KINDS = get_args(Kind)
_COUNT_FIELDS = ("kind", "where", "by", "epsilon", "rho", "margin")
_MEASURE_FIELDS = (*_COUNT_FIELDS, "column", "lower", "upper", "expected_count")
_LOCATIONS = [f"statistics[{index}]" for index in range(MAX_STATISTICS)]
_DECODER = msgspec.json.Decoder(float_hook=Decimal)


class ReleaseRequest(msgspec.Struct, frozen=True, kw_only=True):
    """`statistics` holds the JSON objects as sent, with each number as an int or a Decimal."""

    dataset: str
    snapshot: str | None = None
    purpose: str = ""
    output: str = "sites"
    code_sets: dict[str, Any] = {}
    define: dict[str, Any] = {}
    statistics: list[dict[str, Any]]


class Pooling(NamedTuple):
    """What the cost of a `margin` depends on: the budgets' unit and the snapshot's site count.

    `mechanism` is used, and required, only by a request for pooled output. `form_version` is that
    of the dataset's lineage.
    """

    unit: Unit
    site_count: int
    mechanism: PooledMechanism | None = None
    form_version: int = ORIGINAL_FORM_VERSION
    inherited_pricing: tuple[int, int] | None = None  # Replaces `mechanism.pricing` for margins.


class DefinedStatistic(NamedTuple):
    statistic: Statistic
    definition: bytes
    axis_indexes: tuple[int, ...]  # The index in the request's `by` of each canonical axis.
    # Simplification can deepen a predicate past the limit, a margin replaces the checked cost, and
    # the event compiler does not count patterns. Every other definition is valid by construction.
    needs_check: bool


class DefinedRequest(NamedTuple):
    statistics: list[DefinedStatistic]
    set_warnings: list[SetWarning]
    exact_code_warnings: list[str]  # A text or "" per statistic.
    cost_error: str = ""  # The message of TooCostly. The request may only repeat a saved release.


def decode_request(body: bytes) -> ReleaseRequest:
    """Decode an untrusted body. Raises InvalidRequest, or its subclass TooLarge."""
    check_limit("the request's size in bytes", len(body), MAX_BODY_BYTES)
    try:
        fields = read_object(_DECODER.decode(body), "the request", ReleaseRequest.__struct_fields__)
        request = msgspec.convert(fields, ReleaseRequest)
    except RecursionError:
        raise TooLarge("the request's JSON is nested too deeply") from None
    except ArithmeticError:
        raise InvalidRequest("the request has a number whose exponent is out of range") from None
    except msgspec.ValidationError as error:
        raise InvalidRequest(f"invalid request: {error}") from None
    except (msgspec.DecodeError, UnicodeError) as error:
        raise InvalidRequest(f"the request is not valid JSON: {error}") from None
    _check_request(request)
    return request


def canonicalize_request(
    request: ReleaseRequest, schema: Schema, pooling: Pooling | None = None
) -> list[Statistic]:
    """Return the canonical statistics in request order. Raises InvalidRequest or TooLarge."""
    return [statistic for statistic, _ in define_statistics(request, schema, pooling)]


def define_statistics(
    request: ReleaseRequest,
    schema: Schema,
    pooling: Pooling | None = None,
    max_step_count: int = MAX_CANONICALIZATION_STEPS,
    validates_codes: bool = True,
) -> list[tuple[Statistic, bytes]]:
    """Return each canonical statistic with its definition. Raises InvalidRequest or TooLarge."""
    defined = define_request(request, schema, pooling, max_step_count, validates_codes)
    if defined.cost_error:
        raise TooCostly(defined.cost_error)
    return [result[:2] for result in defined.statistics]


def define_request(
    request: ReleaseRequest,
    schema: Schema,
    pooling: Pooling | None = None,
    max_step_count: int = MAX_CANONICALIZATION_STEPS,
    validates_codes: bool = True,
    checks_text_size: bool = True,
    vocabulary: Vocabulary | None = None,
) -> DefinedRequest:
    """Raises InvalidRequest, its subclass TooLarge, or VocabularyUnavailable.

    Without `validates_codes`, a code pattern that can match nobody gets its canonical form too.
    Without `checks_text_size`, so does an expression above MAX_WHERE_BYTES. `max_step_count` does
    not bound the event language, so under a reduced limit a request that needs it is too large.
    """
    _check_request(request)
    mechanism = pooling.mechanism if pooling and request.output == "pooled" else None
    if mechanism is None and request.output == "pooled":
        raise InvalidRequest("pooled output needs the mechanism of a network snapshot")

    def define_in_scope(scope: Scope) -> DefinedRequest:
        canonicalizer = _Canonicalizer(scope, pooling, mechanism)
        results = canonicalizer.define_statistics(request.statistics, checks_text_size)
        scope.check_request()
        # These are the checks that sites run, so that none refuses an admitted definition.
        statistics, cost_error = [result.statistic for result in results], ""
        if any(statistic.events for statistic in statistics):
            try:
                bind_statistics(statistics, schema, vocabulary)
            except TooCostly as error:
                cost_error = str(error)
        else:
            check_scan_work(statistics, schema)
        for index, result in enumerate(results):
            if result.needs_check:
                call_at(_LOCATIONS[index], decode_statistic, result.definition)
        set_warnings = scope.resolver.warnings if scope.resolver else []
        exact_code_warnings = list_exact_code_warnings(
            statistics, schema, vocabulary, scope.derived_nodes
        )
        return DefinedRequest(results, set_warnings, exact_code_warnings, cost_error)

    if not request.code_sets and not request.define:
        try:
            return define_in_scope(ColumnScope(schema, vocabulary, max_step_count, validates_codes))
        except InvalidRequest as error:
            if not schema.tables or isinstance(error, TooLarge | UnmatchableCode):
                raise
    if max_step_count < MAX_CANONICALIZATION_STEPS:
        raise TooLarge("the event language needs the full limit on steps")
    arguments = (request.code_sets, request.define, max_step_count, validates_codes)
    return define_in_scope(EventScope(Compiler(Graph(schema, vocabulary), *arguments)))


def read_expected_count(fields: dict[str, Any]) -> int | None:
    """Return a statistic's `expected_count`, which is not part of its definition."""
    count = fields.get("expected_count")
    if count is None or (type(count) is int and 1 <= count <= MAX_EXPECTED_COUNT):
        return count
    raise InvalidRequest(
        f"expected_count must be an integer from 1 to {MAX_EXPECTED_COUNT:,}, "
        f"got {quote_input(count)}"
    )


class _Draft(NamedTuple):
    """A statistic in which every condition is still TRUE, and the texts of those conditions."""

    statistic: Statistic
    requested_axes: list[Axis]  # In request order.
    texts_by_location: dict[str, str]  # `where` if there is one, then the cases.
    margin: Fraction | None
    expected_count: int | None


class _Canonicalizer:
    """A baseline table repeats one cohort in every statistic, so no work on it is repeated."""

    def __init__(
        self, scope: Scope, pooling: Pooling | None, mechanism: PooledMechanism | None
    ) -> None:
        self._scope = scope
        self._pooling = pooling
        self._mechanism = mechanism
        self._form_version = pooling.form_version if pooling else ORIGINAL_FORM_VERSION
        self._normalizer = Normalizer(scope.simplifier, self._form_version)
        self._encoder = FilterEncoder(scope.simplifier)
        self._predicates_by_text: dict[str, Predicate] = {}

    def define_statistics(
        self, statistics: list[dict[str, Any]], checks_text_size: bool
    ) -> list[DefinedStatistic]:
        """Each pass covers the whole request before a costlier one starts.

        So a request that exceeds a limit in its last statistic is refused before any condition is
        canonicalized.
        """
        drafts, results = [], []
        cell_count = size_bytes = 0
        locations_by_text: dict[str, str] = {}
        for index, fields in enumerate(statistics):
            drafts.append(draft := call_at(_LOCATIONS[index], self._read_draft, fields))
            if checks_text_size:
                call_at(_LOCATIONS[index], _check_text_sizes, draft)
            cell_count += draft.statistic.cell_count
            check_limit("the request's cell count", cell_count, MAX_CELLS)
            for location, text in draft.texts_by_location.items():
                locations_by_text.setdefault(text, f"{_LOCATIONS[index]}: {location}")
        for run_pass in (self._scope.parse_condition, self._scope.check_condition):
            for text, location in locations_by_text.items():
                call_at(location, run_pass, text)
        for index, draft in enumerate(drafts):
            results.append(call_at(_LOCATIONS[index], self._define_statistic, draft))
            size_bytes += len(results[-1].definition)
            check_limit(
                "the canonical form's size in bytes", size_bytes, MAX_REQUEST_DEFINITION_BYTES
            )
        return results

    def _read_draft(self, value: dict[str, Any]) -> _Draft:
        kind: Any = value.get("kind")
        if kind not in _KINDS:
            problem = "`kind` is missing" if kind is None else f"unknown kind {quote_input(kind)}"
            raise InvalidRequest(f"{problem}; {suggest_name(quote_input(kind), _KINDS)}")
        has_measure = kind in ("mean", "variance")
        fields = read_object(value, f"a {kind}", _MEASURE_FIELDS if has_measure else _COUNT_FIELDS)
        cost, margin = _read_accuracy(fields)
        expected_count = read_expected_count(fields)
        measure = build_measure(fields, self._scope) if has_measure else None
        axes = build_axes(fields["by"], self._scope) if "by" in fields else []
        statistic = Statistic(kind, cost, TRUE, _sort_axes(axes)[0], measure, self._mechanism)
        check_invariants(statistic)
        texts = {"where": fields["where"]} if "where" in fields else {}
        for axis_index, axis in enumerate(fields.get("by", ())):
            for index, text in enumerate(axis.get("cases") or ()):
                texts[f"by[{axis_index}]: cases[{index}]"] = text
        for location, text in texts.items():
            call_at(location, _check_text, text)
        return _Draft(statistic, axes, texts, margin, expected_count)

    def _define_statistic(self, draft: _Draft) -> DefinedStatistic:
        kind, measure = draft.statistic.kind, draft.statistic.measure
        where, cases = NO_FILTER, []
        for location, text in draft.texts_by_location.items():
            try:
                if location == "where":
                    where = self._encoder.encode_filter(self._build_predicate(text, measure))
                else:
                    case = self._build_predicate(text)
                    cases.append(self._scope.simplifier.name_categories(case))
            except InvalidRequest as error:
                raise prefix_error(location, error) from None
        node_count, requested_axes = where.node_count, draft.requested_axes
        if cases:
            node_count += count_nodes(cases)
            requested_axes = _assign_cases(requested_axes, iter(cases))
        check_limit("the number of conditions", node_count, MAX_PREDICATE_NODES)
        axes, axis_indexes = _sort_axes(requested_axes)
        cost = self._resolve_cost(draft)
        statistic = Statistic(kind, cost, where.predicate, axes, measure, self._mechanism)
        statistic = self._scope.add_event_form(statistic)
        definition = encode_with_filter(statistic, where.encoded)
        check_limit("the definition's size in bytes", len(definition), MAX_DEFINITION_BYTES)
        needs_check = (
            node_count > MAX_PREDICATE_DEPTH
            or draft.margin is not None
            or isinstance(self._scope, EventScope)
        )
        return DefinedStatistic(statistic, definition, axis_indexes, needs_check)

    def _resolve_cost(self, draft: _Draft) -> Cost:
        statistic = draft.statistic
        if draft.margin is None:
            return statistic.cost
        if self._pooling is None:
            raise InvalidRequest("`margin` needs the unit and site count of a network snapshot")
        unit, site_count = self._pooling.unit, (self._mechanism or self._pooling).site_count
        if self._mechanism and (pricing := self._pooling.inherited_pricing):
            mechanism = PooledMechanism(self._mechanism.snapshot, *pricing)
            statistic = msgspec.structs.replace(statistic, pooled=mechanism)
            site_count = mechanism.site_count
        return resolve_cost(
            statistic, draft.margin, draft.expected_count, unit, site_count, self._form_version
        )

    def _build_predicate(self, text: str, measure: Measure | None = None) -> Predicate:
        predicate = self._predicates_by_text.get(text)
        if predicate is None:
            predicate = self._predicates_by_text[text] = self._scope.build_predicate(text)
        name = measure.column if measure and not is_derived_column(measure.column) else None
        return self._normalizer.normalize_predicate(predicate, name)


def _assign_cases(axes: list[Axis], cases: Iterator[Predicate]) -> list[Axis]:
    return [
        CasesAxis(tuple(islice(cases, len(axis.cases)))) if isinstance(axis, CasesAxis) else axis
        for axis in axes
    ]


def _sort_axes(axes: list[Axis]) -> tuple[tuple[Axis, ...], tuple[int, ...]]:
    """Return `axes` in canonical order, and the index in `axes` of each."""
    indexes = list(range(len(axes)))
    if len(axes) > 1:
        indexes.sort(key=lambda index: get_axis_key(axes[index]))
    return tuple([axes[index] for index in indexes]), tuple(indexes)


def _check_request(request: ReleaseRequest) -> None:
    if request.output not in ("sites", "pooled"):
        raise InvalidRequest(
            f"`output` must be 'sites' or 'pooled', got {quote_input(request.output)}"
        )
    if not request.statistics:
        raise InvalidRequest("`statistics` must hold at least one statistic")
    check_limit("the number of statistics", len(request.statistics), MAX_STATISTICS)
    check_limit("the length of `purpose`", len(request.purpose), MAX_PURPOSE_LENGTH)


def _check_text(text: object) -> None:
    if not isinstance(text, str):
        raise InvalidRequest(f"expected a SQL expression as a string, got {quote_input(text)}")


def _check_text_sizes(draft: _Draft) -> None:
    for location, text in draft.texts_by_location.items():
        try:
            check_where_size(text)
        except TooLarge as error:
            raise ExpressionTooLong(f"{location}: {error}") from None


def _read_accuracy(fields: dict[str, Any]) -> tuple[Cost, Fraction | None]:
    """Return the cost and no margin, or else a provisional cost and the requested margin."""
    names: list[Any] = [name for name in ("epsilon", "rho", "margin") if name in fields]
    if len(names) != 1:
        raise InvalidRequest("a statistic takes exactly one of `epsilon` and `rho`, or a `margin`")
    name, value = names[0], fields[names[0]]
    if type(value) not in (str, int, Decimal):
        raise InvalidRequest(f"{name} must be a number or decimal string, got {quote_input(value)}")
    try:
        if name == "margin":
            return Cost("rho", AMOUNT_SCALE), Fraction(parse_amount(str(value)), AMOUNT_SCALE)
        return Cost(name, parse_amount(str(value), COST_DECIMAL_PLACES)), None
    except ValueError as error:
        raise InvalidRequest(f"{name}: {error}") from None
