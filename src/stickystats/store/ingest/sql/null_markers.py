"""Refusing a query that takes a marker such as `NULL`, for which no `--null` exists, as a value."""

import re
import shlex
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence

from stickystats.query.codes import COMMON_NULL_TOKENS, is_null_token
from stickystats.store.ingest.problems import quote_token
from stickystats.store.ingest.spelling import fold_name, has_digit
from stickystats.store.ingest.sql.facts import InputFacts
from stickystats.store.ingest.sql.marker_reads import MarkerRead
from stickystats.store.ingest.sql.origins import (
    Computed,
    InputColumn,
    apply_steps,
    format_argument,
    get_input_columns,
)
from stickystats.store.ingest.sql.staging import StagedView
from stickystats.store.ingest.sql.text_formats import has_dates
from stickystats.store.ingest.sql.text_uses import TextUse
from stickystats.store.options import LoadError, LoadOptions

# Exporters write these in columns of words too, in which `None`, `-` and sodium's `Na` are values.
_EXPORTER_MARKERS = {"NULL", "null", "(null)", "\\N", "NA", "<NA>", "NaN", "nan", "NaT", "#N/A"}
# MySQL's missing date, with an optional time of day.
_ZERO_DATE = re.compile(r"(0000[-/.]00[-/.]00|00[-/.]00[-/.]0000)([ T][0:.]+Z?)?")
_COMPACT_ZERO_DATE = "00000000"  # Among other numbers, it is a value.
_TYPED_ORIGINS = {Computed.INTEGER, Computed.FRACTION, Computed.DATE, Computed.TIMESTAMP}
_MARKER_QUERY = r"""
    SELECT list(value) FILTER (list_contains($tokens, lower(value))),
           bool_or(NOT list_contains($tokens, lower(value)) AND NOT regexp_matches(value, '\d'))
    FROM texts
"""


