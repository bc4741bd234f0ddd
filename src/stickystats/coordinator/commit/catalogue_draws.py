"""Lists a site's draws in the catalogue without their definitions, for `cluster reconcile`.

Only the last step depends on the site, so sites that reconcile at the same time share each page.
"""

import sys
from collections import defaultdict
from functools import lru_cache
from typing import NamedTuple

from stickystats.coordinator.state.archive import Archive
from stickystats.protocol.messages import ChargedDraws, Restriction, get_restricted_ids
from stickystats.query.identity import get_statistic_id
from stickystats.query.statistics.pricing import split_cost

# A page ends at whichever limit it reaches first, which bounds its time on the event loop.
MAX_PAGE_ENTRIES = 512
MAX_PAGE_DEFINITION_BYTES = 1 << 20
CACHED_PAGE_COUNT = 128  # A typical page takes 55 KB.


class _Group(NamedTuple):
    dataset: str
    network_snapshot_id: bytes
    restrictions: tuple[Restriction, ...]  # A group with any has only one catalogue entry.
    statistic_ids: bytes
    costs: tuple[str, ...]


def read_catalogue_draws(
    archive: Archive, site: str, start: int, catalogue_size: int
) -> tuple[tuple[ChargedDraws, ...], int]:
    """Return the site's draws in the page from entry `start`, and the start of the next page."""
    groups, end = _read_page(archive, start, min(catalogue_size, start + MAX_PAGE_ENTRIES))
    draws = []
    for group in groups:
        snapshot = archive.get_network(group.network_snapshot_id).snapshots_by_site.get(site)
        if snapshot is not None:
            ids = b"".join(get_restricted_ids(group.restrictions, site)) or group.statistic_ids
            draws.append(ChargedDraws(group.dataset, snapshot, ids, group.costs))
    return tuple(draws), end


@lru_cache(maxsize=CACHED_PAGE_COUNT)
def _read_page(archive: Archive, start: int, max_end: int) -> tuple[list[_Group], int]:
    """The result can be cached, because a catalogue entry never changes."""
    batches: dict[tuple[str, bytes, tuple[Restriction, ...], int], list[bytes]] = defaultdict(list)
    end, size_bytes = start, 0
    while end < max_end and size_bytes < MAX_PAGE_DEFINITION_BYTES:
        entry = archive.get_catalogue_entry(end)
        key = (entry.dataset, entry.network_snapshot_id, entry.restrictions)
        batches[*key, end if entry.restrictions else -1] += entry.definitions
        end, size_bytes = end + 1, size_bytes + sum(map(len, entry.definitions))
    groups = [
        _Group(
            *key[:3],
            b"".join(map(get_statistic_id, definitions)),
            tuple(sys.intern(split_cost(definition)[1]) for definition in definitions),
        )
        for key, definitions in batches.items()
    ]
    return groups, end
