"""Refusing a query that takes a marker such as `NULL`, for which no `--null` exists, as a value."""

import shlex
from collections.abc import Mapping, Sequence

from stickystats.query.codes import COMMON_NULL_TOKENS, is_null_token
from stickystats.store.ingest.problems import quote_token
from stickystats.store.ingest.spelling import fold_name, has_digit
from stickystats.store.ingest.sql.facts import InputFacts
from stickystats.store.ingest.sql.marker_reads import MarkerRead
from stickystats.store.ingest.sql.origins import (
    Computed,
    InputColumn,
    Origins,
    apply_steps,
    format_argument,
    get_input_columns,
)
from stickystats.store.ingest.sql.staging import StagedView
from stickystats.store.ingest.sql.text_formats import (
    COMPACT_ZERO_DATE,
    DATE_MARKER,
    SENTINEL_DATE,
    ZERO_DATE,
    has_dates,
)
from stickystats.store.ingest.sql.text_uses import TextUse
from stickystats.store.options import LoadError, LoadOptions

# Exporters write these in columns of words too, in which `None`, `-` and sodium's `Na` are values.
_EXPORTER_MARKERS = {"NULL", "null", "(null)", "\\N", "NA", "<NA>", "NaN", "nan", "NaT", "#N/A"}
_NULLABLE_ORIGINS = {
    Computed.NULL,
    Computed.INTEGER,
    Computed.FRACTION,
    Computed.DATE,
    Computed.TIMESTAMP,
}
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
        self._presence_tests: list[TextUse] = []
        self._orderings: list[MarkerRead] = []
        self._groupings: list[TextUse] = []

    def record_use(self, use: TextUse) -> None:
        """`use` must come from a `MarkerTracer`, which sets `excluded_markers`."""
        if use.kind == "null_safe" or (use.kind == "equality" and not use.is_comparison):
            self._groupings.append(use)
        if use.kind == "order" and not use.is_comparison:
            self._orderings.append(MarkerRead(use.origins))
        is_comparison = use.kind == "equality" and use.is_comparison and not use.ignores_markers
        if use.kind == "presence" or (is_comparison and "" in use.literals):
            self._presence_tests.append(use)

    def check_presence_tests(self) -> None:
        """Raise LoadError if a marker reaches a test for NULL or for the empty text."""
        origins = Origins().union(*(it.origins for it in self._presence_tests))
        for column in get_input_columns(origins):
            for text in self._list_markers(
                column, self._find_sentinel_dates(column.remove_steps())
            ):
                raise LoadError(_describe_marker(column, text, "count as present"))

    def check_joins(self, joins: Sequence[tuple[Origins, Origins]]) -> None:
        """Raise LoadError if a marker on one side of an equality matches the other side."""
        for sides in dict.fromkeys(joins):
            for origins, others in (sides, sides[::-1]):
                for column in get_input_columns(origins):
                    for text in self._list_markers(column):
                        if effect := self._describe_match(column, text, others):
                            raise LoadError(_describe_marker(column, text, effect))

    def _describe_match(self, column: InputColumn, text: str, others: Origins) -> str | None:
        other_columns = get_input_columns(others)
        if any(text in self._list_markers(it) for it in other_columns):
            return "match with itself"
        constants = [it for it in others if isinstance(it, str)]
        for result in apply_steps(column, text):  # `left('NULL', 1)` is a chapter of ICD-10.
            if text.lower() not in result.lower() and self._facts.query_texts(
                "FROM texts WHERE value = $text", other_columns, constants, text=result
            ):
                return f"match with {result!r}"
        return None

    def check_reads(self, reads: Sequence[MarkerRead]) -> None:
        """Raise LoadError if a marker is sorted, or satisfies the condition of one of `reads`."""
        for read in dict.fromkeys([*reads, *self._orderings]):
            for column in get_input_columns(read.origins):
                for text in self._list_markers(column):
                    if any(self._facts.is_unique_key(it, column) for it in read.group_columns):
                        break
                    query = f"FROM texts WHERE {read.condition}"
                    if self._facts.query_texts(query, [], apply_steps(column, text)):
                        raise LoadError(_describe_marker(column, text, "read as a value"))

    def check_groupings(self) -> None:
        """Raise LoadError if DISTINCT, a grouping or a set operator separates missing values."""
        for use in self._groupings:
            columns = get_input_columns(use.origins)
            inputs = {it.remove_steps() for it in columns}
            for column in columns:
                for text in self._list_markers(column):
                    markers = {marker for it in inputs for marker in self._list_markers(it)}
                    if (
                        markers - {text}
                        or use.origins & _NULLABLE_ORIGINS
                        or any(map(self._facts.has_nulls, inputs))
                    ):
                        effect = "distinguish from NULL or from another marker of a missing value"
                        raise LoadError(_describe_marker(column, text, effect))

    def _list_markers(self, column: InputColumn, sentinels: Sequence[str] = ()) -> list[str]:
        """Return the markers and `sentinels` that reach the use, unless an option has a reading."""
        if fold_name(column.name) in self._exact_names:
            return []
        texts, has_words = self._find_markers(column.remove_steps())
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
            for text in sorted(texts.union(sentinels))
            if text.lower() not in column.excluded_markers and _is_marker_retained(column, text)
        ]

    def _find_sentinel_dates(self, column: InputColumn) -> list[str]:
        if not has_dates(self._facts.get_examples(column)):
            return []
        query = "SELECT list(value) FROM texts WHERE regexp_full_match(value, $pattern)"
        row = self._facts.query_texts(query, [column], pattern=SENTINEL_DATE)
        return list(row[0] or ()) if row else []

    def _find_markers(self, column: InputColumn) -> tuple[set[str], bool]:
        """Return the possible markers in `column`, and whether it is a column of words."""
        if column not in self._markers:
            examples = self._facts.get_examples(column)
            row = None
            if not all(map(has_digit, examples)):
                row = self._facts.query_texts(_MARKER_QUERY, [column], tokens=[*COMMON_NULL_TOKENS])
            texts, has_words = row or ((), False)
            markers = {*(texts or ()), *filter(ZERO_DATE.fullmatch, examples)}
            if COMPACT_ZERO_DATE in examples and has_dates(examples - {COMPACT_ZERO_DATE}):
                markers.add(COMPACT_ZERO_DATE)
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
    token = f"{column.name}={text}" if DATE_MARKER.fullmatch(text) else text
    return (
        f"column {column.name!r} of {column.view} has the text {text!r}, which the query would "
        f"{effect}; if it marks a missing value, pass --null {quote_token(token)}, and if it is a "
        f"value, pass --exact-spelling {shlex.quote(column.name)}"
    )
