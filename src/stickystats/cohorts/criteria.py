"""Translates each criterion to an expression and to English together, so that both agree."""

from collections.abc import Callable, Sequence
from functools import partial
from itertools import count as count_from
from typing import Any, NamedTuple

import msgspec

from stickystats.cohorts import model
from stickystats.protocol.concepts import Concept
from stickystats.query.errors import InvalidRequest, call_at, quote_input, suggest_name
from stickystats.query.schema.codes import get_official_spelling
from stickystats.query.schema.event_tables import EventTable, find_code_column
from stickystats.query.schema.model import Column, Schema
from stickystats.query.schema.names import KEYWORDS, NAME
from stickystats.query.schema.units import BOOLEAN_VALUES, parse_date, parse_number

ENTRY_ALIAS = "e"
BIRTH_COLUMN_NAMES = ("birth_year", "year_of_birth", "birth_date", "date_of_birth")
MAX_NAMED_CONCEPTS = 8

_OPERATORS = {"at_least": ">=", "at_most": "<=", "exactly": "="}
# For a number, and for a date.
_BOUND_TEXTS = {
    ">=": ("of {} or more", "on or after {}"),
    ">": ("above {}", "after {}"),
    "<=": ("of {} or less", "on or before {}"),
    "<": ("below {}", "before {}"),
}

# Maps a code system and a code to its concept, or to None if the vocabulary lacks it.
ConceptSource = Callable[[str, str], Concept | None]


class Clause(NamedTuple):
    expression: str
    text: str  # Of a criterion: a noun phrase that can follow "patients who have".


class EntryRecords(NamedTuple):
    """A criterion on the entry record is met by any of `events` on the day of entry.

    Without `events`, it reads the entry event itself.
    """

    columns: Sequence[Column]
    events: str | None = None


def quote_name(name: str) -> str:
    return name if NAME.fullmatch(name) and name.upper() not in KEYWORDS else f'"{name}"'


def format_name(name: str) -> str:
    return name.replace("_", " ")


def format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def join_alternatives(texts: Sequence[str]) -> str:
    return " or ".join(filter(None, (", ".join(texts[:-1]), texts[-1])))


def describe_window(from_day: int | None, to_day: int | None) -> str:
    match from_day, to_day:
        case None, None:
            return "at any time, before or after entry"
        case 0, 0:
            return "on the day of entry"
        case None, -1:
            return "at any time before the day of entry"
        case None, 0:
            return "on or at any time before the day of entry"
        case 1, None:
            return "at any time after the day of entry"
        case 0, None:
            return "on or at any time after the day of entry"
        case int(first), -1 | 0:
            prefix = "on or " if to_day == 0 else ""
            return f"{prefix}in the {format_count(-first, 'day')} before the day of entry"
        case 0 | 1, int(last):
            prefix = "on or " if from_day == 0 else ""
            return f"{prefix}in the {format_count(last, 'day')} after the day of entry"
    start = "any time" if from_day is None else _describe_day(from_day)
    return f"from {start} " + ("onwards" if to_day is None else f"to {_describe_day(to_day)}")


def _describe_day(day: int) -> str:
    if not day:
        return "the day of entry"
    return f"{format_count(abs(day), 'day')} {'before' if day < 0 else 'after'} entry"


