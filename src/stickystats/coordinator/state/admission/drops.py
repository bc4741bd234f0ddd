"""Ends the open requests that need a site which has left the roster.

An undecided one is withdrawn at no cost. The other sites get its abort, and the dropped site asks
about it when it next connects. A decided one is charged, so it closes as unpublished.
"""

from stickystats.coordinator.state.admission.aborts import Aborts
from stickystats.coordinator.state.admission.open_requests import OpenRequests
from stickystats.coordinator.state.admission.unpublished import UnpublishedReleases
from stickystats.coordinator.state.archive import Archive
from stickystats.coordinator.state.model import CoordinatorState, Request, describe_sites
from stickystats.coordinator.state.registry.datasets import Registry
from stickystats.protocol.messages import Refusal


class Drops:
    def __init__(
        self,
        state: CoordinatorState,
        archive: Archive,
        registry: Registry,
        queue: OpenRequests,
        aborts: Aborts,
        unpublished: UnpublishedReleases,
    ) -> None:
        self._state = state
        self._archive = archive
        self._registry = registry
        self._queue = queue
        self._aborts = aborts
        self._unpublished = unpublished

    def start_sweep(self, name: str) -> None:
        """Call when a roster of the dataset has become active."""
        self._state.datasets[name].drop_sweep = self._queue.create_sweep()

    def continue_sweep(self, name: str) -> None:
        dataset = self._state.datasets[name]
        if (sweep := dataset.drop_sweep) is None or not dataset.is_dropping:
            return
        sweep.last_sequence = self._state.last_request_sequence  # A readmission renumbers.
        for request in self._queue.advance_sweep(sweep, name, only_waiting=False):
            self.end_request(request)
        if sweep.is_finished:
            dataset.drop_sweep = None

    def list_dropped_sites(self, request: Request) -> list[str]:
        """Return the sites for which `request` waits, and which the active roster lacks."""
        sites = self._archive.get_network(request.network_snapshot_id).record.sites
        members = self._archive.get_roster(self._state.datasets[request.dataset].roster_id)
        return sorted(set(sites).difference(members.site_names, request.dropped_sites))

    def end_request(self, request: Request) -> bool:
        """Return False, and change nothing, unless `request` needs a dropped site."""
        if not (sites := self.list_dropped_sites(request)):
            return False
        dataset = self._state.datasets[request.dataset]
        if not request.is_decided:
            request.dropped_sites += tuple(sites)
            self._aborts.withdraw_request(request, _create_refusal(sites))
        elif dataset.is_open:
            network = self._archive.get_network(request.network_snapshot_id)
            snapshots, version = network.snapshots_by_site, network.record.schema_version
            retry_id = self._registry.create_network(
                request.dataset, dataset.roster_id, snapshots, version
            )
            self._unpublished.close_request(request, tuple(sites), retry_id)
        else:
            self._unpublished.close_request(request)  # Lost entries can have published it.
        return True


def _create_refusal(sites: list[str]) -> Refusal:
    detail = (
        f"the roster change drops {describe_sites(sites)}; nothing was charged; send the request "
        "again to get an answer from the sites of the new roster"
    )
    return Refusal("roster_changed", detail, tuple(sites))
