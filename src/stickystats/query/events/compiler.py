"""Compiles the expressions of one request to the canonical form.

    compiler = Compiler(Graph(schema, vocabulary), code_sets, definitions)
    outputs = [compiler.compile_condition("exists(cohort)"), compiler.compile_value("baseline")]
    encoded = encode_form(outputs, compiler.graph)

This module resolves names and gives errors their positions. The rewrite rules, which are frozen by
golden vectors, are in `arithmetic`, `comparisons`, `predicates`, `selections` and `terms`.
"""

from collections.abc import Callable, Sequence
from decimal import Decimal
from functools import partial
from typing import Any, TypeVar

from stickystats.query.canonical.comparisons import Value
from stickystats.query.canonical.predicate import Predicate
from stickystats.query.errors import (
    InvalidRequest,
    UnmatchableCode,
    call_at,
    prefix_error,
    quote_input,
    suggest_name,
)
from stickystats.query.events import operations as ops
from stickystats.query.events.arithmetic import (
    build_product,
    build_quotient,
    build_rounded,
    build_sum,
)
from stickystats.query.events.code_sets import CodeSetResolver, SetRequest
from stickystats.query.events.comparisons import ComparisonBuilder
from stickystats.query.events.graph import Graph
from stickystats.query.events.nodes import EventsType, Node, list_origins
from stickystats.query.events.parser import Syntax, locate_error, parse_expression
from stickystats.query.events.predicates import Logical, PredicateConverter
from stickystats.query.events.selections import SelectionBuilder
from stickystats.query.events.terms import Term, TermBuilder
from stickystats.query.events.value_types import merge_types, require_type
from stickystats.query.limits import CANONICALIZATION_STEPS_PER_BYTE, MAX_CANONICALIZATION_STEPS
from stickystats.query.schema.event_tables import DATE_COLUMNS
from stickystats.query.schema.names import check_names
from stickystats.query.schema.units import parse_date

COHORT_NAME = "cohort"

_STEPS_PER_SYNTAX_NODE = 5
# The parameters of each function. "..." repeats the one before it.
_PARAMETERS = {
    **dict.fromkeys(("exists", "count", "first", "last"), ("events",)),
    **dict.fromkeys(("count_distinct", "min", "max", "sum"), ("(events).column",)),
    **dict.fromkeys(("least", "greatest"), ("value", "...")),
    "union": ("events", "..."),
    "eras": ("events", "gap_days"),
    "if": ("condition", "a", "b"),
    "year": ("date",),
    "round": ("number", "places"),
    "has_code": ("alias.column", "code_set or 'PATTERN'", "..."),
}

Result = TypeVar("Result")


class _PositionedError(Exception):
    """Carries an error past the enclosing syntax nodes, which must not add their own positions."""

    def __init__(self, error: InvalidRequest, token_index: int) -> None:
        self.error = error
        self.token_index = token_index


