"""Decodes a release request, and canonicalizes its statistics against a schema."""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from decimal import Decimal
from fractions import Fraction
from itertools import pairwise
from typing import Any, NamedTuple, get_args

import msgspec

from stickystats.privacy.amounts import AMOUNT_SCALE, Cost, Unit, parse_amount
from stickystats.query.errors import (
    InvalidRequest,
    TooLarge,
    check_limit,
    quote_input,
    suggest_name,
)
from stickystats.query.limits import (
    MAX_AXES,
    MAX_BODY_BYTES,
    MAX_CANONICALIZATION_STEPS,
    MAX_CASES,
    MAX_CELLS,
    MAX_EXPECTED_COUNT,
    MAX_PURPOSE_LENGTH,
    MAX_REQUEST_DEFINITION_BYTES,
    MAX_STATISTICS,
)
from stickystats.query.margins import resolve_cost
from stickystats.query.parser import parse_where
from stickystats.query.predicate import TRUE, Predicate
from stickystats.query.schema import Column, Schema
from stickystats.query.simplify import Simplifier
from stickystats.query.statistic import (
    COST_DECIMAL_PLACES,
    Axis,
    CasesAxis,
    EdgesAxis,
    Kind,
    Measure,
    Statistic,
    ValuesAxis,
    check_invariants,
    decode_statistic,
    encode_statistic,
)
from stickystats.query.units import BOOLEAN_VALUES, convert_to_units, format_units

_KINDS = get_args(Kind)
_COUNT_FIELDS = ("kind", "where", "by", "epsilon", "rho", "margin")
_MEASURE_FIELDS = (*_COUNT_FIELDS, "column", "lower", "upper", "expected_count")
_DECODER = msgspec.json.Decoder(float_hook=Decimal)


class ReleaseRequest(msgspec.Struct, frozen=True, kw_only=True):
    """`statistics` holds the JSON objects as sent, with each number as an int or a Decimal."""

    dataset: str
    snapshot: str | None = None
    purpose: str = ""
    statistics: list[dict[str, Any]]


class Pooling(NamedTuple):
    """What the cost of a `margin` depends on: the budgets' unit and the snapshot's site count."""

    unit: Unit
    site_count: int


def decode_request(body: bytes) -> ReleaseRequest:
    """Decode an untrusted body. Raises InvalidRequest, or its subclass TooLarge."""
    check_limit("the request's size in bytes", len(body), MAX_BODY_BYTES)
    try:
        fields = _read_object(
            _DECODER.decode(body), "the request", ReleaseRequest.__struct_fields__
        )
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
    request: ReleaseRequest,
    schema: Schema,
    pooling: Pooling | None = None,
    max_step_count: int = MAX_CANONICALIZATION_STEPS,
) -> list[Statistic]:
    """Return the canonical statistics in request order. Raises InvalidRequest or TooLarge."""
    _check_request(request)
    canonicalizer = _Canonicalizer(schema, pooling, max_step_count)
    statistics = []
    cell_count = size_bytes = 0
    for index, fields in enumerate(request.statistics):
        with _prefix_errors(f"statistics[{index}]"):
            statistic = canonicalizer.build_statistic(fields)
            check_invariants(statistic)
            definition = encode_statistic(statistic)
            # This is the check that sites run, so that none refuses an admitted definition.
            statistics.append(decode_statistic(definition))
        cell_count += statistic.cell_count
        size_bytes += len(definition)
        check_limit("the request's cell count", cell_count, MAX_CELLS)
        check_limit("the canonical form's size in bytes", size_bytes, MAX_REQUEST_DEFINITION_BYTES)
    return statistics


def read_expected_count(fields: dict[str, Any]) -> int | None:
    """Return a statistic's `expected_count`, which is not part of its definition."""
    count = fields.get("expected_count")
    if count is None or (type(count) is int and 1 <= count <= MAX_EXPECTED_COUNT):
        return count
    raise InvalidRequest(
        f"expected_count must be an integer from 1 to {MAX_EXPECTED_COUNT:,}, "
        f"got {quote_input(count)}"
    )