class CriterionTranslator:
    """Collects the code sets of its clauses, and warnings. Methods raise InvalidRequest."""

    def __init__(self, schema: Schema, find_concept: ConceptSource) -> None:
        self.schema = schema
        self.code_sets: dict[str, Any] = {}
        self.warnings: list[str] = []
        self.birth_column = next(
            (
                column
                for name in BIRTH_COLUMN_NAMES
                if schema.has_column(name)
                and (column := schema.get_column(name)).type in ("integer", "date")
            ),
            None,
        )
        self._find_concept = find_concept
        self.patient_aliases: dict[str, str] = {}  # By the quoted name of a patients' column.

    def get_table(self, name: str) -> EventTable:
        if (table := self.schema.find_table(name)) is None:
            advice = suggest_name(name, [table.name for table in self.schema.tables])
            raise InvalidRequest(f"unknown event table {quote_input(name)}; {advice}")
        return table

    def register_code_set(self, code_set: dict[str, Any]) -> str:
        """Add `code_set` under an unused name, and return that. Names are case-insensitive."""
        used_names = {name.lower() for name in self.code_sets}
        names = map("cohort_codes{}".format, count_from(1))
        name = next(name for name in names if name not in used_names)
        self.code_sets[name] = code_set
        return name

    def _format_patient_column(self, name: str, entry: str) -> str:
        """Inside the WHERE of `ENTRY_ALIAS`, a name that events have too would be ambiguous."""
        text, aliases = quote_name(name), self.patient_aliases
        if entry != ENTRY_ALIAS or not self.schema.is_event_column(name):
            return text
        return aliases.setdefault(text, f"cohort_column{len(aliases) + 1}")

    def translate_age(self, entry: str) -> str:
        """`entry` is the alias or the definition of the entry event."""
        if (column := self.birth_column) is None:
            names = ", ".join(BIRTH_COLUMN_NAMES)
            raise InvalidRequest(f"an age needs one of the columns {names}")
        name = self._format_patient_column(column.name, entry)
        year = f"year({name})" if column.type == "date" else name
        return f"year({entry}.start) - {year}"

    def translate_selection(self, selection: model.EventSelection) -> tuple[str, list[str], str]:
        """Return the events, conditions on their alias `x`, and a text that follows "record"."""
        table = self.get_table(selection.table)
        events, text = table.name, f"in {format_name(table.name)}"
        if column := find_code_column(table.columns):
            name, concepts = self._add_code_set(selection.code_set, column)
            events, text = f"{table.name}[{name}]", f"of {concepts} {text}"
        elif selection.code_set:
            raise InvalidRequest(f"table {table.name!r} has no code column for `code_set`")
        clauses = [
            call_at(f"filters[{index}]", partial(self._translate_filter, "x.", table.columns), item)
            for index, item in enumerate(selection.filters)
        ]
        if clauses:
            text += " with " + " and ".join(clause.text for clause in clauses)
        return events, [clause.expression for clause in clauses], text

    def translate_criterion(
        self, entry: str, records: EntryRecords, criterion: model.Criterion
    ) -> Clause:
        match criterion:
            case model.EventCriterion():
                return self._translate_count(entry, criterion)
            case model.PatientCriterion():
                return self._translate_filter("", self.schema.columns, criterion, entry)
            case model.EntryCriterion():
                return self._translate_entry_filter(entry, records, criterion)
        expression, text = _translate_range(self.translate_age(entry), False, criterion)
        return Clause(expression, f"an age at entry {text}")

    def _translate_entry_filter(
        self, entry: str, records: EntryRecords, criterion: model.EntryCriterion
    ) -> Clause:
        # `first` selects among the records of one day by their values, such as the order of codes.
        has_ties = records.events is not None and criterion.column != "start"
        prefix = "x." if has_ties else f"{entry}."
        expression, text = self._translate_filter(prefix, records.columns, criterion)
        if has_ties:
            expression = (
                f"exists({records.events} x WHERE x.start = {entry}.start AND {expression})"
            )
            text += " (any, of several on the same day)"
        return Clause(expression, f"an entry record with {text}")

    def _translate_count(self, entry: str, criterion: model.EventCriterion) -> Clause:
        events, conditions, text = self.translate_selection(criterion)
        from_day, to_day, count = criterion.from_day, criterion.to_day, criterion.count
        if from_day is not None and to_day is not None and from_day > to_day:
            raise InvalidRequest(f"the window starts on day {from_day}, after its end, {to_day}")
        if criterion.operator == "at_least" and not count:
            raise InvalidRequest("every patient has at least 0 records; use a count of 1 or more")
        for operator, day in ((">=", from_day), ("<=", to_day)):
            if day is not None:
                offset = f" {'-' if day < 0 else '+'} {abs(day)}" if day else ""
                conditions.append(f"x.start {operator} {entry}.start{offset}")
        events += f" x WHERE {' AND '.join(conditions)}" if conditions else ""
        amount = f"{format_name(criterion.operator)} {format_count(count, 'record')}"
        return Clause(
            f"count({events}) {_OPERATORS[criterion.operator]} {count}",
            f"{amount if count else 'no record'} {text}, {describe_window(from_day, to_day)}",
        )

    def _translate_filter(
        self, prefix: str, columns: Sequence[Column], item: model.ColumnFilter, entry: str = ""
    ) -> Clause:
        columns_by_name = {column.name: column for column in columns}
        if (column := columns_by_name.get(item.column)) is None:
            advice = suggest_name(item.column, columns_by_name)
            raise InvalidRequest(f"unknown column {quote_input(item.column)}; {advice}")
        name, label = column.name, format_name(column.name)
        subject = prefix + quote_name(name) if prefix else self._format_patient_column(name, entry)
        has_range = item.minimum is not None or item.maximum is not None
        if has_range + bool(item.values) + bool(item.code_set) > 1:
            raise InvalidRequest("a filter takes only one of a range, `values` and `code_set`")
        if column.type in ("code", "codes"):
            name, concepts = self._add_code_set(item.code_set, column)
            return Clause(f"has_code({subject}, {name})", f"{label} {concepts}")
        if column.type in ("category", "boolean"):
            known_values = column.values or BOOLEAN_VALUES
            if not item.values or not set(item.values) <= set(known_values):
                raise InvalidRequest(f"select one or more of the values of {column.name!r}")
            literals = [
                "'{}'".format(value.replace("'", "''")) if column.values else value.upper()
                for value in item.values
            ]
            expression = f"{subject} IN ({', '.join(literals)})"
            return Clause(expression, f"{label} “{'” or “'.join(item.values)}”")
        expression, text = _translate_range(subject, column.type == "date", item)
        article = "an" if label[0] in "aeio" else "a"
        is_event_date = prefix and column.name in ("start", "end")
        return Clause(expression, f"{article} {label}{' date' if is_event_date else ''} {text}")

    def _add_code_set(self, code_set: model.FlatCodeSet | None, column: Column) -> tuple[str, str]:
        """Return the set's name and its description."""
        if code_set is None or not (code_set.codes or code_set.descendants):
            raise InvalidRequest("add at least one concept")
        name = self.register_code_set(msgspec.to_builtins(code_set))
        text = self._describe_codes(code_set, column)
        if (excluded := code_set.exclude) and (excluded.codes or excluded.descendants):
            text += f", but not {self._describe_codes(excluded, column)},"
        return name, text

    def _describe_codes(self, codes: model.CodeList, column: Column) -> str:
        items = [(code, True) for code in codes.descendants]
        items += [(code, False) for code in codes.codes]
        texts = [self._describe_code(*item, column) for item in items[:MAX_NAMED_CONCEPTS]]
        if other_count := len(items) - len(texts):
            texts.append(format_count(other_count, "other concept"))
        return join_alternatives(texts)

    def _describe_code(self, code: str, has_descendants: bool, column: Column) -> str:
        if code.endswith("*"):
            return f"any code that starts with {code[:-1]}" if code[:-1] else "any code"
        system, spelling = column.system, get_official_spelling(column, code)
        if not system or (concept := self._find_concept(system, spelling)) is None:
            return f"code {code}"
        if not concept.descendant_count:
            if system == "omop" and column.domain and not concept.is_standard:
                self.warnings.append(
                    f"{concept.name} is not a standard concept, and records normally hold only "
                    "standard ones. It is likely to match nobody."
                )
            return f"{concept.name} ({concept.code})"
        narrower = format_count(concept.descendant_count, "narrower concept")
        scope = "with" if has_descendants else "without"
        return f"{concept.name} ({concept.code}, {scope} its {narrower})"


