"""The numbers of sites for which a per-site margin can resolve.

A cost that suffices for more sites suffices for fewer. So after a drop, the remaining sites' draws
still answer a margin, and only a statistic without draws gets the cost of the smaller roster.
"""

from stickystats.coordinator.state.archive import Archive, NetworkRecord
from stickystats.coordinator.state.commands import Admit
from stickystats.coordinator.state.model import Dataset

MAX_MIXED_COUNTS = 16  # Combinations per body and dataset. A change needs a new protocol version.


def record_mixed_counts(archive: Archive, command: Admit) -> None:
    """Record a combination of site counts, since it depends on the ledger, which later changes."""
    if len(set(counts := command.margin_site_counts)) > 1:
        key = (command.dataset, command.source_digest)
        combinations = list(dict.fromkeys([counts, *archive.list_mixed_counts(*key)]))
        archive.put_mixed_counts(*key, combinations[:MAX_MIXED_COUNTS])


def list_site_counts(archive: Archive, dataset: Dataset, record: NetworkRecord) -> list[int]:
    """Return the count for a new statistic on the network snapshot, and then those of draws."""
    is_active = record.roster_id == dataset.roster_id
    missing_count = len(dataset.missing_sites) if is_active else 0
    counts = [len(record.sites) + missing_count, record.context[1]]
    counts += archive.list_earlier_site_counts(record.roster_id, is_active)
    return list(dict.fromkeys(counts))
