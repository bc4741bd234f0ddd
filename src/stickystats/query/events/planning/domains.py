"""A domain is a sequence of patients or events, which gives its vectors their length."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import reduce
from itertools import accumulate
from operator import and_

from stickystats.query.errors import TooCostly

PATIENT_BITS = 12  # Of a patient's index in a block.
SEGMENT_LENGTH = 8  # The most events that the store lists under one patient and code.
_MAX_SUMMED_SCANS = 4  # For so few, finding their overlap costs more than it saves.
_HASHED_CODES_PER_UNIT = 16
CodeBounds = tuple[bytes, ...]  # As `Expansion.bounds`.
ScanKey = tuple[str, int, CodeBounds | None]


@dataclass(eq=False)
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
    # A scan of the same codes that has all of this one's events. This one then reads no index.
    source: "Domain | None" = None

    @property
    def key(self) -> "ScanKey":
        """Scans with equal keys differ only in their patients. Hashing one reads its set."""
        return self.table or "", self.index_number, self.bounds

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
            self.source,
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


def assign_sources(domains: list[Domain]) -> None:
    """Give each scan the last earlier one with its key that has all of its patients, if any.

    `domains` has each one after its support. A set of scans is a bit mask.
    """
    scans = sorted([item for item in domains if item.table], key=lambda item: bool(item.support))
    if not (scans and scans[-1].support):
        return
    # The scans that omit no patient of a domain.
    covering_masks = defaultdict[Domain, int](int)
    for index, scan in enumerate(scans):
        for other in scan.support or [PATIENTS]:
            covering_masks[other] |= 1 << index
    key_masks = defaultdict[ScanKey, int](int)
    for index, scan in enumerate(scans):
        masks = [covering_masks[other] for other in scan.support or [PATIENTS]]
        mask, key = reduce(and_, masks), scan.key
        covering_masks[scan] |= mask
        if source_mask := mask & key_masks[key]:
            scan.source = scans[source_mask.bit_length() - 1]
            covering_masks[scan] |= covering_masks[scan.source]
        key_masks[key] |= 1 << index


def count_patient_segments(domains: Iterable[Domain], max_events: int) -> int:
    """Return the most segments that one patient can have in all scans together."""
    counts = {scan: scan.count_short_segments() for scan in domains if scan.table}
    weights = {scan: 1 if count is None else 1 / SEGMENT_LENGTH for scan, count in counts.items()}
    weight = get_max_weight(weights) if len(weights) > _MAX_SUMMED_SCANS else sum(weights.values())
    return math.ceil(weight * max_events) + sum(filter(None, counts.values()))


def get_max_weight(weights: Mapping[Domain, float]) -> float:
    """Return the greatest total weight of the scans that can have one event in common."""
    groups = defaultdict[tuple[str, int], dict[Domain, float]](dict)
    for scan, weight in weights.items():
        while scan.source:  # It has the same codes.
            scan = scan.source
        if scan.table:
            group = groups[scan.table, scan.index_number]
            group[scan] = group.get(scan, 0) + weight
    totals = defaultdict[str, float](float)
    for (table, _), group in groups.items():
        totals[table] += _sweep_codes(group) if len(group) > 1 else sum(group.values())
    return max(totals.values(), default=0)


def _sweep_codes(weights: Mapping[Domain, float]) -> float:
    changes = defaultdict[bytes, float](float)
    if all(scan.bounds and scan.code_count for scan in weights):
        # Without prefixes, only the codes of several sets need a sum.
        code_lists = {scan: (scan.bounds or ())[::2] for scan in weights}
        all_codes, shared_codes = set[bytes](), set[bytes]()
        for codes in code_lists.values():
            shared_codes.update(all_codes.intersection(codes))
            all_codes.update(codes)
        for scan, codes in code_lists.items() if shared_codes else ():
            for code in shared_codes.intersection(codes):
                changes[code] += weights[scan]
        return max([*weights.values(), *changes.values()])
    for scan, weight in weights.items():
        for bound in (b"",) if scan.bounds is None else scan.bounds:
            changes[bound] += weight
            weight = -weight
    return max(accumulate(map(changes.__getitem__, sorted(changes))), default=0)
