"""Finds the network snapshot that a release id hashes, among the sites' and the archive's."""

from collections import defaultdict
from functools import cache
from typing import NamedTuple

from stickystats.coordinator.recovery.repair.commits import LostRelease
from stickystats.coordinator.recovery.repair.datasets import copy_roster
from stickystats.coordinator.recovery.repair.registry import find_recordable_roster
from stickystats.coordinator.recovery.repair.run import RepairError, RepairRun
from stickystats.coordinator.recovery.repair.tasks import Task
from stickystats.coordinator.state.commands import RecordNetworks
from stickystats.protocol import repair_messages as recovery
from stickystats.protocol.messages import UsedNetwork
from stickystats.query.identity import get_network_snapshot_id, get_release_id, get_statistic_id

MAX_NETWORKS = 1_000_000  # Per site. It bounds the memory that its answers can take.


class FoundNetwork(NamedTuple):
    network_id: bytes
    snapshots: dict[str, str]  # By site.


class NetworkFinder:
    def __init__(self, run: RepairRun) -> None:
        self._run = run
        self._listed_sites: set[str] = set()
        self._list_archived_ids = cache(run.machine.archive.list_network_ids)
        # By site, dataset and that site's snapshot; then by id, with the latest match last.
        self._networks: dict[tuple[str, str, str], dict[bytes, UsedNetwork]] = defaultdict(dict)

    def find_network(self, lost: LostRelease) -> Task[FoundNetwork | None]:
        """If it is found, remove the records of `lost` that its release id contradicts."""
        for (name, definitions), records in lost.group_records().items() if lost.release_id else ():
            statistic_ids = list(map(get_statistic_id, definitions))
            snapshots = {site: record.snapshot for site, record in records.items()}
            found = yield from self._search_networks(
                lost.release_id, statistic_ids, name, snapshots
            )
            if found:
                sites = (site for site, _ in found.snapshots.items() & snapshots.items())
                lost.records = {site: records[site] for site in sorted(sites)}
                lost.is_verified = True
                return found
        return None

    def _search_networks(
        self, release_id: bytes, statistic_ids: list[bytes], name: str, snapshots: dict[str, str]
    ) -> Task[FoundNetwork | None]:
        """`snapshots` has those of the reporting sites. The result is recorded if it can be."""
        archive = self._run.machine.archive
        current_id = self._run.machine.state.datasets[name].network_snapshot_id
        if current_id and get_release_id(current_id, statistic_ids) == release_id:
            return FoundNetwork(current_id, archive.get_network(current_id).snapshots_by_site)
        for site in sorted(snapshots, key=lambda site: site not in self._listed_sites):
            yield from self.list_networks(site)
            networks = self._networks[site, name, snapshots[site]]
            for network_id in reversed(networks):
                if get_release_id(network_id, statistic_ids) == release_id:
                    used = networks[network_id] = networks.pop(network_id)
                    if found := (yield from self._record_network(site, network_id, used)):
                        return found
                    break
        # A site records none for a restored commit, and version 0.1.0 recorded none at all.
        for network_id in self._list_archived_ids(name, *min(snapshots.items())):
            if get_release_id(network_id, statistic_ids) == release_id:
                return FoundNetwork(network_id, archive.get_network(network_id).snapshots_by_site)
        return None

    def list_networks(self, site: str) -> Task[None]:
        """Also record them, since a request can pin one that has no committed release."""
        start: bytes | None = None if site in self._listed_sites else b""
        self._listed_sites.add(site)
        datasets, network_count = self._run.machine.state.datasets, 0
        while start is not None and network_count < MAX_NETWORKS:
            queries = {site: recovery.ListNetworks(start)}
            pages = yield from self._run.query_sites(queries, recovery.NetworkPage)
            page = pages.get(site, recovery.NetworkPage((), None))
            start, network_count = page.next_start, network_count + len(page.networks)
            for used in page.networks:
                if used.dataset in datasets and used.roster_id and site in used.snapshots:
                    names = [used.snapshots[member] for member in sorted(used.snapshots)]
                    lineage = datasets[used.dataset].lineage
                    network_id = get_network_snapshot_id(used.roster_id, lineage, names)
                    self._networks[site, used.dataset, used.snapshots[site]][network_id] = used
                    yield from self._record_network(site, network_id, used)

    def _record_network(
        self, site: str, network_id: bytes, used: UsedNetwork
    ) -> Task[FoundNetwork | None]:
        run = self._run
        if network := run.machine.archive.find_network(network_id):
            return FoundNetwork(network_id, network.snapshots_by_site)
        try:
            roster = yield from copy_roster(run, site, used.roster_id or b"")
        except RepairError:
            return None
        if roster.site_names != sorted(used.snapshots):  # The id covers only the roster's names.
            return None
        if find_recordable_roster(run.machine, used):
            yield from run.submit_command(RecordNetworks((used,)), site)
        return FoundNetwork(network_id, {name: used.snapshots[name] for name in roster.site_names})
