"""Decodes a release request, and canonicalizes its statistics against a schema."""

from decimal import Decimal
from fractions import Fraction
from functools import partial
from operator import lt
from typing import Any, NamedTuple, get_args

import msgspec

from stickystats.privacy.amounts import AMOUNT_SCALE, Cost, Unit, parse_amount
from stickystats.query.canonical.conditions import PredicateBuilder
from stickystats.query.canonical.filters import NO_FILTER, FilterEncoder
from stickystats.query.canonical.form_version import ORIGINAL_FORM_VERSION
from stickystats.query.canonical.normal_form import Normalizer
from stickystats.query.canonical.predicate import TRUE, Predicate, count_nodes
from stickystats.query.canonical.simplify import Simplifier
from stickystats.query.errors import (
    ExpressionTooLong,
    InvalidRequest,
    TooLarge,
    call_at,
    check_limit,
    prefix_error,
    quote_input,
    read_object,
    suggest_name,
)
from stickystats.query.limits import (
    MAX_AXES,
    MAX_BODY_BYTES,
    MAX_CANONICALIZATION_STEPS,
    MAX_CASES,
    MAX_CELLS,
    MAX_DEFINITION_BYTES,
    MAX_EXPECTED_COUNT,
    MAX_PREDICATE_DEPTH,
    MAX_PREDICATE_NODES,
    MAX_PURPOSE_LENGTH,
    MAX_REQUEST_DEFINITION_BYTES,
    MAX_STATISTICS,
)
from stickystats.query.schema.model import Column, Schema
from stickystats.query.schema.units import BOOLEAN_VALUES, convert_to_units, format_units
from stickystats.query.statistics.codec import decode_statistic, encode_with_filter
from stickystats.query.statistics.margins import resolve_cost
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
)
from stickystats.query.statistics.pooled import PooledMechanism
from stickystats.query.statistics.work import check_scan_work
from stickystats.query.syntax.parser import Expression, parse_where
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
    checks_text_size: bool = True,
) -> list[tuple[Statistic, bytes]]:
    """Return each canonical statistic with its definition. Raises InvalidRequest or TooLarge.

    Each pass covers the whole request before a costlier one starts, so a request that exceeds a
    limit in its last statistic is refused before any condition is canonicalized. Without
    `validates_codes`, a code pattern that can match nobody gets its canonical form too. Without
    `checks_text_size`, so does an expression above MAX_WHERE_BYTES.
    """
    _check_request(request)
    mechanism = pooling.mechanism if pooling and request.output == "pooled" else None
    if mechanism is None and request.output == "pooled":
        raise InvalidRequest("pooled output needs the mechanism of a network snapshot")
    canonicalizer = _Canonicalizer(schema, pooling, mechanism, max_step_count, validates_codes)
    drafts, results = [], []
    cell_count = size_bytes = 0
    for index, fields in enumerate(request.statistics):
        drafts.append(call_at(_LOCATIONS[index], canonicalizer.read_draft, fields))
        if checks_text_size:
            call_at(_LOCATIONS[index], _check_text_sizes, drafts[-1])
        cell_count += drafts[-1].statistic.cell_count
        check_limit("the request's cell count", cell_count, MAX_CELLS)
    for index, draft in enumerate(drafts):
        call_at(_LOCATIONS[index], canonicalizer.parse_conditions, draft)
    for index, draft in enumerate(drafts):
        call_at(_LOCATIONS[index], canonicalizer.check_conditions, draft)
    for index, draft in enumerate(drafts):
        results.append(call_at(_LOCATIONS[index], canonicalizer.define_statistic, draft))
        size_bytes += len(results[-1].definition)
        check_limit("the canonical form's size in bytes", size_bytes, MAX_REQUEST_DEFINITION_BYTES)
    check_scan_work([result.statistic for result in results], schema)
    for index, result in enumerate(results):
        if result.needs_check:
            # This is the check that sites run, so that none refuses an admitted definition.
            call_at(_LOCATIONS[index], decode_statistic, result.definition)
    return [result[:2] for result in results]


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
    texts_by_location: dict[str, str]  # `where` if there is one, then the cases.
    margin: Fraction | None
    expected_count: int | None


class _Result(NamedTuple):
    statistic: Statistic
    definition: bytes
    # Simplification can deepen a predicate past the limit, and a margin replaces the checked cost.
    # Every other definition is valid by construction.
    needs_check: bool


