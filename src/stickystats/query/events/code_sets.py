"""A request's `code_sets`: reads them, and resolves each against the column that it is used on."""

from collections.abc import Iterator
from itertools import chain
from typing import NamedTuple

from msgspec.structs import replace

from stickystats.query.canonical.code_patterns import parse_code_patterns
from stickystats.query.canonical.sets import build_code_set
from stickystats.query.errors import (
    InvalidRequest,
    UnmatchableCode,
    call_at,
    check_limit,
    quote_input,
    read_object,
    suggest_name,
)
from stickystats.query.events import limits
from stickystats.query.events.expansion import Expander, Expansion, SetExpression, check_set_depth
from stickystats.query.events.operations import CodeSet
from stickystats.query.events.vocabulary import Vocabulary, get_vocabulary_system
from stickystats.query.schema.model import Column
from stickystats.query.schema.names import check_names

_NESTED_FIELDS = ("codes", "descendants", "mapped", "exclude")


class SetRequest(NamedTuple):
    """A set as the analyst wrote it. Normalization needs the column."""

    codes: tuple[str, ...] = ()
    descendants: tuple[str, ...] = ()
    mapped: "SetRequest | None" = None
    exclude: "SetRequest | None" = None
    allow_unknown: bool = False


class SetWarning(NamedTuple):
    """What would have made a set invalid without `allow_unknown`."""

    set_name: str
    column: str
    unknown_codes: tuple[str, ...]
    missing_domain: str | None  # The column's domain, if the set has no code of it.


class CodeSetResolver:
    def __init__(self, code_sets: object, expander: Expander, validates_codes: bool) -> None:
        if not isinstance(code_sets, dict):
            raise InvalidRequest(
                '`code_sets` must be a JSON object, such as {"diabetes": {"codes": ["E11*"]}}'
            )
        check_limit("the number of code sets", len(code_sets), limits.MAX_CODE_SETS)
        check_names(code_sets, "code set", InvalidRequest)
        self.warnings: list[SetWarning] = []
        self._expander = expander
        self._validates_codes = validates_codes
        self._requests = {
            name.lower(): (name, call_at(f"code_sets.{name}", _read_set, value))
            for name, value in code_sets.items()
        }
        self._results: dict[tuple[str, Column], CodeSet] = {}

    def has_set(self, name: str) -> bool:
        return name.lower() in self._requests

    def resolve_name(self, name: str, column: Column) -> CodeSet:
        if not self.has_set(name):
            names = [known_name for known_name, _ in self._requests.values()]
            advice = suggest_name(name, names) if names else "add it to the request's `code_sets`"
            raise InvalidRequest(f"unknown code set {quote_input(name)}; {advice}")
        name, request = self._requests[name.lower()]
        if (name, column) not in self._results:
            self._results[name, column] = call_at(
                f"code set {name!r}", lambda item: self.resolve_set(item, column, name), request
            )
        return self._results[name, column]

    def resolve_set(self, request: SetRequest, column: Column, name: str = "") -> CodeSet:
        expression = self._normalize_set(request, column)
        system = get_vocabulary_system(column) if expression.needs_vocabulary else None
        expansion = self._expander.expand_set(system, expression)
        if self._validates_codes:
            warning = SetWarning(name, column.name, *self._check_set(expression, expansion, column))
            if not request.allow_unknown:
                _refuse_set(warning, expansion)
            elif warning.unknown_codes or warning.missing_domain:
                self.warnings.append(warning)
        return CodeSet(expression, expansion.digest, system)

    def resolve_codes(self, value: object, column: Column) -> tuple[str, ...]:
        """Return the normalized codes of an untrusted array, in its order."""
        codes: dict[str, None] = {}
        for text in _read_codes(value):
            expression = self.resolve_set(SetRequest((text,)), column).expression
            if len(expression.codes) != 1:
                raise InvalidRequest(f"{quote_input(text)} is not one code; use a `cases` axis")
            if expression.codes[0] in codes:
                raise InvalidRequest(f"code {quote_input(text)} appears twice")
            codes[expression.codes[0]] = None
        return tuple(codes)

    def _normalize_set(self, request: SetRequest, column: Column) -> SetExpression:
        self._expander.collect_codes(request.codes + request.descendants)
        validates_codes = self._validates_codes
        ancestors, prefixes = parse_code_patterns(column, request.descendants, validates_codes)
        if prefixes:
            raise InvalidRequest(
                f"`descendants` takes no prefixes; move {quote_input(prefixes[0] + '*')} to `codes`"
            )
        codes, prefixes = parse_code_patterns(column, request.codes, validates_codes)
        listed = build_code_set("", set(codes).difference(ancestors), prefixes)
        expression = SetExpression(listed.codes, listed.prefixes, tuple(sorted(set(ancestors))))
        for field, nested in (("mapped", request.mapped), ("exclude", request.exclude)):
            if nested and (value := self._normalize_set(nested, column)) != SetExpression():
                expression = replace(expression, **{field: value})
        return expression

    def _check_set(
        self, expression: SetExpression, expansion: Expansion, column: Column
    ) -> tuple[tuple[str, ...], str | None]:
        """Return the unknown codes, and the column's domain if the set has no code of it."""
        system = get_vocabulary_system(column)
        if not system or not (vocabulary := self._expander.find_vocabulary(system)):
            return (), None
        unknown_codes = tuple(sorted(set(_iterate_unknown_codes(vocabulary, system, expression))))
        if column.domain:
            under_prefixes = (
                vocabulary.iterate_codes(system, text) for text in expression.prefixes
            )
            for code in chain(expansion.iterate_codes(), chain.from_iterable(under_prefixes)):
                self._expander.collect_codes([code])
                if code in expansion and vocabulary.get_domain(system, code) in (column.domain, ""):
                    return unknown_codes, None
        return unknown_codes, column.domain


