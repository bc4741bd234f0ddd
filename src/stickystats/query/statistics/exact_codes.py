"""Finds a code that a statistic matches exactly, although rows may have narrower codes."""

from bisect import bisect_left
from collections.abc import Iterator, Mapping, Sequence
from functools import cache
from heapq import nsmallest

from stickystats.query.canonical.predicate import HasCode
from stickystats.query.events.nodes import Node
from stickystats.query.events.vocabulary import Vocabulary
from stickystats.query.schema.code_systems import CODE_SYSTEMS
from stickystats.query.schema.codes import DEFAULT_SYSTEMS, get_official_spelling
from stickystats.query.schema.model import Column, Schema
from stickystats.query.statistics.model import Statistic, ValuesAxis, iterate_code_lists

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
    def find_parent(column: Column, leaf: HasCode) -> tuple[str, str] | None:
        """Return a code of `leaf`, and the spelling that includes its narrower codes."""
        for code in nsmallest(_MAX_PREFIX_CANDIDATES, leaf.codes, key=len):
            if _can_have_subdivisions(column, code):
                return code, f"every code that starts with it, write {code + '*'!r}"
        if ancestor := _find_ancestor(column, leaf, vocabulary):
            return ancestor, "its descendants, list it in a code set's `descendants`"
        return None

    def iterate_texts(statistic: Statistic) -> Iterator[str]:
        for axis in statistic.axes:
            if isinstance(axis, ValuesAxis) and axis.type == "code":
                for code in axis.values:
                    leaf = HasCode(axis.column, (code,), (), negated=False)
                    if parent := find_parent(nodes[axis.column].value_type, leaf):
                        yield _format_warning(*parent) + ", in a `cases` axis"
        for column, leaf in iterate_code_lists(statistic, schema):
            if parent := find_parent(column, leaf):
                yield _format_warning(*parent)

    return [next(iterate_texts(statistic), "") for statistic in statistics]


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


def _find_ancestor(column: Column, leaf: HasCode, vocabulary: Vocabulary | None) -> str | None:
    """Return the first code of `leaf` with a descendant that `leaf` does not match."""
    if not (leaf.codes and vocabulary and column.system and vocabulary.has_system(column.system)):
        return None
    system, codes = column.system, [get_official_spelling(column, code) for code in leaf.codes]
    prefixes = tuple(get_official_spelling(column, text, is_prefix=True) for text in leaf.prefixes)
    listed_codes = set(codes)

    def omits_descendant(last_index: int) -> bool:
        descendants = vocabulary.iterate_descendants(system, codes[: last_index + 1])
        return any(it not in listed_codes and not it.startswith(prefixes) for it in descendants)

    if not omits_descendant(len(codes) - 1):
        return None
    return leaf.codes[bisect_left(range(len(codes) - 1), True, key=omits_descendant)]
