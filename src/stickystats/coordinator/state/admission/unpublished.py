"""Releases that are decided, and so charged, but were closed without a document.

A drop closes a release so, as does a rollback that loses its document or a site's vote. It then
holds no place in the queue and no floor. The leader collects its document once all of its sites are
connected; see `recovery.documents`. So a release id never has a second document, or a successor.
"""

from msgspec.structs import replace

from stickystats.coordinator.state.admission.catalogue import Catalogue
from stickystats.coordinator.state.admission.open_requests import OpenRequests
from stickystats.coordinator.state.archive import Archive, Network, RefusedRelease, Unpublished
from stickystats.coordinator.state.model import CoordinatorState, Request, describe_sites
from stickystats.coordinator.state.registry.sites import is_removed
from stickystats.protocol.messages import Refusal
from stickystats.query.statistics.pooled import read_mechanism


class UnpublishedReleases:
    def __init__(
        self, state: CoordinatorState, archive: Archive, queue: OpenRequests, catalogue: Catalogue
    ) -> None:
        self._state = state
        self._archive = archive
        self._queue = queue
        self._catalogue = catalogue

    def close_request(
        self,
        request: Request,
        dropped_sites: tuple[str, ...] = (),
        retry_network_id: bytes | None = None,
    ) -> None:
        self._queue.remove_request(request)
        self.add_release(request, dropped_sites, retry_network_id)

    def add_release(
        self,
        request: Request,
        dropped_sites: tuple[str, ...] = (),
        retry_network_id: bytes | None = None,
    ) -> None:
        """`request` is charged, and is not in the queue."""
        assert request.is_decided
        archive, release_id = self._archive, request.release_id
        number = self._catalogue.add_entry(request, has_document=False)
        signatures, key_groups = request.votes.signatures, tuple(request.delivery.key_groups)
        release = Unpublished(number, dropped_sites, retry_network_id, signatures, key_groups)
        archive.put_release(release_id, release)
        archive.put_unpublished_decision(request.attempt, release_id, number)
        roster_id = self._get_network(release).record.roster_id
        archive.put_awaited_document(roster_id, number, release_id)
        self._state.awaited_documents.setdefault(roster_id, number)

    def save_document(self, release_id: bytes, document: bytes) -> None:
        if isinstance(release := self._archive.get_release(release_id), Unpublished):
            self._catalogue.save_late_document(release.number, document)
            self._stop_waiting(release)

    def abandon_document(self, release_id: bytes, refusal: Refusal) -> None:
        """The charges stay, so a new request for the release costs no quota."""
        if isinstance(release := self._archive.get_release(release_id), Unpublished):
            dataset = self._get_network(release).record.dataset
            refused = RefusedRelease(replace(refusal, is_charged=True), dataset=dataset)
            self._archive.put_release(release_id, refused)
            for key_group in release.key_groups:
                if refused.is_retryable:
                    self._archive.abort_key_group(key_group)
                else:
                    self._archive.release_key_group(key_group)
            self._stop_waiting(release)

    def get_refusal(self, release: Unpublished) -> Refusal:
        """Return the answer to a client who asks for `release` now."""
        record = self._get_network(release).record
        roster = self._archive.get_roster(self._state.datasets[record.dataset].roster_id)
        former_sites = sorted(set(record.sites).difference(roster.site_names))
        absent_sites = tuple(
            site
            for site in former_sites
            if release.dropped_sites or is_removed(self._state.sites[site])
        )
        if not absent_sites:
            detail = "the release is charged, and gets its document once all of its sites serve"
            detail += f", including {describe_sites(former_sites)}" if former_sites else ""
            return Refusal("unavailable", detail, is_charged=True)
        definitions = self._archive.get_catalogue_entry(release.number).definitions
        cost = "draws new pooled noise" if read_mechanism(definitions[0]) else "reuses their draws"
        detail = (
            f"the roster change drops {describe_sites(list(absent_sites))}; the release was "
            "decided, so it is charged, and its id gets its document once all of its sites have "
            f"connected; a request for the same snapshots of the remaining sites {cost}"
        )
        return Refusal("roster_changed", detail, absent_sites, is_charged=True)

    def _get_network(self, release: Unpublished) -> Network:
        entry = self._archive.get_catalogue_entry(release.number)
        return self._archive.get_network(entry.network_snapshot_id)

    def _stop_waiting(self, release: Unpublished) -> None:
        roster_id, starts = (
            self._get_network(release).record.roster_id,
            self._state.awaited_documents,
        )
        self._archive.put_awaited_document(roster_id, release.number, b"")
        if release.number == starts[roster_id]:
            if number := self._archive.find_awaited_number(roster_id, release.number + 1):
                starts[roster_id] = number
            else:
                del starts[roster_id]
