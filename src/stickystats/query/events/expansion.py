"""Expands the canonical expression of a code set. Digests are frozen by golden vectors."""

from bisect import bisect_right
from collections.abc import Iterable, Iterator, Sequence
from itertools import islice, pairwise

import msgspec

from stickystats.query.canonical.predicate_codec import check_ascending
from stickystats.query.canonical.sets import build_code_set
from stickystats.query.errors import InvalidRequest, TooLarge, check_limit
from stickystats.query.events import limits
from stickystats.query.events.vocabulary import Vocabulary
from stickystats.query.identity import hash_fields
from stickystats.query.limits import MAX_CODE_LENGTH

# No code contains NUL, and UTF-8 contains neither 0xFE nor 0xFF.
_AFTER_CODE, _SEPARATOR, _AFTER_PREFIX = b"\0", b"\xfe", b"\xff"


class SetExpression(
    msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True, cache_hash=True
):
    """The union of the first four fields, minus `exclude`. Tuples are normalized and sorted."""

    codes: tuple[str, ...] = ()
    prefixes: tuple[str, ...] = ()  # These also match codes that the vocabulary lacks.
    descendants: tuple[str, ...] = ()  # These codes, and every code below one of them.
    mapped: "SetExpression | None" = None  # Its codes, and every code that maps to one of them.
    exclude: "SetExpression | None" = None

    @property
    def needs_vocabulary(self) -> bool:
        return bool(
            self.descendants or self.mapped or (self.exclude and self.exclude.needs_vocabulary)
        )

    def iterate_parts(self) -> Iterator["SetExpression"]:
        """Yield this set and every nested one."""
        yield self
        for nested in filter(None, (self.mapped, self.exclude)):
            yield from nested.iterate_parts()


class Expansion(msgspec.Struct, frozen=True):
    """A set of codes, as half-open ranges of UTF-8 strings: [bounds[0], bounds[1]), and so on.

    `bounds` are strictly ascending, so equal sets have equal digests. Each range is one slice of a
    sorted dictionary of codes.
    """

    bounds: tuple[bytes, ...]
    digest: str

    def __contains__(self, code: str) -> bool:
        return bisect_right(self.bounds, code.encode()) % 2 == 1

    def iterate_codes(self) -> Iterable[str]:
        """Yield the codes that are ranges by themselves, which omits those under a prefix."""
        ranges = islice(pairwise(self.bounds), 0, None, 2)
        return (low.decode() for low, high in ranges if high == low + _AFTER_CODE)


class Expander:
    """Expands the sets of one request, each once, under one limit on the total work."""

    def __init__(self, vocabulary: Vocabulary | None) -> None:
        self._vocabulary = vocabulary
        self._expansions: dict[tuple[str | None, SetExpression], Expansion] = {}
        self._remaining_count = limits.MAX_VISITED_CODES

    def find_vocabulary(self, system: str | None) -> Vocabulary | None:
        vocabulary = self._vocabulary
        return vocabulary if system and vocabulary and vocabulary.has_system(system) else None

    def expand_set(self, system: str | None, expression: SetExpression) -> Expansion:
        """`expression` may be untrusted. Raises InvalidRequest, or its subclass TooLarge."""
        if (expansion := self._expansions.get((system, expression))) is None:
            expansion = self.compute_expansion(self.find_vocabulary(system), system, expression)
            self._expansions[system, expression] = expansion
        return expansion

    def compute_expansion(
        self, vocabulary: Vocabulary | None, system: str | None, expression: SetExpression
    ) -> Expansion:
        """As `expand_set`, with another spelling of the vocabulary, and without a cache."""
        bounds = self._compute_bounds(vocabulary, system, expression, depth=1)
        check_limit("the number of codes in a set", len(bounds) // 2, limits.MAX_SET_CODES)
        return Expansion(tuple(bounds), hash_fields("code-set", _SEPARATOR.join(bounds)).hex())

    def collect_codes(self, codes: Iterable[str]) -> list[str]:
        """Return `codes` as a list, and count them towards MAX_VISITED_CODES."""
        result = list(islice(codes, self._remaining_count + 1))
        if len(result) > self._remaining_count:
            raise TooLarge(
                f"the request's code sets have more than {limits.MAX_VISITED_CODES:,} codes in "
                "all, before exclusion; use narrower concepts, or split the request"
            )
        self._remaining_count -= len(result)
        return result

    def _compute_bounds(
        self,
        vocabulary: Vocabulary | None,
        system: str | None,
        expression: SetExpression,
        depth: int,
        is_mapped: bool = False,
    ) -> list[bytes]:
        check_set_depth(depth)
        for texts in (expression.codes, expression.prefixes, expression.descendants):
            _check_codes(texts)
        if "" in expression.codes[:1] + expression.descendants[:1]:
            raise InvalidRequest("a code cannot be empty")
        if is_mapped and expression.prefixes:
            raise InvalidRequest("`mapped` takes no prefixes; list the codes, or use `descendants`")
        codes = self.collect_codes(expression.codes + expression.descendants)
        if expression.descendants or expression.mapped:
            if not system or not vocabulary:
                cause = f"none for system {system!r}" if system else "no `system` for this column"
                raise InvalidRequest(
                    f"`descendants` and `mapped` need a vocabulary, and the dataset has {cause}; "
                    "list the codes in `codes`"
                )
            if ancestors := expression.descendants:
                codes += self.collect_codes(vocabulary.iterate_descendants(system, ancestors))
            if expression.mapped:
                bounds = self._compute_bounds(
                    vocabulary, system, expression.mapped, depth + 1, is_mapped=True
                )
                targets = list(map(bytes.decode, bounds[::2]))
                codes += targets
                codes += self.collect_codes(vocabulary.iterate_source_codes(system, targets))
        bounds = _build_bounds(codes, self.collect_codes(expression.prefixes))
        if expression.exclude:
            excluded = self._compute_bounds(
                vocabulary, system, expression.exclude, depth + 1, is_mapped
            )
            return _subtract_ranges(bounds, excluded)
        return bounds


def check_set_depth(depth: int) -> None:
    check_limit("the nesting depth of `mapped` and `exclude`", depth, limits.MAX_CODE_SET_DEPTH)


def _check_codes(codes: Sequence[str]) -> None:
    check_ascending(codes, "the codes of a set")
    check_limit("a code's length", max(map(len, codes), default=0), MAX_CODE_LENGTH)
    if not {"\0", "*"}.isdisjoint("".join(codes)):
        raise InvalidRequest("a code cannot contain NUL or *")


def _build_bounds(codes: list[str], prefixes: list[str]) -> list[bytes]:
    disjoint = build_code_set("", codes, prefixes)
    bounds: list[bytes] = []
    for texts, suffix in ((disjoint.codes, _AFTER_CODE), (disjoint.prefixes, _AFTER_PREFIX)):
        for low in map(str.encode, texts):
            bounds += (low, low + suffix)
    return sorted(bounds)


def _subtract_ranges(bounds: list[bytes], excluded: list[bytes]) -> list[bytes]:
    included_bounds, excluded_bounds = set(bounds), set(excluded)
    result: list[bytes] = []
    is_included = is_excluded = False
    for bound in dict.fromkeys(sorted(bounds + excluded)):
        is_included ^= bound in included_bounds
        is_excluded ^= bound in excluded_bounds
        if (is_included and not is_excluded) != len(result) % 2:
            result.append(bound)
    return result
