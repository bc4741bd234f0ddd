"""A domain is a sequence of patients or events, which gives its vectors their length."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from itertools import accumulate

from stickystats.query.errors import TooCostly

PATIENT_BITS = 12  # Of a patient's index in a block.
SEGMENT_LENGTH = 8  # The most events that the store lists under one patient and code.
_MAX_SUMMED_SCANS = 4  # For so few, finding their overlap costs more than it saves.
_HASHED_CODES_PER_UNIT = 16
CodeBounds = tuple[bytes, ...]  # As `Expansion.bounds`.


@dataclass(frozen=True, eq=False)
class Domain:
    """A scan of the events of `table`, a concatenation of `parts`, or else the patients.

    A scan omits the patients outside its `support`. That depends on which codes they have, as the
    scan's length does anyway, and not on any condition.
    """

    max_count: int = 1  # Of one patient's elements.
    table: str | None = None
    index_number: int = 0  # As in `list_index_columns`.
    bounds: CodeBounds | None = None  # Of the index's column. None selects every event.
    code_count: int | None = None  # That a scan selects, or None without a limit.
    support: "Support" = ()
    parts: tuple["Domain", ...] = ()

    @property
    def has_one_run(self) -> bool:
        """Whether a scan has one code, and so is in the order of patient and start."""
        return self.index_number == 0 and self.code_count == 1

    def count_runs(self) -> int | None:
        """Return the most runs that one patient adds, or None if each event can add one."""
        is_limited = self.code_count is not None and self.code_count <= self.max_count
        return self.code_count if is_limited else None

    def count_short_segments(self) -> int | None:
        """Return the most segments of one patient that are not full, or None if all can be."""
        return self.count_runs() if self.index_number == 0 else None

    def __reduce__(self) -> str | tuple[object, ...]:
        """A site plans in a worker process, and domains are compared by identity."""
        fields = (
            self.max_count,
            self.table,
            self.index_number,
            self.bounds,
            self.code_count,
            self.support,
            self.parts,
        )
        return "PATIENTS" if self is PATIENTS else (Domain, fields)


PATIENTS = Domain()
# Scans, which together have every patient that matters. Without any, all patients matter.
Support = tuple[Domain, ...]


class CodeCounter:
    """Limits the time of planning, and the memory of a program, which grow with its sets."""

    def __init__(self, max_count: float) -> None:
        self._max_count = max_count
        self._count = 0

    def add_set(self, bounds: CodeBounds | None) -> None:
        """Call it before `bounds` are sorted, merged or copied."""
        self._add_codes(len(bounds or ()) // 2)

    def add_lookup(self, bounds: CodeBounds | None) -> None:
        """Call it before `bounds` are only hashed or compared."""
        self._add_codes(len(bounds or ()) // 2 // _HASHED_CODES_PER_UNIT)

    def _add_codes(self, count: int) -> None:
        self._count += count
        if self._count > self._max_count:
            raise TooCostly(
                f"the request's criteria use more than {self._max_count:,} codes in all, since a "
                "set counts in each criterion; use narrower code sets, or split the request"
            )


def count_codes(bounds: CodeBounds | None) -> int | None:
    """Return the number of codes in a set, or None if it has a prefix."""
    if bounds is None or b"\0".join([*bounds[::2], b""]) != b"".join(bounds[1::2]):
        return None
    return len(bounds) // 2


def concatenate_domains(parts: Sequence[Domain], max_events: int, counter: CodeCounter) -> Domain:
    totals, level = Counter[Domain](), Counter(parts)
    while level:
        totals += level
        parents, level = level, Counter()
        for parent, count in parents.items():
            for part in parent.parts:
                level[part] += count
    for domain in totals:
        counter.add_set(domain.bounds)
    max_count = int(get_max_weight(totals)) * max_events + totals[PATIENTS]
    return Domain(max_count, parts=tuple(parts))


def count_patient_segments(domains: Iterable[Domain], max_events: int) -> int:
    """Return the most segments that one patient can have in all scans together."""
    counts = {scan: scan.count_short_segments() for scan in domains if scan.table}
    weights = {scan: 1 if count is None else 1 / SEGMENT_LENGTH for scan, count in counts.items()}
    weight = get_max_weight(weights) if len(weights) > _MAX_SUMMED_SCANS else sum(weights.values())
    return math.ceil(weight * max_events) + sum(filter(None, counts.values()))


def get_max_weight(weights: Mapping[Domain, float]) -> float:
    """Return the greatest total weight of the scans that can have one event in common."""
    groups = defaultdict[tuple[str, int], list[Domain]](list)
    for domain in weights:
        if domain.table:
            groups[domain.table, domain.index_number].append(domain)
    totals = defaultdict[str, float](float)
    for (table, _), scans in groups.items():
        totals[table] += _sweep_codes(scans, weights) if scans[1:] else weights[scans[0]]
    return max(totals.values(), default=0)


def _sweep_codes(scans: list[Domain], weights: Mapping[Domain, float]) -> float:
    if all(scan.bounds and scan.code_count for scan in scans):
        code_lists = [(scan.bounds or ())[::2] for scan in scans]
        if len(set[bytes]().union(*code_lists)) == sum(map(len, code_lists)):
            return max(map(weights.__getitem__, scans))
    changes = defaultdict[bytes, float](float)
    for scan in scans:
        weight = weights[scan]
        for bound in (b"",) if scan.bounds is None else scan.bounds:
            changes[bound] += weight
            weight = -weight
    return max(accumulate(map(changes.__getitem__, sorted(changes))), default=0)
