"""In a table with one row per key, a label is a value if its rows' keys are no counts or sums."""

import re
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from math import inf

from stickystats.store.ingest.spelling import has_digit

MIN_LABELLED_ROWS = 3  # With fewer, the key beside a plain `Total` may be an outdated count.
_INTEGER = re.compile(r"([0-9]{1,30})(\.0+)?")
_HASH = re.compile(r"(?=.*\d[a-zA-Z]+\d)[\w{}-]{8,}")


@dataclass
class _Keys:
    row_count: int = 0
    integer_count: int = 0
    total: int = 0
    minimum: float = inf
    maximum: float = -inf
    shapes: set[str] = field(default_factory=set)  # Of the keys that are no integers or hashes.

    def add_key(self, key: str) -> None:
        self.row_count += 1
        if match := _INTEGER.fullmatch(key):
            number = int(match[1])
            self.integer_count += 1
            self.total += number
            self.minimum, self.maximum = min(self.minimum, number), max(self.maximum, number)
        elif not _HASH.fullmatch(key):
            self.shapes.add(re.sub(r"[^\W\d]", "A", re.sub(r"\d+", "0", key)))


def find_summary_labels(
    rows: Iterable[tuple[str | None, str | None, bool | None]],
) -> list[str]:
    """Return the labels whose keys may be counts or sums.

    Each of `rows` has a key, a label or None, and whether the label is a plain one such as `Total`.
    """
    groups: dict[str, _Keys] = defaultdict(_Keys)
    plain_labels = set()
    for key, label, is_plain in rows:
        groups[label or ""].add_key((key or "").strip())
        if is_plain:
            plain_labels.add(label)
    all_keys = list(groups.values())
    row_count = sum(it.row_count for it in all_keys)
    span = max(it.maximum for it in all_keys) - min(it.minimum for it in all_keys) + 1
    is_consecutive = span == row_count == sum(it.integer_count for it in all_keys)
    others = groups.pop("", None) or max(all_keys, key=lambda it: it.row_count)
    is_recurrent = sum(it.row_count for it in groups.values()) >= MIN_LABELLED_ROWS
    mean_gap = (others.maximum - others.minimum) / max(1, others.integer_count)

    def has_record_keys(label: str, keys: _Keys) -> bool:
        if not all(has_digit(it) and it in others.shapes for it in keys.shapes):
            return False
        if not keys.integer_count:
            return True
        if is_consecutive and keys.minimum < others.maximum and others.minimum < keys.maximum:
            return True  # A count would repeat another row's key.
        is_small = keys.minimum < min(2 * row_count, others.minimum - 5 * mean_gap)
        # A count of visits or of distinct values is unrelated to `row_count`.
        is_small |= others.integer_count > 1 and len(str(keys.maximum)) < len(str(others.minimum))
        # The counts of each level of groups add up to the number of rows.
        may_be_count = is_small or keys.total <= min(3, keys.row_count + 1) * row_count
        may_be_sum = keys.maximum > 2 * others.maximum or keys.maximum == others.total
        return not (may_be_count or may_be_sum) and (
            is_recurrent or is_consecutive or label not in plain_labels
        )

    return [label for label, keys in groups.items() if not has_record_keys(label, keys)]