class MarkerChecker:
    def __init__(
        self, views: Mapping[str, StagedView], facts: InputFacts, options: LoadOptions
    ) -> None:
        self._views = views
        self._facts = facts
        self._exact_names = set(map(fold_name, options.exact_spelling_columns))
        self._markers: dict[InputColumn, tuple[set[str], bool]] = {}
        self._uses: list[TextUse] = []
        self._orderings: list[MarkerRead] = []
        self._constants: defaultdict[InputColumn, set[str]] = defaultdict(set)  # In lower case.
        self._groupings: list[tuple[TextUse, dict[InputColumn, set[str]]]] = []

    def record_use(self, use: TextUse) -> None:
        """Call this in plan order: a comparison handles a marker only for later groupings."""
        columns = get_input_columns(use.origins)
        for column in columns:
            self._constants[column.remove_steps()].update(map(str.lower, use.literals))
        if use.kind == "null_safe" or (use.kind == "equality" and not use.is_comparison):
            constants = {it: set(self._constants[it.remove_steps()]) for it in columns}
            self._groupings.append((use, constants))
        if use.kind == "order" and not use.is_comparison:
            self._orderings.append(MarkerRead(use.origins))
        is_comparison = use.kind == "equality" and use.is_comparison and not use.ignores_markers
        if use.kind == "presence" or (is_comparison and (not use.literals or "" in use.literals)):
            self._uses.append(use)

    def check_uses(self, get_constants: Callable[[str], Mapping[str, set[str]]]) -> None:
        """Raises LoadError. `get_constants` returns the texts compared with a view's columns."""
        for use in self._uses:
            is_join = use.kind == "equality" and not use.literals
            columns = get_input_columns(use.origins)
            markers = []
            for column in () if is_join and len(columns) < 2 else columns:
                constants = get_constants(column.view).get(column.name, set())
                texts = self._list_markers(column, set(map(str.lower, constants)), is_join)
                markers += [(text, column) for text in texts]
            for text, column in markers:
                if not is_join or [it for it, _ in markers].count(text) > 1:
                    effect = "match with itself" if is_join else "count as present"
                    raise LoadError(_describe_marker(column, text, effect))

    def check_reads(
        self, reads: Sequence[MarkerRead], get_constants: Callable[[str], Mapping[str, set[str]]]
    ) -> None:
        """Raise LoadError if a marker is sorted, or satisfies the condition of one of `reads`."""
        for read in dict.fromkeys([*reads, *self._orderings]):
            for column in get_input_columns(read.origins):
                constants = set(map(str.lower, get_constants(column.view).get(column.name, ())))
                for text in self._list_markers(column, constants, is_join=False):
                    query = f"FROM texts WHERE {read.condition}"
                    if self._facts.query_texts(query, [], apply_steps(column, text)):
                        raise LoadError(_describe_marker(column, text, "read as a value"))

    def check_groupings(self) -> None:
        """Raise LoadError if DISTINCT, a grouping or a set operator separates missing values."""
        for use, constants_by_column in self._groupings:
            extended_columns = get_input_columns(use.null_extended_origins)
            inputs = {it.remove_steps() for it in constants_by_column}
            for column, constants in constants_by_column.items():
                for text in self._list_markers(column, constants, is_join=False):
                    markers = {
                        marker
                        for it in inputs
                        for marker in self._list_markers(it, set(), is_join=False)
                    }
                    if (
                        markers - {text}
                        or any(it.remove_steps() in inputs for it in extended_columns)
                        or use.origins & _TYPED_ORIGINS
                        or any(map(self._facts.has_nulls, inputs))
                    ):
                        effect = "distinguish from NULL or from another marker of a missing value"
                        raise LoadError(_describe_marker(column, text, effect))

    def _list_markers(self, column: InputColumn, constants: set[str], is_join: bool) -> list[str]:
        """Return the markers that reach the use, unless the query or an option has a reading."""
        texts, has_words = self._find_markers(column.remove_steps())
        if fold_name(column.name) in self._exact_names or (has_words and is_join):
            return []
        texts = texts & _EXPORTER_MARKERS if has_words else texts
        for cleaner in self._views[column.view].cleaners[column.name]:
            texts = texts - cleaner.key_tokens  # `QueryAnalysis` checks these.
            if declared := cleaner.column:
                values = set(map(str.lower, declared.values))
                texts = {
                    it for it in texts if is_null_token(declared, it) and it.lower() not in values
                }
        return [
            text
            for text in sorted(texts)
            if text.lower() not in constants and _is_marker_retained(column, text)
        ]

    def _find_markers(self, column: InputColumn) -> tuple[set[str], bool]:
        """Return the possible markers in `column`, and whether it is a column of words."""
        if column not in self._markers:
            examples = self._facts.get_examples(column)
            row = None
            if not all(map(has_digit, examples)):
                row = self._facts.query_texts(_MARKER_QUERY, [column], tokens=[*COMMON_NULL_TOKENS])
            texts, has_words = row or ((), False)
            markers = {*(texts or ()), *filter(_ZERO_DATE.fullmatch, examples)}
            if _COMPACT_ZERO_DATE in examples and has_dates(examples - {_COMPACT_ZERO_DATE}):
                markers.add(_COMPACT_ZERO_DATE)
            self._markers[column] = markers, has_words and not has_dates(examples)
        return self._markers[column]


def _is_marker_retained(column: InputColumn, text: str) -> bool:
    """Return whether the steps of `column` yield text for `text`, other than by replacing it."""
    results = set(map(str.lower, apply_steps(column, text)))
    replacement = f'replace"(value, {format_argument(text)},'.lower()
    is_replaced = any(replacement in it.lower() for it in column.steps)
    return text.lower() in results or (bool(results) and not is_replaced)


def _describe_marker(column: InputColumn, text: str, effect: str) -> str:
    # Staging refuses a token with a digit as ambiguous unless the option names its column.
    token = f"{column.name}={text}" if text.startswith("00") else text
    return (
        f"column {column.name!r} of {column.view} has the text {text!r}, which the query would "
        f"{effect}; if it marks a missing value, pass --null {quote_token(token)}, and if it is a "
        f"value, pass --exact-spelling {shlex.quote(column.name)}"
    )
