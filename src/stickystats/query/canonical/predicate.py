"""Two-valued row predicates: the canonical form of a `where`, and its SQL rendering."""

import re
from collections.abc import Callable, Iterator

import msgspec

from stickystats.query.schema.names import KEYWORDS
from stickystats.query.schema.units import ColumnType, format_units

_PLAIN_NAME = re.compile(r"[^\W\d]\w*")


class Constant(msgspec.Struct, frozen=True):
    """Matches every row or none. Never a term of And or Or in a canonical form."""

    value: bool


class RangeSet(msgspec.Struct, frozen=True):
    """Matches an integer, decimal, date or boolean column against ranges of units.

    `ranges` are inclusive, ascending, neither overlapping nor adjacent, and inside the column's
    bounds. They are empty for IS NULL. A null matches if and only if `includes_null`.
    """

    column: str
    type: ColumnType
    scale: int
    ranges: tuple[tuple[int, int], ...]
    includes_null: bool


class CategorySet(msgspec.Struct, frozen=True):
    """Matches a category column against sorted names. A name that a schema lacks matches no row."""

    column: str
    values: tuple[str, ...]
    includes_null: bool


class HasCode(msgspec.Struct, frozen=True):
    """Matches rows with any code in `codes` or under `prefixes`; if `negated`, all other rows.

    Both tuples are normalized and sorted. Prefixes have no "*"; the empty one matches any code.
    """

    column: str
    codes: tuple[str, ...]
    prefixes: tuple[str, ...]
    negated: bool


class And(msgspec.Struct, frozen=True):
    terms: tuple["Predicate", ...]


class Or(msgspec.Struct, frozen=True):
    terms: tuple["Predicate", ...]


Predicate = Constant | RangeSet | CategorySet | HasCode | And | Or
# For `isinstance`, where `And | Or` would create a new union in each call.
Compound = And | Or
LeafFormatter = Callable[[RangeSet | CategorySet | HasCode], list[str]]

TRUE = Constant(True)
FALSE = Constant(False)


def iterate_leaves(predicate: Predicate) -> Iterator[RangeSet | CategorySet | HasCode]:
    """Yield every column test in `predicate`, from left to right."""
    stack = [predicate]
    while stack:
        node = stack.pop()
        if isinstance(node, Compound):
            stack.extend(reversed(node.terms))
        elif not isinstance(node, Constant):
            yield node


def count_nodes(predicates: list[Predicate]) -> int:
    """Return the number of column tests, conjunctions and disjunctions in `predicates`."""
    level: list[Predicate] = [node for node in predicates if not isinstance(node, Constant)]
    node_count = 0
    while level:
        node_count += len(level)
        level = [term for node in level if isinstance(node, Compound) for term in node.terms]
    return node_count


def format_predicate(predicate: Predicate, formatter: LeafFormatter | None = None) -> str:
    """Return `where` text that is true for exactly the rows that `predicate` matches."""
    return _format_term(predicate, formatter or format_leaf, is_in_conjunction=False)


def format_column_name(name: str) -> str:
    is_plain = _PLAIN_NAME.fullmatch(name) and name.upper() not in KEYWORDS
    return name if is_plain else '"' + name.replace('"', '""') + '"'


def _format_term(predicate: Predicate, formatter: LeafFormatter, is_in_conjunction: bool) -> str:
    if isinstance(predicate, Constant):
        return "TRUE" if predicate.value else "FALSE"
    if isinstance(predicate, And):
        return " AND ".join([_format_term(term, formatter, True) for term in predicate.terms])
    if isinstance(predicate, Or):
        alternatives = [
            ("({})" if isinstance(term, And) else "{}").format(format_predicate(term, formatter))
            for term in predicate.terms
        ]
    else:
        alternatives = formatter(predicate)
    text = " OR ".join(alternatives)
    return f"({text})" if is_in_conjunction and len(alternatives) > 1 else text


def format_leaf(leaf: RangeSet | CategorySet | HasCode) -> list[str]:
    """Return the conditions whose disjunction is `leaf`."""
    name = format_column_name(leaf.column)
    if isinstance(leaf, HasCode):
        patterns = sorted([*leaf.codes, *(prefix + "*" for prefix in leaf.prefixes)])
        call = f"has_code({name}, {', '.join(map(quote_string, patterns))})"
        return [f"NOT {call}" if leaf.negated else call]
    conditions = []
    points = []
    if isinstance(leaf, CategorySet):
        points = [quote_string(value) for value in leaf.values]
    elif leaf.type == "boolean":
        by_range = {(0, 0): f"NOT {name}", (1, 1): name, (0, 1): f"{name} IS NOT NULL"}
        conditions = [by_range[bounds] for bounds in leaf.ranges]
    else:
        template = "DATE '{}'" if leaf.type == "date" else "{}"
        for bounds in leaf.ranges:
            low, high = (template.format(format_units(x, leaf.type, leaf.scale)) for x in bounds)
            if low == high:
                points.append(low)
            else:
                conditions.append(f"{name} BETWEEN {low} AND {high}")
    if points:
        conditions.append(
            f"{name} IN ({', '.join(points)})" if len(points) > 1 else f"{name} = {points[0]}"
        )
    if leaf.includes_null:
        conditions.append(f"{name} IS NULL")
    return conditions


def quote_string(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"
