"""Refusing a query that treats numbers or dates as text: '9.5' > '10.2', and '7.0' <> '7'.

One value of a column suffices for a refusal, since a filter may select exactly the rows like it.
"""

import re
from collections.abc import Collection

from stickystats.store.ingest import spelling
from stickystats.store.ingest.conventions import get_unbounded_column
from stickystats.store.ingest.sql.facts import InputFacts
from stickystats.store.ingest.sql.inference import QueryInference
from stickystats.store.ingest.sql.origins import (
    Computed,
    InputColumn,
    Origins,
    get_element_type,
    get_input_columns,
)
from stickystats.store.ingest.sql.text_uses import TextUse
from stickystats.store.options import DecimalSeparator, LoadError

_ISO_DATE = re.compile(r"\d{4}-\d\d-\d\d([T ]\d\d:[\d:.]+Z?)?")
_ISO_MONTH = re.compile(r"\d{4}(-\d\d)?")
_ISO_PERIOD = re.compile(r"\d{4}(-\d\d){0,2}")
# Dates, months and times that the parsers need not read, and whose order as text is wrong.
_CALENDAR_TEXT = re.compile(
    r"^\d\d?([-/.])(\d\d?\1\d\d(\d\d)?|(19|20)\d\d)\b|^\d:\d\d|:\d\d ?[ap]m$"
    r"|\b(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?"
    r"|oct(ober)?|(nov|dec)(ember)?)[-/., ]*\d"
    r"|^\d\d/\d\d$|^(19|20)\d\d[-/m]\d$|^q[1-4][-/ ]\d",
    re.IGNORECASE,
)
_PLAIN_NUMBER = re.compile(r"[+-]?\d*\.?(?P<fraction>\d*?)0*")
_INTEGER = re.compile(r"0|-?[1-9][0-9]*")
_QUANTITY = re.compile(r"\W*\d[\d.,]*(\D*| \D\S*)")  # Such as `<5`, `$12` and `9.5 mg`.
_IDENTIFIER_NAME = re.compile(r"(.*_)?(id|key|mrn)")
_CAST_EXAMPLES = {
    Computed.INTEGER: "7",
    Computed.FRACTION: "7.5",
    Computed.DATE: "2024-01-31",
    Computed.TIMESTAMP: "2024-01-31 00:00:00",
}