def _translate_range(
    subject: str, is_date: bool, item: model.ColumnFilter | model.AgeCriterion
) -> Clause:
    bounds = [bound for bound in (item.minimum, item.maximum) if bound is not None]
    if not bounds:
        raise InvalidRequest("enter a minimum, a maximum or both")
    values = [parse_date(bound) if is_date else parse_number(str(bound)) for bound in bounds]
    if values[0] > values[-1]:
        raise InvalidRequest(f"the minimum, {bounds[0]}, exceeds the maximum, {bounds[1]}")
    literals = [f"DATE '{bound}'" if is_date else str(bound) for bound in bounds]
    is_strict = (False, False)
    if isinstance(item, model.ColumnFilter):
        is_strict = (item.excludes_minimum, item.excludes_maximum)
    if len(bounds) == 2 and not any(is_strict):
        return Clause(
            f"{subject} BETWEEN {literals[0]} AND {literals[1]}",
            f"from {bounds[0]} to {bounds[1]}",
        )
    operators = [
        symbol if excludes_bound else f"{symbol}="
        for symbol, bound, excludes_bound in zip(
            "><", (item.minimum, item.maximum), is_strict, strict=True
        )
        if bound is not None
    ]
    rows = list(zip(operators, literals, bounds, strict=True))
    expression = " AND ".join(f"{subject} {operator} {literal}" for operator, literal, _ in rows)
    texts = [_BOUND_TEXTS[operator][is_date].format(bound) for operator, _, bound in rows]
    return Clause(f"({expression})", " and ".join(texts))
