"""Checking each statement of a query before it runs, and deciding how its text is parsed."""

import re
from collections import defaultdict
from collections.abc import Mapping, Sequence
from contextlib import suppress
from copy import deepcopy

from stickystats.query.schema import Column, Schema
from stickystats.store.ingest.arrays import is_list_type, is_text_type
from stickystats.store.ingest.conventions import get_unbounded_column
from stickystats.store.ingest.nulls import NullTokens, get_null_tokens
from stickystats.store.ingest.problems import quote_value
from stickystats.store.ingest.spelling import AmbiguousValue, fold_name, has_digit
from stickystats.store.ingest.sql.aggregated_scans import ScanTracer
from stickystats.store.ingest.sql.cleaning import ColumnCleaner, create_parser, describe_key_token
from stickystats.store.ingest.sql.facts import InputFacts
from stickystats.store.ingest.sql.inference import QueryInference
from stickystats.store.ingest.sql.marker_reads import MarkerTracer
from stickystats.store.ingest.sql.null_markers import MarkerChecker
from stickystats.store.ingest.sql.origins import (
    Computed,
    InputColumn,
    Node,
    Origins,
    get_input_columns,
    is_computed,
)
from stickystats.store.ingest.sql.passed_values import ValueTracer
from stickystats.store.ingest.sql.staging import StagedView
from stickystats.store.ingest.sql.text_check import TextChecker
from stickystats.store.ingest.sql.text_uses import (
    PARSED_TYPES,
    DependencyTracer,
    PlanTracer,
    TextUse,
)
from stickystats.store.ingest.values import Conventions
from stickystats.store.options import LoadError, LoadOptions

_FOLDING_STEP = re.compile(r'"([lr]?trim|lower|upper|[lu]case)"')


