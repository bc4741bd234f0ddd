"""Finds a code that a statistic matches exactly, although rows may have narrower codes."""

from bisect import bisect_left
from collections.abc import Iterator, Mapping, Sequence
from functools import cache, partial
from heapq import nsmallest

from stickystats.query.canonical.predicate import HasCode
from stickystats.query.events.expansion import SetExpression
from stickystats.query.events.nodes import Node
from stickystats.query.events.reads import iterate_code_tests
from stickystats.query.events.vocabulary import Vocabulary
from stickystats.query.schema.code_systems import CODE_SYSTEMS
from stickystats.query.schema.codes import DEFAULT_SYSTEMS, get_official_spelling
from stickystats.query.schema.model import Column, Schema
from stickystats.query.statistics.model import Statistic, ValuesAxis, iterate_references

# Per list, since an event loop may run this check. The shortest code is the likeliest prefix.
_MAX_PREFIX_CANDIDATES = 256


def list_exact_code_warnings(
    statistics: Sequence[Statistic],
    schema: Schema,
    vocabulary: Vocabulary | None,
    nodes: Mapping[str, Node],
) -> list[str]:
    """Return a text or "" per statistic. `nodes` has the derived columns."""

    @cache
    def find_parent(column: Column, expression: SetExpression) -> tuple[str, str] | None:
        """Return a code of `expression`, and the spelling that includes its narrower codes."""
        for codes, subset in _iterate_exact_codes(expression):
            for code in nsmallest(_MAX_PREFIX_CANDIDATES, codes, key=len):
                if _can_have_subdivisions(column, code):
                    return code, f"every code that starts with it, write {code + '*'!r}"
            if ancestor := _find_ancestor(column, codes, subset, vocabulary):
                return ancestor, "its descendants, list it in a code set's `descendants`"
        return None

    def iterate_texts(statistic: Statistic) -> Iterator[str]:
        for axis in statistic.axes:
            if isinstance(axis, ValuesAxis) and axis.type == "code":
                for code in axis.values:
                    if parent := find_parent(nodes[axis.column].value_type, SetExpression((code,))):
                        yield _format_warning(*parent) + ", in a `cases` axis"
        for column, expression in _iterate_sets(statistic, schema):
            if parent := find_parent(column, expression):
                yield _format_warning(*parent)

    return [next(iterate_texts(statistic), "") for statistic in statistics]


def _iterate_sets(statistic: Statistic, schema: Schema) -> Iterator[tuple[Column, SetExpression]]:
    for leaf in iterate_references(statistic):
        if isinstance(leaf, HasCode):
            yield schema.get_column(leaf.column), SetExpression(leaf.codes, leaf.prefixes)
    if statistic.events:
        yield from iterate_code_tests(statistic.events.graph, schema)


def _iterate_exact_codes(expression: SetExpression) -> Iterator[tuple[list[str], SetExpression]]:
    """Yield each part's codes, with the set or `exclude` that must name their descendants.

    A code that any part lists as an ancestor or a prefix is exact on purpose, and is skipped.
    """
    ancestors = {
        it for part in expression.iterate_parts() for it in part.descendants + part.prefixes
    }
    pending = [(expression, expression)]
    for part, subset in pending:
        if codes := [code for code in part.codes if code not in ancestors]:
            yield codes, subset
        if part.mapped:
            pending.append((part.mapped, subset))
        if part.exclude:
            pending.append((part.exclude, part.exclude))


def _format_warning(code: str, advice: str) -> str:
    return f"{code!r} matches only that exact code; to match {advice}"


def _can_have_subdivisions(column: Column, code: str) -> bool:
    """A pattern does not say whether its codes have a hierarchy, so only ICD-10 and ATC count."""
    systems = [CODE_SYSTEMS[column.system]] if column.system else DEFAULT_SYSTEMS
    return any(
        system.has_prefixes and system.normalize(code + character, is_prefix=True)
        for system in systems
        for character in "0A"
    )


def _find_ancestor(
    column: Column, codes: list[str], subset: SetExpression, vocabulary: Vocabulary | None
) -> str | None:
    """Return the first of `codes` with a descendant that `subset` neither adds nor excludes."""
    if not (vocabulary and (system := column.system) and vocabulary.has_system(system)):
        return None
    spell_code, parts = partial(get_official_spelling, column), list(subset.iterate_parts())
    candidates = list(map(spell_code, codes))
    if not any(vocabulary.iterate_descendants(system, candidates)):
        return None
    prefixes = tuple(spell_code(text, is_prefix=True) for part in parts for text in part.prefixes)
    ancestors = [spell_code(code) for part in parts for code in part.descendants]
    listed_codes = {spell_code(code) for part in parts for code in part.codes}
    listed_codes.update(ancestors, vocabulary.iterate_descendants(system, ancestors))

    def omits_descendant(last_index: int) -> bool:
        descendants = vocabulary.iterate_descendants(system, candidates[: last_index + 1])
        return any(it not in listed_codes and not it.startswith(prefixes) for it in descendants)

    if not omits_descendant(len(codes) - 1):
        return None
    return codes[bisect_left(range(len(codes) - 1), True, key=omits_descendant)]
