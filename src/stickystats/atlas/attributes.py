"""Translates each kind of criterion attribute to a condition on the event with alias `e`."""

import re
from collections.abc import Callable
from dataclasses import dataclass
from decimal import ROUND_HALF_UP, Decimal
from typing import Protocol

from stickystats.atlas.code_sets import CodeSetCollector
from stickystats.atlas.model import Concept, ConceptSetSelection, Range, convert_json
from stickystats.atlas.omop import DECIMAL_PLACES
from stickystats.query.errors import InvalidRequest, quote_input
from stickystats.query.schema.units import MAX_MAGNITUDE, parse_date

_OPERATORS = {"lt": "<", "lte": "<=", "eq": "=", "!eq": "<>", "gt": ">", "gte": ">="}
_ABNORMAL_CONCEPTS = (Concept(4155142), Concept(4155143))  # Abnormally high, and abnormally low.


class Attribute(Protocol):
    def translate_value(self, value: object, sets: CodeSetCollector) -> str | None:
        """Return the condition, or None if the JSON `value` restricts nothing."""


def format_integer(value: object) -> str:
    """Circe truncates the bound of an integer attribute."""
    return str(int(_read_number(value, 2**31 - 1)))


def format_decimal(value: object) -> str:
    number = _read_number(value, MAX_MAGNITUDE)
    return f"{number.quantize(Decimal(10) ** -DECIMAL_PLACES, ROUND_HALF_UP).normalize():f}"


def format_date(value: object) -> str:
    """Circe also reads a month or a day of one digit."""
    text = re.sub(r"-(?=\d\b)", "-0", value) if isinstance(value, str) else value
    parse_date(text)
    return f"DATE '{text}'"


@dataclass(frozen=True)
class RangeTest:
    subject: str
    format_bound: Callable[[object], str] = format_integer

    def translate_value(self, value: object, sets: CodeSetCollector) -> str:
        bounds = convert_json(value, Range)
        first = self.format_bound(bounds.value)
        if bounds.op in _OPERATORS:
            return f"{self.subject} {_OPERATORS[bounds.op]} {first}"
        if bounds.extent is None:
            raise InvalidRequest(f"Op {bounds.op!r} requires the field `Extent`")
        keyword = "BETWEEN" if bounds.op == "bt" else "NOT BETWEEN"
        return f"{self.subject} {keyword} {first} AND {self.format_bound(bounds.extent)}"


@dataclass(frozen=True)
class RatioTest:
    """Tests `e.value / divisor` by multiplication, since the language's division rounds."""

    divisor: str

    def translate_value(self, value: object, sets: CodeSetCollector) -> str:
        def translate_case(sign: str) -> str:
            divisor = sign + self.divisor
            test = RangeTest(f"{sign}e.value", lambda bound: f"{format_decimal(bound)} * {divisor}")
            return f"({divisor} > 0 AND {test.translate_value(value, sets)})"

        return f"({translate_case('')} OR {translate_case('-')})"


@dataclass(frozen=True)
class ConceptListTest:
    subject: str
    exclusion_field: str = ""  # The criterion's boolean field that negates this test.

    def translate_value(self, value: object, sets: CodeSetCollector) -> str | None:
        concepts = convert_json(value, list[Concept])
        return f"has_code({self.subject}, {sets.add_concept_list(concepts)})" if concepts else None


@dataclass(frozen=True)
class ConceptSetTest:
    subject: str

    def translate_value(self, value: object, sets: CodeSetCollector) -> str:
        return f"has_code({self.subject}, {sets.add_concept_set(convert_json(value, int))})"


@dataclass(frozen=True)
class SelectionTest:
    """Without a concept set, Circe tests whether the column is null."""

    subject: str

    def translate_value(self, value: object, sets: CodeSetCollector) -> str | None:
        selection = convert_json(value, ConceptSetSelection)
        # Circe's inner joins distinguish a missing visit or care site from a null in its row.
        is_joined = self.subject in ("e.visit_code", "e.place_of_service")
        if selection.codeset_id is not None:
            if selection.is_exclusion and sets.is_empty(selection.codeset_id):
                if self.subject == "e.place_of_service":
                    raise InvalidRequest("`IsExclusion` of an empty set is not supported here")
                if not is_joined:
                    return None  # In SQL, a null satisfies NOT IN of no rows.
            test = ConceptSetTest(self.subject).translate_value(selection.codeset_id, sets)
            return exclude_concepts(self.subject, test) if selection.is_exclusion else test
        if selection.is_exclusion and is_joined:
            raise InvalidRequest("`IsExclusion` without `CodesetId` is not supported here")
        return "NOT " * bool(selection.is_exclusion) + _format_presence_test(self.subject)


class AbnormalTest:
    def translate_value(self, value: object, sets: CodeSetCollector) -> str | None:
        if not convert_json(value, bool):
            return None
        name = sets.add_concept_list(_ABNORMAL_CONCEPTS)
        return (
            f"(e.value < e.range_low OR e.value > e.range_high OR has_code(e.value_code, {name}))"
        )


class Flag:
    """A boolean that another attribute reads."""

    def translate_value(self, value: object, sets: CodeSetCollector) -> None:
        convert_json(value, bool)


@dataclass(frozen=True)
class Unsupported:
    reason: str

    def translate_value(self, value: object, sets: CodeSetCollector) -> None:
        if value != []:
            raise InvalidRequest(f"this field is not supported: {self.reason}")


def exclude_concepts(subject: str, test: str) -> str:
    """Negate `test` as SQL's NOT IN does, which a null does not satisfy."""
    return f"{_format_presence_test(subject)} AND NOT {test}"


def _format_presence_test(subject: str) -> str:
    """A person's concepts are `codes` columns, which are empty instead of null."""
    return f"{subject} IS NOT NULL" if subject.startswith("e.") else f"has_code({subject}, '*')"


def _read_number(value: object, max_magnitude: int) -> Decimal:
    if not (isinstance(value, float) and abs(value) <= max_magnitude):
        raise InvalidRequest(
            f"expected a number of magnitude at most {max_magnitude:,}, got {quote_input(value)}"
        )
    return Decimal(repr(value))