class QueryAnalysis:
    def __init__(
        self,
        views: Mapping[str, StagedView],
        facts: InputFacts,
        schema: Schema | None,
        options: LoadOptions,
    ) -> None:
        self._constants: dict[InputColumn, set[str]] = defaultdict(set)
        self._complete_constants: dict[InputColumn, set[str]] = defaultdict(set)
        self._joins: list[list[InputColumn]] = []
        self._null_tested_texts = self._null_tested_values = Origins()
        self._views = views
        self._facts = facts
        self._schema = schema
        self._options = options
        names_by_view = {name: list(view.types) for name, view in views.items()}
        self._text_tracer = PlanTracer(names_by_view)
        self._dependency_tracer = DependencyTracer(names_by_view)
        self._scan_tracer = ScanTracer(names_by_view)
        self._value_tracer = ValueTracer(names_by_view)
        self._marker_tracer = MarkerTracer(names_by_view)
        self._inference = QueryInference(facts, options)
        # The checker also examines codes, so its evidence must not reach the parsers.
        self._checker = TextChecker(
            facts, QueryInference(facts, options), schema.key if schema else ""
        )
        self._marker_checker = MarkerChecker(views, facts, options)
        self._parsed_origins: dict[Column, Origins] = {}

    @property
    def scanned_views(self) -> list[str]:
        return sorted(self._dependency_tracer.scanned_views)

    def check_statement(self, plans: Sequence[Node]) -> None:
        """Raise LoadError if the statement uses an unreadable column, or misuses text."""
        uses = []
        for plan in plans:
            for use in self._dependency_tracer.find_text_uses(deepcopy(plan)):
                self._record_dependency(use)
            self._scan_tracer.find_text_uses(deepcopy(plan))
            self._value_tracer.find_text_uses(deepcopy(plan))
            for use in self._marker_tracer.find_text_uses(deepcopy(plan)):
                self._marker_checker.record_use(use)
            uses += self._text_tracer.find_text_uses(plan)
        for view in self.scanned_views:
            if error := self._views[view].error:
                raise LoadError(error)
        if error := self._find_input_error(self._dependency_tracer.used_columns):
            raise LoadError(error)
        self._check_joined_lists(self._dependency_tracer.used_columns)
        self._check_precision(self._value_tracer.integer_origins)
        for use in () if self._options.rebinding_markers else uses:
            self._checker.check_use(use)
            if use.kind == "null":
                self._null_tested_texts |= use.origins
            elif use.kind == "constant":
                self._check_constants(use)
        for type_name in PARSED_TYPES.values():
            column = get_unbounded_column("", type_name)
            origins = Origins().union(*(use.origins for use in uses if use.kind == type_name))
            self._parsed_origins[column] = origins
            self._inference.collect_evidence(origins, column)

    def infer_parser_conventions(self) -> dict[str, Conventions]:
        """Return, by the parsed type, the conventions for the statement that was checked last."""
        return {
            column.type: self._inference.infer_conventions(origins, column)
            for column, origins in self._parsed_origins.items()
        }

    def find_result_error(self, index: int) -> str | None:
        """Return the error of an input that the result's column at `index` depends on."""
        return self._find_input_error(self._dependency_tracer.get_result_origins(index))

    def get_constants(self, view: str, includes_partial: bool = True) -> dict[str, set[str]]:
        """Return, by the name of a column of `view`, the texts that the query compares it with."""
        constants = self._constants if includes_partial else self._complete_constants
        scans = () if includes_partial else self._scan_tracer.aggregated_scans
        return {
            column.name: {
                text
                for text in texts
                if all(it.covers_constant(column, text) for it in scans if it.view == view)
            }
            for column, texts in constants.items()
            if column.view == view
        }

    def list_summed_names(self, view: str) -> list[str]:
        columns = get_input_columns(self._dependency_tracer.summed_columns)
        return [it.name for it in columns if it.view == view]

    def list_input_names(self, index: int) -> list[str]:
        """Return the names of the inputs that the result's column at `index` depends on."""
        origins = self._dependency_tracer.get_result_origins(index)
        return [it.name for it in get_input_columns(origins)]

    def list_joined_names(self, view: str, key_names: Sequence[str] = ()) -> list[str]:
        """Return the columns of `view` that the query joins with `key_names`, or else with any."""
        joins = [
            join
            for join in self._joins
            if not key_names or any(it.name in key_names for it in join)
        ]
        names = self._views[view].types
        return [name for name in names if any(InputColumn(view, name) in join for join in joins)]

    def list_key_tokens(self, index: int) -> set[str]:
        """Return the tokens that can reach the result's key at `index`, and are unlike a key.

        Raises LoadError if the query changes their text, which hides them from a later check.
        """
        origins = self._text_tracer.get_result_origins(index)
        dependencies = self._dependency_tracer.get_result_origins(index)
        cleaners = self._get_cleaners(dependencies)
        lengths = {length for it in cleaners for length in it.alphabetic_key_lengths}
        tokens = {text for it in cleaners for text in it.key_tokens if len(text) not in lengths}
        is_changed = is_computed(origins) or any(it.steps for it in get_input_columns(origins))
        hidden = dependencies if is_changed else dependencies - origins
        if not origins:  # The key is typed, and a parser reads a token as null.
            if Computed.DERIVED not in dependencies:
                return set()  # The null would reach the result, and stop the load.
            hidden -= self._null_tested_values
        for _, text in self._list_unnamed_tokens(hidden):
            if text in tokens:
                raise LoadError(f"the query computes the key, but {describe_key_token(text)}")
        return tokens

    def check_null_tests(self) -> None:
        """`IS NULL` misses a token in a column of the key's name, and an undeclared marker."""
        for cleaner, text in self._list_unnamed_tokens(self._null_tested_texts):
            raise LoadError(
                f"{cleaner.source.name}, column {cleaner.header!r}: the query tests it for "
                f"NULL, but {describe_key_token(text)}"
            )
        if not self._options.rebinding_markers:
            self._marker_checker.check_presence_tests()
            self._marker_checker.check_joins(self._marker_tracer.joins)
            self._marker_checker.check_groupings()
            self._marker_checker.check_reads(self._marker_tracer.reads)

    def infer_result_conventions(self, indexes: Mapping[Column, int]) -> dict[Column, Conventions]:
        """`indexes` has each column's index in the result of the last statement."""
        for column, index in indexes.items():
            dependencies = self._dependency_tracer.get_result_origins(index)
            if column.type == "codes":
                self._check_precision(self._value_tracer.get_result_origins(index))
            if Computed.DERIVED in dependencies:
                self._check_joined_lists(dependencies)
        arguments = [
            (self._text_tracer.get_result_origins(index), column, self._get_tokens(column, index))
            for column, index in indexes.items()
        ]
        for origins, column, tokens in arguments:
            self._check_passed_values(origins, column)
            if not self._options.rebinding_markers:  # The load parses the result's text.
                self._checker.check_use(TextUse(column.type, origins))
            self._inference.collect_evidence(origins, column, tokens)
        return {it[1]: self._inference.infer_conventions(*it) for it in arguments}

    def _get_tokens(self, column: Column, index: int) -> NullTokens:
        """A token that was applied to an input must not erase a value that is computed from it."""
        tokens = get_null_tokens(self._options, column.name, self._schema)
        cleaners = self._get_cleaners(self._dependency_tracer.get_result_origins(index))
        is_applied = any(fold_name(it.header) == fold_name(column.name) for it in cleaners)
        if column.type == "codes" or not is_applied:  # A field of codes is split only now.
            return tokens
        self._check_other_inputs(column, index, tokens)
        words = (it for it in tokens.qualified | tokens.unqualified if not has_digit(it))
        return NullTokens(unqualified=frozenset(words))

    def _check_other_inputs(self, column: Column, index: int, tokens: NullTokens) -> None:
        """Staging applied `tokens` only to the input that has the name of `column`."""
        if self._options.rebinding_markers or not any(map(has_digit, tokens.qualified)):
            return
        tokens = NullTokens(frozenset(filter(has_digit, tokens.qualified)))
        conventions = Conventions(tokens, self._options.decimal_separator, self._options.date_order)
        for origin in get_input_columns(self._value_tracer.get_result_origins(index)):
            if fold_name(origin.name) == fold_name(column.name):
                continue
            is_text = is_text_type(self._views[origin.view].types[origin.name])
            parser = create_parser(
                column, conventions if is_text else conventions.convert_to_typed()
            )
            for text in self._facts.iterate_values(origin):
                with suppress(AmbiguousValue):
                    if not parser.is_null(text):
                        continue
                raise LoadError(
                    f"column {origin.name!r} of {origin.view} supplies {quote_value(text)} to "
                    f"{column.name!r}, where it is a --null token; also pass --null "
                    f"{f'{origin.name}={text}'!r}, or if it is a value, replace the option for "
                    f"{column.name!r} with nullif in the query"
                )

    def _check_precision(self, origins: Origins) -> None:
        for cleaner in () if self._options.rebinding_markers else self._get_cleaners(origins):
            if cleaner.precision_error:
                raise LoadError(cleaner.precision_error)

    def _check_joined_lists(self, origins: Origins) -> None:
        """Beside a file with no list, staging joins a list into text, which changes `len`."""
        for cleaner in self._get_cleaners(origins):
            common_type = cleaner.common_type
            if is_list_type(cleaner.data_type) and common_type and is_text_type(common_type):
                raise LoadError(
                    f"{cleaner.source.name}, column {cleaner.header!r}: it is a list, but not in "
                    "every file of its table, so the query can only select it; export one type"
                )

    def _check_passed_values(self, origins: Origins, column: Column) -> None:
        """An input under another name was cleaned without knowing the domain of `column`."""
        if column.type not in ("category", "codes"):
            return
        if column.type == "codes" and Computed.FRACTION in origins:
            raise LoadError(
                f"the query converts floats or decimals to codes of {column.name!r}, "
                "so 470 would become '470.0'; apply parse_integer first, or export them as text"
            )
        for cleaner in self._get_cleaners(origins):
            location = f"{cleaner.source.name}, column {cleaner.header!r}"
            if cleaner.has_formatted_fraction:
                raise LoadError(
                    f"{location}: typed fractions lack the spelling that {column.name!r} "
                    "needs; export the column as text"
                )
            if cleaner.column == column or not cleaner.null_texts:
                continue
            parser = create_parser(column, Conventions(cleaner.tokens))
            for text in sorted(cleaner.null_texts):
                try:
                    is_null = parser.is_null(text)
                except AmbiguousValue:
                    is_null = False
                if not is_null:
                    raise LoadError(
                        f"{location}: {quote_value(text)} matches a --null token, but is a value "
                        f"of {column.name!r}; instead pass --null COLUMN=TOKEN for each column in "
                        "which it means null, or use nullif in the query"
                    )

    def _check_constants(self, use: TextUse) -> None:
        """A text that staging replaced with NULL equals no constant."""
        columns = get_input_columns(use.origins)
        unchanged = Origins(it for it in columns if all(map(_FOLDING_STEP.match, it.steps)))
        for cleaner in self._get_cleaners(unchanged):
            for text in sorted(cleaner.null_texts):
                # Sodium's `Na` is another value than the token `NA`, if the column has it.
                if all(
                    it != text
                    and self._facts.query_texts("FROM texts WHERE value = $text", columns, text=it)
                    for it in use.literals
                    if it.lower() == text.lower()
                ):
                    continue
                advice = (
                    ", or if it is a value here, pass --null COLUMN=TOKEN for the other columns"
                )
                raise LoadError(
                    f"{cleaner.source.name}, column {cleaner.header!r}: the query compares it with "
                    f"{quote_value(text)}, which reaches it as NULL; use IS NULL"
                    + advice
                    * bool(text)
                )

    def _record_dependency(self, use: TextUse) -> None:
        columns = get_input_columns(use.origins)
        if use.kind == "null":
            self._null_tested_values |= use.origins
        for column in columns if use.is_comparison or use.kind == "pattern" else ():
            self._constants[column] |= {""} if use.kind == "null" else use.literals
            if not use.is_partial:
                self._complete_constants[column] |= use.literals
        if use.is_comparison and use.kind == "equality" and len({it.view for it in columns}) > 1:
            self._joins.append(columns)

    def _list_unnamed_tokens(self, origins: Origins) -> list[tuple[ColumnCleaner, str]]:
        """Return the tokens among keys that the query never compares their column with."""
        return [
            (cleaner, text)
            for it in get_input_columns(origins)
            for cleaner in self._views[it.view].cleaners[it.name]
            for text in sorted(cleaner.key_tokens - self._constants[InputColumn(it.view, it.name)])
        ]

    def _find_input_error(self, origins: Origins) -> str | None:
        errors = (
            self._views[it.view].find_column_error(it.name) for it in get_input_columns(origins)
        )
        return next(filter(None, errors), None)

    def _get_cleaners(self, origins: Origins) -> list[ColumnCleaner]:
        columns = get_input_columns(origins)
        return [cleaner for it in columns for cleaner in self._views[it.view].cleaners[it.name]]