class Compiler:
    """`code_sets` and `definitions` are the untrusted JSON of a request's fields.

    The constructor and every method raise InvalidRequest, or its subclass TooLarge. Without
    `validates_codes`, an unknown or unmatchable code gets its canonical form too.
    """

    def __init__(
        self,
        graph: Graph,
        code_sets: object,
        definitions: object,
        max_step_count: int = MAX_CANONICALIZATION_STEPS,
        validates_codes: bool = True,
    ) -> None:
        self.graph = graph
        self.converter = PredicateConverter(graph, max_step_count)
        self.resolver = CodeSetResolver(code_sets, graph.expander, validates_codes)
        self._comparisons = ComparisonBuilder(self.converter, self.resolver)
        self._selections = SelectionBuilder(self.converter)
        self._terms = TermBuilder(self.converter, self._comparisons)
        self.roundings = self._terms.roundings
        self._definitions: dict[str, Term] = {}
        # The first misleading input that each definition reaches. The key "" is for the statistics.
        self._input_errors: dict[str, InvalidRequest] = {}
        self._current_definition = ""
        self._aliases: list[tuple[str, Node]] = []  # With their events. The innermost is first.
        if not isinstance(definitions, dict):
            raise InvalidRequest(
                '`define` must be a JSON object, such as {"entry": "first(drugs)"}'
            )
        check_names(definitions, "definition", InvalidRequest)
        self._definition_names = {name.lower(): name for name in definitions}
        for name, text in definitions.items():
            call_at(f"define.{name}", partial(self._add_definition, name), text)
        self._current_definition = ""

    def compile_value(self, text: str) -> Node:
        """Return one value per patient. That of a condition is a boolean, which can be null."""
        return self._compile_text(text, self._convert_to_output)

    def compile_name(self, name: str) -> Node:
        """As `compile_value`, for the unquoted name of a definition."""
        self._aliases = []
        return self._convert_to_output(self._resolve_name(name))

    def compile_condition(self, text: str) -> Node:
        """Return whether `text` is true, which is never null."""
        return self.converter.build_condition(
            self._compile_text(text, self._terms.convert_to_logical)
        )

    def compile_predicate(self, text: str) -> Predicate:
        """As `PredicateBuilder.build_predicate`, on the columns of `converter.schema`."""
        return self.converter.build_row_predicate(
            self._compile_text(text, self._terms.convert_to_logical)
        )

    def check_request(self) -> None:
        """Raise InvalidRequest if the outputs are misleading, although they have a form."""
        self.resolver.check_partial_sets()
        if error := self._input_errors.get(""):
            raise error

    def has_definition(self, name: str) -> bool:
        return name.lower() in self._definitions

    def _is_declared(self, name: str) -> bool:
        return self.graph.schema.has_column(name) or bool(self.graph.schema.find_table(name))

    def _add_definition(self, name: str, text: object) -> None:
        if self._is_declared(name) and COHORT_NAME not in self._definition_names:
            raise InvalidRequest("a column or an event table has this name; choose another")
        if not isinstance(text, str):
            raise InvalidRequest(f"expected an expression as a string, got {quote_input(text)}")
        self._current_definition = name
        self._definitions[name.lower()] = self._compile_text(text, _keep_term)

    def _convert_to_output(self, term: Term) -> Node:
        node = self._terms.convert_to_node(term)
        merge_types([node.value_type])  # Raises for events and for a codes column.
        return node

    def _compile_text(self, text: str, convert_term: Callable[[Term], Result]) -> Result:
        root = parse_expression(text)
        self.graph.add_steps(_STEPS_PER_SYNTAX_NODE * text.count("("))  # These leave no node.
        self.converter.simplifier.raise_step_limit(CANONICALIZATION_STEPS_PER_BYTE * len(text))
        self._aliases = []
        try:
            return self._compile_node(root, convert_term)
        except _PositionedError as positioned:
            raise locate_error(positioned.error, text, positioned.token_index) from None

    def _compile_node(self, syntax: Syntax, convert_term: Callable[[Term], Result]) -> Result:
        try:
            self.graph.add_steps(_STEPS_PER_SYNTAX_NODE)
            return convert_term(self._build_term(syntax))
        except InvalidRequest as error:
            raise _PositionedError(error, syntax.token_index) from None

    def _compile_nodes(
        self, nodes: Sequence[Syntax], convert_term: Callable[[Term], Result]
    ) -> list[Result]:
        return list(map(partial(self._compile_node, convert_term=convert_term), nodes))

    def _compile_events(self, syntax: Syntax) -> Node:
        return self._compile_node(syntax, self._terms.convert_to_events)

    def _build_term(self, syntax: Syntax) -> Term:
        kind, _, operands, detail, _ = syntax
        terms = self._terms
        match kind:
            case "literal":
                literal: Value | None = detail
                if literal and literal.type == "date":
                    parse_date(literal.content)
                return literal
            case "name":
                return self._resolve_name(detail)
            case "call":
                return self._build_call(detail.lower(), operands)
            case "column":
                return self._build_column(operands[0], detail)
            case "subset":
                return self._build_subset(self._compile_events(operands[0]), operands[1].detail)
            case "selection":
                alias, *keywords = detail
                clauses = dict(zip(keywords, operands[1:], strict=True))
                return self._build_selection(self._compile_events(operands[0]), alias, clauses)
            case "sum":
                nodes = self._compile_nodes(operands, terms.convert_to_ordered)
                return self.roundings.record_sum(build_sum(self.graph, detail, nodes), nodes)
            case "*":
                nodes = self._compile_nodes(operands, terms.convert_to_ordered)
                return self.roundings.record_product(build_product(self.graph, *nodes), *nodes)
            case "/":
                nodes = self._compile_nodes(operands, terms.convert_to_ordered)
                return self.roundings.record_quotient(build_quotient(self.graph, *nodes), *nodes)
            case "not":
                return self._compile_node(operands[0], terms.convert_to_logical).negate()
            case "and" | "or":
                conditions = self._compile_nodes(operands, terms.convert_to_logical)
                return self.converter.join_terms(conditions, is_conjunction=kind == "and")
        subject, *others = self._compile_nodes(operands, _keep_term)
        test = self._build_test(kind, detail, subject, *others)
        self._check_rounding(subject, others)
        return test

    def _check_rounding(self, subject: Term, others: Sequence[Term]) -> None:
        if not self.resolver.validates_codes or (left := _get_number(subject)) is None:
            return
        for right in map(_get_number, others):
            if right is not None and (error := self.roundings.find_comparison_error(left, right)):
                self._record_input_error(error)
                return

    def _build_test(self, kind: str, detail: Any, subject: Term, *others: Term) -> Logical:
        if kind == "comparison":
            return self._terms.compare_terms(subject, detail, others[0])
        if kind == "is":
            return self._terms.build_truth_test(subject, detail)
        if kind == "in":
            return self._terms.build_list_test(subject, others)
        tests = list(map(partial(self._terms.compare_terms, subject), (">=", "<="), others))
        return self.converter.join_terms(tests, is_conjunction=True)

    def _build_call(self, function: str, arguments: Sequence[Syntax]) -> Term:
        _check_arguments(function, len(arguments))
        terms, add_node, first = self._terms, self.graph.add_node, arguments[0]
        match function:
            case "count":
                return add_node(ops.Count(), self._compile_events(first))
            case "exists":
                count = add_node(ops.Count(), self._compile_events(first))
                return terms.compare_terms(count, ">=", Value("number", Decimal(1)))
            case "first" | "last":
                if (events := self._compile_events(first)).events_type.is_single:
                    return events
                return add_node(ops.First() if function == "first" else ops.Last(), events)
            case "count_distinct" | "min" | "max" | "sum":
                if first.kind != "column":
                    raise InvalidRequest(f"expected {function}((events).column)")
                events = self._compile_events(first.operands[0])
                return add_node(
                    ops.Aggregate(function, _spell_column(events, first.detail)), events
                )
            case "least" | "greatest":
                nodes = self._compile_nodes(arguments, terms.convert_to_ordered)
                operation = ops.Least() if function == "least" else ops.Greatest()
                return terms.build_extreme(operation, nodes)
            case "union":
                return terms.build_union(self._compile_nodes(arguments, terms.convert_to_events))
            case "eras":
                events = self._compile_events(first)
                match self._compile_node(arguments[1], terms.convert_to_node).operation:
                    case ops.Scalar("number", int(gap_days), 0):
                        return add_node(ops.Eras(gap_days), events)
                raise InvalidRequest("gap_days must be a constant integer, as in eras(events, 30)")
            case "if":
                condition = self._compile_node(first, terms.convert_to_logical)
                branches = self._compile_nodes(arguments[1:], _keep_term)
                return terms.build_conditional(condition, *branches)
            case "round":
                number, places = self._compile_nodes(arguments, terms.convert_to_node)
                return build_rounded(self.graph, number, places)
            case "year":
                return add_node(ops.Year(), self._compile_node(first, terms.convert_to_ordered))
        return self._build_code_test(
            self._compile_node(first, terms.convert_to_node), arguments[1:]
        )

    def _build_code_test(self, subject: Node, arguments: Sequence[Syntax]) -> Logical:
        column = require_type(subject, "code", "codes")
        code_sets, patterns = [], []
        for argument in arguments:
            match argument.kind, argument.detail:
                case "name", name:
                    code_sets.append(self.resolver.resolve_name(name, column))
                case "literal", Value("string", pattern):
                    patterns.append(pattern)
                case _:
                    raise InvalidRequest(
                        "has_code takes names of code sets, or patterns in single quotes, such as "
                        "'E11*'"
                    )
        if patterns:
            code_sets.append(self.resolver.resolve_set(SetRequest(tuple(patterns)), column))
        tests = [self._comparisons.build_code_test(subject, code_set) for code_set in code_sets]
        return self.converter.join_terms(tests, is_conjunction=False)

    def _build_column(self, source: Syntax, name: str) -> Node:
        for depth, (alias, events) in enumerate(self._aliases):
            if source.kind == "name" and source.detail.lower() == alias.lower():
                return self._build_field(events, name, depth)
        events = self._compile_events(source)
        return self.graph.add_node(ops.Aggregate("only", _spell_column(events, name)), events)

    def _build_field(self, events: Node, name: str, depth: int = 0) -> Node:
        return self.graph.add_node(ops.Field(_spell_column(events, name), depth), events.origin)

    def _build_subset(self, events: Node, set_name: str) -> Node:
        if len(names := _list_subset_columns(events)) != 1:
            raise InvalidRequest(
                "events[code_set] needs one column of type code, or one named 'code', and these "
                f"events have {len(names)}; apply it to each table, or use "
                "events alias WHERE has_code(alias.column, code_set)"
            )
        for table in self._list_tables(events) if self.resolver.validates_codes else ():
            if _list_subset_columns(table) != names:
                raise UnmatchableCode(
                    f"the union's only code column is {names[0]!r}, which is not the one that "
                    "table[code_set] tests in each of its tables; apply the set to each table"
                )
        field = self._build_field(events, names[0])
        code_set = self.resolver.resolve_name(set_name, field.value_type)
        condition = self._comparisons.build_code_test(field, code_set)
        return self._selections.select_events(events, condition)

    def _list_tables(self, events: Node) -> list[Node]:
        """Return the tables that supply the columns of `events`."""
        nodes = list_origins(events)
        self.graph.add_steps(sum([len(node.sources) for node in nodes]))
        return [node for node in nodes if isinstance(node.operation, ops.Table)]

    def _build_selection(self, events: Node, alias: str, clauses: dict[str, Syntax]) -> Node:
        self._aliases.insert(0, (alias, events))
        if where := clauses.pop("WHERE", None):
            condition = self._compile_node(where, self._terms.convert_to_logical)
            events = self._selections.select_events(events, condition)
        if clauses:
            old_dates = [self._build_field(events, name) for name in DATE_COLUMNS]
            dates = dict(zip(("FROM", "UNTIL"), old_dates, strict=True))
            for keyword, clause in clauses.items():
                dates[keyword] = self._compile_node(clause, self._terms.convert_to_ordered)
            if list(dates.values()) != old_dates:
                events = self.graph.add_node(ops.SetDates(), events, *dates.values())
        del self._aliases[0]
        return events

    def _resolve_name(self, name: str) -> Term:
        patients = self.graph.schema
        if self.has_definition(name):
            return self._resolve_definition(name)
        if table := self.graph.schema.find_table(name):
            return self.graph.add_node(ops.Table(table.name))
        if patients.has_column(name) or name.lower() == patients.key.lower():
            self._check_bare_name(name, "the patients' column")
            return self.graph.add_node(ops.PatientColumn(patients.get_column(name).name))
        raise InvalidRequest(self._describe_unknown_name(name))

    def _resolve_definition(self, name: str) -> Term:
        # A saved cohort is immutable, so it keeps a name that a schema extension declares.
        is_after_cohort = self.has_definition(COHORT_NAME) and name.lower() != COHORT_NAME
        if is_after_cohort and self._is_declared(name):
            self._record_input_error(
                InvalidRequest(
                    f"{name!r} is both a definition and a column or an event table, so only "
                    f"{COHORT_NAME!r} and earlier definitions can use it; define the value again "
                    "under another name"
                )
            )
        if error := self._input_errors.get(self._definition_names[name.lower()]):
            self._input_errors.setdefault(self._current_definition, error)
        term = self._definitions[name.lower()]
        if not (isinstance(term, Node) and isinstance(term.type, EventsType)):
            self._check_bare_name(name, "the definition")
        return term

    def _check_bare_name(self, name: str, meaning: str) -> None:
        """Inside a WHERE, a reader takes a name that the events have too for their column."""
        if self.resolver.validates_codes and (field := self._find_event_field(name)):
            self._record_input_error(
                UnmatchableCode(
                    f"{name!r} is also a column of the events; write {field}, or give {meaning} "
                    "another name in `define`"
                )
            )

    def _record_input_error(self, error: InvalidRequest) -> None:
        """`check_request` raises it only if an output depends on the current definition."""
        name = self._current_definition
        self._input_errors.setdefault(
            name, prefix_error(f"define.{name}", error) if name else error
        )

    def _find_event_field(self, name: str) -> str | None:
        """Return the quoted "alias.name" of the innermost alias whose events have that column."""
        for alias, events in self._aliases:
            if _spell_column(events, name) in events.events_type.columns:
                return quote_input(f"{alias}.{name}")
        return None

    def _describe_unknown_name(self, name: str) -> str:
        if any(name.lower() == alias.lower() for alias, _ in self._aliases):
            return f"alias {quote_input(name)} needs a column, such as .start"
        if field := self._find_event_field(name):
            return f"{name!r} is a column of the events; write {field}"
        if name.lower() in self._definition_names:
            return f"{name!r} is not defined yet; a definition can use only earlier ones"
        if self.resolver.has_set(name):
            return f"{name!r} is a code set; use table[{name}] or has_code(alias.column, {name})"
        names = [alias for alias, _ in self._aliases]
        names += [self._definition_names[key] for key in self._definitions]
        names += [table.name for table in self.graph.schema.tables]
        names += [column.name for column in self.graph.schema.columns]
        return f"unknown name {quote_input(name)}; {suggest_name(name, names)}"


def _keep_term(term: Term) -> Term:
    return term


def _get_number(term: Term) -> Node | Decimal | None:
    if isinstance(term, Value):
        return term.content if term.type == "number" else None
    return term if isinstance(term, Node) else None


def _list_subset_columns(events: Node) -> list[str]:
    """Return the code column named "code", or else all code columns."""
    names = [name for name, item in events.events_type.columns.items() if item.type == "code"]
    return [name for name in names if name.lower() == "code"] or names


def _spell_column(events: Node, name: str) -> str:
    """Return the declared spelling of a column of `events`, or `name` if there is none."""
    columns = events.events_type.columns
    return next((column for column in columns if column.lower() == name.lower()), name)


def _check_arguments(function: str, count: int) -> None:
    if (parameters := _PARAMETERS.get(function)) is None:
        advice = suggest_name(function, _PARAMETERS)
        raise InvalidRequest(f"unknown function {quote_input(function)}; {advice}")
    if count < len(parameters) - 1 if "..." in parameters else count != len(parameters):
        advice = "; for values, use least or greatest" if function in ("min", "max") else ""
        raise InvalidRequest(
            f"expected {function}({', '.join(parameters)}), got {count} "
            f"argument{'s' * (count != 1)}{advice}"
        )
