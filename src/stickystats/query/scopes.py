"""Resolves the names and conditions of one request, with or without the event language."""

from typing import NamedTuple, Protocol

from msgspec.structs import replace

from stickystats.query.canonical.conditions import PredicateBuilder
from stickystats.query.canonical.predicate import HasCode, Predicate, iterate_leaves
from stickystats.query.canonical.simplify import Simplifier
from stickystats.query.events.code_sets import CodeSetResolver, SetRequest
from stickystats.query.events.compiler import Compiler
from stickystats.query.events.expansion import Expander
from stickystats.query.events.form import EventForm, build_event_form
from stickystats.query.events.nodes import Node
from stickystats.query.events.operations import PatientColumn
from stickystats.query.events.parser import parse_expression
from stickystats.query.events.rounding import Rounding
from stickystats.query.events.vocabulary import Vocabulary
from stickystats.query.schema.model import Column, Schema
from stickystats.query.statistics.model import Statistic, list_derived_columns
from stickystats.query.syntax.parser import Expression, parse_where


class NamedValue(NamedTuple):
    """What the `column` of an axis, a mean or a variance names."""

    name: str  # For error messages.
    column: Column
    is_defined: bool = False
    rounding: Rounding | None = None  # Set if an axis's edges must be checked against it.


class Scope(Protocol):
    """Each distinct condition is parsed, checked and built once, in that order.

    Every method raises InvalidRequest, or its subclass TooLarge.
    """

    simplifier: Simplifier
    resolver: CodeSetResolver | None
    derived_nodes: dict[str, Node]  # By derived column.

    def resolve_value(self, name: str, is_axis: bool) -> NamedValue: ...

    def parse_condition(self, text: str) -> None: ...

    def check_condition(self, text: str) -> None: ...

    def build_predicate(self, text: str) -> Predicate: ...

    def add_event_form(self, statistic: Statistic) -> Statistic: ...

    def check_request(self) -> None: ...


class ColumnScope:
    """The patients' columns, and the grammar of `query/syntax`."""

    def __init__(
        self,
        schema: Schema,
        vocabulary: Vocabulary | None,
        max_step_count: int,
        validates_codes: bool,
    ) -> None:
        self.simplifier = Simplifier(schema, max_step_count)
        self.derived_nodes: dict[str, Node] = {}
        self._schema = schema
        self._expressions: dict[str, Expression] = {}
        self._builder = PredicateBuilder(self.simplifier, validates_codes)
        self._checker = self._builder.create_checker(Simplifier(schema, max_step_count))
        self.resolver: CodeSetResolver | None = None
        if vocabulary and validates_codes:
            self.resolver = CodeSetResolver({}, Expander(vocabulary), validates_codes)

    def resolve_value(self, name: str, is_axis: bool) -> NamedValue:
        column = self._schema.get_column(name)
        return NamedValue(column.name, column)

    def parse_condition(self, text: str) -> None:
        self._expressions[text] = parse_where(text, self._schema)

    def check_condition(self, text: str) -> None:
        self._checker.check_comparisons(self._expressions[text])

    def build_predicate(self, text: str) -> Predicate:
        predicate = self._builder.build_predicate(self._expressions[text])
        if self.resolver:
            for leaf in iterate_leaves(predicate):
                column = self._schema.get_column(leaf.column)
                if isinstance(leaf, HasCode) and column.system:
                    patterns = (*leaf.codes, *[prefix + "*" for prefix in leaf.prefixes])
                    self.resolver.resolve_set(SetRequest(patterns), column)
        return predicate

    def add_event_form(self, statistic: Statistic) -> Statistic:
        return statistic

    def check_request(self) -> None:
        """Each condition was checked by itself."""


class EventScope:
    """Adds event tables, code sets and definitions. Other conditions keep their canonical form."""

    def __init__(self, compiler: Compiler) -> None:
        self.simplifier = compiler.converter.simplifier
        self.resolver: CodeSetResolver | None = compiler.resolver
        self.derived_nodes = compiler.converter.nodes_by_column
        self._compiler = compiler
        self._forms: dict[tuple[str, ...], EventForm | None] = {(): None}

    def resolve_value(self, name: str, is_axis: bool) -> NamedValue:
        schema = self._compiler.graph.schema
        if schema.has_column(name) and not self._compiler.has_definition(name):
            column = schema.get_column(name)
            return NamedValue(column.name, column)
        node, converter = self._compiler.compile_name(name), self._compiler.converter
        column = node.value_type
        # A definition that only renames a column is that column, unless it lacks the null cell.
        if not isinstance(node.operation, PatientColumn) or (is_axis and not column.nullable):
            column = replace(column, name=node.column_name, nullable=True)
            converter.nodes_by_column[column.name] = node
        checks_edges = is_axis and self._compiler.resolver.validates_codes
        rounding = self._compiler.roundings.get_rounding(node) if checks_edges else None
        return NamedValue(name, column, is_defined=True, rounding=rounding)

    def parse_condition(self, text: str) -> None:
        parse_expression(text)

    def check_condition(self, text: str) -> None:
        """The compiler checks types as it builds."""

    def build_predicate(self, text: str) -> Predicate:
        return self._compiler.compile_predicate(text)

    def add_event_form(self, statistic: Statistic) -> Statistic:
        if (names := tuple(list_derived_columns(statistic))) not in self._forms:
            nodes = [self._compiler.converter.nodes_by_column[name] for name in names]
            self._forms[names] = build_event_form(nodes, self._compiler.graph)
        return replace(statistic, events=self._forms[names])

    def check_request(self) -> None:
        self._compiler.check_request()
