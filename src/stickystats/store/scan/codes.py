"""Planning has_code, so that a scan reads each code once, however many calls match it.

Otherwise a request could multiply the time that one patient's codes take.
"""

from bisect import bisect_left
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import chain, compress, filterfalse
from operator import eq

from stickystats.query.canonical.predicate import HasCode
from stickystats.store.layout import CODE_SUFFIX, PREFIX_SUFFIX


@dataclass(slots=True)
class CodeGroup:
    """The patterns that the same calls name, and that lie under the patterns of the same parent."""

    # The start and the stop of each range of codes that a pattern matches, and no child's does.
    keys: list[bytes] = field(default_factory=list)
    children: dict[tuple[int, ...], "CodeGroup"] = field(default_factory=dict)  # By call indexes.


def find_overlapping_texts(calls: Sequence[HasCode]) -> set[str]:
    """Return the text of each pattern that can match the same code as another pattern."""
    prefixes = [prefix for call in calls for prefix in call.prefixes]
    texts = sorted(chain(prefixes, *[call.codes for call in calls]))
    overlapping_texts = set(compress(texts, map(eq, texts, texts[1:])))
    stop = 0
    for prefix in sorted(prefixes):
        if (first := bisect_left(texts, prefix)) >= stop:
            stop = first + 1
            while stop < len(texts) and texts[stop].startswith(prefix):
                stop += 1
            if stop > first + 1:
                overlapping_texts.update(texts[first:stop])
    return overlapping_texts


def list_own_keys(call: HasCode, overlapping_texts: set[str]) -> list[bytes]:
    """Return the start and the stop of each range of codes that only `call` matches."""
    keys: list[bytes] = []
    for texts, suffix in ((call.codes, CODE_SUFFIX), (call.prefixes, PREFIX_SUFFIX)):
        for start in map(str.encode, filterfalse(overlapping_texts.__contains__, texts)):
            keys += start, start + suffix
    return keys


def group_patterns(
    calls: Sequence[HasCode], overlapping_texts: set[str]
) -> dict[tuple[int, ...], CodeGroup]:
    """Return the outermost groups by call indexes. No code is in the keys of two groups."""
    call_indexes: dict[tuple[bytes, bool], list[int]] = {}
    for index, call in enumerate(calls):
        for texts, is_code in ((call.codes, True), (call.prefixes, False)):
            for text in overlapping_texts.intersection(texts):
                call_indexes.setdefault((text.encode(), is_code), []).append(index)
    root = CodeGroup()
    enclosing = [(PREFIX_SUFFIX, root)]  # Two patterns' ranges are either disjoint or nested.
    for start, is_code in sorted(call_indexes):
        stop = start + (CODE_SUFFIX if is_code else PREFIX_SUFFIX)
        while enclosing[-1][0] <= start:
            enclosing.pop()
        parent, indexes = enclosing[-1][1], tuple(call_indexes[start, is_code])
        parent.keys[-1:-1] = start, stop  # Splits the parent's last range around this one.
        if (group := parent.children.get(indexes)) is None:
            group = parent.children[indexes] = CodeGroup()
        group.keys += start, stop
        enclosing.append((stop, group))
    return root.children


def count_groups(groups: dict[tuple[int, ...], CodeGroup]) -> Counter[int]:
    """Return, by call index, the number of groups at any depth that the call names."""
    items = list(groups.items())
    for _, group in items:  # It also visits the appended ones.
        items += group.children.items()
    return Counter(chain.from_iterable([indexes for indexes, _ in items]))