class TextChecker:
    def __init__(self, facts: InputFacts, inference: QueryInference, key_name: str) -> None:
        self._facts = facts
        self._inference = inference
        self._key_name = spelling.fold_name(key_name)
        self._checked_uses: list[TextUse] = []

    def check_use(self, use: TextUse) -> None:
        """Raise LoadError unless `use` gives the same result as on parsed values."""
        describe_problem = {
            "order": self._describe_order_problem,
            "equality": self._describe_equality_problem,
            "cast": self._describe_cast_problem,
            "substring": self._describe_substring_problem,
        }.get(use.kind)
        if describe_problem is None or not use.origins or use in self._checked_uses:
            return
        self._checked_uses.append(use)
        columns = list(filter(self._facts.get_examples, get_input_columns(use.origins)))
        if not columns:
            return
        texts = {text.strip() for it in columns for text in self._facts.get_examples(it)}
        texts.update(text for origin, text in _CAST_EXAMPLES.items() if origin in use.origins)
        if problem := describe_problem(use, columns, texts):
            functions = {it: _choose_parse_function(self._facts.get_examples(it)) for it in columns}
            column = next(filter(functions.get, columns), columns[0])
            function = functions[column] or "lower"
            arguments = column.name + ", FORMAT" * (function == "strptime")
            raise LoadError(
                f"column {column.name!r} of {column.view} is text, and the query {problem}; use "
                f"{function}({arguments}), or as_text({column.name}) to treat it as text"
            )

    def _describe_order_problem(
        self, use: TextUse, columns: list[InputColumn], texts: set[str]
    ) -> str | None:
        constants = {it for it in use.origins if isinstance(it, str) and spelling.has_digit(it)}
        is_computed = Computed.TEXT in use.origins
        if use.literals and all(
            it[:1].isalpha() and not _is_ordered_value(it) for it in use.literals
        ):
            is_safe = True  # As in `code BETWEEN 'E10' AND 'E14'`.
        elif is_computed:
            is_safe = not any(map(spelling.has_digit, texts))
        elif all(text.lower() in spelling.BOOLEANS for text in texts | constants):
            values = [spelling.BOOLEANS[text.lower()] for text in sorted(texts | constants)]
            is_safe = values == sorted(values)
        elif any(map(_is_ordered_value, texts)):
            if use.has_period_start:  # A prefix sorts before every text that starts with it.
                periods = filter(_ISO_PERIOD.fullmatch, use.literals)
                constants -= {it for it in periods if len(it) < min(map(len, texts))}
            is_safe = self._has_one_iso_format(columns, texts, constants)
        else:
            is_safe = True
        return (
            None
            if is_safe
            else "compares or sorts it, which can differ from the order of its values"
        )

    def _has_one_iso_format(
        self, columns: list[InputColumn], texts: set[str], constants: set[str]
    ) -> bool:
        """As text, a date is less than the same date at midnight."""
        texts = texts | constants
        if len(columns) == 1 and not constants:
            texts = {re.sub(r"(:\d\d)\.\d+$", r"\1", text) for text in texts}
        if len({re.sub(r"\d", "0", text) for text in texts}) > 1:
            return False
        if all(it.steps for it in columns) and all(map(_ISO_MONTH.fullmatch, texts)):
            inputs = [InputColumn(it.view, it.name, (), it.field_names) for it in columns]
            texts = {text for it in inputs for text in self._facts.get_examples(it)}
        return all(map(_ISO_DATE.fullmatch, texts))

    def _describe_cast_problem(
        self, use: TextUse, columns: list[InputColumn], texts: set[str]
    ) -> str | None:
        target_type = get_element_type(use.target_type or {})
        type_name, scale = target_type["id"], (target_type.get("type_info") or {}).get("scale", 0)
        if Computed.TEXT in use.origins and any(map(spelling.has_digit, texts)):
            return f"converts text that it computes from it to {type_name}"
        for text in sorted(texts):
            number, readings = _PLAIN_NUMBER.fullmatch(text), spelling.parse_number(text)
            if type_name.startswith(("DATE", "TIMESTAMP")):
                is_changed = bool(_get_date_format(text)) and not _ISO_DATE.match(text)
            elif type_name == "BOOLEAN":
                is_changed = text.lower() in ("checked", "unchecked", "1.0", "0.0")
            elif not readings:
                is_changed = False
            elif spelling.is_ambiguous_number(text) and self._get_separators(use.origins) != (".",):
                is_changed = True
            elif type_name in ("FLOAT", "DOUBLE"):
                is_changed = "." not in readings or bool(re.search(r"[^-+.\deE]", text))
                is_changed |= text.isdigit() and int(text) > 2 ** (
                    24 if type_name == "FLOAT" else 53
                )
            else:
                is_changed = not number or len(number["fraction"]) > scale
            if is_changed:
                return f"converts it to {type_name}, which does not preserve the value {text!r}"
        return None

    def _describe_equality_problem(
        self, use: TextUse, columns: list[InputColumn], texts: set[str]
    ) -> str | None:
        literals = use.literals
        if all(map(_INTEGER.fullmatch, texts | literals)):
            return None
        pair = None
        if not literals or any(map(_get_date_format, literals)):
            pair = _find_two_date_formats(texts | literals)
        if not pair and not literals and self._has_uncertain_date_order(columns):
            return "matches dates that are not proven to have one order of day and month"
        if not pair and not use.origins.isdisjoint([Computed.INTEGER, Computed.FRACTION]):
            numbers = sorted(filter(spelling.parse_number, texts))
            pair = next((("7", it) for it in numbers if not _INTEGER.fullmatch(it)), None)
        names = [spelling.fold_name(it.name) for it in columns]
        rules = {
            "boolean": all(text.lower() in spelling.BOOLEANS for text in texts),
            "key": all(it == self._key_name or _IDENTIFIER_NAME.fullmatch(it) for it in names),
            "words": use.is_comparison,
        }
        has_ambiguous_number = any(map(spelling.is_ambiguous_number, texts | literals))
        separators = self._get_separators(use.origins) if has_ambiguous_number else (".",)
        has_comma = separators == (",",) or any("," in text for text in texts)
        for literal in filter(spelling.is_ambiguous_number, literals) if has_comma else ():
            return f"matches it with {literal!r}, which has two readings"
        for separator in separators:
            pair = pair or self._facts.find_two_spellings(
                columns, literals, [separator, *filter(rules.get, rules)]
            )
        return pair and f"matches values in different formats, such as {pair[0]!r} and {pair[1]!r}"

    def _describe_substring_problem(
        self, use: TextUse, columns: list[InputColumn], texts: set[str]
    ) -> str | None:
        pair = _find_two_date_formats(set(map(spelling.remove_time, texts)))
        return (
            pair
            and f"reads parts of dates in different formats, such as {pair[0]!r} and {pair[1]!r}"
        )

    def _get_separators(self, origins: Origins) -> tuple[DecimalSeparator, ...]:
        column = get_unbounded_column("", "decimal")
        return self._inference.infer_conventions(
            Origins(get_input_columns(origins)), column
        ).possible_separators

    def _has_uncertain_date_order(self, columns: list[InputColumn]) -> bool:
        """Equal texts from two files or columns can be different dates."""
        dated = [it for it in columns if any(map(_needs_date_order, self._facts.get_examples(it)))]
        orders = self._inference.list_date_orders(Origins(dated))
        return len(orders) > 1 and (None in orders or len(set(orders)) > 1)


def _choose_parse_function(texts: Collection[str]) -> str | None:
    if any(_get_date_format(it) and not it.isdigit() for it in texts):
        return "parse_date"
    if any(_CALENDAR_TEXT.search(it) and not spelling.parse_number(it) for it in texts):
        return "strptime"
    if any(map(_is_ordered_value, texts)):
        return "parse_number"
    return "parse_boolean" if all(it.lower() in spelling.BOOLEANS for it in texts) else None


def _is_ordered_value(text: str) -> bool:
    is_number = _QUANTITY.fullmatch(text) or spelling.parse_number(text)
    return bool(is_number or _get_date_format(text) or _CALENDAR_TEXT.search(text))


def _get_date_format(text: str) -> str | None:
    """An invalid date stands for the valid ones of its format, so the digits are ignored."""
    if not spelling.parse_date(re.sub(r"\d", "1", text)):
        return None
    return re.sub(r"\d\d?", "0", re.sub(r"[A-Za-z]{2,}", "a", text))


def _needs_date_order(text: str) -> bool:
    return any(spelling.parse_date(re.sub(r"\d", "1", text)))


def _find_two_date_formats(texts: set[str]) -> tuple[str, str] | None:
    dates = list(
        {_get_date_format(it): it for it in sorted(filter(_get_date_format, texts))}.values()
    )
    return (dates[0], dates[1]) if len(dates) > 1 and not all(map(str.isdigit, dates)) else None
