"""Appends to the catalogue: published releases, and charges that belong to no document."""

from stickystats.coordinator.state.admission.saved_release_lookup import (
    has_later_release,
    index_release,
)
from stickystats.coordinator.state.archive import (
    Archive,
    CatalogueEntry,
    Saved,
)
from stickystats.coordinator.state.commands import (
    SaveDocumentPart,
)
from stickystats.coordinator.state.model import (
    CoordinatorState,
    Request,
    Requester,
)
from stickystats.coordinator.state.request_parts import RecordedVotes, RequestForm


class Catalogue:
    def __init__(self, state: CoordinatorState, archive: Archive) -> None:
        self._state = state
        self._archive = archive

    def save_document_part(self, entry: SaveDocumentPart) -> None:
        request = self._state.requests.get(entry.release_id)
        if request is not None and request.attempt == entry.attempt:
            request.document_part_keys.append(entry.key)
            self._archive.put_document_part(entry.key, entry.content)

    def save_release(
        self,
        request: Request,
        document: bytes,
        part_keys: tuple[bytes, ...],
        is_latest: bool = True,
    ) -> None:
        assert request.is_decided
        number = self.add_entry(request, has_document=True)
        self._archive.put_document(number, document)
        self._archive.put_release(request.release_id, Saved(number, part_keys))
        index_release(self._archive, request, is_latest)

    def save_late_document(self, number: int, document: bytes) -> None:
        """Publish the release of entry `number`, which has no document, as a further entry."""
        archive = self._archive
        entry, origin = archive.get_catalogue_entry(number), archive.read_origin(number)
        sites = archive.get_network(entry.network_snapshot_id).record.sites
        request = Request(
            *(origin.release_id, entry.dataset, entry.network_snapshot_id, entry.definitions),
            costs={},
            requesters=[Requester(origin.analyst, origin.purpose)],
            restrictions=entry.restrictions,
            attempt=origin.attempt,
            decision=origin.decision,
            form=RequestForm(archive.get_source(number)),
            votes=RecordedVotes(b"", origin.time_ms, archive.read_site_times(number, sites)),
        )
        self.save_release(request, document, (), is_latest=not has_later_release(archive, request))

    def add_entry(self, request: Request, *, has_document: bool) -> int:
        """Return the number of the entry."""
        archive, number = self._archive, self._state.catalogue_size
        self._state.catalogue_size += 1
        release_id = request.release_id if has_document else None
        fields = (request.dataset, request.network_snapshot_id, request.definitions)
        archive.put_catalogue_entry(
            number, CatalogueEntry(release_id, *fields, request.restrictions)
        )
        archive.extend_catalogue_digest(number, release_id)
        if request.form.source:
            archive.put_source(number, request.form.source)
        for site in ("", *request.votes.site_times_ms):
            archive.put_origin(number, request.create_origin(site), site)
        return number
