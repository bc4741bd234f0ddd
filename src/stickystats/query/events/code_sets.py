"""A request's `code_sets`: reads them, and resolves each against the column that it is used on."""

from collections.abc import Iterator
from itertools import chain
from typing import Literal, NamedTuple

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
from stickystats.query.events.column_vocabulary import ColumnVocabulary
from stickystats.query.events.expansion import Expander, Expansion, SetExpression, check_set_depth
from stickystats.query.events.operations import CodeSet
from stickystats.query.events.vocabulary import Vocabulary, get_vocabulary_system
from stickystats.query.schema.model import Column
from stickystats.query.schema.names import check_names

_MAX_NAMED_SETS = 5
_NESTED_FIELDS = ("codes", "descendants", "mapped", "exclude")


class SetRequest(NamedTuple):
    """A set as the analyst wrote it. Normalization needs the column."""

    codes: tuple[str, ...] = ()
    descendants: tuple[str, ...] = ()
    mapped: "SetRequest | None" = None
    exclude: "SetRequest | None" = None
    allow_unknown: bool | Literal["some"] = False  # For "some", see `check_partial_sets`.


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
        self.validates_codes = validates_codes
        self._requests = {
            name.lower(): (name, call_at(f"code_sets.{name}", _read_set, value))
            for name, value in code_sets.items()
        }
        self._results: dict[tuple[str, Column], CodeSet] = {}
        self._has_known_code: dict[str, bool] = {}  # By set with `allow_unknown` "some".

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
        system, vocabulary = column.system, self._find_vocabulary(column)
        if not expression.needs_vocabulary:
            expansion = self._expander.expand_set(None, expression)
        elif isinstance(vocabulary, ColumnVocabulary):
            expansion = self._expander.compute_expansion(vocabulary, system, expression)
        else:
            expansion = self._expander.expand_set(system, expression)
        if self.validates_codes:
            warning = SetWarning(name, column.name, *self._check_set(expression, expansion, column))
            if not request.allow_unknown:
                _refuse_set(warning, expansion)
            elif warning.unknown_codes or warning.missing_domain:
                self.warnings.append(warning)
            if request.allow_unknown == "some":
                self._has_known_code[name] = self._includes_known_code(expression, column)
        if not expression.needs_vocabulary:
            return CodeSet(expression, expansion.digest)
        # A site expands a set in the vocabulary's own spelling, and only for a normalizing system.
        if isinstance(vocabulary, ColumnVocabulary) and (
            not get_vocabulary_system(column)
            or self._expander.expand_set(system, expression) != expansion
        ):
            return CodeSet(self._list_codes(vocabulary, system, expression), expansion.digest)
        return CodeSet(expression, expansion.digest, system)

    def check_partial_sets(self) -> None:
        """The resolved sets with `allow_unknown` "some" need one known code among them."""
        if self._has_known_code and not any(self._has_known_code.values()):
            names = " or ".join(map(repr, list(self._has_known_code)[:_MAX_NAMED_SETS]))
            raise UnmatchableCode(
                f"the vocabulary has no code of code set {names}, so nobody would be counted; "
                'correct the codes, or change "allow_unknown" from "some" to true'
            )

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
        validates_codes = self.validates_codes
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

    def _find_vocabulary(self, column: Column) -> Vocabulary | None:
        """Return the vocabulary of the column's system, in the spelling of its stored codes."""
        vocabulary = self._expander.find_vocabulary(column.system)
        if vocabulary and (column.ignore_characters or not column.normalize):
            return ColumnVocabulary(vocabulary, column)
        return vocabulary

    def _list_codes(
        self, vocabulary: Vocabulary, system: str | None, expression: SetExpression
    ) -> SetExpression:
        """Return an expression with the same expansion that needs no vocabulary."""
        included = replace(expression, prefixes=(), exclude=None)
        codes = self._expander.compute_expansion(vocabulary, system, included).iterate_codes()
        listed = build_code_set("", list(codes), expression.prefixes)
        exclude = expression.exclude and self._list_codes(vocabulary, system, expression.exclude)
        return SetExpression(listed.codes, listed.prefixes, exclude=exclude)

    def _includes_known_code(self, expression: SetExpression, column: Column) -> bool:
        if not column.system or not (vocabulary := self._find_vocabulary(column)):
            return True
        included = replace(expression, mapped=None, exclude=None)
        unknown_codes = list(_iterate_unknown_codes(vocabulary, column.system, included))
        if len(unknown_codes) < len(included.codes + included.prefixes + included.descendants):
            return True
        return bool(expression.mapped and self._includes_known_code(expression.mapped, column))

    def _check_set(
        self, expression: SetExpression, expansion: Expansion, column: Column
    ) -> tuple[tuple[str, ...], str | None]:
        """Return the unknown codes, and the column's domain if the set has no code of it."""
        if not (system := column.system) or not (vocabulary := self._find_vocabulary(column)):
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
        elif not isinstance(field, bool) and field != "some":
            raise InvalidRequest(
                f'`{name}` must be true or false, or "some", got {quote_input(field)}'
            )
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