class _Canonicalizer:
    def __init__(self, schema: Schema, pooling: Pooling | None, max_step_count: int) -> None:
        self._pooling = pooling
        self._schema = schema
        self._simplifier = Simplifier(schema, max_step_count)
        # A baseline table repeats one cohort in every statistic.
        self._predicates_by_text: dict[str, Predicate] = {}

    def build_statistic(self, value: dict[str, Any]) -> Statistic:
        kind: Any = value.get("kind")
        if kind not in _KINDS:
            problem = "`kind` is missing" if kind is None else f"unknown kind {quote_input(kind)}"
            raise InvalidRequest(f"{problem}; {suggest_name(quote_input(kind), _KINDS)}")
        has_measure = kind in ("mean", "variance")
        fields = _read_object(value, f"a {kind}", _MEASURE_FIELDS if has_measure else _COUNT_FIELDS)
        cost, margin = _read_accuracy(fields)
        expected_count = read_expected_count(fields)
        measure = self._build_measure(fields) if has_measure else None
        where: Predicate = TRUE
        if "where" in fields:
            with _prefix_errors("where"):
                where = self._build_predicate(fields["where"], measure)
        statistic = Statistic(kind, cost, where, self._build_axes(fields.get("by", [])), measure)
        if margin is None:
            return statistic
        if self._pooling is None:
            raise InvalidRequest("`margin` needs the unit and site count of a network snapshot")
        check_invariants(statistic)
        cost = resolve_cost(statistic, margin, expected_count, *self._pooling)
        return msgspec.structs.replace(statistic, cost=cost)

    def _build_predicate(self, text: object, measure: Measure | None = None) -> Predicate:
        if not isinstance(text, str):
            raise InvalidRequest(f"expected a SQL expression as a string, got {quote_input(text)}")
        predicate = self._predicates_by_text.get(text)
        if predicate is None:
            predicate = self._predicates_by_text[text] = parse_where(text, self._simplifier)
        if measure is not None:
            column = self._schema.get_column(measure.column)
            predicate = self._simplifier.assume_not_null(predicate, column)
        return self._simplifier.name_categories(predicate)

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
        clamp = {"lower": column.minimum, "upper": column.maximum}
        for name in clamp:
            if name in fields:
                with _prefix_errors(name):
                    clamp[name] = convert_to_units(fields[name], column.type, column.scale)
        return Measure(column.name, column.type, column.scale, **clamp)

    def _build_axes(self, values: object) -> tuple[Axis, ...]:
        if not isinstance(values, list):
            raise InvalidRequest('`by` must be an array of axes, such as [{"column": "NAME"}]')
        if len(values) > MAX_AXES:
            raise InvalidRequest(f"`by` takes up to {MAX_AXES} axes, got {len(values)}")
        axes = []
        for index, value in enumerate(values):
            with _prefix_errors(f"by[{index}]"):
                axes.append(self._build_axis(value))
        axes.sort(key=lambda axis: (1, "") if isinstance(axis, CasesAxis) else (0, axis.column))
        return tuple(axes)

    def _build_axis(self, value: object) -> Axis:
        fields = _read_object(value, "an axis", ("column", "edges", "cases"))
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
        cases = []
        for index, text in enumerate(texts):
            with _prefix_errors(f"cases[{index}]"):
                cases.append(self._build_predicate(text))
        return CasesAxis(tuple(cases))


def _check_request(request: ReleaseRequest) -> None:
    if not request.statistics:
        raise InvalidRequest("`statistics` must hold at least one statistic")
    check_limit("the number of statistics", len(request.statistics), MAX_STATISTICS)
    check_limit("the length of `purpose`", len(request.purpose), MAX_PURPOSE_LENGTH)


@contextmanager
def _prefix_errors(location: str) -> Iterator[None]:
    try:
        yield
    except InvalidRequest as error:
        raise type(error)(f"{location}: {error}") from None


def _read_object(value: object, description: str, field_names: Iterable[str]) -> dict[str, Any]:
    """Return the fields of a JSON object. A null field counts as absent."""
    if not isinstance(value, dict):
        raise InvalidRequest(
            f"{description} must be a JSON object with fields among {', '.join(field_names)}; "
            f"got {quote_input(value)}"
        )
    for name in value:
        if name not in field_names:
            raise InvalidRequest(
                f"{description} has no field {quote_input(name)}; {suggest_name(name, field_names)}"
            )
    return {name: field for name, field in value.items() if field is not None}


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
    with _prefix_errors("edges"):
        # x >= edge if and only if x >= ceiling(edge), so rounding up moves no row to another cell.
        edges = [convert_to_units(value, column_type, scale, round_up=True) for value in values]
    for index, (edge, next_edge) in enumerate(pairwise(edges)):
        if edge >= next_edge:
            raise InvalidRequest(
                f"edges must ascend, with a value of column {column.name!r} between each two, but "
                f"{quote_input(values[index])} is followed by {quote_input(values[index + 1])}"
            )
    return EdgesAxis(column.name, column_type, scale, tuple(edges), column.nullable)
