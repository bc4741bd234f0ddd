"""The numbers of sites for which a per-site margin can resolve.

A cost that suffices for more sites suffices for fewer. So after a drop, the remaining sites' draws
still answer a margin, and only a statistic without draws gets the cost of the smaller roster.
"""

from stickystats.migrations.coordinator.archive import Archive
from stickystats.migrations.coordinator.commands import Admit

MAX_MIXED_COUNTS = 16  # Combinations per body and dataset. A change needs a new `rules_version`.


def record_mixed_counts(archive: Archive, command: Admit) -> None:
    """Record a combination of site counts, since it depends on the ledger, which later changes."""
    if len(set(counts := command.margin_site_counts)) > 1:
        key = (command.dataset, command.source_digest)
        combinations = list(dict.fromkeys([counts, *archive.list_mixed_counts(*key)]))
        archive.put_mixed_counts(*key, combinations[:MAX_MIXED_COUNTS])
