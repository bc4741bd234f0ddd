"""The conventions of the text that reaches a parser or the result of a query.

Each file's column has its own, as in a direct load. A parser does not know which file a value comes
from, so it uses a convention only if every origin with an ambiguous value has that one.
"""

import re
from collections import defaultdict

from stickystats.query.schema import Column
from stickystats.store.ingest import spelling
from stickystats.store.ingest.conventions import (
    Evidence,
    get_evidence_pattern,
    get_unbounded_column,
    needs_inference,
)
from stickystats.store.ingest.nulls import NullTokens
from stickystats.store.ingest.source import Source
from stickystats.store.ingest.sql.facts import InputFacts
from stickystats.store.ingest.sql.origins import Computed, InputColumn, Origins, get_input_columns
from stickystats.store.ingest.values import Conventions
from stickystats.store.options import DateOrder, DecimalSeparator, LoadError, LoadOptions

_NO_TOKENS = NullTokens()
_POINT_ADDING_STEP = re.compile(
    r"""("((regexp_)?replace|translate)"\(value, '[^']*'|"(concat\w*|\|\|)").*\."""
)


class QueryInference:
    def __init__(self, facts: InputFacts, options: LoadOptions) -> None:
        self._facts = facts
        self._options = options
        self._evidence: dict[tuple[InputColumn, Column], dict[Source, Evidence]] = {}
        self._evidence_by_source: defaultdict[Source, list[Evidence]] = defaultdict(list)

    def collect_evidence(
        self, origins: Origins, column: Column, tokens: NullTokens = _NO_TOKENS
    ) -> None:
        """Record that the query reads `origins` as values of `column`."""
        for origin in get_input_columns(origins):
            if (origin, column) in self._evidence or not needs_inference(column, self._options):
                continue
            evidence = self._evidence[origin, column] = {}
            for source, table in self._facts.iterate_texts(origin, get_evidence_pattern(column)):
                if source not in evidence:
                    evidence[source] = Evidence(column, Conventions(tokens), self._options)
                    if not origin.steps:  # Rewritten text proves nothing about the file.
                        self._evidence_by_source[source].append(evidence[source])
                evidence[source].add_texts(*table)

    def list_date_orders(self, origins: Origins) -> list[DateOrder | None]:
        """Return the order that each file's column proves. With `--date-order`, there are none."""
        column = get_unbounded_column("", "date")
        self.collect_evidence(origins, column)
        return [
            item.get_date_order()
            for origin in get_input_columns(origins)
            for item in self._evidence.get((origin, column), {}).values()
        ]

    def infer_conventions(
        self, origins: Origins, column: Column, tokens: NullTokens = _NO_TOKENS
    ) -> Conventions:
        self.collect_evidence(origins, column, tokens)
        separators: set[DecimalSeparator | None] = set()
        orders: set[DateOrder | None] = set()
        is_numeric = column.type in ("integer", "decimal")
        if (
            is_numeric
            and self._options.decimal_separator == ","
            and any(map(_may_add_point, origins))
        ):
            raise LoadError(
                "the query converts typed numbers to text or writes a decimal point, which "
                "--decimal-separator , would misread; apply parse_number to each unchanged input, "
                "and write constants without quotes"
            )
        for origin in origins:
            if isinstance(origin, InputColumn):
                for source, item in self._evidence.get((origin, column), {}).items():
                    if item.has_ambiguous_value:
                        others = [] if origin.steps else self._evidence_by_source[source]
                        separators.add(item.get_separator(others, source.uses_decimal_point()))
                        orders.add(item.get_date_order())
            elif origin is Computed.FRACTION and is_numeric:
                separators.add(".")
            elif _may_be_ambiguous(origin):
                separators.add(None)
                orders.add(None)
        return Conventions(
            tokens,
            self._options.decimal_separator,
            self._options.date_order,
            separators.pop() if len(separators) == 1 else None,
            orders.pop() if len(orders) == 1 else None,
        )


def _may_add_point(origin: InputColumn | Computed | str) -> bool:
    if isinstance(origin, InputColumn):
        return any(map(_POINT_ADDING_STEP.match, origin.steps))
    return origin in (Computed.FRACTION, Computed.TEXT) or (
        isinstance(origin, str) and "." in origin
    )


def _may_be_ambiguous(origin: Computed | str) -> bool:
    if isinstance(origin, Computed):
        return origin in (Computed.TEXT, Computed.CONCATENATION, Computed.DECLARED_TEXT)
    return spelling.is_ambiguous_number(origin) or len(spelling.parse_date(origin)) > 1
