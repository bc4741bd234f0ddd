"""Which draws the reserved requests hold. A look-up does not depend on the number of holders."""

from collections import Counter
from collections.abc import Hashable, Iterable
from itertools import repeat
from typing import TypeVar

from stickystats.migrations.coordinator.accounting.budgets import Sites
from stickystats.migrations.coordinator.accounting.charges import remove_shared_sites
from stickystats.migrations.coordinator.accounting.restrictions import list_draws
from stickystats.migrations.coordinator.archive import Archive, get_partial_network_id
from stickystats.migrations.coordinator.model import Request

Key = TypeVar("Key", bound=Hashable)


def add_count(counts: dict[Key, int], key: Key, amount: int) -> int:
    """Return the new count. A key whose count is zero is removed."""
    count = counts[key] = counts.get(key, 0) + amount
    if not count:
        del counts[key]
    return count


class Holders:
    def __init__(self, archive: Archive) -> None:
        self._archive = archive
        self._network_ids: dict[bytes, bytes] = {}  # By release id.
        # By the release id of a request with restrictions: its `_list_held_networks`.
        self._partial_ids: dict[bytes, dict[bytes, bytes]] = {}
        # By dataset and statistic id: the number of holders per network snapshot id.
        self._holder_counts: dict[tuple[str, bytes], dict[bytes, int]] = {}
        # Only for a statistic that is held on several: their number per site and snapshot.
        self._draw_counts: dict[tuple[str, bytes], Counter[tuple[str, str]]] = {}

    def has_any_holder(self, dataset: str, statistic_ids: Iterable[bytes]) -> bool:
        return not self._holder_counts.keys().isdisjoint(zip(repeat(dataset), statistic_ids))

    def get_unheld_sites(self, request: Request, statistic_id: bytes, sites: Sites) -> Sites:
        """Return those of `sites` at which no other request holds the draw that `request` needs."""
        key, network_id = (request.dataset, statistic_id), request.network_snapshot_id
        if (counts := self._holder_counts.get(key)) is None:
            return sites
        own_count = int(self._network_ids.get(request.release_id) == network_id)
        held_id = network_id
        if own_count and (partial_ids := self._partial_ids.get(request.release_id)):
            held_id = partial_ids.get(statistic_id, network_id)
            own_count = int(statistic_id in partial_ids)
        if counts.get(held_id, 0) > own_count:
            return ()
        network = self._archive.get_network(network_id)
        if len(counts) == 1:
            others = () if own_count else map(self._archive.get_network, counts)
            return remove_shared_sites(sites, network, others)
        draw_counts, snapshots = self._draw_counts[key], network.snapshots_by_site
        return tuple(site for site in sites if draw_counts[site, snapshots[site]] == own_count)

    def add_holder(self, request: Request) -> None:
        self._network_ids[request.release_id] = request.network_snapshot_id
        held_ids = self._list_held_networks(request)
        if request.restrictions:
            self._partial_ids[request.release_id] = held_ids
        for statistic_id, network_id in held_ids.items():
            counts = self._holder_counts.setdefault(key := (request.dataset, statistic_id), {})
            if add_count(counts, network_id, 1) == 1 and len(counts) > 1:
                for added_id in [network_id] if key in self._draw_counts else counts:
                    self._count_draws(key, added_id, 1)

    def remove_holder(self, request: Request) -> None:
        del self._network_ids[request.release_id]
        self._partial_ids.pop(request.release_id, None)
        for statistic_id, network_id in self._list_held_networks(request).items():
            counts = self._holder_counts[key := (request.dataset, statistic_id)]
            if add_count(counts, network_id, -1):
                continue
            if len(counts) > 1:
                self._count_draws(key, network_id, -1)
            elif counts:
                del self._draw_counts[key]
            else:
                del self._holder_counts[key]

    def _list_held_networks(self, request: Request) -> dict[bytes, bytes]:
        """Return, by statistic id, the network snapshot id of the sites that draw it."""
        network_id = request.network_snapshot_id
        if not request.restrictions:
            return dict.fromkeys(request.costs, network_id)
        draws = list_draws(request, self._archive.get_network(network_id).record.sites)
        return {key: get_partial_network_id(network_id, sites) for key, (sites, _) in draws.items()}

    def _count_draws(self, key: tuple[str, bytes], network_id: bytes, sign: int) -> None:
        draw_counts = self._draw_counts.setdefault(key, Counter())
        for draw in self._archive.get_network(network_id).snapshots_by_site.items():
            add_count(draw_counts, draw, sign)
