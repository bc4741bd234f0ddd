"""Which draws are charged. A look-up reads the same records however long the history is.

A statistic's first charge stores only the id of its network snapshot, which stands for every site.
From the second charge on, the statistic has a bitmap per site, indexed by the site's snapshots.
Versions up to 0.5.0 appended each further id instead; the next charge converts such a list.
"""

from collections.abc import Iterable
from functools import cache, partial

from stickystats.coordinator.state.accounting.budgets import Sites
from stickystats.coordinator.state.archive import Archive, Network


def remove_shared_sites(sites: Sites, network: Network, others: Iterable[Network]) -> Sites:
    """Return the `sites` whose snapshot in `network` is in none of `others`."""
    own = network.snapshots_by_site
    for other in others:
        if other is network:
            return ()
        sites = tuple(site for site in sites if other.snapshots_by_site.get(site) != own[site])
        if not sites:
            break
    return sites


class Charges:
    def __init__(self, archive: Archive) -> None:
        self._archive = archive

    def get_uncharged_sites(
        self, dataset: str, statistic_ids: Iterable[bytes], network: Network
    ) -> dict[bytes, Sites]:
        """Return, by statistic id, the sites of `network` that have yet to charge it, if any."""
        archive, all_sites, result = self._archive, network.record.sites, {}
        masks: dict[str, int] = {}
        sites_by_history: dict[tuple[bytes, ...], Sites] = {(): all_sites}
        for statistic_id in statistic_ids:
            network_ids = archive.list_charged_network_ids(dataset, statistic_id)
            if network_ids and (bitmaps := archive.get_charge_bitmaps(dataset, statistic_id)):
                masks = masks or self._read_masks(dataset, network)
                sites = tuple(site for site in all_sites if not bitmaps.get(site, 0) & masks[site])
            else:
                if network_ids not in sites_by_history:
                    others = map(archive.get_network, reversed(network_ids))
                    sites_by_history[network_ids] = remove_shared_sites(all_sites, network, others)
                sites = sites_by_history[network_ids]
            if sites:
                result[statistic_id] = sites
        return result

    def has_any_charge(self, dataset: str, statistic_ids: Iterable[bytes]) -> bool:
        """Return whether some site has charged one of the statistics, on any snapshot."""
        return any(map(partial(self._archive.list_charged_network_ids, dataset), statistic_ids))

    def add_first_charges(
        self, dataset: str, statistic_ids: Iterable[bytes], network_id: bytes
    ) -> None:
        """As `add_charges`, if `has_any_charge` is false."""
        for statistic_id in statistic_ids:
            self._archive.put_charged_network_ids(dataset, statistic_id, (network_id,))

    def add_charges(self, dataset: str, statistic_ids: Iterable[bytes], network_id: bytes) -> None:
        """Record that every site of the network snapshot has charged the statistics."""
        archive, histories = self._archive, {}
        for statistic_id in statistic_ids:
            network_ids = archive.list_charged_network_ids(dataset, statistic_id)
            if network_ids:
                histories[statistic_id] = network_ids
            else:
                archive.put_charged_network_ids(dataset, statistic_id, (*network_ids, network_id))
        if not histories:
            return
        create_bitmaps = cache(partial(self._create_bitmaps, dataset))
        for statistic_id, network_ids in histories.items():
            old = archive.get_charge_bitmaps(dataset, statistic_id) or create_bitmaps(network_ids)
            masks = create_bitmaps((network_id,))
            new = {site: old.get(site, 0) | mask for site, mask in masks.items()}
            archive.put_charge_bitmaps(dataset, statistic_id, old | new)
            if len(network_ids) > 1:
                archive.put_charged_network_ids(dataset, statistic_id, network_ids[-1:])

    def _read_masks(self, dataset: str, network: Network) -> dict[str, int]:
        """Return each site's bit, or 0 if no bitmap has its snapshot."""
        masks = {}
        for site, snapshot in network.snapshots_by_site.items():
            index = self._archive.get_snapshot_index(dataset, site, snapshot)
            masks[site] = 0 if index is None else 1 << index
        return masks

    def _create_bitmaps(self, dataset: str, network_ids: tuple[bytes, ...]) -> dict[str, int]:
        allocate_index = cache(partial(self._archive.allocate_snapshot_index, dataset))
        bitmaps: dict[str, int] = {}
        for network in map(self._archive.get_network, network_ids):
            for site, snapshot in network.snapshots_by_site.items():
                bitmaps[site] = bitmaps.get(site, 0) | 1 << allocate_index(site, snapshot)
        return bitmaps