class _Canonicalizer:
    """A baseline table repeats one cohort in every statistic, so no work on it is repeated."""

    def __init__(
        self,
        schema: Schema,
        pooling: Pooling | None,
        mechanism: PooledMechanism | None,
        max_step_count: int,
        validates_codes: bool,
    ) -> None:
        self._pooling = pooling
        self._mechanism = mechanism
        self._schema = schema
        self._simplifier = Simplifier(schema, max_step_count)
        self._form_version = pooling.form_version if pooling else ORIGINAL_FORM_VERSION
        self._normalizer = Normalizer(self._simplifier, self._form_version)
        self._encoder = FilterEncoder(self._simplifier)
        self._expressions_by_text: dict[str, Expression] = {}
        self._predicates_by_text: dict[str, Predicate] = {}
        self._builder = PredicateBuilder(self._simplifier, validates_codes)
        self._checker = self._builder.create_checker(Simplifier(schema, max_step_count))
        self._checked_texts: set[str] = set()

    def read_draft(self, value: dict[str, Any]) -> _Draft:
        kind: Any = value.get("kind")
        if kind not in _KINDS:
            problem = "`kind` is missing" if kind is None else f"unknown kind {quote_input(kind)}"
            raise InvalidRequest(f"{problem}; {suggest_name(quote_input(kind), _KINDS)}")
        has_measure = kind in ("mean", "variance")
        fields = read_object(value, f"a {kind}", _MEASURE_FIELDS if has_measure else _COUNT_FIELDS)
        cost, margin = _read_accuracy(fields)
        expected_count = read_expected_count(fields)
        measure = self._build_measure(fields) if has_measure else None
        axes = self._build_axes(fields["by"]) if "by" in fields else ()
        statistic = Statistic(kind, cost, TRUE, axes, measure, self._mechanism)
        check_invariants(statistic)
        texts = {"where": fields["where"]} if "where" in fields else {}
        for axis_index, axis in enumerate(fields.get("by", ())):
            for index, text in enumerate(axis.get("cases") or ()):
                texts[f"by[{axis_index}]: cases[{index}]"] = text
        for location, text in texts.items():
            call_at(location, _check_text, text)
        return _Draft(statistic, texts, margin, expected_count)

    def parse_conditions(self, draft: _Draft) -> None:
        parse_text = partial(parse_where, schema=self._schema)
        for location, text in draft.texts_by_location.items():
            if text not in self._expressions_by_text:
                self._expressions_by_text[text] = call_at(location, parse_text, text)

    def check_conditions(self, draft: _Draft) -> None:
        for location, text in draft.texts_by_location.items():
            if text not in self._checked_texts:
                call_at(location, self._checker.check_comparisons, self._expressions_by_text[text])
                self._checked_texts.add(text)

    def define_statistic(self, draft: _Draft) -> _Result:
        statistic, texts, margin, expected_count = draft
        cost, axes, measure = statistic.cost, statistic.axes, statistic.measure
        where, cases = NO_FILTER, []
        for location, text in texts.items():
            try:
                if location == "where":
                    where = self._encoder.encode_filter(self._build_predicate(text, measure))
                else:
                    cases.append(self._simplifier.name_categories(self._build_predicate(text)))
            except InvalidRequest as error:
                raise prefix_error(location, error) from None
        node_count = where.node_count
        if cases:
            axes = (*axes[:-1], CasesAxis(tuple(cases)))
            node_count += count_nodes(cases)
        check_limit("the number of conditions", node_count, MAX_PREDICATE_NODES)
        if margin is not None:
            if self._pooling is None:
                raise InvalidRequest("`margin` needs the unit and site count of a network snapshot")
            unit, site_count = self._pooling[:2]
            if self._mechanism and (pricing := self._pooling.inherited_pricing):
                mechanism = PooledMechanism(self._mechanism.snapshot, *pricing)
                statistic = msgspec.structs.replace(statistic, pooled=mechanism)
                site_count = mechanism.site_count
            cost = resolve_cost(
                statistic, margin, expected_count, unit, site_count, self._form_version
            )
        statistic = Statistic(statistic.kind, cost, where.predicate, axes, measure, self._mechanism)
        definition = encode_with_filter(statistic, where.encoded)
        check_limit("the definition's size in bytes", len(definition), MAX_DEFINITION_BYTES)
        needs_check = node_count > MAX_PREDICATE_DEPTH or margin is not None
        return _Result(statistic, definition, needs_check)

    def _build_predicate(self, text: str, measure: Measure | None = None) -> Predicate:
        predicate = self._predicates_by_text.get(text)
        if predicate is None:
            predicate = self._builder.build_predicate(self._expressions_by_text[text])
            self._predicates_by_text[text] = predicate
        return self._normalizer.normalize_predicate(predicate, measure.column if measure else None)

    def _get_column(self, fields: dict[str, Any]) -> Column:
        name = fields.get("column")
        if not isinstance(name, str):
            raise InvalidRequest("`column` is required, and must be a string")
        return self._schema.get_column(name)

    def _build_measure(self, fields: dict[str, Any]) -> Measure:
        column = self._get_column(fields)
        if column.type not in ("integer", "decimal"):
            raise InvalidRequest(
                f"a {fields['kind']} needs an integer or decimal column, and {column.name!r} has "
                f"type {column.type}; use a histogram"
            )
        convert_value = partial(convert_to_units, column_type=column.type, scale=column.scale)
        clamp = {"lower": column.minimum, "upper": column.maximum}
        for name in clamp:
            if name in fields:
                clamp[name] = call_at(name, convert_value, fields[name])
        return Measure(column.name, column.type, column.scale, **clamp)

    def _build_axes(self, values: object) -> tuple[Axis, ...]:
        if not isinstance(values, list):
            raise InvalidRequest('`by` must be an array of axes, such as [{"column": "NAME"}]')
        if len(values) > MAX_AXES:
            raise InvalidRequest(f"`by` takes up to {MAX_AXES} axes, got {len(values)}")
        axes = [call_at(f"by[{i}]", self._build_axis, value) for i, value in enumerate(values)]
        if len(axes) > 1:
            axes.sort(key=lambda axis: (1, "") if isinstance(axis, CasesAxis) else (0, axis.column))
        return tuple(axes)

    def _build_axis(self, value: object) -> Axis:
        fields = read_object(value, "an axis", ("column", "edges", "cases"))
        if "cases" in fields:
            if len(fields) > 1:
                raise InvalidRequest("an axis with `cases` takes no `column` or `edges`")
            return self._build_cases_axis(fields["cases"])
        column = self._get_column(fields)
        if column.type == "codes":
            raise InvalidRequest(
                f"codes column {column.name!r} cannot be an axis, since a row may have several "
                f'codes; use {{"cases": ["has_code({column.name}, ...)", ...]}}'
            )
        if column.type not in ("category", "boolean"):
            return _build_edges_axis(column, fields.get("edges"))
        if "edges" in fields:
            raise InvalidRequest(f"{column.type} column {column.name!r} takes no `edges`")
        return ValuesAxis(
            column.name, column.type, column.values or BOOLEAN_VALUES, column.nullable
        )

    def _build_cases_axis(self, texts: object) -> CasesAxis:
        if not isinstance(texts, list) or not texts:
            raise InvalidRequest("`cases` must be an array of one or more SQL expressions")
        check_limit("the number of cases", len(texts), MAX_CASES)
        return CasesAxis((TRUE,) * len(texts))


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


def _build_edges_axis(column: Column, values: object) -> EdgesAxis:
    column_type, scale = column.type, column.scale
    if not isinstance(values, list) or len(values) < 2:
        raise InvalidRequest(
            f"{column_type} column {column.name!r} needs `edges`: an array of at least two "
            f"ascending values; the column spans {format_units(column.minimum, column_type, scale)}"
            f" to {format_units(column.maximum, column_type, scale)}"
        )
    check_limit("the cell count", len(values) - 1, MAX_CELLS)
    try:
        # x >= edge if and only if x >= ceiling(edge), so rounding up moves no row to another cell.
        edges = [convert_to_units(value, column_type, scale, round_up=True) for value in values]
    except InvalidRequest as error:
        raise prefix_error("edges", error) from None
    if not all(is_ascending := list(map(lt, edges, edges[1:]))):
        index = is_ascending.index(False)
        raise InvalidRequest(
            f"edges must ascend, with a value of column {column.name!r} between each two, but "
            f"{quote_input(values[index])} is followed by {quote_input(values[index + 1])}"
        )
    return EdgesAxis(column.name, column_type, scale, tuple(edges), column.nullable)