def _iterate_unknown_codes(
    vocabulary: Vocabulary, system: str, expression: SetExpression
) -> Iterator[str]:
    for code in expression.codes + expression.descendants:
        if vocabulary.get_domain(system, code) is None:
            yield code
    for prefix in expression.prefixes:
        if not any(vocabulary.iterate_codes(system, prefix)):
            yield prefix + "*"
    for nested in filter(None, (expression.mapped, expression.exclude)):
        yield from _iterate_unknown_codes(vocabulary, system, nested)


def _refuse_set(warning: SetWarning, expansion: Expansion) -> None:
    if codes := warning.unknown_codes:
        others = f" and {len(codes) - 1:,} more" if codes[1:] else ""
        problem = f"the vocabulary lacks code {quote_input(codes[0])}{others}"
    elif not expansion.bounds:
        problem = "the set is empty"
    elif domain := warning.missing_domain:
        problem = f"no code is of domain {domain!r}, which column {warning.column!r} holds"
    else:
        return
    raise UnmatchableCode(
        f'{problem}; correct the codes, or use a code set with "allow_unknown": true'
    )


def _read_set(value: object, depth: int = 1) -> SetRequest:
    check_set_depth(depth)
    fields = dict(
        read_object(value, "a code set", SetRequest._fields)
        if depth == 1
        else read_object(value, "a nested code set", _NESTED_FIELDS)
    )
    for name, field in fields.items():
        if name in ("codes", "descendants"):
            fields[name] = call_at(name, _read_codes, field)
        elif name in ("mapped", "exclude"):
            fields[name] = call_at(name, lambda nested: _read_set(nested, depth + 1), field)
        elif not isinstance(field, bool):
            raise InvalidRequest(f"`{name}` must be true or false, got {quote_input(field)}")
    return SetRequest(**fields)


def _read_codes(value: object) -> tuple[str, ...]:
    if not isinstance(value, list):
        raise InvalidRequest(f"expected an array of codes, got {quote_input(value)}")
    for code in value:
        if not isinstance(code, str):
            raise InvalidRequest(f"expected a code as a string in quotes, got {quote_input(code)}")
        if "\0" in code or code != code.encode(errors="replace").decode():
            raise InvalidRequest(f"code {quote_input(code)} has an invalid character")
    return tuple(value)
