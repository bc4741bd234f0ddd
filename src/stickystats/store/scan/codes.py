"""Planning has_code, so that a scan reads each code once, however many calls match it.

Otherwise a request could multiply the time that one patient's codes take.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import chain

from stickystats.query.predicate import HasCode
from stickystats.store.layout import CODE_SUFFIX, PREFIX_SUFFIX

_Range = tuple[bytes, bytes]


@dataclass(slots=True)
class CodeGroup:
    """The patterns that the same calls name, and that lie under the patterns of the same parent."""

    # The start and the stop of each range of codes that a pattern matches, and no child's does.
    keys: list[bytes] = field(default_factory=list)
    children: dict[tuple[int, ...], "CodeGroup"] = field(default_factory=dict)  # By call indexes.


def group_patterns(calls: Sequence[HasCode]) -> dict[tuple[int, ...], CodeGroup]:
    """Return the outermost groups by call indexes. No code is in the keys of two groups."""
    range_lists = list(map(_list_ranges, calls))
    keys = list(chain.from_iterable(sorted(chain.from_iterable(range_lists))))
    if keys == sorted(keys):  # No ranges overlap.
        return {
            (index,): CodeGroup(list(chain.from_iterable(ranges)))
            for index, ranges in enumerate(range_lists)
        }
    call_indexes: dict[_Range, list[int]] = {}
    for index, ranges in enumerate(range_lists):
        for code_range in ranges:
            call_indexes.setdefault(code_range, []).append(index)
    root = CodeGroup()
    enclosing = [(PREFIX_SUFFIX, root)]  # Two patterns' ranges are either disjoint or nested.
    for start, stop in sorted(call_indexes, key=lambda item: (item[0], -item[1][-1])):
        while enclosing[-1][0] <= start:
            enclosing.pop()
        parent, indexes = enclosing[-1][1], tuple(call_indexes[start, stop])
        parent.keys[-1:-1] = start, stop  # Splits the parent's last range around this one.
        if (group := parent.children.get(indexes)) is None:
            group = parent.children[indexes] = CodeGroup()
        group.keys += start, stop
        enclosing.append((stop, group))
    return root.children


def _list_ranges(call: HasCode) -> list[_Range]:
    return [
        (start, start + suffix)
        for patterns, suffix in ((call.codes, CODE_SUFFIX), (call.prefixes, PREFIX_SUFFIX))
        for start in map(str.encode, patterns)
    ]
